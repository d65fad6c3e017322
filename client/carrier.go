package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/choice"
	"github.com/tallyport/quillway/client/internal/once"
)

// A carrier is one call's work on its orders, once they have been admitted.
type carrier struct {
	*Wallet
	began    time.Time
	orders   []*order
	pending  []*order
	progress func(decided, total int)
	told     int // what progress was last given
	toldAt   time.Time
	booking  sync.WaitGroup // the rows of bulk transfers go into the book while more are sent

	// These are of the present attempt.
	out       map[*Outcome]*order
	bulks     map[*Outcome]*bulk // which are not in out
	interrupt context.CancelFunc
	prices    string // as in terms
	hasExact  bool   // one of its transfers needs the account's exact nonce
	holdsTurn bool   // and the wallet's other calls wait for that one

	stopped error // a person must act
}

// deliver makes attempts until each order is decided. An attempt ends when it has nothing left to send, or when the transfers to
// send are no longer the same.
func (c *carrier) deliver(ctx context.Context) {
	_, release := c.client.routeOf(c.key, 0) // so that the sender keeps its gateway from one attempt to the next
	defer release()
	defer c.booking.Wait()
	for misses := 0; len(c.pending) > 0 && ctx.Err() == nil && c.stopped == nil; {
		left := len(c.pending)
		isQuick := c.attempt(ctx)
		if c.stopped = cmp.Or(c.stopped, c.client.verifier.Err()); len(c.pending) < left || c.stopped != nil {
			misses = 0
		} else if isQuick {
			c.client.pause(ctx, misses)
			misses++
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range c.pending {
		if c.stopped != nil {
			o.reason = c.stopped.Error()
		}
	}
}

func (c *carrier) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range c.orders {
		o.calls, o.leftAt = o.calls-1, time.Now()
	}
}

// attempt reports whether to pause before the next, if this one has decided nothing.
func (c *carrier) attempt(whole context.Context) (isQuick bool) {
	ctx, cancel := context.WithCancel(whole)
	defer cancel()
	c.interrupt = cancel
	wait, isCloseDue := c.untilClose()
	timer := time.AfterFunc(wait, cancel)
	defer timer.Stop()
	if !isCloseDue {
		c.followIfAsked(ctx, c.pending)
	}
	c.dropDecided()
	outcomes, turn, err := c.plan()
	defer c.endTurn()
	switch {
	case err != nil:
		c.stopped = err
	case len(outcomes) > 0:
		c.client.decideAll(ctx, c.began, outcomes, Options{Progress: func(int, int) { c.collect(whole) }}, watch{c.whenStuck, c.whenDisputed, c.prices})
		c.collect(whole)
		c.keepReasons()
	case turn != nil:
		select {
		case <-turn:
			return false
		case <-ctx.Done():
		}
	case len(c.pending) > 0: // nothing can be sent, but another machine may yet decide them
		c.client.pause(ctx, choice.ManyFailures)
		if c.tryRefresh(ctx, time.Now()) == nil {
			c.lookAt(ctx, c.pending)
		}
	}
	c.dropDecided()
	return timer.Stop()
}

// untilClose returns the time until the first of the orders that are still being paid must be closed, and whether one is due now.
func (c *carrier) untilClose() (wait time.Duration, isDue bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, wait := c.millisAt(time.Now()), 24*time.Hour
	for _, o := range c.pending {
		switch {
		case o.Closing != "" || o.CloseAtMillis == 0:
		case o.CloseAtMillis <= now:
			isDue = true
		default:
			wait = min(wait, time.Duration(o.CloseAtMillis-now)*time.Millisecond)
		}
	}
	return wait, isDue
}

// followIfAsked takes the step Follow for those of some orders that ask for it.
func (c *carrier) followIfAsked(ctx context.Context, orders []*order) {
	c.mu.Lock()
	awaitsFence := c.readAt.IsZero() && !c.account.Fenced && c.client.prove(0) > c.account.Height
	c.mu.Unlock()
	if awaitsFence {
		_ = c.tryRefresh(ctx, time.Now()) // without it they go one at a time
	}
	c.mu.Lock()
	view := c.view()
	asking := slices.DeleteFunc(slices.Clone(orders), func(o *order) bool {
		trial := o.Order
		return trial.Next(view).Do != once.Follow
	})
	c.mu.Unlock()
	c.lookAt(ctx, asking)
}

// lookAt follows orders for a while. An old claim is still true, so they go on without it.
func (c *carrier) lookAt(ctx context.Context, orders []*order) {
	if len(orders) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, holePatiences*c.client.config.Patience)
	defer cancel()
	c.booking.Wait() // the book then need not read those
	err := c.follow(ctx, orders, c.provenAccount())
	if isStoreBehind(err) || errors.Is(err, errFalseCheckpoint) {
		c.stopped = err
		c.interrupt()
	}
}

// plan signs what the pending orders need, and returns the transfers to send. If some wait for another call's turn at the exact
// nonce, it also returns what ends with that turn.
func (c *carrier) plan() (outcomes []*Outcome, turn <-chan struct{}, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.out, c.bulks, c.hasExact = map[*Outcome]*order{}, map[*Outcome]*bulk{}, false
	if c.stopped != nil {
		return nil, nil, c.stopped
	}
	var sending, signing []*order
	view, open := c.view(), &c.Wallet.orders
	view.Followed = true
	c.dropBrokenBulks(view)
	for _, o := range c.pending {
		// A close does not wait for another call, whose payment may be stuck.
		view.NonceTaken = c.hasExact || open.exact != nil && o.Closing == "" && (o.CloseAtMillis == 0 || o.CloseAtMillis > view.NowMillis)
		switch step := c.next(o, view); step.Do {
		case once.Sign:
			signing = append(signing, o)
			fallthrough
		case once.Send:
			sending, c.hasExact = append(sending, o), c.hasExact || step.Draft.Since == 0
		case once.Wait:
			if o.reason = c.explainWait(step.Reason); step.Reason == once.ForNonce && open.exact != nil {
				turn = open.exact
			}
		}
	}
	if c.hasExact && open.exact == nil {
		open.exact, c.holdsTurn = make(chan struct{}), true
	}
	if err := c.signAgain(signing); err != nil {
		return nil, nil, err
	}
	if c.prices = ""; c.account.Proof != nil && slices.ContainsFunc(sending, (*order).hasGuessedFee) {
		c.prices = api.PricesMark(c.account.Proof.Header.NextSettings)
	}
	posted := map[*bulk]bool{}
	for _, o := range sending {
		if b := o.bulk; b == nil {
			outcome := new(c.client.newOutcome(o.out))
			outcomes, c.out[outcome] = append(outcomes, outcome), o
		} else if !posted[b] {
			outcome := new(c.client.newOutcome(b.transfer))
			outcomes, c.bulks[outcome], posted[b] = append(outcomes, outcome), b, true
		}
	}
	return outcomes, turn, nil
}

// signAgain is called with w.mu held.
func (c *carrier) signAgain(orders []*order) error {
	if err := c.signDrafts(orders); err != nil {
		return err
	}
	var records []Record
	for _, o := range orders {
		if !o.out.IsClose() {
			records = append(records, Record{Transfer: o.out})
		}
	}
	if journal, isJournal := c.store.(Journal); isJournal && records != nil {
		_ = journal.Note(records) // it has their refs already
	}
	return nil
}

// explainWait is called with w.mu held.
func (c *carrier) explainWait(reason string) string {
	switch reason {
	case once.ForFee:
		return fmt.Sprintf("closing its ref takes a fee of %s, which is above the limit, or with no limit the payment's own fee; cancel it, or allow that much", c.currency.Format(c.currency.MinFee))
	case once.ForOld:
		return "a transfer was signed for it by an earlier release, on the earlier network or before a hole in history, and no gateway gives the blocks that show what became of that"
	}
	return "it waits for the account's first transfer with a ref"
}

// endTurn lets the next order have the exact nonce, since this one may be stuck.
func (c *carrier) endTurn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hasExact && len(c.pending) > 1 {
		c.pending = append(c.pending[1:], c.pending[0])
	}
	if c.holdsTurn {
		close(c.Wallet.orders.exact)
		c.Wallet.orders.exact, c.holdsTurn = nil, false
	}
}

// collect takes the transfers that have been proven confirmed.
func (c *carrier) collect(ctx context.Context) {
	if rows := c.collectBulks(); len(rows) > 0 {
		c.bulksAt.Store(new(time.Now()))
		c.booking.Go(func() { c.addToBook(ctx, rows) })
	}
	var entries []Entry
	c.mu.Lock()
	for outcome, o := range c.out {
		if outcome.Paid() {
			u := use{Entry{o.ref, outcome.ID, outcome.Transfer, outcome.Height, outcome.BlockHash, outcome.Time}, outcome.Receipt}
			entries, o.mayBeAnchored = append(entries, u.Entry), outcome.mayBeAnchored
			c.applyUse(o, u)
			delete(c.out, outcome)
		}
	}
	c.mu.Unlock()
	c.addToBook(ctx, entries)
	if c.progress == nil || len(c.bulks) > 0 && time.Since(c.toldAt) < time.Second { // a count reads every order
		return
	}
	if decided := len(c.orders) - len(c.unused(c.pending)); decided > c.told {
		c.told, c.toldAt = decided, time.Now()
		c.progress(decided, len(c.orders))
	}
}

func (c *carrier) keepReasons() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for outcome, o := range c.out {
		if outcome.Status == Pending && outcome.Reason != "" && outcome.Transfer.IsClose() {
			o.reason = "the close of its ref is pending: " + outcome.Reason
		} else if outcome.Status == Pending {
			o.reason = cmp.Or(outcome.Reason, o.reason)
		}
	}
	for outcome, b := range c.bulks {
		for _, o := range b.orders {
			o.reason = cmp.Or(outcome.Reason, o.reason)
		}
	}
}

func (c *carrier) dropDecided() {
	c.mu.Lock()
	defer c.mu.Unlock()
	view := c.view()
	view.Followed = true
	c.pending = slices.DeleteFunc(c.pending, func(o *order) bool {
		trial := o.Order
		step := trial.Next(view)
		if step.Do == once.Rejected {
			c.next(o, view)
		}
		return step.Do == once.Paid || step.Do == once.Rejected || o.isEndedByKeys
	})
}

// whenDisputed is told of transfers that a gateway says can never be confirmed, with its codes.
func (c *carrier) whenDisputed(ctx context.Context, outcomes []*Outcome, codes []string) {
	var orders, asked, misKeyed []*order
	var ties []*tie
	c.mu.Lock()
	for i, outcome := range outcomes {
		if b := c.bulks[outcome]; b != nil && codes[i] == api.CodeRefUsed && !slices.Contains(ties, b.tie) {
			ties = append(ties, b.tie)
		}
		for _, o := range c.ordersOf(outcome) {
			o.Heard(codes[i])
			if orders = append(orders, o); codes[i] == api.CodeRefUsed || o.Naming == once.Minted {
				asked = append(asked, o)
			}
			if isAboutKeys(codes[i]) {
				c.keys.inDoubt, misKeyed = true, append(misKeyed, o)
			}
		}
	}
	c.mu.Unlock()
	c.askWinners(ctx, asked)
	c.askAfterTies(ctx, ties)
	if orders = c.unused(orders); len(orders) > 0 && c.tryRefresh(ctx, time.Now()) == nil {
		c.collect(ctx) // which the book then need not read
		c.followKeys(ctx, misKeyed)
		c.findFirstHolds(ctx, orders)
		c.followIfAsked(ctx, orders)
	}
	c.revise(outcomes)
}

// whenStuck is told of a pass that has decided nothing. The prices may have changed, or the orders may have expired.
func (c *carrier) whenStuck(ctx context.Context, pending []*Outcome) {
	var orders []*order
	for _, outcome := range pending {
		orders = append(orders, c.ordersOf(outcome)...)
	}
	if c.tryRefresh(ctx, time.Now()) == nil {
		c.findFirstHolds(ctx, orders)
		c.followIfAsked(ctx, orders)
	}
	if c.revise(pending); c.hasExact && len(c.pending) > 1 {
		c.interrupt()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holdsTurn && c.calls > 1 {
		c.interrupt()
	}
}

// revise points outcomes at the transfers that their orders should now have out.
func (c *carrier) revise(outcomes []*Outcome) {
	c.keepReasons()
	c.mu.Lock()
	defer c.mu.Unlock()
	var signing []*order
	view := c.view()
	view.Followed = true
	for _, outcome := range pendingOf(outcomes) {
		if b := c.bulks[outcome]; b != nil {
			if !c.isWhole(b, view) {
				outcome.Status = Rejected // the next attempt sends what is left of it
			}
			continue
		}
		o := c.out[outcome]
		if o.isEndedByKeys {
			outcome.Status = Rejected // for decideAll, as below
			continue
		}
		switch c.next(o, view).Do {
		case once.Sign:
			signing = append(signing, o)
		case once.Paid, once.Rejected:
			outcome.Status = Rejected // for decideAll, which need not know more
		case once.Wait:
			c.interrupt()
		}
	}
	if c.stopped = cmp.Or(c.stopped, c.signAgain(signing)); c.stopped != nil {
		c.interrupt()
		return
	}
	for _, outcome := range pendingOf(outcomes) {
		if o := c.out[outcome]; o != nil && o.bulk != nil {
			outcome.Status = Rejected // the next attempt sends its bulk
		} else if o != nil && o.out != nil && !slices.Equal(o.out, outcome.Transfer) {
			*outcome = c.client.newOutcome(o.out)
		}
	}
}
