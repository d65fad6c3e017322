package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// ShareKey lets the wallet go on paying when the account has made transfers below rule version 4 that its store lacks. It is
// off by default, because such a wallet cannot notice that its store was lost or restored, and then pays those refs again. Call
// it only if something else keeps you from ordering one of them. See journal/restored-stores.md. It excuses no
// transfer with a ref, such as those of the network before a refounding.
//
// Below rule version 4 it is also what lets several wallets use one key, at the price of a rejection whenever two take the
// same nonce, and what lets a wallet with no store take refs.
func (w *Wallet) ShareKey() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sharesKey = true
	w.legacy.shareKey()
}

var errBeyondReach = errors.New("they are in a hole of history, or on the network from which this one was refounded")

// missingFromBook is Missing where the ledger has refs. Only a transfer with a tag can have paid a ref that the chain does not show.
func (w *Wallet) missingFromBook(ctx context.Context, behind *StoreBehindError) (missing []Outcome, unread error) {
	if err := w.CheckStore(ctx); err != nil && !isStoreBehind(err) { // another wallet may have given the caller its error
		return nil, err
	}
	book, _, err := w.findInBook(ctx, nil)
	if err != nil || book == nil {
		return nil, cmp.Or(err, ErrBookBehind)
	}
	if below := min(book.Unread, behind.End); behind.First < below && w.client.predatesRefs() {
		missing, unread = w.readMissing(ctx, &StoreBehindError{First: behind.First, End: below})
	} else if behind.First < below || behind.InHole {
		unread = fmt.Errorf("some of the account's transfers could not be read: %w", errBeyondReach)
	}
	strangers, err := w.strangers(ctx, max(behind.First, book.Unread))
	for _, e := range strangers {
		if e.Transfer.SignedNonce() < behind.End {
			missing = append(missing, e.outcome())
		}
	}
	return sortedByNonce(missing), cmp.Or(err, unread)
}

func sortedByNonce(all []Outcome) []Outcome {
	slices.SortFunc(all, func(a, b Outcome) int { return cmp.Compare(a.Transfer.SignedNonce(), b.Transfer.SignedNonce()) })
	return all
}

// readMissing reads transfers that lie below any ref transfer, and so say which nonces they used.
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
	if missing = sortedByNonce(missing); unread > 0 {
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
	read := w.readMissing
	if w.usesRefs(ctx) {
		read = w.missingFromBook
	}
	missing, err := read(ctx, behind)
	if isBeyondReach := holeAt(err, Cursor{}) != nil || errors.Is(err, errBeyondReach) || behind.End-behind.First > maxMissing; err != nil && (!isBeyondReach || ctx.Err() != nil) {
		return nil, err
	}
	return missing, nil
}

// CheckStore proves the account, brings the book up to date, and returns a *StoreBehindError if neither that nor the store shows
// what some transfer has paid. Send checks the same before it signs a named ref. For an account that the gateways do not know,
// the error is an *UnknownAccountError.
func (w *Wallet) CheckStore(ctx context.Context) error {
	if w.badKey != nil {
		return w.badKey
	}
	refresh := w.refresh
	if w.usesRefs(ctx) {
		refresh = w.refreshIfVouched // an old book is still true, so an outage need not stop it
	}
	if err := refresh(ctx, time.Now()); err != nil {
		return err
	}
	if !w.usesRefs(ctx) {
		if err := w.legacy.checkStore(ctx); !w.usesRefs(ctx) {
			return err
		}
	}
	if err := w.advanceBook(ctx, w.provenAccount()); err != nil {
		return err
	}
	book, _, err := w.findInBook(ctx, nil)
	if err != nil || book == nil {
		return cmp.Or(err, ErrBookBehind)
	}
	return w.checkAnswered(ctx, *book)
}

// Missing returns the confirmed transfers that the store lacks, each proven, oldest first. If it cannot read them all,
// as when some lie in a hole, it returns an error with those that it could read.
func (w *Wallet) Missing(ctx context.Context, behind *StoreBehindError) ([]Outcome, error) {
	if !w.usesRefs(ctx) {
		return w.legacy.missing(ctx, behind)
	}
	return w.missingFromBook(ctx, behind)
}

// Reconcile lets the wallet pay again after a StoreBehindError. In paid, name the ref of each missing transfer that you
// might order again: Send then follows that transfer, and pays nothing. By calling it you declare that the other missing
// transfers paid for nothing that this wallet will be asked to pay. So a new store that gets only new orders needs none.
// That word covers only the missing transfers, so keep the store that has the others.
// A lost transfer may yet be confirmed, and the store is then behind again, so call CheckStore afterwards.
//
// Below rule version 4 it first cancels whatever is still open, at a fee for each nonce: the store's own transfers, and those that
// were sent together with the missing ones. Otherwise it only writes to the book.
func (w *Wallet) Reconcile(ctx context.Context, behind *StoreBehindError, paid []Record) error {
	if !w.usesRefs(ctx) {
		if err := w.legacy.reconcile(ctx, behind, paid); err == nil || !w.usesRefs(ctx) {
			return err
		}
	}
	err := w.CheckStore(ctx)
	now, isBehind := errors.AsType[*StoreBehindError](err)
	if err != nil && !isBehind {
		return err
	}
	if _, err := w.checkNamed(behind, paid); err != nil {
		return err
	} else if err := w.checkWaitingOrders(ctx, behind, paid); err != nil {
		return err
	}
	names, err := w.proveNamed(ctx, paid)
	if err != nil {
		return err
	}
	from, _, err := w.findInBook(ctx, nil)
	if err != nil || from == nil {
		return cmp.Or(err, ErrBookBehind)
	}
	to := *from
	var notes []once.Note
	if isBehind && now.InHole {
		account := w.provenAccount()
		if !behind.InHole || account.Nonce != behind.End { // the caller has not been told of all that would be given up
			return now
		}
		to = account.checkpoint()
		to.Unread = to.Nonce
		notes = []once.Note{{Ground: once.Read, Range: once.Range{First: from.Unread, End: from.Nonce}}}
	}
	sources, err := w.sourcesAt(ctx, to)
	if err != nil {
		return err
	}
	sources.Notes = append(sources.Notes, notes...)
	notes = append(notes, sources.Accept(once.Range{First: behind.First, End: behind.End})...)
	if err := w.book.Advance(ctx, from.Height, w.checkpointOf(to), append(names, noteEntries(to.Height, notes...)...)); err != nil {
		return err
	}
	return w.noteNamed(paid)
}

// proveNamed returns the book's entries for what the caller of Reconcile has named. One that no gateway has gets the height 0.
func (w *Wallet) proveNamed(ctx context.Context, paid []Record) ([]Entry, error) {
	all := make([]*Outcome, len(paid))
	for i, r := range paid {
		all[i] = new(w.client.newOutcome(r.Transfer))
	}
	ours := slices.DeleteFunc(slices.Clone(all), func(o *Outcome) bool { return w.client.checkSigned(o.Transfer) != nil })
	err := w.client.confirmByReceipts(ctx, ours)
	if err == nil {
		err = w.lookUp(ctx, ours)
	}
	if err != nil && holeAt(err, Cursor{}) == nil {
		return nil, err
	}
	names := make([]Entry, len(paid))
	for i, o := range all {
		if o.Status == Rejected {
			return nil, fmt.Errorf("the transfer for %q was never confirmed", paid[i].Ref)
		} else if !o.Paid() && w.client.checkSigned(o.Transfer) != nil {
			o.ID = o.Transfer.ID(w.client.earlierChain().ChainID)
		}
		names[i] = o.entry(ledger.NamedRef(w.key, paid[i].Ref))
	}
	return names, nil
}

// noteNamed tells a Journal of the refs that it lacks.
func (w *Wallet) noteNamed(paid []Record) error {
	journal, isJournal := w.store.(Journal)
	if !isJournal {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	paid = slices.DeleteFunc(slices.Clone(paid), func(r Record) bool {
		found, err := journal.Find(r.Ref)
		return err != nil || found != nil
	})
	if len(paid) == 0 {
		return nil
	}
	return journal.Note(paid)
}

// checkNamed checks what the caller of Reconcile says, and returns the transfer that the store has for each ref, or nil.
func (w *Wallet) checkNamed(behind *StoreBehindError, paid []Record) ([]ledger.Transfer, error) {
	orders, named := make([]Payment, len(paid)), map[uint64]bool{}
	for i, r := range paid {
		t := r.Transfer
		if _, err := ledger.ParseTransfer(t); err != nil || w.checkOwn(t) != nil || isExact(t) && t.SignedNonce() < behind.First || t.SignedNonce() >= behind.End {
			return nil, fmt.Errorf("the transfer for %q is not one of the missing", r.Ref)
		}
		if t.HasRef() && t.Ref() != ledger.NamedRef(w.key, r.Ref) {
			return nil, fmt.Errorf("the transfer for %q has another ref", r.Ref)
		}
		if named[t.SignedNonce()] && !t.HasRef() {
			return nil, fmt.Errorf("the transfer for %q is named twice, and can have paid only one ref", r.Ref)
		}
		orders[i], named[t.SignedNonce()] = Payment{Ref: r.Ref, Kind: t.Kind(), To: t.To(), Amount: t.Amount(), Memo: t.Memo()}, !t.HasRef()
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
