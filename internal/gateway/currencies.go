package gateway

import (
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

func describeCurrency(number uint8, c *ledger.Currency) api.Currency {
	described := api.Currency{
		Number: number, Code: c.Code, Decimals: c.Decimals, MinFee: c.MinFee, Reserve: c.Reserve, Supply: c.Supply,
		NetworkAccount: ledger.NetworkAccountOf(number).String(),
	}
	if c.Issuer != (ledger.Key{}) {
		described.Issuer, described.IssuerAddress = c.Issuer.String(), c.Issuer.Address()
	}
	if c.Freezer != (ledger.Key{}) {
		described.Freezer, described.FreezerAddress = c.Freezer.String(), c.Freezer.Address()
	}
	return described
}

func describeCurrencies(settings *ledger.Settings) []api.Currency {
	described := make([]api.Currency, len(settings.Currencies))
	for number := range described {
		described[number] = describeCurrency(uint8(number), &settings.Currencies[number])
	}
	return described
}

// currencies reads each supply and the balances that count against it after one block. Were they of two blocks, a
// rise of the supply could show as money in circulation.
func (req *request) currencies(*SeenParam) (api.Currencies, error) {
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
	for _, described := range describeCurrencies(tip.Settings) {
		c := api.Circulation{Currency: described, Fees: balance(ledger.NetworkAccountOf(described.Number))}
		if described.Issuer != "" {
			c.Unissued = balance(tip.Settings.Currency(described.Number).Issuer)
		}
		c.Circulating = c.Supply - c.Unissued - c.Fees
		reply.Currencies = append(reply.Currencies, c)
	}
	return reply, ok
}
