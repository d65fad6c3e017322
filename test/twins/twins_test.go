// Package twins_test has the Go and TypeScript wallets take turns with one store, on a network on paper.
package twins_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

const sdk = "../../sdk/typescript"

var shop = ledger.Key{7}

type rig struct {
	*testing.T
	network *clienttest.Network
	gateway string
	store   string
	reads   atomic.Int64 // of the receipts of what the account has sent
}

func newRig(t *testing.T, ruleVersion uint32) *rig {
	if testing.Short() {
		t.Skip("it compiles the TypeScript client")
	}
	if _, err := os.Stat(sdk + "/node_modules"); err != nil {
		require.Empty(t, os.Getenv("QUILLWAY_REQUIRE_TOOLS"), "run make sdk")
		t.Skip("the TypeScript client's packages are not installed")
	}
	output, err := exec.CommandContext(t.Context(), "npm", "run", "build", "--prefix", sdk).CombinedOutput()
	require.NoError(t, err, "%s", output)
	r := &rig{T: t, store: filepath.Join(t.TempDir(), "store")}
	r.serve(clienttest.NewUnder(ruleVersion, nil))
	return r
}

func (r *rig) serve(network *clienttest.Network) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("sent") {
			r.reads.Add(1)
		}
		network.ServeHTTP(w, request)
	}))
	r.Cleanup(gateway.Close)
	r.network, r.gateway = network, gateway.URL
}

func (r *rig) withStore(use func(*client.Wallet, *client.FileStore)) {
	c, err := client.New(client.Config{Gateways: []string{r.gateway}, Genesis: r.network.Genesis})
	require.NoError(r, err)
	store, err := client.OpenFileStore(r.Context(), r.store)
	require.NoError(r, err)
	use(c.NewWallet(ledger.DevKey(1), store), store)
	require.NoError(r, store.Close())
	require.NoError(r, os.Remove(r.store+".lock"))
}

// inGo returns the id of each ref's payment.
func (r *rig) inGo(refs ...string) (ids []string) {
	ctx, cancel := context.WithTimeout(r.Context(), 2*time.Minute)
	defer cancel()
	var payments []client.Payment
	for _, ref := range refs {
		payments = append(payments, client.Payment{Ref: ref, To: shop, Amount: 5})
	}
	var outcomes []client.Outcome
	r.withStore(func(wallet *client.Wallet, _ *client.FileStore) {
		var err error
		outcomes, err = wallet.SendAll(ctx, payments, client.Options{})
		require.NoError(r, err)
	})
	for _, o := range outcomes {
		require.True(r, o.Paid(), o.Reason)
		ids = append(ids, o.ID.String())
	}
	return ids
}

// inTypeScript is inGo, but that it returns the name of an error.
func (r *rig) inTypeScript(refs ...string) []string {
	genesis, err := json.Marshal(r.network.Genesis)
	require.NoError(r, err)
	file := filepath.Join(r.TempDir(), "genesis.json")
	require.NoError(r, os.WriteFile(file, genesis, 0o600))
	args := append([]string{sdk + "/dist/test/payer.js", file, r.gateway, r.store, shop.Address()}, refs...)
	output, err := exec.CommandContext(r.Context(), "node", args...).CombinedOutput()
	require.NoError(r, err, "%s", output)
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

func (r *rig) requirePayments(count uint64) {
	r.Helper()
	balance, _ := r.network.Account(shop)
	require.Equal(r, 5*count, balance)
}

func TestEachWalletGoesOnFromTheOthersBook(t *testing.T) {
	r := newRig(t, ledger.NewestRuleVersion)
	first := r.inGo("año 1")
	second := r.inTypeScript("año 1", "b")
	third := r.inGo("año 1", "b", "c")
	require.Equal(t, [][]string{first, second, third}, [][]string{third[:1], third[:2], r.inTypeScript("año 1", "b", "c")})
	require.Zero(t, r.reads.Load(), "one of them has not taken the other's lines")
	r.requirePayments(3)
}

func TestOnARefoundedNetworkOnlyAWholeBookGoesOnInTypeScript(t *testing.T) {
	r := newRig(t, ledger.NewestRuleVersion)
	r.inTypeScript("a")
	old, err := os.ReadFile(r.store + ".book")
	require.NoError(t, err)
	kept := r.inTypeScript("a", "b")
	last := r.network.Seal()
	r.inTypeScript("given up")
	r.serve(r.network.Refound(last))

	paid := r.inTypeScript("a", "b", "given up", "new")
	require.Equal(t, [][]string{kept, paid}, [][]string{paid[:2], r.inGo("a", "b", "given up", "new")})
	for _, book := range [][]byte{old, nil} {
		require.NoError(t, os.WriteFile(r.store+".book", book, 0o600))
		require.Equal(t, []string{"StoreBehindError"}, r.inTypeScript("b"))
	}
	r.requirePayments(4)
}

func TestAnOldStoreGoesOnInTypeScriptOnANetworkThatWasRefoundedWithRefs(t *testing.T) {
	r := newRig(t, ledger.RefTransfers.Since()-1)
	kept := r.inGo("a")
	last := r.network.Seal()
	r.inTypeScript("given up")
	r.serve(r.network.Refound(last))
	require.Equal(t, kept, r.inTypeScript("a", "given up", "new")[:1])
	r.requirePayments(3)
}

// The first network gives up two payments, so the store accounts for nonces that the second network uses for others.
func TestAfterTwoRefoundingsAnOldStoreDoesNotVouchForWhatTheBookLacks(t *testing.T) {
	r := newRig(t, ledger.RefTransfers.Since()-1)
	r.inGo("a")
	last := r.network.Seal()
	r.inGo("given up")
	r.inGo("given up too")
	r.serve(r.network.Refound(last))
	r.inTypeScript("a", "b")
	old, err := os.ReadFile(r.store + ".book")
	require.NoError(t, err)
	r.withStore(func(_ *client.Wallet, store *client.FileStore) { // as the command line does, so the wallet knows the store for its own
		sent := r.network.Sent(ledger.KeyOf(ledger.DevKey(1)))
		require.NoError(t, store.Save([]client.Record{{Ref: "b", Transfer: sent[len(sent)-1]}}))
	})
	r.inGo("c")
	r.serve(r.network.Refound(r.network.Seal()))
	r.inTypeScript("a", "b", "c")
	r.inGo("a", "b", "c")

	for _, book := range [][]byte{nil, old} {
		for _, ref := range []string{"c", "given up"} {
			require.NoError(t, os.WriteFile(r.store+".book", book, 0o600))
			require.Contains(t, r.inTypeScript(ref)[0], "StoreBehindError", ref)
			require.NoError(t, os.WriteFile(r.store+".book", book, 0o600))
			r.withStore(func(wallet *client.Wallet, _ *client.FileStore) {
				ctx, cancel := context.WithTimeout(r.Context(), 2*time.Minute)
				defer cancel()
				outcome, err := wallet.Send(ctx, client.Payment{Ref: ref, To: shop, Amount: 5}, client.Options{})
				require.Contains(t, fmt.Sprint(err, outcome.Reason), "reconcile the store", ref)
			})
		}
	}
	r.requirePayments(3)
}
