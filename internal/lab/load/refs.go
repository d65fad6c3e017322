package load

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tallyport/quillway/ledger"
)

// claims give generated payments their refs, as wallets do where the ledger pays each ref once.
//
// A ref is the run's prefix and the number that would have been the payment's nonce, so two rivals have one ref. No earlier
// transfer has such a ref, so any block will do for its claim. The claim's nonce is 0, which is never above the
// account's, so the load need not read its senders' nonces.
type claims struct {
	prefix uint64
	since  atomic.Uint64 // the highest block that a gateway has shown

	onlyBulks bool // a bulk transfer always has a ref, even if no payment does
}

// usesRefs is settled before the run. A sender's ref transfer would use up the nonce of a plain one that was still waiting.
// Bare wallets never sign again, so they also do without refs where a shrunken window would make their claims lapse.
func (r *run) usesRefs(ruleVersion uint32) bool {
	isShrunken := r.Genesis.Settings.Additions().RefWindow != ledger.RefWindow{}
	return !r.PlainTransfers && r.devices == nil && ledger.RefTransfers.In(ruleVersion) && !isShrunken
}

func newClaims(seed, height uint64) *claims {
	const unnamedAndNotZero = 1 << 62
	c := &claims{prefix: xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, seed), height))>>2 | unnamedAndNotZero}
	c.since.Store(max(height, 1))
	return c
}

// saw does nothing in a run without refs.
func (c *claims) saw(height uint64) {
	if c != nil && height > c.since.Load() {
		c.since.Store(height) // of two that race, either is recent enough
	}
}

// claim turns a plain payment into one with a ref.
func (c *claims) claim(p *ledger.Payment) {
	binary.BigEndian.PutUint64(p.Ref[:], c.prefix)
	binary.BigEndian.PutUint64(p.Ref[8:], p.Nonce)
	p.Nonce, p.Since = 0, c.since.Load()
}
