package pool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestOnlyTheVeryBytesThatAreHeldCountAsChecked(t *testing.T) {
	withRig(t, options{}, func(r *rig) {
		held, other := pay(0, 0), pay(1, 0)
		r.submit(0, held)
		r.settle()
		block := []ledger.Transfer{forged(held), held, other}
		require.Equal(r, []ledger.Transfer{forged(held), other}, r.gateways[0].Unchecked(block))
		require.Equal(r, []ledger.Transfer{forged(held), other}, r.pool.Unchecked(block))
	})
}
