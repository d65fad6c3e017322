package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const placeAgainAfter = 5 * time.Second

// mayBeOneOrders has the codes of bad data, a broken constraint, a limit on size, a statement's time limit, and a trigger's error.
var mayBeOneOrders = regexp.MustCompile(`^(22|23|54|57014|P0)`)

// A Result is what the replica that paid an order has proven.
type Result struct {
	// Status is Confirmed, or Rejected if the order will never be paid, as for want of funds. It is Pending if the context
	// ended first. The order may then yet be paid: send it again to find out.
	Status client.Status
	Reason string      // why it was rejected
	ID     ledger.Hash // of its transfer, once confirmed; Client.ReceiptOf takes it
	Height uint64
	// Err is client.ErrRefReused if the ref names another order. This one is then Rejected.
	Err error
}

// Send places an order, and waits until some replica's Pay has decided it or the context ends. It waits out a database that is
// down. An error means that the order was not placed.
func (a *Account) Send(ctx context.Context, order Order) (Result, error) {
	results, err := a.SendAll(ctx, []Order{order})
	if err != nil {
		return Result{}, err
	}
	return results[0], results[0].Err
}

// SendAll is Send for many orders. Each is paid or rejected by itself. Concurrent calls share their statements, so it is no faster.
func (a *Account) SendAll(ctx context.Context, orders []Order) ([]Result, error) {
	waiters, results := make([]*waiter, len(orders)), make([]Result, len(orders))
	rekeys := map[ledger.Key]*waiter{}
	for i, o := range orders {
		o, err := o.checked(a.address)
		if err == nil && !o.isPlain() && !a.lookForRefs(ctx) {
			err = fmt.Errorf("it has a kind or an expiry: %w, or no gateway answers", client.ErrNoRefs)
		}
		if err != nil {
			return nil, fmt.Errorf("order %d: %w", i+1, err)
		}
		waiters[i] = &waiter{Order: o, result: make(chan Result, 1)}
		if o.Kind == ledger.Rekey {
			rekeys[o.To] = waiters[i]
		} else if o.Pocket != nil {
			waiters[i].rekey = rekeys[o.Pocket.Payee]
		} else if o.Kind != ledger.Freeze {
			waiters[i].rekey = rekeys[o.To]
		}
	}
	defer a.enter(waiters)()
	for i, w := range waiters {
		select {
		case results[i] = <-w.result:
		case <-ctx.Done():
			if results[i].Status = client.Pending; len(w.result) > 0 {
				results[i] = <-w.result
			}
		}
	}
	return results, nil
}

// A waiter is one order of one call.
type waiter struct {
	Order
	number uint64 // orders are placed, and so paid, as they were given
	result chan Result
	// rekey is the last of its receiver's that came before it in its call. It is never placed without that one.
	rekey  *waiter
	placed bool // it has been seen in the database; only watch uses it
	// refusedAt is when the database last refused this order alone, as a constraint or trigger of the service's may.
	refusedAt time.Time
}

func (a *Account) enter(waiters []*waiter) (leave func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, w := range waiters {
		a.entered++
		w.number, a.waiters[w] = a.entered, true
	}
	if !a.watching {
		a.watching = true
		go a.watch()
	}
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, w := range waiters {
			delete(a.waiters, w)
		}
	}
}

// watch serves all calls, for as long as there are any.
func (a *Account) watch() {
	for decided, readAt := int64(-1), time.Now(); ; time.Sleep(pollEvery) {
		a.mu.Lock()
		waiters := slices.Collect(maps.Keys(a.waiters))
		a.watching = waiters != nil
		a.mu.Unlock()
		if waiters == nil {
			return
		}
		slices.SortFunc(waiters, func(v, w *waiter) int { return cmp.Compare(v.number, w.number) })
		// The orders that are placed are read again only when some have been decided, or now and then in case of a restore.
		before := decided
		err := a.query(context.Background(), "SELECT quillway_decided($1)", nil, []any{&decided}, nil)
		if decided == before && time.Since(readAt) < callTimeout {
			waiters = slices.DeleteFunc(waiters, func(w *waiter) bool { return w.placed })
		} else {
			readAt = time.Now()
		}
		for batch := range slices.Chunk(waiters, maxBatch) {
			if err == nil {
				err = a.serve(context.Background(), batch)
			}
		}
		if err != nil {
			decided = -1
			a.report(err)
			time.Sleep(retryEvery)
		}
	}
}

// place halves a batch that the database refuses, if it takes an empty one. An order that is at fault is left for later.
func (a *Account) place(ctx context.Context, waiters []*waiter) error {
	refs, receivers, memos, amounts, evenIfFrozen := [][]byte{}, [][]byte{}, [][]byte{}, []uint64{}, []bool{}
	for _, w := range withRekeys(waiters) {
		refs, receivers, amounts, memos = append(refs, []byte(w.Ref)), append(receivers, w.receiver()), append(amounts, w.Amount), append(memos, w.Memo)
		evenIfFrozen = append(evenIfFrozen, w.EvenIfFrozen)
	}
	err := a.exec(ctx, "SELECT quillway_place($1, $2, $3, $4, $5, $6)", refs, receivers, amounts, memos, evenIfFrozen)
	failure, isRefusal := errors.AsType[*pgconn.PgError](err)
	if !isRefusal || !mayBeOneOrders.MatchString(failure.Code) || len(waiters) == 0 || a.place(ctx, nil) != nil {
		return err
	}
	if len(waiters) == 1 {
		waiters[0].refusedAt = time.Now()
		a.report(fmt.Errorf("the order %q could not be placed, and will be tried again: %w", waiters[0].Ref, err))
		return nil
	}
	if err := a.place(ctx, waiters[:len(waiters)/2]); err != nil {
		return err
	}
	return a.place(ctx, waiters[len(waiters)/2:])
}

// withRekeys puts each rekey that a batch lacks before the first order that follows it.
func withRekeys(batch []*waiter) (all []*waiter) {
	has := map[*waiter]bool{nil: true}
	for _, w := range batch {
		if !has[w.rekey] {
			all, has[w.rekey] = append(all, w.rekey), true
		}
		all, has[w] = append(all, w), true
	}
	return all
}

// serve places the orders that need it, and answers those that are decided.
func (a *Account) serve(ctx context.Context, waiters []*waiter) error {
	var all []string
	var unplaced []*waiter
	for _, w := range waiters {
		if all = append(all, w.Ref); !w.placed && time.Since(w.refusedAt) > placeAgainAfter {
			unplaced = append(unplaced, w)
		}
	}
	if unplaced != nil {
		if err := a.place(ctx, unplaced); err != nil {
			return err
		}
	}
	found := make(map[string]placedOrder, len(all))
	err := a.readRows(ctx, "quillway_find_orders($1, $2)", []any{asBytes(all)}, func(o placedOrder) { found[o.Ref] = o })
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, w := range waiters {
		var o placedOrder
		if o, w.placed = found[w.Ref]; !w.placed {
			continue
		}
		w.placed = o.position > 0 // or else it is in doubt, and waits to be placed again
		// A restore may have let another order have the row of one that is paid. So a row that the chain has yet to decide refuses nobody.
		if awaitsChain := o.Status == client.Pending && o.isByRefs; !awaitsChain && (o.unreadable != nil || !o.isFor(w.Order)) {
			err := fmt.Errorf("%w: %q was to %s, with the kind %s, amount %d and memo %q", client.ErrRefReused, o.Ref, o.To.Address(), o.Kind, o.Amount, o.Memo)
			o.Result = Result{Status: client.Rejected, Reason: err.Error(), Err: err}
		}
		if o.Status != client.Pending {
			w.result <- o.Result
			delete(a.waiters, w)
		}
	}
	return nil
}

type placedOrder struct {
	Order
	Result
	position   int64
	isByRefs   bool  // it was placed under rule version 4
	unreadable error // its terms are unknown
}

// readOrders is readRows for a caller that can leave none out.
func (a *Account) readOrders(ctx context.Context, from string, args []any, each func(placedOrder)) error {
	var unreadable error
	err := a.readRows(ctx, from, args, func(o placedOrder) {
		unreadable = cmp.Or(unreadable, o.unreadable)
		each(o)
	})
	return cmp.Or(err, unreadable)
}

func (a *Account) readRows(ctx context.Context, from string, args []any, each func(placedOrder)) error {
	var o placedOrder
	var ref, receiver, reason []byte
	var id string
	into := []any{&ref, &o.position, &receiver, &o.Amount, &o.Memo, &o.EvenIfFrozen, &o.Status, &reason, &id, &o.Height, &o.isByRefs}
	return a.query(ctx, "SELECT ref, position, receiver, amount, memo, even_if_frozen, status, reason, transfer_id, height, origin = 'refs' FROM "+from, args, into, func() (err error) {
		if o.ID = (ledger.Hash{}); id != "" {
			err = o.ID.UnmarshalText([]byte(id))
		}
		o.Ref, o.Reason, o.unreadable = string(ref), string(reason), nil
		if err := o.readReceiver(receiver); err != nil {
			o.unreadable = fmt.Errorf("the order %q cannot be read: %w", o.Ref, err)
		}
		each(o)
		return err
	})
}
