package client

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

const (
	// maxMissing bounds the transfers that Missing reads.
	maxMissing = 1 << 20
	// reconciledMemo marks the record with which Reconcile settles all nonces up to the record's own.
	reconciledMemo = "reconciled"
)

// A StoreBehindError says that the account has made transfers which the wallet's store does not have: the store is an
// old copy or a new one, or another wallet has used the key. Any of them may have paid a ref that the store takes for
// new, so the wallet signs no new payment until Reconcile is called.
type StoreBehindError struct {
	First, End uint64 // the missing transfers have nonces from First up to, and not including, End
	// InHole says that the gateways lack blocks which the check needs, so the store may be whole after all.
	InHole bool
}

func (e *StoreBehindError) Error() string {
	if e.InHole {
		return fmt.Sprintf("this store may lack payments among nonces %d to %d, and no gateway gives the blocks that would show it; "+
			"list a gateway with history, or reconcile the store", e.First, e.End-1)
	}
	return fmt.Sprintf("the account has made payments that this store lacks, among nonces %d to %d, so a new order may be paid already; reconcile the store first", e.First, e.End-1)
}

func isStoreBehind(err error) bool {
	_, ok := errors.AsType[*StoreBehindError](err)
	return ok
}

// An OrderStore is a Store that also keeps orders, and will give them to the wallet without anyone's asking again.
type OrderStore interface {
	Store
	// Unsigned returns the orders that wait. It should include those with a transfer, which may have been signed after a restore.
	Unsigned() ([]Payment, error)
}

func isReconciledMark(t ledger.Transfer) bool {
	return t.To() == t.From() && t.ValidUntil() == 1 && string(t.Memo()) == reconciledMemo
}

// insteadOf is the ref under which Reconcile saves what paid a rejected transfer's order, since a store takes no second
// transfer for the order's own ref.
func (w *Wallet) insteadOf(rejected ledger.Transfer) string {
	return "instead of " + rejected.ID(w.client.Genesis().ChainID()).String()
}

// find returns the transfer that pays a ref, or nil. The caller holds w.mu.
func (w *Wallet) find(ref string) (ledger.Transfer, error) {
	t, err := w.store.Find(ref)
	if t == nil || err != nil {
		return nil, err
	}
	if other, err := w.store.Find(w.insteadOf(t)); other != nil || err != nil {
		return other, err
	}
	return t, nil
}

// noncesPerMark is how far a store that keeps no checkpoint is matched before it gets a record that says so.
const noncesPerMark = 100

// afterLastMark returns the nonce below which marks have settled all.
func afterLastMark(stored map[uint64][]ledger.Transfer) (end uint64) {
	for nonce, transfers := range stored {
		if slices.ContainsFunc(transfers, isReconciledMark) {
			end = max(end, nonce+1)
		}
	}
	return end
}

// storedSince returns the store's transfers from a nonce on, by nonce.
func (w *Wallet) storedSince(first uint64) (map[uint64][]ledger.Transfer, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	transfers, err := w.store.Since(first)
	stored := map[uint64][]ledger.Transfer{}
	for _, t := range transfers {
		if t.From() == w.Key() {
			stored[t.SignedNonce()] = append(stored[t.SignedNonce()], t)
		}
	}
	return stored, err
}

// hasTransfer leaves out the signatures, since other keys of a policy make the same transfer.
func hasTransfer(transfers []ledger.Transfer, t ledger.Transfer) bool {
	return slices.ContainsFunc(transfers, func(held ledger.Transfer) bool { return bytes.Equal(held.Unsigned(), t.Unsigned()) })
}

// checkOwn returns ErrForeignStore unless some stored transfers are the wallet's. Only a signature shows the network, and a
// long list has too many to check, so it checks the first and the last.
func (w *Wallet) checkOwn(stored ...ledger.Transfer) error {
	for i, t := range stored {
		if isEnd := i == 0 || i == len(stored)-1; t.From() != w.key || isEnd && !t.Verify(w.client.Genesis().ChainID()) {
			return ErrForeignStore
		}
	}
	return nil
}
