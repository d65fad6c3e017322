package peer

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A member that has moved dials those that have not. But two that have both moved know only each other's old addresses, and
// the change that would record the new ones may need both their votes. So a node asks other members where they see one that
// it has long been unable to reach. A false answer costs one dial, since the handshake checks the key.

const (
	// whereCall and a key make a request. The reply is IP:port as text, or nothing.
	whereCall       = "\x00where"
	maxAddressBytes = 64
	searchInterval  = 4 * time.Second
)

func (m *Mesh) keepSearching() {
	for wait.For(m.ctx, searchInterval) {
		informants := slices.DeleteFunc(m.liveLinks(), func(l *link) bool { return l.nonMember.Load() })
		m.mu.RLock()
		for _, lost := range m.members {
			if len(informants) > 0 && lost.absent.Load() != nil && !lost.sought.Swap(true) {
				m.workers.Go(func() { m.search(lost, informants[rand.N(len(informants))].key) })
			}
		}
		m.mu.RUnlock()
	}
}

func (m *Mesh) search(lost *member, informant ledger.Key) {
	defer lost.sought.Store(false)
	asking, cancel := context.WithTimeout(m.ctx, searchInterval)
	defer cancel()
	reply, _ := m.Call(asking, informant, append([]byte(whereCall), lost.Key[:]...), maxAddressBytes) // the next search asks another
	seen, err := netip.ParseAddrPort(string(reply))
	if err == nil && seen.String() != lost.Address && mayPointTo(m.link(informant).remoteIP(), seen.Addr().Unmap()) {
		elsewhere := &member{Member: Member{Key: lost.Key, Address: seen.String()}, passes: lost.passes}
		if m.dial(m.ctx, elsewhere) == nil {
			m.log.Info("found a peer at another address", "peer", lost.Key.Short(), "expected", lost.Address, "found", seen)
		}
	}
}

// mayPointTo keeps a peer from having this node dial into a network that the peer is not in.
func mayPointTo(informant, target netip.Addr) bool {
	switch {
	case target.IsLoopback():
		return informant.IsLoopback()
	case target.IsPrivate():
		return informant.IsPrivate() || informant.IsLoopback()
	}
	return target.IsGlobalUnicast()
}

// whereIs answers a whereCall with the address that a member's link comes from, and the port on which it says that it listens.
func (m *Mesh) whereIs(key ledger.Key) []byte {
	m.mu.RLock()
	l, known := m.links[key], m.members[key]
	m.mu.RUnlock()
	if !l.remoteIP().IsValid() || known == nil || known.Address == "" { // one that has published no address may want none known
		return nil
	}
	port := cardOf(l.wires[Votes].ConnectionState()).port
	if port == 0 {
		return nil
	}
	return netip.AddrPortFrom(l.remoteIP(), port).AppendTo(nil)
}

// remoteIP is not valid for a link that is gone.
func (l *link) remoteIP() netip.Addr {
	if !l.alive() {
		return netip.Addr{}
	}
	remote, _ := netip.ParseAddrPort(l.wires[Votes].RemoteAddr().String())
	return remote.Addr().Unmap()
}
