// Package wallets_test runs the Go client against devnets. It is apart from package client, so that a wallet's
// `go mod tidy` does not fetch all that a node needs.
package wallets_test

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/ledger"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// A rig is one test's use of a devnet.
type rig struct {
	*testing.T
	*devnet.Devnet
	ctx      context.Context
	gateways []string
	honest   *client.Client
}

// Every network charges, as real ones do. These are so low that a payment of 1 may open an account.
const leastFee, leastReserve = 1, 1

func priced(o devnet.Options) devnet.Options {
	o.MinFee, o.Reserve = leastFee, leastReserve
	return o
}

func newRig(t *testing.T, network *devnet.Devnet) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 3*devnettest.Timeout)
	t.Cleanup(cancel)
	r := &rig{T: t, Devnet: network, ctx: ctx, gateways: network.Manifest().Gateways}
	r.honest = r.connect(r.gateways...)
	return r
}

func (r *rig) connect(gateways ...string) *client.Client {
	return r.connectWith(time.Second, gateways...)
}

// connectPatiently is for a test that counts on the client hearing each reply. If it
// gave up on a slow one, it would post again without having been told the lie.
func (r *rig) connectPatiently(gateways ...string) *client.Client {
	return r.connectWith(30*time.Second, gateways...)
}

func (r *rig) connectWith(patience time.Duration, gateways ...string) *client.Client {
	c, err := client.New(client.Config{Gateways: gateways, Genesis: r.Genesis, Base: client.BaseNode{URL: r.Manifest().Base}, Patience: patience})
	require.NoError(r, err)
	return c
}

func (r *rig) inject(line string) {
	words := strings.Fields(line)
	spec, err := fault.Parse(words[0], words[1:]...)
	require.NoError(r, err)
	_, err = fault.Inject(r.ctx, r.Dir, spec)
	require.NoError(r, err)
}

func dev(i uint64) ledger.Key { return ledger.KeyOf(ledger.DevKey(i)) }

// must unwraps a call that has no reason to fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// holds checks an account's balance and nonce as of a block at least as late as the outcomes'.
func (r *rig) holds(key ledger.Key, balance, nonce uint64, after ...client.Outcome) {
	r.Helper()
	for _, o := range after {
		must(r.honest.Receipt(r.ctx, o.ID, client.Confirmed))
	}
	account := must(r.honest.Account(r.ctx, key))
	require.Equal(r, [2]uint64{balance, nonce}, [2]uint64{account.Balance, account.Nonce})
}

// beforeRefs is the last version of the rules under which a wallet gives each payment a nonce.
var beforeRefs = ledger.RefTransfers.Since() - 1

// underBothRules plays a test with each of the wallet's two engines.
func underBothRules(t *testing.T, test func(t *testing.T, ruleVersion uint32)) {
	t.Parallel()
	for _, ruleVersion := range []uint32{beforeRefs, ledger.NewestRuleVersion} {
		t.Run(fmt.Sprint("version ", ruleVersion), func(t *testing.T) {
			t.Parallel()
			test(t, ruleVersion)
		})
	}
}

func (r *rig) hasRefs() bool { return r.Genesis.Settings.Has(ledger.RefTransfers) }

// inChainOrder sorts paid outcomes, since the ledger takes transfers with refs in any order.
func (r *rig) inChainOrder(outcomes []client.Outcome) {
	places := map[ledger.Hash]int{}
	for query := (client.HistoryQuery{OldestFirst: true, Limit: 1000}); r.hasRefs() && len(places) < len(outcomes); {
		page := must(r.honest.History(r.ctx, r.stranger(), query))
		for _, entry := range page.Transfers {
			places[ledger.Hash(must(hex.DecodeString(entry.ID)))] = int(entry.Height)<<32 | int(entry.Index)
		}
		query.Cursor = page.Next
	}
	slices.SortStableFunc(outcomes, func(a, b client.Outcome) int { return places[a.ID] - places[b.ID] })
}

func (r *rig) opening() uint64 { return r.Genesis.Opening.Dev.Balance }

func (r *rig) sign(from uint64, p ledger.Payment) ledger.Transfer {
	return p.Sign(r.Genesis.ChainID(), ledger.DevKey(from))
}

func (r *rig) submit(c *client.Client, transfer ledger.Transfer) client.Outcome {
	return must(c.Submit(r.ctx, []ledger.Transfer{transfer}, client.Options{}))[0]
}

// stranger is an account that nobody has paid.
func (r *rig) stranger() ledger.Key { return ledger.Key(ledger.LeafHash([]byte(r.Name()))) }

// A trick answers a request in a gateway's place, or reports false to let the gateway answer.
type trick func(w http.ResponseWriter, request *http.Request, gateway http.Handler) bool

// front returns the URL of a proxy for the first gateway.
func (r *rig) front(play trick) string {
	gateway := httputil.NewSingleHostReverseProxy(must(url.Parse(r.gateways[0])))
	gateway.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !play(w, request, gateway) {
			gateway.ServeHTTP(w, request)
		}
	}))
	r.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

// saying answers the paths that end so with a fixed reply.
func saying(replies map[string]any) trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		for suffix, reply := range replies {
			if strings.HasSuffix(request.URL.Path, suffix) {
				_ = json.NewEncoder(w).Encode(reply)
				return true
			}
		}
		return false
	}
}

// timingOut returns a client, and a context that ends when the client posts for the n-th time, by
// when it has drawn every conclusion from the replies to the others. That post goes nowhere.
func (r *rig) timingOut(n int, play trick) (*client.Client, context.Context) {
	ctx, cancel := context.WithCancel(r.ctx)
	r.Cleanup(cancel)
	posts := make(chan struct{}, n-1)
	return r.connectPatiently(r.front(func(w http.ResponseWriter, request *http.Request, gateway http.Handler) bool {
		if request.Method == http.MethodPost {
			select {
			case posts <- struct{}{}:
			default:
				cancel()
				return true
			}
		}
		return play != nil && play(w, request, gateway)
	})), ctx
}

// endingAtAPost answers questions truly, and ends the client's context when it turns here to send.
func endingAtAPost(cancel context.CancelFunc) trick {
	return func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodPost {
			cancel()
		}
		return request.Method == http.MethodPost
	}
}
