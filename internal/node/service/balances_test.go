package service

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

func TestAGatewayWarnsUntilItHasTheOpeningBalances(t *testing.T) {
	disk := vfs.NewMem()
	s := &service{config: &Config{Role: Gateway, Balances: "balances.bin"}, env: Env{FS: disk}, genesis: new(ledger.Genesis)}
	require.Contains(t, s.shortages()["balances"], "has no balances.bin")
	require.NoError(t, durable.WriteFile(disk, "balances.bin", []byte{1}))
	require.NotContains(t, s.shortages(), "balances")
}
