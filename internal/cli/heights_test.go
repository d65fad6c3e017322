package cli

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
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

func TestTheStatusCommandShowsNoFinalHeightOfAGatewayThatHasLostItsBaseNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := clienttest.New(nil)
		gateway := network.Gateway(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) bool {
			clienttest.Reply(w, api.Status{ChainID: network.Genesis.ChainID().String(), BaseLags: true})
			return true
		})
		c, err := client.New(client.Config{Genesis: network.Genesis, HTTP: network.HTTP(), Gateways: []string{gateway.URL}})
		require.NoError(t, err)
		var printed strings.Builder
		cmd := new(cobra.Command)
		cmd.SetOut(&printed)
		require.ErrorContains(t, showNetwork(t.Context(), cmd, c, false), "behind the base chain")
		require.Empty(t, printed.String())
	})
}
