package blocks

import (
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

var payer = ledger.KeyOf(ledger.DevKey(0))

// withClock runs a builder whose clock begins at the date of the story's genesis.
func withClock(t *testing.T, story *chaintest.Story, test func(*testing.T, *workshop)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(story.Genesis.Tip().Time()))
		test(t, newWorkshop(t, story))
	})
}

// forward sends an owed transfer as a gateway would.
func (w *workshop) forward(p ledger.Payment) ledger.Transfer {
	transfer := p.Sign(w.story.Genesis.ChainID(), ledger.DevKey(0))
	batch := binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint64([]byte{0x30}, 1), 1), 1)
	w.pool.Receive(ledger.Key{1}, append(batch, transfer...))
	return transfer
}

// send is forward, and gives the builder time to take the transfer.
func (w *workshop) send(p ledger.Payment) ledger.Transfer {
	transfer := w.forward(p)
	time.Sleep(2 * chunkPeriod)
	synctest.Wait()
	return transfer
}

func dueAt(at time.Time) ledger.Payment {
	return ledger.Payment{To: ledger.Key{2}, Amount: 7, DeadlineMillis: uint64(at.UnixMilli())}
}

var (
	invoice   = ledger.Payment{To: ledger.Key{2}, Amount: 7, Ref: ledger.Ref{1}}
	cancelled = ledger.Payment{To: payer, Ref: ledger.Ref{1}}
)

func (w *workshop) nextEvent(t *testing.T) (event tenure.Event) {
	select {
	case event = <-w.events:
	case <-time.After(10 * time.Second):
		require.FailNow(t, "the builder reports nothing")
	}
	return event
}

// sealAt returns the block, once another node has put it together from the chunks alone and found it valid.
func (w *workshop) sealAt(t *testing.T, at time.Time) *ledger.Block {
	time.Sleep(time.Until(at))
	w.Seal(tenure.Seal{Parent: w.chain.Tip(), TimeMillis: uint64(at.UnixMilli())})
	sealed := w.nextEvent(t).(tenure.Sealed)
	require.Equal(t, tenure.Checked{Head: sealed.Head, Valid: true}, w.nextEvent(t))
	block, c := w.chain.Held(sealed.Head.Hash()), newChecker(t, w.story)
	w.story.Tell(c.chain, block.Height-1)
	for _, chunk := range w.heardChunks() {
		if chunk.stream.Height == block.Height {
			c.Deliver(chunk.stream, chunk.index, chunk.payload)
		}
	}
	require.True(t, c.finds(block, int(sealed.Chunks)))
	require.Zero(t, c.fetches, "the chunks did not add up to the block")
	return block
}

func TestABlockIsNeverDatedAfterADeadlineInIt(t *testing.T) {
	story := storyOf(t, 1)
	due := story.Genesis.Tip().Time().Add(story.Genesis.BlockInterval())
	for name, c := range map[string]struct {
		deadline, sealed, dated time.Duration // after the block is due
		count                   int
	}{
		"in time":                 {time.Second, 0, 0, 1},
		"too soon for this block": {-time.Millisecond, 0, 0, 0},
		"the seal is a bit late":  {0, mostBackdating, 0, 1},
		"the seal is too late":    {0, mostBackdating + time.Millisecond, mostBackdating + time.Millisecond, 0},
		"after an outage":         {7 * time.Second, time.Minute, time.Minute, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withClock(t, story, func(t *testing.T, w *workshop) {
				w.send(dueAt(due.Add(c.deadline)))
				block := w.sealAt(t, due.Add(c.sealed))
				require.Len(t, block.Transfers, c.count)
				require.Equal(t, c.dated, block.Time().Sub(due))
			})
		})
	}
}

func TestABlockHasNoDeadlineBeforeTheLeastThatTheRulesAskFor(t *testing.T) {
	story := storyOf(t, 1)
	withClock(t, story, func(t *testing.T, w *workshop) {
		least := time.Now().Add(time.Minute)
		w.send(dueAt(least.Add(-time.Millisecond)))
		lasting := w.send(dueAt(least))
		w.Seal(tenure.Seal{Parent: w.chain.Tip(), TimeMillis: uint64(time.Now().UnixMilli()), LeastDeadlineMillis: uint64(least.UnixMilli())})
		sealed := w.nextEvent(t).(tenure.Sealed)
		require.Equal(t, ledger.TransferRoot([]ledger.Transfer{lasting}), sealed.Head.TransferRoot)
	})
}

func TestAfterALateSealABlockTakesOnlyDeadlinesThatAllowForAnother(t *testing.T) {
	const late = 800 * time.Millisecond
	story := storyOf(t, 1)
	interval := story.Genesis.BlockInterval()
	withClock(t, story, func(t *testing.T, w *workshop) {
		first := w.sealAt(t, story.Genesis.Tip().Time().Add(interval+late))
		w.send(dueAt(first.Time().Add(interval + late/2)))
		w.order(func() { require.Empty(t, w.open.transfers) })
	})
}

func TestACloseBeatsAPaymentThatTheOpenBlockHasOnlyAfterAStall(t *testing.T) {
	story := storyOf(t, 1)
	began := story.Genesis.Tip().Time()
	for stall, closeWins := range map[time.Duration]bool{story.Genesis.BlockInterval(): false, time.Minute: true} {
		withClock(t, story, func(t *testing.T, w *workshop) {
			w.send(invoice)
			w.fillChunk(1)
			w.send(cancelled)
			block := w.sealAt(t, began.Add(stall))
			require.Len(t, block.Transfers, 1+worthAChunk)
			require.Equal(t, closeWins, block.Transfers[0].IsClose())
		})
	}
}

func TestABlockWithNoCancelledPaymentIsNotFilledAgainAfterAStall(t *testing.T) {
	story := storyOf(t, 1)
	withClock(t, story, func(t *testing.T, w *workshop) {
		w.fillChunk(0)
		w.sealAt(t, time.Now().Add(time.Minute))
		require.Len(t, w.heardChunks(), 1)
	})
}

func TestTheRulesAreToldOfAStuckBlockThatHasACancelledPayment(t *testing.T) {
	story := storyOf(t, 1)
	withClock(t, story, func(t *testing.T, w *workshop) {
		w.send(invoice)
		block := w.sealAt(t, time.Now())
		time.Sleep(time.Minute)
		require.Empty(t, w.events)
		w.send(cancelled)
		require.Equal(t, tenure.Cancelled{Hash: block.Hash()}, w.nextEvent(t))
		w.Lead(tenure.Lead{})
	})
}

func TestTheRulesAreToldOfAStuckBlockWhoseDeadlineHasPassed(t *testing.T) {
	withClock(t, storyOf(t, 1), func(t *testing.T, w *workshop) {
		w.send(dueAt(time.Now().Add(time.Minute)))
		block := w.sealAt(t, time.Now())
		time.Sleep(time.Minute)
		require.Empty(t, w.events)
		require.Equal(t, tenure.Cancelled{Hash: block.Hash()}, w.nextEvent(t))
		w.Lead(tenure.Lead{})
	})
}

func TestNothingIsCarriedOverWithAPaymentThatWasCancelledInAStallOrHasExpired(t *testing.T) {
	story := carryStory(t, func(*ledger.Settings) {})
	parentAt := story.Blocks[1].Time()
	for name, c := range map[string]struct {
		first   ledger.Payment
		stall   time.Duration
		carried bool
	}{
		"an ordinary hand-off": {invoice, time.Second, true},
		"a stall":              {invoice, time.Minute, false},
		"another ref's close":  {ledger.Payment{To: payer, Amount: 1, Ref: ledger.Ref{2}}, time.Minute, true},
		"a deadline":           {dueAt(parentAt.Add(time.Second)), time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(parentAt.Add(c.stall)))
			first := story.Blocks[2].Transfers[0]
			c.first.Nonce = first.SignedNonce()
			streamed := slices.Clone(story.Blocks[2].Transfers)
			streamed[0] = c.first.Sign(story.Genesis.ChainID(), ledger.DevKey(0))
			w := standsBy(t, story, streamed, len(streamed), 100_000)
			w.send(ledger.Payment{To: payer, Ref: cancelled.Ref, Nonce: first.SignedNonce()})
			w.Lead(tenure.Lead{Mandate: story.Blocks[2].Mandate})
			synctest.Wait()
			w.order(func() { require.Equal(t, c.carried, w.open.carried.count > 0, name) })
		})
	}
}
