package peer

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/ledger"
)

// A member may sign any address, even a bystander's. So an address in a record is dialled seldom, until the member has proved
// its key there.
const (
	// searchAfter lets the listed address win, if the member is still there.
	searchAfter = 2 * time.Second
	// The pause between two tries at one record doubles from searchAfter to maxSearchPause.
	maxSearchPause = 30 * time.Second
	// However many records a member signs, and whoever replays them, it gets one try in tryEvery, after a burst.
	tryEvery = 15 * time.Second
	tryBurst = 6
)

// A search is one node's attempts to reach a member at the address in its record.
type search struct {
	tries *rate.Limiter
	busy  atomic.Bool // a try is under way, and owns the fields below

	record *addressRecord
	proven netip.AddrPort // where that record has led to a link
	failed int            // tries at that record since the last link
	dueAt  time.Time
	lostAt time.Time // zero while the member has a link
}

// searchForLost begins the tries that are due, and returns the members whose records are worth asking for.
func (m *Mesh) searchForLost() (lost []ledger.Key) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for key, member := range m.members {
		s, linked := &member.search, m.links[key].alive()
		if !member.isDialled() {
			continue
		}
		if !linked {
			lost = append(lost, key)
		}
		switch {
		case s.busy.Load():
		case linked:
			s.lostAt, s.dueAt, s.failed = time.Time{}, time.Time{}, 0
		case s.mayBegin(member, m.book.find(key)):
			s.busy.Store(true)
			m.workers.Go(func() {
				defer s.busy.Store(false)
				m.tryRecord(member)
			})
		}
	}
	return lost
}

// mayBegin notes that a member has no link, and reports whether its record is worth a look.
func (s *search) mayBegin(to *member, newest *addressRecord) bool {
	if s.lostAt.IsZero() {
		s.lostAt = time.Now()
	}
	if newest == nil {
		return false
	}
	if s.record == nil || s.record.address != newest.address {
		s.record, s.proven, s.dueAt, s.failed = newest, netip.AddrPort{}, time.Time{}, 0
	}
	delay := searchAfter
	if to.Fallback != "" {
		delay = fallbackAfter
	}
	return s.proven.IsValid() || time.Since(s.lostAt) >= delay
}

// tryRecord dials where the member last proved its key, and then, if a try is due, where its record now leads.
func (m *Mesh) tryRecord(to *member) {
	s := &to.search
	if s.proven.IsValid() && m.dialAt(to, s.proven) || time.Now().Before(s.dueAt) || !s.tries.Allow() {
		return
	}
	s.dueAt = time.Now().Add(min(searchAfter<<min(s.failed, 8), maxSearchPause))
	s.failed++
	targets := m.targets(to, s.record.address)
	if len(targets) == 0 {
		return
	}
	if target := targets[(s.failed-1)%len(targets)]; m.dialAt(to, target) {
		s.proven = target
		m.log.Info("found a peer at another address", "peer", to.Key.Short(), "expected", cmp.Or(to.Address, to.Fallback), "found", target)
	}
}

// dialAt reports whether the member proved its key there.
func (m *Mesh) dialAt(to *member, target netip.AddrPort) bool {
	_ = m.dial(m.ctx, &member{Member: Member{Key: to.Key, Address: target.String()}, passes: to.passes}) // the link tells
	l := m.link(to.Key)
	return l.alive() && l.remote() == target
}

// targets resolves a record's address here, so that a name cannot lead where an IP address may not. It leaves out the listed
// addresses, which are being dialled anyway.
func (m *Mesh) targets(to *member, address string) []netip.AddrPort {
	if address == to.Address || address == to.Fallback {
		return nil
	}
	ctx, cancel := context.WithTimeout(m.ctx, probeLimit)
	defer cancel()
	listed := slices.Concat(resolve(ctx, to.Address), resolve(ctx, to.Fallback))
	return slices.DeleteFunc(resolve(ctx, address), func(target netip.AddrPort) bool {
		return slices.Contains(listed, target) || !mayMove(listed, target.Addr())
	})
}

// resolve returns nothing for an address that is malformed, or whose name is unknown.
func resolve(ctx context.Context, address string) (targets []netip.AddrPort) {
	host, text, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return nil
	}
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range ips {
		targets = append(targets, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return targets
}

// mayMove keeps a member from having this node dial into a network that the member is not listed in. It goes by the listing,
// and not by who brought the record, since an honest neighbour passes on a liar's record too. A listed name that no longer
// resolves may have been a private one, and whoever controls that name could point it anywhere as it is.
func mayMove(listed []netip.AddrPort, target netip.Addr) bool {
	onThisMachine := slices.ContainsFunc(listed, func(a netip.AddrPort) bool { return a.Addr().IsLoopback() })
	switch {
	case target.IsLoopback():
		return onThisMachine
	case isInternal(target):
		return onThisMachine || len(listed) == 0 || slices.ContainsFunc(listed, func(a netip.AddrPort) bool { return isInternal(a.Addr()) })
	}
	return target.IsGlobalUnicast()
}

// sharedSpace is RFC 6598's, which clouds and VPNs use inside.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

func isInternal(ip netip.Addr) bool { return ip.IsPrivate() || sharedSpace.Contains(ip) }
