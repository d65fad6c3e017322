package relay

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// TCP opens a link's window only as traffic fills it, which takes a far link several round trips. A producer that has never led
// would spend those on its first blocks, which hold the backlog, and quick blocks cannot wait so long. So a producer on standby
// sends each signer, once, as much padding as a second of its parcels would be. It does so again on a new link, and when the load
// has risen by half. An idle link keeps its window. See journal/hand-offs-that-breed.md.
const (
	// A round of padding takes warmingSteps, so it needs a quarter of the uplink that leading would.
	warmingStep  = 100 * time.Millisecond
	warmingSteps = 40

	leastPadding = 16 << 10 // about what a new link sends at once
	mostPadding  = 1 << 20
)

// warming is how far this producer's links have been opened. The Relay's lock guards it.
type warming struct {
	chunkBytes int // that have come in this second
	sent       map[ledger.Key]int
}

// KeepWarm readies a producer's links to the signers for its next turn, until ctx ends. It returns nil.
func (r *Relay) KeepWarm(ctx context.Context) error {
	bytesPerSecond := 0
	for step := 1; wait.For(ctx, warmingStep); step++ {
		r.mu.Lock()
		if step%int(time.Second/warmingStep) == 0 {
			bytesPerSecond, r.warming.chunkBytes = r.warming.chunkBytes, 0
		}
		r.mu.Unlock()
		if IsQuick(r.config.Tip()) {
			r.warm(bytesPerSecond)
		}
	}
	return nil
}

// Cool is told of a new link, whose window is small again.
func (r *Relay) Cool(key ledger.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.warming.sent, key)
}

// warm pads the next few links that are too cold for a load.
func (r *Relay) warm(bytesPerSecond int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.view.signers == nil || r.view.producer == r.self {
		return
	}
	code, room := CodeOf(r.view.signers), bytesPerSecond/warmingSteps
	for owner, signer := range r.view.signers.Signers {
		size := min(bytesPerSecond/code.needed*code.of(owner), mostPadding)
		if size < leastPadding || size < r.warming.sent[signer.Key]*3/2 {
			continue
		}
		padding := make([]byte, size)
		padding[0], r.warming.sent[signer.Key] = frames.RelayPadding, size
		r.send(signer.Key, padding)
		if room -= size; room <= 0 {
			return
		}
	}
}
