package tenure

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/frames"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A signer needs one copy of a certificate, and would get one from each teller. So under a window it hushes the tellers that
// come after the first few. No block depends on this, since the producer is never hushed. See journal/fewer-frames.md.
const (
	// keptTellers leaves one to spare.
	keptTellers = 2
	// hushedFor is how soon the others are tried again, which replaces a teller that has failed or become slow.
	hushedFor = 2 * time.Second
)

// Hush asks a teller to send the sender no certificates for a moment, while one turn lasts.
type Hush struct{ Turn ledger.Turn }

// Code implements codec.Value.
func (h *Hush) Code(c *codec.Codec) { h.Turn.Code(c) }

func (*Hush) frameKind() byte { return frames.Hush }

func (h *Hush) receive(m *Machine, from ledger.Key) {
	if m.isSigner(from) && m.inForce() && h.Turn == m.mandate.Turn {
		m.hushes().by[from] = m.now
	}
}

// hushing is who has hushed whom in one turn, and when.
type hushing struct {
	turn     ledger.Turn
	by, sent map[ledger.Key]time.Time
	first    map[uint64][]ledger.Key // by height, the tellers whose pledge certificates came first
}

// hushes needs a turn in force.
func (m *Machine) hushes() *hushing {
	if h := &m.hushing; h.by == nil || h.turn != m.mandate.Turn {
		*h = hushing{m.mandate.Turn, map[ledger.Key]time.Time{}, map[ledger.Key]time.Time{}, map[uint64][]ledger.Key{}}
	}
	return &m.hushing
}

func (m *Machine) isHushedBy(signer ledger.Key) bool {
	return m.inForce() && m.now.Sub(m.hushes().by[signer]) < hushedFor
}

// hushIfLate is shown each certificate that a peer announces, once that has been checked if it was news. Only tellers that are
// not hushed count as first, so some are always left.
func (m *Machine) hushIfLate(from ledger.Key, p *Proof) {
	if p.Kind != ledger.KindPledge || !m.tellers[from] || m.tip.Window() == 1 || !m.inForce() || p.Turn != m.mandate.Turn ||
		!m.window.hasPledged(p.Statement) {
		return
	}
	h := m.hushes()
	maps.DeleteFunc(h.first, func(height uint64, _ []ledger.Key) bool { return height <= m.tip.Height })
	switch first := h.first[p.Height]; {
	case m.now.Sub(h.sent[from]) < hushedFor, slices.Contains(first, from):
	case len(first) < keptTellers:
		h.first[p.Height] = append(first, from)
	default:
		h.sent[from] = m.now
		m.sendTo(from, &Hush{h.turn})
	}
}
