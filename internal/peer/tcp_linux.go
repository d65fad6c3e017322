package peer

import "golang.org/x/sys/unix"

// tuneSocket sets options that only help, so a kernel that refuses one is not an error.
func tuneSocket(fd int, loopback bool) {
	// Lanes fall idle between blocks. Under CUBIC or Reno, Linux then goes back to slow start, and
	// a burst takes several round trips; BBR keeps its window. On loopback a round trip is free, and
	// BBR's pacing timers are not.
	congestion := "bbr"
	if loopback {
		congestion = "reno"
	}
	_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion)

	// What the kernel has taken cannot be withdrawn, so it is to hold only about one write that it has yet to send.
	if !loopback {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, flushBytes)
	}

	// A dialled connection may borrow the port of a node that is down on the same machine. This lets
	// that node listen there again.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
}
