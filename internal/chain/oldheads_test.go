package chain

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func keepFewHeads(config *Config) { config.KeptHeads = 1 }

// age tells the rest of a story, in which every block is final at once, and calls check after each round of dropping.
func (s *story) age(t *testing.T, c *Chain, upTo uint64, check func()) {
	for c.Tip().Height < upTo {
		s.tell(t, c, min(c.Tip().Height+every, upTo))
		c.SetFinal(c.Tip().Height)
		require.NoError(t, c.dropBodies())
		require.NoError(t, c.dropHeads())
		check()
	}
}

func TestOldHeadsAreDroppedOnlyWhereOthersHaveThemAndTheRestAreStillProven(t *testing.T) {
	const blocks, switched = 4*headsPerSegment + 6*every, 1500
	s, disk := newStory(t, watched, true, blocks, switched), vfs.NewCrashableMem()
	requireWhole := func(c *Chain) {
		tip := c.Tip()
		for _, height := range []uint64{c.FirstHead(), c.FirstHead() + 1, tip.Height - 1} {
			signed, err := c.Signed(height)
			require.NoError(t, err)
			path, err := c.ProveHistory(height, tip.Height)
			require.NoError(t, err)
			hash := signed.Hash()
			require.NoError(t, ledger.CheckMerklePath(tip.History, ledger.LeafHash(hash[:]), height, tip.Height, path))
		}
		for height := uint64(1); height < c.FirstHead(); height += 700 {
			hash, err := c.AncestorHash(height)
			require.NoError(t, err)
			path, err := c.ProveHistory(height, tip.Height)
			require.NoError(t, err)
			require.NoError(t, ledger.CheckMerklePath(tip.History, ledger.LeafHash(hash[:]), height, tip.Height, path))
		}
		require.Empty(t, c.Damaged())
	}
	c := s.open(t, disk, keepFewHeads)
	s.age(t, c, blocks, func() {
		requireWhole(c)
		requireWhole(s.open(t, disk.CrashClone(vfs.CrashCloneCfg{}), keepFewHeads))
	})
	require.EqualValues(t, 3*headsPerSegment, c.FirstHead())
	for _, height := range []uint64{1, 2 * headsPerSegment, 3*headsPerSegment - 1} {
		_, err := c.Signed(height)
		require.ErrorIs(t, err, ErrPruned)
	}
	_, err := c.Signed(switched)
	require.NoError(t, err)

	heavySigner := func(config *Config) { config.MayHoldLater, config.Self = true, c.Tip().Signers.Signers[0].Key }
	for _, role := range []func(*Config){heavySigner, keepBodies} {
		keeper := s.open(t, vfs.NewMem(), keepFewHeads, role)
		s.age(t, keeper, 3*headsPerSegment, func() {})
		_, err := keeper.Signed(1)
		require.NoError(t, err)
	}
}

func TestFourSignersAndOverHalfOfTheWeightKeepEveryHead(t *testing.T) {
	for _, c := range []struct {
		weights []uint64
		keepers []int
	}{
		{[]uint64{1, 1, 1, 1}, []int{0, 1, 2, 3}},
		{[]uint64{1, 9, 2, 9, 1, 9}, []int{1, 2, 3, 5}},
		{slices.Repeat([]uint64{1}, 10), []int{0, 1, 2, 3, 4, 5}},
	} {
		set := ledgertest.NewSigners(0, c.weights...).Set
		for i, signer := range set.Signers {
			require.Equal(t, slices.Contains(c.keepers, i), keepsAllHeads(set, signer.Key), "signer %d of %v", i, c.weights)
		}
		require.True(t, keepsAllHeads(set, ledger.Key{}))
	}
}
