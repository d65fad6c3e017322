package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestAWindowsStreamsAreSpreadAtOnceAndOutlastTheirTurnOnlyBriefly(t *testing.T) {
	handOff := firstTurn
	handOff.Attempt++
	for next, outlastsBy := range map[ledger.Turn]time.Duration{nextTurns.Turn: overdueAfter, handOff: overdueAfter / 2} {
		scene(t, shape{signers: 10, gateways: 1, weight: equal, blockInterval: 50 * time.Millisecond}, func(t *testing.T, w *network) {
			for height := range uint64(2*ledger.MaxWindow + 1) {
				w.publish(Stream{firstTurn, height + 1}, 1, 1000)
			}
			w.follow(next, 0)
			time.Sleep(outlastsBy + time.Millisecond)
			late := Stream{firstTurn, 1}
			w.publishNext(late, 1000)
			time.Sleep(time.Second)
			for _, n := range w.nodes[:len(w.nodes)-1] {
				for id, chunks := range w.published {
					require.True(t, sameChunks(chunks[:1], n.has(id)))
				}
				require.True(t, n.stale(CodeOf(w.signers).Stripe(late, 0, []byte{1})[0].Frame()))
			}
		})
	}
}

func TestAStreamIsQueuedOnlyIfEnoughOfItWaitsForTheTip(t *testing.T) {
	scene(t, shape{signers: 10, gateways: 1, weight: equal, blockInterval: 50 * time.Millisecond}, func(t *testing.T, w *network) {
		far, n := Stream{firstTurn, 3 * ledger.MaxWindow}, w.nodes[0]
		for owner, parcel := range CodeOf(w.signers).Stripe(far, 0, make([]byte, 1000)) {
			require.Equal(t, owner >= 7, n.Queued(far), "with the parcels of %d owners", owner)
			n.Receive(w.signers.Signers[owner].Key, parcel.Frame())
			n.Receive(w.signers.Signers[0].Key, parcel.Frame())
		}
		require.False(t, n.Queued(Stream{firstTurn, far.Height + 1}))
	})
}
