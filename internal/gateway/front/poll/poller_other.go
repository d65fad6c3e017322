//go:build !linux

package poll

import (
	"errors"
	"net"
)

// Adopt leaves the connection as it is.
func (*Socket) Adopt(*net.TCPConn, Owner) error { return errors.ErrUnsupported }

func forget(int) {}
