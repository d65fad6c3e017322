package keyring

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

// On returns the same address on another chain.
func (a Account) On(chainID ledger.Hash) Account {
	return Account(filepath.Join(a.chains(), chainID.String(), a.Address()))
}

// Inherit begins an account's record on a refounded network as a copy of its record on the earlier one, unless it has begun.
// The store comes last, so a copy that is cut short is made again. The caller must be Alone.
func (a Account) Inherit(earlier Account) error {
	own, err := os.Stat(a.StorePath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A run that stopped for lack of the earlier record leaves an empty store, which is no beginning.
	if old, err := os.Stat(earlier.StorePath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || own != nil && (own.Size() > 0 || old.Size() == 0) {
		return err
	}
	var files []string
	for _, suffix := range []string{".refs", ".payouts", ".drafted", ".planned", ".others", ".cancelled", ".origins", ".jsonl.book", ".jsonl.checkpoint", ".jsonl"} {
		err := filepath.WalkDir(string(earlier)+suffix, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				files = append(files, path)
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, from := range slices.DeleteFunc(files, func(path string) bool { return strings.HasSuffix(path, ".lock") }) {
		to := string(a) + strings.TrimPrefix(from, string(earlier))
		data, err := os.ReadFile(from)
		if err == nil {
			err = durable.MakeDir(vfs.Default, filepath.Dir(to))
		}
		if err == nil {
			err = durable.WriteFile(vfs.Default, to, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// neverPaidPath is not inherited, since what the earlier network never paid this one may have.
func (a Account) neverPaidPath() string { return string(a) + ".never-paid" }

// NeverPaid returns the refs of which a person has found that the network before this one never paid them. A note that is lost or
// damaged only has them asked again.
func (a Account) NeverPaid() Roster {
	r, _ := readRoster(a.neverPaidPath())
	return Roster{Refs: r.Refs}
}

// ForgetNeverPaid durably empties what NeverPaid returns.
func (a Account) ForgetNeverPaid() error { return Roster{}.saveWith(a.neverPaidPath()) }

// NoteNeverPaid durably adds to what NeverPaid returns.
func (a Account) NoteNeverPaid(refs ...string) error {
	return a.NeverPaid().saveWith(a.neverPaidPath(), refs...)
}
