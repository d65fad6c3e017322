package gateway

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
)

const floodClients = 1000

// A flood is many clients that never stop asking for something that keeps a core busy for 4 ms.
// However fast the machine, two cores are then two seconds behind.
type flood struct {
	inside, mostInside atomic.Int64
	answered, refused  atomic.Int64
}

func (f *flood) ServeHTTP(http.ResponseWriter, *http.Request) {
	if n := f.inside.Add(1); n > f.mostInside.Load() {
		f.mostInside.Store(n)
	}
	defer f.inside.Add(-1)
	for range 4 {
		for began := time.Now(); time.Since(began) < time.Millisecond; { //nolint:revive // spinning is the work
		}
		runtime.Gosched()
	}
}

func (f *flood) ask(t *testing.T, client *http.Client, url string) {
	response, err := client.Get(url + "/costly")
	if !assert.NoError(t, err) {
		return
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.NoError(t, err)
	if response.StatusCode == http.StatusOK {
		f.answered.Add(1)
		return
	}
	var p api.Problem
	assert.NoError(t, json.Unmarshal(body, &p))
	h := response.Header
	assert.Equal(t, []any{api.CodeOverloaded, true, "1", "*"}, []any{p.Code, p.Retry, h.Get("Retry-After"), h.Get("Access-Control-Allow-Origin")})
	assert.NotEmpty(t, h.Get(api.SeenHeader))
	f.refused.Add(1)
}

func TestAFloodGetsOverloadedWhileTheGatewayGoesOn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			f := new(flood)
			s := newWorld(t).openOn(vfs.NewMem(), func(g *Gateway) { g.mux.Handle("GET /costly", f) })
			ctx, stop := context.WithCancel(t.Context())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer stop()
			for range floodClients {
				clients.Go(func() {
					client := &http.Client{Transport: &http.Transport{Protocols: protocols(http2)}}
					defer client.CloseIdleConnections()
					for ctx.Err() == nil && !t.Failed() {
						f.ask(t, client, s.url)
					}
				})
			}
			s.eventually(func() bool { return f.refused.Load() > 0 })
			answered := f.answered.Load()

			transfer := s.pay(0, 1, 0)
			reply := later(func() answer { return s.send(transfer, "?wait=confirmed&timeout=5m") })
			s.awaitWaiters(1)
			s.seal(transfer)
			require.Equal(t, api.Confirmed, as[api.Result](reply()).Status)
			require.EqualValues(t, 1, as[api.Status](s.get("/v1/status")).Height)
			s.eventually(func() bool { return f.answered.Load() > answered+100 })
			require.Less(t, f.mostInside.Load(), int64(floodClients/4), "the node's own work would wait behind all that is let in")

			stop()
			clients.Wait()
			require.Empty(t, s.get("/v1/accounts/"+key(0).String()).Code)
			s.awaitNothingHeld()
		})
	}
}

// Parked handlers stand for those that wait on a lock or for the collector, which the scheduler does
// not count. They would all become ready at once.
func TestParkedHandlersDoNotLetAFloodIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var inside atomic.Int64
	unpark := make(chan struct{})
	s := newWorld(t).openOn(vfs.NewMem(), func(g *Gateway) {
		g.mux.HandleFunc("GET /costly", func(http.ResponseWriter, *http.Request) {
			inside.Add(1)
			<-unpark
		})
	})
	client := &http.Client{Transport: &http.Transport{Protocols: protocols(true)}}
	var f flood
	var clients sync.WaitGroup
	defer client.CloseIdleConnections()
	defer clients.Wait()
	defer close(unpark)
	for range floodClients {
		clients.Go(func() { f.ask(t, client, s.url) })
	}
	s.eventually(func() bool { return f.refused.Load() > 0 || inside.Load() == floodClients })
	require.Positive(t, f.refused.Load())
	require.Empty(t, s.send(s.pay(0, 1, 0), "").Code, "other classes have their own slots")
	require.Equal(t, "ok\n", string(s.get("/healthz").body))
	require.Equal(t, "ok\n", string(s.get("/readyz").body))
}

// The disk is slow, and the gateway has one slot left for reads. Work is counted, so a busy machine changes nothing.
func TestALongListLetsOtherReadsGoFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const old, slowRead = 24, 6 * time.Millisecond
	var reads, readsBefore, parked atomic.Int64
	var onRead atomic.Pointer[func()]
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hook := onRead.Load(); hook != nil && op.Kind == errorfs.OpFileReadAt && bytes.Contains(debug.Stack(), []byte("(*request)")) {
			(*hook)()
		}
		return nil
	}))
	unpark := make(chan struct{})
	w := newWorld(t)
	for nonce := range uint64(old) {
		w.seal(w.pay(0, 1, nonce))
	}
	for range history.RecentBlocks {
		w.seal()
	}
	s := w.openOn(disk, func(g *Gateway) {
		g.mux.HandleFunc("GET /parked", func(http.ResponseWriter, *http.Request) {
			parked.Add(1)
			<-unpark
		})
		g.mux.HandleFunc("GET /quick", func(http.ResponseWriter, *http.Request) { readsBefore.Store(reads.Load()) })
	}).settle()
	s.seal() // old blocks leave memory only at a block that comes after they were indexed
	s.settle()
	defer later(func() answer { return s.get("/parked") })()
	defer close(unpark)
	s.eventually(func() bool { return parked.Load() == 1 })

	for _, list := range []string{"/v1/accounts/" + key(0).String() + "/transfers", "/v1/blocks"} {
		began, queued := make(chan struct{}), make(chan struct{})
		reads.Store(0)
		onRead.Store(new(func() {
			if reads.Add(1) == 1 {
				close(began)
				<-queued
			}
			time.Sleep(slowRead)
		}))
		long := later(func() answer { return s.get(list) })
		<-began
		quick := later(func() answer { return s.get("/quick") })
		s.eventually(func() bool { return s.front.Usage().Queued == 1 })
		close(queued)
		require.Empty(t, long().Code+quick().Code)
		require.GreaterOrEqual(t, reads.Load(), int64(old), list)
		require.Less(t, readsBefore.Load(), int64(old), "a read waited for the whole of %s", list)
	}
}

func protocols(http2 bool) *http.Protocols {
	p := new(http.Protocols)
	p.SetHTTP1(!http2)
	p.SetUnencryptedHTTP2(http2)
	return p
}

func TestAWaitKeepsNoneOfItsPadding(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	transfer := s.pay(0, 1, 0)
	body := `{"transfers":["` + hex.EncodeToString(transfer) + `"]` + strings.Repeat(" ", maxBatchBytes/2) + "}"
	reply := later(func() answer {
		return s.request(http.MethodPost, "/v1/transfers/batch"+longWait+strings.Repeat("&", 8<<10), []byte(body))
	})
	s.awaitWaiters(1)
	s.eventually(func() bool { return s.front.Usage().HeldBytes < 4<<10 })
	s.seal(transfer)
	require.Equal(t, api.Confirmed, as[api.BatchReply](reply()).Results[0].Status)
	s.awaitNothingHeld()
}

func TestTheClientWithMostWaitsGivesWayAndIsToldHowThingsStand(t *testing.T) {
	t.Parallel()
	const room = 20
	s := newWorld(t).openOn(vfs.NewMem(), holding(room*2<<10))
	honest, hog := s.pay(0, 1, 0), s.pay(1, 0, 0)
	wallet, other := s.from(2), s.from(3)
	confirmed := later(func() answer { return wallet.send(honest, longWait) })
	s.awaitWaiters(1)
	statuses := make(chan string, 3*room)
	for i := range cap(statuses) {
		go func() { statuses <- as[api.Result](other.send(hog, longWait)).Status }()
		s.eventually(func() bool { return s.front.Usage().Waits+len(statuses) == i+2 })
	}
	require.Equal(t, api.Pending, <-statuses)
	s.seal(honest)
	require.Equal(t, api.Confirmed, as[api.Result](confirmed()).Status, "the oldest wait was not the hog's to end")
	s.seal(hog)
	s.eventually(func() bool { return len(statuses) == cap(statuses)-1 })
}

// Many clients read nothing until they have sent everything, and this body is more than sockets hold.
func TestALargeRequestIsToldThatItIsRefused(t *testing.T) {
	t.Parallel()
	for status, bodyBytes := range map[int]int{http.StatusTooManyRequests: maxBatchBytes, http.StatusRequestEntityTooLarge: maxBatchBytes + 1} {
		s := newWorld(t).openOn(vfs.NewMem(), holding(1<<20))
		conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
		require.NoError(t, err)
		request, err := http.NewRequest(http.MethodPost, s.url+"/v1/transfers/batch", bytes.NewReader(make([]byte, bodyBytes)))
		require.NoError(t, err)
		require.NoError(t, request.Write(conn))
		response, err := http.ReadResponse(bufio.NewReader(conn), request)
		require.NoError(t, err)
		require.Equal(t, status, response.StatusCode)
		require.NoError(t, response.Body.Close())
		require.NoError(t, conn.Close())
		s.awaitNothingHeld()
	}
}

func TestAForgersTransfersAreKeptOutOfOthersBatches(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	forged := ledger.Transfer(bytes.Clone(s.pay(0, 1, 0)))
	forged[len(forged)-10]++
	gathers := func(from *site, transfer ledger.Transfer) bool {
		s.gatherer.mu.Lock() // so that only a transfer that goes round the gatherer is answered
		defer s.gatherer.mu.Unlock()
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			from.send(transfer, "")
		}()
		t.Cleanup(func() { <-answered })
		select {
		case <-answered:
			return false
		case <-time.After(time.Second):
			return true
		}
	}
	forger := s.from(2)
	require.Equal(t, api.CodeBadSignature, forger.send(forged, "").Code)
	require.False(t, gathers(forger, s.pay(1, 0, 0)))
	require.Equal(t, 1, s.outbox.Len(), "its honest transfers are still taken")
	require.True(t, gathers(s.from(3), s.pay(2, 0, 0)))
}

func TestAStreamThatNamesAnAccountOftenSendsEachTransferOnce(t *testing.T) {
	t.Parallel()
	s := newWorld(t).open()
	next, _ := s.listen("?account="+strings.Repeat(key(0).String()+",", maxStreamAccounts-1)+key(1).String(), "")
	s.eventually(func() bool { u := s.front.Usage(); return u.Streams == 1 && u.HeldBytes < 4<<10 })
	var transfers []ledger.Transfer
	for nonce := range uint64(history.CandidateStride + 100) {
		transfers = append(transfers, s.pay(0, 1, nonce))
	}
	s.seal(transfers...)
	for _, transfer := range transfers {
		require.Equal(t, s.id(transfer), dataOf[api.Transfer](t, next(api.EventTransfer)).ID)
	}
	block := as[api.Block](s.get("/v1/blocks/1?transfers=true"))
	require.Len(t, block.Transfers, len(transfers), "a block that is sent in parts is whole")
	require.Equal(t, hex.EncodeToString(transfers[history.CandidateStride]), block.Transfers[history.CandidateStride])
}

func TestProbesAreAnsweredWhenWaitsHaveTakenAllTheRoom(t *testing.T) {
	t.Parallel()
	const room = 20
	s := newWorld(t).openOn(vfs.NewMem(), holding(room*2<<10))
	transfer, ended := s.pay(0, 1, 0), make(chan answer, 3*room)
	for i := range cap(ended) {
		go func() { ended <- s.send(transfer, longWait) }()
		s.eventually(func() bool { return s.front.Usage().Waits+len(ended) == i+1 })
	}
	require.NotEmpty(t, ended, "there was room for every wait")
	require.Equal(t, "ok\n", string(s.get("/healthz").body))
	require.Equal(t, "ok\n", string(s.get("/readyz").body))
	s.seal(transfer)
	s.eventually(func() bool { return len(ended) == cap(ended) })
}
