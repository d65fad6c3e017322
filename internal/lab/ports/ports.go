// Package ports sets TCP ports on loopback aside for whatever must know its address before it
// listens, or must get it back after it was down. Anything else should listen on port 0.
//
// A claim binds every user of this package on the machine, and ends with its process. It is a UDP
// socket on the first port of each block, since the TCP port must stay free for its listener.
package ports

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"
)

// Claims lie above the ports of a layout for several machines, and below those
// that kernels give to outgoing connections unless they are told otherwise.
const (
	lowest    = 16384
	end       = 32768
	blockSize = 32
)

// A mark is the UDP port, counted from the start of a block, that says something of the block.
type mark int

const (
	inUse mark = iota
	kept
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Simulated says that the process has a loopback to itself, in memory, so that it needs no real ports.
var Simulated atomic.Bool

// simulatedPorts counts those given out there.
var simulatedPorts atomic.Int64

// A Claim holds ports in a row until it is closed.
type Claim struct {
	First   int
	count   int
	sockets []io.Closer
}

// Address returns the host and port of the claim's ith port.
func (c *Claim) Address(i int) string {
	return netip.AddrPortFrom(loopback, uint16(c.First+i)).String()
}

// Close gives the ports up.
func (c *Claim) Close() (err error) {
	for _, socket := range c.sockets {
		err = errors.Join(err, socket.Close())
	}
	c.sockets = nil
	return err
}

// Find claims count free ports in a row.
func Find(count int) (c *Claim, err error) {
	if Simulated.Load() {
		return &Claim{First: lowest + int(simulatedPorts.Add(int64(count))) - count, count: count}, nil
	}
	starts := (end-lowest-count)/blockSize + 1
	for _, block := range rand.Perm(max(starts, 1)) {
		c, err = claim(lowest+block*blockSize, count)
		if err == nil {
			return c, nil
		}
	}
	return nil, fmt.Errorf("found no %d free ports in a row from %d to %d: %w", count, lowest, end-1, err)
}

// claim takes ports that nobody uses or keeps.
func claim(first, count int) (*Claim, error) {
	c, err := use(first, count)
	if err != nil {
		return nil, err
	}
	probe, err := markBlocks(first, count, kept)
	if err == nil {
		err = probe.Close()
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Reclaim takes ports that Find once gave. A listener there is refused at
// once, since it may be a node that outlived its devnet.
func Reclaim(first, count int) (*Claim, error) {
	if Simulated.Load() {
		return &Claim{First: first, count: count}, nil
	}
	return patiently(func() (*Claim, error) { return use(first, count) })
}

// Keep leaves the ports to Reclaim alone, even after c is closed, until the result is closed too.
func (c *Claim) Keep() (*Claim, error) { return Keep(c.First, c.count) }

// Keep is Claim.Keep, for ports that another process has claimed.
func Keep(first, count int) (*Claim, error) {
	if Simulated.Load() {
		return &Claim{First: first, count: count}, nil
	}
	return patiently(func() (*Claim, error) { return markBlocks(first, count, kept) })
}

// patiently retries, to allow for a socket that has only just been closed: a process that was being
// started at that moment holds a copy of it until its exec.
func patiently(try func() (*Claim, error)) (*Claim, error) {
	const timeout, pause = 5 * time.Second, 50 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; time.Sleep(pause) {
		if c, err := try(); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return c, err
		}
	}
}

func use(first, count int) (*Claim, error) {
	c, err := markBlocks(first, count, inUse)
	if err != nil {
		return nil, err
	}
	for i := range count {
		// Dialling, unlike listening, leaves nothing that a process being
		// started at this moment could inherit and keep from the node.
		if conn, err := net.Dial("tcp", c.Address(i)); err == nil {
			return nil, errors.Join(fmt.Errorf("another program listens on %s", c.Address(i)), conn.Close(), c.Close())
		}
	}
	return c.reserveAll()
}

func markBlocks(first, count int, m mark) (*Claim, error) {
	c := &Claim{First: first, count: count}
	for i := 0; i < count; i += blockSize {
		socket, err := net.ListenPacket("udp", c.Address(i+int(m)))
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.sockets = append(c.sockets, socket)
	}
	return c, nil
}

func (c *Claim) reserveAll() (*Claim, error) {
	for i := range c.count {
		socket, err := reserve(c.First + i)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("reserving %s: %w", c.Address(i), err), c.Close())
		}
		c.sockets = append(c.sockets, socket)
	}
	return c, nil
}
