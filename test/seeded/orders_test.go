package seeded_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tallyport/quillway/ledger"
)

// A signedOrder is a file for co-signers that has all its signatures. Anyone may submit it, at any time.
type signedOrder struct {
	id    ledger.Hash
	files string
}

// draft writes an order with no mishap, and has each key sign a copy on any machine. With no order, the result says why.
func (a attempt) draft(what string) (*signedOrder, result) {
	dir := filepath.Base(must(os.MkdirTemp(a.dir, "order-")))
	account, _, _ := strings.Cut(a.from, " ") // a clerk names no key
	r := a.calm().run("send %s --from %s --order %s/draft", what, account, dir)
	if _, err := os.Stat(filepath.Join(a.dir, dir, "draft")); err != nil || r.exit != 0 {
		return nil, r
	}
	order := &signedOrder{id: r.ID}
	a.memory.add(order.id)
	for _, key := range a.owner.keys {
		signer, copied := attempt{machine: pick(a.random, a.machines)}, fmt.Sprint(dir, "/", key)
		if r := signer.execute(a.ctx, fmt.Sprintf("order sign %s/draft --id %s --key dev:%d --out %s", dir, order.id, key, copied)); r.exit != 0 {
			return nil, r
		}
		signer.memory.add(order.id)
		order.files += " " + copied
	}
	return order, r
}

func (o *signedOrder) submit(a attempt) result { return a.run("order submit%s", o.files) }

// orderFiles are the orders that have been signed for one payout.
type orderFiles struct {
	mu     sync.Mutex
	orders []*signedOrder
}

// payFile drafts a file's unpaid rows, and submits that order. It reports whether all are then paid.
func (f *orderFiles) payFile(a attempt, rows []row, hasRefs bool, flags string) bool {
	order, r := a.draft(fmt.Sprintf("--csv %s %s", a.writeFile(rows, hasRefs), flags))
	if order != nil {
		f.mu.Lock()
		f.orders = append(f.orders, order)
		f.mu.Unlock()
		r = order.submit(a)
	}
	if r.exit == 0 {
		a.oracle.paid(r.source, termsOf(rows)...)
	}
	return r.exit == 0
}

// submitAnyAgain may submit an earlier order, which must pay no row twice and none that is cancelled.
func (f *orderFiles) submitAnyAgain(a attempt) {
	f.mu.Lock()
	orders := f.orders
	f.mu.Unlock()
	if len(orders) > 0 && chance(a.random, 50) {
		pick(a.random, orders).submit(a)
	}
}

// A singleOrder is one payment for co-signers. It has no ref, so it is drafted once, and that file is its record.
func singleOrder(f *firm, _ string) *errand {
	t := f.newTerms(5)
	f.oracle.intend(t)
	var once sync.Once
	var order *signedOrder
	get := func(a attempt) *signedOrder {
		once.Do(func() { order, _ = a.draft(t.to.Address() + " " + money(t.amount)) })
		return order
	}
	return &errand{
		order: func(a attempt) bool { return get(a) == nil || a.believe(order.submit(a), t).isDecided() },
		cancel: func(a attempt) {
			if get(a) != nil {
				a.cancelOne(t, order.id.String())
			}
		},
	}
}
