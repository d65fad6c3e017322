package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// ErrAllPaid says that a payout has no row left to pay.
var ErrAllPaid = errors.New("every row has been paid already")

// DraftPayout begins a payout whose keys are elsewhere, so it suits a wallet from NewKeylessWallet. It leaves out the payments
// that are paid already, and refuses the others as SendAll would. Each is a plain payment with a Ref. All have the first one's fee
// and expiry, which is by default OrderLifetime.
//
// Co-signers sign it as they do an order, and then SubmitPayout sends it. If another transfer of the account's comes before its
// first part, draft it again.
func (w *Wallet) DraftPayout(ctx context.Context, payments []Payment) (*ledger.Payout, error) {
	return w.DraftPayoutInTurn(ctx, payments, nil)
}

// DraftPayoutInTurn is DraftPayout for payments of which some have refs that another machine could give to other terms, as a file's
// numbered rows have. inTurn lists their indexes, in the order in which they must be paid. SubmitPayout sends none of those until this
// payout has paid the ones before it that have the same receiver. So beyond the first part, a receiver's rows take a block each.
func (w *Wallet) DraftPayoutInTurn(ctx context.Context, payments []Payment, inTurn []int) (*ledger.Payout, error) {
	isInTurn := make([]bool, len(payments))
	for _, i := range inTurn {
		if i < 0 || i >= len(payments) || isInTurn[i] {
			return nil, fmt.Errorf("the index %d in turn is no payment's, or comes twice", i)
		}
		isInTurn[i] = true
	}
	orders := make([]*order, len(payments))
	for i, p := range payments {
		if first := payments[0]; p.Ref == "" || p.kind() != ledger.Pay || p.Fee != first.Fee || p.Expires != first.Expires || !p.EndsAt.Equal(first.EndsAt) || p.ValidUntil != first.ValidUntil || p.ValidFor != first.ValidFor {
			return nil, fmt.Errorf("payment %d: a payout has plain payments with refs, and one fee and expiry", i+1)
		}
		orders[i] = w.newOrder(p.Ref)
		orders[i].payment = &p
	}
	if err := cmp.Or(checkPayments(payments), w.needRefs(ctx)); err != nil {
		return nil, err
	}
	unpaid, account, err := w.findUnpaid(ctx, orders)
	if err != nil {
		return nil, err
	}
	if _, err := w.checkReceivers(ctx, payments, unpaid.signed); err != nil {
		return nil, err
	}
	inTurn = slices.DeleteFunc(slices.Clone(inTurn), func(i int) bool { return unpaid.signed[i] != nil })
	var others []int
	for i := range payments {
		if !isInTurn[i] && unpaid.signed[i] == nil {
			others = append(others, i)
		}
	}
	if err := w.checkFirstInTurn(ctx, payments, inTurn, others); err != nil {
		return nil, err
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	cost, err := w.checkTerms(payments, unpaid.signed)
	if err := cmp.Or(w.checkNew(payments, unpaid.signed), err, w.checkFunds(cost, w.spare())); err != nil {
		return nil, err
	}
	terms := w.completeOrder(payments[0], account.Nonce)
	terms.Memo, terms.Since = nil, account.Height
	steps := w.inSteps(unpaid.at(inTurn), unpaid.at(others))
	return ledger.NewPayout(w.client.Genesis().ChainID(), w.key, w.policyFor(terms.Generation), terms, steps...)
}

// unpaidRows lists both by the payment's place.
type unpaidRows struct {
	rows   []ledger.Row
	signed []ledger.Transfer // nil unless it is paid
}

func (u unpaidRows) at(places []int) []ledger.Row {
	rows := make([]ledger.Row, len(places))
	for n, i := range places {
		rows[n] = u.rows[i]
	}
	return rows
}

// findUnpaid returns a proof of the account, up to which no transfer has the ref of one of the rows.
func (w *Wallet) findUnpaid(ctx context.Context, orders []*order) (unpaid unpaidRows, account Account, _ error) {
	if _, err := w.newAdmission(orders); err != nil {
		return unpaid, account, err
	}
	if _, err := w.client.Account(ctx, w.key); err != nil { // the prices must rest on a recent proof
		return unpaid, account, w.asRefusal(err)
	} else if err := w.refresh(ctx, time.Now()); err != nil {
		return unpaid, account, err
	}
	account = w.provenAccount()
	if err := w.follow(ctx, orders, account); err != nil {
		return unpaid, account, err
	}
	unpaid = unpaidRows{make([]ledger.Row, len(orders)), make([]ledger.Transfer, len(orders))}
	for i, o := range orders {
		switch p := o.payment; {
		case !o.isUsed() && (o.old != nil || o.Old != nil || !o.isClear || o.Clear.Nonce < account.Nonce):
			return unpaid, account, fmt.Errorf("payment %d: an earlier release or network may have paid %q; settle that with the keys at hand", i+1, o.text)
		case !o.isUsed():
			unpaid.rows[i] = ledger.Row{To: p.To, Amount: p.Amount, Memo: p.Memo, Ref: o.ref}
		case o.use.Transfer == nil:
			return unpaid, account, fmt.Errorf("payment %d: %q was paid by a transfer that cannot be read; leave it out", i+1, o.text)
		case o.use.judgedBy(p.wasSignedAs).Verdict().Do != once.Paid:
			return unpaid, account, fmt.Errorf("payment %d: %w: %q has been closed, or has paid other terms, in %s", i+1, ErrRefReused, o.text, o.use.ID)
		default:
			unpaid.signed[i] = o.use.Transfer
		}
	}
	if !slices.ContainsFunc(unpaid.signed, func(t ledger.Transfer) bool { return t == nil }) {
		return unpaid, account, ErrAllPaid
	}
	return unpaid, account, nil
}

// SubmitPayout is Submit for a payout that has its signatures, and returns an outcome for each part. Calling it again is always safe.
//
// Once the first part is confirmed, the others are valid for as long as the window of refs has it, whatever else the account sends.
// After that they stay Pending until they expire, and the gateways say that they have lapsed. A confirmed part may have skipped
// some rows: see Transfer.SkippedRows. To pay whatever is left, draft the payout again. Rows that must come after a skipped one are not
// sent: see ReasonOutOfTurn.
//
// Rather than have rows skipped for want of funds, it sends nothing more, and returns ErrInsufficientFunds with the outcomes so far.
// So on a private network it must be able to read the account, or it fails with ErrNeedsPass.
func (c *Client) SubmitPayout(ctx context.Context, payout *ledger.Payout, options Options) ([]Outcome, error) {
	parts, err := payout.Finish()
	if err := cmp.Or(err, c.checkGoal(options.Wait)); err != nil {
		return nil, err
	}
	outcomes, all := c.newOutcomes(parts)
	if err := c.checkCovered(ctx, all); err != nil {
		return outcomes, err
	}
	skipped := skippedReceivers{}
	for from, to := 0, 1; to < len(parts); from, to = to, endOfStep(parts, to) {
		sent, err := c.Submit(ctx, parts[from:to], Options{})
		if err != nil {
			return nil, err
		}
		copy(outcomes[from:], sent)
		skipped.note(sent)
		followers, unpaid := all[to:], slices.IndexFunc(sent, func(o Outcome) bool { return !o.Paid() })
		if unpaid >= 0 && (from == 0 || sent[unpaid].Status == Pending) {
			for _, o := range followers { // none can be confirmed without the lead, and none is sent before a step that is pending
				o.Status, o.Reason = sent[unpaid].Status, sent[unpaid].Reason
			}
			return outcomes, nil
		} else if unpaid >= 0 || parts[to].BeginsStep(parts[to-1]) && skipped.hasOneOf(parts[to:endOfStep(parts, to)]) {
			c.withhold(ctx, followers)
			return outcomes, nil
		} else if err := c.checkCovered(ctx, followers); err != nil {
			return outcomes, err
		}
	}
	return c.Submit(ctx, parts, options)
}

// checkCovered fails if it is the turn of some parts of a payout, and their sender is proven to lack the funds for those that are left.
// It may decide the outcomes of those that an earlier call has paid.
func (c *Client) checkCovered(ctx context.Context, parts []*Outcome) error {
	first := parts[0].Transfer
	account, err := c.Account(ctx, first.From())
	if errors.Is(err, ErrNeedsPass) { // no waiting would mend that
		return err
	} else if err != nil || first.Leads() && account.Nonce != first.SignedNonce() || first.ExpiredAfter(&account.Proof.Header) {
		return nil //nolint:nilerr // Submit waits out whatever is wrong
	}
	settings, err := c.Settings(ctx)
	if err != nil {
		return nil //nolint:nilerr // likewise
	}
	currency, cost := settings.Currencies().Of(first.Currency()), uint64(0)
	for _, part := range parts {
		cost += costOf(part.Transfer)
	}
	spare := account.Balance - min(account.Balance, currency.Reserve)
	for i := 0; cost > spare && first.Follows() && i < len(parts); i++ {
		found := *parts[i]
		if !found.Paid() {
			if found, err = c.Check(ctx, found.Transfer); err != nil {
				return nil //nolint:nilerr // likewise
			}
		}
		if found.Paid() && found.Height <= account.Height {
			cost, *parts[i] = cost-costOf(parts[i].Transfer), found
		}
	}
	if cost > spare {
		return fmt.Errorf("%w: %s has %s to spend, and the payout needs %s", ErrInsufficientFunds, first.From().Address(), currency.Format(spare), currency.Format(cost))
	}
	return nil
}

// costOf is what a bulk transfer costs if all its rows are paid.
func costOf(bulk ledger.Transfer) uint64 {
	cost := bulk.Fee()
	for _, row := range bulk.Rows() {
		cost += row.Amount
	}
	return cost
}
