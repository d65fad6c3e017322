package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

func TestAPeerThatOnlyLackedAnAnswerIsAskedBeforeOneThatWastedTime(t *testing.T) {
	t.Parallel()
	odds := func(rest time.Duration) float64 { return candidate{share: 1, rest: rest}.promise() }
	require.Greater(t, odds(0), 100*odds(restAfterLacking))
	require.Greater(t, odds(restAfterLacking), 100*odds(restAfterFailing))
}

// No block is announced, so the node finds each batch by a probe. Every liar may waste one.
func TestAProvenLiarIsNotProbedAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const liars, last = 4, 12
		w := newWorld(t, 2)
		n, honest := w.holder(w.honest.Grow(last), 1), w.holder(w.honest, 1)
		n.link(honest.respond)
		for range liars {
			n.link(babble)
		}
		n.start()
		betweenProbes := time.Second + w.honest.Genesis.BlockInterval()
		for height := uint64(2); height <= last; height++ {
			w.honest.Tell(honest.chain, height)
			n.catchesUp(height, (liars+2)*betweenProbes)
		}
		require.LessOrEqual(t, n.asked(kindHeads), liars+last)
	})
}

func TestAFullLinkComesAfterAFreeOneAndBeforeAPeerThatWastedTime(t *testing.T) {
	t.Parallel()
	odds := func(calls int, rest time.Duration) float64 {
		return candidate{share: 1, calls: calls, rest: rest}.promiseWhileBusy()
	}
	require.Greater(t, odds(peer.MaxCalls-1, 0), 50*odds(peer.MaxCalls, 0))
	require.Greater(t, odds(100*peer.MaxCalls, 0), 50*odds(0, restAfterFailing))
}

// By distance alone the near peer would get about 27 of the 32 calls.
func TestAReplayOfQuickBlocksDoesNotQueueItsCallsAtTheNearestPeer(t *testing.T) {
	amongQuickBlocks(t, func(t *testing.T, w *world) {
		n := w.holder(w.honest.Grow(windowBlocks), 0).settled()
		n.awaitStream = func(context.Context, *ledger.Header) { time.Sleep(time.Millisecond) } // so that each draw sees those before
		far := after(100*time.Millisecond, w.holder(w.honest, windowBlocks).respond)
		nearest := n.link(far)
		for range 4 {
			n.roundTrips[n.link(far)] = 20 * nearby
		}
		n.isAnnounced(w.honest, 1, windowBlocks)
		require.NoError(t, n.advance(t.Context(), new(retryState)))
		n.reaches(windowBlocks)
		require.Equal(t, windowBlocks, n.asked(kindRun))
		require.LessOrEqual(t, n.asked(kindRun, nearest), 2*peer.MaxCalls+peer.MaxCalls/2)
		for _, score := range n.peers.scores {
			require.Zero(t, score.calls)
		}
	})
}
