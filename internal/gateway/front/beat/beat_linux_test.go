package beat

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const patience = 20 * time.Second

// pair returns the two ends of a connection. The first has been adopted.
func pair(t *testing.T) (*conn, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	server := Adopt(accepted.(Conn)).(*conn)
	for _, end := range []net.Conn{server, client} {
		require.NoError(t, end.SetDeadline(time.Now().Add(patience)))
		t.Cleanup(func() { _ = end.Close() })
	}
	require.Equal(t, client.LocalAddr().String(), server.RemoteAddr().String())
	return server, client.(*net.TCPConn)
}

// A lost wake would leave an exchange to time out. The largest message fills the kernel's buffers, so that writers wait too.
func TestEveryByteIsEchoedWhetherFewSpeakOrMany(t *testing.T) {
	for _, count := range []int{1, 4 * crowd} {
		var ends errgroup.Group
		for i := range count {
			server, client := pair(t)
			ends.Go(func() error {
				defer func() { _ = server.CloseWrite() }()
				_, err := io.CopyBuffer(server, server, make([]byte, 4096))
				return err
			})
			sizes := []int{1, 100, 4095, 4096, 4097, 1, 8192, 1, 1, 1}
			if i == 0 {
				sizes = append(sizes, 16<<20)
			}
			ends.Go(func() error { return exchange(client, sizes) })
		}
		require.NoError(t, ends.Wait())
	}
}

func exchange(client *net.TCPConn, sizes []int) error {
	for _, size := range sizes {
		sent, got := make([]byte, size), make([]byte, size)
		_, _ = rand.Read(sent)
		go func() { _, _ = client.Write(sent) }()
		if size > 1<<20 {
			time.Sleep(100 * time.Millisecond) // for the echo to back up
		}
		if _, err := io.ReadFull(client, got); err != nil {
			return err
		} else if !bytes.Equal(sent, got) {
			return io.ErrUnexpectedEOF
		}
	}
	_ = client.CloseWrite()
	_, err := io.ReadAll(client)
	return err
}

func TestAnEndThatCameWithTheLastBytesIsRead(t *testing.T) {
	server, client := pair(t)
	_, err := io.WriteString(client, "last")
	require.NoError(t, err)
	require.NoError(t, client.Close())
	time.Sleep(10 * Period)
	<-server.readable.woken // the one wake that both brought
	require.NoError(t, server.SetReadDeadline(time.Now().Add(patience/4)))
	got, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "last", string(got))
}

func TestADeadlineOrACloseEndsAWait(t *testing.T) {
	for name, wait := range map[string]func(*conn) (int, error){
		"read":  func(c *conn) (int, error) { return c.Read(make([]byte, 1)) },
		"write": func(c *conn) (int, error) { return c.Write(make([]byte, 64<<20)) },
	} {
		server, _ := pair(t)
		require.NoError(t, server.SetDeadline(time.Now().Add(10*Period)))
		_, err := wait(server)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded, name)

		require.NoError(t, server.SetDeadline(time.Time{}))
		time.AfterFunc(10*Period, func() { _ = server.Close() })
		_, err = wait(server)
		require.ErrorIs(t, err, net.ErrClosed, name)
	}
}

func TestAClosedConnectionLeavesItsDescriptorsNextOwnerAlone(t *testing.T) {
	closed, peer := pair(t)
	require.NoError(t, closed.Close())
	_, err := io.ReadAll(peer)
	require.NoError(t, err, "no copy of the socket is left open")
	raw, _ := closed.SyscallConn()
	require.ErrorIs(t, raw.Write(func(uintptr) bool { panic("it was given a descriptor") }), net.ErrClosed)
	require.ErrorIs(t, closed.CloseWrite(), net.ErrClosed)
	require.ErrorIs(t, closed.Close(), net.ErrClosed)
}

// Go's poller forgets a ring that came before the wait, and a bell that has rung and not been read rings no more.
func TestABellThatRangBeforeTheWaitIsHeard(t *testing.T) {
	must := func(fd int, err error) int {
		require.NoError(t, err)
		return fd
	}
	sockets, bell, ready := must(unix.EpollCreate1(0)), must(unix.EpollCreate1(0)), must(unix.Eventfd(1, 0))
	require.NoError(t, unix.SetNonblock(bell, true))
	p := &poller{sockets: sockets, bell: os.NewFile(uintptr(bell), "epoll")}
	t.Cleanup(func() { _, _, _ = p.bell.Close(), unix.Close(sockets), unix.Close(ready) })
	require.NoError(t, unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}))
	require.NoError(t, unix.EpollCtl(sockets, unix.EPOLL_CTL_ADD, ready, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}))
	time.Sleep(10 * Period)
	heard := make(chan struct{})
	go func() {
		p.awaitBell()
		close(heard)
	}()
	select {
	case <-heard:
	case <-time.After(patience / 2):
		require.FailNow(t, "the poller slept through an event")
	}
}
