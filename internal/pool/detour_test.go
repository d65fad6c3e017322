package pool

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestATransferReachesTheProducerByADetour(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		helper := ledger.Key{'g', 1}
		r.start(helper, func(from ledger.Key, frame []byte) { r.gateways[1].ReceiveDetoured(from, true, frame) }, func(context.Context) error { return nil })
		r.gateways[0].Direct(r.turn, ledger.Key{'x'}) // which hears nothing
		r.submit(0, pay(0, 0))
		require.Empty(r, r.block())
		r.gateways[0].Detour(helper)
		require.Equal(r, []ledger.Transfer{pay(0, 0)}, r.block())

		r.gateways[1].ReceiveDetoured(ledger.Key{'g', 0}, true, message{kind: kindBatch, transfers: []ledger.Transfer{forged(pay(1, 0))}}.encode())
		require.Equal(r, []ledger.Key{{'g', 0}}, r.shunned)
		require.Zero(r, r.gateways[1].Len())
	})
}

func TestStrangersAtOneAddressAreOneClientOfTheirDetour(t *testing.T) {
	withRig(t, options{outbox: 80}, func(r *rig) {
		bring := func(stranger ledger.Key, transfers ...ledger.Transfer) {
			r.gateways[0].ReceiveDetoured(stranger, false, message{kind: kindBatch, owed: true, transfers: transfers}.encode())
		}
		for i := range byte(100) {
			bring(ledger.Key{'a', i}, pay(0, uint64(i)))
		}
		require.Equal(r, 70, r.gateways[0].Len(), "more keys won more room")
		bring(ledger.Key{'b'}, pay(1, 0))
		require.Contains(r, r.block(), pay(1, 0))
	})
}

// sponsored has the first gateway send everything through the second, as one that is not listed does.
func (r *rig) sponsored() {
	sponsor := ledger.Key{'g', 1}
	r.start(sponsor, func(from ledger.Key, frame []byte) { r.gateways[1].ReceiveDetoured(from, false, frame) }, func(context.Context) error { return nil })
	r.gateways[0].Direct(r.turn, ledger.Key{})
	r.gateways[0].Detour(sponsor)
}

func replacements(from int, nonce, amount uint64) (transfers []ledger.Transfer) {
	for i := range uint64(maxReplacements) {
		transfers = append(transfers, sign(from, ledger.Payment{Nonce: nonce, Amount: amount + i}))
	}
	return transfers
}

func TestOneSendersReplacementsAtADetourHoldUpNoOtherSender(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.sponsored()
		r.submit(1, replacements(0, 0, 10)...)
		r.submit(0, pay(0, 0))
		r.settle()
		r.submit(0, pay(1, 0))
		require.Contains(r, r.block(), pay(1, 0))
	})
}

// Otherwise it would stay executable at its own gateway for ever, which would complain or keep changing its sponsor.
func TestReplacementsThatCannotExecuteMakeWayForOneThatCan(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		r.sponsored()
		r.submit(1, replacements(0, 1, balance/2)...)
		r.blockOf(sign(0, ledger.Payment{Amount: balance - 100}))
		r.submit(0, pay(0, 1))
		require.Equal(r, []ledger.Transfer{pay(0, 1)}, r.block())
		checkOutbox(r, r.gateways[1])
	})
}
