package standing

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A status below final rests on the base chain's present. A gateway that is not reading that is blind. It gives such a status
// only while everybody else says that the status cannot have changed: a quorum of the signers, and every listed gateway, since
// any of those may have answered the same client. So an outage of the base chain for all refuses nothing.
//
// One member's word or silence is enough for doubt, so none counts at a gateway that can look for itself.

// Blindness is what a blind gateway has from others in place of the base chain. It is zero at any other gateway.
type Blindness struct {
	Blind bool
	// ComparedAt is when every other listed gateway had said how far it has read.
	ComparedAt time.Time
	// Slowest is the listed gateway that said so longest ago.
	Slowest ledger.Key
	// Doubted is the highest block whose status may have changed in base blocks that somebody else has read.
	Doubted uint64
	// LongBlind says that the others have had time to answer, and its base node to come back after a pause.
	LongBlind bool
}

// MayHaveChangedUnseen reports whether a gateway must doubt one of the statuses that it would show.
func (v *View) MayHaveChangedUnseen(now time.Time, need Need, shown Progress) bool {
	if !v.Blind {
		return false
	}
	doubted := v.Doubted
	compared := isWithin(now, v.ComparedAt, MaxStaleness) && (need.HasToken || !v.ComparedAt.Before(need.Came))
	if !compared || !v.IsFreshFor(now, need) {
		doubted = shown.Height
	}
	return shown.Lacks(need.Statuses, Progress{Final: doubted})
}

// WaitsFor reports whether a listed gateway's silence makes this one refuse every status below final.
func (b Blindness) WaitsFor(now time.Time, gateway ledger.Key) bool {
	return b.LongBlind && b.Slowest == gateway && !isWithin(now, b.ComparedAt, MaxStaleness)
}

// compare works out the view's Blindness.
func (m *Machine) compare(now time.Time) {
	f, v := m.facts, &m.view
	if !f.BaseLost && !v.BaseLags {
		v.Blindness, m.blindTicks = Blindness{}, 0
		return
	}
	v.Blind, v.LongBlind, v.ComparedAt = true, v.BaseLags || m.blindTicks > ticksToLapse, now
	heed := func(member ledger.Key) claim {
		said := m.claims.last(member)
		if said.Base > f.Base { // any anchor may have been buried there, or dropped
			v.Doubted = max(v.Doubted, f.Anchored, said.Anchored, said.Final)
		}
		return said
	}
	for _, signer := range f.Tip.Signers.Signers {
		heed(signer.Key)
	}
	for _, named := range m.config.Peers {
		heed(named)
	}
	for _, gateway := range f.Tip.Settings.Gateways {
		if said := heed(gateway.Key); gateway.Key != m.config.Self && said.last.Before(v.ComparedAt) {
			v.ComparedAt, v.Slowest = said.last, gateway.Key
		}
	}
}
