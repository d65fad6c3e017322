package keyring

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const linkSuffix = ".link"

// A Link gives a name to accounts whose keys have changed, and so no longer give their addresses. It holds no secret.
type Link struct {
	Accounts []ledger.Key  `json:"accounts"` // at most one in each currency
	Spender  ledger.Policy `json:"spender"`
}

// In returns the link's account in a currency.
func (l Link) In(currency uint8) (account ledger.Key, isLinked bool) {
	if i := slices.IndexFunc(l.Accounts, func(account ledger.Key) bool { return account.Currency() == currency }); i >= 0 {
		return l.Accounts[i], true
	}
	return ledger.Key{}, false
}

func (k Keyring) linkPath(name string) string {
	return filepath.Join(string(k), "keys", name+linkSuffix)
}

// LinkNames lists the links, sorted.
func (k Keyring) LinkNames() ([]string, error) { return k.namesWith(linkSuffix) }

// Link returns the link with a name, or nil.
func (k Keyring) Link(name string) (*Link, error) {
	if !nameForm.MatchString(name) {
		return nil, nil
	}
	text, err := os.ReadFile(k.linkPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	link := new(Link)
	if err := codec.DecodeJSON(text, link); err != nil || len(link.Accounts) == 0 || link.Spender.IsZero() {
		return nil, fmt.Errorf("%s is damaged; remove it, and make it again with `quillway keys link`", k.linkPath(name))
	}
	return link, nil
}

// SaveLink makes a link, or gives one another spender. It never takes the name of a key or a policy, and never gives a name another
// account in a currency, since payments to that name would then go elsewhere.
func (k Keyring) SaveLink(name string, spender ledger.Policy, accounts ...ledger.Key) (Link, error) {
	if !nameForm.MatchString(name) {
		return Link{}, fmt.Errorf("%.80q is not a name, which is up to 32 of A-Z, a-z, 0-9, _ and -", name)
	} else if err := refuseTaken(k.Path(name), k.PolicyPath(name)); err != nil {
		return Link{}, err
	}
	link, err := k.Link(name)
	if err != nil {
		return Link{}, err
	} else if link == nil {
		link = new(Link)
	}
	for _, account := range accounts {
		switch earlier, isLinked := link.In(account.Currency()); {
		case account.IsPocket() || account.Currency() >= ledger.MaxCurrencies:
			return Link{}, fmt.Errorf("%s is no ordinary account, so it has no keys", account.Address())
		case !isLinked:
			link.Accounts = append(link.Accounts, account)
		case earlier != account:
			return Link{}, fmt.Errorf("%s already means %s in that currency; choose another name", name, earlier.Address())
		}
	}
	if link.Spender = spender; len(link.Accounts) == 0 {
		return Link{}, fmt.Errorf("%s is no link yet, so give the address of its account", name)
	}
	return *link, writeJSON(k.linkPath(name), link)
}

// refuseTaken keeps one name from meaning two things.
func refuseTaken(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists already; choose another name: %w", path, fs.ErrExist)
		}
	}
	return nil
}
