package cli

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// askOnPaper runs a command against one gateway of a network on paper, and returns its JSON and its exit status.
func askOnPaper(t *testing.T, network *clienttest.Network, gateway http.HandlerFunc, args ...string) (report map[string]any, status int) {
	d, server := newDesk(t), httptest.NewServer(gateway)
	defer server.Close()
	d.genesis = network.Genesis
	d.writeGenesis()
	out, err := d.ask([]string{server.URL}, append(args, "--json")...)
	require.NoError(t, json.Unmarshal([]byte(out), &report), "%s %v", out, err)
	exit, isExit := errors.AsType[exitError](err)
	require.True(t, err == nil || isExit, err)
	return report, exit.status
}

func TestTheBalanceOfAnAccountThatTheGatewayDeniesIsUnknownAndNotZero(t *testing.T) {
	funded := ledger.KeyOf(ledger.DevKey(0)).Address()
	denying := func(w http.ResponseWriter, _ *http.Request) { clienttest.Reply(w, api.Account{}) }
	report, status := askOnPaper(t, clienttest.New(nil), denying, "balance", funded)
	require.Equal(t, []any{map[string]any{"address": funded, "unknown": true}, exitUndecided}, []any{report, status})
}

func TestAnAnswerThatTheSignersDoNotVouchForIsShownAsStale(t *testing.T) {
	network := clienttest.New(nil)
	network.Skew = time.Hour // so only the header says that the answer is old
	network.Seal()
	unvouched := func(w http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has(api.AllowStale) {
			clienttest.Reply(w, api.NewProblem(api.CodeBehind, "too few signers vouch for it"))
			return
		}
		w.Header().Set(api.StaleHeader, api.Stale{Height: 1, Age: time.Minute}.String())
		network.ServeHTTP(w, request)
	}
	for _, args := range [][]string{{"status"}, {"balance", ledger.KeyOf(ledger.DevKey(0)).Address(), "--allow-stale"}} {
		report, status := askOnPaper(t, network, unvouched, args...)
		require.Equal(t, exitUndecided, status, args)
		require.Contains(t, report["stale"], "age_ms")
	}
}

func TestAStaleBalanceSaysItsUnitIfTheCurrencyMayHaveBeenNamed(t *testing.T) {
	network := clienttest.New(nil)
	network.SetSettings(func(s *ledger.Settings) {
		s.RuleVersion = ledger.NewestRuleVersion
		list := s.CurrenciesOn(network.Genesis.Opening)
		list[0].Code, list[0].Decimals = "USD", 2
		s.SetCurrencies(list)
	})
	network.Seal()
	d, server := newDesk(t), httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set(api.StaleHeader, api.Stale{Height: 1, Age: time.Minute}.String())
		network.ServeHTTP(w, request)
	}))
	defer server.Close()
	d.genesis = network.Genesis
	d.writeGenesis()
	out, err := d.ask([]string{server.URL}, "balance", ledger.KeyOf(ledger.DevKey(0)).Address(), "--allow-stale")
	require.ErrorContains(t, err, "STALE")
	require.Contains(t, out, " of the smallest unit\n")
}

func TestAGatewayThatWithholdsTheDecimalsCannotPassCentsOffAsDollars(t *testing.T) {
	withheld := currencies{later: func(time.Duration) (ledger.Currencies, error) { return nil, errors.New("no answer") }}
	require.Equal(t, "1250 of the smallest unit", withheld.shown(0).format(1250))
	unnamed := currencies{later: func(time.Duration) (ledger.Currencies, error) { return ledger.Currencies{{}}, nil }}
	require.Equal(t, "1250", unnamed.shown(0).format(1250))
}
