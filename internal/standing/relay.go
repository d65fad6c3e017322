package standing

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// servedFor is how long a gateway whose question has been put gives way to others.
const servedFor = time.Second

// A relay puts the questions of gateways that cannot reach the signers. For all of them together it begins one round in each
// roundGap, so strangers can at most double the questions that this gateway asks.
type relay struct {
	waiting  map[ledger.Key]Nonce // the latest request of each gateway
	servedAt map[ledger.Key]time.Time
	askedAt  time.Time
	errands  []errand // of the last roundLife
}

// An errand is a question that was put for another gateway.
type errand struct {
	asker   ledger.Key
	nonce   Nonce
	askedAt time.Time
	awaited map[ledger.Key]bool // the signers that have not answered
}

func newRelay() relay {
	return relay{waiting: map[ledger.Key]Nonce{}, servedAt: map[ledger.Key]time.Time{}}
}

func (m *Machine) takeRelayRequest(from ledger.Key, request *RelayRequest) {
	if m.config.Helps(m.facts.Facts, from) {
		m.relay.waiting[from] = request.Nonce
	}
}

func (m *Machine) askForOthers(now time.Time) []Send {
	return m.relay.ask(now, m.facts.Tip.Signers, 0, func() []ledger.Key { return m.facts.Connected })
}

// signersRelayGap keeps a signer's questions within what other signers answer it.
const signersRelayGap = 125 * time.Millisecond

// A SignersRelay puts the questions of listed gateways to the other signers. No gateway may have a link to one of those, and its
// word is needed as soon as another signer restarts. It needs no timer, since a gateway that waits keeps asking.
// It is not safe for concurrent use.
type SignersRelay struct {
	config Config
	relay  relay
}

// NewSignersRelay returns one with nothing to do.
func NewSignersRelay(config Config) *SignersRelay { return &SignersRelay{config, newRelay()} }

// Receive takes any message of this package's.
func (s *SignersRelay) Receive(now time.Time, tip *ledger.Tip, connected func() []ledger.Key, from ledger.Key, message Message) []Send {
	switch message := message.(type) {
	case *RelayRequest:
		if s.config.Knows(tip, from) {
			s.relay.waiting[from] = message.Nonce
		}
	case *Answer:
		if message.Signed != nil && message.Signed.Signer == from {
			return s.relay.passOn(from, message)
		}
	}
	return s.relay.ask(now, tip.Signers, signersRelayGap, connected)
}

// ask begins a round for one of the gateways that wait, if that is due.
func (r *relay) ask(now time.Time, signers *ledger.SignerSet, leastGap time.Duration, connected func() []ledger.Key) []Send {
	r.errands = slices.DeleteFunc(r.errands, func(e errand) bool { return now.Sub(e.askedAt) > roundLife })
	if len(r.waiting) == 0 || now.Sub(r.askedAt) < roundGap(signers) || now.Sub(r.askedAt) < leastGap {
		return nil
	}
	asker, found := r.next(now, connected())
	if !found {
		clear(r.waiting) // they have all gone
		return nil
	}
	e, to := errand{asker: asker, nonce: r.waiting[asker], askedAt: now, awaited: map[ledger.Key]bool{}}, []ledger.Key{}
	for _, signer := range signers.Signers {
		e.awaited[signer.Key], to = true, append(to, signer.Key)
	}
	delete(r.waiting, asker)
	r.errands, r.askedAt, r.servedAt[asker] = append(r.errands, e), now, now
	return []Send{{to, &Question{Nonce: e.nonce, Relayed: true}}}
}

// next picks the first waiting gateway, in the order of the links, that has not just been served. So new keys, which cost
// nothing, take no turn from a gateway that has long been connected.
func (r *relay) next(now time.Time, connected []ledger.Key) (asker ledger.Key, found bool) {
	maps.DeleteFunc(r.servedAt, func(_ ledger.Key, at time.Time) bool { return now.Sub(at) >= servedFor })
	for _, peer := range connected {
		if _, waits := r.waiting[peer]; waits && (!found || r.servedAt[peer].Before(r.servedAt[asker])) {
			asker, found = peer, true
		}
	}
	return asker, found
}

// passOn sends a signer's answer to the gateway that asked for it, which checks the signature itself.
func (r *relay) passOn(signer ledger.Key, a *Answer) (sends []Send) {
	for _, e := range r.errands {
		if e.nonce == a.Nonce && e.awaited[signer] {
			delete(e.awaited, signer)
			sends = append(sends, Send{[]ledger.Key{e.asker}, a})
		}
	}
	return sends
}
