package postgres

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
)

// handOverAfter takes the place of stallAfter while every open order is set aside, since this replica's signer may be at fault.
const handOverAfter = 3 * time.Second

// asideOrders are the open orders that the wallet could not sign, as when a key service refuses one. They stay pending.
type asideOrders struct {
	mu       sync.Mutex
	payments []client.Payment
	last     error // of this term
}

func (a *asideOrders) failures() (count int64, last error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int64(len(a.payments)), a.last
}

func (a *asideOrders) add(payment client.Payment, failure error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.payments = append(a.payments, payment); failure != nil {
		a.last = failure
	}
}

// take removes and returns the orders that are wanted.
func (a *asideOrders) take(wanted func(all []client.Payment) []client.Payment) []client.Payment {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.payments) == 0 {
		return nil
	}
	taken, refs := slices.Clone(wanted(a.payments)), map[string]bool{}
	for _, payment := range taken {
		refs[payment.Ref] = true
	}
	a.payments = slices.DeleteFunc(a.payments, func(p client.Payment) bool { return refs[p.Ref] })
	return taken
}

func (p *leasePayer) setAside(payment client.Payment, failure error) {
	failure = fmt.Errorf("the order %q is set aside, to be tried again: %w", payment.Ref, failure)
	p.account.mu.Lock()
	p.account.failedAt[payment.Ref] = time.Now()
	p.account.mu.Unlock()
	p.window.noteDecided(payment.Ref)
	p.signed.remove(payment.Ref, false)
	p.aside.add(payment, failure)
	p.account.report(failure)
}

// failedAt is zero unless the order has failed, and is still open.
func (p *leasePayer) failedAt(payment client.Payment) time.Time {
	p.account.mu.Lock()
	defer p.account.mu.Unlock()
	return p.account.failedAt[payment.Ref]
}

func (p *leasePayer) forgetFailures(refs []string) {
	p.account.mu.Lock()
	defer p.account.mu.Unlock()
	for _, ref := range refs {
		delete(p.account.failedAt, ref)
	}
}

// withoutFailed sets aside the orders that failed in an earlier term, and returns the others.
func (p *leasePayer) withoutFailed(payments []client.Payment) (others []client.Payment) {
	for _, payment := range payments {
		if p.failedAt(payment).IsZero() {
			others = append(others, payment)
		} else {
			p.aside.add(payment, nil)
		}
	}
	return others
}

// retrySetAside tries one order at a time, so that those which keep failing take little of the signer's time. Once one passes, all may.
func (p *leasePayer) retrySetAside() {
	for sleep(p.ctx, retryAsideEvery) {
		one := p.aside.take(func(all []client.Payment) []client.Payment {
			return []client.Payment{slices.MinFunc(all, func(v, w client.Payment) int { return p.failedAt(v).Compare(p.failedAt(w)) })}
		})
		if one == nil {
			continue
		}
		if p.pay(one); !p.failedAt(one[0]).IsZero() {
			continue
		}
		for batch := range slices.Chunk(p.aside.take(slices.Clip), maxBatch) {
			if err := p.start(batch); err != nil {
				p.end(err)
			}
		}
	}
}
