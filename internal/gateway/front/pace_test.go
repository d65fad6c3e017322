package front

import (
	"bufio"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// A pipe is a connection that holds nothing and has no file, and so can be used in simulated time.
type pipe struct{ net.Conn }

func (pipe) SyscallConn() (syscall.RawConn, error) { return noFile{}, nil }
func (pipe) CloseWrite() error                     { return nil }
func (pipe) RemoteAddr() net.Addr                  { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

type noFile struct{}

func (noFile) Control(func(uintptr)) error    { return syscall.EBADF }
func (noFile) Read(func(uintptr) bool) error  { return syscall.EBADF }
func (noFile) Write(func(uintptr) bool) error { return syscall.EBADF }

// inSimulatedTime runs a test with one connection to a site.
func inSimulatedTime(t *testing.T, test func(*testing.T, *site, net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{t: t}
		s.Server = NewServer(Config{}, s)
		near, far := net.Pipe()
		s.accept(pipe{far})
		defer func() {
			assert.NoError(t, near.Close())
			time.Sleep(time.Minute)
			assert.Zero(t, s.Usage())
		}()
		test(t, s, near)
	})
}

// A slowLink delivers so many bytes a second.
type slowLink struct {
	net.Conn
	rate int
}

func (l slowLink) Read(buffer []byte) (int, error) {
	n, err := l.Conn.Read(buffer[:min(len(buffer), l.rate)])
	time.Sleep(time.Duration(n) * time.Second / time.Duration(l.rate))
	return n, err
}

func TestAnHTTP2ClientOnASlowLinkGetsAllItsReplies(t *testing.T) {
	const replies = 8
	for name, windows := range map[string]struct{ stream, connection uint32 }{
		"they wait for the connection's window":        {1 << 30, 1},
		"their own windows open late, behind the rest": {1 << 16, 1 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(t *testing.T, _ *site, conn net.Conn) {
				_, err := io.WriteString(conn, http2.ClientPreface)
				require.NoError(t, err)
				c := &rawClient{Framer: http2.NewFramer(conn, slowLink{conn, 8000}), t: t}
				require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windows.stream}))
				require.NoError(t, c.WriteWindowUpdate(0, windows.connection))
				c.get("/large", replies)
				for got := uint32(0); got < replies<<20; {
					frame, err := c.ReadFrame()
					require.NoError(t, err)
					header := frame.Header()
					require.NotEqual(t, http2.FrameRSTStream, header.Type, "after %d bytes", got)
					if header.Type == http2.FrameData {
						if got += header.Length; got < replies<<20 {
							require.NoError(t, c.WriteWindowUpdate(0, header.Length))
							require.NoError(t, c.WriteWindowUpdate(header.StreamID, header.Length))
						}
					}
				}
			})
		})
	}
}

func TestAClientIsCutOffOnlyOnceItStopsTakingItsReply(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, s *site, conn net.Conn) {
		_, err := io.WriteString(conn, get("/large"))
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, slowLink{conn, 1000}, 200_000)
		require.NoError(t, err)
		time.Sleep(writeTimeout - 2*time.Second)
		require.Equal(t, 1, s.Usage().Connections)
		time.Sleep(5 * time.Second)
		require.Zero(t, s.Usage())
	})
}

func TestAClientThatAsksToCloseHearsARefusalAfterItsSlowBody(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, s *site, conn net.Conn) {
		_, err := io.WriteString(conn, "POST / HTTP/1.1\r\nHost: g\r\nConnection: close\r\nContent-Length: 7000000\r\n\r\n")
		require.NoError(t, err)
		kernel := bufio.NewReader(conn)
		_, err = kernel.Peek(1)
		require.NoError(t, err)
		for range 14 {
			time.Sleep(time.Second)
			_, err := conn.Write(make([]byte, 500_000))
			require.NoError(t, err)
		}
		require.EqualValues(t, TooLarge, s.read(kernel))
		time.Sleep(lingerTimeout)
		require.Zero(t, s.Usage(), "it is closed in the end")
	})
}

func TestARefusedBodyThatNeverEndsDoesNotKeepItsConnection(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, s *site, conn net.Conn) {
		require.EqualValues(t, TooLarge, s.ask(conn, "POST / HTTP/1.0\r\nContent-Length: 7000000\r\n\r\n"))
		time.Sleep(bodyTimeout + 2*time.Second)
		require.Zero(t, s.Usage())
	})
}

func TestAQuietClientGetsItsStreamsBackAfterAnOverload(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, s *site, conn net.Conn) {
		wallet := s.speakHTTP2(conn)
		synctest.Wait()
		slots := s.starve(transport)
		wallet.get("/wait", 1)
		time.Sleep(2 * mostLag)
		slots.release()
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Second)))
		require.Equal(t, 1, wallet.nextLimit())
		require.Greater(t, wallet.nextLimit(), 1, "its wait leaves it no stream")
	})
}

func TestAConnectionThatIsGreetedVeryLateBeginsWithOneStream(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, s *site, conn net.Conn) {
		slots := s.starve(transport)
		_, err := io.WriteString(conn, http2.ClientPreface)
		require.NoError(t, err)
		time.Sleep(2 * mostLag)
		slots.release()
		require.Equal(t, 1, (&rawClient{Framer: http2.NewFramer(conn, conn), t: t}).nextLimit())
	})
}

// nextLimit sends nothing, and reads until it is told how many streams it may have.
func (c *rawClient) nextLimit() int {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if settings, ok := frame.(*http2.SettingsFrame); ok {
			if limit, ok := settings.Value(http2.SettingMaxConcurrentStreams); ok {
				return int(limit)
			}
		}
	}
}

// A closed socket would answer the client's next bytes with a reset, and drop the rest of the reply.
func TestALingerOutlastsAReplyThatTheKernelStillHolds(t *testing.T) {
	s := open(t, Config{})
	narrow := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2<<10) })
	}}
	client, err := narrow.Dial("tcp", s.address)
	require.NoError(t, err)
	defer client.Close()
	s.ask(client, get("/"))
	c := s.stopListening()[0]
	if _, ok := c.socket.progress(); !ok {
		t.Skip("this kernel does not say what it has sent")
	}
	reply := make([]byte, 32<<10) // far more than the client has room for
	_, err = c.socket.Write(reply)
	require.NoError(t, err)
	c.mu.Lock()
	c.linger = time.NewTimer(time.Hour)
	c.mu.Unlock()
	c.endLinger()
	require.Equal(t, 1, s.Usage().Connections)
	_, err = io.ReadFull(client, reply)
	require.NoError(t, err)
	c.endLinger()
	require.Zero(t, s.Usage().Connections)
}

func TestARefusalOfTheHeadOrOfAChunkOutlastsASlowBody(t *testing.T) {
	const chunked = "POST / HTTP/1.1\r\nHost: g\r\nTransfer-Encoding: chunked\r\n\r\n"
	for start, reason := range map[string]Reason{
		get("/", strings.Repeat("A: b\r\n", 200)+"A: b"):                  TooLarge,
		get("/", "Content-Length : 14"):                                   Malformed,
		chunked + "x\r\n":                                                 Malformed,
		chunked + "500000\r\n" + strings.Repeat("y", 5<<20) + "\r\nx\r\n": TooLarge,
	} {
		inSimulatedTime(t, func(t *testing.T, s *site, conn net.Conn) {
			_, err := io.WriteString(conn, start)
			require.NoError(t, err)
			kernel := bufio.NewReader(conn)
			_, err = kernel.Peek(1)
			require.NoError(t, err)
			for range 14 {
				time.Sleep(time.Second)
				_, err := io.WriteString(conn, "y")
				require.NoError(t, err)
			}
			require.EqualValues(t, reason, s.read(kernel))
			time.Sleep(3 * time.Second)
			require.Zero(t, s.Usage(), "it has had its time")
		})
	}
}
