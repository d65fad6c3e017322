package pool

import (
	"errors"
	"slices"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// checkPrice is accounts.CheckPrice on the signed tip.
func checkPrice(chain Ledger, settings *ledger.Settings, t ledger.Transfer) error {
	return accounts.CheckPrice(settings, t, func(key ledger.Key) accounts.Account {
		account, _ := chain.Account(key)
		return account
	})
}

// obstacle says why a transfer could not execute at its nonce, on a balance.
func obstacle(chain Ledger, settings *ledger.Settings, t ledger.Transfer, balance uint64) error {
	err := checkPrice(chain, settings, t)
	if err != nil {
		return err
	}
	return accounts.CheckFunds(settings, t, balance)
}

// executable returns the first of the entries with one nonce that could execute on a balance.
func (b *book) executable(rivals []*entry, balance uint64) *entry {
	for _, e := range rivals {
		err := obstacle(b.ledger, b.settings, e.transfer(), balance)
		if err == nil {
			return e
		}
		if errors.Is(err, accounts.ErrOpensBelowReserve) && accounts.CheckFunds(b.settings, e.transfer(), balance) == nil {
			b.awaitReceiver(e)
		}
	}
	return nil
}

// head returns an entry of s that the next block could execute, if there is one.
func (b *book) head(s *sender) *entry { return b.executable(s.at(s.account.Nonce), s.account.Balance) }

func (b *book) awaitReceiver(e *entry) {
	to := e.transfer().To()
	if b.awaitingReceiver[to] == nil {
		b.awaitingReceiver[to] = map[*entry]bool{}
	}
	b.awaitingReceiver[to][e] = true
}

func (b *book) stopAwaitingReceiver(e *entry) {
	to := e.transfer().To()
	delete(b.awaitingReceiver[to], e)
	if len(b.awaitingReceiver[to]) == 0 {
		delete(b.awaitingReceiver, to)
	}
}

// reprice takes the tip's settings, and reports whether every run must be worked out again. New
// prices drop nothing, because they may be changed back.
func (b *book) reprice() bool {
	old := b.settings
	b.settings = b.ledger.Tip().Settings
	return old.MinFee != b.settings.MinFee || old.Reserve != b.settings.Reserve
}

// makeRoomAt reports whether a nonce can take one more entry. One whose fee has become too low gives
// way, so that it can always be replaced.
func (b *book) makeRoomAt(s *sender, nonce uint64) bool {
	rivals := s.at(nonce)
	if len(rivals) < maxRivals {
		return true
	}
	i := slices.IndexFunc(rivals, func(e *entry) bool { return e.transfer().Fee() < b.settings.MinFee })
	if i >= 0 {
		b.remove(rivals[i], fateEvicted)
	}
	return i >= 0
}
