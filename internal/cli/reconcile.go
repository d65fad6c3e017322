package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/payout"
)

type reconcileFlags struct {
	networkFlags
	payerFlags
	paid, files, payouts, nonces []string
	wasPaid, neverPaid, noRef    []string
	accept                       uint64
	trials                       trials
	publish                      bool
	recordChecked                bool
	contents                     [][]byte // of the files
}

func newReconcileCommand() *cobra.Command {
	var f reconcileFlags
	command := &cobra.Command{
		Use:   "reconcile",
		Short: "Pay again from a key whose record here is old or new",
		Long: `List the payments that a key made below rule version 4, and that this machine's record
lacks. That happens after a restore from a backup, on a new machine, or if the key was
used elsewhere. Their refs are not on the chain, so "quillway send" cannot tell whether
they paid an order that you give it. It stops until you have said. It also stops if the
record lacks payments in a hole of history, or on the network before a refounding.

Wait until the payments of any other machine have settled, and run this to see the
list. Then run it with --accept. Name each ref that you might order again with
--paid, and each payout that you might run again with --csv and its --ref. Whatever
you do not name would be paid again if you ordered it. One month's payout looks like
another's, so find its payments in the list by their times, and give their --nonces.
Each of those payments must then be a row of the file.

Below rule version 4, --accept also cancels the payments that are still pending, at a
fee for each. From then on, run --publish once on the machine whose record is whole. It
puts those refs on the chain, at a fee for each, and no machine stops for them again. After
a refounding it does the same for the earlier network's refs. It lists any payments that
no record has a ref for. If those had none, as with co-signed orders, give --no-ref.

After a refounding or a hole, it also lists the payments that this machine signed and
never heard the end of. Those stay pending until you have asked each receiver, or looked
at the last balances, and given --was-paid or --never-paid. A payment that you call never
paid is made when you next order it, unless it had been cancelled or had expired.

Exit status: 0, the key can pay; 2, the record still lacks payments.`,
		Example: `  quillway reconcile --from shop
  quillway reconcile --from shop --accept 41
  quillway reconcile --from shop --accept 41 --paid 9f2c...=rent --csv payroll.csv --ref 2027-01 --nonces 12-40
  quillway reconcile --from shop --was-paid 9f2c...,41d7... --never-paid rest
  quillway reconcile --from shop --publish`,
		Args: cobra.NoArgs,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, _ []string) error {
			if len(f.payouts) > 0 && len(f.payouts) != len(f.files) {
				return errors.New("give one --ref for each --csv, in the same order, or none")
			}
			if len(f.nonces) > 0 && len(f.nonces) != len(f.files) {
				return errors.New("give one --nonces for each --csv, in the same order")
			}
			if len(f.noRef) > 0 && !f.publish {
				return errors.New("--no-ref needs --publish")
			}
			p, err := f.open(ctx, c)
			if err != nil {
				return err
			}
			defer p.store.Close()
			p.trials, p.separateNetwork, p.isRecordChecked = f.trials, c.Genesis().Opening.Dev != nil, f.recordChecked
			if f.publish {
				return f.publishRefs(ctx, cmd, p)
			}
			if len(f.wasPaid)+len(f.neverPaid) > 0 {
				return f.settleUnheard(ctx, cmd, p)
			}
			return f.reconcile(ctx, cmd, p)
		}),
	}
	f.bind(command, 5*time.Minute)
	f.bindPayer(command, defaultKey, fromUsage)
	bindRefounding(command, &f.trials, &f.recordChecked)
	flags := command.Flags()
	flags.Uint64Var(&f.accept, "accept", 0, "take the missing payments up to this `nonce` into the record; without it, nothing changes")
	flags.StringArrayVar(&f.paid, "paid", nil, "a missing payment and the ref that it paid, as `ID=REF`; may be repeated")
	flags.StringArrayVar(&f.files, "csv", nil, "a payout `file` whose rows may be among the missing payments; may be repeated")
	flags.StringArrayVar(&f.payouts, "ref", nil, "the `name` that each --csv is sent under")
	flags.StringArrayVar(&f.nonces, "nonces", nil, "the `nonces` of the missing payments that each --csv made, such as 12-40, or 12-40,45, or none")
	flags.BoolVar(&f.publish, "publish", false, "put the refs that were decided below rule version 4 on the chain, so that no machine needs this one's record")
	flags.StringVar(&f.maxFee, "max-fee", "", "the greatest `amount` to pay for each transfer that it sends (default: whatever the least fee is)")
	flags.StringSliceVar(&f.wasPaid, "was-paid", nil, "the `ids` of listed payments that were made before a refounding or in a hole, or rest for all others")
	flags.StringSliceVar(&f.neverPaid, "never-paid", nil, "the `ids` of listed payments that were never made, or rest for all others")
	flags.StringSliceVar(&f.noRef, "no-ref", nil, "with --publish, the `ids` of listed payments that were made for no ref, or rest for all")
	for _, flag := range []string{"accept", "paid", "csv"} {
		command.MarkFlagsMutuallyExclusive("publish", flag, "was-paid")
		command.MarkFlagsMutuallyExclusive("publish", flag, "never-paid")
	}
	return command
}

// open reads the files, and opens the account that would pay them.
func (f *reconcileFlags) open(ctx context.Context, c *client.Client) (*payer, error) {
	var currency uint8
	for _, file := range f.files {
		data, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		f.contents, currency = append(f.contents, data), payout.CurrencyOf(data)
	}
	from, err := f.source(f.from, currency, currenciesOf(ctx, c))
	if err != nil {
		return nil, err
	}
	p, err := f.openPayer(ctx, c, from)
	if err == nil || f.publish {
		return p, err
	}
	// Under rule version 4 nothing else signs, so a clerk or an approver of a policy needs no keys.
	keyless := f.payerFlags
	keyless.onlyDrafts = true
	if p, failure := keyless.openPayer(ctx, c, from); failure == nil {
		if usesRefs, _ := p.UsesRefs(ctx); usesRefs {
			return p, nil
		}
		_ = p.store.Close() // nothing was written
	}
	return nil, err
}

type reconcileReport struct {
	CanPay  bool            `json:"can_pay"`
	Accept  *uint64         `json:"accept,omitempty"` // for --accept
	Missing []missingReport `json:"missing"`
	Unread  string          `json:"unread,omitempty"`  // why the list is not whole
	Unheard []missingReport `json:"unheard,omitempty"` // see client.Wallet.Unheard
}

type missingReport struct {
	outcomeReport
	Ref string `json:"ref,omitempty"`
}

func (f *reconcileFlags) reconcile(ctx context.Context, cmd *cobra.Command, p *payer) error {
	report, accepts := reconcileReport{Missing: []missingReport{}}, cmd.Flags().Changed("accept")
	err := p.CheckStore(ctx)
	behind, isBehind := errors.AsType[*client.StoreBehindError](err)
	if err != nil && !isBehind {
		return err
	}
	var unheard string
	if report.Unheard, unheard, err = p.listUnheard(ctx); err != nil {
		return err
	}
	switch {
	case !isBehind && len(f.paid)+len(f.files) > 0:
		return errors.New("the record lacks no payment, so --paid and --csv have named nothing")
	case !isBehind:
		report.CanPay = true
		return show(cmd, f.asJSON, report, "The record lacks no payment of %s.\n%s", p.Key().Address(), unheard)
	case accepts && (f.accept < behind.First || f.accept >= behind.End):
		return fmt.Errorf("the missing payments have nonces %d to %d; run it without --accept to see them", behind.First, behind.End-1)
	case accepts:
		behind.End = f.accept + 1 // any later payment came after the user saw the list
	}
	missing, err := p.Missing(ctx, behind)
	if err != nil {
		report.Unread = oneLine(err.Error())
	}
	refs, err := f.refsOf(missing)
	if err != nil {
		return err
	}
	doubt := f.nameRows(p, missing, refs, p.paidOnChain(ctx))
	if doubt != nil && accepts {
		return doubt
	}
	var paid []client.Record
	for i, o := range missing {
		report.Missing = append(report.Missing, missingReport{reportOutcome(o, p.shown()), refs[i]})
		if refs[i] != "" {
			paid = append(paid, client.Record{Ref: refs[i], Transfer: o.Transfer})
		}
	}
	text := describeMissing(missing, refs, report.Unread, p.shown())
	if !accepts {
		report.Accept = new(behind.End - 1)
		advice := fmt.Errorf("nothing has changed. To pay again, add --accept %d, and name with --paid or --csv whatever you might order again", *report.Accept)
		if usesRefs, _ := p.UsesRefs(ctx); !usesRefs {
			advice = fmt.Errorf("%w. That cancels any pending payments", advice)
		}
		return errors.Join(show(cmd, f.asJSON, report, "%s", text+unheard), doubt, exitError{advice, exitUndecided})
	}
	if len(f.files) > 0 && report.Unread != "" {
		return fmt.Errorf("rows of the payout could be paid twice, since %s; try another operator's gateway", report.Unread)
	}
	if len(paid) > 0 { // once the store has a ref, `send` no longer asks
		if err := p.refuseUnchecked(); err != nil {
			return err
		}
	}
	if err := f.notePayouts(p); err != nil {
		return err
	}
	if behind.InHole { // what was never paid when a person said so may have been paid since, in this hole
		if err := p.folder.ForgetNeverPaid(); err != nil {
			return err
		}
		p.guarded.neverPaid = p.folder.NeverPaid()
	}
	if err := p.Reconcile(ctx, behind, paid); err != nil {
		return err
	}
	if err = p.CheckStore(ctx); err != nil {
		err = exitError{err, exitUndecided}
	}
	report.CanPay = err == nil
	var unlisted error
	report.Unheard, unheard, unlisted = p.listUnheard(ctx) // a hole has them only once it is accepted
	return errors.Join(show(cmd, f.asJSON, report, "%sAccepted the payments up to nonce %d, and noted %d refs as paid.\n%s", text, f.accept, len(paid), unheard), err, unlisted)
}

// refsOf returns, for each missing payment, the ref that --paid gives it, or nothing.
func (f *reconcileFlags) refsOf(missing []client.Outcome) ([]string, error) {
	refs := make([]string, len(missing))
	for _, pair := range f.paid {
		id, ref, _ := strings.Cut(pair, "=")
		i := slices.IndexFunc(missing, func(o client.Outcome) bool { return o.ID.String() == id })
		if i < 0 || ref == "" || refs[i] != "" {
			return nil, fmt.Errorf("--paid %.80q must be the id of a missing payment that has no ref yet, then = and its ref", pair)
		}
		refs[i] = ref
	}
	return refs, nil
}

func describeMissing(missing []client.Outcome, refs []string, unread string, currency currencyReport) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "nonce\ttime\tamount\tto\tmemo\tid\tref")
	for i, o := range missing {
		t := o.Transfer
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", t.SignedNonce(), formatTime(o.Time), currency.format(t.Amount()), t.To().Address(), harmlessMemo(t.Memo()), o.ID, refs[i])
	}
	_ = table.Flush() // a builder takes everything
	if unread != "" {
		fmt.Fprintf(&text, "This list is NOT whole: %s.\n", unread)
	}
	return text.String()
}

// adviseReconciling says how to go on if a command has stopped because the key's record is behind its account.
func (s source) adviseReconciling(err error) error {
	if _, isBehind := errors.AsType[*client.StoreBehindError](err); isBehind {
		return fmt.Errorf("%w. Nothing was paid. `quillway reconcile --from %s` lists those payments, and says how to go on", err, s.asFrom())
	}
	return err
}
