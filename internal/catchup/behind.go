package catchup

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A node gains on the chain only with what its link carries beyond one copy of the new blocks. So while it is behind, the
// link goes to the blocks after its tip, and neither to new blocks' stripes nor to old blocks that a snapshot skipped.
const (
	// longReplay is how long a node replays before it gives up stripes. They take seconds to come again, which a node
	// on a fast link should not pay for a short absence.
	longReplay = 10 * time.Second
	// A node is near the tip if the blocks that it lacks were sealed within nearSpan of each other. Fetching them takes
	// round trips, so with short blocks it may come no nearer without stripes. Any further, and it has no use for those.
	nearSpan = 900 * time.Millisecond
)

// lag is how far behind the node is. Only certified heads and delivered data count, so no peer's claim can stop its stripes
// or keep it from its gap.
type lag struct {
	far       atomic.Bool
	replaying atomic.Bool // more than one block
	since     time.Time   // when it was first seen not to be near the tip; zero if it is. It belongs to follow.
}

// FarBehind reports whether the node is in a long fetch of a snapshot that some honest signer offers, or in a long
// replay. A node that is getting nowhere is not.
func (s *Syncer) FarBehind() bool { return s.lag.far.Load() && s.tracker.View().Settled }

// forget is for a node that is near the tip, or getting nowhere.
func (l *lag) forget() {
	l.far.Store(false)
	l.since = time.Time{}
}

// sawHeads takes the checked heads that follow the node's tip, and the height that the anchors prove.
func (l *lag) sawHeads(tips []*ledger.Tip, goal uint64) {
	last := tips[len(tips)-1]
	if goal <= last.Height && last.Time().Sub(tips[0].Time()) < nearSpan {
		l.forget()
	} else if l.since.IsZero() {
		l.since = time.Now()
	}
}

func (l *lag) replayedBlock() {
	if !l.since.IsZero() && time.Since(l.since) >= longReplay {
		l.far.Store(true)
	}
}

// awaitTip returns once the link is no longer needed for catching up.
func (s *Syncer) awaitTip(ctx context.Context) {
	for (s.FarBehind() || s.lag.replaying.Load()) && wait.For(ctx, headStart) {
	}
}
