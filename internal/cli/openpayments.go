package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// withTexts gives each of a store's transfers the text of its payment's ref, if that has one.
func withTexts(transfers []ledger.Transfer, byRef map[string]ledger.Transfer) []client.Record {
	texts := make(map[string]string, len(byRef))
	for text, t := range byRef {
		texts[paymentOf(t)] = text
	}
	records := make([]client.Record, len(transfers))
	for i, t := range transfers {
		records[i] = client.Record{Ref: texts[paymentOf(t)], Transfer: t}
	}
	return records
}

// openRecords returns one transfer for each order in the store that could still take effect. For one that was signed only on the
// network before a refounding, it returns the ref.
func (p *payer) openRecords(ctx context.Context) (open []ledger.Transfer, inherited []string, _ error) {
	book, err := p.readBook(ctx)
	if err != nil {
		return nil, nil, err
	}
	s := p.standing()
	if book == nil {
		account, err := p.client.Account(ctx, p.Key())
		if err != nil {
			return nil, nil, err
		}
		s.takeAccount(account)
	}
	signed, err := p.store.Since(0)
	seen := map[string]bool{}
	for _, r := range withTexts(signed, p.signedByRef()) {
		name := paymentOf(r.Transfer)
		if r.Ref != "" {
			name = s.refOf(r).String()
		}
		switch {
		case seen[name] || !s.mayPay(r):
		case s.isInherited(r.Transfer):
			inherited = append(inherited, r.Ref)
		default:
			open, seen[name] = append(open, r.Transfer), true
		}
	}
	inherited = slices.DeleteFunc(inherited, func(ref string) bool { return seen[ledger.NamedRef(p.Key(), ref).String()] })
	return open, slices.Compact(slices.Sorted(slices.Values(inherited))), err
}

// openPayments returns those of openRecords that could be a row of a file, or hold one up.
func (p *payer) openPayments(ctx context.Context) ([]ledger.Transfer, error) {
	open, _, err := p.openRecords(ctx)
	return slices.DeleteFunc(open, func(t ledger.Transfer) bool { return t.To() == t.From() || t.HasRef() && !t.Ref().IsNamed() }), err
}

// listPayments gives the first few of some payments, each on a new line.
func listPayments(c *client.Client, transfers []ledger.Transfer, currency currencyReport) (text string) {
	const maxShown = 10
	for _, t := range transfers[:min(len(transfers), maxShown)] {
		text += fmt.Sprintf("\n  %s to %s, id %s", currency.format(t.Amount()), t.To().Address(), t.ID(c.Genesis().ChainID()))
	}
	return text
}
