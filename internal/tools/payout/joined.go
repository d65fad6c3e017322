package payout

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// refuseJoined fails if a payout that has begun gains a row which equals a payment from outside it, as when two payouts are joined in
// one file. A payout's first file may hold such rows, or no salary could be paid in its second month.
// If another machine has paid some of its rows, only a person can say whether the rest were in that machine's file.
func (p *Past) refuseJoined(rows []Row, unsigned map[ledger.Key][]Row, absent map[ledger.Key][]absentee) error {
	mayBeUnfinished := len(p.paidElsewhere) > 0
	if p.IsReconciled || mayBeUnfinished && p.IsChecked || !p.hasBegun() {
		return nil
	}
	var lines []int
	isPlanned := p.plannedAmong(rows)
	for to, others := range absent {
		lines = append(lines, linesEqualTo(others, slices.DeleteFunc(slices.Clone(unsigned[to]), isPlanned))...)
	}
	if len(lines) == 0 {
		return nil
	}
	slices.Sort(lines)
	more := ""
	if len(lines) > 1 {
		more = fmt.Sprintf(" So may the lines %v.", lines[1:])
	}
	advice := "move it to a file of its own, with a new --ref"
	if mayBeUnfinished {
		advice += "; or if it was in the file from which another machine began this payout, add --record-checked"
	}
	return fmt.Errorf("line %d is new to the payout %q, and may repeat an equal payment from outside it.%s Nothing was sent. If such a row was paid there, take it out. "+
		"If not, %s", lines[0], p.Name, more, advice)
}

// plannedAmong returns a test of whether a row stood in a file that this payout has planned. Numbers move, so it goes by the terms.
func (p *Past) plannedAmong(rows []Row) func(Row) bool {
	spare := map[terms]int{}
	for ref, t := range p.Planned {
		if t != nil && IsRowOf(p.Name, ref, t.To()) {
			spare[termsOf(t)]++
		}
	}
	for i := 0; len(spare) > 0 && i < len(rows); i++ {
		if rows[i].numbered {
			spare[rows[i].terms()]--
		}
	}
	return func(row Row) bool {
		if !row.numbered {
			return row.wasSignedAs(p.Planned[row.Ref]) && p.MayHaveHad(row.Ref)
		}
		count, isPlanned := spare[row.terms()]
		return isPlanned && count >= 0
	}
}

func (p *Past) hasBegun() bool {
	for ref, t := range p.Signed {
		if p.isOwn(absenteeOf(ref, t)) {
			return true
		}
	}
	return false
}

// inventedRef matches the ref that a wallet gives a single payment which came with none.
var inventedRef = regexp.MustCompile(`^([0-9a-f]{8}-)?[A-Z2-7]{26}$|^qr1-[-0-9a-f]+$`)

// IsInvented reports whether a ref is such a one.
func IsInvented(ref string) bool { return inventedRef.MatchString(ref) }

// linesEqualTo finds those of a receiver's rows that have the amount and memo of one of its payments, however a spreadsheet spells
// the memo. Two refs that the user chose say that the payments are two.
func linesEqualTo(payments []absentee, rows []Row) (lines []int) {
	type kind struct {
		amount   uint64
		unchosen bool // its ref is not the user's
	}
	memos := map[kind]*spellings{}
	for _, a := range payments {
		key := kind{a.Amount(), a.numbered || inventedRef.MatchString(a.ref)}
		if memos[key] == nil {
			memos[key] = new(spellings)
		}
		memos[key].add(string(a.Memo()), 0)
	}
	has := func(row Row, unchosen bool) (found bool) {
		if signed := memos[kind{row.Amount, unchosen}]; signed != nil {
			_, found = signed.find(string(row.Memo))
		}
		return found
	}
	for _, row := range rows {
		if has(row, true) || row.numbered && has(row, false) {
			lines = append(lines, row.Line)
		}
	}
	return lines
}
