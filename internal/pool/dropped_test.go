package pool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
)

func TestQueuedTransfersThatAProducerDropsLateInItsTurnAreSentAgain(t *testing.T) {
	if knownbug.Expect(t, "they come one run at a time") {
		return
	}
	withRig(t, options{}, func(r *rig) {
		const spread = 20
		r.block()
		r.block()
		for nonce := range uint64(spread) {
			r.submit(int(nonce%2), pay(0, nonce))
		}
		r.settle()
		r.restartProducer(ample)
		paid := 0
		for range 3 * overdueBlocks {
			paid += len(r.block())
		}
		require.Positive(r, paid)
		require.Equal(r, spread, paid, "they come one run at a time")
	})
}
