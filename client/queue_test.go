package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// stream starts a payment at each tick, and returns once all are confirmed.
func (r *rig) stream(wallet *client.Wallet, count int, every time.Duration) (longest time.Duration) {
	waits := make([]time.Duration, count)
	var paying sync.WaitGroup
	for i := range count {
		paying.Go(func() {
			began := time.Now()
			assert.True(r, r.send(wallet, five).Paid())
			waits[i] = time.Since(began)
		})
		time.Sleep(every)
	}
	paying.Wait()
	return slices.Max(waits)
}

// noncesAt returns the nonces that a gateway was sent from a time on, in order.
func noncesAt(g *clienttest.Gateway, from time.Time) (nonces []uint64) {
	for _, post := range posts(g) {
		for _, t := range carried(post) {
			if !post.At.Before(from) {
				nonces = append(nonces, t.SignedNonce())
			}
		}
	}
	return nonces
}

func TestABusySenderBatchesAndWaitsNoLongerForIt(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.Interval = 2 * time.Second
		longest := r.stream(r.wallet(r.honest), 400, 10*time.Millisecond)
		require.LessOrEqual(r, len(posts(r.honest)), 101)
		require.LessOrEqual(r, longest, r.Interval+60*time.Millisecond)
	})
}

func TestAGatewayThatAnswersNothingIsSentOnlySoMuch(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		g := r.Gateway(onPosts(hanging))
		time.AfterFunc(7*time.Second, func() {
			assert.Len(r, posts(g), 64)
			g.Play(nil)
		})
		r.stream(r.wallet(g), 100, 50*time.Millisecond)
	})
}

func TestNoBatchIsLargerThanAGatewayTakes(t *testing.T) {
	onPaper(t, func(r *rig) {
		g := r.Gateway(onPosts(hanging))
		c, ctx := r.connect(g), r.within(time.Second)
		var sending sync.WaitGroup
		for _, count := range []int{1, api.MaxBatch - 1, 2, 1} {
			sending.Go(func() {
				must(c.Submit(ctx, slices.Repeat([]ledger.Transfer{r.sign(0, ledger.Payment{Amount: 1})}, count), client.Options{}))
			})
			time.Sleep(time.Millisecond)
		}
		sending.Wait()
		var sizes []int
		for _, post := range posts(g) {
			sizes = append(sizes, len(carried(post)))
		}
		require.Equal(r, []int{1, api.MaxBatch - 1, 3}, sizes, "and none overtakes")
	})
}

func TestAStuckTransferDoesNotHoldUpFreshOnes(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		c := r.connect(r.honest)
		var stuck sync.WaitGroup
		stuck.Go(func() { r.submit(c, r.sign(1, ledger.Payment{To: shop, Amount: 5, Nonce: 1})) })
		time.Sleep(3 * time.Second)
		require.Less(r, r.stream(c.NewWallet(ledger.DevKey(0), nil), 200, 10*time.Millisecond), 100*time.Millisecond)
		stuck.Wait()
	})
}

// No two events share an instant of simulated time, so the order in which the scheduler runs them decides nothing.
func TestAStuckTransferNeverSharesARequestWithAFreshOne(t *testing.T) {
	onPaper(t, func(r *rig) {
		g := r.honest
		c, ctx := r.connect(g), r.within(5*time.Second)
		var sending sync.WaitGroup
		sendAt := func(at time.Duration, t ledger.Transfer) {
			sending.Go(func() {
				time.Sleep(at)
				must(c.Submit(ctx, []ledger.Transfer{t}, client.Options{}))
			})
		}
		sendAt(0, r.paying(1, 1))                     // its first wait ends at 4 s, and it queues again
		sendAt(3983*time.Millisecond, r.paying(2, 0)) // leaves at once, so nothing else leaves until 4.023 s
		sendAt(3991*time.Millisecond, r.paying(3, 0)) // queues beside the stuck one, and is near enough to it in age
		sending.Wait()
		var senders [][]ledger.Key
		for _, post := range posts(g) {
			senders = append(senders, nil)
			for _, t := range carried(post) {
				senders[len(senders)-1] = append(senders[len(senders)-1], t.From())
			}
		}
		require.Equal(r, [][]ledger.Key{{dev(1)}, {dev(2)}, {dev(1)}, {dev(3)}}, senders)
	})
}

func TestOneCallerLeavingEndsNobodyElsesRequestAndItsUnsentTransferStaysUnsent(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Interval = 2 * time.Second
		c := r.connect(r.honest)
		var paying sync.WaitGroup
		for from, patience := range []time.Duration{time.Minute, time.Second, 10 * time.Millisecond, time.Minute} {
			paying.Go(func() {
				outcome := must(c.Submit(r.within(patience), []ledger.Transfer{r.sign(uint64(from), ledger.Payment{To: shop, Amount: 5})}, client.Options{}))[0]
				assert.Equal(r, patience == time.Minute, outcome.Paid())
			})
			time.Sleep(time.Millisecond)
		}
		paying.Wait()
		require.Equal(r, []any{2, uint64(15)}, []any{len(posts(r.honest)), r.received()})
	})
}

func TestASenderWaitsOutAnOverloadAndThenSendsItsOldestFirst(t *testing.T) {
	for _, refusal := range []func(http.ResponseWriter, *http.Request){refusing(api.CodeOverloaded, "1"), eachResult(api.Result{Code: api.CodeOverloaded})} {
		onBothPapers(t, func(r *rig) {
			full, ends := r.Gateway(onPosts(func(w http.ResponseWriter, request *http.Request) {
				time.Sleep(30 * time.Millisecond)
				refusal(w, request)
			})), time.Now().Add(5*time.Second)
			time.AfterFunc(time.Until(ends), func() { full.Play(nil) })
			r.stream(r.wallet(full, r.honest), 300, 10*time.Millisecond)
			require.Empty(r, posts(r.honest))
			require.LessOrEqual(r, len(posts(full)), 6)
			nonces := noncesAt(full, ends)
			require.True(r, len(nonces) == 300 && slices.IsSorted(nonces), "%v", nonces)
		})
	}
}

func TestALonePaymentThatIsRefusedInAnothersBatchLeavesAtOnce(t *testing.T) {
	onPaper(t, func(r *rig) {
		full := r.Gateway(onPosts(func(w http.ResponseWriter, request *http.Request) {
			if request.ContentLength < 500 {
				hanging(w, request)
			}
			clienttest.Reply(w, results(api.Result{Status: api.Pending}, api.Result{Code: api.CodeOverloaded}))
		}))
		c, failures := r.watching(full, r.honest)
		var others sync.WaitGroup
		for from := range uint64(2) {
			others.Go(func() { r.submit(c, r.paying(from, 0)) })
			time.Sleep(time.Millisecond)
		}
		began := time.Now()
		require.True(r, r.submit(c, r.paying(2, 0)).Paid())
		require.Less(r, time.Since(began), 50*time.Millisecond)
		require.ErrorContains(r, (<-failures).error, api.CodeOverloaded)
		others.Wait()
	})
}

func TestALonePaymentLeavesAnOverloadedGatewayAtOnce(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		require.Zero(r, r.stream(r.wallet(r.Gateway(onPosts(refusing(api.CodeOverloaded, "1"))), r.honest), 1, 0))
	})
}

func TestNoGatewayCanKeepASenderByAskingItToWait(t *testing.T) {
	for _, retryAfter := range []string{"0", "1", "3600", ""} {
		onBothPapers(t, func(r *rig) {
			began := time.Now()
			must(r.wallet(r.Gateway(onPosts(refusing(api.CodeOverloaded, retryAfter))), r.honest).SendAll(r.minute(), payout(2), client.Options{}))
			require.EqualValues(r, 10, r.received())
			require.LessOrEqual(r, time.Since(began), 12*time.Second)
		})
	}
}

func TestASenderMovesWholeAndAtOnce(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		dying, third := r.Gateway(onPosts(hanging)), r.Gateway(nil)
		time.AfterFunc(time.Second, func() { dying.Play(losingPosts) })
		require.Less(r, r.stream(r.wallet(dying, r.honest, third), 150, 10*time.Millisecond), 1200*time.Millisecond)
		require.Empty(r, unsurveyed(third))
	})
}

func TestASenderThatIsBeingServedStaysThoughOneOfItsWaitsRunsOut(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		other := r.Gateway(nil)
		c := r.connect(r.honest, other)
		var ahead sync.WaitGroup
		ahead.Go(func() { assert.True(r, r.submit(c, r.sign(0, ledger.Payment{To: shop, Amount: 5, Nonce: 20})).Paid()) })
		r.stream(c.NewWallet(ledger.DevKey(0), nil), 20, time.Second)
		ahead.Wait()
		require.Empty(r, unsurveyed(other))
	})
}

func TestOneSendersTroubleMovesNoOther(t *testing.T) {
	onPaper(t, func(r *rig) {
		r.Interval = 3 * time.Second
		other := r.Gateway(nil)
		c := r.connect(r.honest, other)
		var paying sync.WaitGroup
		paying.Go(func() {
			time.Sleep(time.Second)
			r.submit(c, r.sign(1, ledger.Payment{To: shop, Amount: 2 * clienttest.Opening}))
		})
		paying.Go(func() { assert.True(r, r.submit(c, r.paying(0, 0)).Paid()) })
		time.Sleep(2 * time.Second)
		assert.NotEmpty(r, posts(other), "the stuck sender has moved")
		assert.Zero(r, r.received(), "the other's first payment is still open, so its next must join it")
		assert.True(r, r.submit(c, r.paying(0, 1)).Paid())
		paying.Wait()
		for _, post := range posts(other) {
			require.Equal(r, dev(1), carried(post)[0].From())
		}
	})
}

func TestTheNextPaymentBeginsWhereTheLastOneGotThrough(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		swallowing := r.Gateway(onPosts(eachResult(api.Result{Status: api.Pending})))
		wallet := r.wallet(swallowing, r.honest)
		r.pays(wallet, five)
		r.pays(wallet, five)
		require.Len(r, posts(swallowing), 1)
	})
}

func TestEveryCallObeysRetryAfter(t *testing.T) {
	for name, call := range map[string]func(context.Context, *rig, *client.Client){
		"read": func(ctx context.Context, _ *rig, c *client.Client) { _, _ = c.Status(ctx) },
		"post": func(ctx context.Context, r *rig, c *client.Client) {
			must(c.Submit(ctx, []ledger.Transfer{r.sign(0, ledger.Payment{Amount: 1})}, client.Options{}))
		},
		"events": func(ctx context.Context, _ *rig, c *client.Client) {
			c.Events(ctx, client.Subscription{})(func(client.Event, error) bool { return true })
		},
		"incoming": func(ctx context.Context, _ *rig, c *client.Client) {
			c.Incoming(ctx, shop, client.Cursor{}, "")(func(*client.Receipt, error) bool { return true })
		},
	} {
		for retryAfter, want := range map[string]time.Duration{"20": 20 * time.Second, "Sat, 01 Jan 2000 00:00:30 GMT": 30 * time.Second, "86400": time.Minute} {
			onPaper(t, func(r *rig) {
				g := r.Gateway(always(refusing(api.CodeCatchingUp, retryAfter)))
				c, failures := r.watching(g)
				call(r.within(want*5/4+3*time.Second), r, c)
				require.GreaterOrEqual(r, g.Heard()[1].At.Sub(g.Heard()[0].At), want, name)
				require.Equal(r, g.Heard()[0].At, (<-failures).at, "the first error is told at once")
			})
		}
	}
}

func TestARefusedReadHoldsBackNoPayment(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		c := r.connect(r.Gateway(func(w http.ResponseWriter, request *http.Request, honest http.Handler) bool {
			return request.URL.Path == "/v1/status" && always(refusing(api.CodeBehind, "60"))(w, request, honest)
		}))
		_, err := c.Status(r.within(time.Second))
		require.ErrorIs(r, err, context.DeadlineExceeded)
		require.Zero(r, r.stream(c.NewWallet(ledger.DevKey(0), nil), 1, 0))
	})
}

// A pipe is a listener that needs no socket, and so works in simulated time.
type pipe struct {
	net.Listener
	conns chan net.Conn
	done  sync.Once
}

func (p *pipe) Accept() (net.Conn, error) {
	if conn := <-p.conns; conn != nil {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *pipe) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 443} }
func (p *pipe) Close() error   { p.done.Do(func() { close(p.conns) }); return nil }

func TestTransfersWaitForCreditAndOpenNoOtherConnection(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.Interval = time.Second
		listener := &pipe{conns: make(chan net.Conn)}
		server := &httptest.Server{Listener: listener, EnableHTTP2: true, Config: &http.Server{Handler: r.Network, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 4}}}
		server.StartTLS()
		defer server.Close()
		var dials atomic.Int32
		transport := server.Client().Transport.(*http.Transport)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			near, far := net.Pipe()
			listener.conns <- far
			return near, nil
		}
		c := must(client.New(client.Config{Gateways: []string{server.URL}, Genesis: r.Genesis, HTTP: client.NewHTTP(transport)}))
		wallet := c.NewWallet(ledger.DevKey(0), nil)
		require.NoError(r, wallet.Prepare(r.minute()))
		require.Less(r, r.stream(wallet, 100, 30*time.Millisecond), 2*r.Interval)
		require.EqualValues(r, 1, dials.Load())
		server.CloseClientConnections()
		synctest.Wait()
	})
}

func TestAGatewayThatConfirmsOneTransferAtATimeKeepsASenderForAMinute(t *testing.T) {
	onPaper(t, func(r *rig) {
		var transfers []ledger.Transfer
		for nonce := range uint64(50) { // so many that what is left is never hedged
			transfers = append(transfers, r.sign(0, ledger.Payment{To: shop, Amount: 5, Nonce: nonce}))
		}
		left := transfers
		dripping := r.Gateway(onPosts(func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(4 * time.Second)
			results := slices.Repeat([]api.Result{{Status: api.Pending}}, len(left))
			results[0], left = api.Result{Status: api.Confirmed, Height: r.Seal(left[0])}, left[1:]
			clienttest.Reply(w, api.BatchReply{Results: results})
		}))
		outcomes := must(r.connect(dripping, r.honest).Submit(r.within(70*time.Second), transfers, client.Options{}))
		require.True(r, outcomes[len(outcomes)-1].Paid())
		require.Len(r, posts(dripping), 15)
	})
}

func TestAWalletThatIsKeptWaitingDoesNotSendItsBacklogTwice(t *testing.T) {
	onBothPapers(t, func(r *rig) {
		r.Interval = 7 * time.Second
		r.stream(r.wallet(r.honest), 10, 100*time.Millisecond)
		require.LessOrEqual(r, len(noncesAt(r.honest, time.Time{})), 2*10, "once for each of two polls")
	})
}
