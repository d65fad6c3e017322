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
)

const (
	// stallAfter is how long a payer may decide nothing before it gives another replica a try, whose links or signer may work.
	stallAfter = 30 * time.Second
	// rereadEvery is how often a payer with no open order reads from the start. Logical replication has positions begin again.
	rereadEvery = time.Second
)

var errStalled = errors.New("no order has been decided for 30 s")

// payUnderLease pays for one term. It returns errSwitched once the network has been seen under rule version 4.
func (a *Account) payUnderLease(ctx context.Context, newWallet func(client.Store) *client.Wallet) error {
	return a.withLease(ctx, func(s *lease) error {
		p := &leasePayer{lease: s, window: newWindow(), signed: signedOrders{open: map[string]bool{}}}
		s.onSaved, p.wallet = p.noteSaved, newWallet(s)
		return p.run()
	})
}

// A leasePayer is one term of Pay. Whatever goes wrong for all orders ends the term, and the next starts afresh from the database.
type leasePayer struct {
	*lease
	wallet *client.Wallet
	window *window
	paying sync.WaitGroup
	open   atomic.Int64 // orders that it has read, and not decided
	moved  atomic.Bool  // some have been decided since endIfStalled last looked
	aside  asideOrders
	signed signedOrders
}

func (p *leasePayer) noteSaved(records []client.Record, signing time.Duration) {
	p.window.noteSaved(records, signing)
	for _, r := range records {
		p.signed.add(r.Ref, true)
	}
}

func (p *leasePayer) run() error {
	if p.wallet.Key() != p.account.address {
		return errOtherWallet
	}
	defer p.paying.Wait()
	p.paying.Go(p.endIfStalled)
	p.paying.Go(p.endIfSwitched)
	p.paying.Go(p.retrySetAside)
	var last placedOrder
	checkRules := sync.OnceValue(p.checkNotSwitched)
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
			if err = checkRules(); err == nil {
				err = p.start(p.withoutFailed(payments))
			}
		}
		if more = err == nil && len(payments) == maxBatch; err != nil {
			p.end(err)
		}
	}
	return context.Cause(p.ctx)
}

// checkNotSwitched comes before a term's first payment. Tables that were restored from before the switch still give a lease, and
// with it orders that may have been rejected since.
func (p *leasePayer) checkNotSwitched() error {
	usesRefs, err := p.wallet.UsesRefs(p.ctx)
	if !usesRefs {
		return err
	}
	p.account.hasRefs.Store(true)
	return errSwitched
}

func (p *leasePayer) endIfSwitched() {
	for !p.account.lookForRefs(p.ctx) && sleep(p.ctx, lookForRefsEvery) {
	}
	p.end(errSwitched) // unless it has ended
}

func (p *leasePayer) endIfStalled() {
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
func (p *leasePayer) start(payments []client.Payment) error {
	signed, fresh, forget, err := p.remember(payments)
	if err != nil {
		return err
	}
	for _, payment := range signed {
		p.signed.add(payment.Ref, false)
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
func (p *leasePayer) pay(payments []client.Payment) {
	refusalCounts := p.signed.watch()
	outcomes, err := p.wallet.SendAll(p.ctx, payments, client.Options{})
	if len(payments) == 1 && errors.Is(err, client.ErrBelowReserve) {
		if err = p.awaitOpeners(Order{Ref: payments[0].Ref}); err == nil {
			outcomes, err = p.wallet.SendAll(p.ctx, payments, client.Options{})
		}
	}
	switch isRefused := client.IsRefusal(err) && !errors.Is(err, client.ErrWrongKeys); {
	case !isRefused && err != nil && (p.ctx.Err() != nil || isBehind(err) || isAny(err, stopEveryOrder)):
		p.end(err)
	case err != nil && len(payments) > 1:
		var halves sync.WaitGroup
		halves.Go(func() { p.pay(payments[:len(payments)/2]) })
		p.pay(payments[len(payments)/2:])
		halves.Wait()
	case isRefused && !refusalCounts():
		if p.signed.await(p.ctx, payments[0]) {
			p.pay(payments)
		}
	case isRefused:
		p.decide(payments, []client.Outcome{{Status: client.Rejected, Reason: err.Error()}})
	case err != nil:
		p.setAside(payments[0], err)
	default:
		p.decide(payments, outcomes)
	}
}

func (p *leasePayer) decide(payments []client.Payment, outcomes []client.Outcome) {
	rejects := slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.Status == client.Rejected })
	if rejects && errors.Is(p.checkNotSwitched(), errSwitched) { // only a close can reject now
		p.end(errSwitched)
		return
	}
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
	for i, o := range outcomes {
		p.signed.remove(refs[i], o.Paid())
	}
	p.moved.Store(true)
	p.open.Add(-int64(count))
}
