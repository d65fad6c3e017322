package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

type sendFlags struct {
	networkFlags
	payerFlags
	memo, ref, csv, order           string
	fee, expectTotal                string
	expires                         time.Duration
	began                           time.Time // the command, from which --expires counts
	validFor, nonce                 uint64
	dryRun, sharedKey, evenIfFrozen bool
	separateRefs, recordChecked     bool
	trials                          trials
	pain                            string            // an ISO 20022 file, which stands in for csv
	origins                         map[string]string // of its payments, as in iso20022.Order
	messageID                       string
	resent                          bool
	onlyMatches                     bool // the file is compared with confirmed payments, which settle how it reads
	wait                            client.Status
}

// bindTerms adds the flags of every command that makes a transfer.
func (f *sendFlags) bindTerms(cmd *cobra.Command) {
	f.bind(cmd, 5*time.Minute)
	flags := cmd.Flags()
	flags.StringVar(&f.memo, "memo", "", "a public note of up to 64 bytes")
	flags.StringVar(&f.fee, "fee", "", "the `amount` of each transfer's fee (default: the network's least)")
	flags.DurationVar(&f.expires, "expires", 0, "let it expire after this `time`, such as 7s (default: never; ten minutes if the currency has a freezer; three days for an order)")
	flags.Uint64Var(&f.validFor, "valid-for", 0, "let it expire after this many `blocks`, or with 0 never")
	cmd.MarkFlagsMutuallyExclusive("expires", "valid-for")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if f.began = time.Now(); f.expires <= 0 && flags.Changed("expires") {
			return errors.New("--expires must be above 0; for a payment that never expires, give --valid-for 0")
		} else if !flags.Changed("timeout") && f.order == "" {
			f.timeout += f.expires // so that it sees the end
		}
		return nil
	}
	flags.StringVar(&f.order, "order", "", "sign nothing, but write this `file` for co-signers; see \"quillway order\"")
	flags.Uint64Var(&f.nonce, "nonce", 0, "with --order: its nonce, to follow or replace another order (default: the account's next)")
}

// bindWallet adds those of a command that can also sign and send, one transfer or a file of them.
func (f *sendFlags) bindWallet(cmd *cobra.Command, csvUsage string) {
	f.bindSending(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.csv, "csv", "", csvUsage)
	flags.BoolVar(&f.dryRun, "dry-run", false, "check the file and say what it would do, but send nothing")
}

// bindSending adds those of a command that can also sign and send one transfer.
func (f *sendFlags) bindSending(cmd *cobra.Command) {
	f.bindTerms(cmd)
	f.wait = client.Confirmed
	flags := cmd.Flags()
	flags.StringVar(&f.maxFee, "max-fee", "", "the most to pay for a transfer; up to that `amount`, one whose fee has become too low is replaced (default: --fee)")
	flags.Var(statusFlag{&f.wait}, "wait", "the status to wait for: confirmed, anchored or final")
	for _, flag := range []string{"wait", "key", "max-fee"} {
		cmd.MarkFlagsMutuallyExclusive("order", flag)
	}
}

func bindEvenIfFrozen(cmd *cobra.Command, value *bool) {
	cmd.Flags().BoolVar(value, "even-if-frozen", false, "pay a receiver that is frozen")
}

func newSendCommand() *cobra.Command {
	f := new(sendFlags)
	command := &cobra.Command{
		Use:   "send (TO AMOUNT | LINK | --csv FILE | --pain001 FILE)",
		Short: "Pay someone, or everyone in a CSV file",
		Long: `Pay, and wait for proof that it is confirmed. Each transfer is written to disk
before it is sent. After a crash or a timeout, run the same command again: it
carries on, and pays nobody twice.

The receiver's address decides the currency. Write an amount as 12.50, 12.50USD or
12USD. In a currency with decimals, 1200 could be dollars or cents, so it is refused
unless --amounts says which.

A script should give each payment a --ref, such as an order number. The account then
pays that ref once, ever, from whichever machine it is ordered. On this machine no
other account pays it either. See also "quillway ref". If the key made payments below
rule version 4 that this machine has no record of, it stops: see "quillway reconcile".

With --expires 7s the command gives the payment up after that time, and exits as
soon as a block proves that it is paid or that it never will be. That costs the least
fee, and the ref cannot be used again.

A CSV file has the columns to,amount and perhaps memo and ref, with or without a
header. Each row is paid once, ever, even if the file is sorted or added to. Rows
with no ref belong to the payout named by --ref, or else by the file's name; so to
pay the same people again next month, give a new --ref. With no --ref it stops
before it pays someone whom another payout has paid.

The file is UTF-8 text, with commas, semicolons or tabs between its cells. Its count
and total are shown before anything is paid. --dry-run stops there, and
--expect-total pays nothing unless the total is the one that you give. A file that
could be read in two ways is paid only with that flag. End the last line, too.

A link from "quillway request" is paid once, however often it is given. Quote it.
--dry-run shows what it asks for, and --expect-total holds it to an amount.

If the network's least fee rises while a payment is pending, it stays pending. Run
the same command with --max-fee to sign it again with that fee.

` + exitHelp,
		Example: `  quillway send alice 250 --memo "lunch"
  quillway send qw1... 250 --from shop --ref order-1042 --wait final --timeout 2h
  quillway send qw1... 250 --from shop --ref till-3/88 --expires 7s
  quillway send --csv payroll.csv --ref 2027-01 --dry-run
  quillway send --csv payroll.csv --ref 2027-01 --expect-total 1284000
  quillway send qw1... 50000USD --from treasury --order topup.json
  quillway send --csv payroll.csv --ref 2027-01 --from treasury --order payroll.order`,
		ValidArgsFunction: completeKeys,
		Args: func(cmd *cobra.Command, args []string) error {
			switch expects := cmd.Flags().Changed("expect-total"); {
			case isLink(args) && f.csv+f.pain == "", f.pain != "" && len(args) == 0:
			case f.pain != "" || f.csv == "" && len(args) != 2 || f.csv != "" && len(args) != 0:
				return errors.New("give a receiver and an amount, or else a link or a file; see `quillway send --help`")
			case f.csv == "" && (f.dryRun || expects):
				return errors.New("--dry-run and --expect-total check a file, so they need --csv")
			}
			return nil
		},
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			if isLink(args) {
				return f.sendLink(ctx, cmd, c, args[0])
			}
			f.csv = cmp.Or(f.csv, f.pain)
			return f.send(ctx, cmd, c, args, nil)
		}),
	}
	f.bindPayer(command, defaultKey, fromUsage)
	f.bindWallet(command, "pay every row of this `file`")
	bindEvenIfFrozen(command, &f.evenIfFrozen)
	flags := command.Flags()
	flags.StringVar(&f.expectTotal, "expect-total", "", "pay nothing unless all the file's rows add up to this `amount`, without fees")
	f.bindRef(command, "your own `name` for this payment or payout")
	command.MarkFlagsMutuallyExclusive("csv", "memo")
	flags.StringVar(&f.pain, "pain001", "", "pay every credit transfer of this ISO 20022 `file`, each by its EndToEndId")
	flags.BoolVar(&f.resent, "resent", false, "with --pain001: a payment whose EndToEndId has been paid is that same payment, and not a new one")
	for _, flag := range []string{"csv", "memo", "amounts", "order"} {
		command.MarkFlagsMutuallyExclusive("pain001", flag)
	}
	return command
}

func (f *sendFlags) bindSharedKey(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.sharedKey, "shared-key", os.Getenv("QUILLWAY_SHARED_KEY") == "1",
		"pay even if other machines have made payments that this one has no record of, so that a restore from a backup goes unnoticed; or set QUILLWAY_SHARED_KEY=1")
}

func (f *sendFlags) bindRef(cmd *cobra.Command, usage string) {
	cmd.Flags().StringVar(&f.ref, "ref", "", usage)
	f.bindSharedKey(cmd)
	cmd.Flags().BoolVar(&f.separateRefs, "separate-refs", false, "pay a ref even if this wallet has signed it from another account")
	bindRefounding(cmd, &f.trials, &f.recordChecked)
}

func bindTrials(cmd *cobra.Command, separate *trials) {
	cmd.Flags().StringSliceVar((*[]string)(separate), "separate-network", nil,
		"take a ref even if this wallet has signed it on the networks with these `ids`; with none, on its only other network")
	cmd.Flag("separate-network").NoOptDefVal = onlyOther
}

func bindRefounding(cmd *cobra.Command, separate *trials, recordChecked *bool) {
	bindTrials(cmd, separate)
	cmd.Flags().BoolVar(recordChecked, "record-checked", false, "you have made sure that nothing here repeats a payment that this machine has no record of; it asks for this when it needs it")
}

// send takes a receiver and an amount, or with --csv neither. If asHold is set, it turns the payment into a hold for that receiver.
func (f *sendFlags) send(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string, asHold func(ledger.Key, client.Payment) client.Payment) error {
	known := currenciesOf(ctx, c)
	if f.dryRun {
		known = known.within(dryRunPatience)
	}
	to, file, err := f.receiver(known, args)
	if err != nil {
		return err
	}
	from, err := f.source(f.from, to.Currency(), known)
	if err != nil {
		return err
	}
	payment, err := f.terms(ctx, cmd, c, from)
	if payment.To = to; err == nil && f.csv == "" {
		payment.Amount, err = from.amounts.Parse(args[1])
	}
	if err != nil {
		return err
	}
	if asHold != nil {
		payment = asHold(from.address, payment)
	}
	switch {
	case f.order == "":
	case f.csv == "" && f.ref != "":
		return errors.New("an order for one payment has no --ref; its file is its record")
	case f.csv != "" && cmd.Flags().Changed("nonce"):
		return errors.New("a payout's order has the account's next nonce, so leave out --nonce")
	case from.address.HasPolicy() && from.policy.IsZero():
		return errNamesNoSigners
	case f.csv == "":
		return f.writeOrder(ctx, cmd, c, from, payment)
	}
	if f.csv == "" {
		unlock, err := f.lockUnnamed(ctx, c, from, payment)
		if err != nil {
			return err
		}
		defer unlock()
	}
	f.maxFee, f.onlyDrafts = cmp.Or(f.maxFee, f.fee), f.order != ""
	p, err := f.openPayer(ctx, c, from)
	if err != nil {
		return err
	}
	defer p.store.Close()
	f.narrowChecks(p)
	p.separateNetwork = c.Genesis().Opening.Dev != nil // a devnet begins with play money, and with nobody paid
	if f.csv != "" {
		return p.adviseReconciling(f.sendFile(ctx, cmd, p, file, payment))
	}
	return p.adviseReconciling(f.sendOne(ctx, cmd, p, payment))
}

func (f *sendFlags) narrowChecks(p *payer) {
	p.separateRefs, p.trials, p.isRecordChecked = f.separateRefs, f.trials, f.recordChecked || f.sharedKey
	if p.sharesKey = f.sharedKey; f.sharedKey {
		p.ShareKey()
	}
}

// receiver returns the account to pay, or with --csv the file and an address in its currency. A name from the keyring
// means its account in the currency of --from.
func (f *sendFlags) receiver(known currencies, args []string) (to ledger.Key, file []byte, err error) {
	if f.csv != "" {
		if file, err = os.ReadFile(f.csv); err == nil && f.pain != "" {
			file, err = f.readPain(known, file)
		}
		return ledger.NetworkAccountOf(payout.CurrencyOf(file)), file, err
	}
	from, _ := resolveAccount(f.from, 0, known.named) // the caller reports its faults
	named, err := resolveAccount(args[0], from.address.Currency(), known.named)
	return named.address, nil, err
}

// terms returns what the flags say about every payment. An expiry counts from a proven height, or a gateway could put
// it off for ever, and keep the payment to send when it likes.
func (f *sendFlags) terms(ctx context.Context, cmd *cobra.Command, c *client.Client, from source) (terms client.Payment, err error) {
	if f.order == "" && cmd.Flags().Changed("nonce") {
		return terms, errors.New("--nonce goes with --order; otherwise the wallet chooses it")
	}
	terms = client.Payment{Ref: f.ref, Memo: []byte(f.memo), EvenIfFrozen: f.evenIfFrozen}
	if f.expires > 0 {
		terms.Expires = f.expires
	} else if f.validFor > 0 {
		account, err := c.Account(ctx, from.address)
		if err != nil {
			return terms, err
		}
		terms.ValidUntil = account.Height + min(f.validFor, math.MaxUint64-account.Height)
	} else if cmd.Flags().Changed("valid-for") {
		terms.ValidUntil = client.Never
	}
	terms.Fee, err = from.optionalAmount("fee", f.fee)
	return terms, err
}

// timeLeft is what remains of --expires, or 0 without it.
func (f *sendFlags) timeLeft() time.Duration {
	if f.expires == 0 {
		return 0
	}
	return max(f.expires-time.Since(f.began), time.Millisecond)
}

// sendOne makes one payment. If it has no ref, it gets a temporary one that is kept on disk until the
// outcome has been printed. So repeating an interrupted command resumes the payment, and repeating a
// finished one pays again.
func (f *sendFlags) sendOne(ctx context.Context, cmd *cobra.Command, p *payer, payment client.Payment) error {
	order, err := f.unnamedOrderOf(ctx, p, payment)
	if err != nil {
		return err
	}
	check := func() error { return p.checkOne(payment) }
	if order != nil {
		payment.Ref, check = order.ref, order.refuseUnfinished // no other account can have that ref
	}
	if earlier, _ := p.store.Find(payment.Ref); earlier != nil {
		cmd.PrintErrln("An earlier run signed this payment. Following that one, and not paying again.")
	} else if err := cmp.Or(p.unproven, p.refuseNotedCancel(payment.Ref)); err != nil {
		return err
	}
	payment.Expires = f.timeLeft()
	outcomes, err := p.confirm(ctx, []client.Payment{payment}, func() error { return cmp.Or(check(), p.refuseUnchecked()) }, client.Options{Wait: f.wait})
	if err != nil {
		if order != nil && !errors.Is(err, client.ErrMayBeStored) {
			order.refused()
		}
		return err
	}
	if order != nil {
		if err := order.awaits(outcomes[0], f.wait); err != nil {
			cmd.PrintErrf("If this run is killed, give an equal payment a --ref: %v\n", err)
		}
	}
	_ = p.store.Close() // each save was synced
	await(ctx, p.client, outcomes, f.wait)
	outcome := outcomes[0]
	if err := showOutcome(cmd, f.asJSON, outcome, p.shown()); err != nil {
		return exitError{err, exitUndecided}
	}
	if order != nil {
		if err := order.end(outcome, f.wait); err != nil {
			cmd.PrintErrf("The same command would follow this payment again; give it a --ref to pay anew: %v\n", err)
		}
	}
	return verdict(f.wait, outcome)
}

func newFaucetCommand() *cobra.Command {
	var f networkFlags
	var amount string
	command := &cobra.Command{
		Use:               "faucet [TO]",
		Short:             "Get play money on a devnet",
		Long:              "Get play money from a devnet's last funded account. With no receiver it pays your\ndefault key, and makes that if you have none.",
		Example:           "  quillway faucet\n  quillway faucet alice --amount 5000",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeKeys,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			dev := c.Genesis().Opening.Dev
			if dev == nil || dev.Keyed == 0 {
				return errors.New("only a devnet has a faucet")
			}
			to, err := faucetReceiver(cmd, args, currenciesOf(ctx, c))
			if err != nil {
				return err
			}
			p, err := (&payerFlags{from: fmt.Sprint(keyring.DevPrefix, dev.Keyed-1, "@", to.Currency())}).openNamed(ctx, c)
			if err != nil {
				return err
			}
			defer p.store.Close()
			// Everyone has the faucet's key, so somebody else may use the same nonce.
			p.ShareKey()
			payment := client.Payment{To: to, Memo: []byte("faucet"), EvenIfFrozen: true}
			payment.Amount, err = p.amounts.Parse(cmp.Or(amount, p.amounts.Currency.Format(1_000_000)))
			if err = cmp.Or(p.unproven, err); err != nil {
				return err
			}
			outcome := client.Outcome{Status: client.Rejected}
			for outcome.Status == client.Rejected {
				outcome, err = p.Send(ctx, payment, client.Options{})
				if err != nil {
					return err
				}
			}
			if err := showOutcome(cmd, f.asJSON, outcome, p.shown()); err != nil || outcome.Paid() {
				return err
			}
			return exitError{errors.New("not confirmed yet; `quillway status` shows whether blocks are flowing"), exitUndecided}
		}),
	}
	f.bind(command, time.Minute)
	command.Flags().StringVar(&amount, "amount", "", "how much (default: a million of the smallest unit)")
	return command
}

func faucetReceiver(cmd *cobra.Command, args []string, known currencies) (ledger.Key, error) {
	named, err := resolveAccount(nameOr(args), 0, known.named)
	to := named.address
	if len(args) > 0 || !errors.Is(err, fs.ErrNotExist) {
		return to, err
	}
	ring, err := keyring.Default()
	if err != nil {
		return to, err
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return to, err
	}
	cmd.PrintErrf("Making your default key, in %s.\n", ring.Path(defaultKey))
	return ledger.KeyOf(key), ring.Create(defaultKey, key)
}
