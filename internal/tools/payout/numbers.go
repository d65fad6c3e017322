package payout

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// A row with no ref of its own gets NAME/ADDRESS/N. Two machines may have one receiver's rows in different orders, so N cannot
// come from the row's place. Instead the numbers of one receiver are a log that the ledger orders. A run strikes from its file
// what the log has paid, and signs only the lowest free number. Whoever wins that number had seen all the numbers before it, so no
// row gets two.

// NumberedRef is the ref of a payout's row that has none of its own. The number counts such rows for one receiver, from 1.
func NumberedRef(name string, to ledger.Key, number int) string {
	return numberedRef(name, to.Address(), number)
}

func numberedRef(name, address string, number int) string {
	return name + "/" + address + "/" + strconv.Itoa(number)
}

// payoutOf undoes NumberedRef, and reports whether the ref has that form.
func payoutOf(ref string, to ledger.Key) (name string, numbered bool) {
	return strings.CutSuffix(strings.TrimRight(ref, "0123456789"), "/"+to.Address()+"/")
}

// IsRowOf reports whether a ref is one that the payout with this name gives to a row for a receiver.
func IsRowOf(name, ref string, to ledger.Key) bool {
	if !strings.HasPrefix(ref, name) {
		return false
	}
	of, numbered := payoutOf(ref, to)
	return numbered && of == name
}

// linkName begins the refs of links, which look like a payout's numbers if a bill's name is a number.
const linkName = "link"

// PaysLink reports whether a transfer has the ref that a link with its receiver and memo would give it.
func PaysLink(ref string, t ledger.Transfer) bool {
	return strings.HasPrefix(ref, linkName) && ref == client.Link{To: t.To(), Memo: string(t.Memo())}.Ref()
}

// IsNumbered reports whether a transfer's ref is one that some payout has numbered.
func IsNumbered(ref string, t ledger.Transfer) bool { return absenteeOf(ref, t).numbered }

// NameOf returns the payout that has numbered a transfer's ref, if one has. The transfer may be nil.
func NameOf(ref string, t ledger.Transfer) (name string, isNumbered bool) {
	if t == nil {
		return "", false
	}
	a := absenteeOf(ref, t)
	return a.payout, a.numbered
}

// refuseLinkName fails if a payout would share its numbers with links. One that an earlier release began may finish.
func (p *Past) refuseLinkName(rows []Row) error {
	if p.Name != linkName || !slices.ContainsFunc(rows, func(row Row) bool { return row.numbered }) {
		return nil
	}
	for ref, t := range p.Signed {
		if IsRowOf(p.Name, ref, t.To()) && !PaysLink(ref, t) {
			return nil
		}
	}
	return fmt.Errorf("the name %q is kept for the refs of links; give the payout another --ref", linkName)
}

// IsNumberedBy is IsRowOf for a ref whose receiver is not at hand.
func IsNumberedBy(name, ref string) bool {
	rest, hasName := strings.CutPrefix(ref, name+"/")
	if !hasName {
		return false
	}
	address, _, _ := strings.Cut(rest, "/")
	to, err := ledger.ParseAddress(address)
	return err == nil && IsRowOf(name, ref, to)
}

// byNumber orders the numbered refs of one receiver.
func byNumber(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

// terms are what a row and its payment have in common.
type terms struct {
	to     ledger.Key
	amount uint64
	memo   string
}

func termsOf(t ledger.Transfer) terms { return terms{t.To(), t.Amount(), string(t.Memo())} }

func (r *Row) terms() terms { return terms{r.To, r.Amount, string(r.Memo)} }

func (r *Row) wasSignedAs(t ledger.Transfer) bool {
	return t != nil && t.To() == r.To && t.Amount() == r.Amount && bytes.Equal(t.Memo(), r.Memo)
}

// IsNumbered reports whether the file gives the row no ref.
func (r *Row) IsNumbered() bool { return r.numbered }

// Number gives each row with no ref of its own its number. A row takes one that has paid its terms, or else one that this machine has
// signed with them. The others take the lowest that are left, so a row that has changed meets the payment that it was, and is refused.
func (p *Past) Number(rows []Row) {
	if p.areNumbered(rows) {
		return
	}
	lines, logs := map[ledger.Key][]*Row{}, map[ledger.Key][]string{}
	for ref, t := range p.Signed {
		if IsRowOf(p.Name, ref, t.To()) {
			logs[t.To()] = append(logs[t.To()], ref)
		}
	}
	for i := range rows {
		if row := &rows[i]; row.numbered && logs[row.To] != nil {
			lines[row.To] = append(lines[row.To], row)
		}
	}
	for to, line := range lines {
		p.numberLine(line, logs[to])
	}
}

// areNumbered reports whether the payout has no numbered ref, or has just the rows' own.
func (p *Past) areNumbered(rows []Row) bool {
	left, prefix := 0, p.Name+"/"
	for ref := range p.Signed {
		if strings.HasPrefix(ref, prefix) {
			left++
		}
	}
	for i := 0; left > 0 && i < len(rows); i++ {
		if row := &rows[i]; row.numbered && !row.wasSignedAs(p.Signed[row.Ref]) {
			return false
		} else if row.numbered {
			left--
		}
	}
	return left == 0
}

// numberLine takes one receiver's rows, and the payout's refs that have been signed for that receiver.
func (p *Past) numberLine(line []*Row, log []string) {
	slices.SortFunc(log, byNumber)
	left, taken, lacking := map[terms][]*Row{}, map[string]bool{}, map[terms]int{}
	for _, row := range line {
		left[row.terms()], row.Ref = append(left[row.terms()], row), ""
	}
	for _, takesPaid := range []bool{true, false} {
		for _, ref := range log {
			key := termsOf(p.Signed[ref])
			if p.isPaid(ref) != takesPaid || len(left[key]) == 0 {
				continue
			}
			left[key][0].Ref, left[key], taken[ref] = ref, left[key][1:], true
			if _, isOverruled := p.Overruled[ref]; isOverruled || p.paidElsewhere[ref] {
				lacking[key]++
			}
		}
	}
	number := 0
	for _, row := range line {
		if row.Ref != "" {
			continue
		}
		for row.Ref == "" || taken[row.Ref] {
			number++
			row.Ref = numberedRef(p.Name, row.address, number)
		}
		// This machine has signed the number for a row that another has since paid under another number.
		if t := p.Signed[row.Ref]; t != nil && !p.isPaid(row.Ref) && lacking[termsOf(t)] > 0 {
			lacking[termsOf(t)]--
			p.Overruled[row.Ref] = nil
			delete(p.Signed, row.Ref)
		}
	}
}

// A Turn says what may be done for a file's rows now. It lists them by their places in the file.
type Turn struct {
	// Used have refs that the book has, so the wallet only reports what became of them.
	Used []int
	// Free may be signed in any order: they have refs of their own, or an earlier release signed them below rule version 4.
	Free []int
	// Lines has each receiver's other rows, by number. Only the first may be signed, unless the ledger pays several together
	// or not at all.
	Lines [][]int
	// Closing are never to be paid, by the reason of the close that says so. An earlier release may have signed their numbers,
	// so each must be closed before it is called rejected.
	Closing map[string][]int
}

// Next returns the turn of the rows that are not decided. It fails if another file has paid a row under this name that this one
// lacks, and this one has a row left for that receiver, which may be its correction.
func (p *Past) Next(rows []Row, isDecided func(place int) bool, currency ledger.Currency) (Turn, error) {
	turn, lineOf := Turn{Closing: map[string][]int{}}, make(map[ledger.Key]int, len(rows))
	places := make([]int, len(rows)) // most lines have one row, and need no memory of their own
	cancellation, strays := p.closeOf(p.closedName()), p.strays(rows)
	for i := range rows {
		row := &rows[i]
		if isDecided(i) {
			continue
		}
		_, isUsed := p.Book.Use(row.Ref)
		signed := p.Signed[row.Ref]
		if stray := strays[row.To]; row.numbered && stray != nil && (!isUsed || !row.wasSignedAs(signed)) {
			return Turn{}, atLine(row.Line, changedError(*row, stray, currency))
		}
		switch ending := cmp.Or(cancellation, p.endings[row.To]); {
		case isUsed:
			turn.Used = append(turn.Used, i)
		case signed != nil && !signed.HasRef(): // it may have been paid, which only the store shows
			turn.Free = append(turn.Free, i)
		case cancellation != "", ending != "" && row.numbered:
			turn.Closing[ending] = append(turn.Closing[ending], i)
		case !row.numbered:
			turn.Free = append(turn.Free, i)
		default:
			if n, hasLine := lineOf[row.To]; hasLine {
				turn.Lines[n] = append(turn.Lines[n], i)
			} else {
				places[i], lineOf[row.To], turn.Lines = i, len(turn.Lines), append(turn.Lines, places[i:i+1:i+1])
			}
		}
	}
	for _, line := range turn.Lines {
		if len(line) > 1 {
			slices.SortFunc(line, func(a, b int) int { return byNumber(rows[a].Ref, rows[b].Ref) })
		}
	}
	return turn, nil
}

// strays returns, by receiver, a numbered payment that another machine has made for the payout, and that is no row of the file.
func (p *Past) strays(rows []Row) map[ledger.Key]ledger.Transfer {
	unmatched := maps.Clone(p.Overruled)
	for ref := range p.paidElsewhere {
		unmatched[ref] = p.Signed[ref]
	}
	for i := 0; len(unmatched) > 0 && i < len(rows); i++ {
		if rows[i].wasSignedAs(unmatched[rows[i].Ref]) {
			delete(unmatched, rows[i].Ref)
		}
	}
	strays := map[ledger.Key]ledger.Transfer{}
	for ref, t := range unmatched {
		if t != nil && IsRowOf(p.Name, ref, t.To()) {
			strays[t.To()] = t
		}
	}
	return strays
}

// Unequal returns the rows of each line that has two with different terms. Those must be paid in their order.
func (t Turn) Unequal(rows []Row) (places []int) {
	for _, line := range t.Lines {
		if slices.ContainsFunc(line[1:], func(i int) bool { return rows[i].terms() != rows[line[0]].terms() }) {
			places = append(places, line...)
		}
	}
	return places
}
