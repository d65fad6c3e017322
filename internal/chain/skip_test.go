package chain

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func peaksAt(t *testing.T, c *Chain, height uint64) []ledger.Hash {
	path, err := c.ProveHistory(height, height+1)
	require.NoError(t, err)
	slices.Reverse(path)
	return path
}

func TestAChainThatSkipsOldHeadsKnowsAllThatFollowsThem(t *testing.T) {
	const skipped = 100 // a switch block, so the next has a mandate
	s, disk := theStory(t), vfs.NewMem()
	whole, c := s.tell(t, s.open(t, vfs.NewMem()), 2*every), s.open(t, disk)
	require.NoError(t, c.SkipTo([]*ledger.Signed{s.signed[10], s.signed[skipped]}, peaksAt(t, whole, skipped)))
	require.NoError(t, s.install(c, whole, 2*every))
	s.tell(t, c, storyBlocks)

	c = s.open(t, disk)
	require.EqualValues(t, skipped, c.FirstHead())
	require.Equal(t, []uint64{10, 100}, c.Switches())
	for height := uint64(1); height < storyBlocks; height++ {
		signers, err := c.SignersAt(height)
		require.NoError(t, err)
		require.Equal(t, s.signers[height].Set.Hash(), signers.Hash())
		_, err = c.Signed(height)
		if height < skipped && height != 10 {
			require.ErrorIs(t, err, ErrPruned)
			continue
		}
		require.NoError(t, err)
		if height >= skipped {
			path, err := c.ProveHistory(height, storyBlocks)
			require.NoError(t, err)
			hash := s.signed[height].Hash()
			require.NoError(t, ledger.CheckMerklePath(c.Tip().History, ledger.LeafHash(hash[:]), height, storyBlocks, path))
		}
	}
	require.NoError(t, c.scrub(t.Context()))
	require.Empty(t, c.Damaged())
}

func TestEachCheckOfASkipStandsAlone(t *testing.T) {
	s := theStory(t)
	whole, c := s.tell(t, s.open(t, vfs.NewMem()), every), s.open(t, vfs.NewMem())
	peaks := peaksAt(t, whole, 20)
	resign := func(head ledger.Head, signers *ledgertest.Signers) *ledger.Signed {
		return new(signers.Sign(s.genesis.ChainID(), head))
	}
	unapproved := s.signed[10].Head
	s.signers[11].SwitchTo(s.genesis.ChainID(), &unapproved, s.signers[11].Set)
	otherSettings, otherSuccessors := s.signed[20].Head, s.signed[20].Head
	otherSettings.Epoch.Settings, otherSettings.NextSettings = ledger.Hash{1}, ledger.Hash{1}
	otherSuccessors.NextSigners = ledger.Hash{1}
	for name, heads := range map[string][]*ledger.Signed{
		"out of order":           {s.signed[10], s.signed[21], s.signed[20]},
		"other settings":         {s.signed[10], resign(otherSettings, s.signers[20])},
		"other successors":       {s.signed[10], resign(otherSuccessors, s.signers[20])},
		"a switch is left out":   {resign(s.signed[20].Head, s.signers[1])},
		"a switch is unapproved": {resign(unapproved, s.signers[1]), s.signed[20]},
		"retired signers":        {s.signed[10], resign(s.signed[20].Head, s.signers[1])},
	} {
		require.ErrorIs(t, c.SkipTo(heads, peaks), ErrInvalid, name)
	}
	heads := []*ledger.Signed{s.signed[10], s.signed[20]}
	require.ErrorIs(t, whole.SkipTo(heads, peaks), ErrStale)
	require.ErrorIs(t, c.SkipTo(heads, peaksAt(t, whole, 18)), ErrInvalid)
	require.ErrorIs(t, c.SkipTo(heads, []ledger.Hash{s.signed[20].History}), ErrInvalid, "the root is not its own peak")

	require.NoError(t, c.SkipTo(heads, peaks))
	require.NoError(t, c.AddHeads(s.signed[21:every+1]))
	_, err := c.BeginInstall(every)
	require.ErrorIs(t, err, ErrNoMandate)
	require.ErrorIs(t, c.AddMandate(s.signed[1].Mandate), ErrInvalid, "of the epoch before")
	require.EqualValues(t, 11, c.EpochBegan(every))
	require.NoError(t, c.AddMandate(s.signed[11].Mandate))
	require.Equal(t, whole.Tip().Tenure, c.LastHead().Tenure)
}
