package front

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func postInChunks(headers, trailers string) string {
	return "POST / HTTP/1.1\r\nHost: g\r\n" + headers + "Transfer-Encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\n" + trailers + "\r\n"
}

func TestAnHTTP1ConnectionFindsItsNextRequest(t *testing.T) {
	t.Parallel()
	cookie := "Cookie: a=" + strings.Repeat("b", 2*readBufferBytes) + "\r\n"
	for name, first := range map[string]string{
		"chunks":                   postInChunks("", ""),
		"chunks after a long head": postInChunks(cookie, ""),
		"chunks with trailers":     postInChunks("", "Digest: x\r\n"),
		"an empty line":            "POST / HTTP/1.1\r\nHost: g\r\nContent-Length: 2\r\n\r\nok\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, Config{})
			conn := s.dial(1)
			input := bufio.NewReader(conn)
			_, _ = io.WriteString(conn, first+get("/slow"))
			require.Equal(t, "ok", s.read(input))
			require.Equal(t, "read", s.read(input))
		})
	}
}

func TestARequestWithALengthAndChunksIsItsConnectionsLast(t *testing.T) {
	t.Parallel()
	s := open(t, Config{})
	conn := s.dial(1)
	input := bufio.NewReader(conn)
	_, _ = io.WriteString(conn, postInChunks("content-LENGTH: 3\r\n", "")+get("/slow"))
	require.Equal(t, "ok", s.read(input))
	_, err := input.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func TestOnlyHTTP10MayLeaveOutTheHost(t *testing.T) {
	t.Parallel()
	s := open(t, Config{})
	require.EqualValues(t, Malformed, s.ask(s.dial(1), "GET /slow HTTP/1.1\r\n\r\n"))
	require.Equal(t, "read", s.ask(s.dial(1), "GET /slow HTTP/1.0\r\n\r\n"))
}

func TestAnHTTP2ClientThatWaitsForLeaveToSendItsBodyGetsIt(t *testing.T) {
	t.Parallel()
	s := open(t, Config{})
	transport := &http.Transport{Protocols: new(http.Protocols), ExpectContinueTimeout: time.Hour}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.address, strings.NewReader("ok"))
	require.NoError(t, err)
	request.Header.Set("Expect", "100-continue")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, "ok", content(t, response))
}

func TestBadChunksAreRefusedAndEndTheirConnection(t *testing.T) {
	t.Parallel()
	s := open(t, Config{})
	for _, chunks := range []string{"x\r\nok\r\n0\r\n\r\n", "1\r\nlonger\r\n0\r\n\r\n", "0\r\n" + strings.Repeat("A: b\r\n", 200) + "\r\n"} {
		input := bufio.NewReader(s.send(1, "POST / HTTP/1.1\r\nHost: g\r\nTransfer-Encoding: chunked\r\n\r\n"+chunks+get("/slow")))
		require.EqualValues(t, Malformed, s.read(input))
		_, err := input.ReadByte()
		require.ErrorIs(t, err, io.EOF)
	}
}
