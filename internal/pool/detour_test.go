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
