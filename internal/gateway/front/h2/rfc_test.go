package h2

import (
	"bytes"
	"math"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// dialBare is dialRaw for a client that has yet to send its settings.
func dialBare(t *testing.T, h *host) (raw, *Conn) {
	near, far := net.Pipe()
	c, ended := h.serve(far, generous())
	t.Cleanup(func() { _ = near.Close() })
	return raw{http2.NewFramer(near, near), near, ended}, c
}

func TestARequestThatIsOnItsWayWhenTheServerLeavesIsAnswered(t *testing.T) {
	for _, echoesPing := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r, c := dialBare(t, &host{answer: echo})
			require.NoError(t, r.WriteSettings())
			c.Leave()
			require.EqualValues(t, math.MaxInt32, next[*http2.GoAwayFrame](t, r).LastStreamID)
			require.NoError(t, writeRequest(r.Framer, 1, true))
			require.EqualValues(t, 1, next[*http2.HeadersFrame](t, r).StreamID)
			if echoesPing {
				require.NoError(t, r.WritePing(true, [8]byte{}))
			}
			require.EqualValues(t, 1, next[*http2.GoAwayFrame](t, r).LastStreamID)
		})
	}
}

func TestWhatTheStandardAllowsIsAnswered(t *testing.T) {
	heads := make(chan Head, 3)
	r := dialRaw(t, generous(), &host{answer: func(s *Stream, head Head, _ []byte) {
		heads <- head
		echo(s, head, nil)
	}})
	require.NoError(t, writeRequest(r.Framer, 1, true, slices.Repeat([]hpack.HeaderField{{Name: "cookie", Value: "a=b"}}, 2*MaxFields)...))
	require.NoError(t, writeRequest(r.Framer, 3, true, hpack.HeaderField{Name: "te", Value: "Trailers"}))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: ":method", Value: "CONNECT"}))
	require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: ":authority", Value: "gateway:443"}))
	require.NoError(t, r.WriteHeaders(http2.HeadersFrameParam{StreamID: 5, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	for _, id := range []uint32{1, 3, 5} {
		require.Equal(t, id, next[*http2.HeadersFrame](t, r).StreamID)
		require.False(t, (<-heads).TooLarge)
	}
}

func TestTheFirstFrameMustBeSettings(t *testing.T) {
	r, _ := dialBare(t, &host{answer: echo})
	require.NoError(t, r.WritePing(false, [8]byte{}))
	require.NoError(t, r.socket.SetDeadline(time.Now().Add(time.Minute)))
	require.Equal(t, http2.ErrCodeProtocol, r.complaint(t))
}

func TestNoSettingTakesAStreamsWindowPastItsBound(t *testing.T) {
	r := dialRaw(t, generous(), new(host))
	require.NoError(t, writeRequest(r.Framer, 1, false))
	require.NoError(t, r.WriteWindowUpdate(1, 1))
	require.NoError(t, r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32}))
	require.Equal(t, http2.ErrCodeFlowControl, r.complaint(t))
}
