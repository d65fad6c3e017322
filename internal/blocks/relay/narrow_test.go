package relay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

const quickInterval = 100 * time.Millisecond

func TestNoThirdOfTheWeightStopsANarrowStripe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		set := drawSet(t)
		s, ok := narrowShares(set, rapid.IntRange(1, mostNeeded).Draw(t, "needed"))
		if !ok {
			return
		}
		require.Greater(t, weightToStop(&Code{shares: s, set: set}), scale(set.Total(), missingPercent, 100))
	})
}

func TestAnyEnoughOfANarrowStripesParcelsRebuildItsChunk(t *testing.T) {
	const parcelBytes = 1000
	for _, weight := range []func(int) uint64{skewed, equal} {
		wide := CodeOf(setOf(200, weight))
		for needed := 1; needed <= mostNeeded; needed++ {
			chunk := noise(needed*parcelBytes-rand.N(parcelBytes), 0)
			c := wide.narrowest(len(chunk), parcelBytes)
			require.Equal(t, needed, c.needed)
			stripe := c.Stripe(firstStream, 0, chunk)
			stripe.Sign(ledger.Hash{}, ledger.DevKey(0))
			rand.Shuffle(len(stripe), func(i, j int) { stripe[i], stripe[j] = stripe[j], stripe[i] })
			require.Equal(t, chunk, c.rebuild(&stripe[0].Head, gather(t, c, stripe)))
		}
		require.Same(t, wide, wide.narrowest(mostNeeded*parcelBytes+1, parcelBytes))
	}
}

func TestASmallQuickBlockTakesFewFramesAndTwoTripsWhicheverThirtyPercentLie(t *testing.T) {
	const perSecond = 2000
	for _, liars := range casts {
		t.Run(liars, func(t *testing.T) {
			t.Parallel()
			s := shape{signers: 200, gateways: 5, gigabits: 0.1, blockInterval: quickInterval}
			o := trial{shape: s, liars: liars, perSecond: perSecond, interval: quickInterval}.run(t)
			require.LessOrEqual(t, o.last, 350*time.Millisecond)
			if liars != "needy" { // which draws second copies
				require.LessOrEqual(t, o.mostFrames, 50)
				require.LessOrEqual(t, o.mostSent*perSecond*transferBytes, narrowBytesPerSecond)
			}
		})
	}
}

func TestTheOwnersOfANarrowStripeCanBeWhoLie(t *testing.T) {
	for _, conduct := range []conduct{dead, forging} {
		scene(t, shape{signers: 100, gateways: 1, unlisted: 1, blockInterval: quickInterval}, func(t *testing.T, w *network) {
			gateway, unlisted := w.nodes[100], w.nodes[101]
			w.locked(func() { unlisted.feeders = []ledger.Key{gateway.key} })
			time.Sleep(2 * renewalPeriod)
			const chunkBytes = 30_000
			c := w.producer.view.codeOf(&Head{ChunkBytes: chunkBytes})
			require.Less(t, c.owners, 30)
			w.enlist(conduct, func(i int) float64 { return float64(c.of(i) * (i + 1)) }) // the lightest owners
			w.publish(firstStream, 1, chunkBytes)
			time.Sleep(overdueAfter - time.Millisecond)
			for i, n := range w.nodes[:len(w.nodes)-1] {
				require.True(t, sameChunks(w.published[firstStream], n.has(firstStream)), i)
			}
		})
	}
}

func TestSlowBlocksAndSmallSetsHaveOnlyWideStripes(t *testing.T) {
	for _, s := range []shape{{signers: 100}, {signers: 100, blockInterval: 500 * time.Millisecond}, {signers: 30, blockInterval: quickInterval}} {
		scene(t, s, func(t *testing.T, w *network) {
			w.publish(firstStream, 1, 100)
			time.Sleep(time.Second)
			w.locked(func() { require.Equal(t, s.signers, w.nodes[0].receivedFrames) })
		})
	}
}

func TestNoStripeIsNarrowWhileAnEarlierReleaseMayBeListening(t *testing.T) {
	genesis := ledgertest.NewSigners(0, 1).Founding(ledger.HeightWindow.Since() - 1)
	genesis.BlockIntervalMillis = uint64(quickInterval.Milliseconds())
	require.Zero(t, narrowParcelBytes(genesis.Tip()))
}

// A hostile producer would like the heaviest signer to send whole copies of large chunks, and of small ones without end.
func TestAProducerDrawsNoMoreFromAnOwnerWithNarrowStripesThanWithWideOnes(t *testing.T) {
	const streamBytes = 1 << 20
	sentFor := func(chunkBytes int, code func(wide *Code) *Code) (sent int) {
		scene(t, shape{signers: 60, blockInterval: quickInterval, streamBytes: streamBytes}, func(t *testing.T, w *network) {
			w.drop(func(_, to *node) bool { return to != w.nodes[1] })
			stripe := code(CodeOf(w.signers)).Stripe(firstStream, 0, noise(chunkBytes, 0))
			for range 2 * smallStripes {
				stripe.Sign(ledger.Hash{}, w.producer.private)
				w.nodes[0].Receive(w.producer.key, stripe[0].Frame())
				stripe[0].Index++
			}
			sent = w.nodes[0].spent()
		})
		return sent
	}
	wholeCopies := func(wide *Code) *Code { return wide.narrow[0]() }
	require.Zero(t, sentFor(100_000, wholeCopies))
	narrow, wide := sentFor(15_000, wholeCopies), sentFor(100_000, func(wide *Code) *Code { return wide })
	require.Positive(t, narrow)
	require.Less(t, narrow, wide*11/10)
}
