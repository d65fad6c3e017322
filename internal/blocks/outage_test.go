package blocks

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAfterAnOutageOnlyAQuietChainBeginsNarrowAndOnlyUntilAPromptReport(t *testing.T) {
	signers, stream := storyOf(t).Genesis.Signers, relay.Stream{Height: 1}
	for pace, narrow := range map[float64]bool{0: false, 700: true, 5000: false} {
		for _, roundTrip := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
			now := time.Now()
			w := window{pace: pace, pacedAt: now}
			w.followOutage(ledger.DefaultSlack, now)
			w.update(stream, signers, now)
			require.Equal(t, narrow, w.limit() < peakWindow, "at %v a second", pace)
			for _, signer := range signers.Signers {
				w.hear(signer.Key, Progress{stream, narrowest})
			}
			w.update(stream, signers, now.Add(roundTrip))
			require.Equal(t, narrow && roundTrip > longestLead, w.limit() == narrowest)
		}
	}
}

func TestTheNarrowestFirstBlockOfATurnDrawsAReport(t *testing.T) {
	story := storyOf(t, minWindow)
	synctest.Test(t, func(t *testing.T) {
		c, block := newChecker(t, story), story.Blocks[1]
		var reported []uint32
		for sent := 0; sent < minWindow; sent += narrowest {
			c.stream(block, Payload(false, block.Transfers[sent:sent+narrowest]))
			for synctest.Wait(); len(c.reports) > 0; {
				reported = append(reported, (<-c.reports).Checked)
			}
		}
		require.Equal(t, []uint32{narrowest, progressStep, minWindow}, reported)
	})
}

func TestAWindowOfHeavyTransfersDrawsAsManyReports(t *testing.T) {
	story := storyOf(t, 1)
	market := ledgertest.Market{ChainID: story.Genesis.ChainID(), Currencies: ledger.DevCurrencies(), Read: func(ledger.Key) (ledger.Account, uint64) { return ledger.Account{}, 1 }}
	hold := market.Hold(ledgertest.NewPurse(0, 1), 1, 60)
	require.Greater(t, hold.Weight(), 1)
	synctest.Test(t, func(t *testing.T) {
		c, sent := newChecker(t, story), 0
		for _, window := range []int{narrowest, progressStep, minWindow} {
			var more []ledger.Transfer
			for ; sent < window; sent += hold.Weight() {
				more = append(more, hold)
			}
			c.stream(story.Blocks[1], Payload(false, more))
			synctest.Wait()
			require.Len(t, c.reports, 1, window)
			require.EqualValues(t, sent, (<-c.reports).Checked)
		}
	})
}
