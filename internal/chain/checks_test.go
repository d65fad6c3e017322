package chain

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// Each case breaks one rule and keeps all the others, so that no check can hide behind another.
func TestEachCheckOfACommitStandsAlone(t *testing.T) {
	s := theStory(t)
	good := s.blocks[1]
	// hold offers a first block with a draft that has executed the good one's transfers.
	hold := func(b ledger.Block, settings *ledger.Settings) error {
		c := s.open(t, vfs.NewMem())
		draft := c.view.Load().state.Draft(c.Tip().Genesis, settings)
		_, err := draft.ApplyAll(good.Transfers)
		require.NoError(t, err)
		if settings != c.Tip().Settings {
			b.StateRoot, err = draft.Finish(b.Producer)
			require.NoError(t, err)
		}
		return c.Hold(&b, draft)
	}
	require.NoError(t, hold(*good, &s.genesis.Settings))

	wrongRoot, padded, dearer := *good, *good, s.genesis.Settings
	wrongRoot.StateRoot[0]++
	padded.Transfers = append(slices.Clone(good.Transfers), good.Transfers[0])
	padded.Count, padded.TransferRoot = padded.Count+1, ledger.TransferRoot(padded.Transfers)
	dearer.MinFee++
	require.ErrorIs(t, hold(wrongRoot, &s.genesis.Settings), ErrInvalid, "the draft has another root")
	require.ErrorIs(t, hold(padded, &s.genesis.Settings), ErrInvalid, "the draft lacks a transfer")
	require.ErrorIs(t, hold(*good, &dearer), ErrInvalid, "the draft shares out fees by other settings")

	c := s.open(t, vfs.NewMem())
	require.ErrorContains(t, c.Hold(&ledger.Block{Head: good.Head, Transfers: slices.Repeat(good.Transfers, 1<<19)}, nil), "the limit is")
	require.ErrorIs(t, c.AddHeads([]*ledger.Signed{s.signed[1], s.signed[3]}), ErrInvalid)

	wrongHistory := *good
	wrongHistory.History[0]++
	require.NoError(t, c.Store(&wrongHistory))
	require.Nil(t, c.Held(wrongHistory.Hash()))

	closed := s.open(t, vfs.NewMem())
	require.NoError(t, closed.Close())
	require.Error(t, closed.Hold(good, nil), "it could not be written")

	s.tell(t, c, 3)
	rival := s.blocks[2].Head
	rival.TimeMillis++
	require.ErrorIs(t, c.RepairHead(&ledger.Signed{Head: rival, Certificate: s.signed[2].Certificate}), ErrInvalid)
	require.ErrorIs(t, c.RepairHead(&ledger.Signed{Head: s.blocks[2].Head, Certificate: s.signed[1].Certificate}), ErrInvalid)
	require.ErrorIs(t, c.RepairBody(&ledger.Block{Head: s.blocks[2].Head, Transfers: good.Transfers}), ErrInvalid)
}

func TestAPieceOfASnapshotCountsOnlyInItsOwnPlace(t *testing.T) {
	s := theStory(t)
	piece, err := s.tell(t, s.open(t, vfs.NewMem()), every).SnapshotPiece(every, 0)
	require.NoError(t, err)
	c := s.open(t, vfs.NewMem())
	require.NoError(t, c.AddHeads(s.signed[1:every+1]))
	in, err := c.BeginInstall(every)
	require.NoError(t, err)
	defer in.Abort()
	require.ErrorIs(t, in.Put(1, piece), ErrInvalid)
}
