package tenure_test

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

// This is a model of the turn rules, small enough to try every case. It shares no code with them, and
// counts turns where they count seconds; package sim searches the real ones for what it leaves out.
//
// There are two honest signers. The heavy one has 40% of the weight and the light one 30%. The liars
// have the other 30%, so they can make a mandate that the heavy one has asked for, now or at any time
// before, while the honest need both. Of the three ranked producers one is honest and standing, in
// whichever place the adversary likes for each base block. A listed gateway lies.
//
// First anything may happen: any timeout, restart, delay or loss. Then, from every state that this can
// reach, the network is timely, and the adversary does all that it can to keep a block from being signed.

const (
	lap          = 3
	chaosBases   = 2       // base blocks while anything may happen
	chaosTurns   = lap + 3 // and attempts in each
	modelBases   = 6       // base blocks in all
	modelTurns   = 10      // attempts in each; to need more is to stall
	heavy, light = 0, 1
	never        = 1 << 20
)

// mistakes are rules that were tried, and let the adversary stall the chain.
type mistakes struct {
	ladder          bool // a signer with cause asks for every attempt of a lap
	complaintsLapse bool // a producer can soothe a signer, and only fresh readies count for the honest
	tellersOpen     bool // only tellers, which may all lie, make a mandate for another's turn
	eagerElections  bool // every base block begins an election at once
	shortLap        bool // a winner's turn counts towards a lap, though one gateway's word can end it
}

// modelTurn is base*modelTurns + attempt, so turns compare as numbers.
type modelTurn int8

func (t modelTurn) base() int8    { return int8(t / modelTurns) }
func (t modelTurn) attempt() int8 { return int8(t % modelTurns) }

func electionOf(base int8) modelTurn { return modelTurn(base * modelTurns) }

type modelSigner struct {
	turn    modelTurn
	cause   bool
	elected int8      // the base block that it would elect
	tenure  modelTurn // of the last block that it has seen
	behind  bool      // there is a later block
}

type modelState struct {
	signers  [2]modelSigner
	asked    uint64 // the turns that the heavy signer has ever asked for, one bit each
	turn     modelTurn
	leads    bool // the honest producer, in that turn
	base     int8
	honestAt [modelBases]int8 // its place in each ranking
}

type model struct {
	mistakes
	bases int8 // up to which base blocks go on arriving once the network is timely
	worst map[modelState]int
}

func (s *modelState) honest(t modelTurn) bool { return t.attempt()%lap == s.honestAt[t.base()] }

func (m *model) lapFailed(s modelSigner) bool {
	failed := s.turn.attempt()
	if s.tenure.base() == s.turn.base() {
		failed -= s.tenure.attempt()
	}
	return failed > lap || m.shortLap && failed == lap
}

// readies returns the turns that a signer is asking for.
func (m *model) readies(s modelSigner) (turns uint64) {
	if election := electionOf(s.elected); election > s.turn {
		turns = 1 << election
	}
	for rung := int8(1); s.cause && (rung == 1 || m.ladder && rung <= lap) && s.turn.attempt()+rung < modelTurns; rung++ {
		turns |= 1 << (s.turn + modelTurn(rung))
	}
	return turns
}

func (s *modelSigner) enter(t modelTurn) {
	if t > s.turn {
		s.turn, s.cause = t, false
	}
}

func (s *modelState) enterAsProducer(t modelTurn) {
	if t > s.turn {
		s.turn, s.leads = t, s.honest(t)
	}
}

func (s *modelState) enterAll(t modelTurn) {
	s.signers[heavy].enter(t)
	s.signers[light].enter(t)
	s.enterAsProducer(t)
}

func (s *modelState) catchUp() {
	if behind := &s.signers[light]; behind.behind {
		behind.behind, behind.tenure, behind.elected = false, s.signers[heavy].tenure, s.base
		behind.enter(behind.tenure)
	}
}

func (m *model) readBase(s *modelState, signer int) {
	if m.eagerElections || m.lapFailed(s.signers[signer]) {
		s.signers[signer].elected = s.base
	}
}

// mandates returns the turns that the adversary can open for someone.
func (s *modelState) mandates() (turns []modelTurn) {
	for left := s.asked; left != 0; left &= left - 1 {
		turns = append(turns, modelTurn(bits.TrailingZeros64(left)))
	}
	return turns
}

// moves collects the states that follow one.
type moves struct {
	from modelState
	to   []modelState
}

func (v *moves) verifyEvidence(move func(*modelState)) {
	next := v.from
	move(&next)
	v.to = append(v.to, next)
}

// chaos is everything that can happen to the signers while nothing is timely. Whatever honest nodes
// could tell them, the adversary can tell them too, so the producers and rankings do not matter yet.
func (m *model) chaos(from modelState) []modelState {
	v := moves{from: from}
	if from.base+1 < chaosBases {
		v.verifyEvidence(func(s *modelState) { s.base++ })
	}
	for i, signer := range from.signers {
		if signer.turn.attempt()+1 < chaosTurns {
			v.verifyEvidence(func(s *modelState) { s.signers[i].cause = true })
		}
		v.verifyEvidence(func(s *modelState) { m.readBase(s, i) })
		v.verifyEvidence(func(s *modelState) { s.signers[i].cause, s.signers[i].elected = false, 0 }) // it restarts
		for _, t := range from.mandates() {
			v.verifyEvidence(func(s *modelState) { s.signers[i].enter(t) })
		}
	}
	v.verifyEvidence(func(s *modelState) { // a block is signed
		voter := &s.signers[heavy]
		voter.tenure, voter.elected, s.signers[light].behind = voter.turn, s.base, true
	})
	v.verifyEvidence((*modelState).catchUp)
	for i := range v.to {
		s := &v.to[i]
		s.asked = above(min(s.signers[heavy].turn, s.signers[light].turn), s.asked|m.readies(s.signers[heavy]))
	}
	return v.to
}

func above(t modelTurn, turns uint64) uint64 { return turns &^ (1<<(t+1) - 1) }

// settle delivers all that honest nodes have to say.
func (m *model) settle(s modelState) modelState {
	for {
		before := s
		s.catchUp()
		s.enterAll(max(s.turn, s.signers[heavy].turn, s.signers[light].turn))
		m.readBase(&s, heavy)
		m.readBase(&s, light)
		s.asked = above(s.turn, s.asked|m.readies(s.signers[heavy]))
		agreed := modelState{asked: m.readies(s.signers[heavy]) & m.readies(s.signers[light])}
		for _, t := range agreed.mandates() {
			if !m.tellersOpen || s.honest(t) {
				s.enterAll(t)
				break
			}
		}
		if s == before {
			clear(s.honestAt[:s.turn.base()])
			return s
		}
	}
}

// stall returns the most turns that can fail from a settled state, before a block is signed.
func (m *model) stall(from modelState) int {
	if worst, known := m.worst[from]; known {
		return worst
	}
	m.worst[from] = never // if this state comes round again
	if from.turn.attempt()+1 == modelTurns {
		return never
	}
	v := moves{from: from}
	for place := int8(0); place < lap && from.base+1 < m.bases; place++ {
		v.verifyEvidence(func(s *modelState) { s.base, s.honestAt[from.base+1] = from.base+1, place })
	}
	for _, t := range from.mandates() {
		v.verifyEvidence(func(s *modelState) { s.enterAll(t) })
	}
	for i, signer := range from.signers {
		if !signer.cause && (!from.honest(from.turn) || from.turn.attempt() == 0) {
			v.verifyEvidence(func(s *modelState) { s.signers[i].cause = true }) // the producer provokes it, or the gateway lies
		}
	}
	if !from.leads { // a whole wait passes; one that the honest producer leads ends in a block
		v.verifyEvidence(func(s *modelState) { s.signers[heavy].cause, s.signers[light].cause = true, true })
		if m.complaintsLapse && !from.honest(from.turn) {
			v.verifyEvidence(func(s *modelState) {
				s.signers[heavy].cause, s.signers[light].cause = !s.signers[heavy].cause, s.signers[heavy].cause
			})
		}
	}
	worst := 0
	for _, next := range v.to {
		next = m.settle(next)
		failed := m.stall(next)
		if next.turn != from.turn {
			failed++
		}
		worst = min(max(worst, failed), never)
	}
	m.worst[from] = worst
	return worst
}

// timelyStarts returns every state in which a timely network can begin, and how many were met on the way.
func (m *model) timelyStarts() (starts map[modelState]bool, met int) {
	seen, queue, gossiped := map[modelState]bool{}, []modelState{{}}, map[modelState]bool{}
	for len(queue) > 0 {
		s := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		for _, next := range m.chaos(s) {
			if !seen[next] {
				seen[next] = true
				queue = append(queue, next)
			}
		}
		s.catchUp()
		s.enterAll(max(s.signers[heavy].turn, s.signers[light].turn))
		s.asked = above(s.turn, s.asked)
		gossiped[s] = true
	}
	// The honest producer may have any place, and may have restarted in any turn that can have opened.
	starts = map[modelState]bool{}
	for s := range gossiped {
		for places := range int8(lap * lap) {
			s.honestAt[0], s.honestAt[1] = places%lap, places/lap
			for _, t := range append(s.mandates(), s.turn) {
				for _, restarted := range []bool{false, true} {
					start := s
					start.turn, start.leads = t, s.honest(t) && !restarted
					starts[m.settle(start)] = true
				}
			}
		}
	}
	return starts, len(seen)
}

// longest is the most turns that can fail from any of these states, if base blocks go on arriving up
// to some number. With none to come, it takes only the states in which no election is due.
func (m *model) longest(starts map[modelState]bool, bases int8) (worst int) {
	m.bases, m.worst = bases, map[modelState]int{}
	for s := range starts {
		if bases > 0 || s.turn.base() == s.base {
			worst = max(worst, m.stall(s))
		}
	}
	return worst
}

// With no election due, the turn in progress and all but one of a lap may fail. An election that was
// due, or that follows a failed lap, starts a new one, but base blocks after that change nothing.
func TestOnceTheNetworkIsTimelyABlockFollowsWithinALapFromEveryState(t *testing.T) {
	if testing.Short() {
		t.Skip("it tries every state, and does not depend on the code")
	}
	t.Parallel()
	var m model
	starts, met := m.timelyStarts()
	t.Logf("%d states, from which the network can become timely in %d ways", met, len(starts))
	require.Equal(t, lap, m.longest(starts, 0))
	require.Equal(t, 2*lap+1, m.longest(starts, chaosBases))
	require.Equal(t, 2*lap+1, m.longest(starts, modelBases))
}

func TestTheModelFindsTheStallOfEachRuleThatWasTriedBefore(t *testing.T) {
	t.Parallel()
	start := map[modelState]bool{{leads: true}: true} // the honest producer has won
	for _, mistake := range []mistakes{{ladder: true}, {complaintsLapse: true}, {tellersOpen: true}} {
		m := model{mistakes: mistake}
		require.Equal(t, never, m.longest(start, 0), "%+v", mistake)
	}
	for _, mistake := range []mistakes{{}, {eagerElections: true}, {shortLap: true}} {
		m := model{mistakes: mistake}
		eachBaseBlockAddsALap := m.longest(start, modelBases) >= m.longest(start, modelBases-1)+lap
		require.Equal(t, mistake != mistakes{}, eachBaseBlockAddsALap, "%+v", mistake)
	}
}
