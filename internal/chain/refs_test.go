package chain

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const windowBlocks = 20

// invoice is the payment that a story of refs has at a height, signed again with another amount. Its claim is true.
func invoice(genesis *ledger.Genesis, height, amount uint64) ledger.Transfer {
	ref := ledger.NamedRef(devKeys()[0], fmt.Sprint("invoice ", height))
	return ledger.Payment{To: devKeys()[1], Amount: amount, Ref: ref, Since: height - 1, Nonce: height - 1}.Sign(genesis.ChainID(), ledger.DevKey(0))
}

func blockOf(t testing.TB, c *Chain, signers *ledgertest.Signers, transfer ledger.Transfer) *ledger.Block {
	tip, history, draft := c.Next()
	_ = draft.Apply(transfer) // Hold gives the verdict
	b := signers.Next(tip, transfer)
	root, err := draft.Finish(b.Producer)
	require.NoError(t, err)
	b.StateRoot, b.History = root, history
	return b
}

func storyOfRefs(t *testing.T) *story {
	return newStoryOf(t, func(s *ledger.Settings) {
		s.RuleVersion = ledger.RefTransfers.Since()
		s.SetRefWindow(ledger.RefWindow{Blocks: windowBlocks})
	}, func(t testing.TB, c *Chain, signers *ledgertest.Signers, _ *rand.Rand) *ledger.Block {
		return blockOf(t, c, signers, invoice(c.Tip().Genesis, c.Tip().Height+1, 1))
	}, 20, true, 3*every+5)
}

func (s *story) requireRefusesEveryRepeat(t *testing.T, c *Chain) {
	tip := c.Tip().Height
	for height, why := range map[uint64]error{tip: accounts.ErrRefUsed, tip - windowBlocks + 1: accounts.ErrRefUsed, tip - windowBlocks: accounts.ErrLapsed, 1: accounts.ErrLapsed} {
		err := c.Hold(blockOf(t, c, s.signers[tip], invoice(s.genesis, height, 2)), nil)
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorIs(t, err, why)
	}
}

func TestANodeRefusesABlockThatRepeatsARefFromBeforeItsSnapshot(t *testing.T) {
	s, disk := storyOfRefs(t), vfs.NewMem()
	peer := s.tell(t, s.open(t, vfs.NewMem()), 2*every)
	c := s.open(t, disk)
	require.NoError(t, s.install(c, peer, 2*every))
	s.requireRefusesEveryRepeat(t, c)

	require.NoError(t, s.tell(t, c, 3*every+5).Close())
	c = s.open(t, disk) // from a snapshot of its own, and five blocks
	require.EqualValues(t, 3*every+5, c.Tip().Height)
	s.requireRefusesEveryRepeat(t, c)
	for _, offered := range c.Snapshots() {
		require.EqualValues(t, 2, offered.Pieces)
		require.True(t, c.readsWhole(t.Context(), offered))
	}
}

func TestAWindowIsFetchedAsADifferenceAndNeverLeftOut(t *testing.T) {
	s := storyOfRefs(t)
	peer, c := s.tell(t, s.open(t, vfs.NewMem()), 2*every), s.tell(t, s.open(t, vfs.NewMem()), every)
	in := s.begin(t, c, 2*every)
	fetchPiece(t, in, peer, 0)
	require.ErrorContains(t, in.Finish(), "still missing")
	older, err := peer.SnapshotPiece(every, 1)
	require.NoError(t, err)
	require.ErrorIs(t, in.Put(1, older), ErrInvalid)
	fetchPiece(t, in, peer, 1)
	require.NoError(t, in.Finish())
	s.requireRefusesEveryRepeat(t, c)
}

func TestADamagedWindowCostsOnlyItsSnapshot(t *testing.T) {
	s, disk := storyOfRefs(t), vfs.NewMem()
	c := s.tell(t, s.open(t, disk, keepBodies), 2*every+3)
	_, values := halvesOf(t, c, 2*every, 1)
	require.NoError(t, c.Close())
	overwrite(t, disk, c.snapshots.path(2*every, accountsSuffix), slotAt(1)+int64(len(values))-2, []byte("damage"))
	c = s.open(t, disk, keepBodies)
	require.EqualValues(t, 2*every+3, c.Tip().Height)
	s.requireRefusesEveryRepeat(t, c)
}

func TestABlockThatIsDatedAfterADeadlineIsInvalid(t *testing.T) {
	s := storyOfRefs(t)
	c := s.open(t, vfs.NewMem())
	date := s.blocks[1].TimeMillis
	dueAt := func(millis uint64) *ledger.Block {
		return blockOf(t, c, s.signers[0], ledger.Payment{To: devKeys()[1], Amount: 1, DeadlineMillis: millis}.Sign(s.genesis.ChainID(), ledger.DevKey(0)))
	}
	require.ErrorIs(t, c.Hold(dueAt(date-1), nil), accounts.ErrPastDeadline)
	require.NoError(t, c.Hold(dueAt(date), nil))
}
