package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// ErrAllPaid says that a payout has no row left to pay.
var ErrAllPaid = errors.New("every row has been paid already")

// ErrNeedsParts says that a payout's rows do not fit in one bulk transfer, and that PayoutOptions.InParts was not set.
var ErrNeedsParts = errors.New("the payout needs several parts")

// PayoutOptions are those of DraftPayout.
type PayoutOptions struct {
	// InParts allows more rows than one bulk transfer holds. It is off because whoever has the signed file could then send a later
	// part out of turn, and so pay a row again that has been paid in another way. See docs/approvals.md.
	InParts bool
}

// DraftPayout begins a payout whose keys are elsewhere, so it suits a wallet from NewKeylessWallet. It leaves out the payments
// that are paid already, and refuses the others as SendAll would. Each is a plain payment with a Ref. All have the first one's fee
// and expiry, which is by default OrderLifetime.
//
// Co-signers sign it as they do an order, and then SubmitPayout sends it. If another transfer of the account's comes first,
// draft it again.
func (w *Wallet) DraftPayout(ctx context.Context, payments []Payment, options PayoutOptions) (*ledger.Payout, error) {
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
	cost, err := w.checkTerms(payments, unpaid.signed)
	if err := cmp.Or(w.checkNew(payments, unpaid.signed), err, w.checkFunds(cost, w.spare())); err != nil {
		return nil, err
	}
	terms, parts := w.completeOrder(payments[0], nonce), w.inParts(unpaid.rows)
	if terms.Memo = nil; len(parts) > 1 && !options.InParts {
		return nil, fmt.Errorf("%w, since it has %d unpaid rows", ErrNeedsParts, len(unpaid.rows))
	}
	return ledger.NewPayout(w.client.Genesis().ChainID(), w.key, w.policyFor(terms.Generation), terms, parts)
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

// inParts cuts rows into bulk transfers. If there are several, the first is short by a random number. The parts of two drafts then
// seldom have the same nonces, so the one does not open the way for the other. The caller holds w.mu.
func (w *Wallet) inParts(rows []ledger.Row) (parts [][]ledger.Row) {
	for len(rows) > 0 {
		count, listed := 1, listedRowBytes+len(rows[0].Memo)
		for ; count < min(len(rows), ledger.MaxBulkRows); count++ {
			listed += listedRowBytes + len(rows[count].Memo)
			if listed > mostListedBytes || ledger.BulkBlockBytes(2*ledger.MaxTransferBytes, count+1, listed) > w.settings.MaxBulkBlockBytes() {
				break
			}
		}
		if parts == nil && count < len(rows) {
			count -= rand.N(count/2 + 1)
		}
		parts, rows = append(parts, rows[:count]), rows[count:]
	}
	return parts
}

// SubmitPayout sends a payout's parts in turn, and returns an outcome for each that it has come to. It stops at the first that is not
// confirmed, since only the earlier parts show that a later one's refs are still unused. Calling it again is always safe.
//
// A confirmed part may have skipped some rows: see Transfer.SkippedRows. Rather than have rows skipped for want of funds, it stops
// with ErrInsufficientFunds. To pay any that are left, draft the payout again.
func (c *Client) SubmitPayout(ctx context.Context, payout *ledger.Payout, options Options) (outcomes []Outcome, _ error) {
	parts, err := payout.Finish()
	if err := cmp.Or(err, c.checkGoal(options.Wait)); err != nil {
		return nil, err
	}
	for i, part := range parts {
		if err = c.checkCovered(ctx, part); err != nil {
			break
		}
		var sent []Outcome
		if sent, err = c.Submit(ctx, []ledger.Transfer{part}, Options{}); err != nil {
			break
		}
		if outcomes = append(outcomes, sent[0]); !sent[0].Paid() {
			break
		} else if options.Progress != nil {
			options.Progress(i+1, len(parts))
		}
	}
	_ = c.Await(ctx, outcomes, options.Wait) // they then stay below that status
	return outcomes, err
}

// checkCovered fails if it is a bulk transfer's turn, and its sender is proven to lack the funds for it.
func (c *Client) checkCovered(ctx context.Context, part ledger.Transfer) error {
	account, err := c.Account(ctx, part.From())
	if err != nil || account.Nonce != part.SignedNonce() || part.ExpiredAfter(&account.Proof.Header) {
		return nil //nolint:nilerr // Submit waits out whatever is wrong
	}
	settings, err := c.Settings(ctx)
	if err != nil {
		return nil //nolint:nilerr // likewise
	}
	currency, cost := settings.Currencies().Of(part.Currency()), part.Fee()
	for _, row := range part.Rows() {
		cost += row.Amount
	}
	if spare := account.Balance - min(account.Balance, currency.Reserve); cost > spare {
		return fmt.Errorf("%w: %s has %s to spend, and the payout's next part needs %s", ErrInsufficientFunds, part.From().Address(), currency.Format(spare), currency.Format(cost))
	}
	return nil
}
