package wallets_test

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

func withEmptyStore(t *testing.T) (context.Context, *clienttest.Network, *client.Wallet) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	network, store := clienttest.NewUnder(ledger.FirstRuleVersion, nil), must(client.OpenFileStore(ctx, filepath.Join(t.TempDir(), "store")))
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	c := must(client.New(client.Config{Gateways: []string{network.Gateway(nil).URL}, Genesis: network.Genesis, HTTP: network.HTTP()}))
	return ctx, network, c.NewWallet(ledger.DevKey(0), store)
}

func TestARestoredStorePaysNoRefTwiceThoughItsLostTransfersAreStillPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, network, wallet := withEmptyStore(t)
		lost := ledger.Payment{To: dev(1), Amount: 250}.Sign(network.Genesis.ChainID(), ledger.DevKey(0))
		require.NoError(t, wallet.Prepare(ctx))
		network.Seal(lost)
		_, _ = wallet.SendAll(ctx, []client.Payment{{Ref: "bread", To: dev(2), Amount: 4}, {Ref: "rent", To: dev(1), Amount: 250}}, plainly) // it may refuse
		balance, _ := network.Account(dev(1))
		require.EqualValues(t, 250, balance-clienttest.Opening, "the rent was paid twice")
	})
}

// The lost transfer waits behind a free nonce, and the new order fills that gap. Only a wallet of 72e50e95 or earlier, or one
// that shares its key, sends such a transfer.
func TestARestoredStorePaysNoSingleOrderTwiceThoughALostTransferWaitsBehindIt(t *testing.T) {
	if knownbug.Expect(t, "the rent was paid twice") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, network, wallet := withEmptyStore(t)
		network.Hold(ledger.Payment{To: dev(1), Amount: 250, Nonce: 1}.Sign(network.Genesis.ChainID(), ledger.DevKey(0)))
		_, _ = wallet.Send(ctx, client.Payment{Ref: "rent", To: dev(1), Amount: 250}, plainly) // it may refuse
		network.Seal()
		balance, _ := network.Account(dev(1))
		require.LessOrEqual(t, balance-clienttest.Opening, uint64(250), "the rent was paid twice")
	})
}
