package wallets_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// afterManyChanges runs a test on a network whose changes of signers come to over 32 MiB in hex.
func afterManyChanges(t *testing.T, test func(context.Context, *testing.T, client.Config)) {
	signers := ledgertest.NewSigners(0, append([]uint64{1000, 1000, 1000, 1000}, slices.Repeat([]uint64{1}, 196)...)...)
	signers.Voters = []int{0, 1, 2}
	for i := range signers.Set.Signers {
		signers.Set.Signers[i].Address = fmt.Sprintf("%sexample:%d", strings.Repeat("a.", 55), 1+i)
	}
	synctest.Test(t, func(t *testing.T) {
		network := clienttest.New(signers)
		for range 280 {
			network.SetSigners(signers)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond) // of simulated time, so one or two tries
		defer cancel()
		test(ctx, t, client.Config{Genesis: network.Genesis, HTTP: network.HTTP(), Gateways: []string{network.Gateway(nil).URL}})
	})
}

func TestOperatorsCanListHundredsOfChangesOfSignersAndShipThem(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds")
	}
	afterManyChanges(t, func(ctx context.Context, t *testing.T, config client.Config) {
		operator, err := client.New(config)
		require.NoError(t, err)
		switches, err := operator.NewestSwitches(ctx)
		require.NoError(t, err)
		require.Len(t, switches, 280)

		config.TrustedSigners = operator.Verifier().Knowledge()
		wallet, err := client.New(config)
		require.NoError(t, err)
		_, err = wallet.Settings(ctx)
		require.NoError(t, err)
	})
}

func TestAClientThatKnowsOnlyTheGenesisCanFollowHundredsOfChangesOfSigners(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds")
	}
	afterManyChanges(t, func(ctx context.Context, t *testing.T, config client.Config) {
		wallet, err := client.New(config)
		require.NoError(t, err)
		_, err = wallet.Settings(ctx)
		require.NoError(t, err)
	})
}
