package gateway

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/ledger"
)

// None of these tests is parallel, since each weighs the heap.

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// openStreams makes one request many times on one HTTP/2 connection, and returns that and a count of the replies.
func openStreams(t *testing.T, s *site, count int, method, target, body string) (*net.TCPConn, *atomic.Int64) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = io.WriteString(conn, http2.ClientPreface)
	require.NoError(t, err)
	framer, answered := http2.NewFramer(conn, nil), new(atomic.Int64)
	require.NoError(t, framer.WriteSettings())
	go func() {
		for reader := http2.NewFramer(nil, conn); ; {
			frame, err := reader.ReadFrame()
			if err != nil {
				return
			}
			if kind := frame.Header().Type; kind == http2.FrameHeaders || kind == http2.FrameRSTStream {
				answered.Add(1)
			}
		}
	}()
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", method}, {":scheme", "http"}, {":path", target}} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	const frameBytes = 16 << 10
	for i := range count {
		id, rest := uint32(2*i+1), bytes.NewBuffer(block.Bytes())
		first := rest.Next(frameBytes)
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: first, EndHeaders: rest.Len() == 0, EndStream: body == ""}))
		for rest.Len() > 0 {
			next := rest.Next(frameBytes)
			require.NoError(t, framer.WriteContinuation(id, rest.Len() == 0, next))
		}
		if body != "" {
			require.NoError(t, framer.WriteData(id, true, []byte(body)))
		}
	}
	tcp, _ := conn.(*net.TCPConn)
	return tcp, answered
}

// requireCharged allows a heap of three times what clients are charged. The bound of 1 GiB is four times that.
func requireCharged(t *testing.T, s *site, before int) {
	const slackBytes = 4 << 20
	kept, charged := liveBytes()-before, s.front.Usage().HeldBytes
	require.Less(t, kept, 3*charged+slackBytes, "the requests keep %d KiB, and are charged for %d KiB", kept>>10, charged>>10)
}

func TestAWaitIsChargedForAllThatItKeeps(t *testing.T) {
	const waits = 400
	padding := strings.Repeat("0", 90_000)
	for _, name := range []string{"receipt", "submission"} {
		t.Run(name, func(t *testing.T) {
			s := newWorld(t).open()
			transfer := s.pay(0, 1, 1) // it waits for nonce 0
			method, target, body := http.MethodGet, "/v1/transfers/"+s.id(transfer)+"/receipt?wait=final&timeout="+padding+"10m", ""
			if name == "submission" {
				method, target = http.MethodPost, "/v1/transfers?wait=final&known_signers=0&timeout="+padding+"10m"
				body = `{"transfer":"` + hex.EncodeToString(transfer) + `"}`
			}
			before := liveBytes()
			_, answered := openStreams(t, s, waits, method, target, body)
			s.eventually(func() bool { return s.front.Usage().Waits+int(answered.Load()) == waits })
			requireCharged(t, s, before)
		})
	}
}

func TestAWaitByIDIsChargedForTheBulkTransferThatItFinds(t *testing.T) {
	const waits = 400
	w := newWorld(t)
	s := w.open()
	w.seal()
	bulk := w.bulk(0, slices.Repeat([]ledger.Row{{To: key(1), Amount: 1, Memo: make([]byte, ledger.MaxMemoBytes)}}, ledger.MaxBulkRows))
	w.seal(w.placed(bulk)...)
	s.settle()
	before := liveBytes()
	_, answered := openStreams(t, s, waits, http.MethodGet, "/v1/transfers/"+s.id(bulk)+"?wait=final&timeout=10m", "")
	s.eventually(func() bool { return s.front.Usage().Waits+int(answered.Load()) == waits })
	requireCharged(t, s, before)
}

func TestAnIdleConnectionKeepsNoMoreThanItCountsFor(t *testing.T) {
	const connections = 300
	w := newWorld(t)
	s := w.openOn(vfs.NewMem(), func(g *Gateway) {
		g.front = front.NewServer(front.Config{MaxConnections: connections, KeepHeader: seenField}, (*handler)(g))
	})
	request := []byte("GET /healthz HTTP/1.1\r\nHost: gateway\r\nX-Padding: " + strings.Repeat("0", 90_000) + "\r\n\r\n")
	before := liveBytes()
	for range connections {
		conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		if _, err := conn.Write(request); err == nil {
			_, _ = http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // a gateway that is full may close it instead
		}
	}
	kept, bound := liveBytes()-before, connections*front.ConnectionBytes
	require.Less(t, kept, bound, fmt.Sprintf("%d idle connections keep %d KiB each", s.front.Usage().Connections, kept/connections>>10))
}

// The rig's chain has 202 blocks. A real page has 1,000, each with the certificate of 200 signers.
func TestAListOfBlocksIsChargedWhileItWaitsForTheBucket(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a far bucket")
	}
	const requests = 200
	s, _, _ := skipping(t)
	require.NoError(t, s.archiveLimits.all.Acquire(t.Context(), archiveCalls)) // as a flood of reads does
	defer s.archiveLimits.all.Release(archiveCalls)
	before := liveBytes()
	_, answered := openStreams(t, s, requests, http.MethodGet, "/v1/blocks?limit=1000", "")
	s.eventually(func() bool {
		var stacks strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
		return strings.Count(stacks.String(), "semaphore.(*Weighted).Acquire")+int(answered.Load()) >= requests
	})
	requireCharged(t, s, before)
}

func TestAClosedConnectionKeepsNothing(t *testing.T) {
	const connections = 200
	s := newWorld(t).open()
	before := liveBytes()
	for range connections {
		conn, _ := openStreams(t, s, 1, http.MethodGet, "/healthz?"+strings.Repeat("~", 90_000), "")
		require.NoError(t, conn.CloseWrite())
	}
	s.eventually(func() bool { return s.front.Usage().Connections == 0 })
	kept := liveBytes() - before
	require.Less(t, kept, connections*front.ConnectionBytes/2, "%d connections that count against no limit keep %d KiB each", connections, kept/connections>>10)
}
