package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// A cancellation succeeds only if it passes this check, which closes nothing. It reads the wallet's records afresh, and takes from the
// closing code only proofs. So what that code has missed, or cannot end, makes the command fail.

// A lastCheck gathers what may still take effect.
type lastCheck struct {
	*cancelFlags
	client    *client.Client
	ring      keyring.Keyring
	id        string // of the transfer or order to cancel, if one was given
	standings map[ledger.Key]*standing
	proofs    map[ledger.Key]error // of the accounts that the check has asked for
	hasEnded  map[ledger.Key]bool  // the orders of which an earlier release noted only the rows
	open      []string
}

// proveEnded returns nil only if all that the wallet has ordered within the command's scope is proven to be decided, or dead.
func (f *cancelFlags) proveEnded(ctx context.Context, c *client.Client, known currencies, done []cancellation, id string) error {
	ring, err := keyring.Default()
	if err != nil {
		return err
	}
	check := &lastCheck{cancelFlags: f, client: c, ring: ring, id: id, standings: map[ledger.Key]*standing{}, proofs: map[ledger.Key]error{}, hasEnded: map[ledger.Key]bool{}}
	for _, d := range done {
		check.standings[d.address], check.hasEnded[d.address] = d.proven, d.hasEndedUnnoted
	}
	orders, unread := readKept(c.Genesis().ChainID())
	accounts, err := check.accounts(known, orders)
	unread = errors.Join(unread, err)
	isAsked := make([]bool, len(orders))
	for _, account := range accounts {
		records, err := check.walkFiles(ctx, account.address)
		unread = errors.Join(unread, err)
		for i, o := range orders {
			isAsked[i] = isAsked[i] || check.covers(ctx, account, records, o)
		}
	}
	for i, o := range orders {
		if isAsked[i] || o.ID.String() == id {
			check.walkOrder(ctx, o)
		}
	}
	const maxShown = 10
	if count := len(check.open); count > 0 {
		unread = errors.Join(fmt.Errorf("these are NOT cancelled (%d):\n  %s", count, strings.Join(check.open[:min(count, maxShown)], "\n  ")), unread)
	}
	return unread
}

// accounts returns those that --from may mean, in each currency in which the wallet has any record.
func (c *lastCheck) accounts(known currencies, orders []keptOrder) (accounts []account, _ error) {
	genesis := c.client.Genesis()
	here, err := c.ring.Accounts(genesis.ChainID())
	earlier, unread := c.ring.Accounts(genesis.Settings.Additions().Earlier.ChainID)
	numbers := map[uint8]bool{0: true}
	for _, key := range slices.Concat(here, earlier) {
		numbers[key.Currency()] = true
	}
	for _, o := range orders {
		numbers[o.from.Currency()] = true
		for _, leg := range o.transfers {
			numbers[leg.Currency()] = true
		}
	}
	for _, number := range slices.Sorted(maps.Keys(numbers)) {
		found, err := resolveAccount(c.from, number, known.named)
		if err == nil && !slices.ContainsFunc(accounts, func(a account) bool { return a.address == found.address }) { // a link may lack one
			accounts = append(accounts, found)
		}
	}
	return accounts, errors.Join(err, unread)
}

func (c *lastCheck) standingOf(account ledger.Key) *standing {
	if c.standings[account] == nil {
		c.standings[account] = newStanding(c.client.Genesis(), account, nil, keyring.Roster{})
	}
	return c.standings[account]
}

// isOpen puts a question to what is proven of an account. It asks a gateway only if that leaves it open, and only once.
func (c *lastCheck) isOpen(ctx context.Context, account ledger.Key, mayTakeEffect func(*standing) bool) bool {
	s := c.standingOf(account)
	if _, isAsked := c.proofs[account]; !isAsked && mayTakeEffect(s) {
		proven, err := c.client.Account(ctx, account)
		if c.proofs[account] = err; err == nil {
			s.takeAccount(proven)
		}
	}
	return mayTakeEffect(s)
}

// walkFiles checks an account's store, and its rows that are not signed yet. It returns the store's records that are in scope.
func (c *lastCheck) walkFiles(ctx context.Context, account ledger.Key) ([]client.Record, error) {
	genesis := c.client.Genesis()
	folder := c.ring.Account(genesis.ChainID(), account)
	stored, err := client.ReadFileStore(folder.StorePath())
	if earlier := genesis.Settings.Additions().Earlier.ChainID; errors.Is(err, fs.ErrNotExist) && earlier != (ledger.Hash{}) {
		folder = folder.On(earlier) // which the account's next command carries over
		stored, err = client.ReadFileStore(folder.StorePath())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	signed := withInsteadOf(byRef(stored), c.client)
	records, err := c.inScope(folder, stored, signed)
	isTold := map[string]bool{}
	for _, r := range records {
		if t := r.Transfer; c.isOpen(ctx, account, func(s *standing) bool { return s.mayPay(r) }) && !isTold[paymentOf(t)] {
			isTold[paymentOf(t)] = true
			c.open = append(c.open, fmt.Sprintf("the transfer %s (%s, to %s) is still possible; run the same command again", t.ID(genesis.ChainID()), t.Kind(), t.To().Address()))
		}
	}
	if c.all {
		err = errors.Join(err, c.walkUnsigned(c.standingOf(account), folder, signed))
	}
	return records, err
}

func (c *lastCheck) inScope(folder keyring.Account, stored []client.Record, signed map[string]ledger.Transfer) (_ []client.Record, err error) {
	transfers, isAsked := make([]ledger.Transfer, len(stored)), map[string]bool{}
	for i, r := range stored {
		if transfers[i] = r.Transfer; c.id != "" && r.Transfer.ID(c.client.Genesis().ChainID()).String() == c.id {
			isAsked[paymentOf(r.Transfer)] = true
		}
	}
	var named namedOrders
	if c.ref != "" {
		named, err = readNamed(folder, c.ref, signed)
	}
	return slices.DeleteFunc(withTexts(transfers, signed), func(r client.Record) bool {
		return !c.all && !isAsked[paymentOf(r.Transfer)] && named.signed[r.Ref] == nil && (c.ref == "" || r.Ref != c.ref)
	}), err
}

// walkUnsigned checks what a command would sign if it were run again. A name that is closed stops that by itself.
func (c *lastCheck) walkUnsigned(s *standing, folder keyring.Account, signed map[string]ledger.Transfer) error {
	planned, err := readPlanned(folder)
	own := waitingAmong(folder, planned)
	isUnused := func(ref string) bool { return !s.isUsed(ledger.NamedRef(s.account, ref)) }
	refs := slices.DeleteFunc(slices.Sorted(maps.Keys(own)), func(ref string) bool { return signed[ref] != nil || !isUnused(ref) })
	if maps.Copy(own, signed); s.book != nil {
		_, stranded := displacedAmong(s.book, own)
		refs = append(refs, slices.DeleteFunc(withoutPaid(s.book, own, stranded), func(ref string) bool { return nextNumberFor(s.book, ref, own[ref]) == "" })...)
	}
	for _, ref := range refs {
		c.open = append(c.open, fmt.Sprintf("the row or refund %.160q may yet be signed; run the same command again", ref))
	}
	if drafted := folder.Drafted(); !c.hasEnded[s.account] && folder.Chain() == s.genesis.ChainID().String() && (drafted.Partial || slices.ContainsFunc(drafted.Refs, isUnused)) {
		c.open = append(c.open, fmt.Sprintf("a payout that an earlier release drafted from %s may yet be paid; run the same command again", s.account.Address()))
	}
	return err
}

// covers reports whether the command asks an account to end an order. It takes the account's records that are in scope.
func (c *lastCheck) covers(ctx context.Context, a account, records []client.Record, o keptOrder) bool {
	switch {
	case c.id != "": // the close of a change's transfer does not end the approval in it
		return slices.ContainsFunc(records, func(r client.Record) bool { return o.changesKeysAs(r.Transfer) })
	case c.ref != "": // only the machine that drafted a payout knows its name
		isSingle := len(records) > 0 && !slices.ContainsFunc(records, func(r client.Record) bool { return r.Ref != c.ref })
		return o.from == a.address && o.kind == ledger.Bulk && (o.Payout == c.ref || o.Payout == "" && !isSingle)
	}
	policy := a.policy
	if policy.IsZero() {
		policy = ledger.SoleKey(a.address)
	}
	// A policy's own orders are not those of another that has some of the same keys.
	isAmong := func(keys []ledger.Key) bool { return len(policy.Keys) == 1 && slices.Contains(keys, policy.Keys[0]) }
	signsFor := func(currency uint8, signers ledger.Policy) bool {
		return currency == a.address.Currency() && (isAmong(signers.Keys) || signers.Address(0) == policy.Address(0))
	}
	switch {
	case o.from == a.address, o.from.Currency() == a.address.Currency() && (slices.Contains(o.Keys, a.address) || isAmong(o.Keys)):
		return true
	case o.kind.MayHaveRef():
		return false
	case o.transfers != nil:
		return slices.ContainsFunc(o.transfers, func(leg ledger.Transfer) bool { return signsFor(leg.Currency(), leg.Policy()) })
	case o.from.IsPocket(): // the note of an earlier release does not say who signs
		terms, err := c.client.PocketTerms(ctx, o.from)
		return err != nil || signsFor(o.from.Currency(), terms.Takers)
	}
	settings, err := c.client.Settings(ctx)
	return o.kind == ledger.Seize && (err != nil || settings.Currencies().Of(o.from.Currency()).SeizesAs() == a.address)
}

func (c *lastCheck) walkOrder(ctx context.Context, o keptOrder) {
	if o.generation > 0 {
		for _, s := range c.standings {
			if s.book != nil && s.book.generations[o.from] >= o.generation {
				return
			}
		}
		if keys, err := c.client.Keys(ctx, o.from); err != nil || keys.Generation < o.generation {
			c.note(fmt.Sprintf("change %d of the keys of %s can be sent by anyone who has its approval. Only another change ends it: "+
				"run `quillway rekey --again` with the present keys. If it is not yours to end, remove %s", o.generation, o.from.Address(), o.path), err)
		}
		return
	}
	if len(o.transfers) > 0 {
		for _, s := range c.standings { // any account's proof gives the date, so old takes cost no request each
			if s.hasExpired(o.transfers[0]) {
				return
			}
		}
		c.client.KnowPocket(o.transfers[0].Pocket())
	}
	if c.isOpen(ctx, o.from, func(s *standing) bool { return s.mayConfirm(o) }) {
		c.note(describeOpenOrder(o, c.standingOf(o.from)), c.proofs[o.from])
	}
}

// note takes the failure, if there was one, to read what could have ended it.
func (c *lastCheck) note(text string, unread error) {
	if unread != nil {
		text += fmt.Sprintf(" (it may have ended, but that cannot be read: %v)", unread)
	}
	c.open = append(c.open, text)
}

func describeOpenOrder(o keptOrder, s *standing) string {
	expiry := ""
	if o.transfers != nil {
		expiry = "It expires " + describeExpiry(o.transfers[0])
	}
	expiry = cmp.Or(expiry, "Once it has expired, remove "+o.path)
	switch {
	case o.nonce < s.nonce && o.kind == ledger.Bulk:
		return fmt.Sprintf("the order %s has begun, or may have. To close its other rows, run `quillway cancel %[1]s` on the machine that drafted it. %s", o.ID, expiry)
	case o.from.IsPocket():
		return fmt.Sprintf("the order %s can take from the pocket %s. To end it, have the takers submit another, such as that of `quillway pocket cancel`. %s", o.ID, o.from.Address(), expiry)
	}
	return fmt.Sprintf("the order %s (%s) can be confirmed until another transfer from %s has its nonce, %d. %s", o.ID, o.kind, o.from.Address(), o.nonce, expiry)
}
