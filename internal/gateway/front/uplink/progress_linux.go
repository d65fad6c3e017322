package uplink

import (
	"time"

	"golang.org/x/sys/unix"
)

// ProgressOf asks the kernel about a TCP socket.
func ProgressOf(fd uintptr) (Progress, bool) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Segs_out == 0 { // some sandboxes leave the counters out
		return Progress{}, false
	}
	far := time.Duration(info.Min_rtt)*time.Microsecond > lookEvery
	return Progress{AcknowledgedBytes: info.Bytes_acked, UnsentBytes: info.Notsent_bytes, Slow: far || info.Snd_wnd < info.Snd_mss}, true
}
