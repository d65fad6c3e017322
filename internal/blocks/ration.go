package blocks

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// Every payment waits for the acting producer's uplink, and liars could fill that by fetching blocks and snapshots. Other nodes have
// all of those, so the producer answers calls from a ration: one copy of its blocks, and rationBytesPerSecond besides.
const rationBytesPerSecond = 256 << 10

func newRation() *rate.Limiter { return rate.NewLimiter(rationBytesPerSecond, peer.MaxReplyBytes) }

// Spares reports whether this producer may send a reply of so many bytes, and if so takes them from the ration. There is no
// ration while its own block is stuck, since signers that cannot reach each other must fetch that block from here.
func (b *Builder) Spares(replyBytes int) bool {
	tip, now := b.chain.Tip(), time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.mandate == nil || b.window.oldestAbove(tip.Height).isStuck(tip.Height, now) {
		return true
	}
	b.ration.SetLimitAt(now, rate.Limit(rationBytesPerSecond+float64(int(tip.Count)*ledger.MinTransferBytes)/tip.BlockInterval().Seconds()))
	return b.ration.AllowN(now, replyBytes)
}
