package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var secondStream = Stream{Turn: firstTurn, Height: 2}

// tightLinks plays a network whose signers need three quarters of their uplinks for a chunk of tightChunkBytes every 400 ms.
func tightLinks(t *testing.T, interval time.Duration, test func(*testing.T, *network)) {
	synctest.Test(t, func(t *testing.T) {
		w := newNetwork(t, shape{signers: 20, gateways: 2, gigabits: 0.003, weight: equal, blockInterval: interval})
		w.follow(firstTurn, 0)
		test(t, w)
	})
}

const tightChunkBytes = 70_000

// longestQueue is the longest that a vote of the first signer's would have waited for its uplink.
func (w *network) longestQueue(during time.Duration) (longest time.Duration) {
	for range during / time.Millisecond {
		time.Sleep(time.Millisecond)
		w.locked(func() { longest = max(longest, time.Until(w.nodes[0].uplinkFree)) })
	}
	return longest
}

func TestVotesDoNotWaitBehindTheNextBlocksParcels(t *testing.T) {
	tightLinks(t, 2*time.Second, func(t *testing.T, w *network) {
		for range 3 {
			w.publishNext(secondStream, tightChunkBytes)
			require.Less(t, w.longestQueue(400*time.Millisecond), 60*time.Millisecond)
		}
		time.Sleep(time.Second)
		for _, n := range w.nodes[:len(w.nodes)-1] {
			require.True(t, sameChunks(n.has(secondStream), w.published[secondStream]))
		}
	})
}

func TestParcelsThatAVoteMayWaitForArePassedOnAtOnce(t *testing.T) {
	const wholeBurst = 200 * time.Millisecond
	tightLinks(t, 2*time.Second, func(t *testing.T, w *network) {
		w.publishNext(firstStream, tightChunkBytes)
		require.Greater(t, w.longestQueue(30*time.Millisecond), wholeBurst, "of the block after the tip")
	})
	tightLinks(t, 2*time.Second, func(t *testing.T, w *network) {
		w.publishNext(secondStream, tightChunkBytes)
		time.Sleep(30 * time.Millisecond)
		w.follow(firstTurn, 1)
		require.Greater(t, w.longestQueue(2*time.Millisecond), wholeBurst, "once their parent is signed")
	})
	tightLinks(t, 250*time.Millisecond, func(t *testing.T, w *network) {
		w.publishNext(secondStream, tightChunkBytes)
		require.Greater(t, w.longestQueue(30*time.Millisecond), wholeBurst, "of quick blocks")
	})
}
