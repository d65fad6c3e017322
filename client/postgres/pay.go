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
	// rereadEvery is how often a payer with no open order reads from the start. Logical replication has positions begin again.
	rereadEvery = time.Second
)

var (
	errStalled     = errors.New("no order has been decided for 30 s")
	errOtherWallet = errors.New("the wallet is of another account")
	needAPerson    = []error{ledger.ErrConflict, ledger.ErrUnknownRules, errOtherWallet, errOtherSchema}
	stopEveryOrder = append([]error{client.ErrBlocked, client.ErrUnknownAccount, client.ErrForeignStore}, needAPerson...)
	refusals       = []error{
		client.ErrInsufficientFunds, client.ErrFeeAboveLimit, client.ErrBelowReserve, client.ErrFrozen, client.ErrReceiverFrozen,
		client.ErrNotAllowed, client.ErrRefReused, client.ErrInvalidPayment,
	}
)

// Pay pays the account's orders, whichever replica placed them. Run it in every replica that has the key. One pays at a time,
// and if that one dies or freezes, another takes over within 4 s. It calls newWallet each time that it takes over.
//
// If the wallet's signer fails with client.ErrNotAllowed, the order is rejected. After any other failure it stays pending, and is
// tried again while later orders go on.
//
// It returns when the context ends, or when a person must act: on a *client.StoreBehindError, ledger.ErrConflict or
// ledger.ErrUnknownRules, or if a restore has taken this release's tables away.
func (a *Account) Pay(ctx context.Context, newWallet func(client.Store) *client.Wallet) error {
	for {
		err := a.withLease(ctx, func(s *store) error {
			p := &payer{store: s, window: newWindow()}
			s.onSaved, p.wallet = p.window.noteSaved, newWallet(s)
			return p.run()
		})
		if ctx.Err() != nil || isBehind(err) || isAny(err, needAPerson) {
			return cmp.Or(ctx.Err(), err)
		}
		a.report(err)
		sleep(ctx, 2*retryEvery) // longer than the others, so that one of them is next
	}
}

func isAny(err error, kinds []error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

func isBehind(err error) bool { return errors.As(err, new(*client.StoreBehindError)) }

// A payer is one term of Pay. Whatever goes wrong for all orders ends the term, and the next starts afresh from the database.
type payer struct {
	*store
	wallet *client.Wallet
	window *window
	paying sync.WaitGroup
	open   atomic.Int64 // orders that it has read, and not decided
	moved  atomic.Bool  // some have been decided since endIfStalled last looked
	aside  asideOrders
}

func (p *payer) run() error {
	if p.wallet.Key() != p.account.address {
		return errOtherWallet
	}
	defer p.paying.Wait()
	p.paying.Go(p.endIfStalled)
	p.paying.Go(p.retrySetAside)
	var last placedOrder
	for more, rereadAt := true, time.Now(); more || sleep(p.ctx, pollEvery); {
		if p.open.Load() == 0 && time.Since(rereadAt) > rereadEvery {
			last, rereadAt = placedOrder{}, time.Now()
		}
		var payments []client.Payment
		args := p.inTerm(last.position, []byte(last.Ref), min(maxBatch, maxOpenOrders-p.open.Load()))
		err := p.account.readOrders(p.ctx, "quillway_pending($1, $2, $3, $4, $5, $6, $7)", args, func(o placedOrder) {
			payments, last = append(payments, o.payment()), o
		})
		if err == nil && payments != nil {
			p.open.Add(int64(len(payments)))
			err = p.start(p.withoutFailed(payments))
		}
		if more = err == nil && len(payments) == maxBatch; err != nil {
			p.end(err)
		}
	}
	return context.Cause(p.ctx)
}

func (p *payer) endIfStalled() {
	for movedAt := time.Now(); sleep(p.ctx, retryEvery); {
		if p.moved.Swap(false) || p.open.Load() == 0 {
			movedAt = time.Now()
		} else if time.Since(movedAt) > stallAfter {
			p.end(errStalled)
		} else if count, err := p.aside.failures(); err != nil && count == p.open.Load() && time.Since(movedAt) > handOverAfter {
			p.end(err)
		}
	}
}

// start returns once the wallet has been given all the payments: at once those that an earlier term has signed, and the rest
// as the window admits them.
func (p *payer) start(payments []client.Payment) error {
	signed, fresh, forget, err := p.remember(payments)
	if err != nil {
		return err
	}
	var parts sync.WaitGroup
	if signed != nil {
		parts.Go(func() { p.pay(signed) })
	}
	for len(fresh) > 0 {
		part := fresh[:p.window.admit(fresh)]
		if fresh = fresh[len(part):]; len(part) > 0 {
			parts.Go(func() { p.pay(part) })
		} else if !sleep(p.ctx, pollEvery) {
			break
		}
	}
	p.paying.Go(func() { parts.Wait(); forget() })
	return nil
}

// pay halves a batch that the wallet refuses or cannot sign, until it has found the orders that are at fault.
func (p *payer) pay(payments []client.Payment) {
	outcomes, err := p.wallet.SendAll(p.ctx, payments, client.Options{})
	if len(payments) == 1 && errors.Is(err, client.ErrBelowReserve) {
		if err = p.awaitOpeners(payments[0].Ref); err == nil {
			outcomes, err = p.wallet.SendAll(p.ctx, payments, client.Options{})
		}
	}
	switch isRefused := isAny(err, refusals); {
	case !isRefused && err != nil && (p.ctx.Err() != nil || isBehind(err) || isAny(err, stopEveryOrder)):
		p.end(err)
	case err != nil && len(payments) > 1:
		var halves sync.WaitGroup
		halves.Go(func() { p.pay(payments[:len(payments)/2]) })
		p.pay(payments[len(payments)/2:])
		halves.Wait()
	case isRefused:
		p.decide(payments, []client.Outcome{{Status: client.Rejected, Reason: err.Error()}})
	case err != nil:
		p.setAside(payments[0], err)
	default:
		p.decide(payments, outcomes)
	}
}

// awaitOpeners waits for the earlier orders that may open an order's receiver.
func (p *payer) awaitOpeners(ref string) error {
	for ; ; sleep(p.ctx, retryEvery) {
		var waits bool
		if err := p.account.query(p.ctx, "SELECT quillway_awaits_opener($1, $2)", []any{[]byte(ref)}, []any{&waits}, nil); err != nil || !waits {
			return err
		}
	}
}

func (p *payer) decide(payments []client.Payment, outcomes []client.Outcome) {
	count, undecided := len(outcomes), error(nil)
	refs, statuses, reasons, ids, heights := make([]string, count), make([]string, count), make([]string, count), make([]string, count), make([]uint64, count)
	for i, o := range outcomes {
		refs[i], statuses[i] = payments[i].Ref, string(o.Status)
		p.window.noteDecided(refs[i])
		switch {
		case o.Paid():
			statuses[i], ids[i], heights[i] = string(client.Confirmed), o.ID.String(), o.Height
		case o.Status == client.Rejected:
			reasons[i] = o.Reason
		default:
			undecided = fmt.Errorf("the order %q is still pending: %s", refs[i], o.Reason)
		}
	}
	p.forgetFailures(refs)
	const sql = "SELECT quillway_decide($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)"
	if p.write(0, 1, sql, asBytes(refs), statuses, asBytes(reasons), ids, heights) == nil && undecided != nil {
		p.end(cmp.Or(p.wallet.CheckStore(p.ctx), undecided))
	}
	p.moved.Store(true)
	p.open.Add(-int64(count))
}
