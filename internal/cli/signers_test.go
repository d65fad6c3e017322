package cli

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// gatewayShowing starts a gateway that knows these switch blocks, and returns its URL.
func gatewayShowing(t *testing.T, genesis *ledger.Genesis, switches ...ledger.Signed) string {
	var reply api.Signers
	for _, block := range switches {
		reply.Switches = append(reply.Switches, api.Switch{Signed: hex.EncodeToString(codec.Encode(&block))})
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = reply
		if r.URL.Path == "/v1/status" {
			answer = api.Status{ChainID: genesis.ChainID().String()}
		}
		_ = json.NewEncoder(w).Encode(answer) // a client that has gone needs no answer
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestShowGivesTheNewestEpochThatAnyGatewayProves(t *testing.T) {
	founders, heirs := ledgertest.NewSigners(0, 10, 10, 10, 10), ledgertest.NewSigners(1, 10, 10, 10, 10)
	genesis := founders.Genesis()
	genesis.Opening = ledger.Opening{Accounts: 10, Supply: 1e12}
	settings := genesis.Settings
	settings.MinFee += 7
	switchSignedBy := func(signers *ledgertest.Signers) ledger.Signed {
		head := founders.Next(genesis.Tip()).Head
		head.SetSwitch(signers.Approve(genesis.ChainID(), 1, heirs.Set, &settings))
		return signers.Sign(genesis.ChainID(), head)
	}
	cutOff := gatewayShowing(t, genesis)
	liar := gatewayShowing(t, genesis, switchSignedBy(heirs))
	current := gatewayShowing(t, genesis, switchSignedBy(founders))

	genesisFile, proposalFile := filepath.Join(t.TempDir(), "genesis.json"), filepath.Join(t.TempDir(), "proposal.json")
	data, err := json.Marshal(genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(genesisFile, data, 0o600))
	overtaken, err := succession.Propose(genesis, nil, succession.Edits{Add: heirs.Set.Signers[:1]})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(proposalFile, overtaken.Bytes(), 0o600))

	for name, c := range map[string]struct {
		args, gateways []string
		want           string
	}{
		"signers":         {[]string{"signers", "show", "--allow-stale"}, []string{cutOff, liar, current}, heirs.Set.Hash().String()},
		"settings":        {[]string{"settings", "show", "--allow-stale"}, []string{cutOff, liar, current}, settings.Hash().String()},
		"a void proposal": {[]string{"signers", "show", proposalFile}, []string{cutOff, liar, current}, "another change began epoch 1"},
		"forged signers":  {[]string{"signers", "show", "--allow-stale"}, []string{cutOff, liar}, founders.Set.Hash().String()},
		"forged settings": {[]string{"settings", "show", "--allow-stale"}, []string{cutOff, liar}, genesis.Settings.Hash().String()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("XDG_CACHE_HOME", t.TempDir()) // each is a machine that has seen no switch
			t.Setenv("HOME", t.TempDir())
			var out strings.Builder
			root := newRootCommand()
			root.SetOut(&out)
			root.SetArgs(append(c.args, "--genesis", genesisFile, "--gateways", strings.Join(c.gateways, ",")))
			require.NoError(t, root.ExecuteContext(t.Context()))
			require.Contains(t, out.String(), c.want)
		})
	}
}
