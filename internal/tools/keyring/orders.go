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

// An OrderNote stands for an order for co-signers that this wallet has drafted or submitted, and whose end it has not shown. It stops
// an equal draft. What can be cancelled is in a KeptOrder, which earlier releases did not write.
type OrderNote struct {
	ID          ledger.Hash `json:"id"`
	Terms       string      `json:"terms"` // equal for two orders that may be for one debt
	Nonce       uint64      `json:"nonce"`
	At          time.Time   `json:"at"`
	IsSubmitted bool        `json:"submitted"`
}

func (a Account) ordersPath() string { return string(a) + ".orders" }

// OrderPath is the file of a note.
func (a Account) OrderPath(id ledger.Hash) string { return filepath.Join(a.ordersPath(), id.String()) }

// NoteOrder durably adds or replaces a note. Each has its own file, so no lock is needed.
func (a Account) NoteOrder(note OrderNote) error { return writeJSON(a.OrderPath(note.ID), note) }

// ForgetOrder drops a note. If that fails, a later draft only asks a needless question.
func (a Account) ForgetOrder(id ledger.Hash) { _ = os.Remove(a.OrderPath(id)) }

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
		path := a.OrderPath(note.ID)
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
