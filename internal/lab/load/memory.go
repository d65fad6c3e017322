package load

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client/choice"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/internal/lab/wan"
)

// With Config.ShippedRetries a bare wallet chooses its gateways by the clients' own code, and knows only what it has met itself.
// It has a memory only once something has been late or has failed, so a calm run keeps none.

// surveyEveryUs is how long a shipped client goes before it turns to its nearest gateway again.
const surveyEveryUs = 600 * secondUs

// An owner is whom a wallet belongs to. A named client of the load stands for the wallets of many accounts.
type owner struct {
	client  string
	account uint64
	via     int
}

// A wallet is an owner's, during one errand.
type wallet struct {
	*run
	owner
	home    *gateway
	region  string                       // or empty, if its requests travel no distance that the load plays
	stall   atomic.Pointer[choice.Stall] // at its present gateway
	wasLate atomic.Bool                  // with a read, which is hedged only once
}

type memory struct {
	*choice.Choice
	sinceUs   int64
	preferred atomic.Int64
	servedUs  atomic.Int64 // when its gateway last answered a payment
	orderedUs atomic.Int64 // when that payment was sent
	late      atomic.Int64 // its transfers that are in a first wait and late, which stand for all that it has open
}

// memories has those of the wallets, and what any wallet of a region begins with.
type memories struct {
	byOwner   sync.Map // owner -> *memory
	byRegion  map[string]*choice.Choice
	distances []time.Duration // from this machine
}

// survey times each gateway, as a client does before its first proof. The run has only just connected, so it takes the best of a few.
func (r *run) survey(ctx context.Context) {
	r.memories.distances, r.memories.byRegion = make([]time.Duration, len(r.gateways)), map[string]*choice.Choice{}
	var asking sync.WaitGroup
	for i, g := range r.gateways {
		asking.Go(func() {
			r.memories.distances[i] = choice.Unknown
			for range 3 {
				try := r.askStatus(ctx, g, nil)
				if try.Code != "" {
					return
				}
				r.memories.distances[i] = min(r.memories.distances[i], time.Duration(try.AtUs-try.SentUs)*time.Microsecond)
			}
		})
	}
	asking.Wait()
	for _, region := range append([]string{""}, wan.Regions...) {
		r.memories.byRegion[region] = r.surveyedFrom(region)
	}
}

func (r *run) surveyedFrom(region string) *choice.Choice {
	c := choice.New(len(r.gateways))
	for i, g := range r.gateways {
		if took := r.memories.distances[i]; took != choice.Unknown {
			c.NoteDistance(i, took+wan.RoundTrip(region, g.region()))
		}
	}
	return c
}

// recall returns nil if the wallet has no memory.
func (w *wallet) recall() *memory {
	stored, ok := w.memories.byOwner.Load(w.owner)
	if !ok {
		return nil
	} else if m := stored.(*memory); w.nowUs()-m.sinceUs < surveyEveryUs {
		return m
	}
	w.memories.byOwner.CompareAndDelete(w.owner, stored)
	return nil
}

// remember is recall, but makes a memory if there is none.
func (w *wallet) remember() *memory {
	if m := w.recall(); m != nil {
		return m
	}
	m := &memory{Choice: w.surveyedFrom(w.region), sinceUs: w.nowUs()}
	m.preferred.Store(int64(w.home.index))
	stored, _ := w.memories.byOwner.LoadOrStore(w.owner, m)
	return stored.(*memory)
}

// known returns what the wallet knows, which the caller must not add to.
func (w *wallet) known() *choice.Choice {
	if m := w.recall(); m != nil {
		return m.Choice
	}
	return w.memories.byRegion[w.region]
}

func (w *wallet) preferred() *gateway {
	if m := w.recall(); m != nil {
		return w.gateways[m.preferred.Load()]
	}
	return w.home
}

// noteFirstTry is told of one that no hedge has outrun.
func (w *wallet) noteFirstTry(e errand, try *history.Try) {
	if m := w.recall(); m != nil && try.Code == "" {
		m.NoteAnswer(try.Via)
		m.NoteOnTime()
		if _, isPayment := e.(*submission); isPayment {
			m.servedUs.Store(try.AtUs)
			m.orderedUs.Store(try.SentUs)
		}
	}
}

// leave moves an errand on from a try that has failed, and returns the gateways of its lap.
func (w *wallet) leave(lap []int, try *history.Try) (_ []int, next *gateway) {
	m := w.remember()
	if try.Code == history.CodeTimeout || try.CutOff {
		m.NoteLost(try.Via)
	} else if try.Code != history.CodeBroken {
		m.NoteAnswer(try.Via)
	}
	w.stall.Store(nil)
	lap = m.Leave(lap, try.Via)
	return lap, w.gateways[m.After(lap...)]
}

// sitsOutStall reports whether a payment stays at a gateway that no quorum vouches for.
func (w *wallet) sitsOutStall(ctx context.Context, gateway int) bool {
	s := *cmp.Or(w.stall.Load(), new(choice.Stall))
	if time.Since(s.AskedAt) < shippedTimeout {
		return true
	}
	s, lasts := w.known().Lasts(ctx, s, gateway, w.askStatus)
	w.stall.Store(&s)
	return lasts
}

func (w *wallet) prefer(gateway int) { w.remember().preferred.Store(int64(gateway)) }
