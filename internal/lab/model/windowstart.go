package model

// A WindowStart is a search of starts on old disks, when signers pledge on the head. Four signers are equal, and the last lies.
//
// It begins when one block is signed and in a bucket, and the three honest signers have locked a higher one. The liar has a still later
// pledge certificate, whose block nobody serves. Any honest signer may then restart any number of times, and go back to a disk from
// before both blocks, whose window does not reach the lock.
type WindowStart struct {
	AllGoBack bool // otherwise the first signer keeps its disk
	Flaw      WindowStartFlaw
}

// A WindowStartFlaw is one way to weaken the rule: an answer counts only once the block of its lock has come.
type WindowStartFlaw int

// The flaws.
const (
	SoundWindowStart      WindowStartFlaw = iota
	HeldToAnyCertificate                  // the rule of a window of one, in which a certificate proved that its block exists
	IgnoresUnservedLocks                  // count the answer, and drop its lock if the block is slow to come
	HeldOnlyToTheLatest                   // count every answer, and be held to the latest lock if its block has come
	IgnoresLocksOutOfView                 // count an answer whose lock is above this signer's window
	PassesNoLockOn                        // tell only of a lock of its own
	SkipsTheBucket                        // a cold start waits for members only
)

// Loss is signers going on without a signed block that a bucket has.
const Loss Finding = "a quorum has gone on without a confirmed block"

const honestStarters = 3

// A starter is one honest signer.
type starter struct {
	starting  bool
	hasSigned bool // the signed block is on its disk, or it must fetch that before it is active
	locked    bool // by its own disk
	told      bool // of that lock, whose block has come
	misled    bool // it has counted an answer with the liar's certificate

	answered, vouch signerSet // who has answered, the liar and the bucket too; and which signers of those were active
}

const (
	theLiar   = signerSet(1 << honestStarters)
	theBucket = theLiar << 1
)

// Search visits every state that the starts can reach.
func (w WindowStart) Search() (states int, finding Finding) {
	type starters [honestStarters]starter
	whole := starter{hasSigned: true, locked: true}
	moves := func(s starters, visit func(starters)) {
		for i, me := range s {
			become := func(next starter) { all := s; all[i] = next; visit(all) }
			become(starter{starting: true, hasSigned: me.hasSigned, locked: me.locked, answered: 1 << i})
			if i > 0 || w.AllGoBack {
				become(starter{starting: true, answered: 1 << i})
			}
			if me.starting {
				w.start(me, i, s[:], become)
			}
		}
	}
	states, _ = explore(starters{whole, whole, whole}, moves, func(s starters) bool {
		finding = w.judge(s[:])
		return finding != Nothing
	})
	return states, finding
}

// start visits what a starting signer may hear next, and has it become active if it has a quorum and its witnesses.
func (w WindowStart) start(me starter, i int, all []starter, become func(starter)) {
	const quorum, witnesses = 3, 2 // of four: 70%, and over 30%
	signers := me.answered &^ theBucket
	isCold := signers.count() == maxSigners && (me.answered&theBucket != 0 || w.Flaw == SkipsTheBucket)
	if signers.count() >= quorum && me.vouch.count() >= witnesses || isCold {
		become(starter{
			hasSigned: me.hasSigned, locked: me.locked,
			told: me.told && (!me.misled || w.Flaw != HeldOnlyToTheLatest), misled: me.misled && w.Flaw == HeldToAnyCertificate,
		})
	}
	next := me
	next.answered, next.hasSigned = me.answered|theBucket, true
	become(next)
	next = me
	next.answered, next.vouch = me.answered|theLiar, me.vouch|theLiar
	become(next)
	if next.misled = true; w.Flaw == HeldToAnyCertificate || w.Flaw == HeldOnlyToTheLatest {
		become(next)
	}
	for j, peer := range all {
		if j == i {
			continue
		}
		next = me
		next.answered, next.hasSigned = me.answered|1<<j, me.hasSigned || peer.hasSigned
		if !peer.starting {
			next.vouch |= 1 << j
		}
		tells := peer.locked || peer.told && !peer.starting && w.Flaw != PassesNoLockOn
		if !tells || w.Flaw == IgnoresUnservedLocks || w.Flaw == IgnoresLocksOutOfView && !me.hasSigned {
			become(next)
		}
		if next.told = !me.locked; tells {
			become(next)
		}
	}
}

// judge counts the liar into every quorum but that which a new block needs. A lock may be lost if every disk goes back, as the manual says.
func (w WindowStart) judge(all []starter) Finding {
	var free, behind int
	for _, s := range all {
		switch {
		case s.starting:
		case s.misled:
			return Stall
		case !s.hasSigned:
			behind++
		}
		if !s.starting && !s.locked && !s.told {
			free++
		}
	}
	switch {
	case behind >= 2:
		return Loss
	case free >= 2 && !w.AllGoBack:
		return Split
	}
	return Nothing
}
