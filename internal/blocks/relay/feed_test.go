package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger/codec"
)

// subscribe gives a node its feeders, and waits until one of them has heard from it.
func (n *node) subscribe(feeders ...*node) {
	n.net.locked(func() {
		n.feeders = nil
		for _, feeder := range feeders {
			n.feeders = append(n.feeders, feeder.key)
		}
	})
	time.Sleep(2 * renewalPeriod)
}

func TestUnlistedGatewaysAreFedThroughListedOnesAndEachOtherAtNoCostToSigners(t *testing.T) {
	const signers, chunks, chunkBytes = 7, 5, 100_000
	var costs [][]int
	for _, unlisted := range []int{0, maxSubscribers * (1 + maxSubscribers)} {
		scene(t, shape{signers: signers, gateways: 1, unlisted: unlisted}, func(t *testing.T, w *network) {
			gateways := w.nodes[signers : signers+1+unlisted]
			for i, n := range gateways[1:] {
				n.subscribe(gateways[i/maxSubscribers])
			}
			w.publish(firstStream, chunks, chunkBytes)
			w.requireHonestHave(t, firstStream, 500*time.Millisecond)
			time.Sleep(never)
			for _, n := range gateways {
				require.Less(t, n.spent(), 8*chunks*chunkBytes)
			}
			costs = append(costs, []int{w.producer.spent(), w.nodes[0].spent()})
		})
	}
	require.Equal(t, costs[0], costs[1])
}

func TestASubscriberLeavesAFeederThatFailsItAndStillHasTheBlockInTime(t *testing.T) {
	for _, conduct := range []conduct{dead, forging} {
		scene(t, shape{signers: 4, gateways: 2, unlisted: 1}, func(t *testing.T, w *network) {
			subscriber := w.nodes[6]
			subscriber.subscribe(w.nodes[4])
			subscriber.subscribe(w.nodes[4:6]...)
			w.nodes[4].conduct = conduct
			w.publish(firstStream, 3, 1000)
			w.requireHonestHave(t, firstStream, inTime)
			w.publish(Stream{firstTurn, 2}, 3, 1000)
			w.requireHonestHave(t, Stream{firstTurn, 2}, 350*time.Millisecond)
		})
	}
}

// Where round trips are short, a block is signed and fetched whole before any chunk is overdue.
func TestASubscriberLeavesAFeederWhoseBlockItHadToFetch(t *testing.T) {
	scene(t, shape{signers: 4, gateways: 2, unlisted: 1}, func(t *testing.T, w *network) {
		subscriber := w.nodes[6]
		subscriber.subscribe(w.nodes[4])
		subscriber.subscribe(w.nodes[4:6]...)
		w.nodes[4].conduct = dead
		subscriber.Expect(firstStream, 1)
		w.follow(firstTurn, 1)
		time.Sleep(never)
		w.publish(Stream{firstTurn, 2}, 3, 1000)
		w.requireHonestHave(t, Stream{firstTurn, 2}, 350*time.Millisecond)
	})
}

func TestOnlyAFeederIsHeardAndOnlyForWhatTheProducerSigned(t *testing.T) {
	scene(t, shape{signers: 4, gateways: 1, unlisted: 1}, func(t *testing.T, w *network) {
		feeder, subscriber, chunk := w.nodes[4], w.nodes[5], []byte("chunk")
		subscriber.subscribe(feeder)
		feeder.conduct = forging
		subscriber.Receive(w.producer.key, codec.Encode(&wholeChunk{w.producer.signed(firstStream, 0, chunk)[0].Head, chunk}))
		subscriber.Receive(feeder.key, codec.Encode(&wholeChunk{feeder.signed(firstStream, 0, chunk)[0].Head, chunk}))
		require.Equal(t, []int{0}, w.firstChunks())
	})
}

func TestOnlySoManyStrangersAreFedAndTheyKeepNoNamedPeerOut(t *testing.T) {
	const crowd, chunkBytes = 3 * maxSubscribers, 100_000
	scene(t, shape{signers: 4, gateways: 1, unlisted: crowd}, func(t *testing.T, w *network) {
		feeder, strangers, named := w.nodes[4], w.nodes[5:4+crowd], w.nodes[4+crowd]
		w.locked(func() { feeder.named = append(feeder.named, named.key) })
		for _, n := range w.nodes[5 : 5+crowd] {
			n.subscribe(feeder)
		}
		w.publish(firstStream, 1, chunkBytes)
		time.Sleep(never)
		require.Len(t, named.has(firstStream), 1)
		require.Equal(t, maxSubscribers, feeder.spent()/chunkBytes)

		for _, n := range strangers[:len(strangers)-3] {
			n.subscribe() // and its place passes to another, which asks for the chunk
		}
		time.Sleep(never)
		require.Equal(t, maxFedCopies, feeder.spent()/chunkBytes)
	})
}

func TestSignersAndProducersFeedNobody(t *testing.T) {
	scene(t, shape{signers: 4, unlisted: 1}, func(t *testing.T, w *network) {
		w.nodes[4].subscribe(w.nodes[0], w.producer)
		w.publish(firstStream, 1, 1000)
		time.Sleep(never)
		w.locked(func() { require.Zero(t, w.nodes[4].receivedFrames) })
	})
}
