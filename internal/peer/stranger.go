package peer

import (
	"errors"
	"net"
	"net/netip"

	"github.com/tallyport/quillway/ledger"
)

// What strangers may have. Members are held to none of it.
const (
	maxStrangers = 256
	// strangerBytesPerSecond, for each, is about three times what a gateway forwards at 50,000
	// transfers a second. A message costs strangerMessageBytes besides its size.
	strangerBytesPerSecond = 32 << 20
	strangerBurstBytes     = 2 * MaxBulkFrameBytes
	strangerMessageBytes   = 4 << 10
	// maxStrangerCalls and maxStrangerQueuedBytes are for all strangers together.
	maxStrangerCalls       = 8
	maxStrangerQueuedBytes = 256 << 20
)

var (
	errCrowded = errors.New("no room for another stranger")
	errHoarder = errors.New("strangers have too much queued, and this one the most")
)

// originOf is the block of addresses that one party can be assumed to control.
func originOf(address net.Addr) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(address.String())
	ip := parsed.Addr().Unmap()
	origin, _ := ip.Prefix(min(ip.BitLen(), 56))
	return origin
}

// roomForStranger says whether one more fits, and whose place it takes if it must take one: the
// newest from the most crowded origin. So keys, which cost nothing, neither push out a gateway of
// long standing nor keep out one from elsewhere. The caller holds m.mu.
func (m *Mesh) roomForStranger(key ledger.Key, origin netip.Prefix) (displaced *link, ok bool) {
	total, crowd, newest := 0, map[netip.Prefix]int{}, map[netip.Prefix]*link{}
	for _, l := range m.links {
		if !l.stranger.Load() || !l.alive() || l.key == key {
			continue
		}
		total++
		crowd[l.origin]++
		if other := newest[l.origin]; other == nil || l.born.After(other.born) {
			newest[l.origin] = l
		}
	}
	if total < maxStrangers {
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

// shedStrangers drops the strangers that are furthest behind in reading, until the rest fit.
func (m *Mesh) shedStrangers() {
	for {
		var worst *link
		var totalBytes, worstBytes int
		for _, l := range m.liveLinks() {
			if !l.stranger.Load() {
				continue
			}
			queued := l.queuedBytes()
			totalBytes += queued
			if queued > worstBytes {
				worst, worstBytes = l, queued
			}
		}
		if totalBytes <= maxStrangerQueuedBytes {
			return
		}
		worst.drop(errHoarder)
	}
}
