package pool

import (
	"container/heap"
	"math/bits"
	"time"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/ledger"
)

// A wallet that opens during an outage can safely sign only one payment, since no gateway can prove its account's present
// state. Its other payments come when the outage is over, and would go behind the whole backlog. So the first read of an account
// that a gateway has to refuse keeps a place in the backlog, and the account's transfers are owed as if they had come then.
//
// Anyone can read any account, but a place gives a sender nothing that it could not have had by sending at that time.
// journal/latecomers.md has the options.
const (
	// longOutage is longer than hostile producers can stop the chain for. A shorter one leaves too small a backlog to matter.
	longOutage = 20 * time.Second
	// Places are kept for so long after an outage. A wallet needs a new block, and pauses for up to 2 s between its reads.
	lateBlocks, lateWait = 3, 10 * time.Second
	// A busy sender's payments did not all fall due at its first read. So its place moves back this much each time that
	// their number doubles, or a minute of them would go before every wallet that asked a second later.
	doublingStep = 2 * time.Second
	// mostPlaces take about 20 MB.
	mostPlaces = budget.LeastOutbox
)

type latecomers struct {
	places  map[uint64]time.Duration // by hashOf the account
	waiting lateEntries
	resumed moment // the first block after the last long outage
	ahead   int    // the weight that has gone ahead, less that of the ordinary picks since
}

// KeepPlace is told that a read of an account was refused because the signers do not vouch for this gateway.
func (o *Outbox) KeepPlace(account ledger.Key) {
	o.mu.Lock()
	defer o.mu.Unlock()
	l, key := &o.promises.late, hashOf(account)
	if l.places == nil {
		l.places = map[uint64]time.Duration{}
	}
	if _, kept := l.places[key]; !kept && len(l.places) < mostPlaces {
		l.places[key] = o.pending.now().time
	}
}

// blockCame is told how long after the last one.
func (l *latecomers) blockCame(now moment, gap time.Duration, limits *ownLimits) {
	if gap >= limits.Stretched(longOutage) {
		l.resumed = now
	} else if now.after(l.resumed, lateBlocks, lateWait) {
		*l = latecomers{}
	}
}

// note is told of each entry that becomes executable. One may come before this gateway has the first block.
func (l *latecomers) note(e *entry) {
	if len(l.places) == 0 || len(l.waiting) >= mostPlaces {
		return
	}
	if place, kept := l.places[hashOf(e.sender.key)]; kept {
		before := e.nonce - e.sender.account.Nonce
		if e.byRef {
			before = uint64(e.sender.refs.counted.length - e.weight())
		}
		heap.Push(&l.waiting, lateEntry{e, place + time.Duration(bits.Len64(before))*doublingStep})
	}
}

// before returns the spare entry with the earliest place, if that is ahead of the entry whose turn it is. The caller must pick it,
// or an earlier nonce of its sender's. Such entries get half of the picks at most, since a flood can keep places too.
func (l *latecomers) before(next *entry) *entry {
	if l.ahead > 0 {
		l.ahead -= next.weight()
		return nil
	}
	for l.resumed != (moment{}) && len(l.waiting) > 0 && l.waiting[0].place < next.since.time {
		if e := l.waiting[0].entry; !e.gone() && e.class() == classSpare {
			l.ahead = e.weight()
			return e
		}
		heap.Pop(&l.waiting)
	}
	return nil
}

type lateEntry struct {
	entry *entry
	place time.Duration
}

// lateEntries is a heap, with the earliest place first.
type lateEntries []lateEntry

func (h lateEntries) Len() int           { return len(h) }
func (h lateEntries) Less(i, j int) bool { return h[i].place < h[j].place }
func (h lateEntries) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *lateEntries) Push(e any)        { *h = append(*h, e.(lateEntry)) }

func (h *lateEntries) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
