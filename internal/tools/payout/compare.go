package payout

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// Kin are the other payouts that have had one of a file's refs.
type Kin interface {
	HasPayout(name string) bool
	MayHaveRef(ref string) bool
}

// An absentee is a signed payment whose ref is in no row of the file. It may still be there, under another ref.
type absentee struct {
	ledger.Transfer
	ref      string
	payout   string // if numbered
	numbered bool
}

func absenteeOf(ref string, t ledger.Transfer) absentee {
	payout, numbered := payoutOf(ref, t.To())
	return absentee{t, ref, payout, numbered && !PaysLink(ref, t)}
}

// Compare fails, and names the line, unless each row is either just as it was signed, or surely a payment that never was.
// It never takes two refs for one, since 004471 and 4471 may be two invoices. The user must say which is meant.
func (p *Past) Compare(rows []Row, currency ledger.Currency) error {
	if len(p.Elsewhere) == 0 && len(p.unknown) == 0 && p.isAllIn(rows) {
		return p.checkRows(rows, currency)
	}
	inFile, unsigned := make(map[string]bool, len(rows)), map[ledger.Key][]Row{}
	for _, row := range rows {
		if inFile[row.Ref] = true; p.Signed[row.Ref] == nil {
			unsigned[row.To] = append(unsigned[row.To], row)
		}
	}
	absent := map[ledger.Key][]absentee{}
	for _, signed := range []map[string]ledger.Transfer{p.Signed, p.Elsewhere} {
		for ref, t := range signed {
			if inFile[ref] || unsigned[t.To()] == nil {
				continue
			}
			absent[t.To()] = append(absent[t.To()], absenteeOf(ref, t))
		}
	}
	compared := map[ledger.Key]bool{}
	for _, row := range rows {
		if others := absent[row.To]; others != nil && !compared[row.To] {
			if err := cmp.Or(p.refuseWholeRef(unsigned[row.To], others), p.refuseRepeat(unsigned[row.To], others, rows)); err != nil {
				return err
			}
			compared[row.To] = true
		}
	}
	if err := p.refuseGuess(rows, inFile, currency); err != nil {
		return err
	}
	return cmp.Or(p.checkRows(rows, currency), p.refuseJoined(rows, unsigned, absent))
}

// isAllIn reports whether each ref that the account has signed is some row's.
func (p *Past) isAllIn(rows []Row) bool {
	left := len(p.Signed)
	for i := 0; left > 0 && left <= len(rows)-i; i++ {
		if p.Signed[rows[i].Ref] != nil {
			left--
		}
	}
	return left == 0
}

func (p *Past) checkRows(rows []Row, currency ledger.Currency) error {
	for _, row := range rows {
		if err := p.checkRow(row, currency); err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
	return nil
}

// refuseGuess fails if the payout's name is a guess, and the file lacks a row that the payout has signed. It may then be a new
// export under an old name, whose rows with no ref would pass for paid. If only the book has paid such a row, any payment with an
// unknown ref may be the one that the file lacks.
func (p *Past) refuseGuess(rows []Row, inFile map[string]bool, currency ledger.Currency) error {
	i := slices.IndexFunc(rows, func(row Row) bool { return row.numbered })
	if i < 0 || p.IsGiven {
		return nil
	}
	for ref, t := range p.Signed {
		if !inFile[ref] && p.isOwn(absenteeOf(ref, t)) {
			return fmt.Errorf("line %d could belong to the payout %q, or to a new one: that payout may have signed %s to %s, and this file has no such row. "+
				"Say with --ref which payout this file is; a new name pays every row again", rows[i].Line, p.Name, currency.Format(t.Amount()), t.To().Address())
		}
	}
	i = slices.IndexFunc(rows, func(row Row) bool { return row.numbered && p.paidElsewhere[row.Ref] })
	for _, e := range p.unknown {
		if i >= 0 && !e.Transfer.IsClose() {
			return fmt.Errorf("line %d could belong to the payout %q, which has been run elsewhere, or to a new one: this machine has no record of that payout's other rows. "+
				"Say with --ref which payout this file is; a new name pays every row again", rows[i].Line, p.Name)
		}
	}
	return nil
}

func (p *Past) isOwn(a absentee) bool {
	return a.numbered && a.payout == p.Name || !a.numbered && (p.MayHaveHad(a.ref) || p.paidElsewhere[a.ref])
}

func (p *Past) checkRow(row Row, currency ledger.Currency) error {
	switch t := p.Signed[row.Ref]; {
	case t == nil && !row.numbered && p.Origins == nil && ruined.MatchString(row.Ref):
		return fmt.Errorf("the ref %q is what a spreadsheet leaves of a long number or a formula, so nobody can tell whether the row was paid. %s", row.Ref, restoreRefs)
	case t == nil:
	case !row.wasSignedAs(t):
		if _, isUsed := p.Book.Use(row.Ref); p.Book != nil && !isUsed {
			return fmt.Errorf("%w. That payment is still pending: if it is wrong, first stop the payout with `quillway cancel --ref`", changedError(row, t, currency))
		}
		return changedError(row, t, currency)
	case row.mayEndMemo && (p.IsAnothers(row) || p.paidElsewhere[row.Ref]):
		return fmt.Errorf("another payout may have signed the ref %.80q, which could also be the end of this row's memo. If it is, put the whole memo in quotes, and the row will be paid. "+
			"If it is a ref, delete the row, or put the ref in quotes", row.Ref)
	}
	return nil
}

func changedError(row Row, signed ledger.Transfer, currency ledger.Currency) error {
	which := "it"
	if row.numbered { // its ref says only whom it pays
		which = "a row for its receiver, on this line or another,"
	}
	return fmt.Errorf("%w: %s was signed as %s to %s, with the memo %q; put that row back as it was, and pay any correction from a file of its own, "+
		"under a new --ref. With this file, a new --ref would pay every row again", client.ErrRefReused, which, currency.Format(signed.Amount()), signed.To().Address(), signed.Memo())
}

// IsAnothers reports whether another payout may have signed a row's ref, so that this one will not pay it.
func (p *Past) IsAnothers(row Row) bool {
	return !row.numbered && p.Signed[row.Ref] != nil && !p.MayHaveHad(row.Ref)
}

// Extends reports whether a signed payment is what this row would have become, had its file broken off inside its ref.
func (r Row) Extends(ref string, t ledger.Transfer) bool {
	return !r.numbered && r.To == t.To() && r.Amount == t.Amount() && strings.HasPrefix(r.Ref, ref)
}

// refuseWholeRef fails if one of a receiver's unsigned rows may have been paid from a file that broke off inside the row's ref.
func (p *Past) refuseWholeRef(unsigned []Row, absent []absentee) error {
	for _, a := range absent {
		if a.numbered || !p.MayBeCut(a.ref) {
			continue
		}
		for _, row := range unsigned {
			if row.Extends(a.ref, a.Transfer) {
				return fmt.Errorf("line %d may repeat the payment with the ref %q, whose file ended there, and so may have been cut short. If so, give the row that ref. "+
					"If not, add that payment's own row to this file, where it will not be paid again", row.Line, a.ref)
			}
		}
	}
	return nil
}

// refuseRepeat fails if one of a receiver's unsigned rows may be one of that receiver's absent payments. Within a payout it is enough
// that the amounts are equal, however the refs are spelt. A name that is only a guess does not say where the payout ends,
// so then every payment counts. A name that the user gave says that other payouts' payments are others, unless the refs are alike.
func (p *Past) refuseRepeat(unsigned []Row, absent []absentee, all []Row) error {
	byAmount, byWords := map[uint64]*Row{}, map[string]*Row{}
	var withNoRef *Row
	var respelt spellings
	for i := range slices.Backward(unsigned) {
		row := &unsigned[i]
		if byAmount[row.Amount] = row; row.numbered {
			withNoRef = row
		} else {
			byWords[wordsOf(row.Ref)] = row
			respelt.add(row.Ref, i)
		}
	}
	slices.SortFunc(absent, func(a, b absentee) int { return cmp.Compare(b.SignedNonce(), a.SignedNonce()) })
	for _, a := range absent {
		if a.numbered || len(byWords) == 0 || p.Origins != nil && p.NotedOrigins[a.ref] != "" { // no spreadsheet touches a bank's orders
			continue
		}
		row := byWords[wordsOf(a.ref)]
		if i, found := respelt.find(a.ref); found {
			row = &unsigned[i]
		}
		if row != nil {
			return fmt.Errorf("line %d: the ref %q may be %q as a spreadsheet changes it, and that was already signed for the same receiver. %s. "+
				"If this is another payment, give it a ref that begins with a word such as invoice", row.Line, row.Ref, a.ref, restoreRefs)
		}
	}
	for _, a := range absent {
		isOwn := p.isOwn(a)
		row := byAmount[a.Amount()]
		switch {
		case !isOwn && p.IsGiven:
			continue
		case isOwn && a.numbered:
			row = cmp.Or(row, &unsigned[0])
		case isOwn || a.numbered:
			row = cmp.Or(row, withNoRef)
		}
		if row != nil {
			return p.repeatError(*row, a, all)
		}
	}
	return nil
}

var word = regexp.MustCompile(`[\pL\pM]+|\pN+`)

// wordsOf is a ref without its case, spaces and punctuation.
func wordsOf(ref string) string {
	return strings.Join(word.FindAllString(strings.ToLower(norm.NFKC.String(ref)), -1), " ")
}

func (p *Past) repeatError(row Row, earlier absentee, all []Row) error {
	advice := "say with --ref which payout this file is; a new name pays every row again that has no ref of its own"
	if p.IsGiven {
		advice = "pay it from a file of its own, with a new --ref"
	} else if slices.ContainsFunc(all, func(row Row) bool { return row.numbered && p.Signed[row.Ref] != nil }) {
		advice = fmt.Sprintf("this file has begun as the payout %q, so to go on with it, give that as --ref; any other would pay its rows again", p.Name)
	}
	switch {
	case !earlier.numbered:
		return fmt.Errorf("line %d may repeat the payment with the ref %q. If so, give the row that ref, since any --ref would pay it again. If not, %s", row.Line, earlier.ref, advice)
	case !row.numbered:
		return fmt.Errorf("line %d may repeat a payment of the payout %q, which had no ref. If so, put that row back as it was; if not, pay it from a file of its own, with a new --ref", row.Line, earlier.payout)
	}
	return fmt.Errorf("line %d may repeat a payment of the payout %q: %s", row.Line, earlier.payout, advice)
}

const restoreRefs = "Nothing was sent. Put the refs back as they were, and have the spreadsheet keep that column as text"
