package relay

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// Liars cannot leave a node short of pieces, but a restart or a broken link can. Such a node asks each sender
// for what it missed, and so is spared fetching the whole block. Nobody is sent a frame a third time.
const (
	// overdueAfter is how long a stream may stand still, while more of it is known to exist, before the rest is asked for.
	// It is longer than three hops round the world, and leaves time for an answer before the block is fetched whole.
	overdueAfter = 400 * time.Millisecond

	// The producer sends an owner its parcels again for only so many bytes of chunks in each overdueAfter. Otherwise liars
	// could save up their asks, and have a whole copy of the block queued in front of its last stripe.
	redealtBytes = 4 << 20

	// An owner sends its parcel a second time to one in listenersPerResend of its listeners, and to at least minResends.
	listenersPerResend = 8
	minResends         = 2
	// A signer with heavyShares times the average weight is answered even when those are used up. Liars can afford few such signers.
	heavyShares = 3
)

// askForOverdue sends the asks that are due, and returns the time until it should be called again.
func (r *Relay) askForOverdue(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	wait := EarlyLimit
	for _, s := range r.streams {
		missing := s.missing()
		if len(missing) == 0 {
			continue
		}
		if !now.Before(s.askAt) {
			s.askAt = now.Add(overdueAfter)
			r.metrics.asked.Add(float64(len(missing)))
			if feeder, fed := r.changeFeeder(now); fed {
				r.send(feeder, codec.Encode(&ask{s.id, missing}))
			} else {
				r.askOwners(s, missing, now)
			}
		}
		wait = min(wait, s.askAt.Sub(now))
	}
	return wait
}

// askOwners asks each owner for its parcels, and the producer for this node's own. The caller holds r.mu.
func (r *Relay) askOwners(s *stream, missing []index, now time.Time) {
	for owner, signer := range r.view.signers.Signers {
		from := signer.Key
		if from == r.self {
			from = r.view.of(s.id).producer
		}
		lost := slices.DeleteFunc(slices.Clone(missing), func(i index) bool {
			return s.slots[uint32(i)].hasHeard(owner) || !r.senders[from].isWorthAsking(place{s.id, uint32(i)}, now)
		})
		if len(lost) > 0 {
			r.send(from, codec.Encode(&ask{s.id, lost}))
		}
	}
}

// isWorthAsking is false for a forger, whose answer would not be heard. It is also false for a sender that is still working
// through earlier chunks: its link is only slow, and second copies would make it slower. A nil sender has not been heard at all.
func (s *sender) isWorthAsking(at place, now time.Time) bool {
	if s == nil {
		return true
	}
	stillComing := s.latest.precedes(at) && now.Sub(s.heardAt) < overdueAfter
	return !stillComing && !now.Before(s.ignoredUntil)
}

// A resender keeps what this node sent for one chunk. The Relay's lock guards it.
type resender interface {
	// resend returns the frame to send to a peer that asks, or nil if it is to have none.
	resend(to ledger.Key) []byte
}

func (r *Relay) keepSent(at place, sent resender) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keepSentLocked(at, sent)
}

func (r *Relay) keepSentLocked(at place, sent resender) {
	if r.view.passed(at.stream) {
		return
	}
	if r.sent[at.stream] == nil {
		r.sent[at.stream] = map[uint32]resender{}
	}
	r.sent[at.stream][at.index] = sent
}

// Up is told of each new link. After an outage links come back one by one, and the first blocks do not wait for the last of them.
// So the peer is sent the parcels that it has missed, a round trip and overdueAfter before it could have them by asking.
func (r *Relay) Up(to ledger.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if to != r.view.producer {
		r.sendWithheld(to, 0)
	}
	for _, ofStream := range r.sent {
		for _, sent := range ofStream {
			if dealt, ok := sent.(*dealtParcels); ok {
				if frame := dealt.resend(to); frame != nil {
					r.send(to, frame)
				}
			}
		}
	}
}

func (r *Relay) answer(to ledger.Key, a *ask) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hushes.end(to) // it may have restarted, and not know whom it had hushed
	ofStream := r.sent[a.stream]
	for _, i := range a.indexes {
		if sent := ofStream[uint32(i)]; sent != nil {
			if frame := sent.resend(to); frame != nil {
				r.send(to, frame)
			}
		}
	}
}

// dealtParcels is a stripe as its producer keeps it. An owner can have only its own parcel again, so all
// that liars can draw from the producer is less than one more copy.
type dealtParcels struct {
	frames     map[ledger.Key][]byte
	chunkBytes int
	paces      map[ledger.Key]*rate.Limiter // shared by all stripes
}

func (d *dealtParcels) resend(to ledger.Key) []byte {
	frame := d.frames[to]
	if frame == nil {
		return nil
	}
	if d.paces[to] == nil {
		d.paces[to] = rate.NewLimiter(rate.Limit(redealtBytes/overdueAfter.Seconds()), redealtBytes)
	}
	if !d.paces[to].AllowN(time.Now(), d.chunkBytes) {
		return nil
	}
	delete(d.frames, to)
	return frame
}

// An ownParcel is a parcel as its owner keeps it.
type ownParcel struct {
	frame     []byte
	signers   *ledger.SignerSet
	isMember  func(ledger.Key) bool
	listeners []ledger.Key // to whom it was sent at first
	members   int          // those, and those that had hushed it
	askers    map[ledger.Key]bool
	resends   int
}

// owes reports whether a member has yet to be sent its first copy.
func (p *ownParcel) owes(to ledger.Key) bool {
	return p.isMember(to) && !p.askers[to] && !slices.Contains(p.listeners, to)
}

func (p *ownParcel) resend(to ledger.Key) []byte {
	if p.askers[to] || !p.isMember(to) {
		return nil
	}
	if p.askers == nil {
		p.askers = map[ledger.Key]bool{}
	}
	p.askers[to] = true
	if !slices.Contains(p.listeners, to) {
		return p.frame // it had no link at the time, or had hushed this signer, so this is its first copy
	}
	i, signer := p.signers.Index(to)
	heavy := signer && p.signers.Signers[i].Weight/heavyShares > p.signers.Total()/uint64(len(p.signers.Signers))
	if p.resends++; p.resends > max(p.members/listenersPerResend, minResends) && !heavy {
		return nil
	}
	return p.frame
}
