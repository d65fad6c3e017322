package payout

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// NumberedRef is the ref of a payout's row that has none of its own. The number counts such rows for one receiver, from 1.
func NumberedRef(name string, to ledger.Key, number int) string {
	return numberedRef(name, to.Address(), number)
}

func numberedRef(name, address string, number int) string {
	return name + "/" + address + "/" + strconv.Itoa(number)
}

func (r *Row) wasSignedAs(t ledger.Transfer) bool {
	return t != nil && t.To() == r.To && t.Amount() == r.Amount && bytes.Equal(t.Memo(), r.Memo)
}

// Recognise numbers the rows again by what an earlier run signed, since sorting changes the order of one receiver's rows.
// A row gets the ref under which an equal payment was signed. The others get the lowest numbers that are left, so a
// row that has changed still meets the payment that it was, and the wallet refuses it.
func (p Past) Recognise(rows []Row) {
	if !slices.ContainsFunc(rows, func(row Row) bool { return row.numbered && !row.wasSignedAs(p.Signed[row.Ref]) }) {
		return
	}
	type terms struct {
		to     ledger.Key
		amount uint64
		memo   string
	}
	var refs []string // their numbers may have gaps, since reconcile names only the rows that were paid
	for ref, t := range p.Signed {
		if strings.HasPrefix(ref, p.Name) {
			if name, numbered := payoutOf(ref, t.To()); numbered && name == p.Name {
				refs = append(refs, ref)
			}
		}
	}
	if len(refs) == 0 {
		return
	}
	slices.SortFunc(refs, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	signed := map[terms][]string{}
	for _, ref := range refs {
		t := p.Signed[ref]
		key := terms{t.To(), t.Amount(), string(t.Memo())}
		signed[key] = append(signed[key], ref)
	}
	byReceiver, taken := map[ledger.Key][]*Row{}, map[string]bool{}
	for i, row := range rows {
		if row.numbered {
			byReceiver[row.To] = append(byReceiver[row.To], &rows[i])
		}
	}
	for to, unmatched := range byReceiver {
		unmatched = slices.DeleteFunc(unmatched, func(row *Row) bool {
			key := terms{to, row.Amount, string(row.Memo)}
			refs := signed[key]
			if len(refs) > 0 {
				row.Ref, signed[key], taken[refs[0]] = refs[0], refs[1:], true
			}
			return len(refs) > 0
		})
		for number := 1; len(unmatched) > 0; number++ {
			if ref := numberedRef(p.Name, unmatched[0].address, number); !taken[ref] {
				unmatched[0].Ref, unmatched = ref, unmatched[1:]
			}
		}
	}
}

// payoutOf undoes NumberedRef, and reports whether the ref has that form.
func payoutOf(ref string, to ledger.Key) (name string, numbered bool) {
	return strings.CutSuffix(strings.TrimRight(ref, "0123456789"), "/"+to.Address()+"/")
}

// IsRowOf reports whether a ref is one that the payout with this name gives to a row for a receiver.
func IsRowOf(name, ref string, to ledger.Key) bool {
	of, numbered := payoutOf(ref, to)
	return numbered && of == name
}
