package cli

import (
	"slices"

	"github.com/tallyport/quillway/internal/tools/keyring"
)

// onlyOther is what --separate-network means if it names no network.
const onlyOther = "only"

// trials are the values of --separate-network: the networks that this one was not founded from.
type trials []string

// othersThatCount lists the wallet's other accounts, but for those on separate networks. If the wallet has been on several networks,
// each must be named, or to set a trial aside would also hide the network whose payments are in the opening balances.
func (p *payer) othersThatCount() ([]keyring.Account, error) {
	others, err := p.folder.Others()
	chains := map[string]bool{}
	for _, other := range others {
		chains[other.Chain()] = true
	}
	delete(chains, p.folder.Chain())
	areAllSeparate := p.separateNetwork || len(chains) == 1 && slices.Contains(p.trials, onlyOther)
	return slices.DeleteFunc(others, func(other keyring.Account) bool {
		return other == p.earlier || chains[other.Chain()] && (areAllSeparate || slices.Contains(p.trials, other.Chain()) || slices.Contains(p.trials, shortChain(other)))
	}), err
}

func shortChain(account keyring.Account) string { return account.Chain()[:8] }

// separating returns the flag that sets an account's network aside.
func separating(other keyring.Account) string { return "--separate-network=" + shortChain(other) }
