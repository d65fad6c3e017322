package standing

import (
	"maps"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// Signers are asked five times in MaxStaleness, so that a read with a token need not wait though answers are lost or late.
	roundEvery = MaxStaleness / 5
	// A gateway in doubt asks other gateways more often, since their answers may be its only news of blocks.
	ticksPerGatewayRound = 2
	// roundLife is how long the answers to a round are taken.
	roundLife = 3 * time.Second

	// While reads wait, signers are asked at once, but no more than about 2,000 a second in all. Rounds are never closer
	// than leastRoundGap, or they would take a starved gateway's time from its payments.
	timePerQuestion = 500 * time.Microsecond
	leastRoundGap   = 20 * time.Millisecond

	// A round that goes through other gateways goes through two, or a third of them if that is more, in turn. In an outage
	// every gateway does this, and each request costs every signer a signature. Even so each gateway's turn comes within
	// MaxStaleness, in case only one of them reaches the signers.
	leastHelpers, roundsPerHelper = 2, 3
)

// A survey is a gateway's rounds of questions. A round goes to many peers at once, and rounds overlap.
type survey struct {
	rounds  map[Nonce]*round
	heardAt map[ledger.Key]time.Time // when each signer last answered, itself and caught up
	fitAt   map[ledger.Key]time.Time // when it last said, by any route, that it can vote

	askedAt       time.Time // when the signers were last asked
	wantedAt      time.Time // when a read last began to wait
	hurried       bool      // no round has begun since then
	paymentWaits  bool      // for a round, which it needs only by the time that its block comes
	helper        int       // counts the RelayRequests, to send them in turn
	helpingSigner int       // likewise, those to signers
}

type round struct {
	askedAt time.Time
	// relayed has the gateways that were asked to put the question, and how many more signatures will be checked for each.
	relayed map[ledger.Key]int
}

func newSurvey() survey {
	return survey{rounds: map[Nonce]*round{}, heardAt: map[ledger.Key]time.Time{}, fitAt: map[ledger.Key]time.Time{}}
}

// roundGap is the least time between two rounds of questions to the signers.
func roundGap(signers *ledger.SignerSet) time.Duration {
	return max(time.Duration(len(signers.Signers))*timePerQuestion, leastRoundGap)
}

// Hurry has the signers asked as soon as they may be, because a read waits for them. A gateway that they have left behind
// keeps its usual pace, since more answers would not help it.
func (m *Machine) Hurry(now time.Time) {
	m.survey.wantedAt = now
	if m.facts.CaughtUp && (m.view.isLevel(now) || m.view.OthersHeight <= m.facts.Tip.Height) {
		m.survey.hurried = true
	}
}

func (m *Machine) askForReads(now time.Time) []Send {
	if !m.survey.hurried || now.Sub(m.survey.askedAt) < roundGap(m.facts.Tip.Signers) {
		return nil
	}
	return m.ask(now, true, func(ledger.Key, bool) bool { return false })
}

// askAtTick keeps the signers' word fresh. A gateway that is not calm also asks other gateways, to find out whether it is cut off.
func (m *Machine) askAtTick(now time.Time, calm bool) []Send {
	maps.DeleteFunc(m.survey.rounds, func(_ Nonce, r *round) bool { return now.Sub(r.askedAt) > roundLife })
	if !m.facts.CaughtUp {
		return nil
	}
	every := roundEvery
	if m.survey.paymentWaits {
		every = min(every, m.facts.Tip.BlockInterval()/4)
	}
	return m.ask(now, now.Sub(m.survey.askedAt) > every-tick/2, func(peer ledger.Key, signer bool) bool {
		_, answered := m.reach.reports[peer] // one that has not is asked at each tick, so that a link which comes back counts soon
		return !calm && (!answered || !signer && m.reach.ticks%ticksPerGatewayRound == 0)
	})
}

// ask begins a round, for all the signers or for none, and for each other signer or known gateway that is due.
// A blind gateway asks the other gateways whenever it asks the signers.
func (m *Machine) ask(now time.Time, allSigners bool, isDue func(peer ledger.Key, signer bool) bool) (sends []Send) {
	s, tip := &m.survey, m.facts.Tip
	var asked, gateways, helpers []ledger.Key
	for _, peer := range m.facts.Connected {
		_, signer := tip.Signers.Index(peer)
		gateway := !signer && m.config.Knows(tip, peer)
		if gateway {
			gateways = append(gateways, peer)
		}
		if (signer || gateway && m.view.Blind) && allSigners || (signer || gateway) && isDue(peer, signer) {
			asked = append(asked, peer)
		}
	}
	if allSigners {
		s.askedAt, s.hurried, s.paymentWaits = now, false, false
		if m.needsHelp(now) {
			helpers = append(s.nextHelpers(gateways), m.signersToHelp(now)...)
		}
	}
	if len(asked)+len(helpers) == 0 {
		return nil
	}

	nonce, r := m.config.NewNonce(), &round{askedAt: now, relayed: map[ledger.Key]int{}}
	s.rounds[nonce] = r
	if len(asked) > 0 {
		sends = append(sends, Send{asked, &Question{Nonce: nonce}})
	}
	if len(helpers) > 0 {
		sends = append(sends, Send{helpers, &RelayRequest{nonce}})
	}
	for _, helper := range helpers {
		r.relayed[helper] = len(tip.Signers.Signers)
	}
	return sends
}

// needsHelp reports whether the gateway needs the word of signers that it does not hear. That may be so though it hears a
// quorum, since liars can answer and not vouch.
func (m *Machine) needsHelp(now time.Time) bool {
	signers, heard := m.facts.Tip.Signers, uint64(0)
	for _, signer := range signers.Signers {
		if m.survey.hears(now, signer.Key) {
			heard += signer.Weight
		}
	}
	return !signers.IsQuorum(heard) || heard < signers.Total() && !isWithin(now, m.view.VouchedAt, MaxStaleness/2)
}

// signersToHelp returns the signers through which a listed gateway asks too, in turn, while it hears no quorum. The other
// gateways may lack the same links, or there may be none.
func (m *Machine) signersToHelp(now time.Time) []ledger.Key {
	s, tip := &m.survey, m.facts.Tip
	var heard []ledger.Key
	var weight uint64
	for _, signer := range tip.Signers.Signers {
		if s.hears(now, signer.Key) {
			heard, weight = append(heard, signer.Key), weight+signer.Weight
		}
	}
	if tip.Signers.IsQuorum(weight) || !tip.Settings.Gateways.Has(m.config.Self) {
		return nil
	}
	s.helpingSigner += leastHelpers
	return someFrom(heard, s.helpingSigner)
}

// someFrom returns up to leastHelpers keys from a place on, going round.
func someFrom(keys []ledger.Key, place int) (some []ledger.Key) {
	for i := range min(len(keys), leastHelpers) {
		some = append(some, keys[(place+i)%len(keys)])
	}
	return some
}

func (s *survey) hears(now time.Time, signer ledger.Key) bool {
	return now.Sub(s.heardAt[signer]) < 2*roundEvery
}

func (s *survey) nextHelpers(gateways []ledger.Key) (helpers []ledger.Key) {
	sortKeys(gateways)
	for range min(len(gateways), max(leastHelpers, (len(gateways)+roundsPerHelper-1)/roundsPerHelper)) {
		helpers = append(helpers, gateways[s.helper%len(gateways)])
		s.helper++
	}
	return helpers
}

// hear takes an answer to one of the gateway's own questions, from whoever gave it or passed it on.
func (m *Machine) hear(now time.Time, from ledger.Key, a *Answer) {
	r, author := m.survey.rounds[a.Nonce], from
	if r == nil {
		return
	}
	if a.Signed != nil {
		author = a.Signed.Signer
	}
	_, signer := m.facts.Tip.Signers.Index(author)
	if a.Signed == nil && (signer || m.config.Knows(m.facts.Tip, from)) {
		m.reach.reports[from], m.reach.silentTicks = heardReport{a.Report, now}, 0
		if !signer && !m.claims.hasAnswered(from, r.askedAt) {
			m.claims.add(from, a.Report, r.askedAt, now)
			m.unweighed = true
		}
	}
	if a.Signed == nil && signer && !a.CatchingUp {
		m.survey.heardAt[from] = now
	}
	if signer && !m.claims.hasAnswered(author, r.askedAt) && (a.Signed == nil || m.verify(r, from, a)) {
		m.claims.add(author, a.Report, r.askedAt, now)
		m.notePresence(now, author, a.Report)
		m.unweighed = true
	}
}

// verify checks an answer that another gateway has passed on, unless that gateway has sent more than it was asked for.
func (m *Machine) verify(r *round, helper ledger.Key, a *Answer) bool {
	if r.relayed[helper] == 0 {
		return false
	}
	r.relayed[helper]--
	return m.config.Verify(a.Signed.Signer, a.signedText(m.config.ChainID), a.Signed.Signature)
}
