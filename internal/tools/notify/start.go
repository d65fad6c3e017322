package notify

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client"
)

// clockSlack is twice what this machine's clock may be ahead of the chain's before a client refuses every proof as old.
const clockSlack = time.Minute

// firstPlace returns where a new folder begins. An account may have been handed out, and paid, as soon as it was added.
func (n *notifier) firstPlace(ctx context.Context) (client.BlockCursor, error) {
	addedAt, err := n.inbox().oldest()
	if err != nil {
		return client.BlockCursor{}, err
	}
	place, err := n.Client.Tip(ctx)
	if err != nil {
		return place, err
	}
	// The steps back double, and then halve, so it asks for no block that is much older than it needs.
	for earlier, step := uint64(0), uint64(1); earlier+1 < place.Height; {
		step = min(2*step, (place.Height-earlier)/2)
		probe := client.BlockCursor{Height: place.Height - step}
		for block, err := range n.Client.Blocks(ctx, probe, client.Confirmed) {
			switch {
			case err != nil:
				return place, fmt.Errorf("the block from when the first accounts were added was not found; name it with --from: %w", err)
			case block.Time().Before(addedAt.Add(-clockSlack)):
				earlier = probe.Height
			default:
				place = probe
			}
			break
		}
	}
	return place, nil
}
