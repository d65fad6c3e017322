package main

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

func TestAdmitReleasesNoThiefThoughItsOnlyGatewayLies(t *testing.T) {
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
		_, _, err = toAdmit(t.Context(), c, []payout.Row{{Payment: client.Payment{To: thief}}})
		return err
	}
	require.ErrorContains(t, admit(nil), "has been frozen")
	require.NoError(t, admit(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		denies := strings.HasSuffix(request.URL.Path, thief.String())
		if denies {
			clienttest.Reply(w, api.Account{Height: 2})
		}
		return denies
	}), "no proof shows that an account is unknown")
	network.Seal(ledger.Payment{Kind: ledger.Admit, To: thief, Nonce: 1}.Sign(network.Genesis.ChainID(), freezer))
	require.ErrorContains(t, admit(nil), "has been frozen", "the admission released the thief")
}
