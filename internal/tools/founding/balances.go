package founding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/internal/tools/closing"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// shortestRowBytes is an address, a separator, a digit and the line's end.
const shortestRowBytes = 64

// A Stage is a part of the work that takes minutes for a country's accounts.
type Stage string

// The stages, in order.
const (
	Reading Stage = "reading the balances"
	Writing Stage = "writing " + BalancesFile
)

// Progress is told what share of a stage is done.
type Progress func(stage Stage, share float64)

// Balances names a CSV of opening balances, in rows of address, amount and perhaps state, in any form that package sheet reads.
type Balances struct {
	CSV      string
	Unit     sheet.Unit
	Totals   []string // what the founder expects each currency's rows to add up to; may be empty
	Progress Progress // may be nil
	// IsFounded says that the rows will be compared with the root in a genesis, so no note can hide one.
	IsFounded bool
	// IsPrivacyChosen says that the founder has named the network private or open, and so does not count on the file for that.
	IsPrivacyChosen bool
}

// convert reads the CSV, and replaces the balances file at out if accept agrees to the opening, and to the
// currencies with the supplies that the rows add up to.
func (b Balances) convert(ctx context.Context, genesis *ledger.Genesis, out string, accept func(*table, ledger.Opening, ledger.Currencies) error) error {
	settings := &genesis.Settings
	var expectedRows uint64
	if info, err := os.Stat(b.CSV); err == nil {
		expectedRows = uint64(info.Size()) / shortestRowBytes
	}
	builder, err := accounts.NewBuilder(expectedRows)
	if err != nil {
		return err
	}
	defer builder.Close()
	builder.OneCurrency = !settings.Has(ledger.Money)
	if builder.Secret, err = b.secretFor(genesis, out); err != nil {
		return err
	}
	return WriteAsPrivateAs(genesis, out, func(w io.Writer) error {
		t := &table{open: builder.Open, expect: builder.Expect}
		if err := b.readOpening(ctx, genesis, t); err != nil {
			return err
		}
		var written int64
		opening, err := builder.Finish(writerFunc(func(piece []byte) (int, error) {
			n, err := w.Write(piece)
			written += int64(n)
			b.report(Writing, written, int64(t.rows)*ledger.AccountBytes)
			return n, cmp.Or(err, ctx.Err())
		}))
		if err != nil {
			return err
		}
		currencies := settings.Currencies()
		for number := range currencies {
			currencies[number].Supply = builder.Supply(uint8(number))
		}
		return accept(t, opening, currencies)
	})
}

// readOpening follows the rows with an empty account for each issuer that has no row, of a further currency that has money. No
// proof can show that an account is absent, so nothing else could prove how much of that money circulates.
func (b Balances) readOpening(ctx context.Context, genesis *ledger.Genesis, t *table) error {
	currencies, open := genesis.Settings.Currencies(), t.open
	hasMoney, hasIssuer := make([]bool, len(currencies)), make([]bool, len(currencies))
	t.open = func(key ledger.Key, account ledger.Account) error {
		if number := int(key.Currency()); 0 < number && number < len(currencies) {
			hasMoney[number] = hasMoney[number] || account.Balance > 0
			hasIssuer[number] = hasIssuer[number] || key == currencies[number].Issuer
		}
		return open(key, account)
	}
	if err := b.readInto(ctx, &genesis.Settings, t); err != nil {
		return err
	}
	if b.IsFounded && genesis.Opening.Accounts <= t.rows { // a genesis need not have these accounts
		return nil
	}
	for number, c := range currencies {
		if hasMoney[number] && !hasIssuer[number] && c.Issuer != (ledger.Key{}) {
			if err := open(c.Issuer, ledger.Account{}); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadFounded calls open with each account of a genesis that was made from these rows.
func (b Balances) ReadFounded(ctx context.Context, genesis *ledger.Genesis, open func(ledger.Key, ledger.Account) error) error {
	b.IsFounded = true
	return b.readOpening(ctx, genesis, &table{open: open})
}

func (b Balances) readInto(ctx context.Context, settings *ledger.Settings, t *table) error {
	t.account, t.isFounded = b.accountsUnder(settings), b.IsFounded
	t.needsOpening = needsOpening(settings)
	t.mayFreeze = slices.ContainsFunc(settings.Currencies(), func(c ledger.Currency) bool { return c.Freezer != ledger.Key{} })
	file, err := os.Open(b.CSV)
	if err != nil {
		return fmt.Errorf("%w; name a CSV of address,amount with --balances", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	t.isPipe = !info.Mode().IsRegular()
	if err := t.read(ctx, file, func(offset int64) { b.report(Reading, offset, info.Size()) }); err != nil {
		return fmt.Errorf("%s:\n%w", b.CSV, err)
	}
	return nil
}

// needsOpening reports of an address whether its first payment would be refused, or would leave it frozen, if it were not open.
func needsOpening(settings *ledger.Settings) func(ledger.Key) bool {
	currencies, openers := settings.Currencies(), settings.Openers()
	return func(key ledger.Key) bool {
		c := currencies.Of(key.Currency())
		return c.BornFrozen(key) || len(openers.Of(key.Currency())) > 0 && !openers.Opens(c, ledger.Pay, ledger.Key{}, key)
	}
}

// accountsUnder reads each amount in the currency of its address.
func (b Balances) accountsUnder(settings *ledger.Settings) accountReader {
	currencies := settings.Currencies()
	return func(key ledger.Key, amount, state string) (ledger.Account, error) {
		account, err := closing.ParseState(key, state)
		number := key.Currency()
		switch {
		case err != nil:
			return account, err
		case !settings.Has(ledger.Money):
			number = 0
		case key.IsKeyRecord() && account.Nonce > 0 && (strings.Trim(amount, "0.,") != "" || account != ledger.Account{Nonce: account.Nonce}):
			return account, errors.New("the row is a record of some account's keys, which holds no money and has no other state; leave it as it was written")
		case key.IsKeyRecord() && account.Nonce > 0:
			return account, nil
		case key.IsPocket():
			return account, errors.New("the address is a pocket's, which only a hold can fill; give the money to its home")
		case int(number) >= len(currencies):
			return account, fmt.Errorf("the address is in currency %d, which the genesis does not list; give a --currency for each", number)
		}
		if freezer := currencies[number].Freezer; account.Frozen && (freezer == ledger.Key{} || freezer == key) {
			return account, errors.New("nobody could release this frozen account; name another account as its currency's freezer=, or delete the row's third cell to release it now")
		}
		account.Balance, err = sheet.Amount(amount, currencies[number], b.Unit)
		account.Opened = account.Opened && account.Balance == 0
		return account, err
	}
}

// report says nothing of a pipe, whose size is unknown.
func (b Balances) report(stage Stage, doneBytes, totalBytes int64) {
	if b.Progress != nil && totalBytes > 0 {
		b.Progress(stage, min(float64(doneBytes)/float64(totalBytes), 1))
	}
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

// WriteWhole makes a public file that appears complete, or not at all.
func WriteWhole(path string, write func(io.Writer) error) error {
	return writeWhole(path, publicMode, write)
}

// WriteAsPrivateAs is WriteWhole for a file with accounts or payments, which strangers may read only if the network is open.
func WriteAsPrivateAs(genesis *ledger.Genesis, path string, write func(io.Writer) error) error {
	if genesis.Settings.Private() {
		return writeWhole(path, 0o640, write)
	}
	return WriteWhole(path, write)
}

const publicMode os.FileMode = 0o644

func writeWhole(path string, mode os.FileMode, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".unfinished-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(vfs.Default, filepath.Dir(path)), durable.SyncParents(vfs.Default, filepath.Dir(path)))
}
