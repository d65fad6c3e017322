package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
)

func playFullBlocks(t *testing.T, change func(*Attack)) (longest time.Duration) {
	saved, err := LoadAttacks("testdata/full-blocks.json")
	require.NoError(t, err)
	change(&saved[0])
	outcome, err := Play(&saved[0], nil)
	require.NoError(t, err)
	require.Nil(t, outcome.Violation)
	return outcome.Longest
}

func TestItTakesBothFullBlocksAndLiarsToKeepABacklogGrowing(t *testing.T) {
	require.LessOrEqual(t, playFullBlocks(t, func(a *Attack) { a.Headroom = 0 }), 4*time.Second)
	require.LessOrEqual(t, playFullBlocks(t, func(a *Attack) { a.Strategy, a.Seconds = behaving(), 15 }), 4*time.Second)
}

func TestAHostileProducerOfTwoCannotKeepABacklogGrowing(t *testing.T) {
	if knownbug.Expect(t, "wallets waited too long") {
		return
	}
	require.LessOrEqual(t, playFullBlocks(t, func(*Attack) {}), 8*time.Second, "wallets waited too long")
}
