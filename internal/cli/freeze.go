package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

const freezerHelp = `Only the currency's freezer may do this, but an opener may admit. An address that has
never been paid is opened with the reserve, at the sender's cost. If the currency has
openers, only they can open one.

A CSV file has the columns address and perhaps memo, with or without a header, and
may mix currencies. To run it again is safe, and costs only the fees. A freeze or an
unfreeze that is confirmed ends any that an earlier run left pending for that account.`

func newFreezeCommands() []*cobra.Command {
	return []*cobra.Command{
		newFreezeCommand("freeze", ledger.Freeze, "As a currency's freezer, stop an account from sending",
			"Stop an account's owner from sending, from the next block on. It can still be paid.\nThat does not stop the takers of its pockets, so it then lists those, on standard error."),
		newFreezeCommand("unfreeze", ledger.Unfreeze, "As a currency's freezer, let an account send again",
			"Let a frozen account's owner send again, from the next block on. Any payment that the\nowner, or a thief, signed earlier can then go through, unless it has expired."),
		newFreezeCommand("admit", ledger.Admit, "As an opener, or a closed currency's freezer, let a new account in",
			"Open an account or a pocket, or let an account of a closed currency send. An admission\nundoes no freeze or seizure, so a list of customers releases no thief."),
	}
}

func newFreezeCommand(verb string, kind ledger.TransferKind, short, long string) *cobra.Command {
	f := new(sendFlags)
	command := &cobra.Command{
		Use:     verb + " (ACCOUNT | --csv FILE)",
		Short:   short,
		Long:    long + "\n\n" + freezerHelp + "\n\n" + exitHelp,
		Example: fmt.Sprintf("  quillway %s qw1... --memo \"case 27-114\"\n  quillway %[1]s --csv accounts.csv", verb),
		Args: func(_ *cobra.Command, args []string) error {
			if f.csv == "" && (len(args) != 1 || f.dryRun) || f.csv != "" && len(args) != 0 {
				return fmt.Errorf("give one account, or else --csv and perhaps --dry-run; see `quillway %s --help`", verb)
			}
			return nil
		},
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			return f.setFreezes(ctx, cmd, c, kind, args)
		}),
	}
	f.bindPayer(command, "", "the freezer's key or `policy` (default: whichever of yours it is)")
	f.bindWallet(command, verb+" every account in this `file`")
	command.MarkFlagsMutuallyExclusive("order", "csv")
	f.bindSharedKey(command)
	return command
}

// holderOf returns the account that has a role, under the given name or else under any in the keyring.
func (f *payerFlags) holderOf(role string, holder ledger.Key, number uint8, known currencies) (source, error) {
	ring, err := keyring.Default()
	name := f.from
	if err == nil && name == "" {
		name, err = ring.NameOf(holder)
	}
	switch code := cmp.Or(known.shown(number).Code, fmt.Sprint("currency ", number)); {
	case err != nil:
		return source{}, err
	case holder == ledger.Key{}:
		return source{}, fmt.Errorf("%s has no %s; the signers can name one with `quillway settings propose`", code, role)
	case name == "":
		return source{}, fmt.Errorf("the %s of %s is %s, which is none of your keys or policies; add its policy with `quillway keys import`", role, code, holder.Address())
	}
	from, err := f.source(name, number, known)
	if err == nil && from.address != holder {
		err = fmt.Errorf("%.40s is not the %s, which is %s", name, role, holder.Address())
	}
	return from, cmp.Or(err, from.unproven)
}

// freezerOrOpener returns the account that sends a kind of the freezer's. An opener is preferred for an admission, since the
// freezer could add no account.
func (f *payerFlags) freezerOrOpener(ctx context.Context, c *client.Client, kind ledger.TransferKind, freezer ledger.Key, number uint8, known currencies) (source, error) {
	if kind != ledger.Admit {
		return f.holderOf("freezer", freezer, number, known)
	}
	settings, err := c.Settings(ctx)
	if err != nil {
		return source{}, err
	}
	openers := settings.Openers().Of(number)
	for _, opener := range openers {
		if from, err := f.holderOf("opener", opener, number, known); err == nil {
			return from, nil
		}
	}
	from, err := f.holderOf("freezer", freezer, number, known)
	if err != nil && len(openers) > 0 {
		err = fmt.Errorf("you have named no opener, and hold none; `quillway settings show` lists them. Besides, %w", err)
	}
	return from, err
}

// A freezeList is the accounts of one currency, and the wallet of its freezer.
type freezeList struct {
	rows      []payout.Row
	unopened  []payout.Row // left out of rows
	payments  []client.Payment
	payer     *payer
	sharesKey bool
	outcomes  []client.Outcome
	refusal   error
	// cancelled counts the freezer's own payments that had to make way.
	cancelled int
}

// confirm does not wait for a reconciliation. The list has no refs, but the payments that come before it in the store may have.
func (l *freezeList) confirm(ctx context.Context, wait client.Status) {
	if !l.sharesKey { // a shared key's store is always behind
		l.cancelled, l.refusal = l.payer.ResolveHeldBack(ctx)
	}
	if l.refusal == nil {
		l.payer.ShareKey()
		l.outcomes, l.refusal = l.payer.confirm(ctx, l.payments, nil, client.Options{Wait: wait})
	}
}

// setFreezes opens every currency's wallet before it sends anything. It gives no refs: to freeze twice costs only a fee,
// whereas to follow an earlier run would report success though the account has since been changed back.
func (f *sendFlags) setFreezes(ctx context.Context, cmd *cobra.Command, c *client.Client, kind ledger.TransferKind, args []string) error {
	known, byCurrency := currenciesOf(ctx, c), map[uint8][]payout.Row{}
	rows, err := f.accountsToFreeze(known, args)
	if err != nil {
		return err
	}
	listed, err := known.later(f.timeout)
	if err != nil {
		return err
	}
	if err := c.Await(ctx, nil, f.wait); err != nil && !f.dryRun && f.order == "" {
		return err // that status could never be proven
	}
	count, senders := len(rows), []sender{}
	if kind == ledger.Admit {
		if rows, senders, err = toAdmit(ctx, c, rows); err != nil {
			return err
		} else if len(rows) == 0 && f.order != "" {
			return errors.New("it can send already, so no order was written")
		}
	}
	for _, row := range rows {
		number := row.To.Currency()
		if kind == ledger.Freeze && (row.To == listed.Of(number).Freezer || row.To == ledger.NetworkAccountOf(number)) {
			return fmt.Errorf("%s is the freezer or the network's account, which cannot be frozen", row.To.Address())
		}
		byCurrency[number] = append(byCurrency[number], row)
	}
	var lists []freezeList
	var unopened []payout.Row
	f.maxFee = cmp.Or(f.maxFee, f.fee)
	for _, number := range slices.Sorted(maps.Keys(byCurrency)) {
		list := freezeList{rows: byCurrency[number], sharesKey: f.sharedKey}
		from, err := f.freezerOrOpener(ctx, c, kind, listed.Of(number).Freezer, number, known)
		if err != nil {
			return err
		}
		if f.csv != "" {
			list.rows, list.unopened = splitUnopened(ctx, c, kind, from.address, list.rows)
			unopened = append(unopened, list.unopened...)
		}
		payment, err := f.terms(ctx, cmd, c, from)
		if err != nil {
			return err
		}
		for _, row := range list.rows {
			payment.Kind, payment.To, payment.Memo = kind, row.To, []byte(cmp.Or(string(row.Memo), f.memo))
			list.payments = append(list.payments, payment)
		}
		if f.order != "" {
			return f.writeOrder(ctx, cmd, c, from, payment)
		}
		if list.payer, err = f.openPayer(ctx, c, from); err != nil {
			return err
		}
		defer list.payer.store.Close()
		lists = append(lists, list)
	}
	if err = f.sendFreezes(ctx, cmd, c, kind, lists, count); err == nil && !f.dryRun {
		err = awaitAdmitted(ctx, c, senders, f.wait)
	}
	return errors.Join(err, unopenedError(unopened))
}

func (f *sendFlags) accountsToFreeze(known currencies, args []string) ([]payout.Row, error) {
	if f.csv == "" {
		named, err := resolveAccount(args[0], 0, known.named)
		return []payout.Row{{Payment: client.Payment{To: named.address}}}, err
	}
	data, err := os.ReadFile(f.csv)
	if err != nil {
		return nil, err
	}
	rows, err := payout.ParseAccounts(data, known.known)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.csv, err)
	}
	return rows, nil
}

type freezeReport struct {
	Kind   ledger.TransferKind `json:"kind"`
	Count  int                 `json:"count"`
	Done   int                 `json:"done"`
	DryRun bool                `json:"dry_run,omitempty"`
	Rows   []rowReport         `json:"rows,omitempty"`
}

// confirmFreezes sends every currency's list at once, so that none waits for another, and frees each store as soon as it can.
func confirmFreezes(ctx context.Context, lists []freezeList, wait client.Status) {
	var sending sync.WaitGroup
	for i := range lists {
		list := &lists[i]
		sending.Go(func() {
			defer list.payer.store.Close()
			list.confirm(ctx, wait)
		})
	}
	sending.Wait()
}

// sendFreezes goes on to the other currencies if one is refused, since each account that is stopped counts.
func (f *sendFlags) sendFreezes(ctx context.Context, cmd *cobra.Command, c *client.Client, kind ledger.TransferKind, lists []freezeList, count int) error {
	const maxShown = 10
	report, text := freezeReport{Kind: kind, Count: count, DryRun: f.dryRun}, ""
	var all []client.Outcome
	var refused error
	if !f.dryRun {
		confirmFreezes(ctx, lists, f.wait)
	}
	isLongWait := f.wait.Reached(client.Anchored)
	if isLongWait { // takers could empty the pockets meanwhile
		for _, list := range lists {
			tellOfPockets(ctx, cmd, c, list.outcomes)
		}
	}
	needless := count // those whom admit has left out, since they can send
	for _, list := range lists {
		needless -= len(list.rows) + len(list.unopened)
		currency := list.payer.shown()
		if f.dryRun {
			text += fmt.Sprintf("It would %s %d accounts in %s.\n", kind, len(list.rows), currency.Code)
			continue
		}
		if list.cancelled > 0 {
			cmd.PrintErrf("This wallet's record of the freezer's account lacks payments, so it cancels those that waited there (%d); see `quillway reconcile --from %s@%s`.\n",
				list.cancelled, list.payer.name, currency.Code)
		}
		outcomes, err := list.outcomes, list.refusal
		if isLongWait && followEarlierRuns(ctx, c, outcomes) > 0 {
			cmd.PrintErrf("An earlier run's %s has held ever since, so this one waits for that.\n", kind)
		}
		await(ctx, c, outcomes, f.wait)
		if err != nil && f.csv == "" {
			return err
		} else if err != nil {
			refused = errors.Join(refused, fmt.Errorf("the accounts in %s: %w", currency.Code, err))
			continue
		}
		if f.csv == "" {
			if err := showOutcome(cmd, f.asJSON, outcomes[0], currency); err != nil {
				return exitError{err, exitUndecided}
			}
			if !isLongWait {
				tellOfPockets(ctx, cmd, c, outcomes)
			}
			return freezeVerdict(f.wait, outcomes)
		}
		for i, o := range outcomes {
			report.Rows, all = append(report.Rows, rowReport{list.rows[i].Line, reportOutcome(o, currency)}), append(all, o)
			if o.Paid() {
				report.Done++
			} else if len(all)-report.Done <= maxShown {
				text += fmt.Sprintf("line %d: %s (%s), id %s\n", list.rows[i].Line, o.Status, oneLine(o.Reason), o.ID)
			}
		}
	}
	report.Done += needless
	err := errors.Join(refused, show(cmd, f.asJSON, report, "%s%d of %d done.\n", text, report.Done, count))
	if !isLongWait {
		tellOfPockets(ctx, cmd, c, all)
	}
	if err != nil && len(all) > 0 {
		return exitError{err, exitUndecided}
	}
	return cmp.Or(err, freezeVerdict(f.wait, all))
}

// freezeVerdict is verdict for transfers with no refs. To run the command again would send others, at a fee each.
func freezeVerdict(goal client.Status, outcomes []client.Outcome) error {
	var last *client.Outcome
	for i, o := range outcomes {
		switch {
		case o.Status == client.Pending && aboutFee.MatchString(o.Reason):
			return exitError{errors.New("a fee is too low for now; run the same command again, with --max-fee to raise it, which costs only the fees"), exitUndecided}
		case o.Status == client.Pending:
			return exitError{errors.New("not confirmed yet; run the same command again, which costs only the fees"), exitUndecided}
		case o.Reason == client.ReasonRefReused:
			return exitError{fmt.Errorf("another freeze or unfreeze of %s, which may be a later one, was confirmed meanwhile; see `quillway receipt %s`, and run this again if it should still hold",
				o.Transfer.To().Address(), o.Rival), exitRejected}
		case o.Paid() && !o.Status.Reached(goal) && (last == nil || o.Height > last.Height):
			last = &outcomes[i]
		}
	}
	if last == nil {
		return verdict(goal, outcomes...)
	}
	advice := fmt.Sprintf("not %s yet; carry on with `quillway receipt %s --wait %[1]s`, since this command would pay the fees again", goal, last.ID)
	if slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.Status == client.Rejected }) {
		advice = "send the rejected rows again. The others are " + advice
	}
	return exitError{errors.New(advice), exitUndecided}
}

func newSeizeCommand() *cobra.Command {
	f := new(sendFlags)
	command := &cobra.Command{
		Use:   "seize FROM TO [AMOUNT] --order FILE",
		Short: "As a currency's seizer, take money from a frozen account",
		Long: `Write an order that takes money from a frozen account, for the seizer's keys to sign.
See "quillway order". The seizer is the issuer, unless the signers have named another.
With no amount it takes all but the reserve and the fee, which the frozen account pays.
The account stays frozen.`,
		Example: `  quillway seize qw1... qw1... --memo "case 27-114" --order seizure.json`,
		Args:    cobra.RangeArgs(2, 3),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			known := currenciesOf(ctx, c)
			from, err := resolveAccount(args[0], 0, known.named)
			if err != nil {
				return err
			}
			number := from.address.Currency()
			to, toErr := resolveAccount(args[1], number, known.named)
			listed, err := known.later(f.timeout)
			if err = cmp.Or(toErr, err); err != nil {
				return err
			}
			seizer, err := f.holderOf("seizer", listed.Of(number).SeizesAs(), number, known)
			if err != nil {
				return err
			} else if seizer.policy.IsZero() {
				return errors.New("--seizer is an address, which does not say who may sign; name its policy")
			}
			seizer.address = from.address // it sends in the owner's place
			payment, err := f.terms(ctx, cmd, c, seizer)
			if err == nil && len(args) == 3 {
				payment.Amount, err = seizer.amounts.Parse(args[2])
			}
			if err != nil {
				return err
			}
			payment.Kind, payment.To = ledger.Seize, to.address
			return f.writeOrder(ctx, cmd, c, seizer, payment)
		}),
	}
	f.bindTerms(command)
	bindUnit(command, &f.unit)
	bindEvenIfFrozen(command, &f.evenIfFrozen)
	command.Flags().StringVar(&f.from, "seizer", "", "the seizer's `policy` (default: whichever of yours it is)")
	_ = command.MarkFlagRequired("order") // it exists
	return command
}
