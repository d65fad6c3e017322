package standing

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// This file serves only the rule versions before ledger.SignedStatus, under which each gateway reads statuses from its own
// base node, and must hide how the readings differ.
//
// A status below final rests on the base chain's present. A gateway that is not reading that is blind. It gives such a status
// only while everybody else says that the status cannot have changed: a quorum of the signers, and every listed gateway, since
// any of those may have answered the same client. So an outage of the base chain for all refuses nothing.
//
// One member's word or silence is enough for doubt, so none counts at a gateway that can look for itself.

// Readings compares a gateway's reading of the base chain with the others'.
type Readings struct {
	// Compared says that gateways may be showing their own readings. That lasts a little beyond a network's first mark.
	Compared bool
	// SettledAt is when signers that every quorum needs had no more blocks than the gateway, and no more that was anchored or final.
	SettledAt time.Time
	// Elsewhere is what more signers than may lie say that they have. Anchored is 0 unless they also have more of the base chain.
	Elsewhere Progress
	Blindness
}

// judgeReadings is Judge for statuses that are not Marked. The gateway may have shown a higher one to the same client, and
// forgotten it, as a machine does that is resumed from a snapshot.
func (v *View) judgeReadings(now time.Time, need Need, shown Progress) Verdict {
	switch vouched := !v.VouchedAt.Before(need.Came); {
	// A token excuses only a base block that is a moment late. A blind gateway may have given that token itself.
	case v.HasHigherStatus(need.Statuses, shown) && !need.HasToken:
		return Outdated
	case v.MayHaveChangedUnseen(now, need, shown):
		return Outdated
	case need.HasToken:
		return Met
	case vouched:
		return Met
	case !need.Present && !v.SettledAt.Before(need.Came): // the nearest signers will do, so that no payment waits for a quorum
		return Met
	}
	return Unheard
}

// HasHigherStatus reports whether more signers than may lie give one of some blocks a higher status than the gateway shows.
func (v *View) HasHigherStatus(of Heights, shown Progress) bool {
	return shown.Lacks(of, v.Elsewhere)
}

// compareBases works out the view's Readings. It reports whether signers have newly shown statuses that the gateway lacks.
func (m *Machine) compareBases(now time.Time, said tally, was GatewayFacts) (reread bool) {
	f, v, tip, before := m.facts, &m.view, m.facts.Tip, m.view.Elsewhere
	if v.Compared = true; f.Base != was.Base {
		v.Doubted = 0
	}
	v.Elsewhere = Progress{
		Height:   v.OthersHeight,
		Anchored: said.reached(func(c claim) uint64 { return c.Anchored }),
		Final:    said.reached(func(c claim) uint64 { return c.Final }),
		Base:     said.reached(func(c claim) uint64 { return c.Base }),
	}
	if v.Elsewhere.Base <= f.Base { // then a reorg that they have yet to read may lower their anchored height
		v.Elsewhere.Anchored = 0
	}
	m.noteBaseLate(now, v.Elsewhere.Base > f.Base)
	m.compare(now)
	if v.Elsewhere.Height <= tip.Height { // or liars and one late signer could say this
		v.SettledAt = later(v.SettledAt, said.lastHeld(said.includesHonest, func(c claim) bool {
			return c.Height <= tip.Height && c.Final <= f.Final && (c.Anchored <= f.Anchored || c.Base <= f.Base)
		}))
	}
	return v.Elsewhere.Final > max(f.Final, before.Final) || v.Elsewhere.Anchored > max(f.Anchored, before.Anchored)
}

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
