package gateway

import (
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func describeCurrency(number uint8, c ledger.Currency) api.Currency {
	described := api.Currency{
		Number: number, Code: c.Code, Decimals: c.Decimals, MinFee: c.MinFee, Reserve: c.Reserve, Supply: c.Supply,
		Closed: c.Closed, NetworkAccount: ledger.NetworkAccountOf(number).String(),
	}
	if c.Issuer != (ledger.Key{}) {
		described.Issuer, described.IssuerAddress = c.Issuer.String(), c.Issuer.Address()
	}
	if c.Freezer != (ledger.Key{}) {
		described.Freezer, described.FreezerAddress = c.Freezer.String(), c.Freezer.Address()
	}
	if seizer := c.SeizesAs(); seizer != (ledger.Key{}) {
		described.Seizer, described.SeizerAddress = seizer.String(), seizer.Address()
	}
	return described
}

func describeCurrencies(currencies ledger.Currencies, openers ledger.OpenerList) []api.Currency {
	described := make([]api.Currency, len(currencies))
	for number := range described {
		described[number] = describeCurrency(uint8(number), currencies[number])
		for _, opener := range openers.Of(uint8(number)) {
			described[number].Openers = append(described[number].Openers, opener.String())
		}
	}
	return described
}

// currencies reads each supply and the balances that count against it after one block. Were they of two blocks, a
// rise of the supply could show as money in circulation.
func (req *request) currencies(*SeenParam) (api.Currencies, error) {
	if err := req.awaitPresent(); err != nil {
		return api.Currencies{}, err
	}
	for {
		s, err := req.blocks()
		if err != nil {
			return api.Currencies{}, err
		}
		if s.view.Halted && s.tip.Height > s.finalHeight() {
			return api.Currencies{}, errHalted
		}
		if reply, ok := req.circulationAfter(s.tip); ok {
			return reply, nil
		}
		if !req.pause(s.replaced) {
			return api.Currencies{}, errBehind
		}
	}
}

// circulationAfter reports false if the accounts have moved on from the tip.
func (g *Gateway) circulationAfter(tip *ledger.Tip) (reply api.Currencies, ok bool) {
	reply.Height, ok = tip.Height, true
	balance := func(key ledger.Key) uint64 {
		account, height := g.chain.Account(key)
		ok = ok && height == tip.Height
		return account.Balance
	}
	for number, currency := range tip.Settings.CurrenciesOn(tip.Genesis.Opening) {
		c := api.Circulation{Number: uint8(number), Supply: currency.Supply, Fees: balance(ledger.NetworkAccountOf(uint8(number)))}
		if currency.Issuer != (ledger.Key{}) {
			c.Unissued = balance(currency.Issuer)
		}
		c.Circulating = c.Supply - c.Unissued - c.Fees
		reply.Currencies = append(reply.Currencies, c)
	}
	return reply, ok
}

// currencyAfter returns the currency of an account's balance after a block. Under the first rule version that is 0,
// whatever the address says.
func (g *Gateway) currencyAfter(key ledger.Key, height uint64) (uint8, error) {
	if tip := g.chain.Tip(); key.Currency() == 0 || tip.Height == height && tip.Settings.Has(ledger.Money) {
		return key.Currency(), nil
	}
	settings, _, err := g.settingsAt(height + 1)
	if err != nil || !settings.Has(ledger.Money) {
		return 0, err
	}
	return key.Currency(), nil
}
