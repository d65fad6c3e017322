package main

import (
	"net/http"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

// The freezer's own history would show the freeze, since its nonces prove that whole. But it grows with every admission.
func TestAdmitReleasesNoThiefThoughItsOnlyGatewayLies(t *testing.T) {
	if knownbug.Expect(t, "it would admit a thief") {
		return
	}
	network, freezer, thief := clienttest.New(nil), ledger.DevKey(0), ledger.KeyOf(ledger.DevKey(1))
	network.SetSettings(func(s *ledger.Settings) {
		s.RuleVersion = ledger.NewestRuleVersion
		list := s.CurrenciesOn(network.Genesis.Opening)
		list[0].Code, list[0].Freezer, list[0].Closed = "USD", ledger.KeyOf(freezer), true
		s.SetCurrencies(list)
	})
	network.Seal(ledger.Payment{Kind: ledger.Freeze, To: thief}.Sign(network.Genesis.ChainID(), freezer))
	admit := func(trick clienttest.Trick) error {
		c, err := client.New(client.Config{Gateways: []string{network.Gateway(trick).URL}, Genesis: network.Genesis, HTTP: network.HTTP()})
		require.NoError(t, err)
		_, err = toAdmit(t.Context(), new(cobra.Command), c, []payout.Row{{Payment: client.Payment{To: thief}}})
		return err
	}
	require.ErrorContains(t, admit(nil), "has been frozen")
	require.Error(t, admit(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		denies := strings.HasSuffix(request.URL.Path, thief.String())
		if denies {
			clienttest.Reply(w, api.Account{Height: 2})
		}
		return denies
	}), "it would admit a thief")
}
