package audit

import (
	"math"
	"math/big"
	"math/bits"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// A Total is what the replayed accounts of one currency hold after the last block.
type Total struct {
	Currency ledger.Currency `json:"currency"`
	Accounts uint64          `json:"accounts"`
	Frozen   uint64          `json:"frozen_accounts"`
	// These three add up to the supply.
	Circulating uint64 `json:"circulating,string"`
	Unissued    uint64 `json:"unissued,string"` // the issuer's balance
	Fees        uint64 `json:"fees,string"`     // the network's
}

// checkCurrencies checks the currencies that a switch, or the genesis, puts in the place of others.
func (a *auditor) checkCurrencies(height uint64, old, next []ledger.Currency) {
	a.require(CheckSupply, len(next) >= len(old), "block %d removes a currency", height)
	for number, after := range next {
		before := ledger.Currency{Code: after.Code, Decimals: after.Decimals}
		if number < len(old) {
			before = old[number]
		}
		a.require(CheckSupply, after.Code == before.Code && after.Decimals == before.Decimals, "block %d changes the code or decimals of %s", height, before.Code)
		a.require(CheckSupply, before.Supply <= after.Supply && after.Supply <= math.MaxInt64, "block %d lowers the supply of %s, or takes it past 63 bits", height, after.Code)
		none := ledger.Key{}
		a.require(CheckSupply, after.Issuer != none || after.Supply == before.Supply, "block %d raises the supply of %s, which has no issuer", height, after.Code)
		fits := func(role ledger.Key) bool {
			return int(currencyOf(role)) == number && role != networkAccount(uint8(number))
		}
		a.require(CheckControl, after.Issuer == none || fits(after.Issuer) && isPolicyAddress(after.Issuer),
			"block %d gives %s an issuer that is not a policy's account in it", height, after.Code)
		a.require(CheckControl, after.Freezer == none || fits(after.Freezer) && after.Freezer != after.Issuer,
			"block %d gives %s a freezer that is not another account in it", height, after.Code)
	}
}

// checkSupply adds up the replayed accounts of each currency. The state roots tie the sums to the nodes' accounts.
func (a *auditor) checkSupply() {
	s := a.chain.state
	if s == nil {
		return
	}
	var sums [math.MaxUint8 + 1]struct{ high, low, accounts, frozen uint64 }
	for position := range s.count {
		account := s.at(position)
		sum := &sums[currencyOf(account.key)]
		low, carry := bits.Add64(sum.low, account.balance, 0)
		sum.high, sum.low, sum.accounts = sum.high+carry, low, sum.accounts+1
		if account.frozen() {
			sum.frozen++
		}
	}
	for number, sum := range sums {
		if number >= len(a.chain.settings.Currencies) {
			if sum.accounts > 0 {
				a.violate(CheckSupply, "%d accounts are in currency %d, which is not listed", sum.accounts, number)
			}
			continue
		}
		currency, all := a.chain.settings.Currencies[number], new(big.Int).Lsh(new(big.Int).SetUint64(sum.high), 64)
		a.require(CheckSupply, sum.high == 0 && sum.low == currency.Supply,
			"the balances of %s add up to %v, but its supply is %d", currency.Code, all.Add(all, new(big.Int).SetUint64(sum.low)), currency.Supply)
		total := Total{Currency: currency, Accounts: sum.accounts, Frozen: sum.frozen}
		total.Unissued, total.Fees = s.outOfCirculation(uint8(number), currency.Issuer, a.chain.height())
		total.Circulating = sum.low - total.Unissued - total.Fees
		a.totals = append(a.totals, total)
	}
}

// checkCirculation checks what a gateway says of where each supply is.
func (a *auditor) checkCirculation(from source, told api.Currencies) {
	if !a.reaches(CheckSupply, from, told.Height) {
		return
	}
	var said, replayed [][4]uint64
	for _, c := range told.Currencies {
		said = append(said, [4]uint64{c.Supply, c.Circulating, c.Unissued, c.Fees})
	}
	for number, c := range a.chain.blocks[told.Height].after.Currencies {
		unissued, fees := a.chain.state.outOfCirculation(uint8(number), c.Issuer, told.Height)
		replayed = append(replayed, [4]uint64{c.Supply, c.Supply - unissued - fees, unissued, fees})
	}
	a.require(CheckSupply, slices.Equal(said, replayed),
		"%v gives each currency's supply, circulation, unissued part and fees at height %d as %v, but the replay gives %v", from, told.Height, said, replayed)
}

func (s *state) outOfCirculation(currency uint8, issuer ledger.Key, height uint64) (unissued, fees uint64) {
	if issuer != (ledger.Key{}) {
		unissued = s.heldAt(issuer, height).balance
	}
	return unissued, s.heldAt(networkAccount(currency), height).balance
}
