package blocks

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// An outage may cut a producer off from the gateway that has a close, and not from the one that has the payment. Links come
// back in no order, and a quorum's may be first. So the first block after a stall waits a little for each listed gateway that
// was lost during it. Gateways send such closes before anything else.

// forwardingTime is how long a gateway may take to send on a new link, and the pool to check that.
const forwardingTime = 2 * chunkPeriod

// A gatewayLink is what a builder knows of its link to a listed gateway.
type gatewayLink struct {
	up bool
	at time.Time // when it was lost, or else when its first batch should have been admitted
}

// Up is told of each new link.
func (b *Builder) Up(key ledger.Key, roundTrip time.Duration) {
	b.noteLink(key, gatewayLink{true, time.Now().Add(roundTrip + forwardingTime)})
}

// Down is told of each link that is lost.
func (b *Builder) Down(key ledger.Key) { b.noteLink(key, gatewayLink{false, time.Now()}) }

func (b *Builder) noteLink(key ledger.Key, link gatewayLink) {
	listed := b.chain.Tip().Settings.Gateways.Has(key)
	b.mu.Lock()
	defer b.mu.Unlock()
	if delete(b.gateways, key); listed {
		b.gateways[key] = link
	}
}

// mayLackCloses reports whether a listed gateway has been lost within some time, and has yet to be heard again. One
// that has never been linked counts as lost when this node started.
func (b *Builder) mayLackCloses(tip *ledger.Tip, within time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(tip.Settings.Gateways, func(g ledger.Member) bool {
		link, known := b.gateways[g.Key]
		if !known {
			link.at = b.startedAt
		}
		return link.up && time.Now().Before(link.at) || !link.up && time.Since(link.at) <= within
	})
}

func canBeCancelled(transfers []ledger.Transfer) bool {
	return slices.ContainsFunc(transfers, func(t ledger.Transfer) bool { return t.HasRef() && !t.IsClose() })
}

// awaitsCloses reports whether to put a seal off, for no longer than a turn's first block may linger. It keeps the
// seal's date up to now meanwhile. Even with every link up it waits a moment, since a producer that was paused has yet to read them.
func (b *Builder) awaitsCloses(seal *tenure.Seal, tip *ledger.Tip) bool {
	f := b.open
	if !b.followsStall(tip) || !canBeCancelled(f.transfers) {
		return false
	}
	redate(seal)
	waited := min(time.Since(f.begunAt), time.Since(b.tipSeenAt))
	return waited < longestLinger(tip) && (waited < forwardingTime || b.mayLackCloses(tip, b.parentAge()))
}
