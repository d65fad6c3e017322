package pool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const (
	quickBlock = 20 // transfers, which is far less than is promised
	// quickQueue is what such blocks take in budget.QueueTime.
	quickQueue = quickBlock * 32
)

func withQuickBlocks(t *testing.T, test func(*rig)) {
	withRig(t, options{}, func(r *rig) {
		next := *r.settings.Load()
		next.SetPace(ledger.Pace{IntervalMillis: 50, SlackMillis: 1000})
		r.settings.Store(&next)
		r.interval, r.blockSize = ledger.MinBlockInterval, quickBlock
		test(r)
	})
}

// floodQuickly has client 1 offer twice what each block takes, and returns its next nonce.
func (r *rig) floodQuickly(next uint64, blocks int) uint64 {
	for range blocks {
		if !r.gateways[0].Refuses(pay(0, next), Client{ID: 1}) {
			next = r.offer(1, 0, next, 2*quickBlock)
		}
		require.Len(r, r.block(), quickBlock, "refusals left a block short")
	}
	return next
}

func TestAQueueStaysShortThoughQuickBlocksAreNeverFull(t *testing.T) {
	withQuickBlocks(t, func(r *rig) {
		r.floodQuickly(0, 160)
		require.True(r, r.gateways[0].Shedding())
		require.InDelta(r, quickQueue, r.gateways[0].Len(), 3*quickBlock)
		require.Greater(r, r.overdue(), 1300*time.Millisecond, "a producer that breaks its promise is still complained of")
		require.NoError(r, r.submitAs(2, pay(1, 0))[0], "a wallet is not refused")

		for range 80 {
			r.block()
		}
		require.False(r, r.gateways[0].Shedding())
		require.EqualValues(r, 2*quickQueue, r.offer(1, 2, 0, 2*quickQueue), "the limit outlasted the flood")
	})
}

func TestAClientWhoseTransfersGoThroughIsNotRefusedForAStrangers(t *testing.T) {
	withQuickBlocks(t, func(r *rig) {
		for stranger := range uint64(40) {
			r.offer(10+stranger, 1, stranger*walletEntries, walletEntries)
		}
		for next := uint64(0); next < 80*quickBlock; next += quickBlock { // blocks take the client's alone, five blocks late
			require.False(r, r.gateways[0].Refuses(pay(0, next), Client{ID: 1}))
			require.Equal(r, next+quickBlock, r.offer(1, 0, next, quickBlock))
			if r.pass(r.interval); next >= 5*quickBlock {
				r.blockOf(payments(0, next-5*quickBlock, quickBlock)...)
			}
		}
		require.True(r, r.gateways[0].Shedding())
	})
}

func TestAnOutageAmongQuickBlocksRefusesNobody(t *testing.T) {
	withQuickBlocks(t, func(r *rig) {
		next := r.floodQuickly(0, 80)
		next = r.offer(1, 0, next, quickQueue/2)
		require.True(r, r.gateways[0].Refuses(pay(0, next), Client{ID: 1}))
		r.pass(2 * time.Second)
		require.False(r, r.gateways[0].Refuses(pay(0, next), Client{ID: 1}))
	})
}

func TestAFewShortQuickBlocksDoNotEndAFullSpell(t *testing.T) {
	withQuickBlocks(t, func(r *rig) {
		r.promise(50) // so 10 fill a block
		r.floodQuickly(0, 60)
		for range 3 {
			r.pass(r.interval)
			r.blockOf()
		}
		require.Less(r, r.overdue(), 500*time.Millisecond)
		for range 20 {
			r.pass(r.interval)
			r.blockOf()
		}
		require.Greater(r, r.overdue(), 2*time.Second)
	})
}

func TestTheTimeThatSlowVotesTakeIsNoQueue(t *testing.T) {
	withQuickBlocks(t, func(r *rig) {
		queueTime := r.gateways[0].limits().QueueTime()
		for age, allowed := range map[time.Duration]time.Duration{queueTime / 4: 0, queueTime/4 + time.Second: time.Second, time.Hour: 2 * queueTime} {
			r.dated.Store(uint64(time.Now().Add(-age).UnixMilli()))
			require.Equal(r, allowed, r.gateways[0].slowVotes(), age)
		}
	})
}

// backlogAfter has client 1 offer so many transfers in an outage, and returns its next nonce.
func (r *rig) backlogAfter(outage time.Duration, count int) uint64 {
	r.block()
	next := r.offer(1, 0, 0, count)
	r.pass(outage)
	return next
}

func TestNobodyIsRefusedWhileAnOutagesBacklogShrinks(t *testing.T) {
	withQuickBlocks(t, func(r *rig) {
		next := r.backlogAfter(10*time.Second, 100*quickBlock)
		for range 150 {
			require.Equal(r, next+quickBlock/2, r.offer(1, 0, next, quickBlock/2))
			next += quickBlock / 2
			require.Len(r, r.block(), quickBlock)
		}
		r.floodQuickly(next, 400)
		require.InDelta(r, quickQueue, r.gateways[0].Len(), 3*quickBlock, "the outage excuses a later flood")
	})
}

func TestABacklogThatQuickBlocksAreTakingIsNotSentAgain(t *testing.T) {
	withQuickBlocks(t, func(r *rig) {
		r.backlogAfter(time.Second, 100*quickBlock)
		sent := r.sent()
		for range 60 {
			require.Len(r, r.block(), quickBlock)
		}
		require.Equal(r, sent, r.sent())

		for range 25 {
			r.pass(r.interval)
			r.blockOf()
		}
		require.Equal(r, sent+40*quickBlock, r.sent(), "one that they have stopped taking goes again")
	})
}

// claimAll has a gateway call transfers owed, in as many batches as that takes.
func (r *rig) claimAll(gateway byte, transfers []ledger.Transfer) {
	for batch := range slices.Chunk(transfers, maxBatchTransfers) {
		r.claim(gateway, batch...)
	}
}

func TestTheOldestOfABacklogGoFirstThoughWalletsAndGatewaysSendThemAgain(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		all := r.orders(0, 3*deepQueue)
		oldest, other := all[:100], r.orders(1, 2*deepQueue)
		r.claimAll(0, oldest)
		r.pass(time.Millisecond)
		r.claimAll(0, all[100:])
		r.claimAll(1, other)
		r.claimAll(1, oldest) // whose line is shorter
		r.claimAll(0, oldest)
		r.blockSize = 200
		require.ElementsMatch(r, slices.Concat(oldest, other[:100]), r.block())
	})
}

func TestGatewaysBacklogsEndTogetherThoughTheyCameAtOnce(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.claimAll(1, payments(1, 0, 600))
		r.submit(0, payments(2, 0, 600)...)
		r.claimAll(0, payments(0, 0, 1200))
		r.pass(time.Second)
		r.blockSize = 70
		require.ElementsMatch(r, slices.Concat(payments(0, 0, 30), payments(1, 0, 20), payments(2, 0, 20)), r.block())
	})
}

func TestADraftIsGivenBackInOrderAtNoCostForTheRestOfABacklog(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.claimAll(0, slices.Concat(r.orders(0, 2*deepQueue), payments(1, 0, 1)))
		room := Room{Transfers: 10, Bytes: 1 << 20}
		taken := r.takeWithin(r.Draft(), room, room)
		steps := r.pool.pending.steps
		r.pool.Rewind()
		require.LessOrEqual(r, r.pool.pending.steps-steps, 2*len(taken))
		require.ElementsMatch(r, taken, r.takeWithin(r.Draft(), room, room))
	})
}
