package archive

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const firstStray = oldestHead - 9

// withStrays returns a gateway whose disk has the last few blocks of a blank, and those of them that have transfers.
func (s *story) withStrays(t *testing.T, in *testBucket) (x *site, strays []*ledger.Block) {
	x = s.afterLoss(t, in, 0, chain.Span{First: 1, Last: oldestHead - 1})
	x.disk.first.Store(firstStray)
	x.disk.firstHead.Store(firstStray)
	for _, block := range s.blocks[firstStray:oldestHead] {
		if block.Count > 0 {
			strays = append(strays, block)
		}
	}
	require.Greater(t, len(strays), 1)
	return x, strays
}

// An unreadChain cannot read one block, for as long as it fails.
type unreadChain struct {
	Chain
	height uint64
	fails  *atomic.Bool
}

func (c unreadChain) Block(height uint64) (*ledger.Block, error) {
	if height == c.height && c.fails.Load() {
		return nil, chain.ErrUnread
	}
	return c.Chain.Block(height)
}

func TestTransfersInABlankLeaveTheDiskOnlyOnceTheBucketHasThem(t *testing.T) {
	const refuses, forgets, unread = "the bucket refuses one", "the bucket forgets one", "the disk cannot read one"
	for _, fault := range []string{refuses, forgets, unread} {
		t.Run(fault, func(t *testing.T) {
			far(t, func(t *testing.T) {
				in, fails := newBucket(), new(atomic.Bool)
				x, strays := tell(9, 3).withStrays(t, in)
				last := &strays[len(strays)-1].Head
				fails.Store(true)
				in.onPut = func(name string) (drop bool, err error) {
					hit := fails.Load() && name == strayName(last)
					if hit && fault == refuses {
						err = errors.New("refused")
					}
					return hit && fault == forgets, err
				}
				if fault == unread {
					x.chain = unreadChain{x.chain, last.Height, fails}
				}
				x.run(noPeers{})
				time.Sleep(5 * time.Minute)
				require.Equal(t, x.disk.last(), x.Through())
				require.Zero(t, x.disk.released.Load())
				require.Contains(t, x.config.Alarms.List()[0].Detail, errKeptOnDisk.Error())

				fails.Store(false)
				time.Sleep(time.Minute)
				require.Equal(t, x.disk.last()+1, x.disk.released.Load())
				require.Empty(t, x.config.Alarms.List())
				for _, block := range strays {
					require.Equal(t, codec.Encode(block), in.contents(t, strayName(&block.Head)))
				}
			})
		})
	}
}

// onlyHeads is a peer with no transfers.
type onlyHeads struct{ *story }

func (onlyHeads) FetchBody(context.Context, *ledger.Head) (*ledger.Block, error) {
	return nil, errNobodyHasIt
}

func TestStraysAreServedOnceTheirHeadsTurnUpUnlessTheyHaveChanged(t *testing.T) {
	far(t, func(t *testing.T) {
		s, in := tell(9, 3), newBucket()
		x, strays := s.withStrays(t, in)
		x.settle()
		time.Sleep(headPatience)
		require.NoError(t, x.settle().settle().drain(x.scrubber.step))
		require.Equal(t, s.last()+1, x.disk.released.Load())
		forged := &ledger.Block{Head: strays[0].Head, Transfers: strays[1].Transfers}
		require.NoError(t, in.Put(t.Context(), strayName(&forged.Head), codec.Encode(forged)))

		x = x.emptied().run(onlyHeads{s})
		time.Sleep(time.Minute)
		_, err := x.Block(t.Context(), forged.Height)
		require.NotNil(t, chain.HoleIn(err))
		for _, want := range strays[1:] {
			got, err := x.Block(t.Context(), want.Height)
			require.NoError(t, err)
			require.Equal(t, want.Transfers, got.Transfers)
		}
	})
}
