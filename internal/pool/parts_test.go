package pool

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/ledger"
)

// payout has three parts of one row, and claims the present state.
func (l testLedger) payout(t require.TestingT, from int, amount uint64) []ledger.Transfer {
	account, height := l.Account(key(from))
	var rows [][]ledger.Row
	for i := range 3 {
		rows = append(rows, []ledger.Row{{To: key(1 - from), Amount: amount, Ref: ledger.NamedRef(key(from), fmt.Sprint(height, i))}})
	}
	payout, err := ledger.NewPayout(genesis.ChainID(), key(from), ledger.Policy{}, ledger.Payment{Fee: leastFee, Nonce: account.Nonce, Since: max(height, 1)}, rows)
	require.NoError(t, err)
	require.NoError(t, payout.Sign(devKeys[from]))
	parts, err := payout.Finish()
	require.NoError(t, err)
	return parts
}

func TestThePartsOfAPayoutWaitForItsLeadHoweverOldTheirClaim(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.shrinkWindow(2)
		parts := r.payout(r, 0, 1)
		r.submit(0, parts[1])
		for i := range 4 {
			r.blockOf(r.order(2, i))
		}
		require.Empty(r, r.block())
		r.pass(time.Minute)
		require.Equal(r, WaitClaim, r.waitOf(parts[1]))
		require.Zero(r, r.overdue(), "nobody answers for it yet")

		r.submit(1, parts[0])
		require.Equal(r, parts[:1], r.block())
		r.submit(1, parts[2])
		require.ElementsMatch(r, parts[1:], r.block())
		r.requireNothingWaits()
	})
}

func TestAPartLapsesWhenItsLeadLeavesTheWindowOrCanNeverCome(t *testing.T) {
	withRefs(t, options{}, func(r *rig) {
		r.shrinkWindow(2)
		begun, overtaken := r.payout(r, 0, 1), r.payout(r, 0, 2)
		r.submit(0, begun[1], overtaken[1])
		r.settle()
		r.blockOf(begun[0])
		require.True(r, r.isRejected(overtaken[1]))
		require.ErrorIs(r, r.refusal(overtaken[2]), ErrLapsed)
		r.blockOf()
		require.Equal(r, WaitBlock, r.waitOf(begun[1]))
		r.blockOf()
		require.True(r, r.isRejected(begun[1]))
		require.ErrorIs(r, r.refusal(begun[2]), ErrLapsed)
		r.requireNothingWaits()
	})
}

func TestAnHonestProducerNeverLeavesAPartWithItsClockRunning(t *testing.T) {
	checkClocks(t, func(b *bench, t *rapid.T) ledger.Transfer {
		switch form := rapid.IntRange(0, 7).Draw(t, "form"); {
		case form == 0:
			return b.drawTransfer(t)
		case form == 1 || b.parts == nil:
			b.parts = append(b.parts, b.payout(t, rapid.IntRange(0, 1).Draw(t, "from"), rapid.SampledFrom([]uint64{1, balance / 3}).Draw(t, "amount"))...)
			return b.parts[len(b.parts)-3]
		}
		return b.parts[len(b.parts)-1-rapid.IntRange(0, len(b.parts)-1).Draw(t, "age")]
	})
}
