package flood

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// Payers are honest clients that have no weight at a gateway. Each request waits until all of it is confirmed.
type Payers struct {
	Rate int // requests a second
	// Accounts are wallets, which pay in turn, each from its own address and at its own gateway.
	Accounts Accounts
	// Spread, if it is not 0, makes them one bulk sender instead: one account and one address, which sends batches
	// of so many transfers to each gateway in turn.
	Spread int

	paying sync.WaitGroup

	mu       sync.Mutex
	payments []*payment
	refusals int
}

type payment struct{ dueAt, paidAt time.Time }

// Start reads the accounts' nonces, and makes new requests until sending ends. Those go on until ctx ends.
func (p *Payers) Start(ctx, sending context.Context, t Target) error {
	accounts, err := t.open(ctx, p.Accounts)
	if err != nil {
		return err
	}
	clients := make([]client, len(accounts))
	for i := range clients {
		clients[i] = newClient(walletNet, i)
	}
	if p.Spread > 0 {
		accounts, clients = accounts[:1], []client{newClient(bulkNet, 0)}
	}
	p.paying.Go(func() {
		var open sync.WaitGroup
		for i, dueAt := 0, time.Now(); wait.For(sending, time.Until(dueAt)); i, dueAt = i+1, dueAt.Add(time.Second/time.Duration(p.Rate)) {
			who, gateway := i%len(accounts), i%len(accounts)
			if p.Spread > 0 {
				gateway = i
			}
			due, transfers := &payment{dueAt: dueAt}, t.run(accounts[who], max(p.Spread, 1), 0)
			p.mu.Lock()
			p.payments = append(p.payments, due)
			p.mu.Unlock()
			open.Go(func() { p.pay(ctx, clients[who], t.Gateways[gateway%len(t.Gateways)], due, transfers) })
		}
		open.Wait()
		for _, c := range clients {
			c.CloseIdleConnections()
		}
	})
	return nil
}

// pay tries again a second after any answer that is not a confirmation.
func (p *Payers) pay(ctx context.Context, c client, gateway string, due *payment, transfers []ledger.Transfer) {
	for body := encode(transfers); ctx.Err() == nil; {
		sentAt := time.Now()
		results, err := c.post(ctx, gateway, "?wait=confirmed&timeout=10s", body)
		paid := len(results) == len(transfers) && !slices.ContainsFunc(results, func(r api.Result) bool { return r.BlockHash == "" })
		p.mu.Lock()
		if paid {
			due.paidAt = time.Now()
		} else if err == nil && (len(results) == 0 || slices.ContainsFunc(results, api.Result.Retryable)) {
			p.refusals++
		}
		p.mu.Unlock()
		if paid {
			return
		}
		wait.For(ctx, time.Until(sentAt.Add(time.Second)))
	}
}

// Wait returns once every request has been paid, or given up.
func (p *Payers) Wait() { p.paying.Wait() }

// Waits is how payers have fared. A request that is still unpaid counts with the time that it has waited so far.
type Waits struct {
	Requests, Unpaid, Refusals int
	P50, P99, Longest          time.Duration
	// LastSlowAt is when the last request that waited over the given limit was paid.
	LastSlowAt time.Time
}

// Waits covers the requests that were due before a time.
func (p *Payers) Waits(before time.Time, slow time.Duration) Waits {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := Waits{Refusals: p.refusals}
	var waits []time.Duration
	for _, each := range p.payments {
		paidAt := each.paidAt
		if paidAt.IsZero() {
			paidAt, w.Unpaid = time.Now(), w.Unpaid+1
		}
		if paidAt.Sub(each.dueAt) > slow && paidAt.After(w.LastSlowAt) {
			w.LastSlowAt = paidAt
		}
		if each.dueAt.Before(before) {
			waits = append(waits, paidAt.Sub(each.dueAt))
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		w.Requests, w.P50, w.P99, w.Longest = len(waits), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1]
	}
	return w
}
