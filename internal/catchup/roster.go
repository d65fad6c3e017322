package catchup

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// How long a peer goes to the back of the queue. It is never left out: it may be the only one.
const (
	restAfterLacking = 2 * time.Second
	restAfterFailing = 10 * time.Second // it was slow, broke off or refused
	restAfterLying   = 10 * time.Minute
)

const (
	// unknownStrangerCost puts signers first until a stranger has served well, since keys cost nothing.
	unknownStrangerCost = time.Second
	// maxStandings is well above the peers that can be connected at once.
	maxStandings = 4096
)

// A standing is what this node has seen of one peer.
type standing struct {
	claim   uint64        // the height that it says it has
	calls   int           // in flight
	took    time.Duration // a moving average over its answers
	resting time.Time     // until
}

// A roster chooses whom to ask.
type roster struct {
	network peer.Network

	mu         sync.Mutex
	standings  map[ledger.Key]*standing
	timePerMiB time.Duration // a moving average over all large answers
}

// of needs mu.
func (r *roster) of(key ledger.Key) *standing {
	if r.standings[key] == nil {
		if len(r.standings) >= maxStandings {
			connected := r.network.Connected()
			maps.DeleteFunc(r.standings, func(k ledger.Key, s *standing) bool { return s.calls == 0 && !slices.Contains(connected, k) })
		}
		r.standings[key] = new(standing)
	}
	return r.standings[key]
}

func (r *roster) update(key ledger.Key, change func(*standing)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r.of(key))
}

func (r *roster) rest(key ledger.Key, length time.Duration) {
	until := time.Now().Add(length)
	r.update(key, func(s *standing) {
		if until.After(s.resting) {
			s.resting = until
		}
	})
}

// answered notes how long a good answer took.
func (r *roster) answered(key ledger.Key, took time.Duration, bytes int) {
	r.update(key, func(s *standing) {
		s.took = average(s.took, took)
		if bytes >= largeBytes {
			r.timePerMiB = average(r.timePerMiB, took*(1<<20)/time.Duration(bytes))
		}
	})
}

func average(old, sample time.Duration) time.Duration {
	if old == 0 {
		return sample
	}
	return (3*old + sample) / 4
}

// usualTime is how long an answer of this size has been taking.
func (r *roster) usualTime(bytes int) time.Duration {
	const guessPerMiB = 20 * time.Millisecond
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(r.timePerMiB, guessPerMiB) * time.Duration(bytes) / (1 << 20)
}

// highestClaim is the highest tip that a connected peer says it has.
func (r *roster) highestClaim() (height uint64) {
	connected := r.network.Connected()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range connected {
		if s := r.standings[key]; s != nil {
			height = max(height, s.claim)
		}
	}
	return height
}

// pick returns the best peer for a question among those not yet asked, and counts a call to it.
func (r *roster) pick(q *question, signers *ledger.SignerSet, asked map[ledger.Key]bool) (best ledger.Key, found bool) {
	connected, now := r.network.Connected(), time.Now()
	rand.Shuffle(len(connected), func(i, j int) { connected[i], connected[j] = connected[j], connected[i] })
	r.mu.Lock()
	defer r.mu.Unlock()
	var least time.Duration
	for _, key := range connected {
		s := r.of(key)
		if asked[key] || q.claimantsOnly && s.claim < q.height {
			continue
		}
		_, isSigner := signers.Index(key)
		cost := max(s.took, r.network.RoundTrip(key), time.Millisecond) * time.Duration(1+s.calls)
		if s.took == 0 && !isSigner {
			cost += unknownStrangerCost
		}
		switch rest := s.resting.Sub(now); {
		case key == q.hint && rest <= restAfterLacking:
			cost = 0
		case rest > 0:
			cost += time.Hour + rest
		}
		if !found || cost < least {
			best, least, found = key, cost, true
		}
	}
	if found {
		r.of(best).calls++
	}
	return best, found
}
