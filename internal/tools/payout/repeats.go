package payout

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func numberedRef(name string, to ledger.Key, number int) string {
	return fmt.Sprintf("%s/%s/%d", name, to.Address(), number)
}

// Recognise numbers the rows again by what an earlier run signed, since sorting changes the order of one receiver's rows.
// A row gets the ref under which an equal payment was signed. The others get the lowest numbers that are left, so a
// row that has changed still meets the payment that it was, and the wallet refuses it.
func Recognise(rows []Row, name string, store client.Store) error {
	byReceiver := map[ledger.Key][]*Row{}
	for i, row := range rows {
		if row.numbered {
			byReceiver[row.To] = append(byReceiver[row.To], &rows[i])
		}
	}
	for to, unmatched := range byReceiver {
		type terms struct {
			amount uint64
			memo   string
		}
		signed, taken := map[terms][]string{}, map[string]bool{}
		for number := 1; ; number++ {
			ref := numberedRef(name, to, number)
			t, err := store.Find(ref)
			if err != nil {
				return err
			} else if t == nil {
				break
			}
			key := terms{t.Amount(), string(t.Memo())}
			signed[key] = append(signed[key], ref)
		}
		unmatched = slices.DeleteFunc(unmatched, func(row *Row) bool {
			key := terms{row.Amount, string(row.Memo)}
			refs := signed[key]
			if len(refs) > 0 {
				row.Ref, signed[key], taken[refs[0]] = refs[0], refs[1:], true
			}
			return len(refs) > 0
		})
		for number := 1; len(unmatched) > 0; number++ {
			if ref := numberedRef(name, to, number); !taken[ref] {
				unmatched[0].Ref, unmatched = ref, unmatched[1:]
			}
		}
	}
	return nil
}

// RefuseRepeats fails if a row that is yet to be signed may be an earlier payment under a new ref, as it is in a copy that
// was then edited, or once a ref has been added to it. It goes only by what was signed, so it holds even if the payout's
// name is a wrong guess. A name that the user gave says that payments outside that payout are other payments.
func RefuseRepeats(rows []Row, name string, isGiven bool, signed map[string]ledger.Transfer) error {
	inFile, unsigned, hasBegun := map[string]bool{}, map[ledger.Key][]Row{}, false
	unsignedWithNoRef := map[ledger.Key][]Row{}
	for _, row := range rows {
		inFile[row.Ref] = true
		if signed[row.Ref] == nil {
			unsigned[row.To] = append(unsigned[row.To], row)
			if row.numbered {
				unsignedWithNoRef[row.To] = append(unsignedWithNoRef[row.To], row)
			}
		} else if row.numbered {
			hasBegun = true
		}
	}
	var repeat Row
	var earlier string // of several, the last that was signed
	for ref, t := range signed {
		if inFile[ref] || len(unsigned[t.To()]) == 0 || earlier != "" && t.Nonce() < signed[earlier].Nonce() {
			continue
		}
		payout, numbered := payoutOf(ref, t.To())
		isOwn := numbered && payout == name
		if isGiven && !isOwn {
			continue
		}
		suspects := unsigned[t.To()]
		if !numbered { // two refs that the user chose are two payments
			suspects = unsignedWithNoRef[t.To()]
		}
		for _, row := range suspects {
			if isOwn || numbered && row.numbered || row.Amount == t.Amount() && mayBeSame(string(row.Memo), string(t.Memo())) {
				repeat, earlier = row, ref
				break
			}
		}
	}
	if earlier == "" {
		return nil
	}
	advice := "say with --ref which payout this file is; a new name pays every row again"
	if hasBegun {
		advice = fmt.Sprintf("this file has begun as the payout %q, so to go on with it, give that as --ref; any other would pay its rows again", name)
	}
	payout, numbered := payoutOf(earlier, repeat.To)
	switch {
	case !numbered:
		return fmt.Errorf("line %d may repeat the payment with the ref %q. If so, give the row that ref, since any --ref would pay it again. If not, %s", repeat.Line, earlier, advice)
	case !repeat.numbered:
		return fmt.Errorf("line %d may repeat a payment of the payout %q, which had no ref. If so, put that row back as it was; if not, pay it from a file of its own, with a new --ref", repeat.Line, payout)
	}
	return fmt.Errorf("line %d may repeat a payment of the payout %q: %s", repeat.Line, payout, advice)
}

// payoutOf undoes numberedRef, and reports whether the ref has that form.
func payoutOf(ref string, to ledger.Key) (name string, numbered bool) {
	return strings.CutSuffix(strings.TrimRight(ref, "0123456789"), "/"+to.Address()+"/")
}

// RefuseChanges fails if a row is not as it was when it was signed: if its ref was signed with other terms, or if its
// ref is new, and a spreadsheet may have made it out of one that was signed for the same receiver. It never takes two
// refs for one, since 004471 and 4471 may be two invoices. The user must say which is meant.
func RefuseChanges(rows []Row, signed map[string]ledger.Transfer, currency ledger.Currency) error {
	inFile, unsigned := map[string]bool{}, map[ledger.Key]*spellings{}
	for i, row := range rows {
		inFile[row.Ref] = true
		switch t := signed[row.Ref]; {
		case t != nil && (t.To() != row.To || t.Amount() != row.Amount || !bytes.Equal(t.Memo(), row.Memo)):
			return fmt.Errorf("line %d: %w: it was signed as %s to %s, with the memo %q; put that row back as it was, and pay any correction from a file of its own, "+
				"under a new --ref. With this file, a new --ref would pay every row again", row.Line, client.ErrRefReused, currency.Format(t.Amount()), t.To().Address(), t.Memo())
		case t != nil || row.numbered:
		case ruined.MatchString(row.Ref):
			return fmt.Errorf("line %d: the ref %q is what a spreadsheet leaves of a long number or a formula, so nobody can tell whether the row was paid. %s", row.Line, row.Ref, restoreRefs)
		default:
			if unsigned[row.To] == nil {
				unsigned[row.To] = &spellings{}
			}
			unsigned[row.To].add(row.Ref, i)
		}
	}
	first, earlier := len(rows), ""
	for ref, t := range signed {
		if inFile[ref] || unsigned[t.To()] == nil {
			continue
		}
		if i, found := unsigned[t.To()].find(ref); found && (i < first || i == first && ref < earlier) {
			first, earlier = i, ref
		}
	}
	if first == len(rows) {
		return nil
	}
	return fmt.Errorf("line %d: the ref %q may be %q as a spreadsheet changes it, and that was already signed for the same receiver. %s. "+
		"If this is another payment, give it a ref that begins with a word such as invoice", rows[first].Line, rows[first].Ref, earlier, restoreRefs)
}

const restoreRefs = "Nothing was sent. Put the refs back as they were, and have the spreadsheet keep that column as text"
