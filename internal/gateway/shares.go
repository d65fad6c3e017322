package gateway

import (
	"context"
	"time"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// Package front shares the gateway between clients, and knows nothing of the chain. This file tells it what it needs to.

const (
	// heldBytesPerTransfer lets a batch wait for each transfer that the outbox has room for, with some to spare for
	// bodies on their way in. A batch that was refused for memory instead would strand its sender's later nonces.
	heldBytesPerTransfer = front.DefaultMaxHeldBytes / budget.LeastOutbox
	// loneWaitBytes is about what a request is charged while it waits for one transfer.
	loneWaitBytes = 2048
	// replyTime is about what it takes to answer such a wait. After an outage the shipped clients allow a request 20 s.
	replyTime, mostLeeway = 100 * time.Microsecond, 10 * time.Second
)

// makeRoomForOutages runs until ctx ends. While an outage's backlog lasts, it gives requests more memory, so that all who
// have paid at the promised rate can wait. A wallet whose wait was cut short would ask again, and so cut another's short,
// without end. It also lets submissions queue for longer, since the backlog's replies take seconds, and are no flood.
func (g *Gateway) makeRoomForOutages(ctx context.Context) {
	// The backlog's waits are answered only after their transfers have left the outbox, so the room shrinks slowly.
	const shrinkBy, fewWaits = 32, 1000
	for heldUp, more := 0, true; more; more = wait.For(ctx, time.Second/2) {
		outbox := g.node.Outbox()
		heldUp = max(outbox.HeldUp(), heldUp-heldUp/shrinkBy-fewWaits)
		g.backlog.lasts.Store(heldUp > 0)
		g.front.SetHeldBytes(heldBytesPerTransfer*outbox.Capacity() + loneWaitBytes*heldUp)
		g.front.SetLeeway(front.Submissions, min(time.Duration(heldUp)*replyTime, mostLeeway))
	}
}

// pressArchive runs until ctx ends, and tells the archive whenever the gateway is short of time.
func (g *Gateway) pressArchive(ctx context.Context) {
	const lookEvery, late = 100 * time.Millisecond, 200 * time.Millisecond
	for archive := g.node.Archive(); archive != nil && wait.For(ctx, lookEvery); {
		if g.front.Behind() > late || g.front.Backlogged() > late || g.node.Outbox().Shedding() {
			archive.GiveWay()
		}
	}
}

// countWallet counts a confirmed transfer's sender as one of the client's wallets. The request must have come before the
// block was sealed, since anyone can send the transfers of a block that it has seen elsewhere.
func (s *submission) countWallet(l *lookup) {
	if l.entry != nil && l.refusal == nil && l.entry.Place.Height() > s.height && int64(l.entry.TimeMillis) >= s.raw.Began.UnixMilli() {
		sender := l.transfer.From()
		s.front.CountWallet(s.raw.Client, sender[:])
	}
}
