package founding

import (
	"errors"
	"fmt"
	"os"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/ledger"
)

// KeyIn returns the key in any node's descriptor, and reports whether the file is one.
func KeyIn(path string) (ledger.Key, bool) {
	data, _ := os.ReadFile(path)                                         // what cannot be read is no descriptor
	if gateway, _ := parseGateway(data); gateway.Key != (ledger.Key{}) { // a follower need not be dialable
		return gateway.Key, true
	}
	d, err := parseDescriptor(data)
	return d.Key, err == nil
}

// secretFor returns the secret with which a genesis's accounts are hashed. The founder of a private network draws it, and the
// others take it from the founder's balances file.
func (b Balances) secretFor(genesis *ledger.Genesis, balancesFile string) (accounts.Secret, error) {
	if !genesis.Settings.Private() {
		return accounts.Secret{}, nil
	} else if !b.IsFounded {
		return accounts.NewSecret(), nil
	}
	secret, err := SecretIn(balancesFile, genesis)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("the network is private, so its accounts are hashed with a secret that only the founder's %s has; put that beside the genesis", BalancesFile)
	}
	return secret, err
}

// SecretIn reads the secret in a private network's balances file.
func SecretIn(balancesFile string, genesis *ledger.Genesis) (accounts.Secret, error) {
	file, err := os.Open(balancesFile)
	if err != nil {
		return accounts.Secret{}, err
	}
	defer file.Close()
	secret, err := accounts.SecretOf(file, genesis.Opening.Root)
	if err != nil {
		return secret, fmt.Errorf("%s is not of this genesis: %w", balancesFile, err)
	}
	return secret, nil
}
