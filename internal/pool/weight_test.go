package pool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/ledger"
)

// weighing returns a sender's transfers, padded to a weight. No rules have such transfers, so they cannot cross a link.
func weighing(weight, from int, firstNonce, count uint64) (transfers []ledger.Transfer) {
	for i := range count {
		transfers = append(transfers, append(unsigned(key(from), key(7), 1, firstNonce+i, 0), make([]byte, (weight-1)*ledger.WeightBytes)...))
	}
	return transfers
}

func (o *Outbox) addAs(client uint64, transfers []ledger.Transfer) {
	o.add(transfers, slices.Repeat([]Client{{ID: client}}, len(transfers)))
}

func TestHeavyTransfersGetNoMoreOfThePromiseThanLightOnes(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		o := NewOutbox(r.config(ledger.Key{'g'}, 0))
		r.promise(0)
		o.addAs(1, weighing(3, 0, 0, 100))
		o.addAs(2, weighing(1, 1, 0, 100))
		r.promise(60)
		r.pass(time.Second)
		o.review()
		checkOutbox(r, o)
		require.Equal(r, 400, o.Len())
		require.EqualValues(r, 10, o.pending.senders.get(key(0)).owedEnd)
		require.EqualValues(r, 30, o.pending.senders.get(key(1)).owedEnd)
	})
}

func TestHeavyTransfersFillABlockAndAWindowByTheirWeight(t *testing.T) {
	s := newStage(t, 0)
	s.add(weighing(4, 0, 0, 1000)...)
	require.Equal(t, weighing(4, 0, 0, 25), take(s.pool, s.Draft(), 100))
	f := s.outbox.forwarders[0]
	require.Len(t, f.nextBatch(moment{}, budget.Gateway{}).transfers, maxBatchTransfers/4)
	require.Equal(t, maxBatchTransfers, f.inFlight)
}

func TestAHeavyTransferEvictsAsMuchAsItWeighs(t *testing.T) {
	withRig(t, options{pool: 60}, func(r *rig) {
		r.pool.add(ledger.Key{'g'}, false, weighing(1, 0, 1, 100))
		r.pool.add(ledger.Key{'g'}, false, weighing(3, 1, 1, 100))
		require.Equal(r, 30, r.pool.Len())
		checkPendingSet(r, r.pool.pending)
	})
}
