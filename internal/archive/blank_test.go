package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// oldestHead is the first that anybody still has in these tests.
const oldestHead = 5 * SegmentBlocks

func (s *story) afterLoss(t *testing.T, in bucket.Bucket, skippedTo uint64, lost ...chain.Span) *site {
	x := s.open(t, in, "a", func(c *Config) { c.Lost = lost })
	x.disk.first.Store(oldestHead)
	x.disk.firstHead.Store(oldestHead)
	x.disk.skippedTo.Store(skippedTo)
	return x
}

func (x *site) proveHistory(height uint64) error {
	path, err := x.ProveHistory(x.t.Context(), height, x.disk.last()+1)
	if hash := x.disk.blocks[height].Hash(); err == nil {
		require.NoError(x.t, ledger.CheckMerklePath(x.disk.Tip().History, ledger.LeafHash(hash[:]), height, x.disk.last()+1, path))
	}
	return err
}

func (x *site) requireOnlyTheBlankIsMissing() {
	t, ctx, blank := x.t, x.t.Context(), chain.Span{First: 1, Last: oldestHead - 1}
	require.Equal(t, x.disk.last(), x.Through())
	require.Equal(t, []uint64{0, 1, 2, 3, 4}, x.lost())
	require.Nil(t, x.MissingBelow(x.disk.last()))
	require.Empty(t, x.config.Alarms.List())
	require.False(t, x.Verdict().Checking)
	require.NoError(t, x.proveHistory(oldestHead+3*SegmentBlocks))
	_ = x.proveHistory(oldestHead) // it may lack a node for that, but gives no false path
	_, unknown := x.find(ledger.Hash{1})
	_, head := x.Signed(ctx, 70)
	_, _, history := x.History(ctx, chain.Query{Account: account(0), Low: chain.At(1, 0), High: chain.At(x.disk.last(), 0), Limit: 5})
	_, oldest := x.Tenures(ctx, chain.Span{First: 1, Last: x.disk.last()}, nil, false, 1)
	tenures, all := x.Tenures(ctx, chain.Span{First: 1, Last: oldestHead + 15}, nil, true, 5)
	require.Equal(t, []uint64{oldestHead + 11, oldestHead + 1}, tenures)
	for _, err := range []error{unknown, head, history, oldest, all, x.proveHistory(70)} {
		require.Equal(t, &chain.Missing{Span: blank, Cause: chain.GivenUp}, chain.HoleIn(err))
	}
}

func TestAnArchiveGoesOnPastLostHeadsOnceTheyAreGivenUp(t *testing.T) {
	for name, skippedTo := range map[string]uint64{"it skipped to the oldest head": oldestHead, "it skipped further": 7*SegmentBlocks - 9} {
		t.Run(name, func(t *testing.T) {
			far(t, func(t *testing.T) {
				s, in := tell(13, 3), newBucket()
				waiting := s.afterLoss(t, newBucket(), skippedTo, chain.Span{First: 1, Last: 200}).run(noPeers{})
				x := s.afterLoss(t, in, skippedTo, chain.Span{First: 1, Last: oldestHead - 1}).run(noPeers{})
				x.Custody(1, 8)
				time.Sleep(20 * time.Minute)
				require.Zero(t, waiting.Through(), "it passed blocks that were not given up")
				x.requireOnlyTheBlankIsMissing()
				require.Equal(t, s.last()+1, x.disk.released.Load())
				_, through, holes := x.Custody(1, 8)
				require.Equal(t, s.last(), through)
				require.Equal(t, chain.Coverage{{First: 0, Last: oldestHead - 1}}, holes)

				emptied := x.emptied().run(noPeers{})
				time.Sleep(time.Minute)
				emptied.requireOnlyTheBlankIsMissing()
			})
		})
	}
}

func TestACopyThatTurnsUpFillsABlank(t *testing.T) {
	for _, where := range []string{"at a peer", "in the bucket", "of another chain"} {
		t.Run(where, func(t *testing.T) {
			far(t, func(t *testing.T) {
				s, in, other := tell(9, 3), newBucket(), newBucket()
				found, peers := s, Peers(noPeers{})
				if where == "of another chain" {
					found = tell(9, 4)
				}
				if where != "in the bucket" {
					peers = found
				}
				x := s.afterLoss(t, in, 7*SegmentBlocks, chain.Span{First: 1, Last: oldestHead - 1}).run(peers)
				time.Sleep(time.Minute)
				require.Equal(t, s.last(), x.Through())
				if where != "at a peer" {
					(&story{s.genesis, found.blocks[:oldestHead+1]}).open(t, other, "a").settle()
					for _, name := range other.named("segments/") {
						data, err := other.Get(t.Context(), name, 0, 1<<30)
						require.NoError(t, err)
						require.NoError(t, in.Put(t.Context(), name, data))
					}
				}
				time.Sleep(5 * time.Minute)
				if found != s {
					x.requireOnlyTheBlankIsMissing()
					return
				}
				require.Empty(t, x.lost())
				require.Empty(t, x.config.Alarms.List())
				for height := uint64(1); height < s.last(); height += SegmentBlocks {
					require.NoError(t, x.proveHistory(height))
				}
				require.Empty(t, x.emptied().settle().lost())
			})
		})
	}
}

func TestSegmentsThatWereCheckedBeforeABlankAreStillServed(t *testing.T) {
	far(t, func(t *testing.T) {
		s := tell(9, 3)
		x := s.open(t, newBucket(), "a", func(c *Config) { c.Lost = []chain.Span{{First: 4 * SegmentBlocks, Last: oldestHead - 1}} })
		x.disk.unsigned.Store(5 * SegmentBlocks)
		x.settle().disk.unsigned.Store(0)
		x.disk.first.Store(oldestHead)
		x.disk.firstHead.Store(oldestHead)
		x.run(noPeers{})
		time.Sleep(20 * time.Minute)
		require.Equal(t, []uint64{4}, x.lost())
		require.Empty(t, x.config.Alarms.List())

		restarted := x.emptied().run(noPeers{})
		time.Sleep(time.Minute)
		require.Equal(t, []uint64{4}, restarted.lost())
		require.Nil(t, restarted.MissingBelow(s.last()))
		require.Empty(t, restarted.config.Alarms.List())
	})
}

func TestAKeeperThatSkippedFarPastABlankProvesTheBlocksInBetween(t *testing.T) {
	far(t, func(t *testing.T) {
		s := tell(10, 3)
		x := s.afterLoss(t, newBucket(), 9*SegmentBlocks, chain.Span{First: 1, Last: oldestHead - 1})
		x.config.Peak = s.peak
		x.run(noPeers{})
		time.Sleep(time.Minute)
		for height := uint64(oldestHead); height < s.last(); height += SegmentBlocks {
			require.NoError(t, x.proveHistory(height))
		}
	})
}

func (s *story) peak(level int, n uint64) (ledger.Hash, bool) {
	var leaves []ledger.Hash
	for _, b := range s.blocks[n<<level : (n+1)<<level] {
		hash := b.Hash()
		leaves = append(leaves, ledger.LeafHash(hash[:]))
	}
	return ledger.MerkleRoot(leaves), n%2 == 0
}

func TestAGatewayWithANewDiskServesTheSegmentsBelowLostHeads(t *testing.T) {
	far(t, func(t *testing.T) {
		s := tell(7, 3)
		rebuilt := func(wrote *story) *site {
			in := newBucket()
			(&story{s.genesis, wrote.blocks[:3*SegmentBlocks+1]}).open(t, in, "a").settle()
			x := s.afterLoss(t, in, 0, chain.Span{First: 3 * SegmentBlocks, Last: oldestHead - 1})
			x.config.Peak = s.peak
			return x.run(noPeers{})
		}
		x, ofAnotherChain := rebuilt(s), rebuilt(tell(3, 4))
		time.Sleep(time.Minute)
		require.Equal(t, s.last(), x.Through())
		require.Equal(t, []uint64{3, 4}, x.lost())
		require.Zero(t, ofAnotherChain.Through())
	})
}
