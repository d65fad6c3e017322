package keyring

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
)

// A Roster lists the refs that have stood in the ref column of a payout's files. The store does not say which payout signed those.
type Roster struct {
	Refs []string `json:"refs"` // sorted
	// Partial says that the payout was run before it had a roster, so it may have had any ref.
	Partial bool   `json:"partial"`
	CRC     uint32 `json:"crc"`
}

// MayHave reports whether a ref may have stood in one of the payout's files.
func (r Roster) MayHave(ref string) bool {
	_, found := slices.BinarySearch(r.Refs, ref)
	return found || r.Partial
}

func (r Roster) sum() uint32 { return crc32.ChecksumIEEE(fmt.Appendf(nil, "%x %t", r.Refs, r.Partial)) }

func (a Account) rosterPath(payout string) string {
	return filepath.Join(string(a)+".payouts", filepath.Base(a.refPath([]byte(payout))))
}

// Roster returns a payout's. Call it before Payout has noted a new name.
func (a Account) Roster(payout string) (Roster, error) {
	r, err := readRoster(a.rosterPath(payout))
	if errors.Is(err, fs.ErrNotExist) {
		r.Partial, err = a.hasRun(payout)
	}
	return r, err
}

func readRoster(path string) (r Roster, err error) {
	stored, err := os.ReadFile(path)
	if err == nil && (json.Unmarshal(stored, &r) != nil || r.CRC != r.sum()) {
		r = Roster{Partial: true} // which only widens the doubt
	}
	return r, err
}

func (a Account) unendedPath() string { return filepath.Join(string(a)+".payouts", "unended") }

// Unended returns the refs in which a payout's file ended with no line end, which only earlier releases paid. Each may be the start of a longer one.
func (a Account) Unended() (Roster, error) {
	r, err := readRoster(a.unendedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	return r, err
}

// PlannedPath is the file of a client.FileStore with the rows that the account has drafted for co-signers, or is to sign in their
// turn. They bear no signature. The lock of the account's own store guards it.
func (a Account) PlannedPath() string { return string(a) + ".planned" }

// Drafted returns the refs of the rows that an earlier release drafted for co-signers. It is partial if the note is damaged.
func (a Account) Drafted() Roster {
	r, _ := readRoster(string(a) + ".drafted")
	return r
}

// OtherPayments returns the ids of payments that another machine made, which a person was shown and found to be no row's.
// A note that is lost or damaged only has them asked again.
func (a Account) OtherPayments() Roster {
	r, _ := readRoster(string(a) + ".others")
	return Roster{Refs: r.Refs}
}

// NoteOtherPayments durably adds to what OtherPayments returns. The caller holds the store.
func (a Account) NoteOtherPayments(ids ...string) error {
	return a.OtherPayments().saveWith(string(a)+".others", ids...)
}

// Cancelled returns the names that were cancelled for the account's key, and that the account has not closed on the chain.
func (a Account) Cancelled() (Roster, error) {
	r, err := readRoster(a.cancelledPath())
	if r.Partial {
		return r, fmt.Errorf("%s is damaged; remove it, and run `quillway cancel --ref` again for each name that must stay unpaid", a.cancelledPath())
	} else if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	return r, err
}

// NoteCancelled durably adds to what Cancelled returns. The caller must be Alone.
func (a Account) NoteCancelled(name string) error {
	r, err := a.Cancelled()
	if err != nil {
		return err
	}
	return r.saveWith(a.cancelledPath(), name)
}

func (a Account) cancelledPath() string { return string(a) + ".cancelled" }

// Origins names, for each ref that came in a bank's order to pay, the order that it was signed from. A note that is lost or
// damaged has a person asked.
func (a Account) Origins() map[string]string {
	var origins map[string]string
	if data, err := os.ReadFile(string(a) + ".origins"); err != nil || json.Unmarshal(data, &origins) != nil || origins == nil {
		return map[string]string{}
	}
	return origins
}

// NoteOrigins durably replaces what Origins returns. The caller holds the store.
func (a Account) NoteOrigins(origins map[string]string) error {
	return writeJSON(string(a)+".origins", origins)
}

// hasRun reports whether any file is noted as a payout's.
func (a Account) hasRun(payout string) (bool, error) {
	marks, err := os.ReadDir(string(a) + ".refs")
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	for _, mark := range marks {
		if names, err := payoutsIn(filepath.Join(string(a)+".refs", mark.Name())); err != nil || slices.Contains(names, payout) {
			return true, err
		}
	}
	return false, err
}

// Kin are the payouts that have listed one of a file's refs, and so may have been copies of it.
type Kin struct {
	account Account
	rosters map[string]Roster // by path
}

// HasPayout reports whether a payout is one of them.
func (k Kin) HasPayout(name string) bool {
	_, found := k.rosters[k.account.rosterPath(name)]
	return found
}

// MayHaveRef reports whether a ref may have stood in one of their files.
func (k Kin) MayHaveRef(ref string) bool {
	for _, r := range k.rosters {
		if r.MayHave(ref) {
			return true
		}
	}
	return false
}

// KinOf returns every payout but this one that has listed one of some refs.
func (a Account) KinOf(payout string, refs []string) (Kin, error) {
	own, kin := a.rosterPath(payout), Kin{a, map[string]Roster{}}
	files, err := os.ReadDir(filepath.Dir(own))
	if len(refs) == 0 || errors.Is(err, fs.ErrNotExist) {
		return kin, nil
	}
	for _, file := range files {
		path := filepath.Join(filepath.Dir(own), file.Name())
		if path == own || len(path) != len(own) { // every payout's name is a hash
			continue
		}
		r, err := readRoster(path)
		if err != nil {
			return kin, err
		} else if slices.ContainsFunc(refs, Roster{Refs: r.Refs}.MayHave) {
			kin.rosters[path] = r
		}
	}
	return kin, err
}

// Enrol durably adds refs to a payout's roster. It must come before any of them is signed.
func (a Account) Enrol(payout string, r Roster, refs []string) error {
	return r.saveWith(a.rosterPath(payout), refs...)
}

func (r Roster) saveWith(path string, refs ...string) error {
	r.Refs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Refs, refs))))
	r.CRC = r.sum()
	return writeJSON(path, r)
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := durable.MakeDir(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, path, text)
}
