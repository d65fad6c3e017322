package client_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// An outage is gateways that confirm nothing. Those named cut-off say so at once, and the others wait.
type outage struct {
	began  time.Time
	mu     sync.Mutex
	posts  []string // to whom, and when
	bodies map[string]bool
}

func (o *outage) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		return allIsWell(), nil
	}
	o.mu.Lock()
	o.posts = append(o.posts, fmt.Sprint(request.Host, " at ", time.Since(o.began)))
	o.bodies[string(must(io.ReadAll(request.Body)))] = true
	o.mu.Unlock()
	result := api.Result{Status: api.Pending, Reason: api.ReasonCutOff}
	if !strings.HasPrefix(request.Host, "cut-off") {
		result.Reason = ""
		time.Sleep(must(time.ParseDuration(request.URL.Query().Get("timeout"))))
	}
	body := must(json.Marshal(api.BatchReply{Results: []api.Result{result}}))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}

// allIsWell is the reply of a gateway that proves nothing, and does not say that the chain has stopped.
func allIsWell() *http.Response {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}
}

func postsInAMinute(t *testing.T, gateways ...string) (posts []string) {
	synctest.Test(t, func(t *testing.T) {
		genesis, o := ledgertest.NewSigners(0, 1).Genesis(), &outage{began: time.Now(), bodies: map[string]bool{}}
		c := must(client.New(client.Config{Gateways: gateways, Genesis: genesis, HTTP: &http.Client{Transport: o}}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		transfer := ledger.Payment{Amount: 1}.Sign(genesis.ChainID(), ledger.DevKey(0))
		require.Equal(t, client.Pending, must(c.Submit(ctx, []ledger.Transfer{transfer}, client.Options{}))[0].Status)
		require.Len(t, o.bodies, 1)
		posts = o.posts
	})
	return posts
}

func TestTheSameBytesGoPastCutOffGatewaysAtOnce(t *testing.T) {
	posts := postsInAMinute(t, "http://cut-off-1", "http://cut-off-2", "http://well")
	require.Equal(t, []string{"cut-off-1 at 0s", "cut-off-2 at 0s", "well at 0s"}, posts[:3])
}

func TestAnOutageBringsNoStormOfRetries(t *testing.T) {
	require.LessOrEqual(t, len(postsInAMinute(t, "http://a", "http://b")), 7)
	require.LessOrEqual(t, len(postsInAMinute(t, "http://a")), 7)
	require.LessOrEqual(t, len(postsInAMinute(t, "http://cut-off")), 64)
}

// stalled is gateways that confirm nothing. It notes the nonces of each post.
type stalled struct {
	mu    sync.Mutex
	posts [][]uint64
	times []time.Time
}

func (s *stalled) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		return allIsWell(), nil
	}
	var body api.BatchRequest
	var reply api.BatchReply
	var nonces []uint64
	_ = json.NewDecoder(request.Body).Decode(&body)
	for _, text := range body.Transfers {
		nonces = append(nonces, ledger.Transfer(must(hex.DecodeString(text))).SignedNonce())
		reply.Results = append(reply.Results, api.Result{Status: api.Pending})
	}
	s.mu.Lock()
	s.posts, s.times = append(s.posts, nonces), append(s.times, time.Now())
	s.mu.Unlock()
	select {
	case <-request.Context().Done():
		return nil, request.Context().Err()
	case <-time.After(must(time.ParseDuration(request.URL.Query().Get("timeout")))):
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(must(json.Marshal(reply))))}, nil
	}
}

func TestAnOutageDoesNotKeepMovingABusySendersBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		genesis, s := ledgertest.NewSigners(0, 1).Genesis(), new(stalled)
		c := must(client.New(client.Config{Gateways: []string{"http://a", "http://b"}, Genesis: genesis, HTTP: &http.Client{Transport: s}}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var paying sync.WaitGroup
		for second := range uint64(60) {
			transfer := ledger.Payment{Amount: 1, Nonce: second}.Sign(genesis.ChainID(), ledger.DevKey(0))
			paying.Go(func() { must(c.Submit(ctx, []ledger.Transfer{transfer}, client.Options{})) })
			time.Sleep(time.Second)
		}
		paying.Wait()
		sent := map[uint64]int{}
		for _, nonces := range s.posts {
			require.LessOrEqual(t, slices.Max(nonces)-slices.Min(nonces), uint64(4), "an old transfer would wait for a new one")
			for _, nonce := range nonces {
				sent[nonce]++
			}
		}
		require.LessOrEqual(t, sent[0], 7, "as often as a lone transfer is sent")
	})
}

// A service that relays other people's transfers does not choose how many of them are stuck, or how old those are.
func TestStuckTransfersKeepNoOtherFromBeingSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transfers, apart = 80, 5 * time.Second
		genesis, s := ledgertest.NewSigners(0, 1).Genesis(), new(stalled)
		c := must(client.New(client.Config{Gateways: []string{"http://a"}, Genesis: genesis, HTTP: &http.Client{Transport: s}}))
		ctx, cancel := context.WithTimeout(t.Context(), transfers*apart)
		defer cancel()
		var paying sync.WaitGroup
		var due [transfers]time.Time
		for i := range uint64(transfers) {
			transfer := ledger.Payment{Amount: 1, Nonce: i}.Sign(genesis.ChainID(), ledger.DevKey(i))
			due[i] = time.Now().Add(time.Second)
			paying.Go(func() { must(c.Submit(ctx, []ledger.Transfer{transfer}, client.Options{})) })
			time.Sleep(apart)
		}
		paying.Wait()
		for post, nonces := range s.posts {
			for _, i := range nonces {
				require.False(t, s.times[post].After(due[i]), "transfer %d was sent late", i)
				due[i] = s.times[post].Add(150 * time.Second)
			}
		}
		require.False(t, slices.ContainsFunc(due[:], time.Now().After), "a transfer was left unsent")
	})
}

// A busy sender has more calls than a queue has requests, so in an outage some wait unsent. That is not the gateway's doing.
func TestABusySenderSitsOutAnOutageAndHearsOfItsOldestFirst(t *testing.T) {
	onOldPaper(t, func(r *rig) {
		const calls, apart, perBlock = 300, 200 * time.Millisecond, 75
		var mu sync.Mutex
		var held [calls]ledger.Transfer
		var sealed [calls]chan struct{}
		var sealedAt, toldAt [calls]time.Time
		for nonce := range sealed {
			sealed[nonce] = make(chan struct{})
		}
		var sent [calls]int
		holding := func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if request.Method != http.MethodPost {
				return false
			}
			body := must(io.ReadAll(request.Body))
			request.Body = io.NopCloser(bytes.NewReader(body))
			var last uint64
			mu.Lock()
			for _, t := range carried(clienttest.Exchange{Sent: body}) {
				held[t.SignedNonce()], last = t, max(last, t.SignedNonce())
				sent[t.SignedNonce()]++
			}
			mu.Unlock()
			select {
			case <-sealed[last]:
				return false
			case <-request.Context().Done():
			case <-time.After(must(time.ParseDuration(request.URL.Query().Get("timeout")))):
				eachResult(api.Result{Status: api.Pending})(w, request)
			}
			return true
		}
		wallet := r.wallet(r.Gateway(holding), r.Gateway(holding), r.Gateway(holding), r.Gateway(holding), r.Gateway(holding))
		var paying sync.WaitGroup
		// Every post must ask for a wait. A stuck wallet sends a transfer with none if no call is pursuing it, as in the instant
		// when its call begins or ends. So the waits that run out at such an instant are dealt with first.
		for nonce := range calls {
			synctest.Wait()
			paying.Go(func() {
				assert.True(r, must(wallet.Send(r.within(2*time.Minute), five, client.Options{})).Paid())
				toldAt[nonce] = time.Now()
			})
			time.Sleep(apart)
		}
		for next := 0; next < calls; time.Sleep(2 * time.Second) {
			synctest.Wait()
			mu.Lock()
			first := next
			for next < min(first+perBlock, calls) && held[next] != nil {
				next++
			}
			r.Seal(held[first:next]...)
			mu.Unlock()
			for nonce := first; nonce < next; nonce++ {
				sealedAt[nonce] = time.Now()
				close(sealed[nonce])
			}
		}
		paying.Wait()
		require.LessOrEqual(r, slices.Min(sent[:10]), 7, "as often as a lone transfer is sent")
		for nonce := range calls {
			require.LessOrEqual(r, toldAt[nonce].Sub(sealedAt[nonce]), 2*time.Second, "nonce %d shares a request with those of one more block at most", nonce)
		}
		require.Equal(r, sealedAt[0], toldAt[0])
	})
}
