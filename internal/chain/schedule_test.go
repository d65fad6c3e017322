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
		for blocks = 1; !s.due(tip, accounts); blocks++ {
		}
		return blocks
	}
	require.EqualValues(t, 64, blocksUntilDue(2000, 200_000_000))
	require.EqualValues(t, 1280, blocksUntilDue(100, 200_000_000))
	require.EqualValues(t, MaxBlocksPerSnapshot, blocksUntilDue(50, 200_000_000), "peers count on that")
	require.EqualValues(t, 64, blocksUntilDue(100, 1000))
}
