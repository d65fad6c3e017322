package keyring

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"time"
)

// An Ending says how the last run of an order with an invented ref ended, if it gave up waiting. A run that is killed leaves one too.
type Ending struct {
	Ref    string    `json:"ref"`
	Wait   string    `json:"wait"`
	At     time.Time `json:"at"`
	IsPaid bool      `json:"paid"` // the run saw that
	Refs   int       `json:"refs"` // how many the account had signed
}

func (a Account) endingPath(order []byte) string { return a.refPath(order) + ".ending" }

// Ending returns an order's, or nil if it has no ref. One that is damaged, or that an earlier release did not write, has only its Ref.
func (a Account) Ending(order []byte) (*Ending, error) {
	ref, err := a.GivenRef(order)
	if ref == "" || err != nil {
		return nil, err
	}
	stored, err := os.ReadFile(a.endingPath(order))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var ending Ending
	if json.Unmarshal(stored, &ending) != nil || ending.Ref != ref {
		ending = Ending{Ref: ref}
	}
	return &ending, nil
}

// NoteEnding durably replaces an order's Ending.
func (a Account) NoteEnding(order []byte, ending Ending) error {
	return writeJSON(a.endingPath(order), ending)
}
