package blocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger"
)

func TestOnlyAFirstBlockThatSignersCouldNotTakeNarrowsTheNext(t *testing.T) {
	signer, now := ledger.Key{1}, time.Now()
	signers := &ledger.SignerSet{Signers: []ledger.Signer{{Key: signer, Weight: 1}}}
	var w window
	// loseTurn seals as many blocks as can be, of which the last is not signed, and returns the next turn's limit.
	loseTurn := func(blocks uint64, reported bool) int {
		for height := range blocks {
			stream := relay.Stream{Turn: ledger.Turn{Attempt: w.stream.Turn.Attempt + 1}, Height: height + 1}
			w.update(stream, signers, now)
			transfers := w.within(longestLead)
			w.seal(stream.Height, transfers, 10_000, ledger.DefaultSlack, now)
			stream.Height++
			w.update(stream, signers, now)
			if reported {
				w.hear(signer, Progress{w.last.stream, uint32(transfers)})
			}
		}
		now = now.Add(2 * stuckAfter)
		w.endTurn(blocks-1, now)
		return w.limit()
	}
	const wide = minWindow + peakWindow
	require.Equal(t, wide, loseTurn(1, true), "slow votes are not slow links")
	require.Equal(t, wide, loseTurn(2, false), "an outage may have begun in mid-turn")
	require.Equal(t, minWindow/2, loseTurn(1, false))
	require.Equal(t, narrowest, loseTurn(1, false))
	require.Greater(t, loseTurn(5, true), narrowest)
	require.Equal(t, wide, loseTurn(10, true))

	require.Equal(t, minWindow/2, loseTurn(1, false))
	w.hear(signer, Progress{w.stream, progressStep})
	w.update(w.stream, signers, w.begunAt.Add(longestLead/2))
	require.Greater(t, w.limit(), wide, "a prompt report ends it")
}
