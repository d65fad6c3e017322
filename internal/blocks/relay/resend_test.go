package relay

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger/codec"
)

// askForAll asks each of these nodes, twice, for the first stream's chunks. It returns the bytes that they send for that.
func (n *node) askForAll(asked ...*node) (drawnBytes int) {
	all := ask{stream: firstStream}
	for i := range index(2 * 50) {
		all.indexes = append(all.indexes, i/2)
	}
	for _, other := range asked {
		before := other.spent()
		other.Receive(n.key, codec.Encode(&all))
		drawnBytes += other.spent() - before
	}
	return drawnBytes
}

func (w *network) cutOff(victims ...*node) {
	w.drop(func(from, to *node) bool { return slices.Contains(victims, from) != slices.Contains(victims, to) })
}

func TestANodeThatMissedAWholeStreamGetsItOnExpect(t *testing.T) {
	for _, signers := range []int{1, 7} {
		scene(t, shape{signers: signers}, func(t *testing.T, w *network) {
			late := w.nodes[0]
			w.cutOff(late)
			for range 96 {
				w.publishNext(firstStream, 100)
			}
			time.Sleep(time.Second)
			w.cutOff()
			time.Sleep(time.Second)
			require.Empty(t, late.has(firstStream))
			late.Expect(firstStream, 96)
			w.requireHonestHave(t, firstStream, inTime)
		})
	}
}

func TestANodeThatLostItsLinksMidBlockIsSentOnlyWhatItLacksBeforeTheSeal(t *testing.T) {
	const chunks, chunkBytes = 10, 100_000
	scene(t, shape{signers: 30, gateways: 2}, func(t *testing.T, w *network) {
		w.cast("greediest", time.Now())
		victim, other := w.nodes[30], w.nodes[31]
		for i := range chunks {
			if w.cutOff(); i == 3 {
				w.cutOff(victim)
			}
			w.publishNext(firstStream, chunkBytes)
			time.Sleep(200 * time.Millisecond)
		}
		w.requireHonestHave(t, firstStream, 100*time.Millisecond)
		w.locked(func() { require.Equal(t, other.receivedBytes, victim.receivedBytes) })
	})
}

func TestOwnersThatMissedTheirParcelsGetThemFromTheProducerAndPassThemOn(t *testing.T) {
	scene(t, shape{signers: 30, gateways: 2}, func(t *testing.T, w *network) {
		w.drop(func(from, to *node) bool { return from == w.producer && slices.Contains(w.nodes[:18], to) })
		w.publish(firstStream, 3, 1000)
		w.cutOff()
		time.Sleep(overdueAfter)
		require.Empty(t, w.nodes[30].has(firstStream))
		w.requireHonestHave(t, firstStream, inTime)
	})
}

func TestANewLinkIsSentTheParcelsThatItMissedAtOnceAndOnlyOnce(t *testing.T) {
	for _, producerIsLinked := range []bool{true, false} {
		scene(t, shape{signers: 4, weight: equal, gateways: 1}, func(t *testing.T, w *network) {
			w.unlinked = func(from, _ *node) bool { return from != w.producer || !producerIsLinked }
			w.drop(w.unlinked)
			w.publish(firstStream, 2, 1000)
			time.Sleep(overdueAfter * 3 / 8)
			require.Empty(t, w.nodes[1].has(firstStream))
			synctest.Wait()
			w.unlinked = nil
			w.cutOff()
			linkAll := func() (spent int) {
				for _, n := range w.nodes {
					for _, key := range n.Connected() {
						n.Up(key)
					}
					spent += n.spent()
				}
				return spent
			}
			linkAll()
			w.requireHonestHave(t, firstStream, overdueAfter*5/8)
			spent := 0
			for _, n := range w.nodes {
				spent += n.spent()
			}
			require.Equal(t, spent, linkAll())
		})
	}
}

func TestASlowLinkIsNotAskedForWhatIsOnItsWay(t *testing.T) {
	scene(t, shape{signers: 4, weight: equal}, func(t *testing.T, w *network) {
		asker, second := w.nodes[0], Stream{firstTurn, 2}
		asker.Expect(second, 1)
		for i := range uint32(10) {
			asker.Receive(w.producer.key, w.producer.signed(firstStream, i, []byte("chunk"))[0].Frame())
			time.Sleep(overdueAfter / 2)
		}
		w.locked(func() { require.Zero(t, w.producer.receivedFrames) })
		time.Sleep(2 * overdueAfter)
		w.locked(func() { require.NotZero(t, w.producer.receivedFrames, "now it has fallen silent") })
	})
}

func TestAForgerIsNotAskedWhileItsAnswersGoUnheard(t *testing.T) {
	scene(t, shape{signers: 7, gateways: 1}, func(t *testing.T, w *network) {
		asker, forger := w.nodes[7], w.nodes[5]
		forger.conduct = forging
		w.drop(func(from, to *node) bool { return to == asker && from != forger })
		w.publish(firstStream, 5, 8000)
		time.Sleep(overdueAfter - time.Millisecond)
		w.cutOff()
		before := forger.spent()
		w.requireHonestHave(t, firstStream, inTime)
		require.Equal(t, before, forger.spent())
	})
}

func TestNobodyCanHaveMoreOfTheProducerThanItsOwnParcelsOnce(t *testing.T) {
	scene(t, shape{signers: 7, gateways: 1, unlisted: 1}, func(t *testing.T, w *network) {
		w.publish(firstStream, 4, 1000)
		dealtBytes, drawnBytes := w.producer.spent(), 0
		for i, asker := range slices.Backward(w.nodes[:9]) {
			drawn := asker.askForAll(w.producer, w.producer)
			require.Equal(t, i < 7, drawn > 0, "node %d", i)
			drawnBytes += drawn
		}
		require.Equal(t, dealtBytes, drawnBytes)
	})
}

func TestAsksThatWereSavedUpDrawNoBurstFromTheProducer(t *testing.T) {
	const chunks, chunkBytes = 48, redealtBytes / 32
	scene(t, shape{signers: 4, weight: equal}, func(t *testing.T, w *network) {
		w.publish(firstStream, chunks, chunkBytes)
		parcelBytes := w.producer.spent() / chunks / 4
		require.Equal(t, 32*parcelBytes, w.nodes[0].askForAll(w.producer, w.producer))
		time.Sleep(overdueAfter)
		require.Equal(t, 16*parcelBytes, w.nodes[0].askForAll(w.producer), "the rest is only put off")
	})
}

func TestLiarsWhoAskForEverythingGetLittleAndLeaveSomeForOthers(t *testing.T) {
	scene(t, shape{signers: 200, gateways: 1, unlisted: 1}, func(t *testing.T, w *network) {
		const owner = 30
		asked, absent := w.nodes[owner], w.nodes[200]
		frame := w.producer.signed(firstStream, 0, noise(400_000, 0))[owner].Frame()
		absent.unlisted = true
		asked.Receive(w.producer.key, frame)
		absent.unlisted = false

		require.Zero(t, w.nodes[201].askForAll(asked), "a non-member")
		require.Equal(t, len(frame), w.nodes[62].askForAll(asked, asked), "asking over and over gains nothing")
		drawnBytes := 0
		for _, liar := range w.nodes[63:200] {
			drawnBytes += liar.askForAll(asked)
		}
		require.Less(t, drawnBytes, 400_000, "the lightest 30%, which are 137, draw less than a copy")
		require.Equal(t, len(frame), w.nodes[0].askForAll(asked), "the heaviest, afterwards")
		require.Equal(t, len(frame), absent.askForAll(asked), "a member that was never sent it")
	})
}
