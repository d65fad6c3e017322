package client

import (
	"cmp"
	"crypto"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// NewWallet returns the wallet of a key: an ed25519.PrivateKey, or any signer of ed25519, such as a
// hardware module's. The wallet calls it from one goroutine at a time. With a nil store it remembers
// only until the process ends, so it refuses a Ref with ErrNoStore, and never stops with a *StoreBehindError.
func (c *Client) NewWallet(signer crypto.Signer, store Store) *Wallet {
	key, err := ledger.AccountOf(signer)
	w := c.newWallet(key, ledger.Policy{}, store)
	w.signers, w.badKey = []crypto.Signer{signer}, err
	return w
}

// NewPolicyWallet is NewWallet for a policy's account in a currency, given at least as many of its keys as it needs. One key
// holds any currency but the first under the policy "one of one". If the keys are on different machines, use NewOrder.
// Each account needs a store of its own.
func (c *Client) NewPolicyWallet(policy ledger.Policy, currency uint8, store Store, signers ...crypto.Signer) *Wallet {
	w := c.newWallet(policy.Address(currency), policy, store)
	w.badKey = policy.Validate()
	unused := slices.Clone(policy.Keys)
	for _, signer := range signers {
		key, err := ledger.AccountOf(signer)
		if i := slices.Index(unused, key); i >= 0 {
			w.signers, unused = append(w.signers, signer), slices.Delete(unused, i, i+1)
		}
		w.badKey = cmp.Or(w.badKey, err)
	}
	if w.badKey == nil && len(w.signers) < policy.Needed {
		w.badKey = fmt.Errorf("the policy needs %d of its keys, and the wallet was given %d", policy.Needed, len(w.signers))
	}
	return w
}

func (w *Wallet) signPayment(p ledger.Payment) (ledger.Transfer, error) {
	chainID := w.client.Genesis().ChainID()
	if w.policy.IsZero() {
		return p.SignWith(chainID, w.signers[0])
	}
	return p.SignAs(chainID, w.key, w.policy, w.signers[:w.policy.Needed]...)
}
