package client

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/ledger"
)

// NewWallet returns the wallet of a key: an ed25519.PrivateKey, or any signer of ed25519, such as a
// hardware module's. The wallet calls it from one goroutine at a time. The store may be nil. A BookStore saves
// each new wallet from reading all that the account has sent. Below rule version 4, a wallet with no store refuses a Ref with ErrNoStore.
func (c *Client) NewWallet(signer crypto.Signer, store Store) *Wallet {
	key, err := ledger.AccountOf(signer)
	w := c.newWallet(key, ledger.Policy{}, store)
	w.signers, w.badKey = []crypto.Signer{signer}, err
	return w.readAsOwner()
}

// NewPolicyWallet is NewWallet for a policy's account in a currency, given at least as many of its keys as it needs. One key
// holds any currency but the first under the policy "one of one". If the keys are on different machines, use NewOrder.
// Each account needs a store of its own.
func (c *Client) NewPolicyWallet(policy ledger.Policy, currency uint8, store Store, signers ...crypto.Signer) *Wallet {
	return c.NewAccountWallet(policy.Address(currency), policy, store, signers...)
}

// NewAccountWallet is NewPolicyWallet for an account whose keys may have changed, so that they no longer give its address. The
// policy is the account's spender, such as the ledger.SoleKey of a phone. The store may be the one that the earlier keys used.
func (c *Client) NewAccountWallet(account ledger.Key, policy ledger.Policy, store Store, signers ...crypto.Signer) *Wallet {
	w := c.newWallet(account, policy, store)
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
	return w.readAsOwner()
}

// NewKeylessWallet is NewAccountWallet for a machine that only drafts: see DraftPayout. It can check and reconcile its store, and
// signs nothing. The policy is zero for a plain key.
func (c *Client) NewKeylessWallet(account ledger.Key, policy ledger.Policy, store Store) *Wallet {
	return c.newWallet(account, policy, store)
}

var errKeyless = errors.New("this wallet has no keys")

func (w *Wallet) signPayment(p ledger.Payment) (ledger.Transfer, error) {
	chainID := w.client.Genesis().ChainID()
	if w.signers == nil {
		return nil, errKeyless
	} else if w.policy.IsZero() && p.Generation == 0 {
		return p.SignWith(chainID, w.signers[0])
	}
	policy := w.spender()
	return p.SignAs(chainID, w.key, policy, w.signers[:policy.Needed]...)
}

// signEach makes so many signatures, each for about so many payments, until one fails. Keys that are at hand sign on every core,
// and any others from one goroutine.
func (w *Wallet) signEach(count, paymentsEach int, sign func(i int) error) error {
	const paymentsPerTask = 256
	var signing errgroup.Group
	signing.SetLimit(runtime.GOMAXPROCS(0))
	for _, signer := range w.signers {
		if _, isAtHand := signer.(ed25519.PrivateKey); !isAtHand {
			signing.SetLimit(1)
		}
	}
	var hasFailed atomic.Bool
	for first, each := 0, max(paymentsPerTask/paymentsEach, 1); first < count; first += each {
		signing.Go(func() error {
			for i := first; i < min(first+each, count) && !hasFailed.Load(); i++ {
				if err := sign(i); err != nil {
					hasFailed.Store(true)
					return fmt.Errorf("payment %d: %w", i*paymentsEach+1, err)
				}
			}
			return nil
		})
	}
	return signing.Wait()
}
