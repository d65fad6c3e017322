package devnet

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
	"time"
)

// A devnet's ports lie above those of a layout for several machines, and below
// those that kernels give to outgoing connections, so that a node which is
// down finds its port free when it comes back.
const (
	lowestPort    = 16384
	portsEnd      = 32768
	portsPerClaim = 32
)

// A claim keeps other devnets off a run of TCP ports while this one lives, by
// holding the first UDP port of every portsPerClaim.
type claim []io.Closer

func (c claim) Close() (err error) {
	for _, socket := range c {
		err = errors.Join(err, socket.Close())
	}
	return err
}

// claimFreePorts finds count ports in a row.
func claimFreePorts(count int) (first int, c claim, err error) {
	const tries = 200
	for range tries {
		first = lowestPort + portsPerClaim*rand.IntN((portsEnd-lowestPort-count)/portsPerClaim)
		if c, err = claimPorts(first, count); err == nil {
			return first, c, nil
		}
	}
	return 0, nil, fmt.Errorf("found no %d free ports in a row: %w", count, err)
}

// reclaimPorts allows for a claim that has only just been closed: a process
// that was being started at that moment holds a copy of it until its exec.
// A listener is refused at once, since it may be a node that outlived its devnet.
func reclaimPorts(first, count int) (claim, error) {
	const patience, pause = 5 * time.Second, 50 * time.Millisecond
	for deadline := time.Now().Add(patience); ; time.Sleep(pause) {
		if c, err := claimPorts(first, count); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return c, err
		}
	}
}

func claimPorts(first, count int) (c claim, err error) {
	for port := first; port < first+count; port++ {
		address := net.JoinHostPort(loopback, strconv.Itoa(port))
		if (port-first)%portsPerClaim == 0 {
			socket, err := net.ListenPacket("udp", address)
			if err != nil {
				return nil, errors.Join(err, c.Close())
			}
			c = append(c, socket)
		}
		// Dialling, unlike listening, leaves nothing that a process being
		// started at this moment could inherit and keep from the node.
		if conn, err := net.Dial("tcp", address); err == nil {
			return nil, errors.Join(fmt.Errorf("another program listens on %s", address), conn.Close(), c.Close())
		}
	}
	return c, nil
}
