package notify

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// clockSlack allows for a date by this machine's clock that is ahead of the chain's.
const clockSlack = time.Minute

// begin moves the cursor only for a From that is new, so a service may keep the flag through its restarts.
// It must come before the inbox is emptied, which has the date of the first accounts.
func (n *notifier) begin(ctx context.Context) (err error) {
	state, was := n.queue.state, n.queue.state.Next
	switch {
	case n.From != 0 && n.From != state.From:
		state.From, state.Next = n.From, client.BlockCursor{Height: n.From}
	case state.Next.Height == 0:
		if state.Next, err = n.firstPlace(ctx); err != nil {
			return err
		}
	}
	// A cursor has a parent once it has passed a block. Until then it may be a slip, even if an earlier run saved it.
	if isReached := was.Parent != (ledger.Hash{}) && state.Next.Height <= was.Height; !isReached && state.From > 1 {
		next, err := n.Client.Tip(ctx)
		if err != nil {
			return fmt.Errorf("--from %d cannot be checked against the newest block: %w", state.From, err)
		} else if state.Next.Height > next.Height {
			return fmt.Errorf("--from %d is beyond the newest block, %d, so deposits would be passed over; give --from the block to go on from", state.From, next.Height-1)
		}
	}
	if was.Height != 0 && state.Next.Height != was.Height {
		n.Log.Warn("--from has moved the cursor", "was", was.Height, "now", state.Next.Height)
	}
	return n.queue.add(nil, state)
}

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
	if place.Height > 1 {
		newest, err := n.dateOf(ctx, client.BlockCursor{Height: place.Height - 1})
		if err != nil {
			return place, err
		}
		addedAt = addedAt.Add(-max(time.Since(newest), 0)) // the chain's dates may be far behind this clock
	}
	// The steps back double, and then halve, so it asks for no block that is much older than it needs.
	for earlier, step := uint64(0), uint64(1); earlier+1 < place.Height; {
		step = min(2*step, (place.Height-earlier)/2)
		probe := client.BlockCursor{Height: place.Height - step}
		switch date, err := n.dateOf(ctx, probe); {
		case err != nil:
			return place, err
		case date.Before(addedAt.Add(-clockSlack)):
			earlier = probe.Height
		default:
			place = probe
		}
	}
	return place, nil
}

func (n *notifier) dateOf(ctx context.Context, place client.BlockCursor) (time.Time, error) {
	for block, err := range n.Client.Blocks(ctx, place, client.Confirmed) {
		if err != nil {
			return time.Time{}, fmt.Errorf("the block from when the first accounts were added was not found; name it with --from: %w", err)
		}
		return block.Time(), nil
	}
	return time.Time{}, ctx.Err()
}
