package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// A replacement is a change of keys, with the policies that it leaves no role.
type replacement struct {
	account  account
	master   ledger.Policy // that approves it
	outgoing []ledger.Policy
	staying  []ledger.Key
	// isVague says that no history shows the outgoing spender, so that any key which does not stay may be its.
	isVague bool
}

func (r replacement) drops(key ledger.Key) bool {
	return !slices.Contains(r.staying, key) && (r.isVague || slices.ContainsFunc(r.outgoing, func(p ledger.Policy) bool { return slices.Contains(p.Keys, key) }))
}

// refuseExposed fails if keys that a change replaces would keep some power, which no change of keys can take from them.
func refuseExposed(ctx context.Context, cmd *cobra.Command, c *client.Client, named account, keys client.Keys, order *ledger.KeyOrder) error {
	const patience, advice = time.Minute, "--leave-exposed makes the change all the same, and if a key is stolen, add it at once"
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r, err := newReplacement(ctx, c, named, keys, order)
	var followers, accounts, pockets []string
	if err == nil && (r.isVague || len(r.outgoing) > 0) {
		var settings *ledger.Settings
		if settings, err = c.Settings(ctx); err == nil {
			followers = r.followers(settings)
			accounts, err = r.otherAccounts(ctx, cmd, c)
		}
		if err == nil {
			pockets, err = r.pockets(ctx, c)
		}
	}
	switch exposed := slices.Concat(followers, accounts, pockets); {
	case len(exposed) > 0:
		return fmt.Errorf("nothing was signed, since the keys that are being replaced would still control:\n  %s\n%s", strings.Join(exposed, "\n  "), advice)
	case errors.Is(err, client.ErrNeedsPass): // drafting needs no key
		cmd.PrintErrln("With no pass or key of the account, its pockets and its owner's other currencies cannot be read. The keys that are being replaced keep their powers there.")
	case err != nil:
		return fmt.Errorf("nothing was signed, since what the keys that are being replaced would still control could not be read: %w. %s", err, advice)
	}
	return nil
}

func newReplacement(ctx context.Context, c *client.Client, named account, keys client.Keys, order *ledger.KeyOrder) (replacement, error) {
	change, spender := order.Change(), order.Approver()
	r := replacement{account: named, master: order.Approver()}
	if r.staying = slices.Concat(change.Spender.Keys, change.Master.Keys); change.Master.IsZero() {
		r.staying = append(r.staying, r.master.Keys...)
	}
	if keys.Generation > 0 {
		if spender = named.policy; spender.IsZero() {
			spender = r.master
		}
		isSpender, err := c.IsSpender(ctx, named.address, keys, spender)
		if err != nil {
			return r, err
		} else if !isSpender {
			last := lastRekey(ctx, c, named.address, named.address)
			if r.isVague = last == nil; !r.isVague {
				spender = last.Transfer.Approval().Change().Spender
			}
		}
	}
	for _, policy := range []ledger.Policy{spender, r.master} {
		if slices.ContainsFunc(policy.Keys, func(key ledger.Key) bool { return !slices.Contains(r.staying, key) }) {
			r.outgoing = append(r.outgoing, policy)
		}
	}
	return r, nil
}

// followers names the outgoing keys that the settings of a private network let read everything.
func (r replacement) followers(settings *ledger.Settings) (exposed []string) {
	var doubt string
	if r.isVague {
		doubt = ", if this follower is one of them; no history shows the present spender, so name it with `quillway keys link --spender`, or check by hand"
	}
	for _, key := range settings.Additions().Privacy.Followers {
		if r.drops(key) {
			exposed = append(exposed, fmt.Sprintf("as a follower, the reading of the whole ledger%s. Have the signers approve `quillway settings propose --remove-follower %s`.", doubt, key.Address()))
		}
	}
	return exposed
}

// otherAccounts names those of the owner's, in other currencies, in which an outgoing policy has a role. One that has never been paid
// has nothing to lose yet, and may never have, so it is only told of.
func (r replacement) otherAccounts(ctx context.Context, cmd *cobra.Command, c *client.Client) (exposed []string, _ error) {
	ring, err := keyring.Default()
	if err != nil {
		return nil, err
	}
	settings, err := c.Settings(ctx)
	if err != nil {
		return nil, err
	}
	for number, currency := range settings.Currencies() {
		other, isKnown := r.sameAddressIn(ring, uint8(number))
		if !isKnown || other == r.account.address {
			continue
		}
		keys, err := readKeys(ctx, c, other, []string{r.account.name}, nil)
		if err != nil {
			return exposed, err
		} else if keys.Hidden { // none of the keys here has a role there
			continue
		}
		if hasRole, err := r.hasRoleIn(ctx, c, other, keys); err != nil {
			return exposed, err
		} else if !hasRole {
			continue
		}
		switch state, _, err := readReceiver(ctx, c, r.account.address, other); {
		case err != nil && !errors.Is(err, client.ErrUnknownAccount):
			return exposed, err
		case state.Open:
			exposed = append(exposed, fmt.Sprintf("the account in %s, %s. Change its keys too.", currency.Code, other.Address()))
		default:
			cmd.PrintErrf("The keys that are being replaced keep %s, in %s, which has never been paid. Change its keys before you give it out.\n", other.Address(), currency.Code)
		}
	}
	return exposed, nil
}

// sameAddressIn goes by the policy behind the account's address, or else by its link.
func (r replacement) sameAddressIn(ring keyring.Keyring, currency uint8) (_ ledger.Key, isKnown bool) {
	address := r.account.address
	for _, first := range append([]ledger.Policy{ledger.SoleKey(address), r.master, r.account.policy}, r.outgoing...) {
		if first.IsZero() || !first.IsBehind(address) {
			continue
		} else if currency == 0 && len(first.Keys) == 1 && address.Currency() != 0 {
			return first.Keys[0], true
		}
		return first.Address(currency), currency != address.Currency()
	}
	name, _ := ring.NameOf(address) // with no name there is no link
	if link, _ := ring.Link(name); link != nil {
		return link.In(currency)
	}
	return ledger.Key{}, false
}

func (r replacement) hasRoleIn(ctx context.Context, c *client.Client, other ledger.Key, keys client.Keys) (bool, error) {
	for _, policy := range r.outgoing {
		if isSpender, err := c.IsSpender(ctx, other, keys, policy); isSpender || err != nil {
			return isSpender, err
		} else if isMaster, err := c.IsMaster(ctx, other, keys, policy); isMaster || err != nil {
			return isMaster, err
		}
	}
	return false, nil
}

// pockets names the account's open ones that have a replaced key among their takers.
func (r replacement) pockets(ctx context.Context, c *client.Client) (exposed []string, _ error) {
	pockets, err := c.Pockets(ctx, r.account.address)
	if err != nil && !errors.Is(err, client.ErrUnknownAccount) {
		return nil, err
	}
	for _, p := range pockets {
		if p.Deadline <= p.Height {
			continue
		}
		terms, err := c.PocketTerms(ctx, p.Address)
		if err != nil {
			return exposed, err
		} else if slices.ContainsFunc(terms.Takers.Keys, r.drops) {
			exposed = append(exposed, fmt.Sprintf("as a taker, the pocket %s. Empty it, have it frozen, or let it run out.", reportPocket(p, currenciesOf(ctx, c).shown(p.Address.Currency()))))
		}
	}
	return exposed, nil
}
