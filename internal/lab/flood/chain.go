package flood

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// Blocks is what a chain did in a period.
type Blocks struct {
	PerSecond float64 // transfers, between the first seal and the last
	HandOffs  int     // that came between two of its blocks, not counting elections
}

// BlocksBetween reads the blocks that were sealed in a period. The target's first gateway must have them all.
func (t Target) BlocksBetween(ctx context.Context, from, to time.Time) (b Blocks, err error) {
	var status api.Status
	if err := t.get(ctx, "/v1/status", &status); err != nil {
		return b, err
	}
	var last, next api.Block
	transfers := 0
	for height := status.Height; height > 0; height-- {
		var block api.Block
		if err := t.get(ctx, fmt.Sprintf("/v1/blocks/%d", height), &block); err != nil {
			return b, err
		}
		if int64(block.TimeMs) < from.UnixMilli() {
			break
		}
		if int64(block.TimeMs) > to.UnixMilli() {
			continue
		}
		if last.Height == 0 {
			last = block
		} else {
			transfers += int(next.TransferCount)
			b.HandOffs += handOffsBetween(block.Turn, next.Turn)
		}
		next = block
	}
	if last.Height == next.Height {
		return b, errors.New("fewer than two blocks were sealed in the period")
	}
	b.PerSecond = float64(transfers) * 1000 / float64(last.TimeMs-next.TimeMs)
	return b, nil
}

// eachBlock calls do as soon as the first gateway has a new block, until ctx ends or do returns false.
func (t Target) eachBlock(ctx context.Context, do func(api.Status) bool) {
	for last := uint64(0); wait.For(ctx, 20*time.Millisecond); {
		var status api.Status
		if web.Call(ctx, t.Gateways[0]+"/v1/status", nil, &status) != nil || status.Height <= last {
			continue
		}
		if last > 0 && !do(status) {
			return
		}
		last = status.Height
	}
}

func handOffsBetween(earlier, later api.Turn) int {
	switch {
	case later.Rung > 0:
		return int(later.Rung - earlier.Rung)
	case later.Base == earlier.Base:
		return int(later.Attempt - earlier.Attempt)
	}
	return int(later.Attempt)
}
