// Package firm plays a business that pays orders by ref, carelessly: its machines crash in the middle of a call, go
// back to old backups, lose their disks, and order again what they have ordered before. Its Books then count the
// payments of each order in the chain's blocks, and compare them with all that the machines were told.
//
// Each order's memo is its number, so the count owes nothing to the ledger's refs or to a wallet's store.
package firm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// An Order is one payment that the firm owes. All of its orders differ in their amounts too.
type Order struct {
	Ref, Memo string
	To        ledger.Key
	Amount    uint64

	onTheChain bool // the ledger kept refs when it was first ordered
}

// An answer is a definite end that a machine was told.
type answer struct {
	machine string
	paid    bool
	id      ledger.Hash
}

// Books are the firm's own record, which no fault reaches. They are safe for concurrent use.
type Books struct {
	Account, Receiver ledger.Key

	refsAreOnTheChain atomic.Bool

	mu      sync.Mutex
	orders  []Order
	answers map[string][]answer // by memo
	counts  map[string]int
}

// RefsAreOnTheChain says that rule version 4 is in force, so that later orders may be withdrawn and given deadlines.
func (b *Books) RefsAreOnTheChain() { b.refsAreOnTheChain.Store(true) }

// restored notes that a store went back. Under earlier rules a rejection is only in the store, so it may now be undone.
func (b *Books) restored() {
	b.count(Restored)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, order := range b.orders {
		if told := b.answers[order.Memo]; !order.onTheChain && told != nil {
			b.answers[order.Memo] = slices.DeleteFunc(told, func(a answer) bool { return !a.paid })
		}
	}
}

// add makes a new order. With no ref, its memo is its ref.
func (b *Books) add(ref string) Order {
	b.mu.Lock()
	defer b.mu.Unlock()
	number := len(b.orders) + 1
	order := Order{Ref: ref, Memo: fmt.Sprint("order-", number), To: b.Receiver, Amount: uint64(number), onTheChain: b.refsAreOnTheChain.Load()}
	if ref == "" {
		order.Ref = order.Memo
	}
	b.orders = append(b.orders, order)
	return order
}

// Orders returns all so far, oldest first. The caller must not change them.
func (b *Books) Orders() []Order {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.orders[:len(b.orders):len(b.orders)]
}

// draw returns so many different orders: new ones, recent ones that may still be under way, and any old ones.
func (b *Books) draw(random *rand.Rand, count int) (drawn []Order) {
	const recent = 8
	known, taken := b.Orders(), map[int]bool{}
	for len(drawn) < count {
		among := []int{0, min(recent, len(known)), len(known)}[random.IntN(3)]
		if among == 0 {
			drawn = append(drawn, b.add(""))
		} else if i := len(known) - 1 - random.IntN(among); !taken[i] {
			drawn, taken[i] = append(drawn, known[i]), true
		}
	}
	return drawn
}

// told records what a machine has heard of an order, and reports whether that is a definite end.
func (b *Books) told(machine string, order Order, status client.Status, id ledger.Hash) bool {
	paid := client.Outcome{Status: status}.Paid()
	if !paid && status != client.Rejected {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.answers == nil {
		b.answers = map[string][]answer{}
	}
	b.answers[order.Memo] = append(b.answers[order.Memo], answer{machine, paid, id})
	return true
}

func (b *Books) count(event string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.counts == nil {
		b.counts = map[string]int{}
	}
	b.counts[event]++
}

// Count says how often the machines have done something, such as Restored.
func (b *Books) Count(event string) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.counts[event]
}

// Check takes every transfer of the chain, and returns how many orders it has paid, and each broken promise.
func (b *Books) Check(chainID ledger.Hash, chain []ledger.Transfer) (paid int, broken []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	fail := func(format string, args ...any) { broken = append(broken, fmt.Sprintf(format, args...)) }
	payments := map[string][]ledger.Transfer{}
	for _, t := range chain {
		if t.From() == b.Account && t.To() != b.Account {
			payments[string(t.Memo())] = append(payments[string(t.Memo())], t)
		}
	}
	for _, order := range b.orders {
		made := payments[order.Memo]
		delete(payments, order.Memo)
		if len(made) > 1 {
			fail("%s was paid %d times", order.Memo, len(made))
		} else if len(made) == 1 && (made[0].To() != order.To || made[0].Amount() != order.Amount) {
			fail("%s was paid on other terms", order.Memo)
		}
		paid += min(len(made), 1)
		if len(b.answers[order.Memo]) == 0 {
			fail("%s has no definite end", order.Memo)
		}
		for _, a := range b.answers[order.Memo] {
			switch {
			case a.paid && len(made) == 0:
				fail("%s was told that %s is paid, and no block has it", a.machine, order.Memo)
			case a.paid && len(made) == 1 && made[0].ID(chainID) != a.id:
				fail("%s was told that %s paid %s, but %s did", a.machine, a.id, order.Memo, made[0].ID(chainID))
			case !a.paid && len(made) > 0:
				fail("%s was told that %s will never be paid, and it was", a.machine, order.Memo)
			}
		}
	}
	for memo := range payments {
		fail("nobody ordered the payment with the memo %q", memo)
	}
	return paid, broken
}
