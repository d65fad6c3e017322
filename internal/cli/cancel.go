package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

type cancelFlags struct {
	networkFlags
	payerFlags
	all, separateRefs bool
	ref               string
	trials            trials
}

func newCancelCommand() *cobra.Command {
	var f cancelFlags
	command := &cobra.Command{
		Use:   "cancel (ID | --ref NAME | --all)",
		Short: "Try to stop a pending transfer, or all of an account's",
		Long: `Race a pending payment with a close of its ref, and say which won. It succeeds only
if all that it is asked for is proven rejected. A close costs the least fee, and the ref
is then never paid, from any machine. It looks at the key's accounts in all currencies,
unless --from names one.

--all cancels all that this machine has ordered and that is still pending: payments, rows
of payouts, freezes, and orders for co-signers that it has drafted, signed or submitted.
No close ends a take, a seizure or the approval of a change of keys. While one of those
can take effect, the command names it, says how to end it, and exits with 2.

--ref takes a payment's ref, the name of a payout or a refund, or a link's memo. It
cancels what this machine has ordered under that name, and closes the name, so that no
machine then signs anything more under it. Run it on the machine that pays, since no
other knows what that one has signed.

Below rule version 4 the rival is a payment of 1 to yourself under the same nonce. Those
are confirmed in order, so if earlier transfers are pending it names them and stops.`,
		Example: "  quillway cancel 9f2c... --from shop\n  quillway cancel --ref order-1042 --from shop\n  quillway cancel --all --from shop",
		Args: func(_ *cobra.Command, args []string) error {
			if ways := slices.DeleteFunc([]bool{f.all, f.ref != "", len(args) == 1}, func(is bool) bool { return !is }); len(ways) != 1 || len(args) > 1 {
				return errors.New("give a transfer's id, or else --ref or --all; see `quillway cancel --help`")
			}
			return nil
		},
		RunE: f.run(f.cancel),
	}
	f.bind(command, time.Minute)
	f.bindPayer(command, defaultKey, fromUsage)
	command.Flags().BoolVar(&f.all, "all", false, "cancel all that this machine has signed or ordered for the key, and that is still pending")
	command.Flags().StringVar(&f.ref, "ref", "", "cancel the payment, payout or refund that has this `name`, even if it has yet to be ordered")
	command.Flags().BoolVar(&f.separateRefs, "separate-refs", false, "close a name even if this wallet has used it from another account")
	bindTrials(command, &f.trials)
	command.Flags().StringVar(&f.maxFee, "max-fee", "", "the greatest `amount` to pay for each cancellation (default: whatever the least fee is)")
	return command
}

// A cancellation is what has become of one account's orders.
type cancellation struct {
	source
	outcomes []client.Outcome
	// name is the outcome of the close of --ref itself, if that was no single payment's ref.
	name *client.Outcome
	// cannotClose says why the account could close nothing, and could pay nothing.
	cannotClose string
	unstopped   error // what it could not end
	// These are for the last check: see proveEnded.
	proven          *standing
	hasEndedUnnoted bool
	isNeverPaid     bool
}

func (f *cancelFlags) cancel(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
	known := currenciesOf(ctx, c)
	if f.maxFee == "" { // it needs the currency only to show amounts, and must reach a gateway before an outage ends
		known = known.within(time.Second)
	}
	named, err := f.source(f.from, 0, known)
	if err != nil {
		return err
	}
	accounts, err := f.accountsWithOrders(c, named, known, args)
	if err != nil {
		return err
	}
	done, err := f.cancelEach(ctx, c, accounts, accounts, args)
	// A name is closed wherever a later command with this --from could use it. That can wait for the race above.
	if err == nil && f.ref != "" && slices.ContainsFunc(done, func(d cancellation) bool { return d.name != nil || d.cannotClose != "" }) {
		var rest []source
		if rest, err = f.otherCurrencies(currenciesOf(ctx, c), named, accounts); err == nil {
			var more []cancellation
			more, err = f.cancelEach(ctx, c, rest, slices.Concat(accounts, rest), args)
			done = append(done, more...)
		}
	} else if err == nil && f.ref != "" && !f.separateRefs {
		err = f.noteInOtherCurrencies(ctx, c, f.inCurrencies(named, known, known.known), accounts)
	}
	if earlier, ok := errors.AsType[*client.EarlierOpenError](err); ok {
		return fmt.Errorf("%w. With --all it cancels every one.%s", err, listPayments(c, earlier.Transfers, accounts[len(done)].shown()))
	} else if err != nil && len(done) > 0 {
		return exitError{fmt.Errorf("it is not cancelled in every currency yet; run the same command again, or name one as NAME@CODE: %w", err), exitUndecided}
	} else if err != nil {
		return err
	}
	unproven := f.proveEnded(ctx, c, known, done, strings.Join(args, ""))
	if errors.Is(unproven, errNothingOfItsOwn) {
		return unproven
	}
	rekeyed := withdrawRekeys(ctx, c, done)
	return f.conclude(cmd, done, unproven, rekeyed)
}

// accountsWithOrders returns the key's accounts that have ordered what is to be cancelled, or else the one that --from names.
func (f *cancelFlags) accountsWithOrders(c *client.Client, named source, known currencies, args []string) (accounts []source, _ error) {
	ring, err := keyring.Default()
	if err != nil {
		return nil, err
	}
	all, earlier := f.inCurrencies(named, known, known.known), c.Genesis().Settings.Additions().Earlier.ChainID
	orders, _ := readKept(c.Genesis().ChainID()) // the last check reports that
	for _, account := range all {
		hasOrder := slices.ContainsFunc(orders, func(o keptOrder) bool {
			return o.needsNonceOf(account.address) && (f.all || slices.Contains(args, o.ID.String()))
		})
		folder := ring.Account(c.Genesis().ChainID(), account.address)
		// The record of the network before a refounding is carried over only when the account is first opened.
		if len(all) > 1 && (hasOrder || f.hasOrdered(c, folder, args) || earlier != ledger.Hash{} && len(args) == 0 && f.hasOrdered(c, folder.On(earlier), args)) {
			accounts = append(accounts, account)
		}
	}
	if accounts == nil {
		return []source{named}, nil
	}
	return accounts, nil
}

// hasOrdered is true too if the account's files are damaged, so that the cancellation reports that.
func (f *cancelFlags) hasOrdered(c *client.Client, folder keyring.Account, args []string) bool {
	records, err := client.ReadFileStore(folder.StorePath())
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return true
	case f.all:
		planned, err := readPlanned(folder)
		return len(records)+len(planned) > 0 || folder.Drafted().Partial || err != nil
	case f.ref != "":
		found, err := readNamed(folder, f.ref, byRef(records))
		return !found.isEmpty() || err != nil
	}
	return slices.ContainsFunc(records, func(r client.Record) bool { return r.Transfer.ID(c.Genesis().ChainID()).String() == args[0] })
}

// inCurrencies returns the accounts that --from may mean: one if it has @CODE, and otherwise its account in each currency.
func (f *cancelFlags) inCurrencies(named source, known currencies, list ledger.Currencies) []source {
	accounts := []source{named}
	for number := 1; named.name == f.from && number < len(list); number++ {
		if account, err := f.source(f.from, uint8(number), known); err == nil && account.address != named.address { // a link may lack one
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// otherCurrencies returns the accounts that --from may mean, by the network's present settings, but for some.
func (f *cancelFlags) otherCurrencies(known currencies, named source, but []source) ([]source, error) {
	if named.name != f.from {
		return nil, nil
	}
	list, err := known.later(math.MaxInt64)
	return slices.DeleteFunc(f.inCurrencies(named, known, list), func(a source) bool {
		return slices.ContainsFunc(but, func(b source) bool { return a.address == b.address })
	}), err
}

// noteInOtherCurrencies has this machine refuse a single payment's ref from the key's other accounts. To close it there too would cost
// a fee in each, and a till's cancellation would fail whenever one of them could not pay that.
func (f *cancelFlags) noteInOtherCurrencies(ctx context.Context, c *client.Client, all, done []source) error {
	ring, err := keyring.Default()
	for _, account := range all {
		if err == nil && !slices.ContainsFunc(done, func(s source) bool { return s.address == account.address }) {
			folder := ring.Account(c.Genesis().ChainID(), account.address)
			err = folder.Alone(context.WithoutCancel(ctx), func() error { return folder.NoteCancelled(f.ref) })
		}
	}
	return err
}

// cancelEach cancels from some accounts, which are among all those of this command.
func (f *cancelFlags) cancelEach(ctx context.Context, c *client.Client, accounts, all []source, args []string) (done []cancellation, _ error) {
	for _, account := range accounts {
		p, err := f.openPayer(ctx, c, account)
		if err != nil {
			return done, err
		}
		p.separateRefs, p.trials, p.separateNetwork = f.separateRefs, f.trials, c.Genesis().Opening.Dev != nil
		d := cancellation{source: account}
		switch {
		case f.ref != "":
			err = p.adviseReconciling(p.cancelByName(ctx, &d, f.ref, all))
		case f.all:
			err = p.cancelAll(ctx, &d)
		default:
			err = p.cancelByID(ctx, &d, args[0])
		}
		p.bookAfter(ctx)
		d.proven = p.standing()
		d.proven.takeOutcomes(d.outcomes)
		if _ = p.store.Close(); err != nil { // each save was synced
			return done, err
		}
		done = append(done, d)
	}
	return done, nil
}

// conclude reports, and returns nil only if all is proven rejected, and neither the last check nor withdrawRekeys has failed.
func (f *cancelFlags) conclude(cmd *cobra.Command, done []cancellation, unproven, rekeyed error) error {
	var rows, all []client.Outcome
	var unstopped error
	for _, d := range done {
		if rows, unstopped = append(rows, d.outcomes...), errors.Join(unstopped, d.unstopped); d.name != nil {
			all = append(all, *d.name)
		}
	}
	isPayout := len(all) > 0 && len(rows) > 0
	if all = append(all, rows...); f.ref != "" && len(all) == 0 {
		return fmt.Errorf("no gateway knows %s, so it cannot pay for a close. Only this machine will refuse the name %q", done[0].address.Address(), f.ref)
	}
	isUnknown := !f.all && len(all) == 0 // an order that no account of this key's could race
	if !isUnknown {
		if err := f.report(cmd, done, f.all || isPayout || len(rows) > 1); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(all, waitsForReconciling) && unstopped == nil {
		return errMayBePaid
	}
	var tooLate error
	switch {
	case isPayout && slices.ContainsFunc(rows, client.Outcome.Paid):
		tooLate = fmt.Errorf("it is too late for the payments above: %q names a payout, refund or link, and they are confirmed", f.ref)
	case slices.ContainsFunc(all, client.Outcome.Paid):
		tooLate = errors.New("it is too late: the transfer is confirmed")
	case isUnknown && rekeyed == nil:
		tooLate = errors.New("that order can no longer take effect, but it may have; see `quillway status` with its id, or for a change of keys `quillway rekey show`")
	}
	if slices.ContainsFunc(all, isPending) {
		unstopped = errors.Join(unstopped, errors.New("it is still possible; run the same command again"))
	}
	if err := errors.Join(unstopped, unproven); err != nil {
		return exitError{errors.Join(err, rekeyed), exitUndecided}
	}
	return errors.Join(tooLate, rekeyed)
}

func isPending(o client.Outcome) bool { return o.Status == client.Pending }

func (f *cancelFlags) report(cmd *cobra.Command, done []cancellation, isList bool) error {
	report := struct {
		Cancelled int             `json:"cancelled"`
		Transfers []outcomeReport `json:"transfers"`
	}{Transfers: []outcomeReport{}}
	var text strings.Builder
	var only *client.Outcome // if there is no list: the payment's, or the first name that is not closed
	var shown currencyReport
	for _, d := range done {
		currency := d.shown()
		if f.tellOfName(cmd, d); len(d.outcomes) > 0 {
			only, shown = &d.outcomes[0], currency
		} else if d.name != nil && (only == nil || only.Status == client.Rejected && d.name.Status != client.Rejected) {
			only, shown = d.name, currency
		}
		for _, o := range d.outcomes {
			report.Transfers = append(report.Transfers, reportOutcome(o, currency))
			switch {
			case o.Status == client.Rejected:
				report.Cancelled++
			case o.Paid() && o.Transfer == nil:
				fmt.Fprintf(&text, "too late: id %s\n", o.ID)
			case o.Paid():
				fmt.Fprintf(&text, "too late: %s to %s, id %s\n", currency.format(o.Transfer.Amount()), o.Transfer.To().Address(), o.ID)
			}
		}
	}
	switch count := len(report.Transfers); {
	case !isList && only != nil:
		return showOutcome(cmd, f.asJSON, *only, shown)
	case f.ref != "":
		return show(cmd, f.asJSON, report, "%s%d of the %d payments that this machine knows of under the name %q are cancelled.\n", &text, report.Cancelled, count, f.ref)
	default:
		return show(cmd, f.asJSON, report, "%s%d of %d pending transfers are cancelled. Any that were paid before this run stay paid.\n", &text, report.Cancelled, count)
	}
}

func (f *cancelFlags) tellOfName(cmd *cobra.Command, d cancellation) {
	switch {
	case d.cannotClose != "":
		cmd.PrintErrf("%s %s, so only this machine will refuse the name %q there.\n", d.asFrom(), d.cannotClose, f.ref)
	case d.name == nil:
	case d.name.Status == client.Rejected:
		cmd.PrintErrf("The name %q is closed for %s. Rows that another machine has signed under it are NOT cancelled: run this there.\n", f.ref, d.asFrom())
	default:
		cmd.PrintErrf("The name %q is NOT closed for %s: its ref is %s.\n", f.ref, d.asFrom(), d.name.Status)
	}
}

// hasNumber reports whether a transfer is a refund's, or that of a payout's row with no ref of its own.
func (p *payer) hasNumber(t ledger.Transfer) bool {
	for ref, signed := range p.store.ByRef() {
		if signed.Ref() == t.Ref() && payout.IsNumbered(ref, t) {
			return true
		}
	}
	return isRefund(t)
}

// cancelByID ends the account's transfer or order that has an id. A transfer with a ref may have been signed on any machine.
func (p *payer) cancelByID(ctx context.Context, d *cancellation, id string) error {
	signed, err := p.store.Since(0)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(signed, func(t ledger.Transfer) bool { return t.ID(p.client.Genesis().ChainID()).String() == id }); i >= 0 {
		if d.outcomes, err = p.CancelAll(ctx, signed[i:i+1]); err == nil && d.outcomes[0].Reason == client.ReasonRefReused && p.hasNumber(signed[i]) {
			d.unstopped = errors.New("another payment has taken this transfer's number, so the next number may pay it; cancel its payout or refund by name, with --ref")
		}
		return err
	}
	orders, _ := readKept(p.client.Genesis().ChainID()) // the last check reports that
	if i := slices.IndexFunc(orders, func(o keptOrder) bool { return o.ID.String() == id }); i >= 0 && orders[i].needsNonceOf(p.Key()) {
		return p.endOrders(ctx, d, orders[i:i+1])
	} else if i >= 0 { // the last check says how to end it
		return nil
	}
	if hash := new(ledger.Hash); hash.UnmarshalText([]byte(id)) == nil {
		brief, cancel := context.WithTimeout(ctx, dryRunPatience)
		defer cancel()
		if o, _ := p.client.Lookup(brief, *hash); o.Transfer != nil && o.Transfer.HasRef() && o.Transfer.From() == p.Key() {
			d.outcomes, err = p.CancelAll(ctx, []ledger.Transfer{o.Transfer})
			return err
		}
	}
	return fmt.Errorf("%q signed no such transfer on this machine; name its sender with --from, and any currency but the first as NAME@CODE", p.name)
}
