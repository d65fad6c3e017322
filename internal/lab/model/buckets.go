package model

import "math/bits"

// In SearchBuckets the signers are one member, since a quorum of them always answers. The other is one that may be dead.
const (
	keepers     = 3
	quorumDisk  = keepers
	otherMember = keepers + 1
	members     = keepers + 2
)

// A memberSet has a bit for each keeper, then for quorumDisk and for otherMember.
type memberSet uint8

const allKeepers = memberSet(1<<keepers - 1)

func (s memberSet) count() int { return bits.OnesCount8(uint8(s)) }

// A wake is a cold start after one block was confirmed, as one signer sees it.
type wake struct {
	disks, tails memberSet // which have the block; the others went back, or never got it
	liar         memberSet // a keeper or nobody; it says that it has read an outside bucket, and names no block
	inside       memberSet // buckets that went back with their keeper's disk, though they had the block
	listed       memberSet // keepers that have read their tails

	answered, read, vouched memberSet // who has replied; who of those had read a tail; and who of those an outside one
	heardOfBlock, wentOn    bool
}

// SearchBuckets plays every cold start with three keepers, of which one may lie, and any of which may be dead or unable to read its
// bucket. Each disk and each tail may have the last block or lack it. A fork is a signer's going on without that block, other
// than in the cases that mayBeLost allows. It also reports whether a block was lost that some member's disk still had.
func SearchBuckets(standIns bool, flaw StartFlaw) (_ Result, losesWhatADiskHas bool) {
	var first wake
	moves := func(s wake, visit func(wake)) {
		if s == first {
			eachWake(visit)
		}
		if s.wentOn || s.answered == 0 {
			return
		}
		for k := range keepers {
			next := s
			next.listed |= 1 << k
			visit(next)
			visit(s.hear(1<<k, flaw))
		}
		visit(s.hear(1<<otherMember, flaw))
		if s.wentOn = s.hasWitnesses(standIns, flaw); s.wentOn {
			visit(s)
		}
	}
	result := exploreForks(first, moves, func(s wake) bool {
		lost := s.wentOn && !s.heardOfBlock
		losesWhatADiskHas = losesWhatADiskHas || lost && s.disks&^s.liar != 0
		return lost && !s.mayBeLost(standIns)
	})
	return result, losesWhatADiskHas
}

// eachWake visits every state in which only the quorum has answered.
func eachWake(visit func(wake)) {
	for disks := range memberSet(1 << members) {
		for tails := range allKeepers + 1 {
			for inside := range allKeepers + 1 {
				for _, liar := range []memberSet{0, 1} { // the keepers are alike
					if inside&^tails == 0 {
						visit(wake{disks: disks, tails: tails, inside: inside, liar: liar}.hear(1<<quorumDisk, SoundStart))
					}
				}
			}
		}
	}
}

func (s wake) hear(who memberSet, flaw StartFlaw) wake {
	s.answered |= who
	if who == s.liar {
		s.read, s.vouched = s.read|who, s.vouched|who
		return s
	}
	s.heardOfBlock = s.heardOfBlock || who&s.disks != 0 || who&s.listed&s.tails&^s.inside != 0
	if who&s.listed != 0 || who&allKeepers != 0 && flaw == VouchesUnread {
		s.read |= who
		if who&s.inside == 0 || flaw == TrustsAnyBucket {
			s.vouched |= who
		}
	}
	return s
}

// hasWitnesses is the rule. Every wait that has a limit is taken to have run out.
func (s wake) hasWitnesses(standIns bool, flaw StartFlaw) bool {
	unread := s.answered & allKeepers &^ s.read
	everyone := s.answered.count() == members && (s.read.count() >= unread.count() || flaw == WaitsForNoBucket)
	return everyone || standIns && (2*s.vouched.count() > keepers || flaw == OneKeeperStandsIn && s.vouched != 0)
}

// mayBeLost has the two exceptions that the manual states. No honest disk has the block, and at most half of the buckets do. Or,
// with stand-ins, only a dead member's disk has it, and it never reached half of the buckets. A liar's bucket does not count.
func (s wake) mayBeLost(standIns bool) bool {
	disks, reached := s.disks&^s.liar, s.tails&^s.liar
	return disks == 0 && 2*(reached&^s.inside).count() <= keepers || standIns && disks&s.answered == 0 && 2*reached.count() < keepers
}
