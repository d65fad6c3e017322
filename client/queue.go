package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

const (
	// postGap is the least time between two posts to one gateway, unless blocks are quick. What comes meanwhile shares the next.
	postGap = 40 * time.Millisecond
	// maxOpenPosts lasts a busy client through a block of 2.5 s. A gateway that takes longer gets no more.
	maxOpenPosts = 64
	// maxStuckPosts of those may be for postings that are stuck. They are the oldest, and would keep all others unsent.
	maxStuckPosts = 32
	// Postings that have waited so many times Patience count as equally old, or each would need a request of its own.
	ancientPatiences = 32
	// overloadRest stands in for Retry-After when a gateway refuses each transfer of a batch, unless four blocks take less.
	overloadRest = time.Second
)

var errOverloaded = api.NewProblem(api.CodeOverloaded, "it has no room for these transfers now")

// A posting is some transfers that one caller wants sent.
type posting struct {
	transfers []ledger.Transfer
	since     time.Time // when the caller began; the oldest goes first
	terms
}

// Postings share a request only if they have the same terms. A gateway answers once the whole batch is decided,
// so a transfer that is stuck must not travel with fresh ones.
type terms struct {
	wait   bool
	misses int    // polls in a row that brought nothing, up to maxMisses
	prices string // the api.PricesMark of the settings from which a fee was remembered, or empty
}

const maxMisses = 4

func (t terms) isStuck() bool { return t.misses == maxMisses }

// hold is how long a gateway is asked to hold a poll.
func (t terms) hold(patience time.Duration) time.Duration { return patience << (t.misses / 2) }

// An answer is what a gateway said of a posting.
type answer struct {
	results   []api.Result             // unproven
	receipts  map[ledger.Hash]*Receipt // checked; they may be of other postings too
	unvouched bool                     // the gateway says that no quorum vouches for it
}

// A batch is one request, which ends early if all its callers leave.
type batch struct {
	tickets   []*ticket
	transfers []ledger.Transfer
	weight    int // of those
	callers   int
	sentAt    time.Time
	cancel    context.CancelFunc
	ended     chan struct{}
	answer
	err error
}

// load is what a batch takes of its queue's window. Stuck transfers take nothing, or they could keep it full for ever.
func (b *batch) load() int {
	if b.tickets[0].isStuck() {
		return 0
	}
	return b.weight
}

// A queue holds what a client has yet to send to one gateway. It keeps the excess of a flood here, where it costs
// nobody anything, and sends the oldest first, since a sender's later nonces are useless without them.
type queue struct {
	client      *Client
	gateway     string
	multiplexed atomic.Bool // the gateway speaks HTTP/2
	portion     portion
	ceiling     ceiling
	// proofTooLong says that the reply to a post which cannot be made smaller ran out of time. A first proof may be so long.
	// The next post asks for no proof, which is then fetched apart, with more time.
	proofTooLong atomic.Bool

	mu      sync.Mutex
	waiting []*ticket // oldest first
	open    int
	stuck   int       // of the open requests
	next    time.Time // no request leaves before this
	timer   *time.Timer
	window  window
}

// A ticket is a posting's place in one queue.
type ticket struct {
	posting
	queue    *queue
	ctx      context.Context
	answered chan struct{}
	batch    *batch // nil while it waits to be sent
	offset   int    // of its transfers in the batch
	left     bool
}

// join queues a posting. The caller must leave.
func (q *queue) join(ctx context.Context, p posting) *ticket {
	t := &ticket{posting: p, queue: q, ctx: ctx, answered: make(chan struct{})}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.insert(t)
	q.dispatch()
	return t
}

func (q *queue) insert(t *ticket) {
	place := sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].since.After(t.since) })
	q.waiting = slices.Insert(q.waiting, place, t)
}

func (q *queue) isSent(t *ticket) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return t.batch != nil
}

// isCongested reports whether the gateway has lately refused a batch for want of room, or answered one late.
func (q *queue) isCongested() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return !q.window.isOpen()
}

// gap follows the interval while that leaves requests to spare. The caller holds q.mu.
func (q *queue) gap() time.Duration {
	if q.open >= maxOpenPosts/2 {
		return postGap
	}
	return min(postGap, q.client.interval()/4)
}

func (c *Client) queueOf(gateway uint64) *queue { return c.queues[gateway%uint64(len(c.queues))] }

// leave gives up a ticket. The last caller to leave a request ends it, so none outlives its callers.
func (q *queue) leave(t *ticket) {
	q.mu.Lock()
	b, last := t.batch, false
	t.left = true
	if b != nil {
		b.callers--
		last = b.callers == 0
	}
	q.mu.Unlock()
	if last {
		b.cancel()
		<-b.ended
	}
}

// dispatch sends the next request if it is time, and otherwise sees to it that it is called again. The caller
// holds q.mu.
func (q *queue) dispatch() {
	if len(q.waiting) == 0 || q.open == maxOpenPosts || q.timer != nil {
		return
	}
	if pause := time.Until(q.next); pause > 0 {
		q.timer = time.AfterFunc(pause, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.timer = nil
			q.dispatch()
		})
		return
	}
	b := q.take()
	if b.callers == 0 {
		if len(q.waiting) > 0 { // none may go now, and they are not to be looked through again for each that joins
			q.next = time.Now().Add(q.gap())
		}
		return
	}
	if b.tickets[0].isStuck() {
		q.stuck++
	}
	ctx := context.WithoutCancel(b.tickets[0].ctx)
	if q.open > 0 && q.multiplexed.Load() {
		ctx = context.WithValue(ctx, withinCredit{}, true)
	}
	ctx, b.cancel = context.WithCancel(ctx)
	q.open, q.next = q.open+1, time.Now().Add(q.gap())
	b.sentAt = time.Now()
	q.window.flying += b.load()
	go func() {
		b.answer, b.err = q.exchange(ctx, b)
		q.finish(b)
	}()
	q.dispatch()
}

// take makes a batch of the oldest posting, and of the next ones that have its terms and are about as old. A backlog
// drains over several blocks, and the oldest must not wait to hear of theirs until the newest are confirmed too.
func (q *queue) take() *batch {
	b, full := &batch{ended: make(chan struct{})}, false
	now, patience, most := time.Now(), q.client.config.Patience, q.mostWeight()
	alike := func(first, t *ticket) bool {
		return t.terms == first.terms && (t.since.Sub(first.since) <= patience || now.Sub(t.since) > ancientPatiences*patience)
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(t *ticket) bool {
		if t.left || full || t.isStuck() && q.stuck == maxStuckPosts || b.callers > 0 && !alike(b.tickets[0], t) {
			return t.left
		}
		weight := b.weight + totalPostWeight(t.transfers)
		full = b.callers > 0 && weight > most || !t.isStuck() && q.window.flying+b.callers > 0 && !q.window.fits(weight)
		if !full {
			t.batch, t.offset, b.weight = b, len(b.transfers), weight
			b.tickets, b.transfers, b.callers = append(b.tickets, t), append(b.transfers, t.transfers...), b.callers+1
		}
		return !full
	})
	return b
}

func (q *queue) finish(b *batch) {
	defer close(b.ended)
	b.cancel()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open--
	if b.tickets[0].isStuck() {
		q.stuck--
	}
	q.resize(b)
	if until := retryAt(b.err); until.After(q.next) {
		q.next = until
	}
	for _, t := range b.tickets {
		if errors.Is(b.err, ErrNoCredit) { // nothing was sent
			t.batch = nil
			q.insert(t)
		} else {
			close(t.answered)
		}
	}
	q.dispatch()
}

// resize takes a batch out of the window. An outage shrinks nothing, since its answers come on time.
func (q *queue) resize(b *batch) {
	patience := q.client.config.Patience
	switch late := time.Since(b.sentAt) > b.tickets[0].hold(patience)+patience/4; {
	case late || asksToWait(b.err):
		q.window.halve(b.sentAt)
	case slices.ContainsFunc(b.results, isConfirmed):
		q.window.grow(b.weight)
	}
	q.window.flying -= b.load()
}

// exchangePiece sends transfers as a long poll. Every second miss doubles the wait, up to four times. A gateway answers as
// soon as there is news, so in an outage this costs no time and spares the gateways most of the retries.
func (q *queue) exchangePiece(ctx context.Context, transfers []ledger.Transfer, terms terms) (a answer, err error) {
	c, weight := q.client, totalPostWeight(transfers)
	r := request{path: "/v1/transfers/batch", body: batchBody(transfers), extra: time.Duration(weight) * timePerTransfer, tokenless: true}
	if terms.wait {
		c.survey.begin(ctx, r)
		r = r.waiting(Confirmed, terms.hold(c.config.Patience))
		if !q.proofTooLong.Swap(false) {
			r.path, r.prices = r.path+"&proof=true", terms.prices
			r = r.withKnownSigners()
			if len(transfers) == 1 {
				r.lone = transfers[0]
			}
		}
	}
	var reply api.BatchReply
	began := time.Now()
	s, err := c.askStamped(ctx, q.gateway, r, &reply)
	q.portion.note(ctx, weight, time.Since(began), c.config.Patience, err)
	if errors.Is(err, errSlowReply) && weight <= leastPortion {
		q.proofTooLong.Store(true)
	}
	switch problem, _ := errors.AsType[*api.Problem](err); {
	case r.prices != "" && problem != nil && problem.Code == api.CodeFeeTooHigh: // the wallet must hear of it, and not the next gateway
		return answer{results: slices.Repeat([]api.Result{{Code: problem.Code, Detail: problem.Detail}}, len(transfers))}, nil
	case err != nil && q.ceiling.note(transfers, err):
		return a, errSmallerNext
	case err != nil:
		return a, err
	case len(reply.Results) != len(transfers):
		return a, fmt.Errorf("it gave %d results for %d transfers", len(reply.Results), len(transfers))
	}
	a.results, a.unvouched = reply.Results, s.stale != nil
	a.receipts, err = c.checkAttached(ctx, &reply, began, len(transfers))
	if err != nil { // the results say which receipts to fetch instead
		_ = c.report(ctx, q.gateway, err)
	}
	return a, nil
}

// checkAttached returns what the bundle in a reply proves, or the receipt of a lone transfer, by id.
func (c *Client) checkAttached(ctx context.Context, reply *api.BatchReply, sentAt time.Time, sent int) (map[ledger.Hash]*Receipt, error) {
	if reply.Bundle == "" && (sent != 1 || reply.Results[0].Receipt == "") {
		return nil, nil
	}
	if err := c.survey.await(ctx, sentAt, 0); err != nil { // only now, so that a refusal is acted on at once
		return nil, err
	}
	if reply.Bundle == "" {
		receipt, err := c.checkReceipt(reply.Results[0].Receipt)
		if err != nil {
			return nil, err
		}
		c.prove(receipt.Height)
		return map[ledger.Hash]*Receipt{receipt.ID: receipt}, nil
	}
	bundle, err := fromHex(reply.Bundle, ledger.ParseBundle)
	if err != nil {
		return nil, err
	}
	for _, block := range bundle.Blocks {
		sent -= len(block.Transfers)
	}
	if sent < 0 {
		return nil, errors.New("its bundle has more transfers than were sent")
	}
	blocks, err := c.verifier.Bundle(bundle)
	if err != nil {
		return nil, err
	}
	receipts, chainID := map[ledger.Hash]*Receipt{}, c.config.Genesis.ChainID()
	for _, block := range blocks {
		c.prove(block[0].Height)
		for _, verified := range block {
			receipts[verified.ID] = &Receipt{Proven: verified.Proven, Proof: verified.Proof, chainID: chainID}
		}
	}
	return receipts, nil
}

func batchBody(transfers []ledger.Transfer) []byte {
	body := append(make([]byte, 0, 16+len(transfers)*(2*len(transfers[0])+3)), `{"transfers":[`...)
	for _, t := range transfers {
		body = append(hex.AppendEncode(append(body, '"'), t), '"', ',')
	}
	return append(body[:len(body)-1], "]}"...)
}

func isOverloaded(r api.Result) bool { return r.Code == api.CodeOverloaded }
func isConfirmed(r api.Result) bool  { return Status(r.Status).Reached(Confirmed) }
func isBehindChain(r api.Result) bool {
	return r.Code == api.CodeCatchingUp || r.Code == api.CodeBehind
}
func isCutOff(r api.Result) bool { return r.Reason == api.ReasonCutOff }

func all(results []api.Result, is func(api.Result) bool) bool {
	return !slices.ContainsFunc(results, func(r api.Result) bool { return !is(r) })
}
