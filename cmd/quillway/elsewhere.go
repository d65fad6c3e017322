package main

import (
	"fmt"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// signedElsewhere fails if a row is new to this account, but the wallet has signed its ref from another account, or on
// another network. A network that was founded from an earlier one's last balances has another chain id, and what was paid there
// is still paid. Otherwise it returns what those accounts have signed for the new rows' receivers.
func (p *payer) signedElsewhere(rows ...payout.Row) (map[string]ledger.Transfer, error) {
	lines, receivers, signed := map[string]int{}, map[ledger.Key]bool{}, map[string]ledger.Transfer{}
	for _, row := range rows {
		if earlier, _ := p.store.Find(row.Ref); earlier == nil {
			lines[row.Ref], receivers[row.To] = row.Line, true
		}
	}
	if len(lines) == 0 || p.separateRefs {
		return signed, nil
	}
	others, err := p.folder.Others()
	for _, other := range others {
		where := "from its account " + other.Address()
		if other.Chain() != p.folder.Chain() {
			if p.onDevnet { // which begins with play money, and with nobody paid
				continue
			}
			where += " on the network " + other.Chain()
		}
		records, err := client.ReadFileStore(other.StorePath())
		if err != nil {
			return nil, fmt.Errorf("this wallet may have signed the same ref %s: %w. If it has not, add --separate-refs", where, err)
		}
		for _, r := range records {
			if line, found := lines[r.Ref]; found {
				err := fmt.Errorf("this wallet has signed the ref %.160q already, %s. Nothing was sent. Check --from and the receiver's currency, and leave out "+
					"what was paid there. If this is another payment, or that one can never be paid, add --separate-refs", r.Ref, where)
				if line > 0 {
					err = &sheet.RowError{Line: line, Err: err}
				}
				return nil, err
			} else if r.Ref != "" && receivers[r.Transfer.To()] {
				signed[r.Ref] = r.Transfer
			}
		}
	}
	return signed, err
}
