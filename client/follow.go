package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

const (
	// followEvery is how often a busy wallet brings its book up to date, so that no payment has to wait for that.
	followEvery = 5 * time.Second
	// maxAskedSingly is the most refs whose winners are asked for one by one. For more, the account's receipts are quicker.
	maxAskedSingly = 16
	// resumeAbove is how many entries with no checkpoint suggest that an earlier read of the chain was cut short. No full reply has fewer.
	resumeAbove = ledger.MaxBundleBlocks
)

func (c Checkpoint) plain() once.Checkpoint {
	return once.Checkpoint{Height: c.Height, Nonce: c.Nonce, Fenced: c.Fenced, DateMillis: c.TimeMillis, Unread: c.Unread, Settled: c.Settled}
}

func (w *Wallet) checkpointOf(c once.Checkpoint) Checkpoint {
	return Checkpoint{
		ChainID: w.client.Genesis().ChainID(), Account: w.key, Height: c.Height, Nonce: c.Nonce, Fenced: c.Fenced, TimeMillis: c.DateMillis,
		Unread: c.Unread, Settled: c.Settled,
	}
}

// earlierChain is zero unless the network was refounded.
func (c *Client) earlierChain() ledger.EarlierChain { return c.Genesis().Settings.Additions().Earlier }

// findInBook is Book.Find for a book that must be the wallet's own. One of the earlier network counts as not begun.
func (w *Wallet) findInBook(ctx context.Context, refs []ledger.Ref) (*once.Checkpoint, []Entry, error) {
	newest, entries, err := w.book.Find(ctx, refs)
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("the book cannot be read: %w", err)
	case newest == nil:
		w.knowStore.Do(w.recognizeStore)
		return nil, nil, nil
	case newest.Account == w.key && newest.ChainID == w.client.earlierChain().ChainID:
		w.ownsBook.Store(true)
		return nil, nil, nil
	case newest.Account != w.key || newest.ChainID != w.client.Genesis().ChainID():
		return nil, nil, ErrForeignStore
	}
	w.hasBook.Store(true)
	w.ownsBook.Store(true)
	return new(newest.plain()), entries, nil
}

// openingOf returns the wallet's account at height 0, given a later proof. Its nonce is above 0 only on a refounded network.
func (w *Wallet) openingOf(ctx context.Context, account Account) (once.Checkpoint, error) {
	if w.client.earlierChain().ChainID == (ledger.Hash{}) || account.Proof != nil && !w.client.isInGenesis(account) {
		return once.Checkpoint{}, nil
	} else if account.Proof == nil {
		return once.Checkpoint{}, errUnread
	}
	record, err := w.client.opening(ctx, w.key, decision.Fetch)
	return once.Checkpoint{Nonce: record.Nonce, Fenced: record.Fenced}, err
}

// beginBook gives the book its first checkpoint on this network.
func (w *Wallet) beginBook(ctx context.Context, account Account) error {
	earlier := w.client.earlierChain()
	opening, err := w.openingOf(ctx, account)
	if err != nil {
		return err
	}
	last, _, err := w.book.Find(ctx, nil)
	if err != nil || last != nil && last.ChainID == w.client.Genesis().ChainID() { // another machine has begun it meanwhile
		return err
	}
	if last != nil && last.ChainID == earlier.ChainID {
		entries, err := w.transfersFrom(ctx, last.Height+1)
		if err != nil {
			return err
		}
		sent := make([]once.Sent, len(entries))
		for i, e := range entries {
			sent[i] = e.sent()
		}
		return w.book.Refound(ctx, earlier.Height, w.checkpointOf(once.Carry(last.plain(), sent, earlier.Height, opening)))
	}
	stored, err := w.storedEnd(account.Nonce)
	if err != nil {
		return err
	} else if !w.client.predatesRefs() {
		stored = 0 // the store is of the earlier network, if it has any nonces
	} else if stored > account.Nonce {
		return errOnlyOldProofs
	}
	return w.book.Advance(ctx, 0, w.checkpointOf(once.Begin(opening, stored)), nil)
}

// advanceBook makes the book whole up to a proof of the account. Concurrent callers share the work.
func (w *Wallet) advanceBook(ctx context.Context, account Account) error {
	select {
	case w.following <- struct{}{}:
		defer func() { <-w.following }()
	case <-ctx.Done():
		return fmt.Errorf("the book has not been brought up to date: %w", ctx.Err())
	}
	for {
		from, _, err := w.findInBook(ctx, nil)
		switch {
		case err != nil:
		case from == nil:
			err = w.beginBook(ctx, account)
		case from.Height >= account.Height:
			return nil
		default:
			err = w.extendBook(ctx, *from, account)
		}
		if err != nil && !errors.Is(err, ErrBookBehind) || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
}

func (w *Wallet) extendBook(ctx context.Context, from once.Checkpoint, account Account) error {
	known, err := w.book.From(ctx, from.Height+1)
	if err != nil {
		return err
	}
	s := w.client.newSpan(w.key, from, account)
	s.onRead = func(entries []Entry) { _ = w.book.Add(ctx, entries) } // Advance is given them again
	s.add(known)
	if _, missing := s.extend(); missing > 0 && len(s.entries) >= resumeAbove {
		for _, e := range s.entries {
			s.first = max(s.first, e.Height)
		}
	} else if missing > 0 && from.Height == 0 && w.client.predatesRefs() {
		s.first = w.heightOfStored(ctx, from.Nonce)
	}
	to, err := s.complete(ctx)
	if errors.As(err, new(*HoleError)) {
		return &StoreBehindError{First: from.Nonce, End: account.Nonce, InHole: true}
	} else if err != nil {
		return err
	}
	entries := slices.Collect(maps.Values(s.entries))
	notes, err := w.notesOfCloses(ctx, entries)
	if err != nil {
		return err
	}
	return w.book.Advance(ctx, from.Height, w.checkpointOf(to), append(entries, notes...))
}

// keepBookCurrent follows the chain in the background for as long as any call is open, and so until each has called release.
func (w *Wallet) keepBookCurrent(ctx context.Context) (release func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.calls++; w.calls == 1 {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		ended := make(chan struct{})
		w.stopFollowing = func() { cancel(); <-ended }
		go func() {
			defer close(ended)
			w.followInBackground(ctx)
		}()
	}
	return func() {
		w.mu.Lock()
		w.calls--
		isLast, stop := w.calls == 0, w.stopFollowing
		w.mu.Unlock()
		if isLast {
			stop()
		}
	}
}

// followInBackground takes the book to the proof of the round before. The wallet has by then seen the receipts of its own
// transfers up to that proof, and so asks only if another machine has paid. Failing costs only time.
func (w *Wallet) followInBackground(ctx context.Context) {
	ticks := time.NewTicker(followEvery)
	defer ticks.Stop()
	for {
		before := w.provenAccount()
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
		}
		if at := w.bulksAt.Load(); at != nil && time.Since(*at) < followEvery {
			continue // a payout is getting through, and reading its rows back would halve its speed
		}
		if w.hasBook.Load() && before.Proof != nil && w.client.prove(0) > before.Height {
			_ = w.advanceBook(ctx, before)
			_ = w.tryRefresh(ctx, time.Now().Add(-followEvery/2))
		}
	}
}

func (w *Wallet) provenAccount() Account {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.account
}

// follow tells each order whether its ref was used up to a proof of the account. A named ref needs the whole book. Any other
// needs only the span after its own checkpoint.
func (w *Wallet) follow(ctx context.Context, orders []*order, account Account) error {
	if len(orders) == 0 {
		return nil
	}
	book, _, err := w.findInBook(ctx, nil)
	if err != nil {
		return err
	}
	var booked, apart []*order
	from := account.checkpoint()
	w.mu.Lock()
	for _, o := range orders {
		switch {
		case o.isUsed():
		case o.Naming == once.Named || book != nil && o.isCoveredBy(*book):
			booked = append(booked, o)
		case o.Clear.Height < from.Height:
			from = o.Clear
			fallthrough
		default:
			apart = append(apart, o)
		}
	}
	w.mu.Unlock()
	var failure error
	if booked != nil {
		if failure = w.advanceBook(ctx, account); failure == nil {
			failure = w.consultBook(ctx, booked)
		}
	}
	if apart == nil {
		return failure
	}
	s := w.client.newSpan(w.key, from, account)
	_, err = s.complete(ctx)
	found := s.byRef()
	for _, o := range apart {
		if e, isUsed := found[o.ref]; isUsed {
			w.noteUse(o, use{Entry: e})
		} else if err == nil {
			w.noteClear(o, account.checkpoint())
		}
	}
	if errors.As(err, new(*HoleError)) && w.takeForNames(apart) {
		return w.follow(ctx, orders, account)
	}
	return cmp.Or(failure, err)
}

// takeForNames is for refs from NewRef whose span has a hole. Like any other name they then need the book, and a person's word
// for the hole. It reports whether there were any.
func (w *Wallet) takeForNames(orders []*order) (isAny bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range orders {
		if o.Naming == once.Minted && !o.isUsed() {
			o.Naming, isAny = once.Named, true
		}
	}
	return isAny
}

// consultBook tells orders what the book, as it is, and the old store have of their refs. It fails with a *StoreBehindError if
// those two cannot vouch for a named ref that they lack.
func (w *Wallet) consultBook(ctx context.Context, orders []*order) error {
	if len(orders) == 0 {
		return nil
	}
	refs := make([]ledger.Ref, len(orders))
	for i, o := range orders {
		refs[i] = o.ref
	}
	book, entries, err := w.findInBook(ctx, refs)
	if err != nil || book == nil {
		return err
	}
	found := map[ledger.Ref][]Entry{}
	for _, e := range entries {
		found[e.Ref] = append(found[e.Ref], e)
	}
	var named, old []*order
	closed := map[*order]Entry{}
	for _, o := range orders {
		switch e, isUsed := o.decidingEntry(found[o.ref]); {
		case isUsed && o.publishes:
			w.noteUse(o, use{Entry: e})
		case isUsed && o.old != nil && rejects(e.Transfer): // by a machine that may not have known of this one's payment
			old, closed[o] = append(old, o), e
		case isUsed:
			w.noteUse(o, w.behindClose(ctx, use{Entry: e}))
		case o.Naming != once.Named:
			w.noteClear(o, *book)
		case o.mayBeUnread(book.Unread) && !w.wasNeverPaid(o):
			w.noteOld(o, once.Old{Fate: once.Unknown})
			named = append(named, o)
		case o.old != nil || o.likeOld != nil:
			old = append(old, o)
			fallthrough
		default:
			named = append(named, o)
		}
	}
	if err := w.judgeOld(ctx, old, *book); err != nil {
		return err
	}
	for o, e := range closed {
		w.noteUse(o, use{Entry: e}) // unless its payment has just been proven
	}
	if named = w.unused(named); len(named) == 0 {
		return nil
	}
	if err := w.checkAnswered(ctx, *book); err != nil {
		return err
	}
	for _, o := range named {
		w.noteClear(o, *book)
	}
	return nil
}

// isOnThisChain reports whether the entry's block shows its ref to any wallet.
func (e Entry) isOnThisChain() bool { return e.Transfer.HasRef() && e.Height > 0 }

// rejects reports whether a transfer is a close that names no payment.
func rejects(t ledger.Transfer) bool {
	_, isPublished := PaidEarlier(t)
	return t.IsClose() && !isPublished
}

// mayBeUnread reports whether the journal's transfer for an order may be among those that the book never saw. One for this
// network is above the opening and the old store, so only a hole puts it below unread.
func (o *order) mayBeUnread(unread uint64) bool {
	return o.earlier != nil && o.earlier.SignedNonce() < unread || o.noted != nil && o.noted.SignedNonce() < unread
}

// askWinners fetches the transfers that are said to have used some refs. Those that it does not find are left to follow.
func (w *Wallet) askWinners(ctx context.Context, orders []*order) {
	if len(orders) > maxAskedSingly {
		return
	}
	eachAtOnce(orders, func(o *order) {
		if receipt, _ := w.client.winner(ctx, w.key, o.ref, decision.Try); receipt != nil {
			w.addToBook(ctx, []Entry{entryOf(receipt)})
			w.noteUse(o, w.behindClose(ctx, useOf(receipt)))
		}
	})
}

// addToBook saves the wallet a read of the chain, so it may fail. A wallet that has ordered no named ref keeps no book.
func (w *Wallet) addToBook(ctx context.Context, entries []Entry) {
	if len(entries) > 0 && w.hasBook.Load() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), w.client.config.Patience)
		defer cancel()
		_ = w.book.Add(ctx, entries)
	}
}
