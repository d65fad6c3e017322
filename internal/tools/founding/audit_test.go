package founding_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// requireAuditable audits a running network as the guide says. The audit must also refuse a wrong CSV, and catch
// signers who all certify a wrong state, which nothing but a replay can show.
func requireAuditable(t *testing.T, n *network, gateway *machine) {
	auditor, audit := n.founder, step(t, "Audit the network.")
	auditor.vars["GATEWAY_URL"], auditor.vars["BASE_URL"] = "http://"+gateway.vars["API"], "http://"+n.base.vars["API"]
	require.Regexp(t, `(?s)replay +\d+ +ok\n +control +\d+ +ok\n +supply +\d+ +ok\n +balance +\d+ +ok`, auditor.run(audit))

	rows := strings.Replace(contents(t, auditor.path("balances.csv")), ",7\n", ",8\n", 1)
	require.NoError(t, os.WriteFile(auditor.path("wrong.csv"), []byte(rows), 0o644))
	said, err := auditor.try(strings.Replace(audit, "balances.csv", "wrong.csv", 1))
	require.Error(t, err)
	require.Contains(t, said, "that the genesis was made from")

	auditor.vars["GATEWAY_URL"] = n.withWrongState(t, gateway)
	require.Contains(t, auditor.run(`quillway audit --gateways "$GATEWAY_URL"`), "give the opening balances")
	said, err = auditor.try(audit)
	require.Error(t, err)
	require.Contains(t, said, "but replaying it gives")
}

// withWrongState returns the URL of a gateway whose chain ends in a block with a wrong state root and a true certificate.
func (n *network) withWrongState(t *testing.T, gateway *machine) string {
	get := func(path string, reply any) {
		_, body := gateway.get("API", path)
		require.NoError(t, json.Unmarshal([]byte(body), reply))
	}
	var status api.Status
	var block api.Block
	var head ledger.Signed
	get("/v1/status", &status)
	path := fmt.Sprintf("/v1/blocks/%d", status.Height)
	get(path+"?transfers=true", &block)
	raw, err := hex.DecodeString(block.Signed)
	require.NoError(t, err)
	require.NoError(t, codec.Decode(raw, &head))

	genesis, err := service.LoadGenesis(gateway.file("genesis.json"))
	require.NoError(t, err)
	var signers ledgertest.Signers
	for _, signer := range n.signers {
		keys, err := service.LoadKeys(service.Signer, signer.file("node.key"))
		require.NoError(t, err)
		signers.Secrets = append(signers.Secrets, keys.Vote)
	}
	head.StateRoot[0]++
	head = signers.Sign(genesis.ChainID(), head.Head)
	status.Hash, block.Hash = head.Hash().String(), head.Hash().String()
	block.Header, block.Signed = hex.EncodeToString(codec.Encode(&head.Header)), hex.EncodeToString(codec.Encode(&head))
	block.Certificate.Signers, block.Certificate.Signature = head.Certificate.Signers.Indexes(), hex.EncodeToString(head.Certificate.Signature[:])

	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gateway.vars["API"]}))
	mux.Handle("/v1/accounts/", http.NotFoundHandler()) // which would be from later blocks
	for path, reply := range map[string]any{"/v1/status": status, path: block} {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(reply) })
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}
