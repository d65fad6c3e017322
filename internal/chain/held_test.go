package chain

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func (s *story) holdUpTo(t *testing.T, c *Chain, last uint64) {
	for height := c.Tip().Height + 1; height <= last; height++ {
		require.NoError(t, c.Hold(s.blocks[height], nil))
	}
}

// childOf makes a valid block on the tip or a held block, with some payments that no story has.
func childOf(t *testing.T, c *Chain, signers *ledgertest.Signers, parent ledger.Hash, payments int, memo []byte) *ledger.Block {
	tip, history, draft := c.After(parent)
	require.NotNil(t, draft)
	var transfers []ledger.Transfer
	for range payments {
		payment := ledger.Payment{To: devKeys()[1], Amount: 5000, Fee: 1, Memo: memo, Nonce: draft.Account(devKeys()[0]).Nonce}
		transfers = append(transfers, payment.Sign(tip.Genesis.ChainID(), ledger.DevKey(0)))
		require.NoError(t, draft.Apply(transfers[len(transfers)-1]))
	}
	b := signers.Next(tip, transfers...)
	root, err := draft.Finish(b.Producer)
	require.NoError(t, err)
	b.StateRoot, b.History = root, history
	return b
}

func TestAWindowOfHeldBlocksSurvivesAPowerLossAndTakesItsCertificatesInAnyOrder(t *testing.T) {
	s, disk := theStory(t), vfs.NewCrashableMem()
	const tip, last = 20, 20 + ledger.MaxWindow // across two files
	c := s.tell(t, s.open(t, disk), tip)
	require.ErrorIs(t, c.Hold(s.blocks[tip+2], nil), ErrStale)
	s.holdUpTo(t, c, last)
	for _, c := range []*Chain{s.open(t, disk.CrashClone(vfs.CrashCloneCfg{})), c} {
		require.Equal(t, s.blocks[last].Header, c.Held(s.blocks[last].Hash()).Header)
		require.Len(t, c.Branch(s.blocks[last].Hash()), last-tip)
		s.requireTrue(t, c)
		certified := map[uint64]bool{}
		for _, i := range rand.Perm(last - tip) {
			signed := s.signed[tip+1+i]
			require.NoError(t, c.Commit(signed.Hash(), signed.Certificate))
			certified[signed.Height] = true
			require.True(t, c.Tip().Height == tip || certified[c.Tip().Height])
			require.False(t, certified[c.Tip().Height+1])
			s.requireTrue(t, c)
		}
		require.EqualValues(t, last, c.Tip().Height)
	}
}

func TestALosingBranchIsDroppedWholeAndTheOtherKeepsItsDrafts(t *testing.T) {
	s := theStory(t)
	c := s.tell(t, s.open(t, vfs.NewMem()), 20)
	s.holdUpTo(t, c, 25)
	last := s.blocks[21]
	for range 3 {
		last = childOf(t, c, s.signers[21], last.Hash(), 1, nil)
		require.NoError(t, c.Hold(last, nil))
	}
	late := childOf(t, c, s.signers[21], last.Hash(), 1, nil)
	winner, _ := c.held.get(s.blocks[25].Hash())
	s.tell(t, c, 21)
	require.NotNil(t, c.Held(last.Hash()))
	s.tell(t, c, 22)
	require.Nil(t, c.Held(last.Hash()))
	require.Len(t, c.held.blocks, 3)
	require.Same(t, winner, c.held.blocks[2])
	require.ErrorIs(t, c.Hold(late, nil), ErrStale)
	require.ErrorIs(t, c.Commit(last.Hash(), s.signed[24].Certificate), ErrStale)
	require.NotNil(t, c.SavedBody(last.Height, last.Hash()), "a signer that is locked on it must be able to see that it has lost")
	require.ErrorIs(t, s.tell(t, c, 24).Hold(late, nil), ErrInvalid)
	s.requireTrue(t, s.tell(t, c, 26))
}

// A node guesses a stream's parent. A producer could give the root that this guess leads to.
func TestADraftOnAnotherParentProvesNothing(t *testing.T) {
	s := theStory(t)
	c := s.tell(t, s.open(t, vfs.NewMem()), 20)
	poorer, richer := childOf(t, c, s.signers[21], c.Tip().Hash, 1, nil), childOf(t, c, s.signers[21], c.Tip().Hash, 0, nil)
	require.NoError(t, c.Hold(poorer, nil))
	require.NoError(t, c.Hold(richer, nil))
	false22 := childOf(t, c, s.signers[21], poorer.Hash(), 0, nil)
	false22.StateRoot = richer.StateRoot
	_, _, guessed := c.After(richer.Hash())
	require.ErrorIs(t, c.Hold(false22, guessed), ErrInvalid)
}

func TestASwitchIsHeldAloneOnTheSignedTip(t *testing.T) {
	s := theStory(t)
	synctest.Test(t, func(t *testing.T) {
		c := s.tell(t, s.open(t, vfs.NewMem()), 8)
		for height := uint64(10); height <= 11; height++ { // the switch, and its child
			s.holdUpTo(t, c, height-1)
			require.ErrorIs(t, c.Hold(s.blocks[height], nil), ErrStale)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			require.Error(t, c.AwaitParent(ctx, &s.blocks[height].Head))
			go s.tell(t, c, height-1)
			require.NoError(t, c.AwaitParent(t.Context(), &s.blocks[height].Head))
			synctest.Wait()
		}
	})
}

func TestTheBytesInFlightAreBoundedAndTheNextBlockAlwaysFits(t *testing.T) {
	memo := bytes.Repeat([]byte{'m'}, 100)
	size := len(ledger.Payment{Memo: memo}.Sign(ledger.Hash{}, ledger.DevKey(0)))
	s := newStoryOf(t, func(s *ledger.Settings) { s.MaxBlockBytes = uint64(10 * size) }, draftBlock, 20, true, 1)
	c, other := s.open(t, vfs.NewMem()), s.open(t, vfs.NewMem())
	var full []*ledger.Block
	for range 4 {
		b := childOf(t, other, s.signers[0], other.Tip().Hash, 10, memo)
		require.NoError(t, other.Hold(b, nil))
		require.NoError(t, other.Commit(b.Hash(), s.signed[1].Certificate))
		full = append(full, b)
	}
	for _, b := range full[:3] {
		require.NoError(t, c.Hold(b, nil))
	}
	require.ErrorIs(t, c.Hold(full[3], nil), ErrStale)
	require.NoError(t, c.Commit(full[0].Hash(), s.signed[1].Certificate))
	require.NoError(t, c.Hold(full[3], nil))
}

func TestBlocksAndCertificatesThatComeDuringASyncShareOneSync(t *testing.T) {
	s := theStory(t)
	synctest.Test(t, func(t *testing.T) {
		var syncs atomic.Int32
		c := s.tell(t, s.open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				syncs.Add(1)
				time.Sleep(time.Second)
			}
			return nil
		}))), 12)
		syncs.Store(0)
		var finish func() error
		for _, b := range s.blocks[13:29] {
			finish = c.BeginHold(b, nil, b.TransferRoot)
			synctest.Wait()
			require.Nil(t, c.Held(b.Hash()))
			require.Same(t, b, c.BlockByHash(b.Hash()))
		}
		require.NoError(t, finish())
		require.EqualValues(t, 2, syncs.Swap(0))
		for _, signed := range s.signed[13:29] {
			go func() { _ = c.Commit(signed.Hash(), signed.Certificate) }()
			synctest.Wait()
		}
		time.Sleep(2 * time.Second)
		synctest.Wait()
		require.EqualValues(t, 28, c.Tip().Height)
		require.EqualValues(t, 2, syncs.Load())
	})
}

func TestChildrenOfAnInvalidBlockDoNotHaveItReadAgainAndAgain(t *testing.T) {
	s := theStory(t)
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int32
		c := s.tell(t, s.open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, bodiesDir) {
				reads.Add(1)
			}
			return nil
		}))), 12)
		flawed, child := *s.blocks[13], s.blocks[14].Head
		flawed.StateRoot[0]++
		child.Parent = flawed.Hash()
		require.ErrorIs(t, c.Hold(&flawed, nil), ErrInvalid)
		go func() { _ = c.AwaitParent(t.Context(), &child) }()
		synctest.Wait()
		reads.Store(0)
		for _, b := range s.blocks[13:20] {
			require.NoError(t, c.Hold(b, nil))
			_, _, draft := c.After(child.Parent)
			require.Nil(t, draft)
			synctest.Wait()
		}
		require.Zero(t, reads.Load())
	})
}
