package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func newRequestCommand() *cobra.Command {
	var f networkFlags
	var to, memo string
	var expires time.Duration
	command := &cobra.Command{
		Use:   "request AMOUNT",
		Short: "Print a link that asks to be paid",
		Long: `Print a link for a wallet, or for "quillway send LINK". An account pays it once, however
often it is opened. The payment comes with the link's memo, so give each bill its own.
Check the amount when it comes, since nothing keeps a payer from changing a link.`,
		Example: `  quillway request 12.50USD --to shop --memo "invoice 77" --expires 15m`,
		Args:    cobra.ExactArgs(1),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			payee, err := new(payerFlags).source(to, 0, currenciesOf(ctx, c))
			if err := cmp.Or(err, payee.unproven); err != nil {
				return err
			}
			link := client.Link{To: payee.address, Memo: cmp.Or(memo, rand.Text())}
			if link.Amount, err = payee.amounts.Parse(args[0]); err != nil {
				return err
			}
			if expires >= time.Second {
				link.Expires = time.Now().Add(expires)
			} else if cmd.Flags().Changed("expires") {
				return errors.New("--expires must be a second or more")
			}
			text, err := link.Text(c.Genesis().ChainID())
			if err != nil {
				return err
			}
			return show(cmd, f.asJSON, map[string]string{"link": text, "memo": link.Memo}, "%s\n", text)
		}),
	}
	f.bind(command, time.Minute)
	command.Flags().StringVar(&to, "to", defaultKey, "the `account` to be paid, such as shop or shop@MXN")
	command.Flags().StringVar(&memo, "memo", "", "your `name` for the bill, of up to 64 bytes (default: a random one)")
	command.Flags().DurationVar(&expires, "expires", 0, "let it expire after this `time` (default: never)")
	return command
}

func isLink(args []string) bool {
	return len(args) == 1 && strings.HasPrefix(strings.ToLower(strings.TrimSpace(args[0])), client.LinkScheme)
}

// sendLink pays a link, or follows a payment that an earlier run has signed for it.
func (f *sendFlags) sendLink(ctx context.Context, cmd *cobra.Command, c *client.Client, text string) error {
	for _, flag := range []string{"memo", "ref", "expires", "valid-for", "order"} {
		if cmd.Flags().Changed(flag) {
			return fmt.Errorf("a link has its own memo, ref and expiry, so it does not go with --%s", flag)
		}
	}
	link, err := client.ParseLink(text, c.Genesis().ChainID())
	if err != nil {
		return err
	}
	return f.sendMade(ctx, cmd, c, link.To.Currency(), func(p *payer) (client.Payment, error) {
		if p.amounts.Number != link.To.Currency() {
			return client.Payment{}, fmt.Errorf("the link asks for %s, and --from holds another currency", currenciesOf(ctx, c).shown(link.To.Currency()).format(link.Amount))
		}
		amount := p.amounts.Currency.Format(link.Amount)
		cmd.PrintErrf("The link asks for %s, to %s, with the memo %q.\n", amount, link.To.Address(), link.Memo)
		if expected, err := p.optionalAmount("expect-total", f.expectTotal); err != nil || f.expectTotal != "" && expected != link.Amount {
			return client.Payment{}, cmp.Or(err, errors.New("that is not --expect-total; nothing was sent"))
		}
		payment, err := link.Payment()
		signed, _ := p.store.Find(link.Ref())
		if single, _ := p.store.Find(link.Memo); err == nil && signed == nil && single == nil && !f.dryRun { // its close would be that payment's own
			err = p.refuseCancelledName(ctx, link.Memo, link.Ref())
		} else if err == nil && signed == nil && !f.dryRun {
			err = p.refuseNotedCancel(link.Memo)
		} else if signed != nil && errors.Is(err, client.ErrLinkExpired) {
			link.Expires = time.Time{}
			payment, err = link.Payment()
			payment.Expires = time.Millisecond // so that it ends as paid, or else closed
		}
		return payment, err
	})
}

// sendMade makes one payment whose ref, receiver, amount and memo are not the flags' to give.
func (f *sendFlags) sendMade(ctx context.Context, cmd *cobra.Command, c *client.Client, currency uint8, draft func(*payer) (client.Payment, error)) error {
	from, err := f.source(f.from, currency, currenciesOf(ctx, c))
	if err != nil {
		return err
	}
	terms, err := f.terms(ctx, cmd, c, from)
	if err != nil {
		return err
	}
	f.maxFee = cmp.Or(f.maxFee, f.fee)
	p, err := f.openPayer(ctx, c, from)
	if err != nil {
		return err
	}
	defer p.store.Close()
	f.narrowChecks(p)
	p.separateNetwork = c.Genesis().Opening.Dev != nil
	payment, err := draft(p)
	if err != nil {
		return err
	} else if f.dryRun {
		report := struct {
			To     string `json:"to"`
			Amount uint64 `json:"amount,string"`
			Memo   string `json:"memo"` // in hex
			DryRun bool   `json:"dry_run"`
			currencyReport
		}{payment.To.Address(), payment.Amount, hex.EncodeToString(payment.Memo), true, p.shown()}
		return show(cmd, f.asJSON, report, nothingSent)
	}
	payment.Fee, payment.ValidUntil, payment.EvenIfFrozen = terms.Fee, terms.ValidUntil, terms.EvenIfFrozen
	if f.ref = payment.Ref; payment.Expires > 0 {
		f.began, f.expires = time.Now(), payment.Expires
	}
	return p.adviseReconciling(f.sendOne(ctx, cmd, p, payment))
}

func newRepayCommand() *cobra.Command {
	f := new(sendFlags)
	command := &cobra.Command{
		Use:   "refund ID [AMOUNT]",
		Short: "Give back a payment that you have received, or part of it",
		Long: `Pay back the sender of a transfer, or the home of the pocket that paid it. With no amount
it pays all that is left. The refunds of one payment never add up to more than it,
whichever machines make them. Each has the payment's id in its memo.

Running the command again pays nothing more, even if it was rejected. So give each
further refund of one payment a --ref of its own.

` + exitHelp,
		Example: "  quillway refund 9f2c... --from shop\n  quillway refund 9f2c... 3.00USD --from shop --ref broken-cup",
		Args:    cobra.RangeArgs(1, 2),
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			var id ledger.Hash
			if err := id.UnmarshalText([]byte(args[0])); err != nil {
				return fmt.Errorf("give the whole id of the transfer: %w", err)
			}
			return f.refund(ctx, cmd, c, id, args[1:])
		}),
	}
	f.bindPayer(command, defaultKey, "the `account` that was paid, such as shop or shop@MXN")
	f.bindSending(command)
	bindEvenIfFrozen(command, &f.evenIfFrozen)
	f.bindRef(command, "your own `name` for this refund, among those of the payment")
	for _, flag := range []string{"memo", "order", "nonce"} {
		command.Flag(flag).Hidden = true
	}
	command.Args = cobra.MatchAll(command.Args, func(*cobra.Command, []string) error {
		if f.memo != "" || f.order != "" {
			return errors.New("a refund has its own memo, and cannot be an order")
		}
		return nil
	})
	return command
}

// refund takes an amount, or none. A refund whose number goes to another machine's takes the next.
func (f *sendFlags) refund(ctx context.Context, cmd *cobra.Command, c *client.Client, id ledger.Hash, amounts []string) error {
	name, tried := f.ref, ""
	var lost error
	for {
		isOver := false
		err := f.sendMade(ctx, cmd, c, 0, func(p *payer) (client.Payment, error) {
			refund, err := p.draftRefund(ctx, id, amounts, name)
			if isOver = err != nil || refund.Ref == tried; isOver {
				return refund, cmp.Or(err, lost)
			}
			tried = refund.Ref
			return refund, nil
		})
		if lost = err; isOver || !errors.Is(err, client.ErrRefReused) {
			return err
		}
	}
}

func (p *payer) draftRefund(ctx context.Context, id ledger.Hash, amounts []string, name string) (refund client.Payment, err error) {
	var amount uint64
	if len(amounts) > 0 {
		amount, err = p.amounts.Parse(amounts[0])
	}
	if err := cmp.Or(err, p.unproven); err != nil {
		return refund, err
	} else if refund, err = p.NewRefund(ctx, id, amount, name); err != nil {
		return refund, err
	}
	signed, _ := p.store.Find(refund.Ref) // it never fails
	switch {
	case signed == nil && name != "":
		return refund, p.refuseCancelledName(ctx, name, refund.Ref)
	case signed == nil, client.IsRefundNamed(signed.Memo(), name): // to cancel its name here was to close this ref too
		return refund, nil
	}
	book, err := p.readBook(ctx)
	if _, isUsed := book.refs().Use(refund.Ref); isUsed { // the store's refund has lost this number
		p.guarded.overruled = map[string]ledger.Transfer{refund.Ref: nil}
	} else if err == nil {
		return refund, fmt.Errorf("another refund of this payment, of %s, was signed here and is not confirmed yet, and a payment's refunds go one at a time. "+
			"Nothing was sent. Run that refund's command again, or end it with `quillway cancel %s`", p.shown().format(signed.Amount()), signed.ID(p.client.Genesis().ChainID()))
	}
	return refund, err
}
