package peer

import (
	"time"

	"golang.org/x/sys/unix"
)

// Every 10 s, unless it has seen a new least round trip, BBR lets only four packets be in flight for 200 ms and a round trip,
// so that the queue which it has built can drain. A link that is seldom idle, but far from full, has built no queue. It
// only stalls, for 3% of the time, and that sets the p99 of quick blocks. No option turns this off, but the 10 s begin again
// when BBR does, and a new start keeps the window. So a link that is not full starts BBR again before that time is up.
// A full one is left to BBR. See journal/bbrs-pause.md.

// renewBBREvery leaves time for three tries, since a link may be in the middle of a burst at one.
const renewBBREvery = 3 * time.Second

// renewBBR begins BBR afresh on a socket that uses it, unless writes are waiting to be sent, or it is making up for a loss.
func renewBBR(fd int) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Notsent_bytes > 0 || info.Ca_state != 0 {
		return
	}
	if name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || name != "bbr" {
		return
	}
	if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") == nil { // asking for the same does nothing
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") // it was allowed before
	}
}
