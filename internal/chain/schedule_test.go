package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestQuickBlocksBringALargeStatesSnapshotsNoSooner(t *testing.T) {
	blocksUntilDue := func(intervalMillis, accounts uint64) (blocks uint64) {
		tip := &ledger.Tip{Settings: new(ledger.Settings), Genesis: &ledger.Genesis{BlockIntervalMillis: intervalMillis}}
		tip.Count = uint32(30 * intervalMillis)
		var s schedule
		for blocks = 1; !s.due(tip, accounts, 0); blocks++ {
		}
		return blocks
	}
	require.EqualValues(t, 64, blocksUntilDue(2000, 200_000_000))
	require.EqualValues(t, 1280, blocksUntilDue(100, 200_000_000))
	require.EqualValues(t, MaxBlocksPerSnapshot, blocksUntilDue(50, 200_000_000), "peers count on that")
	require.EqualValues(t, 64, blocksUntilDue(100, 1000))
}

func TestBlocksOfRefsBetweenSnapshotsTakeAboutAsMuchDiskAsTheWindow(t *testing.T) {
	const transferBytes, stubBytes = 194, 16
	for _, load := range []struct{ intervalMillis, perSecond uint64 }{{250, 2000}, {50, 2000}, {50, 30_000}, {2000, 5000}} {
		tip := &ledger.Tip{Settings: new(ledger.Settings), Genesis: &ledger.Genesis{BlockIntervalMillis: load.intervalMillis}}
		each := load.perSecond * load.intervalMillis / 1000
		tip.Count = uint32(each)
		var s schedule
		var last uint64
		for height := uint64(1); height <= 3*ledger.MaxWindowBlocks; height++ {
			stubs := min(min(height, ledger.MaxWindowBlocks)*each, ledger.MaxWindowStubs)
			blockBytes, windowBytes := (height-last)*each*transferBytes, stubs*stubBytes
			require.LessOrEqual(t, blockBytes, max(windowBytes*11/10, minBlocksPerSnapshot*each*transferBytes), "%+v at %d", load, height)
			if s.due(tip, 1000, stubs) {
				require.GreaterOrEqual(t, blockBytes, windowBytes, "%+v at %d", load, height)
				last = height
			}
		}
	}
}

func TestAnOldQuickChainsCheckpointIsNotWrittenEveryFewSeconds(t *testing.T) {
	tip := &ledger.Tip{Settings: &ledger.Settings{RuleVersion: ledger.HeightWindow.Since()}, Genesis: &ledger.Genesis{BlockIntervalMillis: 50}}
	tip.Height = 365 * 86_400 * 20
	var s schedule
	for range MaxBlocksPerSnapshot - 1 {
		require.False(t, s.due(tip, 1000, 0))
	}
}
