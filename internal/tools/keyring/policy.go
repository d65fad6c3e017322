package keyring

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

const policySuffix = ".policy"

// ErrNotLinked says that a name is a link's, which has no address in the currency that was asked for.
var ErrNotLinked = errors.New("no account in currency")

// PolicyPath returns the file of a policy, given its name or its path. It is empty for a name that can only be a key's.
func (k Keyring) PolicyPath(name string) string {
	switch {
	case nameForm.MatchString(name):
		return filepath.Join(string(k), "keys", name+policySuffix)
	case strings.HasSuffix(name, policySuffix):
		return name
	}
	return ""
}

// PolicyNames lists the policies, sorted.
func (k Keyring) PolicyNames() ([]string, error) { return k.namesWith(policySuffix) }

// CreatePolicy saves a policy. It never replaces one, and never takes a key's name.
func (k Keyring) CreatePolicy(name string, policy ledger.Policy) error {
	if k.PolicyPath(name) == "" {
		return fmt.Errorf("%.80q is neither a plain name nor a path that ends in %s", name, policySuffix)
	}
	if err := refuseTaken(k.Path(name), k.PolicyPath(name), k.linkPath(name)); err != nil {
		return err
	}
	return durable.CreateSecret(k.PolicyPath(name), fmt.Appendf(nil, "%s\n", policy))
}

// Policy returns a policy by its name, its path or its hex. It is zero if the text names none.
func (k Keyring) Policy(name string) (policy ledger.Policy, err error) {
	if policy.UnmarshalText([]byte(name)) == nil {
		return policy, nil
	}
	text, err := os.ReadFile(k.PolicyPath(name))
	if errors.Is(err, fs.ErrNotExist) && !strings.HasSuffix(name, policySuffix) {
		return ledger.Policy{}, nil
	} else if err != nil {
		return ledger.Policy{}, err
	}
	if err := policy.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return ledger.Policy{}, fmt.Errorf("%s: %w", k.PolicyPath(name), err)
	}
	return policy, nil
}

// Resolve returns the account that a person means by an address, a link, a policy or a key, and the account's policy if it has
// one that is known. A policy or a key has an account in each currency. An address is only ever itself, since
// nothing says that its owner would look for money anywhere else.
func (k Keyring) Resolve(text string, currency uint8) (account ledger.Key, policy ledger.Policy, err error) {
	account, notAddress := ledger.ParseAddress(text)
	if notAddress == nil {
		return account, policy, nil
	}
	if link, err := k.Link(text); err != nil {
		return account, policy, err
	} else if link != nil {
		account, isLinked := link.In(currency)
		if !isLinked {
			return account, policy, fmt.Errorf("%s has %w %d; name its currency as in %[1]s@%[4]d, or add the address with `quillway keys link`", text, ErrNotLinked, currency, link.Accounts[0].Currency())
		}
		return account, link.Spender, nil
	}
	if policy, err = k.Policy(text); err != nil || !policy.IsZero() {
		return policy.Address(currency), policy, err
	}
	account, err = k.Address(text)
	if errors.Is(err, fs.ErrNotExist) && !nameForm.MatchString(text) {
		err = notAddress
	}
	if err != nil || currency == 0 {
		return account, policy, err
	}
	policy, err = ledger.NewPolicy(1, account)
	return policy.Address(currency), policy, err
}

// PolicyOf returns a policy, a link's spender, or the policy under which one key signs alone. That key may be given by its address.
func (k Keyring) PolicyOf(text string) (ledger.Policy, error) {
	if link, err := k.Link(text); link != nil {
		return link.Spender, nil
	} else if err != nil {
		return ledger.Policy{}, err
	}
	key, policy, err := k.Resolve(text, 0)
	if err != nil || !policy.IsZero() {
		return policy, err
	}
	return ledger.NewPolicy(1, key)
}

// OwnNames lists the policies, and then the keys.
func (k Keyring) OwnNames() ([]string, error) {
	policies, err := k.PolicyNames()
	keys, keysErr := k.Names()
	return slices.Concat(policies, keys), errors.Join(err, keysErr)
}

// NameOf finds the link, or else the policy or the key, that has this account. It is empty if none has.
func (k Keyring) NameOf(account ledger.Key) (string, error) {
	links, err := k.LinkNames()
	others, keysErr := k.OwnNames()
	for _, name := range slices.Concat(links, others) {
		if address, _, err := k.Resolve(name, account.Currency()); err == nil && address == account {
			return name, nil
		}
	}
	return "", errors.Join(err, keysErr)
}

// Signers loads up to so many of the wanted keys. It looks among those named, and if none is, in the whole keyring.
// It opens no key that is not wanted.
func (k Keyring) Signers(names []string, wanted []ledger.Key, most int) (signers []crypto.Signer, err error) {
	if len(names) == 0 {
		if names, err = k.Names(); err != nil {
			return nil, err
		}
	}
	wanted = slices.Clone(wanted)
	for _, name := range names {
		if len(signers) == most {
			break
		}
		key, err := k.Address(name)
		if err != nil {
			return nil, err
		}
		if i := slices.Index(wanted, key); i >= 0 {
			private, err := k.Load(name)
			if err != nil {
				return nil, err
			}
			signers, wanted = append(signers, private), slices.Delete(wanted, i, i+1)
		}
	}
	return signers, nil
}
