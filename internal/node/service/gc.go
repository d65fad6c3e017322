package service

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tallyport/quillway/internal/chain"
)

// Bounds on how far the heap may grow between two collections. Go's default,
// to double it, collects a small heap many times a second under load, and
// doubles the memory that a large one needs.
const (
	minHeadroomBytes = 64 << 20
	maxHeadroomBytes = 512 << 20
	// While the collector walks thousands of stacks, every goroutine that allocates has to help it,
	// and requests stall. So a gateway with that many HTTP/1.1 connections collects less often.
	headroomPerStackByte = 16
	// Each collection walks every waiting transfer. So while blocks are large, which somebody pays for, the heap may
	// grow by the garbage of a few blocks, and the collector's cost for a transfer does not rise with the rate.
	// A signer has none to walk, and on a virtual machine its votes are late for as long as its heap grows.
	headroomPerTransfer = 4 << 10
	// usualInterval is that of the blocks for which these were chosen.
	usualInterval = 2 * time.Second
)

// paceCollector keeps the headroom within its bounds, unless the operator has
// set GOGC.
func (s *service) paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for percent, transfers := 100, uint32(0); ; {
		if n := s.opened.Load(); n != nil && s.config.Role != Signer {
			transfers = max(latestTransfers(n.Chain()), transfers/8*7) // one short block does not end a busy spell
			if outbox := n.Outbox(); outbox != nil {
				transfers = max(transfers, uint32(outbox.HeldUp())) // an outage's backlog is as dear to walk
			}
		}
		metrics.Read(live)
		// A new setting stops the world, so small changes are not worth it.
		if wanted := collectorPercent(live[0].Value.Uint64(), live[1].Value.Uint64(), transfers); 4*wanted < 3*percent || 3*wanted > 4*percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		if s.config.Role == Gateway && os.Getenv("GOMEMLIMIT") == "" {
			wanted := gatewayMemoryLimit(int64(live[0].Value.Uint64()+live[1].Value.Uint64()), transfers)
			if old := debug.SetMemoryLimit(-1); wanted > old || wanted < old/8*7 {
				debug.SetMemoryLimit(wanted)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// latestTransfers counts those of the last block, or of as many quick ones as take the place of a usual one.
func latestTransfers(c *chain.Chain) (transfers uint32) {
	tip := c.Tip()
	for height := tip.Height; height > 0 && tip.Height-height < tip.BlocksIn(usualInterval, 1); height-- {
		signed, err := c.Signed(height)
		if err != nil {
			break
		}
		transfers += signed.Count
	}
	return transfers
}

func collectorPercent(liveBytes, stackBytes uint64, blockTransfers uint32) int {
	liveBytes = max(liveBytes, minHeadroomBytes/8)
	usual := min(max(liveBytes, headroomPerStackByte*stackBytes, minHeadroomBytes), maxHeadroomBytes)
	busy := min(2*liveBytes, headroomPerTransfer*uint64(blockTransfers))
	return int(max(100*max(usual, busy)/liveBytes, 1))
}

// gatewayMemoryLimit has a gateway that clients have filled collect more often, and so keep within 1 GiB
// together with its index. One that is carrying large blocks, which somebody pays for, gets its headroom back.
// Without it the collector would never stop, and every wallet's request would have to help it.
func gatewayMemoryLimit(liveBytes int64, blockTransfers uint32) int64 {
	const usualBytes, largeBlock = 704 << 20, 30_000 // which is three of the peak's
	if blockTransfers >= largeBlock {
		return liveBytes/3*4 + max(2*maxHeadroomBytes, headroomPerTransfer*int64(blockTransfers))
	}
	return max(usualBytes, liveBytes/3*4, 2*liveBytes-600<<20)
}
