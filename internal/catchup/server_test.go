package catchup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/peer/fair"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func TestAGreedyPeerCannotKeepAnotherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newServingQueue(1, bulkBytesPerSecond)
		var answers atomic.Int64
		ask := func(key ledger.Key) {
			_, _ = q.serve(t.Context(), key, func() ([]byte, int) { answers.Add(1); return nil, maxHeads * chargePerHeadBytes })
		}
		for range 50 {
			go ask(ledger.Key{1})
		}
		synctest.Wait()
		before := answers.Load()
		ask(ledger.Key{2})
		require.Equal(t, before+1, answers.Load())
	})
}

func TestServingHistoryDoesNotDelayAHandOff(t *testing.T) {
	w := newWorld(t, 2)
	n := w.holder(w.honest.Grow(21), 20)
	require.NoError(t, n.chain.Hold(w.honest.Blocks[21], nil))
	n.server.bulk.Queue = fair.NewQueue(0) // as if every slot were taken

	reply, err := n.respond(t.Context(), request{kind: kindRun, height: 21, hash: w.honest.Hash(21)})
	require.NoError(t, err)
	require.Equal(t, NewRuns(w.honest.Blocks[21]).Reply(0), reply)

	ctx, cancel := context.WithTimeout(t.Context(), hedgeDelay)
	defer cancel()
	_, err = n.respond(ctx, request{kind: kindRun, height: 3, hash: w.honest.Hash(3)})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = n.respond(ctx, request{kind: kindTrace, height: 20, hash: w.honest.Hash(20), number: 1})
	require.ErrorIs(t, err, context.DeadlineExceeded, "history was served as if it were the tip")
}

func FuzzServe(f *testing.F) {
	w := newWorld(f, 2)
	n := w.holder(w.honest.Grow(2).Switch().Grow(6), 5)
	require.NoError(f, n.chain.Hold(w.honest.Blocks[6], nil))
	for kind := uint8(kindHeads); kind <= kindPiece+1; kind++ {
		for _, height := range []uint64{0, 3, 6, 1<<64 - 1} {
			for _, number := range []uint64{0, 4, 1<<64 - 1} {
				f.Add(codec.Encode(&request{kind, height, w.honest.Hash(min(height, 6)), number}))
			}
		}
	}
	f.Fuzz(func(t *testing.T, call []byte) {
		reply, _ := n.Serve(t.Context(), ledger.Key{}, call)
		require.Less(t, len(reply), maxHeadsBytes)
	})
}

func FuzzReplies(f *testing.F) {
	w := newWorld(f, 2)
	w.honest.Grow(1).Switch()
	n := w.holder(w.honest, 0)
	run(f, n.follower.Run)
	eventually(f, func() bool { return n.tracker.View().Settled })
	heads := headList(w.honest.Heads())
	f.Add(codec.Encode(&signedList{*w.honest.Signed[1], *w.honest.Signed[2]}))
	f.Add(codec.Encode(&heads))
	f.Add(codec.Encode(&offerList{{64, 3}}))
	f.Fuzz(func(t *testing.T, reply []byte) {
		var signed signedList
		if codec.Decode(reply, &signed) == nil && len(signed) > 0 {
			tips, _ := n.checkHeads(ledger.Key{}, n.chain.Tip(), signed)
			for _, tip := range tips {
				require.Equal(t, w.honest.Hash(tip.Height), tip.Hash)
			}
		}
		var traced headList
		if codec.Decode(reply, &traced) == nil && leadsTo(traced, finality.Want{Height: 2, Hash: w.honest.Hash(2)}) {
			require.Contains(t, []uint64{0, 1, 2}, traced[0].Height)
		}
		var offers offerList
		if codec.Decode(reply, &offers) == nil {
			require.Equal(t, reply, codec.Encode(&offers))
		}
	})
}

// contextCounter counts how often a test is asked for its context.
type contextCounter struct {
	testing.TB
	asked atomic.Int32
}

func (c *contextCounter) Context() context.Context {
	c.asked.Add(1)
	return c.TB.Context()
}

// A task that asked by itself could do so once a fuzz target runs, and that panics.
func TestTasksAreHandedAContextThatWasTakenBeforeTheyBegan(t *testing.T) {
	var began sync.WaitGroup
	began.Add(2)
	task := func(context.Context) error { began.Done(); return nil }
	counter := &contextCounter{TB: t}
	run(counter, task, task)
	began.Wait()
	require.EqualValues(t, 1, counter.asked.Load())
}
