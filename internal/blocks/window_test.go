package blocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestTheProducerKeepsPaceWithAQuorumAndNotWithLiars(t *testing.T) {
	set := ledgertest.NewSigners(0, 30, 30, 20, 10, 10).Set
	w, id := newWindow(), relay.Stream{Height: 1}
	report := func(signer int, checked uint32) int {
		w.hear(set.Signers[signer].Key, Progress{id, checked})
		return w.limit(id, set) - restingWindow
	}
	require.Equal(t, restingWindow, w.limit(id, set))
	require.Zero(t, report(0, 1<<30), "a boast moves nothing")
	require.Zero(t, report(1, 8192), "60% is no quorum")
	require.Equal(t, 3072, report(3, 2048))
	require.Equal(t, 9216, report(2, 6144), "nor do the slowest 30% hold it back")
	require.Equal(t, restingWindow, w.limit(relay.Stream{Height: 2}, set), "each stream starts afresh")
}

func TestTheWindowClosesOnSlowBlocksAndOpensAgain(t *testing.T) {
	w := newWindow()
	for range 10 {
		w.signed(w.size, 2*time.Second)
	}
	require.Equal(t, minWindow, w.size)
	for range 3 {
		w.signed(100, 100*time.Millisecond)
	}
	require.Equal(t, restingWindow, w.size)
	w.signed(100, 2*time.Second)
	w.signed(100, time.Minute)
	require.Equal(t, restingWindow, w.size, "a small block that was slow says nothing about the signers' speed")
}

func TestAPartitionClosesTheWindowOnlyOnce(t *testing.T) {
	w, healed := newWindow(), time.Now()
	for producer := range byte(3) {
		w.stuck(ledger.Key{'p', producer}, healed)
	}
	w.stuck(ledger.Key{'p', 0}, healed.Add(2*time.Second))
	w.signed(restingWindow, 30*time.Second)
	require.Equal(t, restingWindow/2, w.size)
	w.stuck(ledger.Key{'p', 1}, healed.Add(4*time.Second))
	require.Equal(t, restingWindow/4, w.size, "a turn that had its time and failed counts again")
}

func TestALargeBlockOpensTheWindowAndOneSmallBlockDoesNotCloseIt(t *testing.T) {
	w := newWindow()
	w.signed(400_000, time.Second)
	w.signed(1000, time.Second)
	require.Greater(t, w.size, 150_000)
	for range 20 {
		w.signed(1000, time.Second)
	}
	require.Equal(t, restingWindow, w.size)
}
