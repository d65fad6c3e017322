// Package standing decides whether a gateway is current, and whether a node is ready. Like package tenure it is a pure
// machine, with no clock, disk, socket or goroutine: facts and messages go in, and messages and one immutable View come out.
// No vote depends on it.
//
// A gateway that was paused, cut off or held up by its disk looks to itself like one that is up to date, since heartbeats
// and blocks also come to one that is catching up. A block's date cannot tell it either: the producer chooses the date, and
// clocks can be wrong. So the gateway keeps asking the signers what they have signed (survey.go), through other gateways if
// it must (relay.go), and weighs their answers (claims.go). The same answers show whether it is cut off (reach.go).
package standing

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// Patience is counted in ticks, and not in time, so that a gateway which was itself frozen does not blame the network.
	tick = 100 * time.Millisecond
	// weighGap keeps hundreds of answers that come together from being weighed once each.
	weighGap = 5 * time.Millisecond
	// maxLag is how long a gateway may lack a block that a quorum has, or a base block that signers have, before it sends
	// its wallets elsewhere.
	maxLag = 5 * time.Second
	// ticksToLapse is how long a gateway that is not current expects to be so again. Until then reads wait for that.
	ticksToLapse = 10
)

// A Send is a message for some peers.
type Send struct {
	To      []ledger.Key
	Message Message
}

// Output is what a Step asks of its caller.
type Output struct {
	Sends []Send
	// RereadBase says that signers have statuses which the gateway lacks. Its open call to its base node may never return,
	// as when its machine was resumed from a snapshot and the answer went to the copy that ran on.
	RereadBase bool
}

// A Machine is a gateway's knowledge of where it stands. It is not safe for concurrent use.
type Machine struct {
	config Config
	facts  GatewayFacts // of the last step
	view   View

	survey  survey
	claims  claims
	reach   reach
	sponsor sponsor
	relay   relay

	tickAt        time.Time // when the next tick is due
	staleTicks    int       // since the gateway was last current
	currentHeight uint64    // of its tip then
	blindTicks    int       // since it last could read the base chain
	weighedAt     time.Time
	unweighed     bool      // an answer has come since
	baseLateSince time.Time // zero unless signers have read more of the base chain
}

// New returns the machine of a gateway that nobody has vouched for yet.
func New(now time.Time, config Config, facts GatewayFacts) *Machine {
	return &Machine{
		config: config, facts: facts, tickAt: now, claims: claims{}, survey: newSurvey(),
		reach: reach{reports: map[ledger.Key]heardReport{}}, relay: newRelay(),
	}
}

// View returns the machine's conclusions as of its last step.
func (m *Machine) View() View { return m.view }

// Wake says when to call Step next, at the latest. Receive and Hurry may bring that forward.
func (m *Machine) Wake() time.Time {
	wake, gap := m.tickAt, roundGap(m.facts.Tip.Signers)
	if m.survey.hurried {
		wake = earlier(wake, m.survey.askedAt.Add(gap))
	}
	if len(m.relay.waiting) > 0 {
		wake = earlier(wake, m.relay.askedAt.Add(gap))
	}
	readsWait := m.view.VouchedAt.Before(m.survey.wantedAt) || !m.view.Current(m.weighedAt)
	readsWait = readsWait || m.view.Blind && m.view.ComparedAt.Before(m.survey.wantedAt)
	if m.unweighed && readsWait {
		wake = earlier(wake, m.weighedAt.Add(weighGap))
	}
	return wake
}

// Step takes in the present facts, and does what is due. Call it also when the tip has moved, since reads may wait for that.
func (m *Machine) Step(now time.Time, facts GatewayFacts) (out Output) {
	if !facts.BlockAt.Equal(m.facts.BlockAt) && !facts.KeptWaiting { // a block has come, and it leaves nothing behind
		m.reach.cutOff = false
	}
	before := m.facts
	m.facts = facts
	m.survey.paymentWaits = m.survey.paymentWaits || facts.PaymentCame
	if said := m.weigh(now); facts.Tip.HasSignedStatus() && !facts.MarkLags {
		out.RereadBase = m.followMark(now, before.Tip.Mark)
	} else {
		out.RereadBase = m.compareBases(now, said, before)
	}

	if !now.Before(m.tickAt) {
		m.tickAt = now.Add(tick)
		calm := facts.inTouch(now) && isWithin(now, m.view.VouchedAt, MaxStaleness/2)
		out.Sends = m.askAtTick(now, calm)
		m.findRoute(now, calm)
		m.view.Missing = m.missing(now)
		m.staleTicks++
		m.blindTicks++
	}
	out.Sends = append(out.Sends, m.askForReads(now)...)
	out.Sends = append(out.Sends, m.askForOthers(now)...)
	if m.view.Current(now) || !facts.CaughtUp {
		m.staleTicks = 0
	}
	m.view.Lapsed, m.view.CutOff = m.staleTicks > ticksToLapse, m.reach.cutOff || m.reach.unheard || m.view.Lagging
	if m.view.Current(now) {
		m.currentHeight = facts.Tip.Height
	}
	m.view.PassedBy = facts.BlockAt.Sub(m.view.VouchedAt) > MaxStaleness && now.Sub(facts.BlockAt) < facts.Tip.BlockInterval()+maxLag &&
		!m.tipIsStraggler()
	return out
}

// tipIsStraggler reports whether the tip was already in flight while the gateway was current. Such a block can come long into a
// stall, by way of its anchor, and is no sign that the chain goes on. Its height must agree with its date, which may be wrong.
func (m *Machine) tipIsStraggler() bool {
	tip := m.facts.Tip
	return tip.Height <= m.currentHeight+tip.Window() && tip.Time().Before(m.view.VouchedAt.Add(MaxStaleness))
}

// Receive takes a peer's Answer or RelayRequest. A Question goes to Config.Answer instead, which needs no machine.
func (m *Machine) Receive(now time.Time, from ledger.Key, message Message) []Send {
	switch message := message.(type) {
	case *RelayRequest:
		m.takeRelayRequest(from, message)
	case *Answer:
		if message.Signed != nil && message.Signed.Signer == from {
			return m.relay.passOn(from, message)
		}
		m.hear(now, from, message)
	}
	return nil
}

// weigh works out from the signers' claims whether the gateway is current, or lags.
func (m *Machine) weigh(now time.Time) tally {
	f, v, tip := m.facts, &m.view, m.facts.Tip
	m.weighedAt, m.unweighed = now, false
	said := m.claims.of(tip)
	v.OthersHeight = said.reached(func(c claim) uint64 { return c.Height })

	// Two quorums share more weight than may lie. So if a block above the tip had been confirmed, one of those who vouch
	// would have signed it, and would say so. That holds only for signers in office: retired keys can vouch for anything.
	if f.InOffice && !f.AnchorAbove {
		v.VouchedAt = later(v.VouchedAt, said.lastHeld(tip.Signers.IsQuorum, func(c claim) bool { return c.isCoveredBy(tip) }))
		v.LevelAt = later(v.LevelAt, v.VouchedAt)
	}
	if overtaken := v.OthersHeight > tip.Height; !overtaken { // or liars and one late signer could say these
		v.LevelAt = later(v.LevelAt, said.lastHeld(said.includesHonest, func(c claim) bool { return c.Height <= tip.Height }))
	}

	// In a stall a gateway may have all that there is, and not be current.
	v.Lagging = said.quorumIsLongAhead(now) || v.Lagging && !v.isLevel(now)
	return said
}

// followMark notes whether the gateway has read as much of the base chain as its tip's mark speaks of. It reports whether a
// new mark has shown that it has not.
func (m *Machine) followMark(now time.Time, before ledger.Mark) (reread bool) {
	mark := m.facts.Tip.Mark
	m.view.Readings = Readings{}
	m.noteBaseLate(now, mark.BaseHeight > m.facts.Base)
	return mark != before && mark.BaseHeight > m.facts.Base
}

func (m *Machine) noteBaseLate(now time.Time, late bool) {
	if !late {
		m.baseLateSince = time.Time{}
	} else if m.baseLateSince.IsZero() {
		m.baseLateSince = now
	}
	m.view.BaseLags = late && now.Sub(m.baseLateSince) > maxLag
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
