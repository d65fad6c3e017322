package pool

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// maxPeers is more than the signers and strangers that can be connected at once.
const maxPeers = 2 * (ledger.MaxSigners + 256)

// A turnstile lets each peer through once in a period, which bounds the signature checks that one
// can cause. Its zero value is ready, and it is not safe for concurrent use.
type turnstile struct {
	began  time.Time
	passed map[ledger.Key]struct{}
}

func (t *turnstile) admit(peer ledger.Key, period time.Duration) bool {
	if time.Since(t.began) >= period {
		t.began, t.passed = time.Now(), map[ledger.Key]struct{}{}
	}
	if _, passed := t.passed[peer]; passed || len(t.passed) >= maxPeers {
		return false
	}
	t.passed[peer] = struct{}{}
	return true
}
