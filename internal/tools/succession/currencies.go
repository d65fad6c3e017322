package succession

import (
	"fmt"

	"github.com/tallyport/quillway/ledger"
)

func termsOf(c ledger.Currency) []field {
	role := func(account ledger.Key) string {
		if account == (ledger.Key{}) {
			return "none"
		}
		return account.Address()
	}
	return []field{
		{"decimals", fmt.Sprint(c.Decimals)},
		{"least fee", c.Format(c.MinFee)},
		{"reserve", c.Format(c.Reserve)},
		{"supply", c.Format(c.Supply)},
		{"issuer", role(c.Issuer)},
		{"freezer", role(c.Freezer)},
	}
}

// describeCurrencies says how the currencies differ, and then what that would let whom do. The settings must be a
// valid switch apart, so that no currency is missing or renamed.
func describeCurrencies(old, next *ledger.Settings) (text string) {
	for number, after := range next.Currencies {
		before, none := *old.Currency(uint8(number)), ledger.Key{}
		switch {
		case number >= len(old.Currencies):
			text += fmt.Sprintf("  + %s is listed for good, as currency %d\n%s", printable(after.Code), number, details(termsOf(after), nil))
		case before != after:
			text += fmt.Sprintf("  ~ %s changes\n%s", printable(after.Code), details(termsOf(before), termsOf(after)))
		}
		if after.Supply > before.Supply {
			text += fmt.Sprintf("    The issuer gets %s of new money.\n", after.Format(after.Supply-before.Supply))
		}
		if after.Issuer != before.Issuer && after.Issuer != none {
			text += "    The new issuer's keys can take the money of any frozen account in this currency.\n"
		}
		if after.Issuer != before.Issuer && before.Issuer != none {
			text += "    The old issuer keeps all that it holds, which then counts as in circulation.\n"
		}
		switch {
		case after.Freezer == before.Freezer:
		case after.Freezer == none:
			text += "    Nobody can freeze or unfreeze any more. Accounts that are frozen stay so.\n"
		default:
			text += "    The new freezer can stop or release any account in this currency. It needs money of its own for the fees.\n"
		}
	}
	return text
}

const (
	// accountMemoryBytes is an account's record, with its share of the index and of the state tree.
	accountMemoryBytes = 64
	// signerMemoryGB is the memory that the sizing guide gives a signer.
	signerMemoryGB    = 8
	gigabyte          = 1_000_000_000
	accountsInASigner = signerMemoryGB * gigabyte / accountMemoryBytes
)

// DescribeBounds says how far the prices let somebody who held every currency's whole supply grow every node. Nodes
// keep all currencies in one table, so the bound that matters is their sum.
func DescribeBounds(opening ledger.Opening, s *ledger.Settings) (text string) {
	var opened uint64
	var warnings string
	for _, c := range s.Currencies {
		most := uint64(ledger.MaxAccounts)
		if c.Reserve > 0 {
			most = min(c.Supply/c.Reserve, most)
			text += fmt.Sprintf("A reserve of %s allows %d new accounts.", c.Format(c.Reserve), most)
		} else {
			text += fmt.Sprintf("With no reserve of %s, anybody can open accounts until every node runs out of memory.", c.Code)
		}
		if cost := float64(c.MinFee) * gigabyte / float64(ledger.MaxTransferBytes); cost > 0 {
			text += fmt.Sprintf(" At a least fee of %s, a gigabyte of history costs at least %s.\n", c.Format(c.MinFee), c.Format(uint64(min(cost, 1<<63))))
		} else {
			text += " With no least fee, anybody can fill every block, and the archives, for nothing.\n"
		}
		if opened += most; most > accountsInASigner {
			warnings += fmt.Sprintf("WARNING: a reserve of %s bounds nothing, since new accounts could fill a signer's %d GB. Make it at least %s.\n",
				c.Format(c.Reserve), signerMemoryGB, c.Format(c.Supply/accountsInASigner+1))
		}
	}
	if warnings == "" && opened > accountsInASigner {
		warnings = fmt.Sprintf("WARNING: no currency alone could fill a signer's %d GB with new accounts, but together they could. Raise some reserves.\n", signerMemoryGB)
	}
	most := min(opening.Accounts+opened, ledger.MaxAccounts)
	return text + fmt.Sprintf("For all currencies together, that allows at most %d accounts, besides any opened under a lower reserve: %.1f GB of every node's memory.\n",
		most, float64(most)*accountMemoryBytes/gigabyte) + warnings
}
