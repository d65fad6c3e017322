package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A member that has moved dials those that have not. But two that have both moved know only each other's old addresses. So
// each node gives its address record to the members that it has links with, and asks them for the records of those that it
// has not. Nobody passes a record on unasked, so a member that signs many causes no flood.

const (
	addressRound = time.Second
	// A peer that did not keep this node's record is offered it again, after pauses that double up to maxAnnouncePause.
	maxAnnouncePause = time.Minute
	addressCallLimit = 4 * time.Second
	// keysPerCall and one record fit in a request.
	keysPerCall = 24
	// maxCallsPerRound is for a node's searches. A peer is served twice as many.
	maxCallsPerRound = 4
	maxIPBytes       = 16
)

var errAddressesArePrivate = errors.New("this network is private, and tells only its members and followers where they are")

// An addressRequest may bring the caller's own record.
type addressRequest struct {
	own    *addressRecord
	sought []ledger.Key
}

// Code implements codec.Value.
func (r *addressRequest) Code(c *codec.Codec) {
	codec.Optional(c, &r.own)
	codec.List(c, &r.sought, keysPerCall)
}

// An addressReply has the records that were sought, and the caller's own.
type addressReply struct {
	seenAt  []byte // the IP address from which the caller's link comes
	records []addressRecord
}

const maxAddressReplyBytes = 4 + maxIPBytes + 4 + (keysPerCall+1)*maxRecordBytes

// Code implements codec.Value.
func (r *addressReply) Code(c *codec.Codec) {
	c.Bytes(&r.seenAt, maxIPBytes)
	codec.List(c, &r.records, keysPerCall+1)
}

// An announcement is what one link has been told of this node's address, and has said of it.
type announcement struct {
	served *rate.Limiter // the peer's calls, each of which can cost a signature's check

	// Only keepAnnouncing uses these.
	offered   *addressRecord
	offeredAt time.Time
	pause     time.Duration

	kept   atomic.Pointer[addressRecord] // by the peer, as of its last answer
	seenAt atomic.Pointer[netip.Addr]    // nil until the peer has answered, which an earlier release never does
}

// keepAnnouncing keeps this node's record true, and spreads it. It also looks for the members that have no link.
func (m *Mesh) keepAnnouncing() {
	for wait.For(m.ctx, addressRound) {
		links := slices.DeleteFunc(m.liveLinks(), func(l *link) bool { return l.nonMember.Load() || m.isStranger(l.key) })
		informants := slices.DeleteFunc(slices.Clone(links), func(l *link) bool { return l.announcement.seenAt.Load() == nil })
		m.mu.RLock()
		m.book.makeRoom(func(key ledger.Key) bool { return key == m.id.key || m.members[key].isDialled() })
		m.mu.RUnlock()
		m.signAddress(informants)
		for _, l := range links {
			m.announce(l)
		}
		lost := m.searchForLost()
		rand.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
		for keys := range slices.Chunk(lost[:min(len(lost), maxCallsPerRound*keysPerCall)], keysPerCall) {
			if len(informants) > 0 {
				m.workers.Go(func() { m.callForAddresses(informants[rand.N(len(informants))], addressRequest{sought: keys}) })
			}
		}
	}
}

// signAddress names the advertised address, or else the node's own port at the IP address from which most members see it come.
func (m *Mesh) signAddress(informants []*link) {
	if m.advertise != "" {
		m.book.sign(m.id.private, m.advertise, true)
		return
	}
	var likeliest netip.Addr
	witnesses := map[netip.Addr]int{}
	for _, l := range informants {
		witnesses[*l.announcement.seenAt.Load()]++
	}
	for ip, count := range witnesses {
		if count > witnesses[likeliest] || count == witnesses[likeliest] && ip.Less(likeliest) {
			likeliest = ip
		}
	}
	if likeliest.IsValid() && m.port != 0 {
		m.book.sign(m.id.private, netip.AddrPortFrom(likeliest, m.port).String(), false)
	}
}

// announce offers a peer this node's record, if that is due. A node that has none yet calls too, to learn where it is seen.
func (m *Mesh) announce(l *link) {
	a, own := &l.announcement, m.book.find(m.id.key)
	kept := a.kept.Load()
	settled := a.seenAt.Load() != nil && (own == nil || kept != nil && *kept == *own)
	if a.offered != own {
		a.offered, a.pause = own, 0
	}
	if !settled && time.Since(a.offeredAt) >= a.pause {
		a.offeredAt, a.pause = time.Now(), min(2*max(a.pause, addressRound), maxAnnouncePause)
		m.workers.Go(func() { m.callForAddresses(l, addressRequest{own: own}) })
	}
}

func (m *Mesh) callForAddresses(l *link, request addressRequest) {
	ctx, cancel := context.WithTimeout(m.ctx, addressCallLimit)
	defer cancel()
	var reply addressReply
	answer, err := m.Call(ctx, l.key, codec.Append([]byte{frames.CallAddresses}, &request), maxAddressReplyBytes)
	if err != nil || codec.Decode(answer, &reply) != nil {
		return // a later round asks again
	}
	for _, r := range reply.records {
		if r.key == m.id.key {
			l.announcement.kept.Store(&r)
		}
		if r.key == m.id.key || slices.Contains(request.sought, r.key) {
			m.book.add(r)
		}
	}
	seenAt, _ := netip.AddrFromSlice(reply.seenAt)
	l.announcement.seenAt.Store(new(seenAt.Unmap()))
}

// serveAddresses answers an addressRequest. It keeps only the records of members that this node would dial, since one that
// has published no address may want none known.
func (m *Mesh) serveAddresses(l *link, body []byte) ([]byte, error) {
	if m.isStranger(l.key) {
		return nil, errAddressesArePrivate
	}
	if !l.announcement.served.Allow() {
		return nil, errBusy
	}
	var request addressRequest
	if err := codec.Decode(body, &request); err != nil {
		return nil, err
	}
	if own := request.own; own != nil && own.key == l.key && m.member(l.key).isDialled() {
		m.book.add(*own)
	}
	reply := addressReply{seenAt: l.remote().Addr().AsSlice()}
	for _, key := range append(request.sought, l.key) {
		if r := m.book.find(key); r != nil && (r.advertised || !l.nonMember.Load()) {
			reply.records = append(reply.records, *r)
		}
	}
	return codec.Encode(&reply), nil
}
