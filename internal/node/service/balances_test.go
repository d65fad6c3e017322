package service

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
)

func TestAGatewayWarnsUntilItHasTheOpeningBalances(t *testing.T) {
	var whole bytes.Buffer
	opening, err := accounts.DevOpening(3, ledger.DevOpening{Balance: 1}, &whole)
	require.NoError(t, err)
	opening.Dev = nil // a devnet needs no file
	disk, genesis := vfs.NewMem(), &ledger.Genesis{Opening: opening}
	s := &service{config: &Config{Role: Gateway, Balances: "balances.bin"}, env: Env{FS: disk}, genesis: genesis}
	require.Contains(t, s.shortages(), "balances")
	require.NoError(t, durable.WriteFile(disk, "balances.bin", whole.Bytes()[:whole.Len()-1]))
	require.Contains(t, s.shortages(), "balances")
	require.NoError(t, durable.WriteFile(disk, "balances.bin", whole.Bytes()))
	require.NotContains(t, s.shortages(), "balances")
}
