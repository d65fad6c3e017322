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
	// maxOpenOrders bounds a payer's memory. The rest wait in the database, as do those that are set aside.
	maxOpenOrders = 1 << 16
	// rescanEvery is how often a payer reads the queue from its start, where a restore may have put orders.
	rescanEvery = 5 * time.Second
	// signBatchIn is how long one batch should take to sign. The wallet sends nothing meanwhile.
	signBatchIn = 500 * time.Millisecond
	// waitTogether is how long the decided orders of a batch wait for the others.
	waitTogether = 6 * time.Second
	// judgeAgainAfter is how long a payment may be out before a new wallet judges it, since its funds may have gone.
	judgeAgainAfter = time.Minute
	retryAsideEvery = time.Second
)

var (
	errOtherWallet = errors.New("the wallet is of another account")
	needAPerson    = []error{ledger.ErrConflict, ledger.ErrUnknownRules, errOtherWallet, errOtherSchema}
	stopEveryOrder = append([]error{client.ErrBlocked, client.ErrUnknownAccount, client.ErrForeignStore}, needAPerson...)
)

// Pay pays the account's orders, whichever replica placed them. Run it in every replica that has the key. They all pay at once,
// and the chain takes one transfer for each ref. Below rule version 4 one pays at a time, and if that one dies or freezes,
// another takes over within 4 s. It calls newWallet each time that it starts afresh.
//
// An order waits for the earlier freezes, unfreezes, admissions and rekeys of its receiver. If such a rekey is rejected, so is the order.
// While it waits, later orders leave its funds alone.
//
// If the wallet's signer fails with client.ErrNotAllowed, the order is rejected, once the signer has signed a close of its ref.
// After any other failure it stays pending, and is tried again while later orders go on with the funds that it leaves.
//
// It returns when the context ends, or when a person must act: on a *client.StoreBehindError, ledger.ErrConflict or
// ledger.ErrUnknownRules, or if a restore has taken this release's tables away.
func (a *Account) Pay(ctx context.Context, newWallet func(client.Store) *client.Wallet) error {
	for {
		err := a.payUnderLease(ctx, newWallet)
		if errors.Is(err, errSwitched) {
			err = a.withSharedStore(ctx, func(s sharedStore) error {
				return newPayer(s.store, newWallet(s)).run()
			})
		}
		if ctx.Err() != nil || isBehind(err) || isAny(err, needAPerson) {
			return cmp.Or(ctx.Err(), err)
		}
		a.report(err)
		sleep(ctx, 2*retryEvery) // longer than those that wait for a lease, so that one of them is next
	}
}

func isAny(err error, kinds []error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

func isBehind(err error) bool { return errors.As(err, new(*client.StoreBehindError)) }

// A payer pays from the queue with one wallet. Whatever goes wrong for all orders ends it, and the next starts afresh from the database.
type payer struct {
	*store
	wallet  *client.Wallet
	paying  sync.WaitGroup
	orders  *openOrders
	refused line
	// mustRescan says that an order has been decided for which the queue may have held others back.
	mustRescan atomic.Bool
	closing    atomic.Int64 // orders that are on their way to a rejection
}

func newPayer(s *store, wallet *client.Wallet) *payer {
	return &payer{store: s, wallet: wallet, orders: newOpenOrders()}
}

func (p *payer) run() error {
	if p.wallet.Key() != p.account.address {
		return errOtherWallet
	}
	defer p.paying.Wait()
	p.paying.Go(p.retrySetAside)
	var last placedOrder
	for size, more, scannedAt := 1, true, time.Now(); p.ctx.Err() == nil && (more || sleep(p.ctx, pollEvery)); {
		if since := time.Since(scannedAt); !more && (since > retryEvery && p.mustRescan.Swap(false) || since > rescanEvery) {
			last, scannedAt = placedOrder{}, time.Now()
		}
		var rows []placedOrder
		after, room := last.position, p.orders.room()
		args := p.inTerm(after, []byte(last.Ref), room)
		err := p.account.readRows(p.ctx, "quillway_queue($1, $2, $3, $4, $5, $6, $7, true)", args, func(o placedOrder) { rows, last = append(rows, o), o })
		if more = len(rows) == maxBatch; p.fail(err) == nil {
			p.orders.noteClaims(after, rows, len(rows) < room)
			size = p.startAll(p.payable(p.orders.add(rows)), size, func() {})
		}
	}
	return context.Cause(p.ctx)
}

// payable returns the orders of some open rows, and sets aside those that cannot be read.
func (p *payer) payable(rows []placedOrder) (orders []Order) {
	for _, o := range rows {
		if o.unreadable != nil {
			p.setAside(o.Ref, o.unreadable)
		} else {
			o.barred = barredError(o.Reason)
			orders = append(orders, o.Order)
		}
	}
	return orders
}

// startAll starts orders in batches, from one of some size on. It returns the size to go on with.
func (p *payer) startAll(orders []Order, size int, decided func()) int {
	for len(orders) > 0 && p.ctx.Err() == nil {
		count, began := min(size, len(orders)), time.Now()
		var isRefused atomic.Bool
		_ = p.fail(p.start(orders[:count], func() { isRefused.Store(true) }, decided)) // which ends the loop
		took := time.Since(began)
		if isRefused.Load() { // the time went on a proof, which smaller batches would need more often
			took = 0
		}
		orders, size = orders[count:], nextSize(size, count, took)
	}
	return size
}

// nextSize fits batches to the key's speed, given how long one of so many orders took to sign.
func nextSize(size, count int, took time.Duration) int {
	if count < size && took < signBatchIn {
		return size
	}
	return max(1, min(maxBatch, 4*size, int(time.Duration(count)*signBatchIn/(took+1))))
}

// start returns once each order of a batch is signed, refused or claimed for, so that earlier orders have the first claim on the funds.
func (p *payer) start(orders []Order, refused, decided func()) error {
	if usesRefs, err := p.wallet.UsesRefs(p.ctx); !usesRefs {
		return cmp.Or(err, client.ErrNoRefs)
	}
	_, _, forget, err := p.remember(paymentsOf(orders))
	if err != nil {
		return err
	}
	p.untilJudged(&p.paying, func(judged func()) {
		defer forget()
		if p.payNew(orders, refused, judged) {
			decided()
		}
	})
	return nil
}

// untilJudged runs some work in a group, and returns once that has called judged or has ended.
func (p *payer) untilJudged(group *sync.WaitGroup, work func(judged func())) {
	judging, judged := context.WithCancel(p.ctx)
	group.Go(func() {
		defer judged()
		work(judged)
	})
	<-judging.Done()
}

// pay sees orders through, and reports whether that took one batch. It halves a batch that the wallet refuses or cannot sign, until
// it has found the orders that are at fault. It calls judged once each has been signed, or refused by itself.
func (p *payer) pay(orders []Order, judged func()) (areDecided bool) {
	outcomes, err := p.send(orders, judged)
	return p.payAfter(orders, outcomes, err, judged)
}

func (p *payer) endsAll(err error) bool {
	return p.ctx.Err() != nil || isBehind(err) || isAny(err, stopEveryOrder)
}

// payAfter is pay, from the result of the first send on.
func (p *payer) payAfter(orders []Order, outcomes []client.Outcome, err error, judged func()) (areDecided bool) {
	for began := time.Now(); ; outcomes, err = p.send(orders, judged) {
		if len(orders) == 1 {
			p.orders.noteFailure(orders[0], err)
		}
		if err == nil || len(orders) == 1 {
			judged()
		}
		if err != nil && len(orders) == 1 {
			outcomes, err = p.rejectIfLasting(orders[0], err)
		}
		switch {
		case err != nil && p.endsAll(err):
			p.end(err)
			return false
		case err != nil && len(orders) > 1:
			var halves sync.WaitGroup
			p.untilJudged(&halves, func(judged func()) { p.pay(orders[:len(orders)/2], judged) })
			p.pay(orders[len(orders)/2:], judged)
			halves.Wait()
			return false
		case err != nil:
			p.setAside(orders[0].Ref, err)
			return false
		default:
			if orders = p.settle(orders, outcomes); orders == nil {
				return true
			}
			if err := p.wallet.CheckStore(p.ctx); isBehind(err) || isAny(err, needAPerson) {
				p.end(err)
			}
			p.endIfOverdue(orders[0].Ref, began)
			if !sleep(p.ctx, retryEvery) {
				return false
			}
		}
	}
}

// endIfOverdue has a new wallet judge all pending orders, in the queue's order.
func (p *payer) endIfOverdue(ref string, began time.Time) {
	if time.Since(began) > judgeAgainAfter {
		p.end(fmt.Errorf("the order %q has been pending for a minute", ref))
	}
}

// send gives the wallet some orders, and waits a while for their outcomes.
func (p *payer) send(orders []Order, signed func()) ([]client.Outcome, error) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	for _, o := range orders {
		if err := o.obstacle(); err != nil {
			return nil, err
		}
	}
	return p.wallet.SendAll(ctx, paymentsOf(orders), client.Options{Singly: true, Repeats: true, Claims: p.orders.claimsBefore(orders), Signed: func() {
		p.orders.dropClaims(orders) // the wallet counts them now
		signed()
		time.AfterFunc(waitTogether, cancel)
	}})
}

// settle writes down the orders that are decided, and returns the others.
func (p *payer) settle(orders []Order, outcomes []client.Outcome) (pending []Order) {
	var refs, statuses, reasons, ids []string
	var receivers, memos [][]byte
	var heights, amounts []uint64
	var hasFreedOthers bool
	for i, o := range outcomes {
		terms, status, reason, id := orders[i], client.Rejected, o.Reason, ""
		switch t := o.Transfer; {
		case o.Status == client.Pending, o.Reason == client.ReasonRefReused: // given that one again, the wallet shows what was paid
			pending = append(pending, terms)
			continue
		case o.Paid() && t != nil && !canOrder(t.Kind()):
			reason = client.ReasonRefReused
		case o.Paid():
			if status, reason, id = client.Confirmed, "", o.ID.String(); t != nil {
				terms = orderOf(terms.Ref, t)
			}
		}
		hasFreedOthers = hasFreedOthers || orders[i].Kind.ByFreezer() || orders[i].Kind == ledger.Rekey
		refs, statuses, reasons, ids, heights = append(refs, terms.Ref), append(statuses, string(status)), append(reasons, reason), append(ids, id), append(heights, o.Height)
		receivers, amounts, memos = append(receivers, terms.receiver()), append(amounts, terms.Amount), append(memos, append([]byte{}, terms.Memo...))
	}
	if refs != nil {
		const sql = "CALL quillway_settle($1, $2, $3, $4, $5, $6, $7, $8, $9)"
		_ = p.fail(p.account.exec(p.ctx, sql, asBytes(refs), statuses, asBytes(reasons), ids, heights, receivers, amounts, memos)) // the next payer reads them again
	}
	if p.orders.forget(refs); hasFreedOthers {
		p.mustRescan.Store(true)
	}
	return pending
}
