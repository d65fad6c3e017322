package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// A VouchingStore is a Store that also keeps a person's word on the refs that Unheard lists.
type VouchingStore interface {
	Store
	// NeverPaid reports whether a person has found that a ref was never paid, by the network before this one or in a hole. The wallet may then pay it.
	// That word must not be carried over to a further refounding or hole, since the ref may have been paid by then.
	NeverPaid(ref string) bool
}

func (w *Wallet) wasNeverPaid(o *order) bool {
	store, vouches := w.store.(VouchingStore)
	w.mu.Lock()
	defer w.mu.Unlock()
	return vouches && store.NeverPaid(o.text)
}

// Unheard returns, by nonce, the store's payments whose end neither the store nor the book shows, and that may have been confirmed on
// the network from which this one was refounded, or in a hole that Reconcile has accepted. Nobody can be asked, so an order for such a
// ref stays Pending until a person has found out. If it was paid, tell PaidBeforeRefounding. If not, say so through a VouchingStore.
//
// It brings the book up to date first. The store must be able to list its refs, with a ByRef method like FileStore's.
func (w *Wallet) Unheard(ctx context.Context) (unheard []Record, _ error) {
	if err := w.CheckStore(ctx); err != nil && !isStoreBehind(err) {
		return nil, err
	}
	book, _, err := w.findInBook(ctx, nil)
	if err != nil || book == nil || book.Unread == 0 && !w.client.isRefounded() {
		return nil, err
	}
	orders, err := w.consultStored(ctx, func(t ledger.Transfer) bool { return t.HasRef() || w.client.isRefounded() })
	if err != nil && !isStoreBehind(err) {
		return nil, err
	}
	for _, o := range orders {
		if !o.isUsed() && o.Old != nil && o.Old.Fate == once.Unknown {
			unheard = append(unheard, Record{o.text, slices.Concat(o.earlier, o.noted, o.old)}) // it has only one of them
		}
	}
	slices.SortFunc(unheard, func(a, b Record) int {
		return cmp.Or(cmp.Compare(a.Transfer.SignedNonce(), b.Transfer.SignedNonce()), cmp.Compare(a.Ref, b.Ref))
	})
	return unheard, nil
}

// PaidBeforeRefounding notes in the book that some of the payments that Unheard has listed were made: in this network's opening
// balances, or in a hole.
func (w *Wallet) PaidBeforeRefounding(ctx context.Context, paid []Record) error {
	unheard, err := w.Unheard(ctx)
	if err != nil || len(paid) == 0 {
		return err
	}
	listed, entries := map[string]ledger.Transfer{}, make([]Entry, len(paid))
	for _, r := range unheard {
		listed[r.Ref] = r.Transfer
	}
	for i, r := range paid {
		if t := listed[r.Ref]; t == nil || !slices.Equal(t, r.Transfer) {
			return fmt.Errorf("the transfer for %q is not one that Unheard lists", r.Ref)
		}
		entries[i] = Entry{Ref: ledger.NamedRef(w.key, r.Ref), ID: w.client.IDOfStored(r.Transfer), Transfer: r.Transfer}
	}
	book, _, err := w.findInBook(ctx, nil)
	if err != nil {
		return err
	}
	return w.book.Advance(ctx, book.Height, w.checkpointOf(*book), entries) // unlike Add, that fails unless they will last
}

// IDOfStored returns the id of a transfer from a store, which may have been signed for the network before a refounding.
func (c *Client) IDOfStored(t ledger.Transfer) ledger.Hash {
	if c.isRefounded() && !t.IsSignedFor(c.Genesis().ChainID()) {
		return t.ID(c.earlierChain().ChainID)
	}
	return t.ID(c.Genesis().ChainID())
}

// consultStored returns an order for each of the store's refs whose transfer is wanted, with what the book and the store say of it.
func (w *Wallet) consultStored(ctx context.Context, isWanted func(ledger.Transfer) bool) (orders []*order, _ error) {
	store, canList := w.store.(listingStore)
	if !canList {
		return nil, errCannotList
	}
	w.mu.Lock()
	for text, t := range store.ByRef() {
		if isWanted(t) && !strings.HasPrefix(text, insteadOfPrefix) {
			orders = append(orders, w.newOrder(text))
		}
	}
	w.mu.Unlock()
	if _, err := w.newAdmission(orders); err != nil {
		return nil, err
	}
	w.takeForNames(orders) // only the book is asked, and it may lack a minted ref's span
	return orders, w.consultBook(ctx, orders)
}

var errCannotList = errors.New("the store cannot list its refs")
