package poll

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type bell chan struct{}

func (b bell) Wake(time.Time) Queue {
	b <- struct{}{}
	return nil
}

// pair returns a socket, what its owner hears, and the other end.
func pair(t *testing.T) (*Socket, bell, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	accepted, err := listener.Accept()
	require.NoError(t, err)
	s, woken := new(Socket), make(bell, 1)
	require.NoError(t, s.Adopt(accepted.(*net.TCPConn), woken))
	t.Cleanup(func() { _, _ = s.Close(), client.Close() })
	return s, woken, client
}

func TestNoByteIsMissedWhetherTheReaderParksOrWaits(t *testing.T) {
	s, woken, client := pair(t)
	go func() {
		buffer := make([]byte, 2) // so some reads fill it
		for round := 0; ; round++ {
			if round%2 == 0 && s.Park() {
				<-woken
			}
			n, err := s.Read(buffer)
			if err != nil {
				return
			}
			s.WriteNow(buffer[:n])
		}
	}()
	for round := range 2000 {
		sent, got := []byte{byte(round), 1, 2, 3, 4}[:1+round%5], make([]byte, 1+round%5)
		for i := range sent {
			_, err := client.Write(sent[i : i+1])
			require.NoError(t, err)
		}
		_, err := io.ReadFull(client, got)
		require.NoError(t, err)
		require.Equal(t, sent, got)
	}
}

func TestAnEndThatComesWithTheLastBytesIsRead(t *testing.T) {
	s, _, client := pair(t)
	_, err := client.Write([]byte("bye"))
	require.NoError(t, err)
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return s.ending.Load() && s.state.Load() == stirred }, time.Minute, time.Millisecond)

	require.Equal(t, 3, s.ReadNow(make([]byte, 100)))
	require.False(t, s.Park(), "no event would wake it")
	_, err = s.Read(make([]byte, 100))
	require.ErrorIs(t, err, io.EOF)
}

func TestAWriteWaitsForRoomUntilItsDeadline(t *testing.T) {
	s, _, client := pair(t)
	data := make([]byte, 32<<20)
	go func() {
		_, err := io.CopyN(io.Discard, client, int64(len(data)))
		assert.NoError(t, err)
		_, _ = client.Write([]byte{1})
	}()
	written, err := s.WriteBy(time.Now().Add(time.Minute), data)
	require.NoError(t, err)
	require.Equal(t, len(data), written)
	_, err = s.Read(make([]byte, 1))
	for err == nil {
		_, err = s.WriteBy(time.Now().Add(50*time.Millisecond), data)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestClosingEndsEveryWait(t *testing.T) {
	s, _, _ := pair(t)
	ended := make(chan error)
	go func() {
		_, err := s.Read(make([]byte, 1))
		ended <- err
	}()
	go func() {
		_, err := s.WriteBy(time.Now().Add(time.Minute), make([]byte, 64<<20))
		ended <- err
	}()
	require.Eventually(t, func() bool { return s.state.Load() == blocked && s.wantsRoom.Load() }, time.Minute, time.Millisecond)
	require.NoError(t, s.Close())
	require.ErrorIs(t, <-ended, net.ErrClosed)
	require.ErrorIs(t, <-ended, net.ErrClosed)

	s, woken, _ := pair(t)
	for !s.Park() {
		s.ReadNow(make([]byte, 1))
	}
	require.NoError(t, s.Close())
	<-woken
}
