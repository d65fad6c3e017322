package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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

// ShareKey lets the wallet go on paying when the account has made transfers that its store lacks. Several wallets can
// then use one key, at the price of a rejection whenever two take the same nonce. It is off by default, because such a
// wallet cannot notice that its store was lost or restored, and then pays refs again. Call it only if something else
// keeps you from ordering a paid ref. It also lets a wallet with no store take refs. See journal/restored-stores.md.
func (w *Wallet) ShareKey() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tally.off, w.forgets = true, false
}

// CheckStore proves the account, and returns a *StoreBehindError if the store lacks any of its transfers. Send checks
// the same before it signs. For an account that the gateways do not know, the error is an *UnknownAccountError.
func (w *Wallet) CheckStore(ctx context.Context) error {
	if w.badKey != nil {
		return w.badKey
	}
	if err := w.refresh(ctx, time.Now()); err != nil {
		return err
	}
	return w.checkStore(ctx)
}

// A listing is what Missing has read of some nonces.
type listing struct {
	first, end uint64
	roundsEnd  uint64 // the lost rounds have no nonce from this on
}

func newListing(behind *StoreBehindError, missing []Outcome) *listing {
	l := &listing{first: behind.First, end: behind.End}
	for _, o := range missing {
		l.roundsEnd = max(l.roundsEnd, roundEnd(o.Transfer))
	}
	return l
}

// Missing returns the confirmed transfers that the store lacks, each proven, oldest first. If it cannot read them all,
// as when some lie in a hole, it returns an error with those that it could read.
func (w *Wallet) Missing(ctx context.Context, behind *StoreBehindError) ([]Outcome, error) {
	missing, err := w.readMissing(ctx, behind)
	if err == nil || errors.Is(err, ErrOmission) {
		w.listed.Store(newListing(behind, missing))
	}
	return missing, err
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

// Reconcile lets the wallet pay again after a StoreBehindError. In paid, name the ref of each missing transfer that you
// might order again: Send then follows that transfer, and pays nothing. By calling it you declare that the other missing
// transfers paid for nothing that this wallet will be asked to pay. So a new store that gets only new orders needs none.
//
// It first cancels whatever is still open, at a fee for each nonce: the store's own transfers, and those that were sent together
// with the missing ones. One of those may be confirmed instead. The store is then behind again, so call CheckStore afterwards.
func (w *Wallet) Reconcile(ctx context.Context, behind *StoreBehindError, paid []Record) error {
	err := w.CheckStore(ctx)
	if err != nil && !isStoreBehind(err) {
		return err
	}
	isBehind := err != nil
	earlier, err := w.checkNamed(behind, paid)
	if err == nil {
		err = w.checkWaitingOrders(ctx, behind, paid)
	}
	if err == nil && isBehind {
		err = w.closeRounds(ctx, behind)
	}
	if err != nil {
		return err
	}
	records, err := w.recordsFor(ctx, paid, earlier)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.saveWithMark(records, behind.End); err != nil {
		return err
	}
	maps.DeleteFunc(w.tally.own, func(nonce uint64, _ bool) bool { return nonce < behind.End })
	w.tally.checked = max(w.tally.checked, behind.End)
	w.tally.advance()
	w.saveCheckpoint()
	return nil
}

// An OrderStore is a Store that also keeps orders, and will give them to the wallet without anyone's asking again.
type OrderStore interface {
	Store
	// Unsigned returns the orders that wait. It should include those with a transfer, which may have been signed after a restore.
	Unsigned() ([]Payment, error)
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

// saveWithMark settles all nonces below end. A store holds only transfers, so that is saved as one that can never be confirmed.
// It comes last: a save that is cut short leaves the store behind. The caller holds w.mu.
func (w *Wallet) saveWithMark(records []Record, end uint64) error {
	mark, err := w.signPayment(ledger.Payment{To: w.Key(), Amount: 1, Nonce: end - 1, ValidUntil: 1, Memo: []byte(reconciledMemo)})
	if err != nil {
		return err
	}
	return w.store.Save(append(records, Record{Transfer: mark}))
}

// closeRounds uses up every nonce at which a ref could still be paid a second time: those of the rounds that the missing
// transfers head, and those that the wallet signed before it knew that its store was behind.
func (w *Wallet) closeRounds(ctx context.Context, behind *StoreBehindError) error {
	w.mu.Lock()
	unsettled := StoreBehindError{First: min(w.tally.checked, behind.End), End: behind.End}
	w.mu.Unlock()
	read := w.listed.Load() // a caller of Missing has been told of any that cannot be read
	if read == nil || read.first > unsettled.First || read.end < unsettled.End {
		missing, err := w.readWithinReach(ctx, &unsettled)
		if err != nil {
			return err
		}
		read = newListing(&unsettled, missing)
	}
	fillers, err := w.fillRounds(read.roundsEnd)
	if err != nil || len(fillers) == 0 {
		return err
	}
	if pending := w.sendFillers(ctx, fillers); len(pending) > 0 {
		return fmt.Errorf("%d nonces at which a lost payment may wait are not used up yet (%s); reconcile again", len(pending), pending[0].Reason)
	}
	return w.refresh(ctx, time.Now())
}

func (w *Wallet) fillRounds(end uint64) ([]ledger.Transfer, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.review(); err != nil {
		return nil, err
	}
	end = max(end, w.end)
	if count, fee := end-w.account.Nonce, w.currency.MinFee; fee > 0 && count > w.spare()/fee {
		return nil, fmt.Errorf("%w: lost payments may wait at %d nonces, and using up each costs %s", ErrInsufficientFunds, count, w.currency.Format(fee))
	}
	return w.fillUpTo(end, nil)
}

func isStoreBehind(err error) bool {
	_, ok := errors.AsType[*StoreBehindError](err)
	return ok
}

func isReconciledMark(t ledger.Transfer) bool {
	return t.To() == t.From() && t.ValidUntil() == 1 && string(t.Memo()) == reconciledMemo
}

// checkNamed checks what the caller of Reconcile says, and returns the transfer that the store has for each ref, or nil.
func (w *Wallet) checkNamed(behind *StoreBehindError, paid []Record) ([]ledger.Transfer, error) {
	orders, named := make([]Payment, len(paid)), map[uint64]bool{}
	for i, r := range paid {
		t := r.Transfer
		if w.client.checkSigned(t) != nil || t.From() != w.Key() || t.SignedNonce() < behind.First || t.SignedNonce() >= behind.End {
			return nil, fmt.Errorf("the transfer for %q is not one of the missing", r.Ref)
		}
		if named[t.SignedNonce()] {
			return nil, fmt.Errorf("the transfer for %q is named twice, and can have paid only one ref", r.Ref)
		}
		orders[i], named[t.SignedNonce()] = Payment{Ref: r.Ref, Kind: t.Kind(), To: t.To(), Amount: t.Amount(), Memo: t.Memo()}, true
		orders[i].HoldFor = time.Duration(t.HoldSeconds()) * time.Second
	}
	if err := checkPayments(orders); err != nil {
		return nil, err
	}
	earlier := make([]ledger.Transfer, len(paid))
	w.mu.Lock()
	defer w.mu.Unlock()
	if behind.End == 0 || behind.End > w.account.Nonce {
		return nil, fmt.Errorf("the account has used %d nonces, so the store cannot be reconciled up to %d", w.account.Nonce, behind.End)
	}
	_, err := w.recall(orders, earlier)
	return earlier, err
}

// recordsFor returns the records that the store needs for what was paid. A ref has an earlier transfer if it was signed
// again before the wallet could know that its store was behind.
func (w *Wallet) recordsFor(ctx context.Context, paid []Record, earlier []ledger.Transfer) (records []Record, _ error) {
	_, signed := w.client.newOutcomes(slices.DeleteFunc(slices.Clone(earlier), func(t ledger.Transfer) bool { return t == nil }))
	if err := w.lookUp(ctx, signed); err != nil {
		return nil, err
	}
	for i, r := range paid {
		if earlier[i] == nil {
			records = append(records, r)
			continue
		}
		outcome := signed[0]
		switch signed = signed[1:]; {
		case outcome.Status == Rejected:
			records = append(records, Record{w.insteadOf(earlier[i]), r.Transfer})
		case !slices.Equal(outcome.Transfer.Unsigned(), r.Transfer.Unsigned()):
			return nil, fmt.Errorf("%w: %q has transfer %s, which is %s", ErrRefReused, r.Ref, outcome.ID, outcome.Status)
		}
	}
	return records, nil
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
