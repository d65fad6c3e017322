package main

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestACommandThatMissedAChangeOfSignersDoesNotLowerTheSavedHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, cache := clienttest.New(nil), client.SignerFile(filepath.Join(t.TempDir(), "signers"))
		start := func() client.Config {
			config, err := rememberingHeights(client.Config{
				Genesis: network.Genesis, HTTP: network.HTTP(), Gateways: []string{network.Gateway(nil).URL}, SignerCache: cache,
			})
			require.NoError(t, err)
			return config
		}
		slow := start()
		network.Seal()
		network.SetSigners(ledgertest.NewSigners(1, 1))
		network.Seal()
		c, err := client.New(start())
		require.NoError(t, err)
		shown, err := c.Account(t.Context(), ledger.KeyOf(ledger.DevKey(0)))
		require.NoError(t, err)
		require.Equal(t, shown.Height, start().Height)

		slow.OnProof(1) // from a gateway that lags
		require.Equal(t, shown.Height, start().Height)
	})
}
