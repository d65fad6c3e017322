package wan

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// These tests run on a simulated clock, so they can be exact about time.

type echo struct{}

func (echo) Up(ledger.Key)              {}
func (echo) Down(ledger.Key)            {}
func (echo) Receive(ledger.Key, []byte) {}
func (echo) Serve(_ context.Context, _ ledger.Key, request []byte) ([]byte, error) {
	return request, nil
}

// A pair is two nodes as far apart as any, 220 ms.
type pair struct {
	nodes   []Node
	sockets []*Sockets
	meshes  []*peer.Mesh
}

func newPair(t *testing.T) *pair {
	p, under := &pair{}, NewMemory()
	var members []peer.Member
	for _, name := range []string{"west", "india"} {
		key, sockets := ledgertest.Key(name), New(name, under.Host(netip.IPv4Unspecified(), 0))
		mesh, err := peer.Listen(peer.Config{Key: key, Listen: name, Sockets: sockets}, echo{})
		require.NoError(t, err)
		p.nodes = append(p.nodes, Node{Name: name, Key: ledger.KeyOf(key), Address: name, Region: name})
		p.sockets, p.meshes = append(p.sockets, sockets), append(p.meshes, mesh)
		members = append(members, peer.Member{Key: ledger.KeyOf(key), Address: name})
	}
	t.Cleanup(func() {
		for _, mesh := range p.meshes {
			require.NoError(t, mesh.Close())
		}
		time.Sleep(3 * lingerLimit)
	})
	p.set(Conditions{})
	for _, mesh := range p.meshes {
		mesh.Want(members)
	}
	time.Sleep(10 * time.Second)
	return p
}

func (p *pair) set(c Conditions) {
	c.Nodes = p.nodes
	for _, sockets := range p.sockets {
		sockets.Set(c)
	}
}

// until returns how long it takes for both nodes to have this many links.
func (p *pair) until(t *testing.T, links int) time.Duration {
	began := time.Now()
	for len(p.meshes[0].Connected()) != links || len(p.meshes[1].Connected()) != links {
		require.Less(t, time.Since(began), time.Minute)
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(began)
}

func (p *pair) call(t *testing.T) time.Duration {
	began := time.Now()
	_, err := p.meshes[0].Call(t.Context(), p.nodes[1].Key, nil, peer.MaxReplyBytes)
	require.NoError(t, err)
	return time.Since(began)
}

func TestRegionsAndSlowNodesAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		require.Equal(t, 220*time.Millisecond+2*hopDelay, p.call(t))
		require.Equal(t, 220*time.Millisecond+2*hopDelay, p.meshes[1].RoundTrip(p.nodes[0].Key))

		p.set(Conditions{Slow: []Slow{{Nodes: []string{"west"}, DelayMS: 100}, {Nodes: []string{"west", "india"}, DelayMS: 30}}})
		require.Equal(t, 380*time.Millisecond+2*hopDelay, p.call(t))
		p.set(Conditions{})
		require.Equal(t, 220*time.Millisecond+2*hopDelay, p.call(t))
	})
}

func TestLinksNoticeAPartitionAndDoNotWaitForTCPToHeal(t *testing.T) {
	for i := range 20 {
		synctest.Test(t, func(t *testing.T) {
			p := newPair(t)
			p.set(Conditions{Partitions: []Partition{{Sides: [][]string{{"west"}, {"india"}}}}})
			noticed := p.until(t, 0)
			require.Greater(t, noticed, 2*time.Second, "a partition is silent")
			require.LessOrEqual(t, noticed, 6*time.Second)

			time.Sleep(25*time.Second + time.Duration(i)*250*time.Millisecond)
			require.Zero(t, p.until(t, 0), "a dial crossed the partition")
			p.set(Conditions{})
			healed := p.until(t, 1)
			t.Logf("noticed after %v, healed after %v", noticed, healed)
			require.Less(t, healed, 2*time.Second)
		})
	}
}

func TestLossStallsAConnectionAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := newConn(near, func() path { return path{loss: 0.2} })
		var sent []byte
		for i := range 200 {
			sent = append(sent, byte(i))
			_, err := c.Write(sent[i:])
			require.NoError(t, err)
		}
		began := time.Now()
		require.NoError(t, c.Close())
		got, err := io.ReadAll(far)
		require.NoError(t, err)
		require.Equal(t, sent, got)
		require.GreaterOrEqual(t, time.Since(began), minRetransmit)
	})
}

func TestAWriterIsHeldBackOnceTheWindowIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := net.Pipe()
		c := newConn(near, func() path { return path{cut: true} })
		require.NoError(t, c.SetDeadline(time.Now().Add(time.Second)))
		_, err := c.Write(make([]byte, windowBytes))
		require.NoError(t, err)
		_, err = c.Write([]byte{1})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, c.Close())
		time.Sleep(3 * lingerLimit)
	})
}

func TestPartitionsOverlapAndSpareNodesOnNoSideOrOnAll(t *testing.T) {
	c := Conditions{Partitions: []Partition{
		{Sides: [][]string{{"a", "b", "producer"}, {"c", "producer"}}},
		{Sides: [][]string{{"a"}, {"b"}}},
	}}
	cut := func(from, to string) bool { return c.path(Node{Name: from}, Node{Name: to}).cut }
	require.True(t, cut("a", "b") && cut("a", "c") && cut("c", "b"))
	require.False(t, cut("a", "producer") || cut("producer", "c") || cut("a", "client"))
}

// sendAll has each sender write a megabyte to the receiver of the same index, and returns when all has come.
func sendAll(t *testing.T, senders, receivers []*Host) time.Duration {
	began := time.Now()
	var reading sync.WaitGroup
	for i, from := range senders {
		listener, err := receivers[i].Listen("here")
		require.NoError(t, err)
		near, err := from.Dial(t.Context(), "here")
		require.NoError(t, err)
		far, err := listener.Accept()
		require.NoError(t, errors.Join(err, listener.Close()))
		go func() { _, _ = near.Write(make([]byte, 1e6)); _ = near.Close() }()
		reading.Go(func() { _, _ = io.Copy(io.Discard, far) })
	}
	reading.Wait()
	return time.Since(began)
}

func TestALinkInMemoryIsSharedByItsConnectionsEachWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMemory()
		slow, a, b := m.Host(netip.IPv4Unspecified(), 8), m.Host(netip.IPv4Unspecified(), 80), m.Host(netip.IPv4Unspecified(), 80)
		require.InDelta(t, 0.1, sendAll(t, []*Host{a}, []*Host{b}).Seconds(), 0.01)
		require.InDelta(t, 2, sendAll(t, []*Host{slow, slow}, []*Host{a, b}).Seconds(), 0.01)
		require.InDelta(t, 2, sendAll(t, []*Host{a, b}, []*Host{slow, slow}).Seconds(), 0.01)
	})
}

func TestTheNetworkForgetsSomeOpenConnectionsAndNoNewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 64
		s := New("a", nil)
		open := func() (near, far []net.Conn) {
			for range count {
				one, other := net.Pipe()
				near, far = append(near, s.wrap(one, func() path { return path{} })), append(far, other)
			}
			return near, far
		}
		carried := func(from, to []net.Conn) (n int) {
			for i := range from {
				go func() { _, _ = from[i].Write([]byte{1}) }()
				require.NoError(t, to[i].SetReadDeadline(time.Now().Add(time.Second)))
				read, _ := to[i].Read(make([]byte, 1))
				n += read
			}
			return n
		}
		near, far := open()
		s.Set(Conditions{Forget: 1})
		left := carried(near, far)
		require.Positive(t, left)
		require.Less(t, left, count)
		require.Equal(t, left, carried(far, near))
		require.Equal(t, count, carried(open()))
		for _, c := range near {
			require.NoError(t, c.Close())
		}
		time.Sleep(5 * lingerLimit)
	})
}
