package client

import (
	"context"
	"maps"
	"slices"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// A named ref is signed only if a source that is at hand explains each earlier nonce. This file gathers those sources.

func (c *Client) isRefounded() bool { return c.earlierChain().ChainID != ledger.Hash{} }

// inherits reports whether the account had made a ref transfer before this network was founded.
func (w *Wallet) inherits(ctx context.Context) (bool, error) {
	if !w.client.isRefounded() {
		return false, nil
	}
	account := w.provenAccount()
	if account.Proof == nil {
		return true, nil // the safer answer, until the account is proven
	}
	opening, err := w.openingOf(ctx, account)
	return opening.Fenced, err
}

// strangers returns the book's tagged transfers from a nonce on that the store lacks. Any of them may have paid a ref.
func (w *Wallet) strangers(ctx context.Context, first uint64) ([]Entry, error) {
	_, refless, err := w.findInBook(ctx, []ledger.Ref{{}})
	refless = slices.DeleteFunc(refless, func(e Entry) bool {
		return !isFencedOff(e.Transfer) || e.Transfer.SignedNonce() < first || e.Height > 0 && !w.client.predatesRefs()
	})
	if err != nil || len(refless) == 0 {
		return nil, err
	}
	stored, err := w.storedSince(first)
	return slices.DeleteFunc(refless, func(e Entry) bool { return hasTransfer(stored[e.Transfer.SignedNonce()], e.Transfer) }), err
}

func noncesOf(entries []Entry) (nonces []uint64) {
	for _, e := range entries {
		nonces = append(nonces, e.Transfer.SignedNonce())
	}
	return nonces
}

// sourcesAt returns what the book, up to a checkpoint, and the store now have.
func (w *Wallet) sourcesAt(ctx context.Context, book once.Checkpoint) (s once.Sources, err error) {
	s.Book = book
	if s.Notes, err = w.notesBy(ctx, book); err != nil {
		return s, err
	} else if s.Stored.End, err = w.vouchedEnd(ctx, book); err != nil {
		return s, err
	}
	strangers, err := w.strangers(ctx, s.Stored.End)
	if s.Strangers = noncesOf(strangers); err != nil || len(s.Unexplained()) == 0 {
		return s, err
	}
	stored, err := w.storedSince(s.Stored.End)
	s.InStore = slices.Collect(maps.Keys(stored))
	return s, err
}

// noteCloses adds the notes for closes that the last release has read into the book, and returns them.
func (w *Wallet) noteCloses(ctx context.Context, book once.Checkpoint) ([]once.Note, error) {
	entries, err := w.transfersFrom(ctx, 0)
	if err != nil {
		return nil, err
	}
	notes, err := w.notesOfCloses(ctx, slices.DeleteFunc(entries, func(e Entry) bool { return e.Height > book.Height }))
	w.addToBook(ctx, notes)
	return notesIn(notes, book), err
}

// checkAnswered returns a *StoreBehindError unless the book and the store show every ref that was paid up to a checkpoint.
func (w *Wallet) checkAnswered(ctx context.Context, book once.Checkpoint) error {
	w.mu.Lock()
	last, sharesKey := w.answered, w.sharesKey
	w.mu.Unlock()
	// No tagged transfer counts after a fence, or on a network that always had refs. The answer then stands for as long as the book has
	// not been put back.
	isSame := last != nil && book.Height >= last.Height && book.Unread == last.Unread && (last.Fenced || last.Nonce == book.Nonce || !w.client.predatesRefs())
	// On a first network that always had refs, only a person's word for a hole leaves nonces unread, in any release's book.
	if isSame || !w.client.isRefounded() && (sharesKey || !w.client.predatesRefs()) {
		return nil
	}
	s, err := w.sourcesAt(ctx, book)
	if err == nil && sharesKey && len(s.Unexplained()) > 0 {
		s.SharesKey = true
		s.Inherits, err = w.inherits(ctx)
	}
	if err == nil && len(s.Unexplained()) > 0 {
		var found []once.Note
		found, err = w.noteCloses(ctx, book)
		s.Notes = append(s.Notes, found...)
	}
	if err != nil {
		return err
	} else if doubted := s.Unexplained(); len(doubted) > 0 {
		return &StoreBehindError{First: doubted[0].First, End: book.Nonce}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answered = &book
	return nil
}
