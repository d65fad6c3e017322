package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// handshakeLimit bounds the time from a TCP connection to a link.
	handshakeLimit = 6 * time.Second
	// crossingWindow is the age below which a second link from the same peer is taken to have been
	// dialled at the same time as the first, and not because the peer lost the first.
	crossingWindow = 2 * time.Second
)

var (
	errShunned  = errors.New("the peer is shunned")
	errCrossed  = errors.New("both ends dialled, and the other link won")
	errReplaced = errors.New("the peer connected again")
)

// An incarnation is drawn at random each time a node starts.
type incarnation [8]byte

// A bundle is the connections of one link, by lane.
type bundle [laneCount]*wire

func (b bundle) close() {
	for _, w := range b {
		if w != nil {
			_ = w.Close()
		}
	}
}

// join turns a bundle into a link, or closes it. Both ends may have dialled, so one end, that with
// the lower key, decides: the other offers the bundle by telling its incarnation, and uses it only on
// hearing the decider's. The connections' deadlines bound the wait.
func (m *Mesh) join(key ledger.Key, wires bundle, roundTrip time.Duration) (err error) {
	defer func() {
		if err != nil {
			wires.close()
		}
	}()
	defer context.AfterFunc(m.ctx, wires.close)()
	decides := m.decides(key)
	if !decides {
		if err := m.offer(key, wires); err != nil {
			return err
		}
	}
	var theirs incarnation
	if _, err := io.ReadFull(wires[Votes], theirs[:]); err != nil {
		return fmt.Errorf("the peer declined the link: %w", err)
	}
	for _, w := range wires {
		w.socket.secured, w.writeBy = true, time.Time{}
		if err := w.SetDeadline(time.Time{}); err != nil {
			return err
		}
	}
	return m.adopt(key, theirs, wires, roundTrip, decides)
}

func (m *Mesh) decides(other ledger.Key) bool { return bytes.Compare(m.id.key[:], other[:]) < 0 }

func (m *Mesh) offer(key ledger.Key, wires bundle) error {
	m.mu.RLock()
	_, err := m.admit(key, wires[Votes].RemoteAddr())
	m.mu.RUnlock()
	if err != nil {
		return err
	}
	return wires[Votes].flush(m.incarnation[:])
}

// admit says whether key may have a link, and which non-member's link would be dropped for it. The caller
// holds m.mu.
func (m *Mesh) admit(key ledger.Key, from net.Addr) (displaced *link, err error) {
	switch {
	case m.ctx.Err() != nil:
		return nil, net.ErrClosed
	case time.Now().Before(m.shunned[key]):
		return nil, errShunned
	case m.members[key] != nil:
		return nil, nil
	}
	displaced, ok := m.roomForNonMember(key, originOf(from))
	if !ok {
		return nil, errCrowded
	}
	return displaced, nil
}

func (m *Mesh) adopt(key ledger.Key, theirs incarnation, wires bundle, roundTrip time.Duration, decides bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	displaced, err := m.admit(key, wires[Votes].RemoteAddr())
	if err != nil {
		return err
	}
	previous := m.links[key]
	if decides && previous.alive() && previous.incarnation == theirs && time.Since(previous.born) < crossingWindow {
		return errCrossed
	}
	if displaced != nil {
		displaced.drop(errCrowded)
	}
	if previous != nil {
		previous.drop(errReplaced)
	}
	l := newLink(m, key, theirs, wires, roundTrip)
	l.nonMember.Store(m.members[key] == nil)
	m.links[key] = l
	m.workers.Go(func() {
		if decides {
			if err := wires[Votes].flush(m.incarnation[:]); err != nil {
				l.drop(err)
			}
		}
		m.keep(l, previous)
	})
	return nil
}

// keep runs a link, and forgets it when it has ended.
func (m *Mesh) keep(l, previous *link) {
	m.metrics.links.Inc()
	l.run(previous)
	m.metrics.links.Dec()
	m.metrics.lost.Inc()
	m.log.Debug("a link went down", "peer", l.key, "cause", context.Cause(l.ctx))

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.links[l.key] == l {
		delete(m.links, l.key)
	}
	close(l.ended)
}
