package peer

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBBRBeginsAfreshOnlyOnALinkThatIsNotFull(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialled.Close()
	far, err := listener.Accept()
	require.NoError(t, err)
	defer far.Close()
	conn, fd := quiet(dialled).(*quietConn), 0
	require.NoError(t, conn.raw.Control(func(open uintptr) { fd = int(open) }))
	if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") != nil {
		t.Skip("this kernel does not allow BBR")
	}
	knowsBandwidth := func() bool {
		info, err := unix.GetsockoptTCPCCBBRInfo(fd, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
		return err == nil && info.Bw_lo|info.Bw_hi != 0
	}
	writeWhenDue := func() {
		conn.renewedAt = time.Time{}
		_, err := conn.Write(nil)
		require.NoError(t, err)
	}

	sent := 0
	for err == nil { // until the reader's buffer and the writer's are full
		var n int
		require.NoError(t, conn.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		n, err = conn.Write(make([]byte, 1<<20))
		sent += n
	}
	require.NoError(t, conn.SetWriteDeadline(time.Time{}))
	writeWhenDue()
	require.True(t, knowsBandwidth())

	_, err = io.CopyN(io.Discard, far, int64(sent))
	require.NoError(t, err)
	require.Eventually(t, func() bool { writeWhenDue(); return !knowsBandwidth() }, time.Minute, 10*time.Millisecond)
	name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	require.NoError(t, err)
	require.Equal(t, "bbr", name)
}
