// Package intruder attacks a devnet's nodes at their peer addresses, as anyone on the internet could,
// or with the key of a member. It signs nothing false for the chain: it only tries to use up what
// honest nodes need.
package intruder

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// origins is how many loopback addresses the non-members come from. Honest nodes use none of them.
const origins = 4

// A Target is the network to attack.
type Target struct {
	Genesis *ledger.Genesis
	// Member, if it is set, is the only key used: a listed gateway's, a producer's or a signer's.
	Member ed25519.PrivateKey
	// Remote says that the nodes are on other machines. Otherwise only loopback is dialled.
	// It lets an attack reach a network on several machines; that gain has no figure. It is off so that a wrong genesis
	// cannot aim an attack at a stranger. Turn it on only for machines of your own. journal/sharing-between-nodes.md has
	// the attacks.
	Remote bool
	// Group picks the loopback addresses that the attack comes from. Different groups share none.
	Group int
	// Answers counts the signs that nodes have heard the attack. Without any, it has shown nothing.
	Answers *atomic.Int64
}

// An Attack goes on until ctx ends.
type Attack func(context.Context, Target) error

func (t Target) producers() (victims []peer.Member) {
	for _, p := range t.Genesis.Ranking {
		victims = append(victims, peer.Member{Key: p.Key, Address: p.Address})
	}
	return victims
}

// everyone is the producers, the listed gateways and the first few signers.
func (t Target) everyone() []peer.Member {
	const maxSigners = 8
	victims, signers := t.producers(), t.Genesis.Signers.Signers
	for _, s := range signers[:min(len(signers), maxSigners)] {
		victims = append(victims, peer.Member{Key: s.Key, Address: s.Address})
	}
	return append(victims, t.gateways()...)
}

func (t Target) gateways() (victims []peer.Member) {
	for _, g := range t.Genesis.Settings.Gateways {
		victims = append(victims, peer.Member{Key: g.Key, Address: g.Address})
	}
	return victims
}

// oneOfEach is a producer, a signer and a listed gateway.
func (t Target) oneOfEach() []peer.Member {
	signer, gateway := t.Genesis.Signers.Signers[0], t.Genesis.Settings.Gateways[0]
	return []peer.Member{t.producers()[0], {Key: signer.Key, Address: signer.Address}, {Key: gateway.Key, Address: gateway.Address}}
}

// A puppet is one key of an attack, with its links.
type puppet struct {
	*peer.Mesh
	opened  chan struct{} // closed once Mesh is set
	heard   *atomic.Int64
	receive func(p *puppet, from ledger.Key, frame []byte)
	serve   func(p *puppet, call []byte) []byte
}

func (*puppet) Up(ledger.Key)   {}
func (*puppet) Down(ledger.Key) {}

func (p *puppet) Receive(from ledger.Key, frame []byte) {
	<-p.opened
	p.receive(p, from, frame)
}

// Serve leaves whoever asks a puppet for something waiting, unless its plan has an answer.
func (p *puppet) Serve(ctx context.Context, _ ledger.Key, call []byte) ([]byte, error) {
	if p.serve != nil {
		return p.serve(p, call), nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// A plan is what each of an attack's puppets does.
type plan struct {
	keys    int
	victims []peer.Member
	receive func(p *puppet, from ledger.Key, frame []byte)
	serve   func(p *puppet, call []byte) []byte // may be nil
	// mutedAfterBytes, if it is set, is all that each connection sends. It stays open.
	mutedAfterBytes int
	// pester, if it is set, is called again and again for each victim.
	pester func(ctx context.Context, p *puppet, victim ledger.Key)
}

func (t Target) play(ctx context.Context, plan plan) error {
	if t.Member != nil {
		plan.keys = 1
	}
	var pests sync.WaitGroup
	// One key after another, or their handshakes would hold up a load that runs in this process.
	for i := 0; i < plan.keys && wait.For(ctx, 10*time.Millisecond); i++ {
		key := t.Member
		if key == nil {
			_, key, _ = ed25519.GenerateKey(nil) // it never fails
		}
		p := &puppet{opened: make(chan struct{}), heard: t.Answers, receive: plan.receive, serve: plan.serve}
		sockets := t.origin(i)
		sockets.mutedAfterBytes = plan.mutedAfterBytes
		mesh, err := peer.Listen(peer.Config{ChainID: t.Genesis.ChainID(), Key: key, Sockets: sockets}, p)
		if err != nil {
			return err
		}
		defer mesh.Close()
		p.Mesh = mesh
		close(p.opened)
		mesh.Want(plan.victims)
		for _, victim := range plan.victims {
			pests.Go(func() {
				for plan.pester != nil && ctx.Err() == nil {
					plan.pester(ctx, p, victim.Key)
				}
			})
		}
	}
	<-ctx.Done()
	pests.Wait()
	return nil
}

// An origin is sockets that dial from a loopback address of their own, and only to loopback, unless the target is remote.
type origin struct {
	address         net.IP // nil for this machine's own
	mutedAfterBytes int
}

func (t Target) origin(i int) origin {
	if t.Remote {
		return origin{}
	}
	return origin{address: net.IPv4(127, 66, byte(t.Group), byte(1+i%origins))}
}

func (o origin) Dial(ctx context.Context, address string) (conn net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	switch to, _ := netip.ParseAddrPort(address); {
	case o.address == nil:
		conn, err = wan.Dial(ctx, "tcp", address)
	case to.Addr().IsLoopback():
		conn, err = wan.DialFrom(ctx, o.address, address)
	default:
		err = fmt.Errorf("%s is not on this machine", address)
	}
	if err == nil && o.mutedAfterBytes > 0 {
		conn = &mutedConn{conn, o.mutedAfterBytes}
	}
	return conn, err
}

// A mutedConn discards what is written to it beyond some bytes.
type mutedConn struct {
	net.Conn
	leftBytes int
}

func (c *mutedConn) Write(p []byte) (int, error) {
	sent, err := c.Conn.Write(p[:min(len(p), c.leftBytes)])
	if c.leftBytes -= sent; err != nil {
		return sent, err
	}
	return len(p), nil
}

func (origin) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }
