// Package budget works out from the settings how many transfers each part between a wallet and a block may hold or pass on:
// a gateway's outbox, its links to the producers, their pools, and the block that is being filled.
//
// The limits must agree. If a pool drops what an outbox is still owed, or a link cannot carry the promise, an honest
// producer is blamed. So they all stand here, and this package's tests hold each to its neighbours.
//
// Every count is a weight (ledger.Transfer.Weight).
package budget

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// Limits that are a period's worth of a gateway's promised rate. All but PromiseBurst are for blocks of 2 s, and
// are longer in proportion where blocks are slower.
const (
	// PromiseBurst may be saved up by a gateway.
	PromiseBurst = time.Second
	// promiseDepth may be owed at once, as after an outage.
	promiseDepth = 4 * time.Second
	// ClaimDepth is what a producer lets a gateway call owed at once.
	ClaimDepth = 3 * promiseDepth
	// LeastRoom is admitted to an outbox even while blocks are full.
	LeastRoom = 8 * time.Second
)

const (
	// catchUp is how many times its promised rate a gateway may send after a pause. The link's window, the producer's
	// belief in what is owed, and the room that a block keeps for it all allow that much.
	catchUp = 2

	// WidestRoundTrip is the longest that a batch and its acknowledgement should take.
	WidestRoundTrip = 300 * time.Millisecond
	// LeastWindow carries over 100,000 transfers a second across WidestRoundTrip.
	LeastWindow = 1 << 15
	// MostWindow is up to 23 MB, which a link's queue of 32 MiB holds. It carries 327,000 a second.
	MostWindow = 3 * LeastWindow

	// LeastOutbox is up to 400 MB: all that wallets send in an outage of 90 s at 5,000 a second. They try every
	// gateway, so each must have room for it all.
	LeastOutbox = 1 << 19
	// LeastPool is up to 800 MB: 20 s at 50,000 transfers a second. What a pool cannot hold waits in the outboxes.
	LeastPool = 1 << 20

	// restartBytes is what a stream may carry beyond two whole blocks.
	restartBytes = 1 << 16
)

// A Budget has the limits under one set of settings. It costs nothing to make, so make it afresh from each tip.
type Budget struct {
	settings *ledger.Settings
	interval time.Duration
}

// Of returns the budget of a network with these settings and this block interval.
func Of(settings *ledger.Settings, interval time.Duration) Budget { return Budget{settings, interval} }

// After returns the budget for the block after a tip.
func After(tip *ledger.Tip) Budget { return Of(tip.Settings, tip.BlockInterval()) }

// Promised is what all the listed gateways together are promised in a period.
func (b Budget) Promised(period time.Duration) int {
	return b.settings.PromisedPerBlock(max(period, 0))
}

// FullBlock is the least that a block carries if gateways are to excuse the wait of their spare transfers.
func (b Budget) FullBlock() int { return b.Promised(b.interval) }

// KeptBytes is the room in a block that spare transfers must leave for owed ones that have yet to come. It is all
// given up by the time of the seal, and never more slowly than evenly. Where the promises may need over half of a block, a
// backlog would otherwise be kept out until late in the interval, and a producer cannot stream a whole block in what is left.
func (b Budget) KeptBytes(untilSeal time.Duration) int {
	untilSeal = max(untilSeal, 0)
	evenly := float64(b.settings.MaxBlockBytes) * untilSeal.Seconds() / b.interval.Seconds()
	return min(b.Promised(catchUp*untilSeal)*ledger.WeightBytes, int(evenly))
}

// SealMargin is the most that a producer allows for a block's being sealed late, when it chooses which deadlines the block can meet.
func (b Budget) SealMargin() time.Duration { return b.settings.Slack() / 2 }

// DeadlineLead is how soon after a block's date a deadline may be, and yet have been too soon for that block as it was filled.
// A block may be sealed up to an interval early, to clear a backlog.
func (b Budget) DeadlineLead() time.Duration { return b.interval + b.SealMargin() }

// StreamBytes is the most that a block's stream may carry: the block, and once more after a restart.
func (b Budget) StreamBytes() int { return 2*int(b.settings.MaxBlockBytes) + restartBytes }

// Pool lets a producer hold the block that is being signed and the one that is being filled, before any backlog.
func (b Budget) Pool() int {
	return max(LeastPool, 3*int(b.settings.MaxBlockBytes)/ledger.MinTransferBytes)
}

// Gateway returns the limits of one gateway.
func (b Budget) Gateway(key ledger.Key) Gateway {
	return Gateway{rate: float64(b.settings.RateOf(key)), stretch: max(b.interval.Seconds()/2, 1), queueTime: 2*b.interval + b.settings.Slack()*3/2}
}

// A Gateway is one gateway's part of a Budget. Its outbox and the producers' pools both go by it.
type Gateway struct {
	rate    float64
	stretch float64

	queueTime time.Duration
}

// QueueTime is how long a client's backlog should take to drain, where blocks are quick. It is twice the wait of which a
// gateway complains, and well within a client's patience.
func (g Gateway) QueueTime() time.Duration { return g.queueTime }

// Stretched lengthens a period that was chosen for blocks of 2 s, so that it spans as many slower ones.
func (g Gateway) Stretched(period time.Duration) time.Duration {
	return time.Duration(float64(period) * g.stretch)
}

// Promised is what the gateway is promised in a period.
func (g Gateway) Promised(period time.Duration) int { return int(g.rate * period.Seconds()) }

// Owed is the most that the gateway counts as owed at once.
func (g Gateway) Owed() int { return g.Promised(g.Stretched(promiseDepth)) }

// Claims is how far a producer takes the gateway's word for what is owed. An honest gateway stays well within that.
// What a liar claims beyond it is spare, or the liar could overrun the signers and have every producer blamed.
func (g Gateway) Claims() (perSecond, atOnce int) {
	return g.Promised(catchUp * time.Second), g.Promised(g.Stretched(ClaimDepth))
}

// Room is what the outbox admits even while blocks are full.
func (g Gateway) Room() int { return g.Promised(g.Stretched(LeastRoom)) }

// Outbox is the most that the outbox holds. Only half is for transfers that wait for a nonce, and Room must fit in that with
// some to spare: once a backlog is scattered over gateways nearly all wait so, for over two blocks, and many at two gateways.
func (g Gateway) Outbox() int { return max(LeastOutbox, g.Room()*5/2) }

// Window is the most that the gateway has sent to one peer and not seen acknowledged.
func (g Gateway) Window() int { return max(g.onLink(), LeastWindow) }

// onLink allows for each transfer being sent twice: when it comes ahead of its turn, and when it becomes owed.
func (g Gateway) onLink() int { return min(g.Promised(2*catchUp*WidestRoundTrip), MostWindow) }

// QueuedWindow is how full the window may be when transfers that cannot execute at the gateway are sent. They may be junk, so they
// get little of a link that need not be wide. But when senders' nonces are scattered over gateways, they are the whole promise.
func (g Gateway) QueuedWindow() int { return max(g.onLink()/3*2, LeastWindow/4) }

// Unchecked is the most that a producer keeps of the gateway's batches before it has checked them. That is a window,
// and another that was sent again after a timeout.
func (g Gateway) Unchecked() int { return 2 * g.Window() }
