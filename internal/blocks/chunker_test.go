package blocks

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAFewTransfersGoOutInOneChunkAtTheSeal(t *testing.T) {
	story := storyOf(t, 1)
	synctest.Test(t, func(t *testing.T) {
		w := newWorkshop(t, story)
		for nonce := range uint64(10) {
			w.pay(nonce)
		}
		w.requireStreamed(t, 10)
		require.Len(t, w.heardChunks(), 1)
	})
}

func TestWhatIsHeldBackGoesOutOnceShortlyBeforeTheSeal(t *testing.T) {
	code, dueAt := relay.CodeOf(ledgertest.NewSigners(0, 1, 1, 1, 1).Set), time.Now()
	f := &filling{dueAt: dueAt, bytes: code.WorthwhileBytes() / 2}
	require.False(t, f.isWorthSending(code, false, dueAt.Add(-2*lastChunkPeriod)))
	require.True(t, f.isWorthSending(code, false, dueAt.Add(-lastChunkPeriod)))
	f.sentAt = dueAt.Add(-lastChunkPeriod)
	require.False(t, f.isWorthSending(code, false, dueAt.Add(-lastChunkPeriod/2)))
}

// Among 1,000 signers, a worthwhile chunk is larger than the window at rest.
func TestNothingIsHeldBackWhileTheWindowWaitsForReports(t *testing.T) {
	story := storyOf(t, 1)
	synctest.Test(t, func(t *testing.T) {
		w := newWorkshop(t, story)
		w.unreported(new(window).limit() - 1)
		w.pay(0)
		require.Len(t, w.heardChunks(), 1)
	})
}

// Chunks on top of it would be coded for signers that may never vote on them.
func TestNothingIsStreamedOnTopOfASwitchBlockUntilItIsSigned(t *testing.T) {
	story := storyOf(t, 1)
	synctest.Test(t, func(t *testing.T) {
		w := newWorkshop(t, story)
		tip := w.chain.Tip()
		w.Offer(story.Signers[0].Approve(story.Genesis.ChainID(), tip.NextEpoch().Number+1, nil, tip.Settings))
		block, _ := w.sealNext(t)
		require.NotNil(t, block.Switch)
		w.fillChunk(0)
		require.Empty(t, w.heardChunks())
	})
}

func TestEarlyInABlockChunksAreFewAndLarge(t *testing.T) {
	code, now := relay.CodeOf(ledgertest.NewSigners(0, 1, 1, 1, 1).Set), time.Now()
	f := &filling{dueAt: now.Add(time.Second), sentAt: now, bytes: code.WorthwhileBytes()}
	require.False(t, f.isWorthSending(code, false, now.Add(earlyChunkPeriod/2)))
	require.True(t, f.isWorthSending(code, false, now.Add(earlyChunkPeriod)))
	f.bytes = code.MaxChunkBytes() / 2
	require.True(t, f.isWorthSending(code, false, now))
}

func TestAQuickBlocksChunksAreFewAndLarge(t *testing.T) {
	code, now := relay.CodeOf(ledgertest.NewSigners(0, 1, 1, 1, 1).Set), time.Now()
	f := &filling{dueAt: now.Add(50 * time.Millisecond), sentAt: now, bytes: 352<<10 - 1}
	require.False(t, f.isWorthSending(code, true, now))
	f.bytes++
	require.True(t, f.isWorthSending(code, true, now))
}

// A second stripe would cost each of them 400 more frames, just when they are busiest.
func TestAmong200SignersAQuickBlockOfASurgeIsOneChunk(t *testing.T) {
	const transfers, bytesEach = 6000, 190 // 100 ms at 60,000 a second
	code, now := relay.CodeOf(ledgertest.NewSigners(0, slices.Repeat([]uint64{1}, 200)...).Set), time.Now()
	f := &filling{dueAt: now.Add(time.Millisecond), sentAt: now, bytes: transfers * bytesEach}
	require.False(t, f.isWorthSending(code, true, now))
	f.bytes = code.MaxChunkBytes()
	require.True(t, f.isWorthSending(code, true, now))
}
