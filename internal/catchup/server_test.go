package catchup

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func TestAGreedyPeerCannotKeepAnotherWaiting(t *testing.T) {
	d, greedy, modest := newDesk(1, rate.Inf), ledger.Key{1}, ledger.Key{2}
	queued := func(key ledger.Key) int {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.queues[key] == nil {
			return 0
		}
		return d.queues[key].requests
	}
	served, next := make(chan ledger.Key), make(chan struct{})
	ask := func(key ledger.Key) {
		_, _ = d.attend(t.Context(), key, func() ([]byte, int) { served <- key; <-next; return nil, 0 })
	}
	var askers sync.WaitGroup
	const flood = 50
	for range flood {
		askers.Go(func() { ask(greedy) })
	}
	eventually(t, func() bool { return queued(greedy) == flood })
	require.Equal(t, greedy, <-served)
	askers.Go(func() { ask(modest) })
	// An empty request is refused only when another is waiting.
	eventually(t, func() bool { return !d.slots.TryAcquire(0) })

	var order []ledger.Key
	for range flood {
		next <- struct{}{}
		order = append(order, <-served)
	}
	close(next)
	askers.Wait()
	require.Equal(t, modest, order[0])
	require.Empty(t, d.queues)
}

func TestServingHistoryDoesNotDelayAHandOff(t *testing.T) {
	w := newWorld(t, 2)
	n := w.holder(w.honest.Grow(21), 20)
	require.NoError(t, n.chain.Hold(w.honest.Blocks[21], nil))
	require.True(t, n.server.bulk.slots.TryAcquire(bulkSlots))

	reply, err := n.respond(t.Context(), request{kind: kindBlock, hash: w.honest.Hash(21)})
	require.NoError(t, err)
	require.Equal(t, codec.Encode(w.honest.Blocks[21]), reply)

	ctx, cancel := context.WithTimeout(t.Context(), hedgeDelay)
	defer cancel()
	_, err = n.respond(ctx, request{kind: kindBlock, height: 3, hash: w.honest.Hash(3)})
	require.ErrorIs(t, err, context.DeadlineExceeded)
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
	eventually(f, func() bool { return n.judge.View().Settled })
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
