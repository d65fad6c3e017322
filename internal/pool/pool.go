package pool

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/accounts"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// forgerShunned is how long a peer that forwards a bad signature is kept away. Gateways and
// signers check what they send, so no honest one does.
const forgerShunned = 10 * time.Second

// Draft is a block being filled. *accounts.Draft is one.
type Draft interface {
	Account(ledger.Key) accounts.Account
	Apply(ledger.Transfer) error
}

// A Pool holds a producer's waiting transfers. It accepts them whether or not the producer leads,
// since gateways may hear of a new turn first. It is safe for concurrent use.
//
// Taking a transfer does not remove it or mark it: the draft's nonces say what has been taken, and
// only a signed block removes anything.
type Pool struct {
	config  Config
	intake  *intake
	metrics poolMetrics

	mu     sync.Mutex
	book   *book
	line   list[sender]                     // those who may have something for the draft, served in turn
	urged  map[ledger.Key][]ledger.Transfer // by signer
	urgers turnstile
}

// NewPool returns an empty pool. It checks batches only while Run runs.
func NewPool(config Config) *Pool {
	p := &Pool{config: config.withDefaults(), intake: newIntake(), urged: map[ledger.Key][]ledger.Transfer{}}
	p.book = newBook(p.config, p)
	p.metrics = newPoolMetrics(config.Metrics, &p.mu, p.book)
	return p
}

// Run checks and admits the batches that Receive has queued, until ctx ends.
func (p *Pool) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	for range checkWorkers() {
		workers.Go(func() {
			for from, batches := p.intake.next(ctx); batches != nil; from, batches = p.intake.next(ctx) {
				p.admit(from, batches)
			}
		})
	}
	workers.Wait()
	return nil
}

// checkWorkers leaves a core for votes and blocks, whatever is thrown at the signature checks.
func checkWorkers() int { return min(max(runtime.GOMAXPROCS(0)-1, 1), 16) }

// Receive takes a frame from a gateway or a signer, and owns it.
func (p *Pool) Receive(from ledger.Key, frame []byte) {
	switch m, ok := decode(frame); {
	case ok && m.kind == kindBatch:
		p.intake.put(from, m)
	case ok && m.kind == kindUrge:
		p.heed(from, m.transfers)
	}
}

func (p *Pool) admit(from ledger.Key, batches []message) {
	fresh, full := p.sift(batches)
	if !p.allSigned(from, fresh) {
		return
	}
	full = !p.add(fresh) || full
	for _, batch := range batches {
		p.config.Network.Send(from, peer.Bulk, message{kind: kindAck, serial: batch.serial, full: full}.encode())
	}
}

// sift returns the transfers that are worth a signature check. That leaves out all that a gateway
// sends again needlessly, and a forged copy of anything held.
func (p *Pool) sift(batches []message) (fresh []ledger.Transfer, full bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	noRoom := p.book.count >= p.book.capacity && p.book.stranded.length == 0
	for _, batch := range batches {
		fresh = slices.Grow(fresh, len(batch.transfers))
		for _, t := range batch.transfers {
			account, height := p.config.Ledger.Account(t.From())
			switch {
			case !p.usable(t, account, height) || p.book.find(t) != nil:
			case noRoom:
				full = true
			default:
				fresh = append(fresh, t)
			}
		}
	}
	return fresh, full
}

// usable is more lenient than a gateway, which may be some blocks ahead of this producer. What
// seems to lack funds is held as stranded.
func (p *Pool) usable(t ledger.Transfer, account accounts.Account, height uint64) bool {
	return t.Nonce() >= account.Nonce && t.Nonce()-account.Nonce < 2*MaxNonceAhead &&
		checkPrice(p.config.Ledger, p.config.Ledger.Tip().Settings, t) == nil && !t.ExpiredAt(height+1)
}

func (p *Pool) allSigned(from ledger.Key, transfers []ledger.Transfer) bool {
	p.metrics.checked.Add(float64(len(transfers)))
	if ledger.AllSigned(p.config.Genesis.ChainID(), transfers) {
		return true
	}
	p.config.Log.Warn("a peer forwarded a transfer with a bad signature; shunning it", "peer", from.Short())
	p.config.Network.Shun(from, forgerShunned)
	return false
}

// add reports whether there was room for them all.
func (p *Pool) add(transfers []ledger.Transfer) (room bool) {
	entries := make([]*entry, len(transfers))
	for i, t := range transfers {
		entries[i] = newEntry(t)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now, room := p.book.now(), true
	for i, t := range transfers {
		s, height := p.book.sender(t.From(), now)
		if p.usable(t, s.account, height) && s.find(t) == nil && p.book.makeRoomAt(s, t.Nonce()) {
			room = p.book.add(s, entries[i], now) && room
		}
	}
	return room
}

// heed keeps what a signer urges, in place of what it urged before. A Watchlist blames a producer
// that leaves these out, so they pass by every queue and bound that strangers can fill: they are
// checked at once, kept outside the book, and taken first.
func (p *Pool) heed(signer ledger.Key, transfers []ledger.Transfer) {
	tip := p.config.Ledger.Tip()
	if _, ok := tip.Signers.Index(signer); !ok {
		return
	}
	transfers = transfers[:min(len(transfers), watchSlots(tip))]
	p.mu.Lock()
	admitted := p.urgers.admit(signer, urgeEvery/2)
	unknown := slices.DeleteFunc(slices.Clone(transfers), func(t ledger.Transfer) bool {
		e := p.book.find(t)
		return e != nil && bytes.Equal(e.transfer(), t)
	})
	p.mu.Unlock()
	if admitted && p.allSigned(signer, unknown) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.urged[signer] = transfers
	}
}

// Take applies waiting transfers to d and returns them: first what signers have urged, then one
// from each sender in turn. Each draft must follow on from the one before; after abandoning a
// draft, or finding it stale, call Rewind.
func (p *Pool) Take(d Draft, maxTransfers, maxBytes int) []ledger.Transfer {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := haul{pool: p, draft: d, maxTransfers: maxTransfers, bytesLeft: maxBytes}
	h.taken = make([]ledger.Transfer, 0, max(0, min(maxTransfers, p.line.length)))
	for signer, transfers := range p.urged {
		for ; len(transfers) > 0; transfers = transfers[1:] {
			if !h.fits(transfers[0]) {
				p.urged[signer] = transfers
				return h.taken
			}
			if h.apply(transfers[0]) {
				p.wake(transfers[0].From())
			}
		}
		delete(p.urged, signer)
	}
	for p.line.length > 0 && len(h.taken) < maxTransfers && h.serve(p.line.front()) {
	}
	return h.taken
}

// A haul is one call of Take.
type haul struct {
	pool         *Pool
	draft        Draft
	maxTransfers int
	bytesLeft    int
	taken        []ledger.Transfer
}

func (h *haul) fits(t ledger.Transfer) bool {
	return len(h.taken) < h.maxTransfers && len(t) <= h.bytesLeft
}

func (h *haul) apply(t ledger.Transfer) bool {
	if h.draft.Apply(t) != nil {
		return false
	}
	h.taken, h.bytesLeft = append(h.taken, t), h.bytesLeft-len(t)
	h.pool.wake(t.To())
	return true
}

// serve takes s's next transfer, and reports whether there was room to try. A sender with nothing
// more to offer leaves the line until something happens to it, so junk costs Take one look.
func (h *haul) serve(s *sender) (room bool) {
	more := false
	for _, e := range s.at(h.draft.Account(s.key).Nonce) {
		if !h.fits(e.transfer()) {
			return false
		}
		if h.apply(e.transfer()) {
			more = s.entries[len(s.entries)-1].nonce > e.nonce
			break
		}
	}
	if h.pool.line.remove(&s.line); more {
		h.pool.line.pushBack(&s.line, s)
	}
	return true
}

func (p *Pool) wake(key ledger.Key) {
	if s := p.book.senders[key]; s != nil {
		p.line.pushBack(&s.line, s)
	}
}

// Rewind makes every transfer that was taken, but is in no signed block, wait again at the front.
func (p *Pool) Rewind() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.book.senders {
		if s.hasRun() {
			p.line.pushFront(&s.line, s)
		}
	}
}

// Committed takes each new signed block, in order. Heights may jump.
func (p *Pool) Committed(block *ledger.Block) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.book.settle(block)
}

// Len is the number of transfers held, taken or not.
func (p *Pool) Len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.book.count
}

func (p *Pool) removed(*entry, fate) {}

func (p *Pool) changed(s *sender) {
	if len(s.entries) == 0 {
		p.line.remove(&s.line)
	} else {
		p.line.pushBack(&s.line, s)
	}
}

// evictable is always true: the gateway still has the transfer, and sends it again once it can execute.
func (p *Pool) evictable(*entry, moment) bool { return true }
