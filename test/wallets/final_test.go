package wallets_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// An emptyBase is a base node that has none of the recent blocks, or that fails with err.
type emptyBase struct{ err error }

func (b emptyBase) Holds(context.Context, ledger.Hash) (bool, error) { return false, b.err }

// restartedAfterFinal has a client prove a transfer final, and starts it again with its cache and another base node.
// It returns a transfer from an earlier block.
func restartedAfterFinal(t *testing.T, base emptyBase) (*rig, *client.Client, ledger.Transfer) {
	r := newRig(t, devnettest.Start(t, priced(devnet.Options{BaseInterval: time.Second})))
	config := r.honest.Config()
	config.SignerCache = client.SignerFile(filepath.Join(t.TempDir(), "signers"))
	wallet := must(client.New(config)).NewWallet(ledger.DevKey(0), nil)
	older := must(wallet.Send(r.ctx, client.Payment{To: dev(1), Amount: 1}, plainly))
	paid := must(wallet.Send(r.ctx, client.Payment{To: dev(1), Amount: 1}, client.Options{Wait: client.Final}))
	require.Equal(t, client.Final, paid.Status)
	config.Base = base
	return r, must(client.New(config)), older.Transfer
}

func TestABaseNodeOnAnOldDiskTakesNoFinalBackFromARestartedClient(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a devnet")
	}
	t.Parallel()
	r, restarted, transfer := restartedAfterFinal(t, emptyBase{})
	outcome, err := restarted.Check(r.ctx, transfer)
	require.NoError(t, err)
	require.Equal(t, client.Final, outcome.Status)
}

func TestATransferThatIsSentAgainWhileTheBaseNodeIsDownIsStillFinal(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a devnet")
	}
	t.Parallel()
	r, restarted, transfer := restartedAfterFinal(t, emptyBase{errors.New("the base node is down")})
	status := r.submit(restarted, transfer).Status
	require.Equal(t, client.Final, status, "final went back to %s", status)
}

func TestAFewPaymentsThatAreSentAgainKeepTheirReceipts(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a devnet")
	}
	t.Parallel()
	r := newRig(t, devnettest.Start(t, priced(devnet.Options{BaseInterval: time.Second})))
	wallet := r.honest.NewWallet(ledger.DevKey(0), r.newStore())
	payments := []client.Payment{{To: dev(1), Amount: 1, Ref: "a"}, {To: dev(1), Amount: 2, Ref: "b"}, {To: dev(1), Amount: 3, Ref: "c"}}
	must(wallet.SendAll(r.ctx, payments, client.Options{Wait: client.Final}))
	for _, o := range must(wallet.SendAll(r.ctx, payments, plainly)) {
		require.NotNil(t, o.Receipt, "a repeated payment has no receipt")
		require.EqualValues(t, o.Status, o.Receipt.Status())
	}
}
