package seeded_test

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// terms tell one intended payment from all others, whatever ref a wallet gives it. Only equal rows of one file share theirs.
type terms struct {
	from, to ledger.Key
	amount   uint64
}

func (t terms) String() string { return fmt.Sprintf("%d to %s", t.amount, t.to.Address()) }

// A payment is money that a block has moved.
type payment struct {
	terms
	id     ledger.Hash
	signed ledger.Hash // its id, or that of the bulk transfer whose row it is
	place  uint64
}

// A chain is what the blocks of both networks have paid.
type chain struct {
	payments []payment
	times    map[terms]int
}

func newChain() *chain { return &chain{times: map[terms]int{}} }

func (c *chain) addBlock(chainID ledger.Hash, place uint64, transfers []ledger.Transfer) {
	var signed ledger.Hash
	for _, t := range transfers {
		if !t.IsRow() {
			signed = t.ID(chainID)
		}
		if t.Kind() == ledger.Pay && t.From() != t.To() {
			c.add(payment{terms{t.From(), t.To(), t.Amount()}, t.ID(chainID), signed, place})
		}
	}
}

func (c *chain) add(p payment) {
	c.payments = append(c.payments, p)
	c.times[p.terms]++
}

// A claim is something that a user was told, and the test of it.
type claim struct {
	source, text string
	holds        func(*chain) bool
}

// An oracle notes what users meant to pay and what they were told. It reads no wallet's files, and asks no wallet's code.
type oracle struct {
	mu       sync.Mutex
	intended map[terms]int
	weights  map[terms]float64
	claims   []claim
}

func newOracle() *oracle { return &oracle{intended: map[terms]int{}, weights: map[terms]float64{}} }

// intend notes payments that are decided on together. Together they weigh 1, so that no long file outweighs the rest of a run.
func (o *oracle) intend(payments ...terms) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, t := range payments {
		o.intended[t]++
		o.weights[t] += 1 / float64(len(payments))
	}
}

// allow notes a payment that the test makes itself.
func (o *oracle) allow(t terms) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.intended[t]++
}

func (o *oracle) claim(source, text string, holds func(*chain) bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.claims = append(o.claims, claim{source, text, holds})
}

// An answer is what one report says of one payment.
type answer struct {
	terms
	status client.Status
	id     ledger.Hash
}

// told notes one report, in which no two answers are about the same payment.
func (o *oracle) told(source string, answers ...answer) {
	var paid, rejected []terms
	for _, a := range answers {
		if a.status == client.Rejected {
			rejected = append(rejected, a.terms)
		} else if a.status.Reached(client.Confirmed) {
			paid = append(paid, a.terms)
			o.claim(source, fmt.Sprintf("%s is paid by %s", a.terms, a.id), func(c *chain) bool {
				return slices.ContainsFunc(c.payments, func(p payment) bool { return p.id == a.id && p.terms == a.terms })
			})
		}
	}
	o.paid(source, paid...)
	o.never(source, rejected...)
}

func (o *oracle) paid(source string, payments ...terms) {
	for t, times := range tally(payments) {
		o.claim(source, fmt.Sprintf("%d of %s are paid", times, t), func(c *chain) bool { return c.times[t] >= times })
	}
}

func (o *oracle) never(source string, payments ...terms) {
	for t, times := range tally(payments) {
		o.claim(source, fmt.Sprintf("%d of %s are never paid", times, t), func(c *chain) bool { return c.times[t] <= o.intended[t]-times })
	}
}

// ended notes that some signed transfers pay nothing above a place. Their payments may still be made by other transfers.
func (o *oracle) ended(source string, place uint64, ids ...ledger.Hash) {
	for id := range tally(ids) {
		o.claim(source, fmt.Sprintf("%s pays nothing after block %d", id, place), func(c *chain) bool {
			return !slices.ContainsFunc(c.payments, func(p payment) bool { return (p.id == id || p.signed == id) && p.place > place })
		})
	}
}

func tally[T comparable](list []T) map[T]int {
	times := map[T]int{}
	for _, item := range list {
		times[item]++
	}
	return times
}

// judge returns all that is wrong, once nobody acts any more.
func (o *oracle) judge(c *chain) (broken []string) {
	for t, times := range c.times {
		if times > o.intended[t] {
			broken = append(broken, fmt.Sprintf("%s was intended %d times, and paid %d times", t, o.intended[t], times))
		}
	}
	for _, claim := range o.claims {
		if !claim.holds(c) {
			broken = append(broken, fmt.Sprintf("%s said that %s, which is false", claim.source, claim.text))
		}
	}
	return broken
}

// shareMade is how much of what was intended is paid, by weight.
func (o *oracle) shareMade(c *chain) float64 {
	var made, all float64
	for t, weight := range o.weights {
		made, all = made+weight*min(1, float64(c.times[t])/float64(o.intended[t])), all+weight
	}
	return made / all
}
