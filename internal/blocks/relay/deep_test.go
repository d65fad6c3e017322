package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func (n *node) routed(chunk []byte, tree deepTree) []byte {
	m := routed{tree: tree, chunk: chunk}
	m.signature = ledger.Sign(n.private, m.message(ledger.Hash{}))
	return codec.Encode(&m)
}

func TestABusyProducerReachesEveryoneWithFiveCopies(t *testing.T) {
	for _, c := range []struct {
		signers int
		bad     float64
	}{{8, 0}, {40, 0}, {40, 0.3}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			scene(t, c.signers, func(t *testing.T, w *network) {
				const chunks, chunkBytes = 100, 48 << 10
				w.spoil(1, c.bad, dead, forging)
				w.producer.busy(2 * busyBytes)
				w.requireHonestHave(t, firstStream, w.publish(firstStream, chunks, chunkBytes, 2*time.Millisecond))
				require.LessOrEqual(t, w.producer.sentBytes, 5*chunks*chunkBytes)
			})
		})
	}
}

func TestNoBurstTakesAStreamIntoTheDeepTreeUnlessThePromisesNeedIt(t *testing.T) {
	for promised, deep := range map[int]bool{25_000: false, 50_000: true} {
		r := &Relay{config: Config{PromisedBytes: func() int { return promised * ledger.MaxTransferBytes }}}
		require.Equal(t, deep, r.needsDeep(firstStream), promised)
		r.streams = map[uint64]*stream{firstStream.Height: {payloadBytes: shallowBytes + 1}}
		require.True(t, r.needsDeep(firstStream), "relays pass no more on in the shallow tree")
	}
}

func TestAProducerIsBusyOnlyWellAboveThePeakAndNotForLong(t *testing.T) {
	var p pace
	now := time.Now()
	busyPeriods := func(transfersPerSecond, periods int) (busy int) {
		for range periods {
			now = now.Add(50 * time.Millisecond)
			if p.add(transfersPerSecond/20*ledger.MinTransferBytes, now) {
				busy++
			}
		}
		return busy
	}
	require.Zero(t, busyPeriods(5000, 1000))
	require.False(t, p.add(4*5000*ledger.MinTransferBytes, now), "the backlog of a hand-off")
	require.Equal(t, 1000, busyPeriods(200_000, 1000))
	require.Less(t, busyPeriods(5000, 1000), 40)
}

func TestOnlyTheProducersTreeForThatChunkIsFollowedAndOnlyOnce(t *testing.T) {
	scene(t, 7, func(t *testing.T, w *network) {
		relay, chunk := w.nodes[0], w.producer.signed(firstStream, 0, "chunk", nil)
		tree := deepTree{{0, Route{Followers: []ledger.Key{w.nodes[8].key}}}}
		var moved routed
		require.NoError(t, codec.Decode(w.producer.routed(w.producer.signed(firstStream, 1, "chunk", nil), tree), &moved))
		moved.chunk = chunk
		relay.Receive(w.nodes[1].key, w.nodes[1].routed(chunk, tree))
		relay.Receive(w.nodes[2].key, codec.Encode(&moved))
		require.Zero(t, relay.sentBytes)

		relay.Receive(w.nodes[3].key, w.producer.routed(chunk, tree))
		relay.Receive(w.nodes[4].key, w.producer.routed(chunk, tree))
		require.Equal(t, len(chunk), relay.sentBytes)
	})
}

func TestADeepTreeReachesEveryoneWhateverTheRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		signers, followers := rapid.IntRange(minDeepSigners, 300).Draw(t, "signers"), rapid.IntRange(0, maxFollowers).Draw(t, "followers")
		listeners := drawListeners(t, signers, followers)

		tree := planDeep(listeners, signers, rapid.IntRange(0, 1000).Draw(t, "rotation"))
		require.LessOrEqual(t, len(tree), maxBranches)
		for _, l := range listeners {
			parents := func(branches deepTree) (count int) {
				for _, b := range branches {
					if l.signer != follower && b.route.Signers.Has(l.signer) || slices.Contains(b.route.Followers, l.key) {
						count++
					}
				}
				return count
			}
			switch {
			case tree[:deepRoots].route(l.signer) != nil:
				require.Zero(t, parents(tree))
			case tree.route(l.signer) != nil:
				require.Equal(t, []int{2, 2}, []int{parents(tree[:deepRoots]), parents(tree)})
			default:
				require.Equal(t, 1, parents(tree))
			}
		}
	})
}
