package client_test

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A rig is one test's network on paper, in simulated time. test/wallets has the tests on real processes.
type rig struct {
	*testing.T
	*clienttest.Network
	honest *clienttest.Gateway
}

// Every network charges, as real ones do. These are so low that a payment of 1 may open an account.
const leastFee, leastReserve = 1, 1

// spendable is the most that one payment can take from an opening balance.
const spendable = clienttest.Opening - leastFee - leastReserve

// shop is an account that is open, and pays nobody.
var shop = dev(9)

// onPaper plays the newest rules.
func onPaper(t *testing.T, test func(*rig)) {
	t.Helper()
	under(t, ledger.NewestRuleVersion, test)
}

// onOldPaper plays the first rules, where the ledger has no refs.
func onOldPaper(t *testing.T, test func(*rig)) {
	t.Helper()
	under(t, ledger.FirstRuleVersion, test)
}

// onBothPapers is for a promise that each of the wallet's two engines keeps in its own way.
func onBothPapers(t *testing.T, test func(*rig)) {
	t.Helper()
	onOldPaper(t, test)
	onPaper(t, func(r *rig) {
		r.Seal() // a claim of height 0 needs its exact nonce
		test(r)
	})
}

// fromGenesisOfBoth is onBothPapers for a test that makes the first block itself.
func fromGenesisOfBoth(t *testing.T, test func(*rig)) {
	t.Helper()
	onOldPaper(t, test)
	onPaper(t, test)
}

func (r *rig) hasRefs() bool { return r.Genesis.Settings.Has(ledger.RefTransfers) }

func under(t *testing.T, ruleVersion uint32, test func(*rig)) {
	t.Helper()
	underPrices(t, ruleVersion, leastFee, leastReserve, test)
}

func underPrices(t *testing.T, ruleVersion uint32, fee, reserve uint64, test func(*rig)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() {
			if t.Failed() {
				t.Log("under rule version", ruleVersion)
			}
		})
		network := clienttest.NewPriced(ruleVersion, fee, reserve, nil)
		test(&rig{T: t, Network: network, honest: network.Gateway(nil)})
	})
}

// must unwraps a call that has no reason to fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (r *rig) config(gateways ...*clienttest.Gateway) client.Config {
	config := client.Config{Genesis: r.Genesis, HTTP: r.HTTP()}
	for _, g := range gateways {
		config.Gateways = append(config.Gateways, g.URL)
	}
	return config
}

func (r *rig) connect(gateways ...*clienttest.Gateway) *client.Client {
	return must(client.New(r.config(gateways...)))
}

// surveyed returns a client that has already asked every gateway for its newest block.
func (r *rig) surveyed(gateways ...*clienttest.Gateway) *client.Client {
	c := r.connect(gateways...)
	must(c.Settings(r.minute()))
	return c
}

func (r *rig) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(r.Context(), d)
	r.Cleanup(cancel)
	return ctx
}

// minute is the deadline of most calls. It costs no real time.
func (r *rig) minute() context.Context { return r.within(time.Minute) }

// wallet is a new one for the first account, with no store. It takes refs all the same.
func (r *rig) wallet(gateways ...*clienttest.Gateway) *client.Wallet {
	wallet := r.connect(gateways...).NewWallet(ledger.DevKey(0), nil)
	wallet.ShareKey()
	return wallet
}

func (r *rig) store() *client.FileStore {
	store := must(client.OpenFileStore(r.Context(), filepath.Join(r.TempDir(), "store")))
	r.Cleanup(func() { require.NoError(r, store.Close()) })
	return store
}

func (r *rig) send(w *client.Wallet, p client.Payment) client.Outcome {
	r.Helper()
	outcome, err := w.Send(r.minute(), p, client.Options{})
	require.NoError(r, err)
	return outcome
}

func (r *rig) pays(w *client.Wallet, p client.Payment) client.Outcome {
	r.Helper()
	outcome := r.send(w, p)
	require.Equal(r, client.Confirmed, outcome.Status, outcome.Reason)
	return outcome
}

// sign gives the payment at least the fee with which the network was founded.
func (r *rig) sign(from uint64, p ledger.Payment) ledger.Transfer {
	p.Fee = max(p.Fee, r.Genesis.Settings.MinFee)
	return p.Sign(r.Genesis.ChainID(), ledger.DevKey(from))
}

func (r *rig) submit(c *client.Client, t ledger.Transfer) client.Outcome {
	return must(c.Submit(r.minute(), []ledger.Transfer{t}, client.Options{}))[0]
}

// received is what the shop has truly been paid.
func (r *rig) received() uint64 {
	balance, _ := r.Account(shop)
	return balance - clienttest.Opening
}

// posts returns the requests that carried transfers to a gateway.
func posts(g *clienttest.Gateway) []clienttest.Exchange {
	return slices.DeleteFunc(g.Heard(), func(e clienttest.Exchange) bool { return e.Method != http.MethodPost })
}

// unsurveyed returns what a gateway was asked, but for the surveys that go to every gateway.
func unsurveyed(g *clienttest.Gateway) []clienttest.Exchange {
	return slices.DeleteFunc(g.Heard(), func(e clienttest.Exchange) bool { return isSurvey(e.Request) })
}

func isSurvey(request *http.Request) bool {
	query := request.URL.Query()
	isForNewest := request.URL.Path == "/v1/settings" || query.Has("known_settings")
	return isForNewest && query.Has(api.AllowStale) || request.URL.Path == "/v1/lineage" && query.Has("limit")
}

// carried returns the transfers of a post.
func carried(post clienttest.Exchange) (transfers []ledger.Transfer) {
	var batch api.BatchRequest
	must(0, json.Unmarshal(post.Sent, &batch))
	for _, text := range batch.Transfers {
		transfers = append(transfers, must(hex.DecodeString(text)))
	}
	return transfers
}

// onPosts answers posts so, and all else truly.
func onPosts(answer func(http.ResponseWriter, *http.Request)) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodPost {
			answer(w, request)
		}
		return request.Method == http.MethodPost
	}
}

// refusing answers with a problem and, unless that is empty, a Retry-After.
func refusing(code, retryAfter string) func(http.ResponseWriter, *http.Request) {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", retryAfter)
		clienttest.Reply(w, api.NewProblem(code, "no"))
	}
}

func always(answer func(http.ResponseWriter, *http.Request)) clienttest.Trick {
	return func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		answer(w, request)
		return true
	}
}

// eachResult gives every transfer of a post the same result, at once.
func eachResult(result api.Result) func(http.ResponseWriter, *http.Request) {
	return func(w http.ResponseWriter, request *http.Request) {
		count := len(carried(clienttest.Exchange{Sent: must(io.ReadAll(request.Body))}))
		clienttest.Reply(w, api.BatchReply{Results: slices.Repeat([]api.Result{result}, count)})
	}
}

func hanging(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

// losingPosts answers questions truly, and drops whatever is sent.
func losingPosts(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
	if request.Method == http.MethodPost {
		w.WriteHeader(http.StatusBadGateway)
	}
	return request.Method == http.MethodPost
}

func payout(rows int) []client.Payment { return slices.Repeat([]client.Payment{five}, rows) }

func toHex(value codec.Value) string { return hex.EncodeToString(codec.Encode(value)) }

func fromHex[T any](text string, parse func([]byte) (T, error)) (T, error) {
	return parse(must(hex.DecodeString(text)))
}

// A failure is a call of Config.OnError.
type failure struct {
	error
	gateway string
	at      time.Time
}

func (r *rig) watching(gateways ...*clienttest.Gateway) (*client.Client, chan failure) {
	config, failures := r.config(gateways...), make(chan failure, 1000)
	config.OnError = func(gateway string, err error) { failures <- failure{err, gateway, time.Now()} }
	return must(client.New(config)), failures
}
