package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// walkOrder notes an order or an approval, unless it is proven to have ended.
func (c *lastCheck) walkOrder(ctx context.Context, o keptOrder) {
	if o.HasEnded {
		return
	} else if o.generation > 0 {
		for _, s := range c.standings {
			if s.book != nil && s.book.generations[o.from] >= o.generation {
				return
			}
		}
		if keys, err := c.client.Keys(ctx, o.from); err != nil || keys.Generation < o.generation {
			c.note(fmt.Sprintf("change %d of the keys of %s can be sent by anyone who has its approval. Only another change ends it: "+
				"run `quillway rekey --again` with the present keys. If it is not yours to end, remove %s", o.generation, o.from.Address(), o.path), err)
		}
		return
	}
	if len(o.transfers) > 0 {
		for _, s := range c.standings { // any account's proof gives the date, so old takes cost no request each
			if s.hasExpired(o.transfers[0]) {
				return
			}
		}
		c.client.KnowPocket(o.transfers[0].Pocket())
	}
	isOpen := func() bool { return c.isOpen(ctx, o.from, func(s *standing) bool { return s.mayConfirm(o) }) }
	if isOpen() && c.proofs[o.from] != nil && o.transfers != nil && c.client.Genesis().Settings.Private() && readAsCosigner(c.client, o.transfers[0]) == nil {
		delete(c.proofs, o.from) // the order's policy may let one of this machine's keys read its sender
	}
	if !isOpen() || c.isConfirmed(ctx, o) {
		return
	}
	var unread error
	if s := c.standingOf(o.from); s.book == nil && o.nonce < s.nonce { // only a book shows that a payout never began, or that its rows are closed
		s.book, unread = c.borrowBook(ctx, account{address: o.from, policy: o.transfers[0].Policy()})
	}
	if isOpen() {
		c.note(describeOpenOrder(o, c.standingOf(o.from)), cmp.Or(c.proofs[o.from], unread))
	}
}

// borrowBook reads the book of an account that is not this wallet's, and keeps no copy.
func (c *lastCheck) borrowBook(ctx context.Context, a account) (*sentBook, error) {
	folder, err := os.MkdirTemp("", "quillway-book-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	store, err := client.OpenFileStore(ctx, filepath.Join(folder, "store"))
	if err != nil {
		return nil, err
	}
	defer store.Close()
	return (&payer{Wallet: walletOf(c.client, a, store, nil), client: c.client, store: store}).readBook(ctx)
}

// isConfirmed reports whether each of an order's transfers has a receipt, which takes no book of the sender's.
func (c *lastCheck) isConfirmed(ctx context.Context, o keptOrder) bool {
	return o.transfers != nil && !slices.ContainsFunc(o.transfers, func(t ledger.Transfer) bool {
		_, err := c.client.ReceiptOf(ctx, o.from, t.ID(c.client.Genesis().ChainID()), "")
		return err != nil
	})
}

// note takes the failure, if there was one, to read what could have ended it.
func (c *lastCheck) note(text string, unread error) {
	if unread != nil {
		text += fmt.Sprintf(" (it may have ended, but that cannot be read: %v)", unread)
	}
	c.open = append(c.open, text)
}

func describeOpenOrder(o keptOrder, s *standing) string {
	expiry := ""
	if o.transfers != nil {
		expiry = "It expires " + describeExpiry(o.transfers[0])
	}
	expiry = cmp.Or(expiry, "Once it has expired, remove "+o.path)
	switch {
	case o.nonce < s.nonce && o.kind == ledger.Bulk:
		return fmt.Sprintf("the order %s has begun, or may have. To close its other rows, run `quillway cancel %[1]s` on the machine that drafted it. %s", o.ID, expiry)
	case o.from.IsPocket():
		return fmt.Sprintf("the order %s can take from the pocket %s. To end it, have the takers submit another, such as that of `quillway pocket cancel`. %s", o.ID, o.from.Address(), expiry)
	}
	return fmt.Sprintf("the order %s (%s) can be confirmed until another transfer from %s has its nonce, %d. %s", o.ID, o.kind, o.from.Address(), o.nonce, expiry)
}
