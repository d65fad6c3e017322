package pool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// setPrices signs an empty switch block.
func (r *rig) setPrices(fee, reserve uint64) {
	next := *r.settings.Load()
	next.MinFee, next.Reserve = fee, reserve
	r.settings.Store(&next)
	r.blockOf()
}

func (r *rig) waitOf(t ledger.Transfer) Wait {
	pending, held := r.pending(0, t)
	require.True(r, held)
	return pending.Wait
}

func paying(from int, p ledger.Payment) ledger.Transfer {
	return p.Sign(genesis.ChainID(), devKeys[from])
}

func TestTheReserveIsRequiredOfBothEnds(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.setPrices(0, 10)
		fresh := ledger.IdleAccount(1)
		require.ErrorIs(r, r.refusal(paying(0, ledger.Payment{To: fresh, Amount: 9})), ErrOpensBelowReserve)
		require.ErrorIs(r, r.refusal(paying(0, ledger.Payment{To: fresh, Amount: balance - 9})), ErrSpendsReserve)
		r.submit(0, paying(0, ledger.Payment{To: fresh, Amount: balance - 11}))
		require.ErrorIs(r, r.refusal(paying(0, ledger.Payment{To: key(1), Amount: 2, Nonce: 1})), ErrSpendsReserve)
		require.Len(r, r.block(), 1)
		r.submit(0, paying(0, ledger.Payment{To: fresh, Amount: 1, Nonce: 1}))
		require.Len(r, r.block(), 1)
	})
}

func TestAPendingTransferOutlastsARiseInPriceAndBlamesNobody(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		fresh := ledger.IdleAccount(1)
		cheap, dust := paying(0, ledger.Payment{To: key(2), Amount: 1, Fee: leastFee}), paying(1, ledger.Payment{To: fresh, Amount: 1, Fee: 5})
		r.submit(0, cheap, dust)
		r.setPrices(5, 10)
		for range 10 {
			require.Empty(r, r.block())
		}
		require.Zero(r, r.overdue())
		require.Equal(r, []Wait{WaitFee, WaitReserve}, []Wait{r.waitOf(cheap), r.waitOf(dust)})

		r.blockOf(paying(2, ledger.Payment{To: fresh, Amount: 10, Fee: 5}))
		require.Equal(r, WaitBlock, r.waitOf(dust))
		r.setPrices(0, 10)
		require.Equal(r, WaitBlock, r.waitOf(cheap))
		require.ElementsMatch(r, []ledger.Transfer{cheap, dust}, r.block())
	})
}

func TestAnUnderpricedTransferCanAlwaysBeReplaced(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		var last ledger.Transfer
		for fee := range uint64(2 * maxReplacements) {
			r.setPrices(fee, 0)
			last = paying(0, ledger.Payment{To: key(1), Amount: 1, Fee: fee})
			r.submit(0, last)
			r.settle()
		}
		require.Equal(r, []ledger.Transfer{last}, r.block())
	})
}

// Anybody can time a payment so, and would otherwise get the producer blamed for it.
func TestAProducerKeepsWhatAGatewayOneBlockAheadHasFoundExecutable(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.setPrices(5, 10)
		fresh := ledger.IdleAccount(1)
		small, cheap := paying(0, ledger.Payment{To: fresh, Amount: 1, Fee: 5}), paying(1, ledger.Payment{To: key(2), Amount: 1})
		r.inject(0, small, cheap)
		require.Empty(r, r.block())
		r.blockOf(paying(2, ledger.Payment{To: fresh, Amount: 10, Fee: 5}))
		require.Equal(r, []ledger.Transfer{small}, r.block())
		r.setPrices(0, 10)
		require.Equal(r, []ledger.Transfer{cheap}, r.block())
		require.Empty(r, r.pool.pending.awaitingReceiver)
	})
}
