package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/choice"
	"github.com/tallyport/quillway/internal/lab/history"
)

// A hedge is a try in a read's first lap or a payment's first wait, and the second that the shipped clients add when that one is late. The first answer
// that is no failure is heard, or else the last.
type hedge struct {
	*run
	way    route
	first  *gateway
	sentUs int64
	hear   func(errand, *history.Try)

	mu     sync.Mutex
	open   int
	heard  bool
	cancel context.CancelFunc // ends the search for a second gateway
}

// tryHedged makes such a try as a shipped client does.
func (r *run) tryHedged(ctx context.Context, e errand, way route, hear func(errand, *history.Try)) {
	h := &hedge{run: r, way: way, first: way.pick(), sentUs: r.nowUs(), hear: hear, open: 1}
	var timer *time.Timer
	switch e := e.(type) {
	case *submission:
		p := choice.Posting{Gateway: h.first.index, Transfers: len(e.open), Interval: time.Duration(r.interval.Load()) * time.Microsecond, SentAt: time.Now()}
		if known := way.wallet.known(); known.MayHedge(p) {
			records := slices.Clone(e.open)
			look := known.FirstLook(p)
			timer = time.AfterFunc(look, func() {
				if !h.awaitCore(ctx, look) {
					return
				}
				search, m := h.searching(ctx), way.wallet.remember()
				m.late.Add(int64(len(records)))
				context.AfterFunc(search, func() { m.late.Add(-int64(len(records))) })
				h.postAgain(ctx, search, p, records)
			})
		}
	case *reading:
		timer = time.AfterFunc(choice.LateRead, func() {
			way.wallet.wasLate.Store(true)
			if h.awaitCore(ctx, choice.LateRead) {
				h.readAgain(ctx, e.read, e.account)
			}
		})
	}
	r.attempt(ctx, e, way.home(), h.first, func(e errand, try *history.Try) {
		if timer != nil {
			timer.Stop()
		}
		if h.takes(try) {
			way.wallet.noteFirstTry(e, try)
			hear(e, try)
		}
	})
}

// awaitCore is giveWay for a hedge that was due so long after the first try. It reports whether one is still wanted.
func (h *hedge) awaitCore(ctx context.Context, after time.Duration) bool {
	h.giveWay(ctx, h.sentUs+after.Microseconds())
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.heard
}

// searching returns a context that ends once an answer has been heard.
func (h *hedge) searching(ctx context.Context) context.Context {
	h.mu.Lock()
	defer h.mu.Unlock()
	if ctx, h.cancel = context.WithCancel(ctx); h.heard {
		h.cancel()
	}
	return ctx
}

func (h *hedge) postAgain(ctx, search context.Context, p choice.Posting, records []*history.Record) {
	m := h.way.wallet.remember()
	p.Ask, p.IsHeldBack = h.way.wallet.askStatus, func(late time.Duration) bool {
		at := func(us int64) time.Time { return p.SentAt.Add(time.Duration(us-h.sentUs) * time.Microsecond) }
		return m.preferred.Load() == int64(h.first.index) && p.IsServedMeanwhile(int(m.late.Load()), at(m.orderedUs.Load()), at(m.servedUs.Load()), late)
	}
	p.OnStall = func(height uint64) { h.way.wallet.stall.Store(new(choice.StallAt(height))) }
	second, ok := m.Second(search, p)
	if !ok || !h.add() {
		return
	}
	h.attempt(ctx, &submission{run: h.run, sender: h.way.wallet.owner, open: records, waits: true}, h.way.home(), h.gateways[second], func(e errand, try *history.Try) {
		if h.takes(try) {
			h.outrun(e, try, records...)
		} else if p.Refused = append(p.Refused, second); search.Err() == nil && m.MayHedge(p) {
			go h.postAgain(ctx, search, p, records)
		}
	})
}

func (h *hedge) readAgain(ctx context.Context, record *history.Record, account uint64) {
	type answer struct {
		reading *reading
		try     history.Try
	}
	read := choice.Read[answer]{Tried: append(slices.Clone(h.way.lap), h.first.index), Late: choice.LateRead, IsBalance: true, Ask: h.way.wallet.askStatus}
	read.IsPutOff = func(a answer) bool { return a.try.Retry }
	read.Try = func(search context.Context, gateway int) (answer, bool) {
		if h.giveWay(search, h.nowUs()); search.Err() != nil || !h.openReads.take(1) { // it may outlast its read, and in an outage such tries would crowd the transfers out
			return answer{}, false
		}
		defer h.openReads.give(1)
		e := &reading{run: h.run, read: record, account: account}
		q, reply := e.next(h.drawProof())
		q.home = h.way.home()
		try := h.try(ctx, h.gateways[gateway], q, reply)
		return answer{e, try}, isAnswer(&try)
	}
	_, a, ok := choice.Elsewhere(h.searching(ctx), h.way.wallet.remember().Choice, read)
	if ok && a.try.Code == "" && h.add() && h.takes(&a.try) {
		h.outrun(a.reading, &a.try, record)
	}
}

// outrun hears the second try, and records the first as given up.
func (h *hedge) outrun(e errand, try *history.Try, records ...*history.Record) {
	var tries sharedTries
	for _, record := range records {
		tries.add(record, &history.Try{Via: h.first.index, SentUs: h.sentUs, AtUs: try.AtUs, Answer: history.Answer{Code: history.CodeTimeout, Retry: true}})
	}
	m := h.way.wallet.remember()
	m.NoteLost(h.first.index)
	m.preferred.Store(int64(try.Via))
	h.hear(e, try)
}

type statusReply struct {
	BacklogMs uint32 `json:"backlog_ms"`
	stale     api.Stale
}

// askStatus is a choice.Asker.
func (w *wallet) askStatus(ctx context.Context, gateway int, question choice.Question) (choice.Status, bool) {
	var status statusReply
	// It has the wallet's region, and none of its tokens.
	q := request{lane: w.personsLane(laneRead), client: &caller{region: w.region}, home: w.home, path: "/v1/status?allow_stale=true", extra: shippedTimeout/4 - answerTimeout}
	if question == choice.AtOnce {
		q.client.token = api.LeastToken
	}
	try := w.try(ctx, w.gateways[gateway], q, &status)
	if isAnswer(&try) {
		w.remember().NoteAnswer(gateway)
	}
	return choice.Status{IsStale: try.IsStale, Height: status.stale.Height, Age: status.stale.Age, Backlog: time.Duration(status.BacklogMs) * time.Millisecond}, try.Code == ""
}

func isAnswer(try *history.Try) bool {
	return try.Code != history.CodeTimeout && try.Code != history.CodeBroken
}

func (h *hedge) add() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open++
	return !h.heard
}

func (h *hedge) takes(try *history.Try) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open--; h.heard || try.Code != "" && h.open > 0 {
		return false
	}
	if h.heard = true; h.cancel != nil {
		h.cancel()
	}
	return true
}
