package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// ErrAllPaid says that a payout has no row left to pay.
var ErrAllPaid = errors.New("every row has been paid already")

// ErrTooManyRows says that a payout's unpaid rows do not fit in one bulk transfer. Split them, and have one payout paid before
// you draft the next.
var ErrTooManyRows = errors.New("too many rows for one order")

// DraftPayout begins a payout whose keys are elsewhere, so it suits a wallet from NewKeylessWallet. It leaves out the payments
// that are paid already, and refuses the others as SendAll would. Each is a plain payment with a Ref. All have the first one's fee
// and expiry, which is by default OrderLifetime. They must fit in one bulk transfer: see ErrTooManyRows.
//
// Co-signers sign it as they do an order, and then SubmitPayout sends it. If another transfer of the account's comes first,
// draft it again.
func (w *Wallet) DraftPayout(ctx context.Context, payments []Payment) (*ledger.Payout, error) {
	orders := make([]*order, len(payments))
	for i, p := range payments {
		if first := payments[0]; p.Ref == "" || p.kind() != ledger.Pay || p.Fee != first.Fee || p.Expires != first.Expires || p.ValidUntil != first.ValidUntil || p.ValidFor != first.ValidFor {
			return nil, fmt.Errorf("payment %d: a payout has plain payments with refs, and one fee and expiry", i+1)
		}
		orders[i] = w.newOrder(p.Ref)
		orders[i].payment = &p
	}
	if err := cmp.Or(checkPayments(payments), w.needRefs(ctx)); err != nil {
		return nil, err
	}
	unpaid, nonce, err := w.findUnpaid(ctx, orders)
	if err != nil {
		return nil, err
	}
	if _, err := w.checkReceivers(ctx, payments, unpaid.signed); err != nil {
		return nil, err
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	if fit := w.rowsThatFit(unpaid.rows); fit < len(unpaid.rows) {
		return nil, fmt.Errorf("%w: only the first %d of the %d unpaid rows fit", ErrTooManyRows, fit, len(unpaid.rows))
	}
	cost, err := w.checkTerms(payments, unpaid.signed)
	if err := cmp.Or(w.checkNew(payments, unpaid.signed), err, w.checkFunds(cost, w.spare())); err != nil {
		return nil, err
	}
	terms := w.completeOrder(payments[0], nonce)
	terms.Memo = nil
	return ledger.NewPayout(w.client.Genesis().ChainID(), w.key, w.policyFor(terms.Generation), terms, unpaid.rows)
}

type unpaidRows struct {
	rows   []ledger.Row
	signed []ledger.Transfer // by the payment's place: nil unless it is paid
}

// findUnpaid returns a nonce below which no transfer has the ref of one of the rows.
func (w *Wallet) findUnpaid(ctx context.Context, orders []*order) (unpaid unpaidRows, nonce uint64, _ error) {
	if _, err := w.newAdmission(orders); err != nil {
		return unpaid, 0, err
	}
	if _, err := w.client.Account(ctx, w.key); err != nil { // the prices must rest on a recent proof
		return unpaid, 0, w.asRefusal(err)
	} else if err := w.refresh(ctx, time.Now()); err != nil {
		return unpaid, 0, err
	}
	account := w.provenAccount()
	if err := w.follow(ctx, orders, account); err != nil {
		return unpaid, 0, err
	}
	unpaid.signed = make([]ledger.Transfer, len(orders))
	for i, o := range orders {
		switch p := o.payment; {
		case !o.isUsed() && (o.old != nil || o.Old != nil || !o.isClear || o.Clear.Nonce < account.Nonce):
			return unpaid, 0, fmt.Errorf("payment %d: an earlier release or network may have paid %q; settle that with the keys at hand", i+1, o.text)
		case !o.isUsed():
			unpaid.rows = append(unpaid.rows, ledger.Row{To: p.To, Amount: p.Amount, Memo: p.Memo, Ref: o.ref})
		case o.use.Transfer == nil:
			return unpaid, 0, fmt.Errorf("payment %d: %q was paid by a transfer that cannot be read; leave it out", i+1, o.text)
		case o.use.judgedBy(p.wasSignedAs).Verdict().Do != once.Paid:
			return unpaid, 0, fmt.Errorf("payment %d: %w: %q has been closed, or has paid other terms, in %s", i+1, ErrRefReused, o.text, o.use.ID)
		default:
			unpaid.signed[i] = o.use.Transfer
		}
	}
	if unpaid.rows == nil {
		return unpaid, 0, ErrAllPaid
	}
	return unpaid, account.Nonce, nil
}

// rowsThatFit is how many of the first rows one bulk transfer holds. The caller holds w.mu.
func (w *Wallet) rowsThatFit(rows []ledger.Row) int {
	count, listed := 1, listedRowBytes+len(rows[0].Memo)
	for ; count < min(len(rows), ledger.MaxBulkRows); count++ {
		listed += listedRowBytes + len(rows[count].Memo)
		if listed > mostListedBytes || ledger.BulkBlockBytes(2*ledger.MaxTransferBytes, count+1, listed) > w.settings.MaxBulkBlockBytes() {
			break
		}
	}
	return count
}

// SubmitPayout is Submit for a payout that has its signatures. Calling it again is always safe.
//
// A confirmed payout may have skipped some rows: see Transfer.SkippedRows. To pay those, draft it again. Rather than have rows
// skipped for want of funds, it sends nothing and fails with ErrInsufficientFunds.
func (c *Client) SubmitPayout(ctx context.Context, payout *ledger.Payout, options Options) (Outcome, error) {
	bulk, err := payout.Finish()
	if err := cmp.Or(err, c.checkGoal(options.Wait)); err != nil {
		return Outcome{}, err
	} else if err := c.checkCovered(ctx, bulk); err != nil {
		return Outcome{}, err
	}
	outcomes, err := c.Submit(ctx, []ledger.Transfer{bulk}, options)
	if err != nil {
		return Outcome{}, err
	}
	return outcomes[0], nil
}

// checkCovered fails if it is a bulk transfer's turn, and its sender is proven to lack the funds for it.
func (c *Client) checkCovered(ctx context.Context, bulk ledger.Transfer) error {
	account, err := c.Account(ctx, bulk.From())
	if err != nil || account.Nonce != bulk.SignedNonce() || bulk.ExpiredAfter(&account.Proof.Header) {
		return nil //nolint:nilerr // Submit waits out whatever is wrong
	}
	settings, err := c.Settings(ctx)
	if err != nil {
		return nil //nolint:nilerr // likewise
	}
	currency, cost := settings.Currencies().Of(bulk.Currency()), bulk.Fee()
	for _, row := range bulk.Rows() {
		cost += row.Amount
	}
	if spare := account.Balance - min(account.Balance, currency.Reserve); cost > spare {
		return fmt.Errorf("%w: %s has %s to spend, and the payout needs %s", ErrInsufficientFunds, bulk.From().Address(), currency.Format(spare), currency.Format(cost))
	}
	return nil
}
