package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestOnlyAGatewayWithNoHistoryGivesFinalBlocksAGrace(t *testing.T) {
	genesis := &ledger.Genesis{Base: ledger.BaseGenesis{IntervalMillis: 600_000}}
	require.Equal(t, 10*time.Minute, (&Config{Role: Gateway, Genesis: genesis}).finalGrace())
	require.Zero(t, (&Config{Role: Gateway, Genesis: genesis, KeepBodies: true}).finalGrace())
	require.Zero(t, (&Config{Role: Signer, Genesis: genesis}).finalGrace())
}
