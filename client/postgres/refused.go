package postgres

import (
	"context"
	"slices"
	"sync"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// A batch that the wallet refuses is halved, and its parts are judged one after another, so that the earliest orders get the funds.
// That takes a proof for each part. So refused batches wait in a line of their own, with claims on their funds, while the payer reads on.
// A later batch passes them only if the account covers it beside those claims.

// A line lets refused batches be judged in the order in which they came.
type line struct {
	mu   sync.Mutex
	last context.Context // ends when the last batch has been judged; nil at first
}

func (l *line) isEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last == nil || l.last.Err() != nil
}

// join returns what waits for a batch's turn, and what ends that turn. Neither outlasts the context.
func (l *line) join(ctx context.Context) (await, leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.last
	l.last, leave = context.WithCancel(ctx)
	return func() {
		if before != nil {
			<-before.Done()
		}
	}, leave
}

// payNew is pay for a batch that the wallet has not been given yet. It calls mayGoOn once later orders can do it no harm,
// and before that refused, if the wallet refuses the batch.
func (p *payer) payNew(orders []Order, refused, mayGoOn func()) (areDecided bool) {
	wasAlone := p.refused.isEmpty()
	outcomes, err := p.send(orders, mayGoOn)
	if client.IsRefusal(err) {
		refused()
	}
	if err == nil || p.endsAll(err) || len(orders) == 1 && (wasAlone || isOwnFault(err)) {
		return p.payAfter(orders, outcomes, err, mayGoOn)
	}
	isFreeze := func(o Order) bool { return o.Kind == ledger.Freeze }
	others := slices.DeleteFunc(slices.Clone(orders), isFreeze)
	if len(others) > 0 && len(others) < len(orders) { // freezes wait for no other order's verdict
		var freezing sync.WaitGroup
		defer freezing.Wait()
		freezes := slices.DeleteFunc(slices.Clone(orders), func(o Order) bool { return !isFreeze(o) })
		p.untilJudged(&freezing, func(judged func()) { p.pay(freezes, judged) })
		orders = others
	}
	p.orders.claimUntilJudged(orders)
	await, leave := p.refused.join(p.ctx)
	defer leave()
	mayGoOn()
	await()
	return p.pay(orders, leave)
}
