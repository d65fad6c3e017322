package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

func newOrderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "order",
		Short: "Sign a transfer on several machines, or offline, and send it",
		Long: `An order is a transfer in a file, which collects signatures. "send", "freeze",
"unfreeze", "seize" and "pocket" write one if they are given --order, and need no key
for it. An exchange is one order, with both of its legs, and so is a payout from
"send --csv", with all its rows.

Co-signers may pass one file round, or sign copies side by side. The file holds no
secret, but whoever has enough signatures can send it until it expires, by default
after three days. docs/money.md is the guide.`,
		Example: `  quillway send qw1... 50000USD --from treasury --order topup.json
  quillway order sign topup.json --genesis genesis.json --out ana.json
  quillway order submit ana.json bo.json cy.json`,
	}
	command.AddCommand(newShowOrderCommand(), newSignOrderCommand(), newSubmitOrderCommand())
	return command
}

var errNamesNoSigners = errors.New("--from is an address, which does not say who may sign; name its policy")

// writeOrder drafts a transfer for co-signers.
func (f *sendFlags) writeOrder(ctx context.Context, cmd *cobra.Command, c *client.Client, from source, payment client.Payment) error {
	if from.unproven != nil {
		return from.unproven
	} else if from.address.HasPolicy() && from.policy.IsZero() {
		return errNamesNoSigners
	}
	order, err := c.NewOrder(ctx, client.Draft{Policy: from.policy, From: from.address, Payment: payment, Nonce: given(cmd.Flags(), "nonce", &f.nonce)})
	if err != nil {
		return err
	}
	return f.saveOrder(ctx, cmd, c, singleOrder{order})
}

func (f *sendFlags) saveOrder(ctx context.Context, cmd *cobra.Command, c *client.Client, order orderFile) error {
	tracked := track(order)
	if !order.preview()[0].Kind().ByFreezer() { // which moves no money
		isNonceChosen := cmd.Flags().Changed("nonce")
		err := tracked.refuseRedraft(isNonceChosen)
		if err == nil && c.Genesis().Opening.Dev == nil { // a devnet begins with nobody paid
			err = tracked.refuseRefounded(isNonceChosen)
		}
		if err != nil {
			return err
		}
	}
	if err := writeDraft(cmd, f.order, order, ""); err != nil {
		return err
	}
	warnIfUnnoted(cmd, tracked.drafted())
	return showOrder(cmd, f.asJSON, order, currenciesOf(ctx, c), fmt.Sprintf("\nNothing has been sent. Give %s to the co-signers, for `quillway order sign`.\n", f.order))
}

// readAsCosigner has the client read, on a private network, with any key of the user's that may sign a transfer.
func readAsCosigner(c *client.Client, t ledger.Transfer) error {
	find := c.Config().FindReader
	if find == nil || !t.HasPolicy() {
		return nil
	}
	c.KnowPocket(t.Pocket())
	for _, key := range t.Policy().Keys {
		reader, err := find(key)
		if err != nil {
			return err
		} else if reader == nil {
			continue
		}
		if t.Kind() == ledger.Seize {
			reader.Account, reader.Policy = t.Policy().Address(t.Currency()), t.Policy()
		} else if !t.From().IsPocket() {
			reader.Account, reader.Policy, reader.Generation = t.From(), t.Policy(), t.Generation()
		}
		return c.ReadAs(*reader)
	}
	return nil
}

func refuseFrozenReceivers(ctx context.Context, c *client.Client, transfers []ledger.Transfer, evenIfFrozen bool) error {
	if err := readAsCosigner(c, transfers[0]); err != nil {
		return err
	}
	if evenIfFrozen || transfers[0].Kind().ByFreezer() {
		return nil
	}
	for _, t := range transfers {
		to := t.To()
		if t.Kind() == ledger.Hold {
			to = t.Pocket().Payee
		}
		if receiver, _, err := readReceiver(ctx, c, t.From(), to); receiver.Frozen {
			return fmt.Errorf("%s: %w", to.Address(), client.ErrReceiverFrozen)
		} else if err != nil && !errors.Is(err, client.ErrUnknownAccount) {
			return err
		}
	}
	return nil
}

// readReceiver proves an account, or on a private network takes a gateway's word for as much as a payer may know.
func readReceiver(ctx context.Context, c *client.Client, from, to ledger.Key) (_ api.Payable, provenBy *ledger.Header, _ error) {
	if c.Genesis().Settings.Private() {
		receiver, err := c.Payable(ctx, from, to)
		return receiver, nil, err
	}
	account, err := c.Account(ctx, to)
	if err != nil {
		return api.Payable{}, nil, err
	}
	isOpen := account.Balance > 0 || account.Nonce > 0 || account.Opened // an empty record has yet to be opened
	return api.Payable{Open: isOpen, Frozen: account.Frozen, Unadmitted: account.Unadmitted, Height: account.Height}, &account.Proof.Header, nil
}

// maySign returns the keys that may sign a transfer.
func maySign(t ledger.Transfer) []ledger.Key {
	if t.HasPolicy() {
		return t.Policy().Keys
	}
	return []ledger.Key{t.From()}
}

// describeSigning says which of the keys that may sign have done so.
func describeSigning(order cosigned, keys []ledger.Key) string {
	text := fmt.Sprintf("It needs %d more of these keys:\n", order.Missing())
	for _, key := range keys {
		text += "  " + key.Address()
		if slices.Contains(order.Signers(), key) {
			text += "  has signed"
		}
		text += "\n"
	}
	return text
}

func describeExpiry(t ledger.Transfer) string {
	expiry := "never"
	if t.ValidUntil() > 0 {
		expiry = fmt.Sprint("after block ", t.ValidUntil())
	}
	if deadline := formatTime(time.UnixMilli(int64(t.DeadlineMillis()))); t.DeadlineMillis() > 0 && t.ValidUntil() > 0 {
		expiry = "at " + deadline + ", or " + expiry
	} else if t.DeadlineMillis() > 0 {
		expiry = "at " + deadline
	}
	return expiry
}

const unnamedCurrency = "\nWARNING: the amounts count the smallest unit, since this machine knows no name for the currency. If it has one, give --settings.\n"

// showOrder shows all that a signature would cover, from the order's own bytes.
func showOrder(cmd *cobra.Command, asJSON bool, order orderFile, known currencies, last string) error {
	if payout, ok := order.(payoutOrder); ok {
		return showPayout(cmd, asJSON, payout, known, last)
	}
	transfers, signed := order.preview(), order.Signers()
	t, text, unnamed := transfers[0], fmt.Sprintf("An order on chain %s:", order.ChainID().Short()), false
	var legs []transferReport
	for i, t := range transfers {
		if i > 0 {
			text += "\n\nAnd, both or neither:"
		}
		currency := known.shown(t.Currency())
		text += fmt.Sprintf("%s\n  nonce   %d", describeTransfer(t, currency, true), t.SignedNonce())
		legs, unnamed = append(legs, reportTransfer(t, currency)), unnamed || currency.Code == ""
	}
	expiry := describeExpiry(t)
	if t.Since() > 0 || t.Ref().IsNamed() { // no order of this program's has either
		expiry += fmt.Sprintf("\n  ref     %s, claimed unused up to block %d. It may be paid beside another order with its nonce.", t.Ref(), t.Since())
	}
	text += fmt.Sprintf("\n  expires %s\n  id      %s\n\n%s", expiry, order.ID(), describeSigning(order, maySign(t)))
	if unnamed {
		text += unnamedCurrency
	}
	report := struct {
		ID ledger.Hash `json:"id"`
		*transferReport
		Legs    []transferReport `json:"legs,omitempty"` // of an exchange, in place of one transfer
		Signed  []ledger.Key     `json:"signed"`
		Missing int              `json:"missing"`
	}{order.ID(), &legs[0], nil, signed, order.Missing()}
	if len(legs) > 1 {
		report.transferReport, report.Legs = nil, legs
	}
	return show(cmd, asJSON, report, "%s%s", text, last)
}

func newShowOrderCommand() *cobra.Command {
	var trust offlineFlags
	var asJSON, rows bool
	command := &cobra.Command{
		Use:   "show ORDER...",
		Short: "Show what an order says, and who has signed these copies of it",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			network, err := trust.open(cmd.Context())
			if err != nil {
				return err
			}
			order, err := readOrder(network.genesis, files)
			if err != nil {
				return err
			} else if rows {
				return listRows(cmd, order, network.currencies)
			}
			return showOrder(cmd, asJSON, order, network.currencies, "")
		},
	}
	trust.bind(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	command.Flags().BoolVar(&rows, "rows", false, "print a payout's rows, as CSV")
	command.MarkFlagsMutuallyExclusive("json", "rows")
	return command
}

func newSignOrderCommand() *cobra.Command {
	var trust offlineFlags
	var keys []string
	var out, id string
	var until uint64
	command := &cobra.Command{
		Use:   "sign ORDER",
		Short: "See what an order says, and sign it",
		Long: `See what an order says, and sign it with those of its keys that you hold. It uses
no network. What it shows is read from the very bytes that you would sign.

A signature cannot be withdrawn. It is good until the order expires, or another
transfer uses its nonce. Once a payout has begun, other transfers no longer end it.

Only for an exchange does it ask QUILLWAY_GATEWAYS, to prove that the order expires
soon. Otherwise whoever signs last could wait for the rate to move. Offline, give --until.`,
		Example: "  quillway order sign topup.json --genesis genesis.json --out ana.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			network, err := trust.open(cmd.Context())
			if err != nil {
				return err
			}
			order, err := readOrder(network.genesis, files)
			if err != nil {
				return err
			}
			if err := showOrder(cmd, false, order, network.currencies, "\n"); err != nil {
				return err
			}
			if trade, ok := order.(tradeOrder); ok {
				if err := checkExchange(cmd, trade.Trade, trust, until); err != nil {
					return fmt.Errorf("nothing was signed: %w", err)
				}
			}
			if err := confirm(cmd, "Sign this order?", order.ID(), "id", id); err != nil {
				return fmt.Errorf("nothing was signed: %w", err)
			}
			if err := signOrder(order, maySign(order.preview()[0]), keys); err != nil {
				return err
			}
			out = cmp.Or(out, fmt.Sprintf("%s-%s.order", order.ID().Short(), ledger.LeafHash(encodeOrder(order)).Short()))
			if err := writeDocument(out, encodeOrder(order)); err != nil {
				return err
			}
			return show(cmd, false, nil, "Signed, in %s, which needs %d more. Pass it to a co-signer, or to whoever will submit it.\n", out, order.Missing())
		},
	}
	trust.bind(command)
	command.Flags().StringArrayVar(&keys, "key", nil, "a `key` to sign with (default: any of your keys that the order needs)")
	command.Flags().StringVarP(&out, "out", "o", "", "the `file` to write (default: one named for the order and its signatures)")
	command.Flags().StringVar(&id, "id", "", "sign without asking, if this is the order's id")
	command.Flags().Uint64Var(&until, "until", 0, "sign an exchange with no network, if it expires by this `block`")
	return command
}

func signOrder(order cosigned, maySign []ledger.Key, names []string) error {
	if order.Missing() == 0 {
		return errors.New("it has all the signatures that it needs, and can be submitted")
	}
	ring, err := keyring.Default()
	if err != nil {
		return err
	}
	wanted := slices.DeleteFunc(slices.Clone(maySign), func(key ledger.Key) bool { return slices.Contains(order.Signers(), key) })
	signers, err := ring.Signers(names, wanted, order.Missing())
	if err != nil {
		return err
	}
	if len(signers) == 0 {
		return errors.New("you hold none of the keys that have yet to sign; name one with --key if it is kept elsewhere")
	}
	return signKept(order, signers)
}

func newSubmitOrderCommand() *cobra.Command {
	var f networkFlags
	var evenIfFrozen bool
	wait := client.Confirmed
	command := &cobra.Command{
		Use:   "submit ORDER...",
		Short: "Merge the signed copies of an order, and send it",
		Long: `Merge the signed copies of an order, send it, and wait for proof that it is confirmed.
It needs no key. An order is confirmed at most once, so running this again is safe.

` + exitHelp,
		Example: "  quillway order submit ana.json bo.json cy.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, files []string) error {
			order, err := readOrder(c.Genesis(), files)
			if err != nil {
				return err
			}
			transfers, err := order.finish()
			if err != nil {
				return fmt.Errorf("%w; `quillway order show` says who has yet to sign", err)
			} else if payout, ok := order.(payoutOrder); ok {
				return submitPayout(ctx, cmd, c, payout, wait, f.asJSON, evenIfFrozen)
			}
			t, known := transfers[0], currenciesOf(ctx, c)
			currency := known.shown(t.Currency())
			if err := refuseFrozenReceivers(ctx, c, transfers, evenIfFrozen); err != nil {
				if earlier, _ := c.Check(ctx, t); !earlier.Paid() && earlier.Status != client.Rejected {
					return err
				}
			}
			tracked := track(order)
			_, unkept := keepOrder(order, keyring.KeptOrder{})
			warnIfUnnoted(cmd, cmp.Or(unkept, tracked.submitting()))
			outcomes, err := c.Submit(ctx, transfers, client.Options{Wait: wait})
			if err != nil {
				return err
			}
			keepEnd(order, outcomes)
			if len(outcomes) > 1 {
				err = showExchange(cmd, f.asJSON, outcomes, known)
			} else {
				err = showOutcome(cmd, f.asJSON, outcomes[0], currency)
			}
			if err != nil {
				return exitError{err, exitUndecided}
			}
			tracked.end(outcomes[0], wait)
			tellOfPockets(ctx, cmd, c, outcomes)
			if o := outcomes[0]; o.Status == client.Pending && strings.HasSuffix(o.Reason, client.ReasonNeedsPass) {
				return exitError{fmt.Errorf("the gateways say that it can never be confirmed; to prove that, run this again with --as KEY or --pass FILE for %s", t.From().Address()), exitUndecided}
			}
			if o := outcomes[0]; o.Status == client.Pending && aboutFee.MatchString(o.Reason) {
				if len(outcomes) > 1 {
					return exitError{errors.New("the least fee has changed; run this again until it is rejected, and then write a new exchange"), exitUndecided}
				}
				return exitError{fmt.Errorf("its fee does not fit the least now in force; replace it with a new order that has --nonce %d, so that only one can be paid", t.SignedNonce()), exitUndecided}
			}
			// A replacement is a new order with a tag of its own, so no proof shows that it is for the same debt.
			if o := outcomes[0]; o.Status == client.Rejected && o.Reason == api.CodeFenced {
				return exitError{fmt.Errorf("the account has paid by ref since this order was written, so it can never be confirmed. If another order replaced it, its receiver has been paid; "+
					"read `quillway statement %s` before you write a new order", t.From().Address()), exitRejected}
			} else if o.Status == client.Rejected && o.Reason == api.CodeKeysChanged {
				return exitError{fmt.Errorf("the account's keys have changed since this order was written, so it can never be confirmed. If another order replaced it, its receiver has been paid; "+
					"read `quillway statement %s` before you write a new order", t.From().Address()), exitRejected}
			} else if o.Status == client.Rejected && o.Reason == api.CodeNonceUsed {
				return exitError{fmt.Errorf("another transfer has used nonce %d, so this order can never be confirmed. If that one replaced it, its receiver has been paid; "+
					"read `quillway statement %s` before you write a new order", t.SignedNonce(), t.From().Address()), exitRejected}
			}
			return verdict(wait, outcomes...)
		}),
	}
	f.bind(command, 5*time.Minute)
	command.Flags().Var(statusFlag{&wait}, "wait", "the status to wait for: confirmed, anchored or final")
	bindEvenIfFrozen(command, &evenIfFrozen)
	return command
}
