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

// Backoff: how long a peer is asked only after all others. It is never banned, since it may be the only one.
const (
	restAfterLacking = 2 * time.Second
	restAfterFailing = 10 * time.Second // it was slow, broke off or refused
	restAfterLying   = 10 * time.Minute
)

const (
	// unknownNonMemberCost puts signers first until a non-member has served well, since anyone can make many keys.
	unknownNonMemberCost = time.Second
	// maxScores is well above the peers that can be connected at once.
	maxScores = 4096
)

// A peerScore is what this node has seen of one peer.
type peerScore struct {
	claim   uint64        // the height that it says it has
	calls   int           // in flight
	took    time.Duration // a moving average over its answers
	resting time.Time     // when its backoff ends
}

// A peerSelector chooses whom to ask.
type peerSelector struct {
	network peer.Network

	mu         sync.Mutex
	scores     map[ledger.Key]*peerScore
	timePerMiB time.Duration // a moving average over all large answers
}

// of returns a peer's score, which it creates if need be. It needs mu.
func (sel *peerSelector) of(key ledger.Key) *peerScore {
	if sel.scores[key] == nil {
		if len(sel.scores) >= maxScores {
			connected := sel.network.Connected()
			maps.DeleteFunc(sel.scores, func(k ledger.Key, s *peerScore) bool { return s.calls == 0 && !slices.Contains(connected, k) })
		}
		sel.scores[key] = new(peerScore)
	}
	return sel.scores[key]
}

func (sel *peerSelector) update(key ledger.Key, change func(*peerScore)) {
	sel.mu.Lock()
	defer sel.mu.Unlock()
	change(sel.of(key))
}

// rest backs off from a peer for at least so long.
func (sel *peerSelector) rest(key ledger.Key, length time.Duration) {
	until := time.Now().Add(length)
	sel.update(key, func(s *peerScore) {
		if until.After(s.resting) {
			s.resting = until
		}
	})
}

// answered notes how long a good answer took.
func (sel *peerSelector) answered(key ledger.Key, took time.Duration, bytes int) {
	sel.update(key, func(s *peerScore) {
		s.took = average(s.took, took)
		if bytes >= largeBytes {
			sel.timePerMiB = average(sel.timePerMiB, took*(1<<20)/time.Duration(bytes))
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
func (sel *peerSelector) usualTime(bytes int) time.Duration {
	const guessPerMiB = 20 * time.Millisecond
	sel.mu.Lock()
	defer sel.mu.Unlock()
	return max(sel.timePerMiB, guessPerMiB) * time.Duration(bytes) / (1 << 20)
}

// highestClaim is the highest tip that a connected peer says it has.
func (sel *peerSelector) highestClaim() (height uint64) {
	connected := sel.network.Connected()
	sel.mu.Lock()
	defer sel.mu.Unlock()
	for _, key := range connected {
		if s := sel.scores[key]; s != nil {
			height = max(height, s.claim)
		}
	}
	return height
}

// pick returns the best peer for a question among those not yet asked, and counts a call to it.
func (sel *peerSelector) pick(q *question, signers *ledger.SignerSet, asked map[ledger.Key]bool) (best ledger.Key, found bool) {
	connected, now := sel.network.Connected(), time.Now()
	rand.Shuffle(len(connected), func(i, j int) { connected[i], connected[j] = connected[j], connected[i] })
	sel.mu.Lock()
	defer sel.mu.Unlock()
	var least time.Duration
	for _, key := range connected {
		s := sel.of(key)
		if asked[key] || q.claimantsOnly && s.claim < q.height {
			continue
		}
		_, isSigner := signers.Index(key)
		cost := max(s.took, sel.network.RoundTrip(key), time.Millisecond) * time.Duration(1+s.calls)
		if s.took == 0 && !isSigner {
			cost += unknownNonMemberCost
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
		sel.of(best).calls++
	}
	return best, found
}
