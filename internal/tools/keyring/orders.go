package keyring

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// An OrderNote stands for an order for co-signers that this wallet has drafted, signed or submitted, and whose end it has not shown.
type OrderNote struct {
	ID          ledger.Hash `json:"id"`
	Terms       string      `json:"terms"` // equal for two orders that may be for one debt
	Nonce       uint64      `json:"nonce"`
	At          time.Time   `json:"at"`
	IsSubmitted bool        `json:"submitted"`
	// Earlier releases noted none of the rest.
	ValidUntil     uint64 `json:"valid_until,omitempty"`
	DeadlineMillis uint64 `json:"deadline_ms,omitempty"`
	Parts          int    `json:"parts,omitempty"`  // of a payout
	Payout         string `json:"payout,omitempty"` // its name, if it was drafted here
}

func (a Account) ordersPath() string { return string(a) + ".orders" }

func (a Account) orderPath(id ledger.Hash) string { return filepath.Join(a.ordersPath(), id.String()) }

// NoteOrder durably adds or replaces a note. Each has its own file, so no lock is needed.
func (a Account) NoteOrder(note OrderNote) error { return writeJSON(a.orderPath(note.ID), note) }

// ForgetOrder drops a note. If that fails, a later draft only asks a needless question.
func (a Account) ForgetOrder(id ledger.Hash) { _ = os.Remove(a.orderPath(id)) }

// Orders returns all of the account's notes.
func (a Account) Orders() (notes []OrderNote, err error) {
	files, err := os.ReadDir(a.ordersPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		var note OrderNote
		if note.ID.UnmarshalText([]byte(file.Name())) != nil {
			continue
		}
		path := a.orderPath(note.ID)
		stored, err := os.ReadFile(path)
		switch {
		case errors.Is(err, fs.ErrNotExist): // its order has just ended
			continue
		case err != nil:
			return nil, err
		case json.Unmarshal(stored, &note) != nil:
			return nil, fmt.Errorf("%s is damaged; see what became of that order with `quillway status %s`, and remove the file", path, file.Name())
		}
		notes = append(notes, note)
	}
	return notes, err
}
