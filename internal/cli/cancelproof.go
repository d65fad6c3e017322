package cli

import (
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
	hasFound  bool // any record in scope, ended or not
}

var errNothingOfItsOwn = errors.New("this machine has ordered nothing for it, and it has no account; check --from")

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
	here, err := ring.Accounts(c.Genesis().ChainID())
	earlier, unlisted := ring.Accounts(c.Genesis().Settings.Additions().Earlier.ChainID)
	unread = errors.Join(unread, err, unlisted)
	senders := slices.Concat(here, slices.DeleteFunc(earlier, func(key ledger.Key) bool { return slices.Contains(here, key) }))
	accounts := check.accounts(known, senders, orders)
	for _, sender := range senders {
		if f.all && !slices.ContainsFunc(accounts, func(a account) bool { return a.address == sender }) {
			unread = errors.Join(unread, check.walkSignedFor(ctx, sender, accounts))
		}
	}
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
			check.hasFound = true
			check.walkOrder(ctx, o)
		}
	}
	const maxShown = 10
	if count := len(check.open); count > 0 {
		unread = errors.Join(fmt.Errorf("these are NOT cancelled (%d):\n  %s", count, strings.Join(check.open[:min(count, maxShown)], "\n  ")), unread)
	}
	isUnknown := len(done) > 0 && !slices.ContainsFunc(done, func(d cancellation) bool { return !d.isNeverPaid })
	if unread == nil && isUnknown && !check.hasFound && !slices.ContainsFunc(accounts, func(a account) bool { _, err := c.Account(ctx, a.address); return err == nil }) {
		return fmt.Errorf("no gateway knows %.80s: %w", f.from, errNothingOfItsOwn)
	}
	return unread
}

// accounts returns those that --from may mean, in each currency that the wallet knows, or has any record in.
func (c *lastCheck) accounts(known currencies, senders []ledger.Key, orders []keptOrder) (accounts []account) {
	numbers := map[uint8]bool{0: true}
	for number := range known.known {
		numbers[uint8(number)] = true
	}
	for _, key := range senders {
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
	return accounts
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

// readStore takes no lock.
func (c *lastCheck) readStore(account ledger.Key) (keyring.Account, []client.Record, error) {
	genesis := c.client.Genesis()
	folder := c.ring.Account(genesis.ChainID(), account)
	stored, err := client.ReadFileStore(folder.StorePath())
	if earlier := genesis.Settings.Additions().Earlier.ChainID; errors.Is(err, fs.ErrNotExist) && earlier != (ledger.Hash{}) {
		folder = folder.On(earlier) // which the account's next command carries over
		stored, err = client.ReadFileStore(folder.StorePath())
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return folder, stored, err
}

// walkFiles checks an account's store, and its rows that are not signed yet. It returns the store's records that are in scope.
func (c *lastCheck) walkFiles(ctx context.Context, account ledger.Key) ([]client.Record, error) {
	folder, stored, err := c.readStore(account)
	if err != nil {
		return nil, err
	}
	const advice = "run the same command again"
	signed := withInsteadOf(byRef(stored), c.client)
	records, err := c.inScope(folder, stored, signed)
	if c.walkRecords(ctx, account, records, advice); !c.all {
		return records, err
	}
	s := c.standingOf(account)
	isUnused := func(ref string) bool { return !s.isUsed(ledger.NamedRef(account, ref)) }
	if drafted := folder.Drafted(); !c.hasEnded[account] && folder.Chain() == s.genesis.ChainID().String() && (drafted.Partial || slices.ContainsFunc(drafted.Refs, isUnused)) {
		c.open = append(c.open, fmt.Sprintf("a payout that an earlier release drafted from %s may yet be paid; %s", account.Address(), advice))
	}
	return records, errors.Join(err, c.walkUnsigned(s, folder, signed, advice))
}

// walkSignedFor checks what some accounts' keys have signed in the store of another, such as a link's.
func (c *lastCheck) walkSignedFor(ctx context.Context, sender ledger.Key, accounts []account) error {
	folder, stored, err := c.readStore(sender)
	if err != nil {
		return err
	}
	signed := withInsteadOf(byRef(stored), c.client)
	records, err := c.inScope(folder, stored, signed)
	records = slices.DeleteFunc(records, func(r client.Record) bool {
		record := authorshipOf(r.Transfer)
		return !slices.ContainsFunc(accounts, func(a account) bool { return a.answersFor(record) })
	})
	if len(records) == 0 {
		return err
	}
	advice := fmt.Sprintf("it is from %s, so run this with that account's name as --from", sender.Address())
	if unread := c.readBookOf(ctx, account{address: sender, policy: records[len(records)-1].Transfer.Policy()}); unread != nil {
		advice += fmt.Sprintf(" (it may have ended, but that cannot be read: %v)", unread)
	}
	c.walkRecords(ctx, sender, records, advice)
	return errors.Join(err, c.walkUnsigned(c.standingOf(sender), folder, signed, advice))
}

// readBookOf is for an account that has a store, and that the closing code has not opened.
func (c *lastCheck) readBookOf(ctx context.Context, a account) error {
	p, err := (&payerFlags{onlyDrafts: true}).openPayer(ctx, c.client, source{account: a})
	if err != nil {
		return err
	}
	defer p.store.Close()
	if _, err = p.readBook(ctx); err != nil {
		_, _ = p.keptBook(ctx) // what it had proven before still holds
	}
	c.standings[a.address] = p.standing()
	return err
}

func (c *lastCheck) walkRecords(ctx context.Context, account ledger.Key, records []client.Record, advice string) {
	isTold := map[string]bool{}
	for _, r := range records {
		c.hasFound = true
		if t := r.Transfer; c.isOpen(ctx, account, func(s *standing) bool { return s.mayPay(r) }) && !isTold[paymentOf(t)] {
			isTold[paymentOf(t)] = true
			c.open = append(c.open, fmt.Sprintf("the transfer %s (%s, to %s) is still possible; %s", t.ID(c.client.Genesis().ChainID()), t.Kind(), t.To().Address(), advice))
		}
	}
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
func (c *lastCheck) walkUnsigned(s *standing, folder keyring.Account, signed map[string]ledger.Transfer, advice string) error {
	planned, err := readPlanned(folder)
	own := waitingAmong(folder, planned)
	isUnused := func(ref string) bool { return !s.isUsed(ledger.NamedRef(s.account, ref)) }
	refs := slices.DeleteFunc(slices.Sorted(maps.Keys(own)), func(ref string) bool { return signed[ref] != nil || !isUnused(ref) })
	if maps.Copy(own, signed); s.book != nil {
		_, stranded := displacedAmong(s.book, own)
		refs = append(refs, slices.DeleteFunc(withoutPaid(s.book, own, stranded), func(ref string) bool { return nextNumberFor(s.book, ref, own[ref]) == "" })...)
	}
	for _, ref := range refs {
		c.open = append(c.open, fmt.Sprintf("the row or refund %.160q may yet be signed; %s", ref, advice))
	}
	return err
}
