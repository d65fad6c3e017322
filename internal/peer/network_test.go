package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// A pipeNetwork is Sockets for simulated time. Its faults are all at the dialler's end of a connection.
type pipeNetwork struct {
	// beforeWrite, if it is set, is told of each write. It can delay it.
	beforeWrite func(bytes int)

	mu        sync.Mutex
	listeners map[string]*pipeListener
}

func (p *pipeNetwork) carry(n *node, c *Config) { c.Sockets, c.Listen = p, n.key.String() }

func (p *pipeNetwork) Listen(address string) (net.Listener, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listeners == nil {
		p.listeners = map[string]*pipeListener{}
	}
	p.listeners[address] = &pipeListener{address: address, conns: make(chan net.Conn), closed: make(chan struct{})}
	return p.listeners[address], nil
}

func (p *pipeNetwork) Dial(_ context.Context, address string) (net.Conn, error) {
	p.mu.Lock()
	to := p.listeners[address]
	p.mu.Unlock()
	near, far := net.Pipe()
	if !to.frozen.Load() {
		select {
		case to.conns <- far:
		case <-to.closed:
			return nil, net.ErrClosed
		}
	}
	return &pipeConn{Conn: near, network: p}, nil
}

type pipeListener struct {
	address string
	conns   chan net.Conn
	closed  chan struct{}
	frozen  atomic.Bool // connections are made, and nothing answers
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { close(l.closed); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: l.address} }

type pipeConn struct {
	net.Conn
	network   *pipeNetwork
	forgotten atomic.Bool // all that is written either way is lost
}

func (c *pipeConn) Write(data []byte) (written int, err error) {
	const packetBytes = 1400
	for ; written < len(data) && err == nil; written = min(written+packetBytes, len(data)) {
		packet := data[written:min(written+packetBytes, len(data))]
		if c.network.beforeWrite != nil {
			c.network.beforeWrite(len(packet))
		}
		if !c.forgotten.Load() {
			_, err = c.Conn.Write(packet)
		}
	}
	return written, err
}

func (c *pipeConn) Read(data []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(data); err != nil || !c.forgotten.Load() {
			return n, err
		}
	}
}

func (n *node) timesUp() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ups
}

// withPeers starts a node that dials so many others, none of which dials it.
func (p *pipeNetwork) withPeers(t *testing.T, count int) (hub *node, members []Member) {
	hub = start(t, 0, p.carry)
	for i := range count {
		peer := start(t, 1+i, p.carry)
		peer.Want([]Member{{Key: hub.key}})
		members = append(members, peer.member())
	}
	return hub, members
}

func TestALinkIsMadeAgainWhenTheNetworkForgetsOneOfItsConnections(t *testing.T) {
	for lane := range laneCount {
		t.Run(fmt.Sprint(lane), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var network pipeNetwork
				a, b := start(t, 1, network.carry), start(t, 2, network.carry)
				connect(a, b)
				time.Sleep(time.Minute)
				require.Equal(t, 1, a.timesUp())

				a.link(b.key).wires[lane].socket.Conn.(*pipeConn).forgotten.Store(true)
				time.Sleep((quietBeats+answerBeats)*beatInterval + minRedial)
				require.Equal(t, 2, a.timesUp())
			})
		})
	}
}

func TestAMemberThatHasMovedIsFoundAtItsFallbackOnceItsAddressHasHadTime(t *testing.T) {
	for _, oldAddressHangs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var network pipeNetwork
			a, b := start(t, 1, network.carry), start(t, 2, network.carry)
			old, err := network.Listen("old")
			require.NoError(t, err)
			network.listeners["old"].frozen.Store(oldAddressHangs)
			require.NoError(t, old.Close())
			b.Want([]Member{{Key: a.key}})
			a.Want([]Member{{Key: b.key, Address: "old", Fallback: b.Address()}})
			time.Sleep(fallbackAfter - time.Second)
			require.Zero(t, a.timesUp())
			time.Sleep(2 * time.Second)
			require.Equal(t, 1, a.timesUp())
			time.Sleep(time.Minute)
			require.Equal(t, []any{1, []ledger.Key{b.key}}, []any{a.timesUp(), a.Connected()})
		})
	}
}

// After four losses in a row on a path of 400 ms, TCP has delivered nothing for over 8 s.
func TestALaneThatLosesPacketsKeepsItsLinkWhileAnotherIsHeard(t *testing.T) {
	for _, c := range []struct {
		roundTrip  time.Duration
		othersLive bool
		beats      int
	}{
		{0, true, answerBeats},
		{400 * time.Millisecond, true, 9},
		{400 * time.Millisecond, false, answerBeats},
		{time.Hour, true, answerBeats + maxLossBeats},
	} {
		k, beats := newKeepalive(c.roundTrip, 0), 0
		ping, dead := k.beat(false, c.othersLive, 1)
		require.True(t, ping)
		for ; !dead; beats++ {
			_, dead = k.beat(false, c.othersLive, 1)
		}
		require.Equal(t, c.beats, beats, "%+v", c)
	}

	synctest.Test(t, func(t *testing.T) {
		var held atomic.Bool
		network := pipeNetwork{beforeWrite: func(bytes int) {
			time.Sleep(400 * time.Millisecond)
			if bytes > 1000 && held.Swap(false) {
				time.Sleep(7 * time.Second)
			}
		}}
		a, b := start(t, 1, network.carry), start(t, 2, network.carry)
		connect(a, b)
		time.Sleep(time.Minute)
		held.Store(true)
		a.Send(b.key, Bulk, make([]byte, 1100))
		time.Sleep(time.Minute)
		require.False(t, held.Load())
		require.Equal(t, 1, b.timesUp())
	})
}

// The receiver has so many links that it seldom pings, and the sender's ping waits behind a minute of frames.
func TestALaneThatIsOnlySlowKeepsItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frames, frameBytes, bytesPerSecond = 6, 100_000, 10_000
		network := pipeNetwork{beforeWrite: func(bytes int) { time.Sleep(time.Duration(bytes) * time.Second / bytesPerSecond) }}
		sender, receiver := start(t, 1, network.carry), start(t, 2, network.carry)
		connect(sender, receiver)
		ours, theirs := sender.link(receiver.key), receiver.link(sender.key)
		receiver.Mesh.mu.Lock()
		delete(receiver.links, sender.key) // so that only the test beats it
		receiver.Mesh.mu.Unlock()
		for range frames {
			sender.Send(receiver.key, Bulk, make([]byte, frameBytes))
		}
		for range frames * frameBytes / bytesPerSecond {
			time.Sleep(beatInterval)
			theirs.beat(maxRoutineBeats)
		}
		require.True(t, ours.alive())
	})
}

// Each packet takes the one processor for a while, so that handshakes which all begin at once all run out of time.
func TestAMeshFormsOnAStarvedMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peers = 60
		processor := make(chan struct{}, 1)
		var starved atomic.Bool
		network := pipeNetwork{beforeWrite: func(bytes int) {
			if starved.Load() && bytes > 2*headerBytes+2*pingBytes { // pings and knocks are cheap
				processor <- struct{}{}
				time.Sleep(40 * time.Millisecond)
				<-processor
			}
		}}
		hub, members := network.withPeers(t, peers)
		starved.Store(true)
		hub.Want(members)
		time.Sleep(2 * time.Minute)
		starved.Store(false)
		require.Len(t, hub.Connected(), peers)
	})
}

func TestFrozenPeersDoNotHoldUpOnesThatHaveThawed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network pipeNetwork
		hub, members := network.withPeers(t, 60)
		for _, m := range members {
			network.listeners[m.Address].frozen.Store(true)
		}
		hub.Want(members)
		time.Sleep(time.Minute)
		for _, m := range members[:30] {
			network.listeners[m.Address].frozen.Store(false)
		}
		time.Sleep(handshakeLimit + 2*maxRedial)
		require.Len(t, hub.Connected(), 30)
	})
}

// Each hostile member hangs up on a knock, as a running node does, and then lets the handshake run out of time.
func TestMembersWhoStallTheirHandshakesDoNotHoldUpOneThatHasThawed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network pipeNetwork
		hub, members := network.withPeers(t, 1)
		honest := network.listeners[members[0].Address]
		for i := range 60 {
			hostile := Member{Key: publicKey(100 + i), Address: fmt.Sprint("hostile ", i)}
			listener, _ := network.Listen(hostile.Address)
			defer listener.Close()
			members = append(members, hostile)
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					go func() {
						defer conn.Close()
						opening := make([]byte, 1<<10)
						if _, err := conn.Read(opening); err == nil && !bytes.HasPrefix(opening, hostile.Key[:]) {
							_, _ = io.Copy(io.Discard, conn)
						}
					}()
				}
			}()
		}
		honest.frozen.Store(true)
		hub.Want(members)
		time.Sleep(time.Minute)
		honest.frozen.Store(false)
		thawed := time.Now()
		for len(hub.Connected()) == 0 && time.Since(thawed) < 10*time.Minute {
			time.Sleep(100 * time.Millisecond)
		}
		require.LessOrEqual(t, time.Since(thawed), handshakeLimit+2*maxRedial, "the thawed member waited")
	})
}

func TestTheNextTurnGoesToWhoeverHasGoneLongestWithoutOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue turns
		for range maxRetries {
			require.True(t, queue.take(t.Context(), 0, false))
		}
		require.True(t, queue.take(t.Context(), 0, true), "the spare turn")
		dismissed, dismiss := context.WithCancel(t.Context())
		dismiss()
		require.False(t, queue.take(dismissed, 0, true))

		granted := make(chan int)
		for i, lastAt := range []int64{5, 0, 0, 9, 3} {
			go func() {
				queue.take(t.Context(), lastAt, false)
				granted <- i
			}()
			synctest.Wait()
		}
		queue.pass()
		require.Len(t, queue.waiting, 5, "the spare turn is not passed on")
		for _, want := range []int{2, 1, 4, 0, 3} {
			queue.pass()
			require.Equal(t, want, <-granted)
		}
	})
}

// The hostile members seem frozen until the honest one thaws. Some then answer just before it, and the rest just after.
func TestMembersWhoSaveTheirFirstTurnsDoNotHoldUpOneThatHasThawed(t *testing.T) {
	if knownbug.Expect(t, "the thawed member waited") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		var queue turns
		var waited time.Duration
		var members sync.WaitGroup
		began := time.Now()
		for i := range 61 {
			members.Go(func() {
				queue.take(t.Context(), 0, true)
				defer queue.pass()
				if i == maxRetries+1 {
					waited = time.Since(began)
				} else {
					time.Sleep(handshakeLimit)
				}
			})
			synctest.Wait()
		}
		members.Wait()
		require.LessOrEqual(t, waited, handshakeLimit, "the thawed member waited")
	})
}

// hogTurns stands in front of a member. It lets each first handshake run out of time. The one that follows a knock it lets
// succeed, but only just, and then it drops the link.
func (p *pipeNetwork) hogTurns(listener net.Listener, m Member) {
	var knocked atomic.Bool
	var turnAt atomic.Int64
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			opening := make([]byte, 1<<10)
			n, _ := conn.Read(opening)
			if bytes.HasPrefix(opening, m.Key[:]) {
				knocked.Store(true)
				return
			}
			if now := time.Now().UnixNano(); knocked.Load() {
				turnAt.Store(now)
				knocked.Store(false)
			} else if turnAt.Load() != now {
				_, _ = io.Copy(io.Discard, conn)
				return
			}
			time.Sleep(handshakeLimit - time.Second)
			if far, err := p.Dial(context.Background(), m.Address); err == nil {
				defer far.Close()
				go io.Copy(far, io.MultiReader(bytes.NewReader(opening[:n]), conn)) //nolint:errcheck // it ends when either is closed
				go io.Copy(conn, far)                                               //nolint:errcheck // likewise
				time.Sleep(time.Second / 2)
			}
		}()
	}
}

// A few of them hold the turns when the honest member begins to wait, and the rest come just after it.
func TestMembersWhoUseTheirTurnsSlowlyCannotKeepAnotherWaitingForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hogs = 12
		var network pipeNetwork
		hub, members := network.withPeers(t, hogs+1)
		defer time.Sleep(2 * handshakeLimit) // for the hogs' last connections
		for i, m := range members[:hogs] {
			members[i].Address = fmt.Sprint("hostile ", i)
			listener, _ := network.Listen(members[i].Address)
			defer listener.Close()
			go network.hogTurns(listener, m)
		}
		honest := members[hogs]
		network.listeners[honest.Address].frozen.Store(true)
		hub.Want(members[:maxRetries])
		time.Sleep(time.Second)
		hub.Want(append(members[:maxRetries:maxRetries], honest))
		time.Sleep(time.Second)
		hub.Want(members)
		network.listeners[honest.Address].frozen.Store(false)
		time.Sleep(handshakeLimit * (2 + hogs/maxRetries))
		require.Contains(t, hub.Connected(), honest.Key)
	})
}
