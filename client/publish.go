package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// Publish puts on the chain what became of each ref that was decided below rule version 4, at the least fee for each. Any
// wallet with the key then answers for those refs with no store. It returns how many it has closed. Run it again after a failure.
//
// The store must be able to list its refs, with a ByRef method like FileStore's.
func (w *Wallet) Publish(ctx context.Context) (closed int, _ error) {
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
	if err := w.checkNamesAll(ctx, *book); err != nil {
		return len(memos), err
	}
	return len(memos), w.closeUnnamed(ctx, once.SettledMemo(book.Nonce))
}

// oldVerdicts returns the memo of the close for each ref that an earlier release decided, and that no ref transfer has.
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
	entries, err := w.book.From(ctx, 0)
	for _, e := range entries {
		if !e.Ref.IsZero() && !e.Transfer.HasRef() {
			memos[e.Ref] = once.PaidEarlier + string(e.ID[:])
		}
	}
	for _, e := range entries {
		if e.Transfer.HasRef() {
			delete(memos, e.Ref)
		}
	}
	return memos, book, err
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

// checkNamesAll fails if the account has old transfers that were only accepted. That was said of this wallet's orders, and
// another wallet may be asked for a ref that one of them paid.
func (w *Wallet) checkNamesAll(ctx context.Context, book once.Checkpoint) error {
	entries, err := w.book.From(ctx, 0)
	if err != nil {
		return err
	}
	named, settled := map[ledger.Hash]bool{}, uint64(0)
	for _, e := range entries {
		named[e.ID], settled = named[e.ID] || !e.Ref.IsZero(), max(settled, once.SettledBy(e.sent().Close))
		if id, isPublished := PaidEarlier(e.Transfer); isPublished {
			named[id] = true
		}
	}
	spans, err := w.unvouchedNonces(settled, book.Nonce)
	if err != nil {
		return err
	}
	const stillStop = "this store's refs are published, but other wallets still stop, since"
	for _, span := range spans {
		missing, err := w.missingFromBook(ctx, &span)
		if i := slices.IndexFunc(missing, func(o Outcome) bool { return !named[o.ID] && mayHaveDecidedRef(o.Transfer) }); i >= 0 {
			return fmt.Errorf("%s it names no ref for the payment %s, at nonce %d; publish from the store that made that payment",
				stillStop, missing[i].ID, missing[i].Transfer.SignedNonce())
		} else if err != nil {
			return fmt.Errorf("%s it may lack payments among nonces %d to %d: %w", stillStop, span.First, span.End-1, err)
		}
	}
	return nil
}

// unvouchedNonces returns those of some nonces that the store is not proven to have the transfers of, in spans that Missing can
// read. Only the part of a checkpoint above the last mark is proof. An accept below rule version 4 left a mark whether or not it
// named the payments, and the checkpoint then went on from there.
func (w *Wallet) unvouchedNonces(first, end uint64) (spans []StoreBehindError, _ error) {
	stored, err := w.storedSince(first)
	if err != nil {
		return nil, err
	}
	checked, err := w.storedEnd(end)
	for _, span := range [][2]uint64{{first, afterLastMark(stored)}, {max(first, checked), end}} {
		for from := span[0]; from < span[1]; from += maxMissing {
			spans = append(spans, StoreBehindError{First: from, End: min(from+maxMissing, span[1])})
		}
	}
	return spans, err
}

// mayHaveDecidedRef is false for the head of a round. Any other filler may have cancelled a ref, which must then stay rejected.
func mayHaveDecidedRef(t ledger.Transfer) bool { return t.Kind().MayHaveRef() && roundEnd(t) == 0 }
