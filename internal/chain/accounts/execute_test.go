package accounts

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/ledger"
)

// playBlocks executes blocks among poor accounts, which pay fees, open accounts and spend what they have just been
// paid. Some transfers fail. Each block is drafted before its parent is committed.
func playBlocks(t require.TestingT, seed uint64, accounts, transfers int) {
	random := rand.New(rand.NewPCG(seed, 0))
	s, err := Derive(uint64(accounts), ledger.DevOpening{Balance: 100})
	require.NoError(t, err)
	defer s.Close()
	m := newModel(accounts, 100)
	m.settings = &ledger.Settings{MinFee: random.Uint64N(2), Reserve: 4 * random.Uint64N(3)}
	anybody := func() ledger.Key { return ledger.IdleAccount(random.Uint64N(2 * uint64(accounts))) }
	var parent *Draft
	for d := s.Draft(genesis, m.settings); d.Height() <= 2; parent, d = d, d.Next(m.settings) {
		var block, valid []ledger.Transfer
		var refused []int
		for to := anybody(); len(block) < transfers; {
			from := [...]ledger.Key{to, anybody()}[random.IntN(2)]
			to = anybody()
			amount, nonce := 1+random.Uint64N(m.accounts[from].Balance+1), m.accounts[from].Nonce+random.Uint64N(20)/19
			transfer := pay(from, to, amount, random.Uint64N(3), nonce, random.Uint64N(20))
			if m.apply(transfer, d.Height()) {
				valid = append(valid, transfer)
			} else {
				refused = append(refused, len(block))
			}
			block = append(block, transfer)
		}
		require.Equal(t, refused, slices.Sorted(maps.Keys(maps.Collect(d.Refusals(block)))))
		if parent != nil {
			require.NoError(t, s.Commit(parent, nil))
		}
		checked := s.Draft(genesis, m.settings)
		applied, err := checked.ApplyAll(slices.Concat(valid, []ledger.Transfer{pay(ledger.Key{}, ledger.Key{}, 1, 0, 1, 0)}, block))
		require.Equal(t, len(valid), applied)
		require.ErrorIs(t, err, ErrNonceAhead)
		producer := anybody()
		want := m.finish(producer)
		for _, draft := range []*Draft{d, checked} {
			root, err := draft.Finish(producer)
			require.NoError(t, err)
			require.Equal(t, want, root)
		}
	}
}

func TestABatchOfTransfersExecutesAsThoseOfAPlainMapDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		playBlocks(t, rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, 40).Draw(t, "accounts"), rapid.IntRange(0, 3*lookupBatch).Draw(t, "transfers"))
	})
}

func TestABlockThatIsLookedUpOnEveryCoreExecutesAsThatOfAPlainMapDoes(t *testing.T) {
	for seed, transfers := range []int{lookAheadFrom, 2*lookAheadFrom + 1} {
		playBlocks(t, uint64(seed), 5000, transfers)
	}
}

func TestABatchTellsApartAccountsWhoseTagsAreTheSame(t *testing.T) {
	const count = 500
	s, err := Derive(count, ledger.DevOpening{Balance: 100})
	require.NoError(t, err)
	defer s.Close()
	clear(s.index.memory)
	s.index.positionMask, s.index.count = 1<<32-1, 0 // no tags, as in the largest of states
	s.index.extend(&s.pages, count)
	var transfers []ledger.Transfer
	for i := range uint64(2 * count) {
		transfers = append(transfers, pay(ledger.IdleAccount(i), ledger.Key{}, 1, 0, 0, 0))
	}
	found := make([]Account, len(transfers))
	s.Senders(transfers, found)
	require.Equal(t, append(slices.Repeat([]Account{{Balance: 100}}, count), make([]Account, count)...), found)
}

func TestSendersAreAllReadAtOneHeightWhileBlocksAreCommitted(t *testing.T) {
	const count, blocks = 3 * lookupBatch, 200
	s, err := Derive(count, ledger.DevOpening{Balance: blocks})
	require.NoError(t, err)
	defer s.Close()
	block := func(nonce uint64) (transfers []ledger.Transfer) {
		for i := range uint64(count) {
			transfers = append(transfers, pay(ledger.IdleAccount(i), ledger.Key{}, 1, 0, nonce, 0))
		}
		return transfers
	}
	var committing sync.WaitGroup
	defer committing.Wait()
	transfers, found := block(0), make([]Account, count)
	for nonce := range uint64(blocks) {
		d := s.Draft(genesis, free)
		_, err := d.ApplyAll(block(nonce))
		require.NoError(t, err)
		_, err = d.Finish(ledger.Key{})
		require.NoError(t, err)
		announced := make(chan struct{})
		committing.Go(func() { _ = s.Commit(d, func() { close(announced) }) })
		<-announced
		height := s.Senders(transfers, found)
		require.Equal(t, slices.Repeat([]Account{{Balance: blocks - height, Nonce: nonce + 1}}, count), found)
	}
}
