// Package closing owns the file of a chain's last balances, from which a new network is founded.
//
// Every unit of every currency is in some row, and a frozen account stays frozen. Where the ledger pays each ref once,
// an account also keeps its nonce and fence, so that no wallet takes it for one that has paid nothing. It keeps its
// present keys too, by a row for each record of them. Notes at the top give each currency's
// total, so that a copy which has lost rows can be refused, and the settings that the new network keeps. The package knows neither nodes nor gateways, since the
// accounts may come from a node's disk or from the audit's replay.
package closing

import (
	"bufio"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// Accounts is the list of accounts after some block.
type Accounts interface {
	Len() uint64
	At(position uint64) (ledger.Key, ledger.Account)
}

// Books are a chain's accounts after its last block, with the signers and settings that the block leaves in force.
type Books struct {
	Genesis  *ledger.Genesis
	Signers  *ledger.SignerSet
	Settings *ledger.Settings
	Height   uint64
	Accounts Accounts
}

type row struct {
	key    ledger.Key
	amount uint64
	state  string
	past   Past
	opened bool
}

// Write writes the file. It writes nothing unless each currency's rows add up to its supply.
func (b Books) Write(out io.Writer) error {
	currencies := b.Settings.CurrenciesOn(b.Genesis.Opening)
	rows, totals := b.rows(len(currencies)), make([]total, len(currencies))
	earlier := Earlier{EarlierChain: ledger.EarlierChain{ChainID: b.Genesis.ChainID(), Height: b.Height}}
	for r := range rows {
		if earlier.Add(r.past); !r.key.IsKeyRecord() {
			totals[r.key.Currency()].add(r)
		}
	}
	for number, c := range currencies {
		if totals[number].all != c.Supply {
			return fmt.Errorf("the accounts after block %d add up to %s, but the supply is %s", b.Height, c.Format(totals[number].all), c.Format(c.Supply))
		}
	}
	w := bufio.NewWriter(out) // it keeps the first error
	_, _ = fmt.Fprintf(w, "# After block %d.\n", b.Height)
	_, _ = w.WriteString(earlier.note())
	for number, c := range currencies {
		_, _ = w.WriteString(totals[number].notes(number, c))
	}
	_, _ = w.WriteString(noteOfPockets(b.admittedPockets()))
	_, _ = w.WriteString(noteOfSettings(b.keptSettings()))
	_, _ = w.WriteString(header)
	for pocket := range b.admittedPockets() {
		_, _ = w.WriteString(PocketMark + pocket.Address() + "\n")
	}
	// Frozen accounts come first. One may be empty, and no total would show that a cut had taken it off the end.
	for r := range rows {
		if r.state != "" {
			r.write(w, currencies)
		}
	}
	for r := range rows {
		if r.state == "" {
			r.write(w, currencies)
		}
	}
	return w.Flush()
}

func (r row) write(w *bufio.Writer, currencies ledger.Currencies) {
	_, _ = fmt.Fprintf(w, "%s,%s", r.key.Address(), currencies.Of(r.key.Currency()).Format(r.amount))
	cell := r.state + r.past.words()
	if r.opened {
		cell += openedWord
	}
	if cell = strings.TrimSpace(cell); cell != "" {
		_, _ = w.WriteString("," + cell)
	}
	_ = w.WriteByte('\n')
}

// rows yields the accounts that a genesis with so many currencies can open. It cannot open a pocket, so a pocket's money
// joins its home's. But that would release a frozen pocket, which gets a row of its own for the founders to decide on.
func (b Books) rows(currencies int) iter.Seq[row] {
	gains, homes := b.moves()
	return func(yield func(row) bool) {
		feesListed := false
		for position := range b.Accounts.Len() {
			key, account := b.Accounts.At(position)
			r := row{key: key, amount: account.Balance + gains[key], state: stateOf(account)}
			if !key.IsPocket() {
				r.past, r.opened = PastOf(key, account), account.Opened
			}
			feesListed = feesListed || key == ledger.NetworkAccount
			switch {
			case b.isStray(key):
				continue
			case key.IsPocket() && account.Frozen && account.Balance > 0:
				r.state = frozenPocket + homes[key].Address()
			case r.past.Keys.Records > 0:
			case key.IsPocket(), int(key.Currency()) >= currencies:
				continue
			}
			if !yield(r) {
				return
			}
		}
		// No hand-made file has this row. So a private network's is still known by it, and founds no open one, if its notes are lost.
		if strays := gains[ledger.NetworkAccount]; !feesListed && (strays > 0 || b.Settings.Private()) {
			yield(row{key: ledger.NetworkAccount, amount: strays})
		}
	}
}

// admittedPockets yields those that only an opener can open again.
func (b Books) admittedPockets() iter.Seq[ledger.Key] {
	openers := b.Settings.Openers()
	return func(yield func(ledger.Key) bool) {
		for position := uint64(0); len(openers) > 0 && position < b.Accounts.Len(); position++ {
			key, account := b.Accounts.At(position)
			if key.IsPocket() && !account.Frozen && len(openers.Of(key.Currency())) > 0 && !yield(key) {
				return
			}
		}
	}
}

// isStray reports whether the first rules let money be paid to an address from which nobody can spend it. That money
// joins the fees, as at a switch to later rules.
func (b Books) isStray(key ledger.Key) bool {
	return !b.Settings.Has(ledger.Money) && key.IsSwept()
}

// moves returns what each account gains from those that get no row, and the home of each pocket that holds money.
func (b Books) moves() (gains map[ledger.Key]uint64, homes map[ledger.Key]ledger.Key) {
	gains, homes = map[ledger.Key]uint64{}, map[ledger.Key]ledger.Key{}
	pockets := map[ledger.Key]uint64{} // their positions, by their home records
	for position := range b.Accounts.Len() {
		if key, account := b.Accounts.At(position); b.isStray(key) {
			gains[ledger.NetworkAccount] += account.Balance
		} else if key.IsPocket() && account.Balance > 0 {
			pockets[ledger.HomeRecordOf(key)] = position
		}
	}
	for position := range b.Accounts.Len() {
		key, record := b.Accounts.At(position)
		if at, found := pockets[key]; found {
			pocket, held := b.Accounts.At(at)
			if homes[pocket], _ = b.Accounts.At(record.Nonce - 1); !held.Frozen {
				gains[homes[pocket]] += held.Balance
			}
		}
	}
	return gains, homes
}
