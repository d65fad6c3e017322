package h2

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// settle returns once the server has acted on all that was written.
func (r raw) settle(t *testing.T) {
	require.NoError(t, r.WritePing(false, [8]byte{}))
	next[*http2.PingFrame](t, r)
}

func TestRepliesThatShareASmallWindowAllArriveWhole(t *testing.T) {
	client := dial(t, &host{answer: func(s *Stream, head Head, _ []byte) {
		echo(s, head, []byte(strings.Repeat(head.Target[2:], 200_000)))
	}}, nil)
	var callers sync.WaitGroup
	for _, letter := range strings.Split("abcdefghijklmnopqrstuvwxyz", "") {
		callers.Go(func() {
			_, reply, err := call(t.Context(), client, "GET", "/?"+letter, nil)
			assert.NoError(t, err)
			assert.Equal(t, []int{200_000, 200_000}, []int{len(reply), strings.Count(string(reply), letter)})
		})
	}
	callers.Wait()
}

func TestAReplyWaitsForRoomInTheClientsWindow(t *testing.T) {
	r := dialRaw(t, generous(), &host{answer: func(s *Stream, head Head, _ []byte) { echo(s, head, []byte("reply")) }})
	require.NoError(t, r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for id := uint32(1); id < 100; id += 2 {
		require.NoError(t, writeRequest(r.Framer, id, true))
		next[*http2.HeadersFrame](t, r)
	}
	require.NoError(t, r.WriteWindowUpdate(0, 1))
	require.NoError(t, r.WriteWindowUpdate(51, 100))
	data := next[*http2.DataFrame](t, r)
	require.Equal(t, []any{uint32(51), "reply", true}, []any{data.StreamID, string(data.Data()), data.StreamEnded()})
}

func TestHeadersThatNeverEndAreChargedBeforeTheyAreRead(t *testing.T) {
	h := new(host)
	r := dialRaw(t, generous(), h)
	require.NoError(t, r.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x82}}))
	require.NoError(t, r.WriteContinuation(1, false, []byte{0x86}))
	require.Greater(t, h.heldBytes.Load(), int64(generous().MaxHeaderBytes))
}

func TestAReplyThatComesBeforeTheBodyIsNotFollowedByAReset(t *testing.T) {
	r := dialRaw(t, generous(), &host{early: true, answer: func(s *Stream, _ Head, _ []byte) {
		s.Send(http.StatusTooManyRequests, nil, []byte("later"), true)
	}})
	require.NoError(t, writeRequest(r.Framer, 1, false))
	require.True(t, next[*http2.DataFrame](t, r).StreamEnded())
	require.IsType(t, new(http2.WindowUpdateFrame), next[http2.Frame](t, r), "a client may send all of its body before it reads")
}

func TestBreachesOfTheProtocolAreToldOf(t *testing.T) {
	with := func(name, value string) func(raw) error {
		return func(r raw) error { return writeRequest(r.Framer, 5, true, hpack.HeaderField{Name: name, Value: value}) }
	}
	for name, breach := range map[string]func(raw) error{
		"data for no stream":   func(r raw) error { return r.WriteData(5, true, nil) },
		"a reset of no stream": func(r raw) error { return r.WriteRSTStream(5, http2.ErrCodeCancel) },
		"credit for no stream": func(r raw) error { return r.WriteWindowUpdate(5, 1) },
		"an old id":            func(r raw) error { return writeRequest(r.Framer, 1, true) },
		"a request as trailer": func(r raw) error { return writeRequest(r.Framer, 3, true) },
		"its own parent":       func(r raw) error { return r.WritePriority(3, http2.PriorityParam{StreamDep: 3}) },
		"transfer-encoding":    with("transfer-encoding", "chunked"),
		"te":                   with("te", "gzip"),
	} {
		t.Run(name, func(t *testing.T) {
			r := dialRaw(t, generous(), new(host))
			require.NoError(t, writeRequest(r.Framer, 3, false))
			require.NoError(t, breach(r))
			require.Equal(t, http2.ErrCodeProtocol, r.complaint(t))
		})
	}
}

func (r raw) complaint(t *testing.T) http2.ErrCode {
	for {
		switch f := next[http2.Frame](t, r).(type) {
		case *http2.RSTStreamFrame:
			return f.ErrCode
		case *http2.GoAwayFrame:
			return f.ErrCode
		}
	}
}
