package tenure_test

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

// This is a model of the ring, small enough to try every case. It shares no code with the rules, and counts rungs where they
// count seconds. Package sim searches the real ones for what it leaves out, such as passing over and a lost ring.
//
// There are two honest signers. The heavy one has 40% of the weight and the light one 30%. The liars
// have the other 30%, so they can make a mandate that the heavy one has asked for, now or at any time
// before, while the honest need both. Of the three standing producers one is honest, in whichever place the
// adversary likes. The adversary wins every base block, and a listed gateway lies.
//
// First anything may happen: any timeout, restart, delay or loss. Then, from every state that this can
// reach, the network is timely, and the adversary does all that it can to keep a block from being signed.

const (
	lap          = 3
	chaosBases   = 2       // base blocks while anything may happen
	chaosRungs   = lap + 2 // and rungs
	modelBases   = 5       // base blocks in all
	modelRungs   = 10      // to need more is to stall
	heavy, light = 0, 1
	never        = 1 << 20
)

// mistakes are rules that were tried, and let the adversary stall the chain.
type mistakes struct {
	ladder          bool // a signer with cause asks for every rung of a lap
	complaintsLapse bool // a producer can soothe a signer, and only fresh readies count for the honest
	tellersOpen     bool // only tellers, which may all lie, make a mandate for another's turn
	eagerElections  bool // every base block begins an election at once
}

// modelTurn holds a rung and a base block, which is 0 for the hand-off, so that turns compare as numbers.
type modelTurn int8

func turnOn(rung, base int8) modelTurn { return modelTurn(rung*(modelBases+1) + base) }

func (t modelTurn) rung() int8 { return int8(t / (modelBases + 1)) }
func (t modelTurn) base() int8 { return int8(t % (modelBases + 1)) }

type modelSigner struct {
	turn    modelTurn
	cause   bool
	elected int8 // the base block that it would elect on this rung, which may have had a turn before
}

type modelState struct {
	signers  [2]modelSigner
	asked    uint64 // the turns that the heavy signer has ever asked for, one bit each
	proved   int8   // one more than the last rung that made a block
	turn     modelTurn
	leads    bool // the honest producer, in that turn
	base     int8
	honestAt int8 // its place in the ring
}

type model struct {
	mistakes
	bases int8 // up to which base blocks go on arriving once the network is timely
	worst map[modelState]int
}

func (s *modelState) honest(t modelTurn) bool { return t.base() == 0 && t.rung()%lap == s.honestAt }

// readies returns the turns that a signer is asking for.
func (m *model) readies(s modelSigner) (turns uint64) {
	if election := turnOn(s.turn.rung(), s.elected); election > s.turn {
		turns = 1 << election
	}
	for up := int8(1); s.cause && (up == 1 || m.ladder && up <= lap) && s.turn.rung()+up < modelRungs; up++ {
		turns |= 1 << turnOn(s.turn.rung()+up, 0)
	}
	return turns
}

func (s *modelSigner) enter(t modelTurn) {
	if t.rung() > s.turn.rung() {
		s.cause, s.elected = false, 0
	}
	s.turn = max(s.turn, t)
}

func (s *modelState) enterAll(t modelTurn) {
	s.signers[heavy].enter(t)
	s.signers[light].enter(t)
	if t > s.turn {
		s.turn, s.leads = t, s.honest(t)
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

func (v *moves) try(move func(*modelState)) {
	next := v.from
	move(&next)
	v.to = append(v.to, next)
}

// chaos is everything that can happen to the signers while nothing is timely. Whatever honest nodes
// could tell them, the adversary can tell them too, so the producers do not matter yet.
func (m *model) chaos(from modelState) []modelState {
	v := moves{from: from}
	if from.base < chaosBases {
		v.try(func(s *modelState) { s.base++ })
	}
	for i, signer := range from.signers {
		if signer.turn.rung() < chaosRungs {
			v.try(func(s *modelState) { s.signers[i].cause = true })
		}
		if signer.turn.rung()+1 == from.proved { // it sees a block of its rung
			v.try(func(s *modelState) { s.signers[i].elected = s.base })
		}
		v.try(func(s *modelState) { s.signers[i].cause = false })                          // it sees a winner's first block
		v.try(func(s *modelState) { s.signers[i].cause, s.signers[i].elected = false, 0 }) // it restarts
		for _, t := range from.mandates() {
			v.try(func(s *modelState) { s.signers[i].enter(t) })
		}
	}
	v.try(func(s *modelState) { s.proved = s.signers[heavy].turn.rung() + 1 }) // a block is signed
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
		s.enterAll(max(s.turn, s.signers[heavy].turn, s.signers[light].turn))
		if m.eagerElections {
			s.signers[heavy].elected = s.base
		}
		s.asked = above(s.turn, s.asked|m.readies(s.signers[heavy]))
		agreed := modelState{asked: m.readies(s.signers[heavy]) & m.readies(s.signers[light])}
		for _, t := range agreed.mandates() {
			if !m.tellersOpen || s.honest(t) {
				s.enterAll(t)
				break
			}
		}
		if s == before {
			return s
		}
	}
}

// stall returns the most rungs that can fail from a settled state, before a block is signed.
func (m *model) stall(from modelState) int {
	if worst, known := m.worst[from]; known {
		return worst
	}
	m.worst[from] = never // if this state comes round again
	if from.turn.rung()+1 == modelRungs {
		return never
	}
	v := moves{from: from}
	if from.base < m.bases {
		v.try(func(s *modelState) { s.base++ })
	}
	for _, t := range from.mandates() {
		v.try(func(s *modelState) { s.enterAll(t) })
	}
	for i, signer := range from.signers {
		if !signer.cause && !from.honest(from.turn) {
			v.try(func(s *modelState) { s.signers[i].cause = true }) // the producer provokes it
		}
	}
	if !from.leads { // a whole wait passes; one that the honest producer leads ends in a block
		v.try(func(s *modelState) { s.signers[heavy].cause, s.signers[light].cause = true, true })
		if m.complaintsLapse && !from.honest(from.turn) {
			v.try(func(s *modelState) {
				s.signers[heavy].cause, s.signers[light].cause = !s.signers[heavy].cause, s.signers[heavy].cause
			})
		}
	}
	worst := 0
	for _, next := range v.to {
		next = m.settle(next)
		worst = min(max(worst, m.stall(next)+int(next.turn.rung()-from.turn.rung())), never)
	}
	m.worst[from] = worst
	return worst
}

// timelyStarts returns every state in which a timely network can begin, and how many were met on the way.
func (m *model) timelyStarts() (starts map[modelState]bool, met int) {
	seen, queue, starts := map[modelState]bool{}, []modelState{{}}, map[modelState]bool{}
	for len(queue) > 0 {
		s := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		for _, next := range m.chaos(s) {
			if !seen[next] {
				seen[next] = true
				queue = append(queue, next)
			}
		}
		s.enterAll(max(s.signers[heavy].turn, s.signers[light].turn))
		s.asked, s.proved = above(s.turn, s.asked), 0
		// The honest producer may have any place, and may have restarted in any turn that can have opened.
		for s.honestAt = range int8(lap) {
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

// longest is the most rungs that can fail from any of these states, if base blocks go on arriving up to some number.
func (m *model) longest(starts map[modelState]bool, bases int8) (worst int) {
	m.bases, m.worst = bases, map[modelState]int{}
	for s := range starts {
		worst = max(worst, m.stall(s))
	}
	return worst
}

// The rung in progress and all but one of a lap may fail. Elections, held back or new, add nothing to that.
func TestOnceTheNetworkIsTimelyABlockFollowsWithinALapFromEveryState(t *testing.T) {
	t.Parallel()
	var m model
	starts, met := m.timelyStarts()
	t.Logf("%d states, from which the network can become timely in %d ways", met, len(starts))
	require.Equal(t, lap, m.longest(starts, 0))
	require.Equal(t, lap, m.longest(starts, modelBases))
}

func TestTheModelFindsTheStallOfEachRuleThatWasTriedBefore(t *testing.T) {
	t.Parallel()
	start := map[modelState]bool{{honestAt: 2}: true}
	for _, mistake := range []mistakes{{}, {ladder: true}, {complaintsLapse: true}, {tellersOpen: true}, {eagerElections: true}} {
		m := model{mistakes: mistake}
		require.Equal(t, mistake != mistakes{}, m.longest(start, modelBases) == never, "%+v", mistake)
	}
}
