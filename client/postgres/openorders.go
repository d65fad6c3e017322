package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// openOrders are those that a payer has read, and not decided. Of one that is set aside it keeps only the ref, so any number of
// them leave room for later orders.
type openOrders struct {
	mu    sync.Mutex
	fresh map[string]int64 // their positions
	aside map[string]asideOrder
	turns []string // those that are set aside and not being tried, the next first
	// claims are of the orders that later ones may pass while they wait: for earlier ones, for their verdicts or for the signer. Once the
	// wallet has signed an order, it holds that one's funds itself.
	claims map[string]claim
}

type claim struct {
	position int64
	payment  *client.Payment
	// isUntilJudged says that the order only waits for the wallet's verdict, with which the claim ends.
	isUntilJudged bool
}

type asideOrder struct {
	position  int64
	since     time.Time // from when it has waited only for other orders' outcomes, or else zero
	isStalled bool
}

func newOpenOrders() *openOrders {
	return &openOrders{fresh: map[string]int64{}, aside: map[string]asideOrder{}, claims: map[string]claim{}}
}

func (o *openOrders) room() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return min(maxBatch, maxOpenOrders-len(o.fresh))
}

// add returns the rows that were not open already. One that the queue holds back counts only once it has expired by this clock too.
func (o *openOrders) add(rows []placedOrder) []placedOrder {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(rows, func(row placedOrder) bool {
		if _, isAside := o.aside[row.Ref]; isAside || o.fresh[row.Ref] > 0 || row.Status != client.Pending && !row.hasExpired() {
			return true
		}
		o.fresh[row.Ref] = row.position
		return false
	})
}

func (o *openOrders) forget(refs []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, ref := range refs {
		delete(o.fresh, ref)
		delete(o.aside, ref)
		delete(o.claims, ref)
	}
}

// noteClaims takes the pending rows that follow a position. An order among those that it lacks has been decided by another replica.
func (o *openOrders) noteClaims(after int64, rows []placedOrder, areAll bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.claims, func(_ string, c claim) bool {
		i, isThere := slices.BinarySearchFunc(rows, c.position, func(row placedOrder, position int64) int { return cmp.Compare(row.position, position) })
		return c.position > after && !isThere && (areAll || i < len(rows))
	})
	for _, row := range rows {
		if row.Status != client.Pending && row.unreadable == nil && o.fresh[row.Ref] == 0 {
			o.claims[row.Ref] = claim{position: row.position, payment: new(row.payment())}
		}
	}
}

// claimUntilJudged is for orders that the wallet has yet to sign, or to refuse one by one.
func (o *openOrders) claimUntilJudged(orders []Order) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, order := range orders {
		if _, isThere := o.claims[order.Ref]; !isThere {
			o.claims[order.Ref] = claim{o.positionOf(order.Ref), new(order.payment()), true}
		}
	}
}

// noteFailure takes the reason why one order could not be sent.
func (o *openOrders) noteFailure(order Order, failure error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if keepsItsFunds(failure) {
		o.claims[order.Ref] = claim{position: o.positionOf(order.Ref), payment: new(order.payment())}
	} else if o.claims[order.Ref].isUntilJudged {
		delete(o.claims, order.Ref)
	}
}

// positionOf is called with o.mu held.
func (o *openOrders) positionOf(ref string) int64 { return cmp.Or(o.fresh[ref], o.aside[ref].position) }

func (o *openOrders) dropClaims(orders []Order) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, order := range orders {
		delete(o.claims, order.Ref)
	}
}

// claimsBefore returns the earlier orders for which a batch must leave funds. A freeze is urgent, and leaves none.
func (o *openOrders) claimsBefore(batch []Order) (payments []client.Payment) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.claims) == 0 {
		return nil
	}
	last, isOwn := int64(0), map[string]bool{}
	for _, order := range batch {
		if isOwn[order.Ref] = true; order.Kind != ledger.Freeze {
			last = max(last, o.positionOf(order.Ref))
		}
	}
	for ref, c := range o.claims {
		if c.position < last && !isOwn[ref] {
			payments = append(payments, *c.payment)
		}
	}
	return payments
}

// setAside returns since when the order has waited only for others, if it does.
func (o *openOrders) setAside(ref string, awaitsOthers, isStalled bool) (since time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if awaitsOthers {
		since = cmp.Or(o.aside[ref].since, time.Now())
	}
	o.aside[ref] = asideOrder{position: o.positionOf(ref), since: since, isStalled: isStalled}
	o.turns = append(o.turns, ref)
	delete(o.fresh, ref)
	return since
}

// takeTurns gives orders in the queue's order. One that is stalled leaves its turn to the earliest such, or chance would decide
// which of them goes first when the obstacle ends.
func (o *openOrders) takeTurns(most int) (refs []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, ref := range o.turns {
		if next, other := o.aside[o.turns[0]], o.aside[ref]; next.isStalled && other.isStalled && other.position < next.position {
			o.turns[0], o.turns[i] = ref, o.turns[0]
		}
	}
	most = min(most, len(o.turns))
	refs, o.turns = o.turns[:most:most], o.turns[most:]
	slices.SortFunc(refs, func(a, b string) int { return cmp.Compare(o.aside[a].position, o.aside[b].position) })
	return refs
}

func (p *payer) setAside(ref string, failure error) {
	isStalled := errors.As(failure, new(stalledError))
	if errors.Is(failure, client.ErrFundsInUse) {
		p.endIfOverdue(ref, p.orders.setAside(ref, true, isStalled)) // or later orders could keep its funds in use for ever
		return
	}
	p.orders.setAside(ref, false, isStalled)
	p.account.report(fmt.Errorf("the order %q is set aside, to be tried again: %w", ref, failure))
}

// retrySetAside tries one order at a time, so that those which keep failing take little of the signer's time. Once one passes, all may.
func (p *payer) retrySetAside() {
	relief := make(chan struct{}, 1)
	relieve := func() {
		select {
		case relief <- struct{}{}:
		default:
		}
	}
	for turns := time.Tick(retryAsideEvery); ; {
		select {
		case <-turns:
			if p.retry(p.orders.takeTurns(1), relieve) {
				relieve()
			}
		case <-relief:
			for refs := range slices.Chunk(p.orders.takeTurns(math.MaxInt), maxBatch) {
				p.retry(refs, func() {})
			}
		case <-p.ctx.Done():
			return
		}
	}
}

// retry reads orders again, and reports whether some no longer wait, as when another replica has decided them.
func (p *payer) retry(refs []string, decided func()) (someAreGone bool) {
	if len(refs) == 0 {
		return false
	}
	var rows []placedOrder
	waits := map[string]bool{}
	err := p.account.readRows(p.ctx, "quillway_find_orders($1, $2)", []any{asBytes(refs)}, func(o placedOrder) {
		if o.Status == client.Pending && o.position > 0 {
			rows, waits[o.Ref] = append(rows, o), true
		}
	})
	if p.fail(err) != nil {
		return false
	}
	gone := slices.DeleteFunc(refs, func(ref string) bool { return waits[ref] })
	p.orders.forget(gone)
	p.startAll(p.payable(rows), 1, decided)
	return len(gone) > 0
}
