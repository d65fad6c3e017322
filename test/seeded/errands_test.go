package seeded_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// An errand is something that a firm has decided to pay once. Its staff do only what the manual allows, though as often as they like.
// Two attempts may run at once.
type errand struct {
	usual *machine
	// order reports whether there is nothing more to try.
	order  func(attempt) bool
	cancel func(attempt)
	edit   func() // if it can be added to
}

func (f *firm) newErrand() *errand {
	kinds := []func(*firm, string) *errand{invoice, invoice, invoices, tip, payout, payout, payout, payout, refunds, singleOrder}
	e := pick(f.random, kinds)(f, fmt.Sprint("errand-", len(f.errands)))
	e.usual, f.errands = pick(f.random, f.machines), append(f.errands, e)
	return e
}

// drawExpiry gives a few errands so little time that a gateway can make them miss it.
func (f *firm) drawExpiry() (_ time.Duration, flag string) {
	if chance(f.random, 15) {
		return time.Second, "--expires 1s"
	}
	return 0, ""
}

// believe notes what a command has said of one payment, in its JSON and by its exit status.
func (a attempt) believe(r result, t terms) result {
	a.oracle.told(r.source, answer{t, r.Status, r.ID})
	if r.exit == 0 {
		a.oracle.paid(r.source, t)
	} else if r.exit == exitRejected {
		a.oracle.never(r.source, t)
	}
	return r
}

func (a attempt) send(t terms, flags string) result {
	return a.believe(a.run("send %s %s --from %s %s", t.to.Address(), money(t.amount), a.from, flags), t)
}

// cancelOne cancels one payment, by its id or by --ref. Neither depends on what other machines have signed.
func (a attempt) cancelOne(t terms, which string) {
	r := a.run("cancel %s --from %s", which, a.from)
	if a.oracle.told(r.source, answer{t, r.Status, r.ID}); r.exit == 0 {
		a.oracle.never(r.source, t)
	}
}

func (a attempt) cancelAll() {
	ordered := a.memory.all()
	r := a.run("cancel --all --from %s", a.from)
	a.believeList(r)
	if r.exit == 0 {
		a.oracle.ended(r.source, a.place(), ordered...)
	}
}

// believeList notes what `cancel` has said of several transfers. One that was overtaken has ended, but its payment may be made by another.
func (a attempt) believeList(r result) {
	for _, o := range r.Transfers {
		to, err := ledger.ParseAddress(o.To)
		if err != nil || to == a.owner.address() || o.Amount == 0 {
			continue
		} else if o.Status == client.Rejected {
			a.oracle.ended(r.source, 0, o.ID)
		}
		if o.Status != client.Rejected || o.Reason == client.ReasonCancelled {
			a.oracle.told(r.source, answer{terms{a.owner.address(), to, o.Amount}, o.Status, o.ID})
		}
	}
}

// An invoice is one payment with a ref.
func invoice(f *firm, name string) *errand { return withRefs(f, name, 1) }

// invoices are several, and sometimes enough for a bulk transfer.
func invoices(f *firm, name string) *errand {
	return withRefs(f, name, pick(f.random, []int{2, 3, 5, 120}))
}

// withRefs has payments that are ordered one by one, in a file or by the library, always under the same refs.
func withRefs(f *firm, name string, count int) *errand {
	expiry, expiryFlag := f.drawExpiry()
	rows, fileFlags := f.newRows(name, count, 5), f.drawFileFlags(name)
	if chance(f.random, 30) {
		rows[0].ref = must(walletOf(f.network.client(f.network.gateway), f.owner, nil).NewRef(f.ctx))
	}
	return &errand{
		order: func(a attempt) bool {
			mixed := shuffled(a.random, rows)
			switch {
			case chance(a.random, 40):
				return a.call("SendAll of "+name, termsOf(mixed), func(ctx context.Context, w *client.Wallet) ([]client.Outcome, error) {
					var payments []client.Payment
					for _, r := range mixed {
						payments = append(payments, client.Payment{Ref: r.ref, To: r.to, Amount: r.amount, Expires: expiry})
					}
					return w.SendAll(ctx, payments, client.Options{})
				})
			case count == 1 || chance(a.random, 20):
				return a.send(mixed[0].terms, "--ref "+mixed[0].ref+" "+expiryFlag).isDecided() && count == 1
			}
			return a.sendFile(mixed, true, fileFlags+" "+expiryFlag).isDecided()
		},
		cancel: func(a attempt) {
			if r := pick(a.random, rows); chance(a.random, 60) {
				a.cancelOne(r.terms, "--ref "+r.ref)
			} else {
				a.call("CloseRefs of "+r.ref, []terms{r.terms}, func(ctx context.Context, w *client.Wallet) ([]client.Outcome, error) {
					return w.CloseRefs(ctx, client.ReasonCancelled, r.ref)
				})
			}
		},
	}
}

// A tip is one payment with no ref. So its command may be repeated only where it was first run, and only until it has an answer.
func tip(f *firm, _ string) *errand {
	t := f.newTerms(5)
	f.oracle.intend(t)
	_, expiryFlag := f.drawExpiry()
	var mu sync.Mutex
	var first *memory
	var last result
	return &errand{
		order: func(a attempt) bool {
			mu.Lock()
			defer mu.Unlock()
			if first == nil {
				first = a.memory
			}
			if a.memory == first && (last.Status == "" || last.Status == client.Pending) {
				last = a.send(t, expiryFlag)
			}
			return last.isDecided()
		},
		cancel: func(a attempt) {
			mu.Lock()
			id := last.ID
			mu.Unlock()
			if id != (ledger.Hash{}) {
				a.cancelOne(t, id.String())
			}
		},
	}
}

// refunds give back parts of one payment, each under its own name. They may ask for more than there is.
func refunds(f *firm, name string) *errand {
	var parts []terms
	var names []*closable
	var received uint64
	for i := range 1 + f.random.IntN(3) {
		parts, names = append(parts, f.newTerms(1)), append(names, &closable{name: fmt.Sprint(name, "-", i)})
		parts[i].to, received = f.customer().address(), received+parts[i].amount
	}
	if len(parts) == 3 {
		received--
	}
	id := f.receive(received)
	f.oracle.intend(parts...)
	f.oracle.claim("`refund --help`", fmt.Sprintf("the refunds of %s add up to at most %d", id, received), func(c *chain) bool {
		var sum uint64
		for _, t := range parts {
			sum += t.amount * uint64(c.times[t])
		}
		return sum <= received
	})
	expiry, expiryFlag := f.drawExpiry()
	isByLibraryToo := chance(f.random, 50)
	refund := func(a attempt, i int) (isDecided bool) {
		if isByLibraryToo && chance(a.random, 50) {
			return a.call("NewRefund of "+names[i].name, parts[i:], func(ctx context.Context, w *client.Wallet) ([]client.Outcome, error) {
				done := names[i].begin(new(memory), 1) // the command knows nothing of a program's store
				payment, err := w.NewRefund(ctx, id, parts[i].amount, names[i].name)
				if done(err == nil); err != nil {
					return nil, err
				}
				payment.Expires = expiry
				return w.SendAll(ctx, []client.Payment{payment}, client.Options{})
			})
		}
		done := names[i].begin(a.memory, 1)
		r := a.believe(a.run("refund %s %s --from %s --ref %s %s", id, money(parts[i].amount), a.fromInCurrency(), names[i].name, expiryFlag), parts[i])
		done(r.exit != exitRefused)
		return r.isDecided()
	}
	return &errand{
		order: func(a attempt) bool {
			var areDecided []bool
			for _, i := range a.random.Perm(len(parts)) {
				areDecided, a = append(areDecided, refund(a, i)), pick(a.random, []attempt{a, a.calm()})
			}
			return !slices.Contains(areDecided, false)
		},
		cancel: func(a attempt) {
			i := a.random.IntN(len(parts))
			names[i].cancel(a, func() []terms { return parts[i : i+1] })
		},
	}
}
