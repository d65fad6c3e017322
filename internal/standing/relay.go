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
	r, signers := &m.relay, m.facts.Tip.Signers
	r.errands = slices.DeleteFunc(r.errands, func(e errand) bool { return now.Sub(e.askedAt) > roundLife })
	if len(r.waiting) == 0 || now.Sub(r.askedAt) < roundGap(signers) {
		return nil
	}
	asker, found := r.next(now, m.facts.Connected)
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
