package catchup

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A downlink is shared equally by the answers on their way. As on a real link, an answer keeps
// coming after its caller has given up.
type downlink struct {
	bytesPerSecond  int64
	answers, loaded atomic.Int64
}

func (d *downlink) carry(ctx context.Context, reply []byte) {
	const step = 10 * time.Millisecond
	d.answers.Add(1)
	defer d.answers.Add(-1)
	for left := int64(len(reply)); left > 0 && ctx.Err() == nil; time.Sleep(step) {
		share := min(left, d.bytesPerSecond/int64(time.Second/step)/d.answers.Load())
		left -= share
		d.loaded.Add(share)
	}
}

// from has a peer's answers come over the link, until ctx ends.
func (d *downlink) from(ctx context.Context, far responder) responder {
	return func(call context.Context, r request) ([]byte, error) {
		reply, err := far(call, r)
		arrived := make(chan struct{})
		go func() {
			d.carry(ctx, reply)
			close(arrived)
		}()
		select {
		case <-arrived:
			return reply, err
		case <-call.Done():
			return nil, call.Err()
		}
	}
}

// padded returns a version of block 1 with so many transfers, and a peer that has it.
func (w *world) padded(count int) (*ledger.Block, responder) {
	block := *w.honest.Blocks[1]
	block.Transfers = slices.Repeat([]ledger.Transfer{ledger.Payment{Amount: 1}.Sign(w.honest.Genesis.ChainID(), ledger.DevKey(0))}, count)
	block.Count, block.TransferRoot = uint32(count), ledger.TransferRoot(block.Transfers)
	runs, hash := NewRuns(&block), block.Hash()
	return &block, func(_ context.Context, r request) ([]byte, error) {
		switch {
		case r.hash != hash:
			return nil, nil
		case r.kind == kindTrace:
			return codec.Encode(&headList{block.Head}), nil
		}
		return runs.Reply(r.number), nil
	}
}

// A producer can have a quorum lock a large block after an empty one, and show it to no other signer.
// Those must fetch it before any turn can sign a block.
func TestALargeBlockAfterAnEmptyOneIsFetchedOnce(t *testing.T) {
	const peers, blockBytes, bytesPerSecond = 80, 32 << 20, 125e6
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2)
		n := w.holder(w.honest.Grow(1), 0)
		block, serve := w.padded(blockBytes / ledger.MinTransferBytes)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer time.Sleep(time.Second)
		defer cancel()
		link := &downlink{bytesPerSecond: bytesPerSecond}
		hint := n.link(hang)
		for range peers {
			n.link(link.from(ctx, serve))
		}
		began := time.Now()
		_, err := n.FetchBlock(ctx, block.Hash(), nil, hint)
		t.Logf("%v, %d MiB", time.Since(began), link.loaded.Load()>>20)
		require.NoError(t, err)
		require.Less(t, time.Since(began), time.Second)
		require.Less(t, link.loaded.Load(), int64(blockBytes*11/10))
	})
}

func TestABlockIsFetchedByItsHashAlonePastLiars(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.honest.Grow(4)
	for _, held := range []bool{true, false} {
		holder, n := w.holder(w.honest, 2), w.holder(w.honest, 2)
		if held {
			require.NoError(t, holder.chain.Hold(w.honest.Blocks[3], nil))
		} else {
			holder = w.holder(w.honest, 4)
		}
		hint := n.link(func(context.Context, request) ([]byte, error) {
			return codec.Encode(&headList{w.honest.Blocks[2].Head}), nil
		})
		n.link(babble)
		n.link(hang)
		n.link(holder.respond)
		block, err := n.FetchBlock(t.Context(), w.honest.Hash(3), nil, hint)
		require.NoError(t, err)
		require.Equal(t, codec.Encode(w.honest.Blocks[3]), codec.Encode(block))
	}
}

// Retired keys can name a new block at every moment, to a node that has yet to learn that it is behind.
func TestSearchesForBlocksThatNobodyHasLeaveCallsForCatchingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2)
		n := w.holder(w.honest.Grow(2), 1)
		lacking := n.link(func(context.Context, request) ([]byte, error) { return nil, nil })
		search := func(span time.Duration) (calls int) {
			before := n.asked(kindTrace, lacking)
			for i := range span / (10 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
				_, err := n.FetchBlock(ctx, ledger.Hash{1, byte(i), byte(i >> 8)}, nil, lacking)
				cancel()
				require.Error(t, err)
			}
			return n.asked(kindTrace, lacking) - before
		}
		require.Equal(t, freeSearches, search(time.Second))
		require.InDelta(t, 11*searchesPerSecond, search(10*time.Second), 2)
		w.honest.Tell(n.chain, 2)
		require.Equal(t, freeSearches, search(time.Second), "at a new tip")
	})
}

// Nodes keep a rival's heads, and serve them oldest first. Nobody need have its transfers.
func TestARivalsHeadIsEnoughToRefuseItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2)
		rival := w.honest.Grow(2).Branch(1).Add(2, func(b *ledger.Block) { b.TimeMillis++ }).Grow(3)
		require.NotEqual(t, w.honest.Hash(2), rival.Hash(2))
		n := w.holder(w.honest, 2)
		keeper := n.link(func(_ context.Context, r request) ([]byte, error) {
			if r.kind != kindTrace {
				return nil, nil
			}
			return codec.Encode(&headList{rival.Blocks[2].Head, rival.Blocks[3].Head}), nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		block, err := n.FetchBlock(ctx, rival.Hash(3), nil, keeper)
		require.NoError(t, err)
		require.Equal(t, rival.Hash(3), block.Hash())
		require.ErrorIs(t, n.chain.Hold(block, nil), chain.ErrInvalid)
	})
}
