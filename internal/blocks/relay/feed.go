package relay

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Anyone may run a gateway, so signers cannot afford to send to all of them. A node that the chain does not name
// subscribes to one gateway, which sends it each chunk whole. A subscriber can feed others in turn. The producer's
// signature comes with each chunk, so a feeder can withhold chunks but cannot falsify them.
const (
	maxSubscribers = 6
	// maxFedCopies of a chunk leaves one for a subscriber that has lost its own, or has taken another's place.
	maxFedCopies = maxSubscribers + 1

	renewalPeriod      = time.Second
	subscriptionPeriod = 3 * renewalPeriod
)

// A subscription is this node's side of being fed.
type subscription struct {
	feeders   []ledger.Key // to choose from; none if signers send to this node
	feeder    ledger.Key
	renewAt   time.Time
	changedAt time.Time
}

// Feeder returns the gateway to which this node subscribes, if there is one.
func (r *Relay) Feeder() (ledger.Key, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.subscription.feeder, len(r.subscription.feeders) > 0
}

// renewSubscription returns the time until it should be called again. Only Run calls it.
func (r *Relay) renewSubscription(now time.Time) time.Duration {
	s := &r.subscription
	if now.Before(s.renewAt) {
		return s.renewAt.Sub(now)
	}
	feeders := r.config.Feeders()
	r.mu.Lock()
	defer r.mu.Unlock()
	s.feeders, s.renewAt = feeders, now.Add(renewalPeriod)
	if len(feeders) > 0 {
		if !slices.Contains(feeders, s.feeder) {
			s.feeder = feeders[rand.N(len(feeders))]
		}
		r.send(s.feeder, []byte{kindSubscribe})
	}
	return renewalPeriod
}

// changeFeeder leaves a feeder that has let a chunk become overdue, whether it is full, cut off or lying. Several streams
// that are overdue together count once. The caller holds r.mu.
func (r *Relay) changeFeeder(now time.Time) (_ ledger.Key, fed bool) {
	s := &r.subscription
	if len(s.feeders) > 0 && now.Sub(s.changedAt) >= overdueAfter {
		s.feeder, s.changedAt = s.feeders[(slices.Index(s.feeders, s.feeder)+1)%len(s.feeders)], now
		r.send(s.feeder, []byte{kindSubscribe})
	}
	return s.feeder, len(s.feeders) > 0
}

func (r *Relay) receiveWhole(from ledger.Key, w *wholeChunk, frame []byte) {
	r.mu.Lock()
	v, s := r.view.of(w.Stream), r.admit(from, &w.Head, frame)
	wanted := s != nil && slices.Contains(r.subscription.feeders, from) && r.hears(from, w.place()) && !s.slots[w.Index].isClosed()
	r.mu.Unlock()
	if !wanted {
		return
	}
	if !w.signedBy(r.config.ChainID, v.producer) || !v.codeOf(&w.Head).matches(w) {
		r.ignore(from)
		return
	}
	r.mu.Lock()
	first := !s.spoilt && s.slot(w.Index).close()
	r.mu.Unlock()
	if first {
		r.keepChunk(s, w)
	}
}

// enrol begins or renews a peer's subscription, if there is room. A subscriber keeps its place for as long as it renews,
// unless it is a stranger and the place is needed for a peer that this node feeds first.
func (r *Relay) enrol(from ledger.Key, now time.Time) {
	if r.config.FeedsFirst == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.subscribers, func(key ledger.Key, until time.Time) bool { return key == from || now.After(until) })
	for other := range r.subscribers {
		if len(r.subscribers) == maxSubscribers && r.config.FeedsFirst(from) && !r.config.FeedsFirst(other) {
			delete(r.subscribers, other)
		}
	}
	if len(r.subscribers) < maxSubscribers {
		r.subscribers[from] = now.Add(subscriptionPeriod)
	}
}

// isSubscriber is called with r.mu held.
func (r *Relay) isSubscriber(key ledger.Key) bool { return time.Now().Before(r.subscribers[key]) }

// feed sends a chunk to the subscribers, and keeps it for those that may yet come.
func (r *Relay) feed(w *wholeChunk) {
	if r.config.FeedsFirst == nil {
		return
	}
	fed := &fedChunk{frame: sync.OnceValue(func() []byte { return codec.Encode(w) }), isSubscriber: r.isSubscriber}
	r.mu.Lock()
	subscribers := slices.DeleteFunc(slices.Collect(maps.Keys(r.subscribers)), func(key ledger.Key) bool { return !r.isSubscriber(key) })
	r.mu.Unlock()
	for _, key := range subscribers {
		r.send(key, fed.frame())
	}
	fed.copies = len(subscribers)
	r.keepSent(w.place(), fed)
}

// A fedChunk is a chunk as a gateway keeps it.
type fedChunk struct {
	frame        func() []byte // most gateways have no subscriber, and never make it
	isSubscriber func(ledger.Key) bool
	askers       []ledger.Key
	copies       int
}

func (f *fedChunk) resend(to ledger.Key) []byte {
	if !f.isSubscriber(to) || f.copies >= maxFedCopies || slices.Contains(f.askers, to) {
		return nil
	}
	f.askers, f.copies = append(f.askers, to), f.copies+1
	return f.frame()
}
