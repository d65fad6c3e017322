package pool

import (
	"slices"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

const unlisted = listed // the first such peer

func (r *rig) limitBlocks(transfers int) {
	r.settings.Load().MaxBlockBytes = uint64(transfers * ledger.MinTransferBytes)
}

// fill takes from the pool as a builder does, up to the block's limit.
func (r *rig) fill(d Draft, taken []ledger.Transfer) []ledger.Transfer {
	return append(taken, r.pool.Take(d, ample, int(r.settings.Load().MaxBlockBytes)-ledger.TransferBytes(taken))...)
}

func TestListedGatewaysAreServedFirstAndInTurn(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.inject(unlisted, pay(0, 0), pay(1, 0))
		r.inject(0, pay(2, 0), pay(3, 0), pay(4, 0))
		r.inject(1, pay(5, 0))
		require.Equal(r, []ledger.Transfer{pay(2, 0), pay(5, 0), pay(3, 0), pay(4, 0), pay(0, 0), pay(1, 0)}, r.block())
	})
}

func TestWhoeverComesFirstLeavesRoomInTheBlockForAListedGateway(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.limitBlocks(80)
		r.inject(unlisted, payments(0, 0, 100)...)
		d := r.Draft()
		taken := r.fill(d, nil)
		require.Len(r, taken, 20)
		r.inject(0, payments(1, 0, 100)...)
		taken = r.fill(d, taken)
		require.Len(r, taken, 70)
		r.inject(1, payments(2, 0, 10)...)
		require.Equal(r, payments(2, 0, 10), r.fill(d, taken)[70:])
	})
}

func TestWhoeverComesFirstLeavesRoomInThePoolForAListedGateway(t *testing.T) {
	withRig(t, options{pool: 80}, func(r *rig) {
		r.inject(unlisted, payments(0, 0, 100)...)
		require.Equal(r, 20, r.pool.Len())
		r.inject(0, payments(1, 0, 100)...)
		r.inject(1, payments(2, 0, 10)...)
		require.Subset(r, r.block(), payments(2, 0, 10))
	})
}

func TestANonMembersJunkEvictsOnlyNonMembersJunk(t *testing.T) {
	withRig(t, options{pool: 80}, func(r *rig) {
		r.inject(0, pay(0, 1))
		r.inject(unlisted, payments(funded, 0, 200)...)
		r.inject(unlisted+1, pay(1, 0))
		r.inject(0, pay(0, 0))
		require.ElementsMatch(r, []ledger.Transfer{pay(0, 0), pay(0, 1), pay(1, 0)}, r.block())
	})
}

// A listed gateway blames the producer for what waits, so a sender must have no way to make it wait.
func TestSendingElsewhereFirstCannotHoldBackAListedGatewaysTransfer(t *testing.T) {
	replacements := func(amount uint64) (all []ledger.Transfer) {
		for i := range uint64(maxReplacements) {
			all = append(all, sign(1, ledger.Payment{Amount: amount + i}))
		}
		return all
	}
	for name, first := range map[string][]ledger.Transfer{"the same": {pay(1, 0)}, "rivals": replacements(2), "unfunded replacements": replacements(balance + 1)} {
		withRig(t, options{}, func(r *rig) {
			r.blockSize = 1
			r.inject(unlisted, append(payments(0, 0, 10), first...)...)
			r.submit(0, pay(1, 0))
			require.Equal(r, key(1), r.block()[0].From(), name)
		})
	}
}

func TestReplacementsAtOneListedGatewayCannotHoldBackAnothersTransfer(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		for i := range uint64(maxReplacements) {
			r.submit(0, sign(0, ledger.Payment{Nonce: 1, Amount: balance - i}))
		}
		r.settle()
		first := sign(0, ledger.Payment{Amount: 100})
		r.submit(1, first, pay(0, 1))
		require.Equal(r, []ledger.Transfer{first, pay(0, 1)}, r.block())
	})
}

func TestReplacementsThatCannotBeKeptAreNotChecked(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		for amount := range uint64(3 * maxReplacements) {
			r.inject(unlisted, sign(funded, ledger.Payment{Amount: 1 + amount}))
		}
		var checked dto.Metric
		require.NoError(r, r.pool.metrics.checked.Write(&checked))
		require.EqualValues(r, maxReplacements, checked.GetCounter().GetValue())
	})
}

func TestABusySendersOldTransfersDoNotWaitForAWholeBacklog(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		old := payments(0, 0, 100)
		r.inject(0, old...)
		for from := 1; from < funded; from++ {
			r.inject(0, payments(from, 0, 200)...)
		}
		r.blockSize = 2 * len(old)
		block := r.block()
		require.Subset(r, block, old)
		require.Contains(r, block, pay(funded-1, 0))
	})
}

func (r *rig) submitAs(client uint64, transfers ...ledger.Transfer) []error {
	return r.gateways[0].SubmitFrom(r.Context(), transfers, slices.Repeat([]Client{{ID: client}}, len(transfers)))
}

func TestAClientThatFillsAnOutboxShutsOutOnlyItself(t *testing.T) {
	withRig(t, options{outbox: 80}, func(r *rig) {
		require.ErrorIs(r, r.submitAs(1, payments(0, 0, 100)...)[70], ErrOverloaded)
		require.NoError(r, r.submitAs(2, pay(1, 0))[0])
	})
}

func TestAClientsQueuedTransfersMakeWayAtOnceForASmallerClients(t *testing.T) {
	withRig(t, options{outbox: 80}, func(r *rig) {
		require.NoError(r, r.submitAs(2, pay(1, 1))[0])
		require.ErrorIs(r, r.submitAs(1, payments(0, 1, 100)...)[99], ErrOverloaded)
		require.NoError(r, r.submitAs(2, pay(1, 2))[0])
		_, kept := r.pending(0, pay(1, 1))
		require.True(r, kept)
		checkPendingSet(r, r.gateways[0].pending)
	})
}

// Replacements that come after a block's seal, and expire with that block, can never execute.
func TestExpiringReplacementsCannotMakeAListedGatewayComplain(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		for i := range uint64(maxReplacements) {
			r.submit(1, sign(0, ledger.Payment{Amount: 1 + i, ValidUntil: 1}))
		}
		r.settle()
		lasting := sign(0, ledger.Payment{Amount: 100})
		r.submit(0, lasting)
		r.settle()
		r.blockOf()
		require.Equal(r, []ledger.Transfer{lasting}, r.block())
	})
}

func TestAListedGatewayThatIsABlockAheadCanRenewItsExpiredReplacements(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		for i := range uint64(maxReplacements) {
			r.inject(0, sign(0, ledger.Payment{Amount: 1 + i, ValidUntil: 1}))
		}
		lasting := sign(0, ledger.Payment{Amount: 100})
		r.inject(0, lasting)
		r.blockOf()
		require.Equal(r, []ledger.Transfer{lasting}, r.block())
	})
}

func TestAListedGatewaysReplacementsAreBounded(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		for amount := range uint64(2 * maxListedReplacements) {
			r.inject(0, sign(0, ledger.Payment{Amount: 1 + amount}))
		}
		require.Equal(r, maxListedReplacements, r.pool.Len())
	})
}
