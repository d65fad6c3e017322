package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/ledger"
)

// ShareKey lets the wallet go on paying when the account has made transfers that its store lacks. Several wallets can
// then use one key, at the price of a rejection whenever two take the same nonce. It is off by default, because such a
// wallet cannot notice that its store was lost or restored, and then pays refs again. Call it only if something else
// keeps you from ordering a paid ref. It also lets a wallet with no store take refs. See journal/restored-stores.md.
func (w *Wallet) ShareKey() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.legacy.shareKey()
}

func (w *Wallet) readMissing(ctx context.Context, behind *StoreBehindError) (missing []Outcome, _ error) {
	stored, err := w.storedSince(behind.First)
	if err != nil {
		return nil, err
	}
	nonces := map[uint64][]*Outcome{}
	for nonce := max(behind.First, behind.End-min(behind.End, maxMissing)); nonce < behind.End; nonce++ {
		nonces[nonce] = []*Outcome{}
	}
	unread := behind.End - behind.First
	blocks, unfinished := w.client.findUsers(ctx, w.Key(), nonces)
	var proving errgroup.Group
	proving.SetLimit(maxProofsAtOnce)
	for _, users := range blocks {
		proving.Go(func() error { return w.client.proveConfirmed(ctx, users) })
	}
	unfinished = cmp.Or(unfinished, proving.Wait())
	for _, users := range blocks {
		for _, user := range slices.DeleteFunc(users, func(o *Outcome) bool { return !o.Paid() }) {
			unread--
			if user.Transfer.Kind() != ledger.Seize && !hasTransfer(stored[user.Transfer.SignedNonce()], user.Transfer) {
				missing = append(missing, *user)
			}
		}
	}
	slices.SortFunc(missing, func(a, b Outcome) int { return cmp.Compare(a.Transfer.SignedNonce(), b.Transfer.SignedNonce()) })
	if unread > 0 {
		return missing, fmt.Errorf("%d of the account's transfers could not be read: %w", unread, cmp.Or(unfinished, ErrOmission))
	}
	return missing, nil
}

// checkWaitingOrders fails if a missing transfer that the caller has not named may have paid an order that a restore has brought back.
// It also fails if such an order is named with a transfer of other terms, since it would then be rejected.
func (w *Wallet) checkWaitingOrders(ctx context.Context, behind *StoreBehindError, paid []Record) error {
	store, keepsOrders := w.store.(OrderStore)
	if !keepsOrders {
		return nil
	}
	w.mu.Lock()
	orders, err := store.Unsigned()
	w.mu.Unlock()
	named, nonces, waiting := map[string]ledger.Transfer{}, map[uint64]bool{}, map[ledger.Key][]Payment{}
	for _, r := range paid {
		named[r.Ref], nonces[r.Transfer.SignedNonce()] = r.Transfer, true
	}
	for _, p := range orders {
		if t := named[p.Ref]; t == nil {
			waiting[p.To] = append(waiting[p.To], p)
		} else if !p.wasSignedAs(t) {
			return fmt.Errorf("the waiting order %q differs from the transfer that is named for it; name the right one, or delete the order if it reuses a paid ref", p.Ref)
		}
	}
	if err != nil || len(waiting) == 0 {
		return err
	}
	missing, err := w.readWithinReach(ctx, behind)
	for _, o := range missing {
		for _, p := range waiting[o.Transfer.To()] {
			if !nonces[o.Transfer.SignedNonce()] && p.wasSignedAs(o.Transfer) {
				return fmt.Errorf("the order %q still waits, and the missing transfer %s may have paid it; name the ref that this transfer paid, whether that or another", p.Ref, o.ID)
			}
		}
	}
	return err
}

// readWithinReach is readMissing, with no error for the transfers that no try could read.
func (w *Wallet) readWithinReach(ctx context.Context, behind *StoreBehindError) ([]Outcome, error) {
	missing, err := w.readMissing(ctx, behind)
	if isBeyondReach := holeAt(err, Cursor{}) != nil || behind.End-behind.First > maxMissing; err != nil && (!isBeyondReach || ctx.Err() != nil) {
		return nil, err
	}
	return missing, nil
}

// CheckStore proves the account, and returns a *StoreBehindError if the store lacks any of its transfers. Send checks
// the same before it signs. For an account that the gateways do not know, the error is an *UnknownAccountError.
func (w *Wallet) CheckStore(ctx context.Context) error {
	return w.legacy.proveStore(ctx)
}

// Missing returns the confirmed transfers that the store lacks, each proven, oldest first. If it cannot read them all,
// as when some lie in a hole, it returns an error with those that it could read.
func (w *Wallet) Missing(ctx context.Context, behind *StoreBehindError) ([]Outcome, error) {
	return w.legacy.missing(ctx, behind)
}

// Reconcile lets the wallet pay again after a StoreBehindError. In paid, name the ref of each missing transfer that you
// might order again: Send then follows that transfer, and pays nothing. By calling it you declare that the other missing
// transfers paid for nothing that this wallet will be asked to pay. So a new store that gets only new orders needs none.
//
// It first cancels whatever is still open, at a fee for each nonce: the store's own transfers, and those that were sent together
// with the missing ones. One of those may be confirmed instead. The store is then behind again, so call CheckStore afterwards.
func (w *Wallet) Reconcile(ctx context.Context, behind *StoreBehindError, paid []Record) error {
	return w.legacy.reconcile(ctx, behind, paid)
}
