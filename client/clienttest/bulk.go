package clienttest

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// execute adds a transfer that nothing stands in the way of to the next block.
func (n *Network) execute(next *block, t ledger.Transfer) {
	at := place{n.tip.Height + 1, len(next.transfers)}
	n.places[t.ID(n.Genesis.ChainID())] = at
	n.noteRef(t, at)
	next.state, next.transfers = next.state.apply(t, n.tip.Settings.Currencies()), append(next.transfers, t)
	n.extend(next.state, t)
}

// executeBulk is execute for a bulk transfer and its rows.
func (n *Network) executeBulk(next *block, signed ledger.Transfer) {
	bulk, rows, from := slices.Clone(signed), signed.AppendRows(nil), signed.From()
	outcome := ledger.Outcome{Number: next.state.get(from).Nonce + 1}
	bulk.SetOutcome(&outcome)
	n.execute(next, bulk)
	currency := n.tip.Settings.Currencies().Of(bulk.Currency())
	for i, row := range rows {
		uses, kept := n.refs[row.Stub()], bulk.FeeEach()*uint64(len(rows)-1-i)+currency.Reserve
		isPaid := (!row.HasRef() || len(uses) == 0 || uses[len(uses)-1].height <= n.floor()) && row.CheckRules(n.tip.Settings.RuleVersion) == nil &&
			row.Cost() <= next.state.get(from).Balance-kept && (row.Amount() >= currency.Reserve || next.state.find(row.To()) >= 0)
		if isPaid {
			outcome.SetPaid(i)
		}
		n.execute(next, row.Settle(isPaid, outcome.Number+uint64(i)))
	}
	bulk.SetOutcome(&outcome)
}
