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
		r.start(helper, r.gateways[1].ReceiveDetoured, func(context.Context) error { return nil })
		r.gateways[0].Direct(r.turn, ledger.Key{'x'}, ledger.Key{}) // which hears nothing
		r.submit(0, pay(0, 0))
		require.Empty(r, r.block())
		r.gateways[0].Detour(helper)
		require.Equal(r, []ledger.Transfer{pay(0, 0)}, r.block())

		r.gateways[1].ReceiveDetoured(ledger.Key{'g', 0}, message{kind: kindBatch, transfers: []ledger.Transfer{forged(pay(1, 0))}}.encode())
		require.Equal(r, []ledger.Key{{'g', 0}}, r.shunned)
		require.Zero(r, r.gateways[1].Len())
	})
}
