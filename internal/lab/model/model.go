// Package model searches every state of a small model of the three voting steps, at one height and in a window of
// heights; of the rule for a signer that has lost its votes; of the rule for starting; and of weakened forms of each. It shares
// no code with the nodes, so it checks the design and not the program; package sim does that.
//
// The network and the producers are the adversary: either of two blocks may be proposed to any
// signer at any time, any certificate that could exist may be shown or hidden, and lying signers
// have already cast every possible vote.
package model

const (
	maxSigners   = 4 // honest ones
	maxHeights   = 3
	maxTurns     = 3
	totalWeight  = 100
	quorumWeight = 70
	rivalBlocks  = 2
)

// World bounds a search, and says which rules its honest signers follow.
type World struct {
	Honest         []int // the weights of at most 4 honest signers; the rest of 100 lies
	Heights, Turns int   // at most 3 of each
	Wipes          int   // how many times in all an honest signer may lose its disk
	Flaw           Flaw
}

// Flaw is one way to weaken the protocol.
type Flaw int

// H is the highest signed height in the answers that a wiped signer gets from a quorum.
const (
	NoFlaw                 Flaw = iota
	OneStep                     // sign whatever is proposed
	TwoSteps                    // sign on a pledge certificate
	IgnoresLocks                // pledge whatever is proposed
	VotesAtOnce                 // after a wipe, ask nobody
	SitsOutTooLittle            // after a wipe, sit out through H, and not H+1
	AnswersWhileSittingOut      // tell other wiped signers a height that may be too low
)

// Result is what a search found. It stops at the first fork.
type Result struct {
	States int
	Split  bool // honest signers signed different blocks at one height, which can stall it for good
	Fork   bool // two blocks at one height have signature certificates
}

// Search visits every state that the world can reach.
func (w World) Search() (result Result) {
	moves := func(s state, visit func(state)) {
		for i := range w.Honest {
			w.moves(s, i, visit)
		}
	}
	result.States, result.Fork = explore(state{}, moves, func(s state) (isFork bool) {
		for _, signatures := range s.signatures {
			result.Split = result.Split || signatures[1] != 0 && signatures[2] != 0
			isFork = isFork || w.isQuorum(signatures[1]) && w.isQuorum(signatures[2])
		}
		return isFork
	})
	return result
}

// signerSet has a bit for each honest signer.
type signerSet uint8

// Turns and blocks count from 1, so that 0 can mean none. Arrays by height count from 0.
type (
	votesByBlock [rivalBlocks + 1]signerSet
	votesByTurn  [maxTurns + 1]votesByBlock
)

// signer is what one honest signer remembers. A wipe clears it.
type signer struct {
	turn                                         uint8
	pledgeTurn, lockTurn, lockBlock, signedBlock [maxHeights]uint8

	asking        bool      // it has lost its votes, and waits for a quorum's answers
	answered      signerSet // who has answered so far
	knownSigned   uint8     // how many heights it has learnt are signed
	sitOutThrough uint8     // it casts no vote at the first so many heights
}

func (s signer) sittingOut() bool { return s.knownSigned < s.sitOutThrough }

// state includes every vote ever cast, since the adversary forgets none.
type state struct {
	signers        [maxSigners]signer
	pledges, locks [maxHeights]votesByTurn
	signatures     [maxHeights]votesByBlock
	wipes          uint8
}

func (w World) isQuorum(voters signerSet) bool { return isQuorum(w.Honest, voters) }

// isQuorum counts the liars in.
func isQuorum(honestWeights []int, voters signerSet) bool {
	weight := totalWeight
	for i, honest := range honestWeights {
		if voters&(1<<i) == 0 {
			weight -= honest
		}
	}
	return weight >= quorumWeight
}

func (w World) isSigned(s *state, height int) bool {
	return w.isQuorum(s.signatures[height][1]) || w.isQuorum(s.signatures[height][2])
}

// certifiedIn reports whether the block has a certificate from any of the turns first to last.
func (w World) certifiedIn(votes *votesByTurn, block, first, last uint8) bool {
	for turn := first; turn <= last; turn++ {
		if w.isQuorum(votes[turn][block]) {
			return true
		}
	}
	return false
}

// moves visits each state that one step of signer i leads to.
func (w World) moves(s state, i int, visit func(state)) {
	if int(s.wipes) < w.Wipes {
		next := s
		next.signers[i] = signer{asking: w.Flaw != VotesAtOnce}
		next.wipes++
		visit(next)
	}
	me := s.signers[i]
	switch {
	case me.asking:
		w.ask(s, i, visit)
	case me.sittingOut():
		if int(me.sitOutThrough) <= w.Heights && w.isSigned(&s, int(me.sitOutThrough)-1) {
			s.signers[i].knownSigned = me.sitOutThrough
			visit(s)
		}
	default:
		for height := int(me.sitOutThrough); height < w.Heights; height++ {
			if height > 0 && !w.isSigned(&s, height-1) {
				break
			}
			for turn := max(me.turn, 1); int(turn) <= w.Turns; turn++ {
				w.vote(s, i, height, turn, 1, visit)
				w.vote(s, i, height, turn, 2, visit)
			}
		}
	}
}

// vote casts each of the three votes that the rules allow signer i for one proposal.
func (w World) vote(s state, i, height int, turn, block uint8, visit func(state)) {
	me := s.signers[i]
	pledged := w.isQuorum(s.pledges[height][turn][block])
	var mayPledge, mayLock, maySign bool
	switch w.Flaw {
	case OneStep:
		maySign = true
	case TwoSteps:
		mayPledge = me.signedBlock[height] == 0 || me.signedBlock[height] == block
		maySign = pledged
	default:
		mayPledge = me.lockTurn[height] == 0 || me.lockBlock[height] == block || w.Flaw == IgnoresLocks ||
			w.certifiedIn(&s.pledges[height], block, me.lockTurn[height]+1, turn-1)
		mayLock = pledged
		maySign = w.certifiedIn(&s.locks[height], block, 1, uint8(w.Turns))
	}
	if mayPledge && me.pledgeTurn[height] < turn {
		next := s
		next.signers[i].turn = turn
		next.signers[i].pledgeTurn[height] = turn
		next.pledges[height][turn][block] |= 1 << i
		visit(next)
	}
	if mayLock && me.lockTurn[height] < turn {
		next := s
		next.signers[i].turn = turn
		next.signers[i].lockTurn[height] = turn
		next.signers[i].lockBlock[height] = block
		next.locks[height][turn][block] |= 1 << i
		visit(next)
	}
	if maySign && me.signedBlock[height] == 0 {
		next := s
		next.signers[i].signedBlock[height] = block
		next.signatures[height][block] |= 1 << i
		visit(next)
	}
}

// ask has wiped signer i hear one more answer, or stop asking once a quorum has answered. Liars
// have all answered that nothing is signed.
func (w World) ask(s state, i int, visit func(state)) {
	me := s.signers[i]
	if w.isQuorum(me.answered) {
		through := me.knownSigned + 1
		if w.Flaw == SitsOutTooLittle {
			through = me.knownSigned
		}
		next := s
		next.signers[i] = signer{knownSigned: me.knownSigned, sitOutThrough: through}
		visit(next)
	}
	for j, peer := range s.signers[:len(w.Honest)] {
		if peer.asking || peer.sittingOut() && w.Flaw != AnswersWhileSittingOut {
			continue
		}
		answer := peer.knownSigned
		for height, block := range peer.signedBlock {
			if block != 0 {
				answer = max(answer, uint8(height+1))
			}
		}
		next := s
		next.signers[i].answered |= 1 << j
		next.signers[i].knownSigned = max(me.knownSigned, answer)
		visit(next)
	}
}
