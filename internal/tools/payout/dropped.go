package payout

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// A note is a line that was set aside.
type note struct {
	line int
	text string
}

var longWord = regexp.MustCompile(`[[:alnum:]]{32,}`)

// notesByAddress indexes some of a file's lines by each address in them.
func notesByAddress(data []byte, lines []int) map[ledger.Key][]note {
	if len(lines) == 0 {
		return nil
	}
	notes, all := map[ledger.Key][]note{}, bytes.Split(data, []byte("\n"))
	for _, line := range lines {
		text := string(all[line-1])
		for _, word := range longWord.FindAllString(text, -1) {
			if to, err := sheet.Address(word); err == nil {
				notes[to] = append(notes[to], note{line, text})
			}
		}
	}
	return notes
}

// CellsOfNotes returns what may have been the refs of the rows that have been made notes.
func (f *File) CellsOfNotes() (cells []string) {
	for _, notes := range f.notes {
		for _, n := range notes {
			for cell := range strings.FieldsFuncSeq(n.text, func(r rune) bool { return strings.ContainsRune(",;\t", r) }) {
				if cell = strings.Trim(cell, "\r\" #"); cell != "" {
					cells = append(cells, cell, strings.Fields(cell + " .")[0]) // a remark may follow it
				}
			}
		}
	}
	return cells
}

// A Dropped is a signed payment that is no row of a file, but may have been one.
type Dropped struct {
	ledger.Transfer
	Line int // of a note that names its receiver, or 0
}

// absentees returns the signed payments that are no row of the file, and that pass a test, by nonce.
func (p *Past) absentees(f *File, counts func(ledger.Transfer) bool) (absent []absentee) {
	if p.isAllIn(f.Rows) {
		return nil
	}
	present := make(map[string]bool, len(f.Rows))
	for _, row := range f.Rows {
		present[row.Ref] = true
	}
	for ref, signed := range p.Signed {
		if !present[ref] && counts(signed) {
			absent = append(absent, absenteeOf(ref, signed))
		}
	}
	slices.SortFunc(absent, func(a, b absentee) int { return cmp.Compare(a.SignedNonce(), b.SignedNonce()) })
	return absent
}

// Dropped returns, by nonce, the open payments that may have left the file. The payout's own and its kin's count always. All others count if the
// file may be a mended copy under another name: it has another payout's ref, or a note or a new row for an open payment's receiver.
func (p *Past) Dropped(f *File, isOpen func(ledger.Transfer) bool) (dropped []Dropped) {
	open, awaited, mayBeCopy := p.absentees(f, isOpen), map[ledger.Key]bool{}, false
	if len(open) == 0 {
		return nil
	}
	for _, a := range open {
		awaited[a.To()], mayBeCopy = true, mayBeCopy || f.notes[a.To()] != nil
	}
	mayBeCopy = mayBeCopy || slices.ContainsFunc(f.Rows, func(row Row) bool { return p.IsAnothers(row) || p.Signed[row.Ref] == nil && awaited[row.To] })
	for _, a := range open {
		if notes := f.notes[a.To()]; notes != nil {
			dropped = append(dropped, Dropped{a.Transfer, notes[0].line})
		} else if mayBeCopy || p.isOwn(a) || p.isKins(a) {
			dropped = append(dropped, Dropped{Transfer: a.Transfer})
		}
	}
	return dropped
}

func (p *Past) isKins(a absentee) bool {
	return p.Kin != nil && (a.numbered && p.Kin.HasPayout(a.payout) || p.Kin.MayHaveRef(a.ref))
}

// SignedNotes returns, by line, the payments that a note may have been signed as: this payout's to its receiver, and any whose ref it holds.
func (p *Past) SignedNotes(f *File) map[int][]ledger.Transfer {
	if f.notes == nil {
		return nil
	}
	signed := map[int][]ledger.Transfer{}
	for _, a := range p.absentees(f, func(t ledger.Transfer) bool { return f.notes[t.To()] != nil }) {
		notes := f.notes[a.To()]
		holders := slices.DeleteFunc(slices.Clone(notes), func(n note) bool { return !n.hasCell(a.ref) })
		if len(holders) == 0 && p.isOwn(a) {
			holders = notes
		}
		for _, n := range holders {
			signed[n.line] = append(signed[n.line], a.Transfer)
		}
	}
	return signed
}

// sequel matches what would make a ref the start of a longer one, or of an amount. Anything else may begin a remark.
var sequel = regexp.MustCompile(`^(\pL|[-./_]?\pN)`)

func (n note) hasCell(cell string) bool {
	const edges = ",;\t\r\" #"
	parts := strings.Split(n.text, cell)
	for i, after := range parts[1:] {
		if strings.TrimRight(parts[i], edges) != parts[i] && !sequel.MatchString(after) {
			return true
		}
	}
	return false
}
