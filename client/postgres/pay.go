package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	// maxOpenOrders bounds a payer's memory. The rest wait in the database.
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
	errExpired     = errors.New("the order's time has passed")
	needAPerson    = []error{ledger.ErrConflict, ledger.ErrUnknownRules, errOtherWallet, errOtherSchema}
	stopEveryOrder = append([]error{client.ErrBlocked, client.ErrUnknownAccount, client.ErrForeignStore}, needAPerson...)
	refusals       = []error{
		client.ErrInsufficientFunds, client.ErrFeeAboveLimit, client.ErrBelowReserve, client.ErrFrozen, client.ErrReceiverFrozen,
		client.ErrNotAllowed, client.ErrRefReused, client.ErrInvalidPayment, client.ErrNotOpened, errExpired,
	}
)

// Pay pays the account's orders, whichever replica placed them. Run it in every replica that has the key. They all pay at once,
// and the chain takes one transfer for each ref. Below rule version 4 one pays at a time, and if that one dies or freezes,
// another takes over within 4 s. It calls newWallet each time that it starts afresh.
//
// If the wallet's signer fails with client.ErrNotAllowed, the order is rejected, once the signer has signed a close of its ref.
// After any other failure it stays pending, and is tried again while later orders go on.
//
// It returns when the context ends, or when a person must act: on a *client.StoreBehindError, ledger.ErrConflict or
// ledger.ErrUnknownRules, or if a restore has taken this release's tables away.
func (a *Account) Pay(ctx context.Context, newWallet func(client.Store) *client.Wallet) error {
	for {
		err := a.payUnderLease(ctx, newWallet)
		if errors.Is(err, errSwitched) {
			err = a.withSharedStore(ctx, func(s sharedStore) error {
				return (&payer{store: s.store, wallet: newWallet(s), open: map[string]bool{}, relief: make(chan struct{})}).run()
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
	wallet *client.Wallet
	paying sync.WaitGroup
	// turns lets one order that is set aside try again at a time, so that those which keep failing take little of the signer's time.
	turns <-chan time.Time

	mu     sync.Mutex
	open   map[string]bool // the refs that it has read, and not decided
	relief chan struct{}   // closed when an order that was set aside has passed, since all then may
}

func (p *payer) run() error {
	if p.wallet.Key() != p.account.address {
		return errOtherWallet
	}
	defer p.paying.Wait()
	p.turns = time.Tick(retryAsideEvery)
	var last placedOrder
	for size, more, scannedAt := 1, true, time.Now(); p.ctx.Err() == nil && (more || sleep(p.ctx, pollEvery)); {
		if !more && time.Since(scannedAt) > rescanEvery {
			last, scannedAt = placedOrder{}, time.Now()
		}
		var orders []Order
		args := p.inTerm(last.position, []byte(last.Ref), p.room())
		err := p.account.readOrders(p.ctx, "quillway_pending($1, $2, $3, $4, $5, $6, $7)", args, func(o placedOrder) {
			orders, last = append(orders, o.Order), o
		})
		more = len(orders) == maxBatch
		for orders = p.markOpen(orders); p.fail(err) == nil && len(orders) > 0 && p.ctx.Err() == nil; {
			count, began := min(size, len(orders)), time.Now()
			err, orders = p.start(orders[:count]), orders[count:]
			size = nextSize(size, count, time.Since(began))
		}
	}
	return context.Cause(p.ctx)
}

// nextSize fits batches to the key's speed, given how long one of so many orders took to sign.
func nextSize(size, count int, took time.Duration) int {
	if count < size && took < signBatchIn {
		return size
	}
	return max(1, min(maxBatch, 4*size, int(time.Duration(count)*signBatchIn/(took+1))))
}

func (p *payer) room() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(maxBatch, maxOpenOrders-len(p.open))
}

// markOpen returns the orders that were not open already.
func (p *payer) markOpen(orders []Order) []Order {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(orders, func(order Order) bool {
		wasOpen := p.open[order.Ref]
		p.open[order.Ref] = true
		return wasOpen
	})
}

// start returns once the wallet has signed or refused a batch, so that earlier orders have the first claim on the funds.
func (p *payer) start(orders []Order) error {
	if usesRefs, err := p.wallet.UsesRefs(p.ctx); !usesRefs {
		return cmp.Or(err, client.ErrNoRefs)
	}
	_, _, forget, err := p.remember(paymentsOf(orders))
	if err != nil {
		return err
	}
	judged, tell := context.WithCancel(p.ctx)
	p.paying.Go(func() {
		defer forget()
		p.pay(orders, tell)
	})
	<-judged.Done()
	return nil
}

// pay sees orders through. It halves a batch that the wallet refuses or cannot sign, until it has found the orders that are at fault.
func (p *payer) pay(orders []Order, judged func()) {
	var wasAside bool
	for began := time.Now(); p.ctx.Err() == nil; {
		outcomes, err := p.send(orders, judged)
		// A rejection is for good, so it must not rest on what other orders may or may not take.
		awaitsOthers := errors.Is(err, client.ErrFundsInUse)
		// Wrong keys are otherwise this replica's own, and another may have the right ones.
		isOvertaken := orders[0].Kind == ledger.Rekey && errors.Is(err, client.ErrWrongKeys)
		if len(orders) == 1 && (isAny(err, refusals) && !awaitsOthers || isOvertaken) {
			outcomes, err = p.reject(orders[0], err)
		}
		switch {
		case err != nil && (p.ctx.Err() != nil || isBehind(err) || isAny(err, stopEveryOrder)):
			p.end(err)
		case err != nil && len(orders) > 1:
			var halves sync.WaitGroup
			halves.Go(func() { p.pay(orders[:len(orders)/2], func() {}) })
			p.pay(orders[len(orders)/2:], func() {})
			halves.Wait()
			return
		case awaitsOthers:
			p.awaitTurn()
			p.endIfOverdue(orders[0], began) // or later orders could keep its funds in use for ever
			wasAside = true
		case err != nil:
			p.account.report(fmt.Errorf("the order %q is set aside, to be tried again: %w", orders[0].Ref, err))
			p.awaitTurn()
			wasAside, began = true, time.Now()
		default:
			if orders = p.settle(orders, outcomes); orders == nil {
				if wasAside {
					p.relieve()
				}
				return
			}
			if err := p.wallet.CheckStore(p.ctx); isBehind(err) || isAny(err, needAPerson) {
				p.end(err)
			}
			p.endIfOverdue(orders[0], began)
			sleep(p.ctx, retryEvery)
		}
	}
}

// endIfOverdue has a new wallet judge all pending orders, in the queue's order.
func (p *payer) endIfOverdue(order Order, began time.Time) {
	if time.Since(began) > judgeAgainAfter {
		p.end(fmt.Errorf("the order %q has been pending for a minute", order.Ref))
	}
}

// send gives the wallet some orders, and waits a while for their outcomes.
func (p *payer) send(orders []Order, judged func()) ([]client.Outcome, error) {
	call := func() ([]client.Outcome, error) {
		ctx, cancel := context.WithCancel(p.ctx)
		defer cancel()
		defer judged()
		if slices.ContainsFunc(orders, Order.hasExpired) {
			return nil, errExpired
		}
		return p.wallet.SendAll(ctx, paymentsOf(orders), client.Options{Singly: true, Signed: func() {
			judged()
			time.AfterFunc(waitTogether, cancel)
		}})
	}
	outcomes, err := call()
	if len(orders) == 1 && errors.Is(err, client.ErrBelowReserve) {
		if err = p.awaitOpeners(orders[0].Ref); err == nil {
			return call()
		}
	}
	return outcomes, err
}

// awaitOpeners waits for the earlier orders that may open an order's receiver.
func (s *store) awaitOpeners(ref string) error {
	for ; ; sleep(s.ctx, retryEvery) {
		var waits bool
		if err := s.account.query(s.ctx, "SELECT quillway_awaits_opener($1, $2)", []any{[]byte(ref)}, []any{&waits}, nil); err != nil || !waits {
			return err
		}
	}
}

// reject closes the ref of an order that the wallet has refused. Another replica's payment may win all the same.
func (p *payer) reject(order Order, refusal error) ([]client.Outcome, error) {
	reason := client.ReasonRefused
	if errors.Is(refusal, client.ErrInsufficientFunds) {
		reason = client.ReasonNoFunds
	} else if errors.Is(refusal, errExpired) {
		reason = client.ReasonExpired
	}
	outcomes, err := p.wallet.CloseRefs(p.ctx, reason, order.Ref)
	if err == nil && outcomes[0].Reason == reason {
		outcomes[0].Reason += ": " + refusal.Error()
	}
	return outcomes, err
}

// awaitTurn returns when it is time to try again an order that is set aside.
func (p *payer) awaitTurn() {
	p.mu.Lock()
	relief := p.relief
	p.mu.Unlock()
	select {
	case <-p.turns:
	case <-relief:
	case <-p.ctx.Done():
	}
}

func (p *payer) relieve() {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.relief)
	p.relief = make(chan struct{})
}

// settle writes down the orders that are decided, and returns the others.
func (p *payer) settle(orders []Order, outcomes []client.Outcome) (pending []Order) {
	var refs, statuses, reasons, ids []string
	var receivers, memos [][]byte
	var heights, amounts []uint64
	for i, o := range outcomes {
		terms, status, reason, id := orders[i], client.Rejected, o.Reason, ""
		switch t := o.Transfer; {
		case o.Status == client.Pending, o.Reason == client.ReasonRefReused: // given that one again, the wallet shows what was paid
			pending = append(pending, terms)
			continue
		case o.Paid() && t != nil && t.Kind() != terms.Kind:
			reason = client.ReasonRefReused
		case o.Paid():
			if status, reason, id = client.Confirmed, "", o.ID.String(); t != nil {
				terms = orderOf(terms.Ref, t)
			}
		}
		refs, statuses, reasons, ids, heights = append(refs, terms.Ref), append(statuses, string(status)), append(reasons, reason), append(ids, id), append(heights, o.Height)
		receivers, amounts, memos = append(receivers, terms.receiver()), append(amounts, terms.Amount), append(memos, append([]byte{}, terms.Memo...))
	}
	if refs != nil {
		const sql = "CALL quillway_settle($1, $2, $3, $4, $5, $6, $7, $8, $9)"
		_ = p.fail(p.account.exec(p.ctx, sql, asBytes(refs), statuses, asBytes(reasons), ids, heights, receivers, amounts, memos)) // the next payer reads them again
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, ref := range refs {
		delete(p.open, ref)
	}
	return pending
}
