package peer

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/tallyport/quillway/internal/peer/fair"
	"github.com/tallyport/quillway/internal/sys/origin"
	"github.com/tallyport/quillway/ledger"
)

// What all non-members together may have. Members are held to none of it.
const (
	maxNonMembers           = 256
	maxNonMemberQueuedBytes = 256 << 20
	maxNonMemberCalls       = 2

	// A message is charged for the time that its handler takes, and for these besides.
	timePerMessage = 20 * time.Microsecond
	timePerByte    = 4 * time.Nanosecond
	// maxCharged keeps a pause of this node from being taken for a non-member's work.
	maxCharged = 500 * time.Millisecond
)

// nonMembersShare is the part of one core that non-members get on each lane: one in so many. That is
// also at most 125 MB a second of frames, and 62 MB of replies.
var nonMembersShare = [laneCount]time.Duration{Votes: 8, Bulk: 2, calls: 4}

// forNonMember runs the work that a non-member's message causes, in a fair queue shared by all non-members.
// The peer is charged for the time that the work really takes, and for the bytes that it says it moved, so no
// kind of message is a cheap way to keep this node busy.
func (l *link) forNonMember(ctx context.Context, lane Lane, queue *fair.Queue, work func() (bytes int)) error {
	return queue.Do(ctx, fair.Party{Origin: l.origin, Key: l.key}, func() time.Duration {
		began := time.Now()
		bytes := work()
		took := min(time.Since(began), maxCharged) + timePerMessage + time.Duration(bytes)*timePerByte
		l.mesh.metrics.nonMemberSeconds.Add(took.Seconds())
		return took * nonMembersShare[lane]
	})
}

var (
	errCrowded = errors.New("no room for another non-member")
	errHoarder = errors.New("peers have too much queued, and this one the most")
)

// originOf is the block of addresses that one party can be assumed to control.
func originOf(address net.Addr) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(address.String())
	return origin.Of(parsed.Addr())
}

// roomForNonMember says whether one more fits and, if that takes an eviction, whose: the newest link from the
// most crowded origin. So making keys, which costs nothing, neither pushes out a gateway that has long been
// connected nor keeps out one from elsewhere. The caller holds m.mu.
func (m *Mesh) roomForNonMember(key ledger.Key, origin netip.Prefix) (displaced *link, ok bool) {
	total, crowd, newest := 0, map[netip.Prefix]int{}, map[netip.Prefix]*link{}
	for _, l := range m.links {
		if !l.nonMember.Load() || !l.alive() || l.key == key {
			continue
		}
		total++
		crowd[l.origin]++
		if other := newest[l.origin]; other == nil || l.born.After(other.born) {
			newest[l.origin] = l
		}
	}
	if total < maxNonMembers {
		return nil, true
	}
	largest := crowd[origin] + 1
	for other, size := range crowd {
		if size > largest {
			largest, displaced = size, newest[other]
		}
	}
	return displaced, displaced != nil
}

// shed drops the peers that are furthest behind in reading, until the rest fit. Of members, only
// replies count: they ask for those, and the rest is bounded by what this node chooses to send.
func (m *Mesh) shed() {
	nonMembers, members := map[*link]int{}, map[*link]int{}
	for _, l := range m.liveLinks() {
		if l.nonMember.Load() {
			nonMembers[l] = l.queuedBytes()
		} else {
			members[l] = l.queues[calls].size()
		}
	}
	shedLargest(nonMembers, maxNonMemberQueuedBytes)
	shedLargest(members, maxMemberReplyBytes)
}

func shedLargest(queuedBytes map[*link]int, maxBytes int) {
	for {
		var largest *link
		var totalBytes int
		for l, queued := range queuedBytes {
			totalBytes += queued
			if queued > queuedBytes[largest] {
				largest = l
			}
		}
		if totalBytes <= maxBytes {
			return
		}
		largest.drop(errHoarder)
		delete(queuedBytes, largest)
	}
}
