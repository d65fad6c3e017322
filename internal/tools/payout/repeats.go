package payout

import (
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

// payoutOf undoes numberedRef, and reports whether the ref has that form.
func payoutOf(ref string, to ledger.Key) (name string, numbered bool) {
	return strings.CutSuffix(strings.TrimRight(ref, "0123456789"), "/"+to.Address()+"/")
}
