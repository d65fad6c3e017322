package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// openPayments returns one transfer for each stored payment to another account that could still be made.
func (p *payer) openPayments(ctx context.Context) (open []ledger.Transfer, _ error) {
	book, err := p.readBook(ctx)
	if err != nil {
		return nil, err
	} else if book == nil {
		account, err := p.client.Account(ctx, p.Key())
		if err != nil {
			return nil, err
		}
		return p.openAfter(account)
	}
	texts := map[string]string{} // by payment
	for text, t := range p.signedByRef() {
		texts[paymentOf(t)] = text
	}
	signed, err := p.store.Since(0)
	seen := map[string]bool{}
	for _, t := range signed {
		text := texts[paymentOf(t)]
		name := paymentOf(t)
		if text != "" {
			name = ledger.NamedRef(p.Key(), text).String()
		}
		if !seen[name] && t.To() != t.From() && p.isUndecided(book, text, t) && t.IsSignedFor(p.client.Genesis().ChainID()) {
			open, seen[name] = append(open, t), true
		}
	}
	return open, err
}

// paymentOf is the same for all the transfers that were signed for one payment.
func paymentOf(t ledger.Transfer) string {
	if t.HasRef() {
		return t.Ref().String()
	}
	return fmt.Sprint(t.SignedNonce(), t.Tag())
}

// openAfter is openPayments below rule version 4.
func (p *payer) openAfter(account client.Account) ([]ledger.Transfer, error) {
	signed, err := p.store.Since(account.Nonce)
	seen := map[string]bool{}
	return slices.DeleteFunc(signed, func(t ledger.Transfer) bool {
		payment := paymentOf(t)
		isLeftOut := seen[payment] || t.To() == t.From() || t.ExpiredAt(account.Height+1)
		seen[payment] = seen[payment] || !isLeftOut
		return isLeftOut
	}), err
}

// listPayments gives the first few of some payments, each on a new line.
func listPayments(c *client.Client, transfers []ledger.Transfer, currency currencyReport) (text string) {
	const maxShown = 10
	for _, t := range transfers[:min(len(transfers), maxShown)] {
		text += fmt.Sprintf("\n  %s to %s, id %s", currency.format(t.Amount()), t.To().Address(), t.ID(c.Genesis().ChainID()))
	}
	return text
}
