package wallets_test

import (
	"context"
	"crypto"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// watched returns a gateway that shows each request to see, and passes it on unless see has answered it.
func (r *rig) watched(see func(http.ResponseWriter, *http.Request) (answered bool)) string {
	gateway := httputil.NewSingleHostReverseProxy(must(url.Parse(r.gateways[0])))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !see(w, request) {
			gateway.ServeHTTP(w, request)
		}
	}))
	r.Cleanup(server.Close)
	return server.URL
}

func firstError[T any](stream iter.Seq2[T, error]) error {
	for _, err := range stream {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestARefusedReadIsNeverAnAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t, devnettest.Start(t, priced(devnet.Options{Private: true})))
	paid := must(r.honest.NewWallet(ledger.DevKey(1), nil).Send(r.ctx, client.Payment{To: dev(2), Amount: 5, Ref: "rent"}, client.Options{}))
	require.True(t, paid.Paid())

	expired := must(r.honest.NewPass(r.ctx, client.Reader{Signer: ledger.DevKey(2)}, time.Now().Add(-time.Second), false))
	for name, config := range map[string]client.Config{
		"no pass": {}, "another's key": {Readers: []client.Reader{{Signer: ledger.DevKey(3)}}}, "an expired pass": {Passes: []*ledger.Pass{expired}},
	} {
		config.Gateways, config.Genesis = r.gateways, r.Genesis
		c := must(client.New(config))
		for call, err := range map[string]error{
			"Account":           second(c.Account(r.ctx, dev(2))),
			"an absent Account": second(c.Account(r.ctx, ledger.Key{7})),
			"History":           second(c.History(r.ctx, dev(2), client.HistoryQuery{})),
			"Statement":         second(c.Statement(r.ctx, dev(2), client.Period{})),
			"Receipt":           second(c.Receipt(r.ctx, paid.ID, "")),
			"Lookup":            second(c.Lookup(r.ctx, paid.ID)),
			"Check":             second(c.Check(r.ctx, paid.Transfer)),
			"Incoming":          firstError(c.Incoming(r.ctx, dev(2), client.Cursor{}, client.Confirmed)),
			"Events":            firstError(c.Events(r.ctx, client.Subscription{Accounts: []ledger.Key{dev(2)}})),
			"Blocks":            firstError(c.Blocks(r.ctx, client.BlockCursor{}, client.Confirmed)),
		} {
			require.ErrorIs(t, err, client.ErrNeedsPass, "%s with %s", call, name)
			require.NotErrorIs(t, err, client.ErrUnknownAccount)
			require.False(t, client.IsNotFound(err))
		}
	}

	payee := r.connect(r.gateways...)
	require.NoError(t, payee.ReadAs(client.Reader{Signer: ledger.DevKey(2)}))
	require.Equal(t, paid.ID, must(payee.Receipt(r.ctx, paid.ID, client.Confirmed)).ID)
	require.True(t, must(payee.Check(r.ctx, paid.Transfer)).Paid())
	books := must(payee.Statement(r.ctx, dev(2), client.Period{}))
	require.True(t, books.Complete)
	require.Len(t, books.Movements, 1)
}

func second[T any](_ T, err error) error { return err }

// The gateway gives the wallet its account, and then refuses each other read, as it would if the pass had just ended.
func TestAWalletWhoseReadsAreRefusedPaysNoRefAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, devnettest.Start(t, priced(devnet.Options{Private: true, RefWindow: ledger.RefWindow{Blocks: 2}})))
	var rows []client.Payment
	for i := range 150 {
		rows = append(rows, client.Payment{To: dev(2), Amount: 1, Ref: fmt.Sprint("row ", i)})
	}
	first := must(r.honest.NewWallet(ledger.DevKey(1), nil).SendAll(r.ctx, rows, client.Options{}))
	require.Eventually(t, func() bool { return must(r.honest.Present(r.ctx)).Height > first[len(first)-1].Height+4 }, devnettest.Timeout, 50*time.Millisecond, "the ledger forgets the refs")

	var posts atomic.Int64
	refusing := r.watched(func(w http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPost {
			posts.Add(1)
		} else if strings.Count(request.URL.Path, "/") > 3 || strings.HasPrefix(request.URL.Path, "/v1/transfers/") {
			w.WriteHeader(http.StatusForbidden)
			_ = json.NewEncoder(w).Encode(api.NewProblem(api.CodeNeedsPass, "the pass has ended")) // the client reports a failure
			return true
		}
		return false
	})
	ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
	defer cancel()
	wallet := r.connect(refusing).NewWallet(ledger.DevKey(1), nil)
	outcomes, _ := wallet.SendAll(ctx, rows[:3], client.Options{})
	closed, _ := wallet.CloseRefs(ctx, client.ReasonCancelled, rows[4].Ref)
	for _, outcome := range append(outcomes, closed...) {
		require.NotEqual(t, client.Rejected, outcome.Status)
	}
	require.Zero(t, posts.Load(), "it signed a claim that it had not proven")

	again := must(r.connect(r.gateways...).NewWallet(ledger.DevKey(1), nil).SendAll(r.ctx, rows, client.Options{}))
	for i := range first {
		require.Equal(t, first[i].ID, again[i].ID)
	}
}

// A countingKey stands for a key service.
type countingKey struct {
	crypto.Signer
	signed atomic.Int64
}

func (k *countingKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	k.signed.Add(1)
	return k.Signer.Sign(random, message, options)
}

func TestAFirstPaymentTakesNoMoreRequestsOnAPrivateNetwork(t *testing.T) {
	t.Parallel()
	r := newRig(t, devnettest.Start(t, priced(devnet.Options{Private: true})))
	var mu sync.Mutex
	var requests []string
	gateway := r.watched(func(_ http.ResponseWriter, request *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if route := request.Method + " " + request.URL.Path; !slices.Contains(requests, route) { // a busy gateway is asked again
			requests = append(requests, route)
		}
		return false
	})
	key := &countingKey{Signer: ledger.DevKey(1)}
	wallet := r.connectPatiently(gateway).NewWallet(key, nil)
	require.True(t, must(wallet.Send(r.ctx, client.Payment{To: dev(2), Amount: 5}, client.Options{})).Paid())
	mu.Lock()
	defer mu.Unlock()
	require.Equal(t, []string{"GET /v1/accounts/" + dev(1).String(), "POST /v1/transfers/batch"}, requests)
	require.EqualValues(t, 2, key.signed.Load(), "one pass and one payment")
}
