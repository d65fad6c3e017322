package audit

import (
	"cmp"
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

// checkCurrencies checks the currencies that a switch puts in the place of others.
func (a *auditor) checkCurrencies(height uint64, from, to *ledger.Settings) {
	a.require(CheckSupply, to.RuleVersion >= from.RuleVersion, "block %d goes back to rule version %d", height, to.RuleVersion)
	if to.RuleVersion > ledger.NewestRuleVersion {
		return
	}
	old, next := from.CurrenciesOn(a.Genesis.Opening), to.CurrenciesOn(a.Genesis.Opening)
	a.require(CheckSupply, len(next) >= len(old), "block %d removes a currency", height)
	for number, after := range next {
		before := old.Of(uint8(number))
		a.require(CheckSupply, before.Code == "" || after.Code == before.Code && after.Decimals == before.Decimals, "block %d changes the code or decimals of %s", height, before.Code)
		a.require(CheckSupply, before.Supply <= after.Supply && after.Supply <= math.MaxInt64, "block %d lowers the supply of %s, or takes it past 63 bits", height, after.Code)
		none := ledger.Key{}
		a.require(CheckSupply, after.Issuer != none || after.Supply == before.Supply, "block %d raises the supply of %s, which has no issuer", height, after.Code)
		fits := func(role ledger.Key) bool {
			return int(classOf(role)) == number && role != networkAccount(uint8(number))
		}
		a.require(CheckControl, after.Issuer == none || fits(after.Issuer) && isPolicyAddress(after.Issuer),
			"block %d gives %s an issuer that is not a policy's account in it", height, after.Code)
		a.require(CheckControl, after.Seizer == none || fits(after.Seizer) && isPolicyAddress(after.Seizer),
			"block %d gives %s a seizer that is not a policy's account in it", height, after.Code)
		a.require(CheckControl, after.Freezer == none || fits(after.Freezer) && after.Freezer != after.Issuer && after.Freezer != after.Seizer,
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
		sum := &sums[a.chain.currencyOf(account.key)]
		low, carry := bits.Add64(sum.low, account.balance, 0)
		sum.high, sum.low, sum.accounts = sum.high+carry, low, sum.accounts+1
		if account.frozen() {
			sum.frozen++
		}
	}
	listed := a.chain.settings.CurrenciesOn(a.Genesis.Opening)
	for number, sum := range sums {
		if number >= len(listed) {
			if sum.high|sum.low > 0 {
				a.violate(CheckSupply, "%d accounts are in currency %d, which is not listed", sum.accounts, number)
			}
			continue
		}
		currency, all := listed[number], new(big.Int).Lsh(new(big.Int).SetUint64(sum.high), 64)
		a.require(CheckSupply, sum.high == 0 && sum.low == currency.Supply,
			"the balances of %s add up to %v, but the supply is %d", cmp.Or(currency.Code, "currency 0"), all.Add(all, new(big.Int).SetUint64(sum.low)), currency.Supply)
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
	for number, c := range a.settingsAfter(told.Height).CurrenciesOn(a.Genesis.Opening) {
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

// currencyOf is that of an account's balance now. The first rules have only one.
func (c *chain) currencyOf(key ledger.Key) uint8 {
	if c.settings.RuleVersion == 1 {
		return 0
	}
	return currencyOf(key)
}

func (a *auditor) settingsAfter(height uint64) *ledger.Settings {
	for _, b := range slices.Backward(a.chain.blocks[:height+1]) {
		if b.Switch != nil {
			return b.Switch.Settings
		}
	}
	return &a.Genesis.Settings
}
