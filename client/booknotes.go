package client

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// A book keeps its notes as entries, so that every Book can hold them, and a backup or a refounding takes them along with the
// transfers that they speak of. A note's transfer is a close by a key that is no secret, for no network, and its memo is the note.

// notesRef is the Ref of those entries. No name gives it. It is not their transfers' own, so no span counts them.
var notesRef = ledger.Ref([]byte("the book's notes"))

func (e Entry) isNote() bool { return e.Ref == notesRef }

// noteEntries are for notes that hold from a height on. A refounding that gives up that block drops them.
func noteEntries(height uint64, notes ...once.Note) (entries []Entry) {
	for _, n := range notes {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		t := ledger.Payment{To: ledger.KeyOf(key), Ref: ledger.Ref{1}, Memo: []byte(n.String())}.Sign(ledger.Hash{}, key)
		entries = append(entries, Entry{Ref: notesRef, ID: t.ID(ledger.Hash{}), Transfer: t, Height: height, Time: time.UnixMilli(0)})
	}
	return entries
}

// notesIn leaves out those above a checkpoint, since the book may lack what they rest on.
func notesIn(entries []Entry, book once.Checkpoint) (notes []once.Note) {
	for _, e := range entries {
		if e.Height <= book.Height {
			notes = append(notes, once.ParseNote(string(e.Transfer.Memo())))
		}
	}
	return notes
}

func (w *Wallet) notesBy(ctx context.Context, book once.Checkpoint) ([]once.Note, error) {
	_, entries, err := w.findInBook(ctx, []ledger.Ref{notesRef})
	return notesIn(entries, book), err
}

// transfersFrom is Book.From without the notes.
func (w *Wallet) transfersFrom(ctx context.Context, height uint64) ([]Entry, error) {
	entries, err := w.book.From(ctx, height)
	return slices.DeleteFunc(entries, Entry.isNote), err
}

// notesOfCloses returns a note for each of Publish's last closes among some entries.
func (w *Wallet) notesOfCloses(ctx context.Context, entries []Entry) (notes []Entry, _ error) {
	for _, e := range entries {
		if !e.Transfer.IsClose() || once.SettledBy(string(e.Transfer.Memo()), false) == 0 {
			continue
		}
		inherits, err := w.inherits(ctx) // that is true for every close of the earlier network, of which the same cannot be asked
		if err != nil {
			return nil, err
		} else if end := once.SettledBy(string(e.Transfer.Memo()), inherits); end > 0 {
			notes = append(notes, noteEntries(e.Height, once.Note{Ground: once.Published, Range: once.Range{End: end}})...)
		}
	}
	return notes, nil
}
