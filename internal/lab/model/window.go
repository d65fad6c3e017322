package model

import "slices"

// A Window bounds a search of the rules for voting on several heights at once, which docs/protocol/voting.md gives.
//
// A pledge that is in no certificate only holds its signer back, so the search leaves those out, and has each certificate's votes
// cast together. That would hide what a signer did before it lost its disk, so such signers vote one by one. With EveryOrder all do.
//
// It leaves signatures out too. Any decided block may become a signer's tip, and a wiped signer learns only of the tip that it had,
// and of the tips of those who answer it. World shows that it does learn of the first.
type Window struct {
	Honest     []int // the weights of at most 4 honest signers; the rest of 100 lies
	Blocks     *Tree
	Size       uint8 // how many heights above its tip a signer votes on
	Turns      uint8 // at most 4
	Forgetful  int   // so many of the first signers may each lose their disk once
	EveryOrder bool
	Flaw       WindowFlaw

	isSymmetric bool
}

// A WindowFlaw is one way to weaken those rules.
type WindowFlaw int

// H is the highest signed height in the answers that a wiped signer gets from a quorum.
const (
	SoundWindow           WindowFlaw = iota
	PledgesOffItsChain               // a turn's pledges need not extend each other
	PledgesBelowItsLock              // an ancestor of the lock may be pledged
	FreedByItsOwnTurn                // any certificate of the lock's turn frees it, even a lower one
	OrdersByHeight                   // a higher certificate frees a lock, whatever its turn
	LocksInPastTurns                 // a signer locks on a certificate of a turn that it has left
	SignsOnPledges                   // a pledge certificate decides
	LocksOnTheHead                   // without the block
	KeepsDeadLocks                   // a lock binds though the tip is on another branch
	SitsOutOneHeight                 // after a wipe, sit out through H+1
	SitsOutOneWindow                 // through H+Size, and not H+2*Size-1
	RunsAheadOfSignatures            // the window begins at the decided block, and not at the signed one
	BuildsOnASwitch                  // a block is pledged while a switch block below it is unsigned
	ForgetsItsReach                  // a switch reopens turns for a signer that has voted above it on another branch
	ResumesAtASwitch                 // a wiped signer sits out only until a switch block above H
)

// A Finding is what stopped a search.
type Finding string

// The findings.
const (
	Nothing    Finding = ""
	Split      Finding = "two decided blocks conflict"
	Stall      Finding = "no honest producer could get a block signed"
	Overreach  Finding = "signers decided a block above the switch that replaces them"
	Conviction Finding = "an honest signer pledged two blocks in one turn and height"
)

const maxWindowTurns = 4

// A voter is what one honest signer remembers. A wipe clears it.
type voter struct {
	turn   uint8
	pledge mark
	lock   mark
	tip    block
	reach  uint8 // the highest height at which it has pledged or locked; kept only if there is a switch block

	asking bool
	told   uint8 // H
	floor  uint8 // it does nothing until its tip is this high
}

// votes has who has voted for each block. Once they are a quorum it is certified, since it no longer matters who they are.
type votes [maxBlocks]signerSet

const certified = ^signerSet(0)

// A windowState includes every vote that can still matter, since the adversary forgets none.
type windowState struct {
	voters         [maxSigners]voter
	pledges, locks [maxWindowTurns + 1]votes
	madeIn         [maxBlocks]uint8 // the turn in each block's head, or 0 if it has yet to be proposed
	decided        block            // the highest
	wiped          signerSet
	said           [maxSigners][maxWindowTurns + 1]blockSet // all pledges; kept only if there is a switch block
	found          uint8                                    // a place in findings
}

var findings = [...]Finding{Nothing, Split, Overreach, Conviction}

func (s *windowState) find(f Finding) {
	for i := range findings {
		if findings[i] == f {
			s.found = uint8(i)
		}
	}
}

// Search visits every state that the rules can reach, until it finds something worse than a stall.
func (w Window) Search() (states int, finding Finding) {
	w.isSymmetric = w.othersAreAlike()
	states, _ = explore(windowState{}, w.moves, func(s windowState) bool {
		if s.found != 0 {
			finding = findings[s.found]
		} else if finding == Nothing && w.isStalled(&s) {
			finding = Stall
		}
		return s.found != 0
	})
	return states, finding
}

func (w Window) moves(s windowState, found func(windowState)) {
	visit := func(next windowState) { w.simplify(&next); found(next) }
	for i := range w.Honest {
		w.recover(&s, i, visit)
		for b := block(1); b < w.Blocks.size; b++ {
			if w.Blocks.parent[b] == s.voters[i].tip && w.Blocks.extends(s.decided, b) {
				next := s
				w.commit(&next, i, b)
				visit(next)
			}
		}
	}
	for b := block(1); b < w.Blocks.size; b++ {
		for turn := uint8(1); turn <= w.Turns; turn++ {
			m := mark{turn, b}
			w.cast(&s, s.pledges[turn][b], func(i int) bool { return w.mayPledge(&s, i, m) }, false, func(next *windowState, i int) { w.pledge(next, i, m) }, visit)
			if s.pledges[turn][b] == certified {
				w.cast(&s, s.locks[turn][b], func(i int) bool { return w.mayLock(&s, i, m) }, true, func(next *windowState, i int) { w.lock(next, i, m) }, visit)
			}
		}
	}
}

// cast visits the states in which signers have added to some votes: one signer alone, or just enough of them for a certificate.
// A lock changes what its signer may do even if the vote is lost, so that is visited too.
func (w Window) cast(s *windowState, before signerSet, may func(int) bool, isLock bool, vote func(*windowState, int), visit func(windowState)) {
	var able signerSet
	for i := range w.Honest {
		if may(i) {
			able |= 1 << i
		}
	}
	for group := able; group > 0; group = (group - 1) & able {
		next, isLone := *s, group.count() == 1
		completes := before != certified && isQuorum(w.Honest, before|group)
		for i := range w.Honest {
			if group>>i&1 == 1 {
				vote(&next, i)
				completes = completes && !isQuorum(w.Honest, before|group&^(1<<i))
			}
		}
		switch {
		case completes, isLone && (w.EveryOrder || group&w.mayYetForget(s) != 0):
			visit(next)
		case isLone && isLock:
			next.locks, next.decided, next.found = s.locks, s.decided, s.found
			visit(next)
		}
	}
}

// mayYetForget leaves out a signer that would then sit out every block, since that is only a signer that stops voting.
func (w Window) mayYetForget(s *windowState) (signers signerSet) {
	for i := range w.Forgetful {
		if w.votesAgainAfter(w.Blocks.height[s.voters[i].tip]) {
			signers |= 1 << i
		}
	}
	return signers &^ s.wiped
}

func (w Window) votesAgainAfter(told uint8) bool {
	return told+w.heightsToSitOut() < slices.Max(w.Blocks.height[:]) || w.Flaw == ResumesAtASwitch
}

// add reports whether the votes are a certificate.
func (w Window) add(voters *signerSet, i int) bool {
	if *voters |= 1 << i; isQuorum(w.Honest, *voters) {
		*voters = certified
	}
	return *voters == certified
}

// isInWindow reports whether a signer may cast any vote for a block.
func (w Window) isInWindow(s *windowState, i int, b block) bool {
	t, me := w.Blocks, &s.voters[i]
	base := me.tip
	if w.Flaw == RunsAheadOfSignatures && t.extends(s.decided, base) {
		base = s.decided
	}
	return !w.sitsOut(me) && b != me.tip && t.extends(b, me.tip) && t.height[b] <= t.height[base]+w.Size
}

func (w Window) mayPledge(s *windowState, i int, m mark) bool {
	t, me := w.Blocks, &s.voters[i]
	if m.turn < me.turn || !w.isInWindow(s, i, m.block) || !w.isWellProposed(s, me.tip, m) {
		return false
	}
	if last := me.pledge; last.turn == m.turn && t.height[last.block] > t.height[me.tip] {
		if !t.later(m, last) || !t.extends(m.block, last.block) && w.Flaw != PledgesOffItsChain {
			return false
		}
	}
	return w.isFree(s, me, m.block, func(b block) (turn uint8) {
		for turn = m.turn; turn > 0 && s.pledges[turn][b] != certified; turn-- {
		}
		return turn
	})
}

// isWellProposed reports whether a block is new in a turn or has an earlier turn's certificate. A new one is built on the tip, on another new
// one, or on a block under a certificate. A switch block has the tip for its parent, and no block is built on it.
func (w Window) isWellProposed(s *windowState, tip block, m mark) bool {
	t := w.Blocks
	if t.above(tip, m.block)&t.switches != 0 && t.parent[m.block] != tip && w.Flaw != BuildsOnASwitch {
		return false
	}
	old := m.block
	for old != tip && (s.madeIn[old] == 0 || s.madeIn[old] == m.turn) {
		old = t.parent[old]
	}
	if s.madeIn[old] > m.turn || old == tip {
		return s.madeIn[old] <= m.turn
	}
	for turn := uint8(1); turn < m.turn; turn++ {
		for b := old; b < t.size; b++ {
			if s.pledges[turn][b] == certified && (b == old || old != m.block && t.extends(b, old)) {
				return true
			}
		}
	}
	return false
}

// binds reports whether a signer's lock is not void.
func (w Window) binds(s *windowState, me *voter) bool {
	t, lock := w.Blocks, me.lock
	return t.height[lock.block] > t.height[me.tip] && lock.turn >= s.madeIn[me.tip] && (t.extends(lock.block, me.tip) || w.Flaw == KeepsDeadLocks)
}

// isFree reports whether a signer's lock lets it pledge a block. CertifiedIn gives the turn of a block's latest pledge certificate, or 0.
func (w Window) isFree(s *windowState, me *voter, b block, certifiedIn func(block) uint8) bool {
	t, lock := w.Blocks, me.lock
	if !w.binds(s, me) || t.extends(b, lock.block) || w.Flaw == PledgesBelowItsLock && t.extends(lock.block, b) {
		return true
	}
	for ; b != me.tip; b = t.parent[b] {
		proof := mark{certifiedIn(b), b}
		if t.later(proof, lock) || w.Flaw == FreedByItsOwnTurn && proof.turn == lock.turn ||
			w.Flaw == OrdersByHeight && proof.turn > 0 && t.height[b] > t.height[lock.block] {
			return true
		}
	}
	return false
}

func (w Window) pledge(s *windowState, i int, m mark) {
	t, me := w.Blocks, &s.voters[i]
	me.turn, me.pledge = m.turn, m
	for b := m.block; b != 0 && s.madeIn[b] == 0; b = t.parent[b] {
		s.madeIn[b] = m.turn
	}
	if w.add(&s.pledges[m.turn][m.block], i) && w.Flaw == SignsOnPledges {
		w.decide(s, me.tip, m.block)
	}
	if t.switches == 0 {
		return
	}
	me.reach = max(me.reach, t.height[m.block])
	for b := range t.size {
		if s.said[i][m.turn].has(b) && b != m.block && t.height[b] == t.height[m.block] && t.path[b]&t.switches != t.path[m.block]&t.switches {
			s.find(Conviction)
		}
	}
	s.said[i][m.turn] |= 1 << m.block
}

func (w Window) mayLock(s *windowState, i int, m mark) bool {
	t, me := w.Blocks, &s.voters[i]
	isHeld := t.path[m.block]&t.bodiless == 0 || w.Flaw == LocksOnTheHead
	isHeld = isHeld && (t.above(me.tip, t.parent[m.block])&t.switches == 0 || w.Flaw == BuildsOnASwitch)
	isLater := t.later(m, me.lock) || t.height[me.lock.block] <= t.height[me.tip]
	return isHeld && isLater && w.isInWindow(s, i, m.block) && (m.turn >= me.turn || w.Flaw == LocksInPastTurns)
}

// lock votes for the block's ancestors too.
func (w Window) lock(s *windowState, i int, m mark) {
	t, me := w.Blocks, &s.voters[i]
	me.turn, me.lock = max(me.turn, m.turn), m
	if t.switches != 0 {
		me.reach = max(me.reach, t.height[m.block])
	}
	for b := m.block; b != me.tip && (b == m.block || s.madeIn[b] == m.turn); b = t.parent[b] {
		if w.add(&s.locks[m.turn][b], i) {
			w.decide(s, me.tip, b)
		}
	}
}

// decide takes the tip of a signer that has voted for the block.
func (w Window) decide(s *windowState, tip, b block) {
	switch t := w.Blocks; {
	case t.above(tip, t.parent[b])&t.switches != 0:
		s.find(Overreach)
	case t.extends(b, s.decided):
		s.decided = b
	case !t.extends(s.decided, b):
		s.find(Split)
	}
}

// commit enters the block's turn. A switch block takes a signer back to that turn, unless it has voted higher up.
func (w Window) commit(s *windowState, i int, b block) {
	t, me := w.Blocks, &s.voters[i]
	me.tip, me.turn = b, max(me.turn, s.madeIn[b])
	if t.switches.has(b) && (me.reach <= t.height[b] || w.Flaw == ForgetsItsReach) {
		me.turn, me.pledge, me.lock = s.madeIn[b], mark{}, mark{}
	}
	if t.switches.has(b) && t.height[b] > me.told && !me.asking && w.Flaw == ResumesAtASwitch {
		me.floor = 0
	}
}

// simplify makes one state of those that differ only in what no rule reads again, or in which of two equal signers is which.
func (w Window) simplify(s *windowState) {
	t := w.Blocks
	for turn := range s.locks {
		for b := range t.size {
			able, isRead := w.mayStillVote(s, mark{uint8(turn), b})
			if t.extends(s.decided, b) || !isQuorum(w.Honest, s.locks[turn][b]|able) {
				s.locks[turn][b] = 0
			}
			if !isRead || !isQuorum(w.Honest, s.pledges[turn][b]|able) {
				s.pledges[turn][b] = 0
			}
		}
	}
	for i := range w.Honest {
		me := &s.voters[i]
		if !w.sitsOut(me) {
			me.told, me.floor = 0, 0
		}
		if t.height[me.pledge.block] <= t.height[me.tip] || me.pledge.turn < me.turn {
			me.pledge = mark{}
		}
		if t.height[me.lock.block] <= t.height[me.tip] {
			me.lock = mark{}
		}
	}
	if others := s.voters[w.Forgetful:len(w.Honest)]; w.isSymmetric {
		slices.SortFunc(others, func(a, b voter) int { return a.number() - b.number() })
	}
}

// mayStillVote returns those who may yet add to some votes, and whether anyone may yet have a use for their certificate.
func (w Window) mayStillVote(s *windowState, m mark) (able signerSet, isRead bool) {
	t := w.Blocks
	for i := range w.Honest {
		me := &s.voters[i]
		if isBelow := t.height[m.block] <= max(t.height[me.tip], me.floor, me.told); !isBelow {
			if isRead = true; me.turn <= m.turn || t.switches != 0 || w.Flaw == LocksInPastTurns || w.mayYetForget(s)>>i&1 == 1 {
				able |= 1 << i
			}
		}
	}
	return able, isRead
}

func (v voter) number() (n int) {
	for _, part := range [...]uint8{v.turn, uint8(v.pledge.block), v.lock.turn, uint8(v.lock.block), uint8(v.tip)} {
		n = n<<4 | int(part)
	}
	return n
}

// othersAreAlike reports whether the signers that never forget are named nowhere else in a state, and make the same quorums.
func (w Window) othersAreAlike() bool {
	isQuorumByCount := map[[2]int]bool{}
	for voters := range signerSet(1 << len(w.Honest)) {
		key := [2]int{int(voters & (1<<w.Forgetful - 1)), voters.count()}
		if before, seen := isQuorumByCount[key]; seen && before != isQuorum(w.Honest, voters) {
			return false
		}
		isQuorumByCount[key] = isQuorum(w.Honest, voters)
	}
	return !w.EveryOrder && w.Blocks.switches == 0
}

func (w Window) sitsOut(me *voter) bool { return me.asking || w.Blocks.height[me.tip] < me.floor }

// recover has a signer lose its disk, or hear from a quorum of others, whose latest turn it enters.
func (w Window) recover(s *windowState, i int, visit func(windowState)) {
	if w.mayYetForget(s)>>i&1 == 1 {
		next := *s
		next.voters[i], next.wiped = voter{asking: true, told: w.Blocks.height[s.voters[i].tip]}, s.wiped|1<<i
		visit(next)
	}
	if !s.voters[i].asking {
		return
	}
	for answering := range signerSet(1 << len(w.Honest)) {
		next := *s
		me, counts := &next.voters[i], isQuorum(w.Honest, answering)
		for j := range w.Honest {
			if peer := &s.voters[j]; answering>>j&1 == 1 {
				me.turn, me.told, counts = max(me.turn, peer.turn), max(me.told, w.Blocks.height[peer.tip]), counts && !w.sitsOut(peer)
			}
		}
		if me.asking, me.floor = false, me.told+w.heightsToSitOut(); counts && w.votesAgainAfter(me.told) {
			visit(next)
		}
	}
}

// A wiped signer may have voted up to H+Size. One of those votes may yet complete a certificate of a later turn than the signer
// now knows of, for a block that is decided already. That would free signers from a lock above it, unless the floor is higher still.
func (w Window) heightsToSitOut() uint8 {
	switch w.Flaw {
	case SitsOutOneHeight:
		return 1
	case SitsOutOneWindow:
		return w.Size
	}
	return 2*w.Size - 1
}

// isStalled reports whether a calm turn would fail, with the liars silent. In it every signer has the newest signed block, and the producer
// proposes the latest lock that extends that block, or else a new block.
func (w Window) isStalled(s *windowState) bool {
	t := w.Blocks
	if t.path[s.decided]&t.bodiless != 0 {
		return true
	}
	for tip := s.decided; ; tip = t.parent[tip] {
		if w.isRefusedAt(s, tip) {
			return true
		} else if tip == 0 || slices.ContainsFunc(s.voters[:], func(v voter) bool { return v.tip == tip }) {
			return false
		}
	}
}

func (w Window) isRefusedAt(s *windowState, tip block) bool {
	t := w.Blocks
	proposal := mark{block: tip}
	for i := range w.Honest {
		if lock := s.voters[i].lock; lock.block != tip && t.extends(lock.block, tip) && t.later(lock, proposal) {
			proposal = lock
		}
	}
	for i := range w.Honest {
		me := s.voters[i]
		me.tip = tip
		if !w.isFree(s, &me, proposal.block, func(b block) uint8 {
			if b == proposal.block {
				return proposal.turn
			}
			return 0
		}) {
			return true
		}
	}
	return false
}
