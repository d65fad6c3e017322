package model

import "math/bits"

// A StartFlaw is one way to weaken the rule for starting.
type StartFlaw int

// After SoundStart, three are for SearchColdStarts, two for SearchLostLocks, and the rest for SearchBuckets.
const (
	SoundStart           StartFlaw = iota
	TrustsOwnBaseChain             // go by the copy of the base chain on the disk
	JoinsUnannounced               // add a member with no notice
	JoinsOnAnyAnchor               // add it before its notice is final
	GivesUpOnAQuorum               // give a lock up with no witness
	FreedByOthersInDoubt           // take signers that are giving it up too for active
	VouchesUnread                  // a keeper answers for its bucket before it has read it
	WaitsForNoBucket               // go on once every member has replied, however few buckets were read
	TrustsAnyBucket                // a bucket on the keeper's own disk stands in too
	OneKeeperStandsIn              // and not more than half of them
)

// The blocks of the chain in SearchColdStarts. Those between have only payments.
const (
	noticeHeight = 2
	joinHeight   = 4
	lastHeight   = 5
)

// A history has founders, who all share one disk, and a newcomer with a disk of its own. Every number is a height.
type history struct {
	disk, image     struct{ tip, anchored uint8 }
	newcomer        uint8
	anchored, final uint8 // on the base chain
	starting        bool
}

// SearchColdStarts lets the founders go back to an image of any moment, while anchors come, are reorganised and become final.
// A fork is their going on without a block that is anchored, or that the newcomer has had since it became a member.
// The newcomer and the base node answer only if they are waited for.
func SearchColdStarts(flaw StartFlaw) Result {
	moves := func(s history, visit func(history)) {
		change := func(allowed bool, apply func(*history)) {
			if next := s; allowed {
				apply(&next)
				visit(next)
			}
		}
		mayJoin := s.final >= noticeHeight || flaw == JoinsUnannounced || flaw == JoinsOnAnyAnchor && s.anchored >= noticeHeight
		change(!s.starting && s.disk.tip < lastHeight && (s.disk.tip+1 != joinHeight || mayJoin), func(n *history) { n.disk.tip++ })
		change(!s.starting, func(n *history) { n.newcomer = max(s.newcomer, s.disk.tip) })
		change(!s.starting, func(n *history) { n.anchored = s.disk.tip })
		change(true, func(n *history) { n.disk.anchored = s.anchored })
		change(true, func(n *history) { n.final = s.anchored })
		change(true, func(n *history) { n.anchored = s.final })
		change(true, func(n *history) { n.image = s.disk })
		change(true, func(n *history) { n.disk, n.starting = s.image, true })
		change(s.starting, func(n *history) {
			if flaw != TrustsOwnBaseChain {
				n.disk.anchored = s.anchored
			}
			n.disk.tip, n.starting = max(n.disk.tip, n.disk.anchored), false
			if n.disk.tip >= joinHeight || n.disk.tip >= noticeHeight && flaw != JoinsUnannounced {
				n.disk.tip = max(n.disk.tip, s.newcomer)
			}
		})
	}
	return exploreForks(history{}, moves, func(s history) bool {
		return !s.starting && (s.anchored > s.disk.tip || s.newcomer >= joinHeight && s.newcomer > s.disk.tip)
	})
}

type phase uint8

const (
	active phase = iota
	starting
	givingUp
)

// A holder is one of four equal signers, after a block was confirmed that nobody can fetch.
type holder struct {
	phase           phase
	locked          bool      // on that block, by its own disk
	told            bool      // of that lock as it started, which binds it until it gives up
	answered, vouch signerSet // who has answered it, and who of those was active
}

func (s signerSet) count() int { return bits.OnesCount8(uint8(s)) }

// SearchLostLocks begins with three signers that have locked a confirmed block. Any may then restart, any number of times, and
// all but the first may go back to before their lock. A fork is a quorum that is free to pledge another block.
func SearchLostLocks(flaw StartFlaw) Result {
	const quorum, witnesses = 3, 2 // of four: 70%, and over 30%
	type signers [maxSigners]holder
	moves := func(s signers, visit func(signers)) {
		for i, me := range s {
			become := func(h holder) { next := s; next[i] = h; visit(next) }
			self := signerSet(1 << i)
			become(holder{phase: starting, locked: me.locked, answered: self})
			become(holder{phase: starting, locked: i == 0, answered: self})
			if me.phase == active {
				if me.told && !me.locked {
					become(holder{phase: givingUp, told: true, answered: self})
				}
				continue
			}
			witnessed := me.vouch.count() >= witnesses || me.answered.count() == maxSigners || me.phase == givingUp && flaw == GivesUpOnAQuorum
			if me.answered.count() >= quorum && witnessed {
				become(holder{locked: me.locked, told: me.told && me.phase == starting})
				continue
			}
			for j, peer := range s {
				if j != i {
					become(me.hear(j, peer, flaw))
				}
			}
		}
	}
	return exploreForks(signers{{locked: true}, {locked: true}, {locked: true}, {}}, moves, func(s signers) bool {
		var free int
		for _, h := range s {
			if h.phase == active && !h.locked && !h.told {
				free++
			}
		}
		return free >= quorum
	})
}

// hear returns a signer as it is after an answer from signer j.
func (h holder) hear(j int, peer holder, flaw StartFlaw) holder {
	alike := h.phase == givingUp && peer.phase == givingUp
	tells := peer.locked || peer.told && peer.phase != starting && !alike
	if tells && h.phase == givingUp {
		return h
	}
	h.answered, h.told = h.answered|1<<j, h.told || tells && !h.locked
	if peer.phase != starting && (!alike || flaw == FreedByOthersInDoubt) {
		h.vouch |= 1 << j
	}
	return h
}
