package pool

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// maxPeers is more than the signers and non-members that can be connected at once.
const maxPeers = 2 * (ledger.MaxSigners + 256)

// A rateLimiter lets each peer through once in a period, which bounds the signature checks that one
// can cause. Its zero value is ready, and it is not safe for concurrent use.
type rateLimiter struct {
	began  time.Time
	passed map[ledger.Key]struct{}
}

func (l *rateLimiter) admit(peer ledger.Key, period time.Duration) bool {
	if time.Since(l.began) >= period {
		l.began, l.passed = time.Now(), map[ledger.Key]struct{}{}
	}
	if _, passed := l.passed[peer]; passed || len(l.passed) >= maxPeers {
		return false
	}
	l.passed[peer] = struct{}{}
	return true
}
