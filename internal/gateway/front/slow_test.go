package front

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The server has room to spare, so nothing but the time ends these requests.
func TestSlowClientsRunOutOfTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the real time limits")
	}
	t.Parallel()
	s := open(t, Config{})
	noHeaders, noBody, http2Conn := s.dial(1), s.dial(1), s.dial(1)
	_, _ = io.WriteString(noHeaders, "GET / HTTP/1.1\r\nHost: g")
	_, _ = io.WriteString(noBody, "POST / HTTP/1.1\r\nHost: g\r\nContent-Length: 2\r\n\r\nx")
	_, _ = io.WriteString(http2Conn, http2.ClientPreface)

	const sendsNoBody, takesNoReply = 1, 3
	framer, began := http2.NewFramer(http2Conn, http2Conn), time.Now()
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for _, id := range []uint32{sendsNoBody, takesNoReply} {
		var block bytes.Buffer
		for name, value := range map[string]string{":method": "POST", ":scheme": "http", ":path": "/who"} {
			require.NoError(t, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: name, Value: value}))
		}
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndStream: id == takesNoReply, EndHeaders: true}))
	}
	require.NoError(t, framer.WriteWindowUpdate(sendsNoBody, 1000))

	endedAfter := map[uint32]time.Duration{}
	for len(endedAfter) < 2 {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		data, isData := frame.(*http2.DataFrame)
		if frame.Header().Type == http2.FrameRSTStream || isData && data.StreamEnded() {
			endedAfter[frame.Header().StreamID] = time.Since(began)
		}
	}
	require.GreaterOrEqual(t, endedAfter[sendsNoBody], bodyTimeout)
	require.GreaterOrEqual(t, endedAfter[takesNoReply], writeTimeout)
	for _, conn := range []io.Reader{noHeaders, noBody} {
		_, err := io.ReadAll(conn)
		require.NoError(t, err, "it was not hung up on")
	}
}
