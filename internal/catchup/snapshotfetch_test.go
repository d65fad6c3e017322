package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
)

// A thinLink carries one reply at a time, from whichever peer.
type thinLink struct {
	pace    *rate.Limiter
	carried atomic.Int64
}

func (l *thinLink) to(far responder) responder {
	return func(ctx context.Context, r request) ([]byte, error) {
		reply, err := far(ctx, r)
		if r.kind != kindPiece {
			return reply, err
		}
		l.carried.Add(int64(len(reply))) // even if the asker gives up on it
		return after(l.pace.ReserveN(time.Now(), len(reply)).Delay(), func(context.Context, request) ([]byte, error) { return reply, err })(ctx, r)
	}
}

// Peers keep each snapshot for two minutes, and the link needs over four for one.
func TestALinkTooSlowForAnyOneSnapshotGetsThereWhateverLiarsDo(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes thousands of blocks")
	}
	const (
		pieces, blocksApart = 12, 786
		snapshotBytes       = pieces * 65_536 * 38
		bytesPerSecond      = 120_000
	)
	for name, liar := range map[string]func(responder) responder{
		"nothing":       func(responder) responder { return deny },
		"change pieces": tamper,
		"invent newer snapshots": func(responder) responder {
			var height atomic.Uint64
			return offering(func() offerList { return offerList{{height.Add(blocksApart + 1), pieces}} }, hang)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newWorldOf(t, chaintest.New(t, simchain.NewGenesis(time.Hour), pieces*65_536-1000, 3, 7))
				w.honest.Grow(blocksApart - 1)
				server, n := w.snapshotter(w.honest.Height()).start(), w.holder(w.honest, 0)
				link := &thinLink{pace: rate.NewLimiter(bytesPerSecond, 4<<20)}
				link.pace.AllowN(time.Now(), link.pace.Burst()) // with that head start it would need under four minutes
				honest := lacks(server.respond, kindRun, 1)
				for _, signer := range w.honest.Genesis.Signers.Signers {
					if n.linkAs(signer.Key, link.to(honest)); signer.Weight == 3 {
						n.linkAs(signer.Key, liar(server.respond))
					}
				}
				n.start()
				for minutes := 0; n.chain.Tip().Height == 0; minutes++ {
					require.Less(t, minutes, 10)
					time.Sleep(time.Minute)
					w.honest.Grow(w.honest.Height()+blocksApart-1).Tell(server.chain, w.honest.Height())
				}
				require.Greater(t, n.chain.FirstBody(), uint64(3*blocksApart), "the link was not slow")
				spare := snapshotBytes / 3 // a liar can hold a piece up until its difference is no longer to be had
				if name == "nothing" {
					spare = snapshotBytes / 25
				}
				require.Less(t, link.carried.Load(), int64(snapshotBytes+spare), "what had not changed was fetched again")
				n.catchesUp(w.honest.Height(), time.Minute)
			})
		})
	}
}

// Peers keep each snapshot for four seconds, and the heads that lead to the first take fifteen.
func TestAnEmptyNodeKeepsItsHeadsWhenTheSnapshotGoesBeforeTheyHaveCome(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, chaintest.New(t, simchain.NewGenesis(2*time.Minute), 2))
		w.traceBlocks = 1500
		w.honest.Grow(64)
		server := w.snapshotter(64).start()
		goOn := func() {
			w.honest.Grow(w.honest.Height()+63).Renew().Tell(server.chain, w.honest.Height())
			w.mine(w.honest.Anchor(w.honest.Height()))
			time.Sleep(2 * time.Second)
		}
		for w.honest.Height() < w.traceBlocks+400 {
			goOn()
		}
		n := w.holder(w.honest, 0)
		for i := range w.honest.Genesis.Signers.Signers {
			n.linkSigner(i, func(ctx context.Context, r request) ([]byte, error) {
				if r.kind == kindHeads && r.number > 100 {
					r.number = 100
					return after(time.Second, server.respond)(ctx, r)
				}
				return lacks(server.respond, kindRun, 1)(ctx, r)
			})
		}
		n.start()
		for snapshots := 0; n.chain.Tip().Height == 0; snapshots++ {
			require.Less(t, snapshots, 30, "it is chasing them")
			goOn()
		}
		require.Greater(t, n.chain.FirstHead(), uint64(1), "it went back for every head")
		n.catchesUp(w.honest.Height(), time.Minute)
	})
}

func TestAFetchHearsOfANewerSnapshotThoughOffersQueueBehindItsPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 70_000)
		w.honest.Grow(70)
		server, n := w.snapshotter(70).start(), w.holder(w.honest, 0)
		n.linkSigner(0, func(ctx context.Context, r request) ([]byte, error) {
			switch {
			case r.kind == kindOffers && n.asked(kindPiece) > 0:
				return after(2*callLimit, server.respond)(ctx, r)
			case r.kind == kindPiece && r.height == 70 && r.number > 0:
				return hang(ctx, r)
			}
			return lacks(server.respond, kindRun, 70)(ctx, r)
		})
		n.start()
		time.Sleep(5 * time.Second)
		w.honest.Grow(140).Tell(server.chain, 140)
		n.catchesUp(140, 4*surveyAgain)
	})
}

func TestOnlyASnapshotThatIsAsSureToExistSucceedsTheChosenOne(t *testing.T) {
	w, liars := newWorldWithLiars(t, 2)
	n, member, all := w.holder(w.honest, 0), ledger.Key{1}, backers{}
	for _, signer := range w.honest.Genesis.Signers.Signers {
		all[signer.Key] = 0.25
	}
	few, liar := backers{member: 0.1, liars[0]: 0.1}, backers{liars[0]: 0.1}
	chosen, newer := offer{64, 1}, offer{128, 1}
	for name, c := range map[string]struct {
		offered, stillOffer, offerNewer backers
		succeeds                        bool
	}{
		"all offer both":                {all, all, all, true},
		"the same few offer both":       {few, few, few, true},
		"the same few have moved on":    {few, nil, few, true},
		"one of the few invents it":     {few, few, liar, false},
		"another invents it":            {few, nil, backers{liars[1]: 0.1}, false},
		"one of the many invents it":    {all, nil, liar, false},
		"all offer it, after those few": {few, few, all, true},
	} {
		f := &snapshotFetch{Syncer: n.Syncer, chosen: chosen, offeredBy: c.offered, worthwhile: func(offer) bool { return true }}
		next, found := f.successor(map[offer]backers{{1, 1}: all, chosen: c.stillOffer, newer: c.offerNewer})
		require.Equal(t, c.succeeds, found, name)
		require.Equal(t, c.succeeds, next == newer, name)
	}
}
