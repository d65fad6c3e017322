package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	// maxOpenOrders bounds a payer's memory. The rest wait in the database.
	maxOpenOrders = 1 << 16
	// stallAfter is how long a payer may decide nothing before it gives another replica a try, whose links or signer may work.
	stallAfter = 30 * time.Second
)

var (
	errStalled     = errors.New("no order has been decided for 30 s")
	errOtherWallet = errors.New("the wallet is of another account")
	needAPerson    = []error{ledger.ErrConflict, ledger.ErrUnknownRules, errOtherWallet, errOtherSchema}
	refusals       = []error{client.ErrInsufficientFunds, client.ErrFeeAboveLimit, client.ErrBelowReserve, client.ErrFrozen, client.ErrNotAllowed, client.ErrRefReused}
)

// Pay pays the account's orders, whichever replica placed them. Run it in every replica that has the key. One pays at a time,
// and if that one dies or freezes, another takes over within 4 s. It calls newWallet each time that it takes over.
//
// It returns when the context ends, or when a person must act: on a *client.StoreBehindError, ledger.ErrConflict or
// ledger.ErrUnknownRules, or if a restore has taken this release's tables away.
func (a *Account) Pay(ctx context.Context, newWallet func(client.Store) *client.Wallet) error {
	for {
		err := a.withLease(ctx, func(s *store) error { return (&payer{store: s, wallet: newWallet(s)}).run() })
		_, isBehind := errors.AsType[*client.StoreBehindError](err)
		if ctx.Err() != nil || isBehind || isAny(err, needAPerson) {
			return cmp.Or(ctx.Err(), err)
		}
		a.report(err)
		sleep(ctx, 2*retryEvery) // longer than the others, so that one of them is next
	}
}

func isAny(err error, kinds []error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

// A payer is one term of Pay. Whatever goes wrong ends the term, and the next starts afresh from the database.
type payer struct {
	*store
	wallet *client.Wallet
	open   atomic.Int64 // orders that it has read, and not decided
	moved  atomic.Bool  // some have been decided since run last looked
}

func (p *payer) run() error {
	if p.wallet.Key() != p.account.address {
		return errOtherWallet
	}
	var paying sync.WaitGroup
	defer paying.Wait()
	var last placedOrder
	for movedAt, more := time.Now(), true; more || sleep(p.ctx, pollEvery); {
		open := p.open.Load()
		if p.moved.Swap(false) || open == 0 {
			movedAt = time.Now()
		} else if time.Since(movedAt) > stallAfter {
			p.end(errStalled)
		}
		var payments []client.Payment
		var refs []string
		args := p.inTerm(last.position, []byte(last.Ref), min(maxBatch, maxOpenOrders-open))
		err := p.account.readOrders(p.ctx, "quillway_pending($1, $2, $3, $4, $5, $6, $7)", args, func(o placedOrder) {
			payments = append(payments, client.Payment{Ref: o.Ref, To: o.To, Amount: o.Amount, Memo: o.Memo})
			refs, last = append(refs, o.Ref), o
		})
		if more = err == nil && len(payments) == maxBatch; err != nil {
			p.end(err)
		} else if payments != nil {
			p.open.Add(int64(len(payments)))
			paying.Go(func() {
				forget, err := p.remember(refs)
				if err != nil {
					p.end(err)
					return
				}
				defer forget()
				p.pay(payments)
			})
		}
	}
	return context.Cause(p.ctx)
}

// pay halves a batch that the wallet refuses, until it has found the orders that are at fault.
func (p *payer) pay(payments []client.Payment) {
	outcomes, err := p.wallet.SendAll(p.ctx, payments, client.Options{})
	switch isRefused := isAny(err, refusals); {
	case isRefused && len(payments) > 1:
		var halves sync.WaitGroup
		halves.Go(func() { p.pay(payments[:len(payments)/2]) })
		p.pay(payments[len(payments)/2:])
		halves.Wait()
	case isRefused:
		p.decide(payments, []client.Outcome{{Status: client.Rejected, Reason: err.Error()}})
	case err != nil:
		p.end(err)
	default:
		p.decide(payments, outcomes)
	}
}

func (p *payer) decide(payments []client.Payment, outcomes []client.Outcome) {
	count, undecided := len(outcomes), error(nil)
	refs, statuses, reasons, ids, heights := make([]string, count), make([]string, count), make([]string, count), make([]string, count), make([]uint64, count)
	for i, o := range outcomes {
		refs[i], statuses[i] = payments[i].Ref, string(o.Status)
		switch {
		case o.Paid():
			statuses[i], ids[i], heights[i] = string(client.Confirmed), o.ID.String(), o.Height
		case o.Status == client.Rejected:
			reasons[i] = o.Reason
		default:
			undecided = fmt.Errorf("the order %q is still pending: %s", refs[i], o.Reason)
		}
	}
	const sql = "SELECT quillway_decide($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)"
	if p.write(0, 1, sql, asBytes(refs), statuses, asBytes(reasons), ids, heights) == nil && undecided != nil {
		p.end(cmp.Or(p.wallet.CheckStore(p.ctx), undecided))
	}
	p.moved.Store(true)
	p.open.Add(-int64(count))
}
