package peer

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// knockBytes is what a dialler sends before TLS: its key and its pass.
const knockBytes = len(ledger.Key{}) + len(pass{})

var errTooOften = errors.New("too many handshakes")

func (m *Mesh) keepAccepting() {
	for m.ctx.Err() == nil {
		conn, err := m.listener.Accept()
		if err != nil {
			if sleep(m.ctx, time.Second) {
				m.log.Warn("cannot accept peers; is the limit on open files too low?", "error", err)
			}
			continue
		}
		guest := m.door.enter(conn)
		m.workers.Go(func() {
			defer m.door.leave(guest)
			if err := m.welcome(guest); err != nil {
				m.metrics.refused.Inc()
				_ = conn.Close()
			}
		})
	}
}

// welcome is the listener's half of a connection's handshake. The votes connection waits for the
// other two of its bundle, and joins them.
func (m *Mesh) welcome(g *guest) error {
	ctx, cancel := context.WithTimeout(m.ctx, handshakeLimit)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = g.conn.Close() })()

	key, err := m.hearKnock(g)
	if err != nil {
		return err
	}
	w, began := newWire(g.conn, tls.Server, m.id.tls), time.Now()
	if err := m.id.secure(ctx, w.Conn, key); err != nil {
		return err
	}
	roundTrip := time.Since(began)
	h, err := readHello(w)
	if err != nil {
		return err
	}
	meeting := m.door.meet(g, key, h.attempt)
	if h.lane != Votes {
		return meeting.hand(ctx, g, h.lane, w)
	}
	wires, err := meeting.gather(ctx, g, w)
	if err != nil {
		return err
	}
	return m.join(key, wires, roundTrip)
}

// hearKnock returns the key that the guest claims, if a handshake can be spared for it.
func (m *Mesh) hearKnock(g *guest) (ledger.Key, error) {
	var knock [knockBytes]byte
	if _, err := io.ReadFull(g.conn, knock[:]); err != nil {
		return ledger.Key{}, err
	}
	key := ledger.Key(knock[:])
	if key == m.id.key || m.shuns(key) {
		return key, errShunned
	}
	m.mu.RLock()
	claimed := m.members[key]
	m.mu.RUnlock()

	if claimed != nil && claimed.shows(knock[len(key):]) {
		m.door.favour(g)
		if !claimed.handshakes.Allow() {
			return key, errTooOften
		}
	} else if !m.door.allowStranger(g) {
		return key, errTooOften
	}
	return key, nil
}

func (m *member) shows(shown []byte) bool {
	passes, err := m.passes()
	return err == nil && subtle.ConstantTimeCompare(shown, passes.theirs[:]) == 1
}

func readHello(r io.Reader) (hello, error) {
	var raw [helloBytes]byte
	if _, err := io.ReadFull(r, raw[:]); err != nil {
		return hello{}, err
	}
	if Lane(raw[0]) >= laneCount {
		return hello{}, errors.New("the peer named a lane that does not exist")
	}
	return hello{lane: Lane(raw[0]), attempt: binary.BigEndian.Uint64(raw[1:])}, nil
}
