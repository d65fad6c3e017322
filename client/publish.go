package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// An UnnamedError is how Publish ends if the account has made old payments for which neither the store nor the chain has a ref.
type UnnamedError struct{ Payments []Outcome }

func (e *UnnamedError) Error() string {
	first := e.Payments[0]
	return fmt.Sprintf("%s it names no ref for %d payments, such as %s at nonce %d; publish from the store that made them, or say that they had no ref, and then publish here again",
		stillStop, len(e.Payments), first.ID, first.Transfer.SignedNonce())
}

const stillStop = "this store's paid refs are published, but other wallets still stop, since"

// Publish puts on the chain what became of each ref that was decided below rule version 4, or on the network before a refounding, at
// the least fee for each. Any wallet with the key then answers for those refs with no store. It returns how many it has closed. Run
// it again after a failure.
//
// While an old payment has no known ref, it publishes only the paid refs, and ends with an *UnnamedError. In hadNoRef, give the ids of
// those that were made for none, such as co-signed orders. If one did pay a ref, any wallet would pay that again.
//
// The store must be able to list its refs, with a ByRef method like FileStore's. If it also has a method
// `RejectedRefs() ([]string, error)`, those are closed too, though nothing was signed for them.
func (w *Wallet) Publish(ctx context.Context, hadNoRef ...ledger.Hash) (closed int, _ error) {
	if _, canList := w.store.(listingStore); !canList {
		return 0, errCannotList
	}
	if err := errors.Join(w.badKey, w.needRefs(ctx)); err != nil {
		return 0, err
	}
	w.mu.Lock()
	sharesKey := w.sharesKey
	w.mu.Unlock()
	if sharesKey {
		return 0, errors.New("a wallet that shares its key cannot know that its store has every ref")
	}
	if err := w.CheckStore(ctx); err != nil {
		return 0, err
	}
	if account := w.provenAccount(); !account.Fenced && account.Nonce > 0 { // so that no old transfer is confirmed afterwards
		if err := w.closeUnnamed(ctx, ReasonCancelled); err != nil {
			return 0, err
		} else if err := w.CheckStore(ctx); err != nil {
			return 0, err
		}
	}
	memos, book, err := w.oldVerdicts(ctx)
	if err != nil {
		return 0, err
	}
	doubt := w.checkPublishable(ctx, *book, hadNoRef)
	if doubt != nil { // a payment that nobody has named may have paid a ref whose transfer in this store was rejected
		maps.DeleteFunc(memos, func(_ ledger.Ref, memo string) bool { return !strings.HasPrefix(memo, once.PaidEarlier) })
	}
	outcomes, err := w.carryOut(ctx, Options{}, func() (orders []*order) {
		for ref, memo := range memos {
			orders = append(orders, &order{ref: ref, publishes: true, Order: once.Order{Naming: once.Named, Closing: memo}})
		}
		return orders
	})
	if i := slices.IndexFunc(outcomes, func(o Outcome) bool { return o.Status == Pending }); i >= 0 {
		return 0, fmt.Errorf("not every close is confirmed yet (%s)", outcomes[i].Reason)
	} else if err != nil || book.Nonce == 0 {
		return 0, err
	}
	inherits, err := w.inherits(ctx)
	if err := cmp.Or(doubt, err); err != nil {
		return len(memos), err
	} else if err := w.closeUnnamed(ctx, once.SettledMemo(book.Nonce, inherits)); err != nil {
		return len(memos), err
	}
	_ = w.CheckStore(ctx) // so that a copy of the book needs no store either; the next call would do the same
	return len(memos), nil
}

// oldVerdicts returns the memo of the close for each ref that an earlier release or network decided, and that this chain does not show.
func (w *Wallet) oldVerdicts(ctx context.Context) (map[ledger.Ref]string, *once.Checkpoint, error) {
	orders, err := w.consultStored(ctx, func(t ledger.Transfer) bool { return !t.HasRef() })
	if err != nil {
		return nil, nil, err
	}
	book, _, err := w.findInBook(ctx, nil)
	if err != nil || book == nil {
		return nil, nil, errors.Join(err, ErrBookBehind)
	}
	memos := map[ledger.Ref]string{}
	for _, o := range orders {
		switch step := o.Next(once.View{Followed: true}); {
		case o.isUsed() && o.use.Transfer != nil && !o.use.Transfer.HasRef():
			memos[o.ref] = once.PaidEarlier + string(o.use.ID[:])
		case step.Reason == once.ForOld:
			return nil, nil, fmt.Errorf("no gateway shows what became of the ref %q", o.text)
		case !o.isUsed() && o.Closing != "":
			memos[o.ref] = o.Closing
		}
	}
	entries, err := w.transfersFrom(ctx, 0)
	for _, e := range entries {
		switch {
		case !e.Ref.IsNamed() || e.isOnThisChain():
		case !e.Transfer.IsClose():
			memos[e.Ref] = once.PaidEarlier + string(e.ID[:])
		default:
			memos[e.Ref] = cmp.Or(memos[e.Ref], string(e.Transfer.Memo()), once.Cancelled)
		}
	}
	rejected, unlisted := w.rejectedRefs()
	for _, text := range rejected {
		ref := ledger.NamedRef(w.key, text)
		memos[ref] = cmp.Or(memos[ref], once.Refused)
	}
	for _, e := range entries {
		if e.isOnThisChain() {
			delete(memos, e.Ref)
		}
	}
	return memos, book, errors.Join(err, unlisted)
}

// rejectedRefs returns those of the orders that a store has rejected below rule version 4, if it keeps orders.
func (w *Wallet) rejectedRefs() ([]string, error) {
	store, lists := w.store.(interface{ RejectedRefs() ([]string, error) })
	if !lists {
		return nil, nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return store.RejectedRefs()
}

// behindClose is the client's, with the book to fall back on.
func (w *Wallet) behindClose(ctx context.Context, u use) use {
	if u = w.client.behindClose(ctx, u); u.Transfer == nil {
		_, entries, _ := w.book.Find(context.WithoutCancel(ctx), []ledger.Ref{{}, u.Ref}) // one that fails leaves the terms unknown
		if i := slices.IndexFunc(entries, func(e Entry) bool { return e.ID == u.ID }); i >= 0 {
			entries[i].Ref = u.Ref
			return use{Entry: entries[i]}
		}
	}
	return u
}

// checkPublishable fails unless each nonce is explained for every wallet. An accept is not enough: that was said of this wallet's
// orders, and another may be asked for a ref that one of those payments paid.
func (w *Wallet) checkPublishable(ctx context.Context, book once.Checkpoint, hadNoRef []ledger.Hash) error {
	s, strangers, err := w.sourcesForAll(ctx, book)
	if err != nil {
		return err
	}
	entries, err := w.transfersFrom(ctx, 0)
	if err != nil {
		return err
	}
	named := map[ledger.Hash]bool{}
	for _, e := range entries {
		named[e.ID] = named[e.ID] || !e.Ref.IsZero()
		if id, isPublished := PaidEarlier(e.Transfer); isPublished {
			named[id] = true
		}
	}
	for _, id := range hadNoRef {
		named[id] = true
	}
	doubted := s.Unexplained()
	missing, err := w.readUnread(ctx, once.Within(doubted, once.Range{End: book.Unread}))
	if err != nil {
		return fmt.Errorf("%s it may lack payments among nonces %d to %d: %w", stillStop, doubted[0].First, book.Unread-1, err)
	}
	for _, e := range strangers {
		if nonce := e.Transfer.SignedNonce(); nonce >= book.Unread && once.Has(doubted, nonce) {
			missing = append(missing, e.outcome())
		}
	}
	isUnnamed := func(o Outcome) bool { return !named[o.ID] && mayHaveDecidedRef(o.Transfer) }
	if missing = slices.DeleteFunc(missing, func(o Outcome) bool { return !isUnnamed(o) }); len(missing) > 0 {
		return &UnnamedError{sortedByNonce(missing)}
	}
	return nil
}

// sourcesForAll is sourcesAt without what a person has accepted. Only the part of the store's checkpoint above its last mark is proof,
// since an accept below rule version 4 left a mark whether or not it named the payments.
func (w *Wallet) sourcesForAll(ctx context.Context, book once.Checkpoint) (s once.Sources, strangers []Entry, err error) {
	if s, err = w.sourcesAt(ctx, book); err != nil {
		return s, nil, err
	}
	closes, err := w.noteCloses(ctx, book)
	if err != nil {
		return s, nil, err
	}
	s.Notes = append(slices.DeleteFunc(s.Notes, func(n once.Note) bool { return n.Ground == once.Accepted || n.Ground == once.Beside }), closes...)
	stored, err := w.storedSince(0)
	if err != nil {
		return s, nil, err
	}
	strangers, err = w.strangers(ctx, 0)
	s.Stored.First, s.Strangers = afterLastMark(stored), noncesOf(strangers)
	return s, strangers, err
}

// readUnread returns the transfers that the store lacks, of some nonces below the book's beginning.
func (w *Wallet) readUnread(ctx context.Context, ranges []once.Range) (missing []Outcome, _ error) {
	for _, r := range ranges {
		if !w.client.predatesRefs() {
			return nil, errBeyondReach
		}
		for first := r.First; first < r.End; first += maxMissing {
			some, err := w.readMissing(ctx, &StoreBehindError{First: first, End: min(first+maxMissing, r.End)})
			if err != nil {
				return nil, err
			}
			missing = append(missing, some...)
		}
	}
	return missing, nil
}

// mayHaveDecidedRef is false for the head of a round. Any other filler may have cancelled a ref, which must then stay rejected.
func mayHaveDecidedRef(t ledger.Transfer) bool { return t.Kind().MayHaveRef() && roundEnd(t) == 0 }
