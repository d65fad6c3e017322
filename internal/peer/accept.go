package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// preambleBytes is the size of what a dialler sends before TLS: its key and its pass.
const preambleBytes = len(ledger.Key{}) + len(pass{})

var errTooOften = errors.New("too many handshakes")

func (m *Mesh) keepAccepting() {
	for m.ctx.Err() == nil {
		conn, err := m.listener.Accept()
		if err != nil {
			if wait.For(m.ctx, time.Second) {
				m.log.Warn("cannot accept peers; is the limit on open files too low?", "error", err)
			}
			continue
		}
		p := m.admission.enter(conn)
		m.workers.Go(func() {
			defer m.admission.leave(p)
			if err := m.welcome(p); err != nil {
				m.metrics.refused.Inc()
				_ = conn.Close()
			}
		})
	}
}

// welcome is the listener's half of a connection's handshake. The votes connection waits for the
// other two of its bundle, and joins them.
func (m *Mesh) welcome(p *pendingConn) error {
	ctx, cancel := context.WithTimeout(m.ctx, handshakeLimit)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = p.conn.Close() })()

	key, known, err := m.readPreamble(p)
	if err != nil {
		return err
	}
	if known != nil {
		if !known.beginIncoming(m.decides(key)) {
			return errCrossed
		}
		defer known.endIncoming()
	}
	w, began := newWire(p.conn, tls.Server, m.id.tls), time.Now()
	if err := m.id.secure(ctx, w.Conn, key); err != nil {
		return err
	}
	roundTrip := time.Since(began)
	h, err := readHello(w)
	if err != nil {
		return err
	}
	rendezvous := m.admission.meet(p, key, h.attempt)
	if h.lane != Votes {
		return rendezvous.hand(ctx, p, h.lane, w)
	}
	wires, err := rendezvous.gather(ctx, p, w)
	if err != nil {
		return err
	}
	return m.join(key, wires, roundTrip)
}

// readPreamble returns the key that the dialler claims, and the member if it showed that one's pass. It
// fails if no handshake can be spared.
func (m *Mesh) readPreamble(p *pendingConn) (key ledger.Key, known *member, err error) {
	var preamble [preambleBytes]byte
	if _, err := io.ReadFull(p.conn, preamble[:]); err != nil {
		return key, nil, err
	}
	key = ledger.Key(preamble[:])
	if key == m.id.key || m.shuns(key) {
		return key, nil, errShunned
	}
	claimed := m.member(key)
	if claimed != nil && claimed.shows(preamble[len(key):]) && claimed.handshakes.Allow() {
		m.admission.favour(p)
		return key, claimed, nil
	}
	if !m.admission.allowNonMember(p) {
		return key, nil, errTooOften
	}
	return key, nil, nil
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
