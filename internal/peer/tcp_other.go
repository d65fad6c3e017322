//go:build !linux

package peer

import "net"

func quiet(conn net.Conn) net.Conn { return conn }

func tuneSocket(int, bool) {}
