package sim

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// This file has the oracle's checks of each vote. The split that a wrong vote allows needs much more bad luck, and so is seldom seen.

// votesIn is who has cast one kind of vote for a block, in one turn.
type votesIn struct {
	turn  ledger.Turn
	saved group // or may have, as part of a later vote
	sent  group
}

func votesFor(all map[ledger.Hash][]votesIn, vote ledger.Statement) *votesIn {
	turns := all[vote.Hash]
	i := slices.IndexFunc(turns, func(v votesIn) bool { return v.turn == vote.Turn })
	if i < 0 {
		i, turns = len(turns), append(turns, votesIn{turn: vote.Turn})
	}
	all[vote.Hash] = turns
	return &turns[i]
}

// voted checks a vote as it first leaves its signer.
func (o *oracle) voted(n *node, s ledger.Statement) {
	w, a, b, tip := o.world, &o.accounts[n.id], o.world.blocks[s.Hash], n.disk.tip()
	if b == nil {
		w.fail("P1", "%s sent %s, a block that nobody made", n.name, describe(s))
		return
	}
	onHead := s.Kind == ledger.KindPledge && b.parent.Settings.Has(ledger.HeightWindow) && b.head.Switch == nil
	switch {
	case !o.isSaved(&n.disk, s):
		w.fail("P5", "%s sent %s before it was on its disk", n.name, describe(s))
	case !b.isValid() && (!onHead || !b.linksWell):
		w.fail("P1", "%s sent %s, an invalid block", n.name, describe(s))
	case !onHead && !n.disk.held[s.Hash] && tip.Height < s.Height && w.extends(s.Hash, tip.Height, tip.Hash):
		w.fail("P5", "%s sent %s without the block on its disk", n.name, describe(s))
	case s.Kind != ledger.KindSign && s.Height <= n.mustHave:
		w.fail("P5", "%s sent %s, though height %d was signed before it started", n.name, describe(s), n.mustHave)
	case s.Height > tip.Height+b.parent.Window():
		w.fail("P1", "%s sent %s, beyond the window above block %d", n.name, describe(s), tip.Height)
	case b.head.Epoch.Number > tip.NextEpochNumber() || s.Kind == ledger.KindPledge && b.head.Switch != nil && s.Height > tip.Height+1:
		w.fail("P1", "%s sent %s, though a switch block is voted on alone, and its tip is %d", n.name, describe(s), tip.Height)
	}
	if s.Kind == ledger.KindSign {
		if first, known := o.signed[s.Height]; known && first != s.Hash {
			w.fail("P1", "split: %s sent %s, and an honest signer has signed %s there", n.name, describe(s), first.Short())
		}
		o.signed[s.Height], a.signed = s.Hash, max(a.signed, s.Height)
	} else {
		o.checkOrder(n, s, b)
	}
	if b.head.Epoch.Number != a.epoch {
		a.epoch, a.freeAt = b.head.Epoch.Number, 0
	}
	a.voted, a.freeAt = max(a.voted, s.Height), max(a.freeAt, s.Height+b.parent.Window()-1)
}

// checkOrder holds a signer's pledges and locks to rising turns, and each turn's pledges to one chain. Votes that the tip has passed bind no longer.
func (o *oracle) checkOrder(n *node, s ledger.Statement, b *block) {
	w, a, tip := o.world, &o.accounts[n.id], n.disk.tip().Height
	isBound := s.Height > a.excused && b.head.Epoch.Number == a.epoch
	if s.Kind == ledger.KindPledge {
		votesFor(o.pledges, s).sent |= n.alone()
	}
	switch last := a.pledge; {
	case !isBound:
	case a.turn.After(s.Turn) && a.reach > max(tip, a.excused):
		w.fail("P1", "%s sent %s after voting in turn %s at height %d", n.name, describe(s), a.turn, a.reach)
	case s.Kind == ledger.KindPledge && last.Turn == s.Turn && w.extends(last.Hash, s.Height, s.Hash):
		s = last // this one was cast first, when there was nobody to send it to
	case s.Kind == ledger.KindPledge && last.Turn == s.Turn && last.Height > tip && !w.extends(s.Hash, last.Height, last.Hash):
		w.fail("P1", "%s sent %s, which does not extend its %s", n.name, describe(s), describe(last))
	}
	if a.turn != s.Turn || b.head.Epoch.Number != a.epoch {
		a.turn, a.reach, a.pledge = s.Turn, 0, ledger.Statement{}
	}
	if a.reach = max(a.reach, s.Height); s.Kind == ledger.KindPledge {
		a.pledge = s
		return
	}
	locks := votesFor(o.locks, s)
	if locks.sent |= n.alone(); isQuorum(locks.sent|w.liars&^w.plot.retired, b.parent.Signers) {
		o.decide(b)
	}
}

// decide takes a block for which liars could make a lock certificate, whether or not they do.
func (o *oracle) decide(b *block) {
	for ; b != nil && o.decided[b.head.Height] != b.hash; b = o.world.blocks[b.head.Parent] {
		if rival, known := o.decided[b.head.Height]; known {
			o.world.fail("P1", "split: quorums have locked both %s and %s, at height %d or above", rival.Short(), b.hash.Short(), b.head.Height)
		}
		o.decided[b.head.Height] = b.hash
	}
}

// isSaved takes a record's vote for those of its turn that lead up to it.
func (o *oracle) isSaved(d *disk, vote ledger.Statement) bool {
	covers := func(saved ledger.Statement) bool {
		return isLater(saved, vote) && o.world.blocks[vote.Hash].parent.Window() > 1 || saved.Turn == vote.Turn && saved.Hash == vote.Hash
	}
	switch vote.Kind {
	case ledger.KindPledge:
		return covers(d.record.Pledge)
	case ledger.KindLock:
		return d.record.Lock != nil && covers(d.record.Lock.Statement)
	default:
		return d.guard.hasSigned(vote)
	}
}

// pledged lets a signer go against its lock only for a block that extends one which a quorum may have pledged later.
func (o *oracle) pledged(n *node, vote ledger.Statement) {
	w, lock, tip := o.world, n.disk.record.Lock, n.disk.tip()
	for b := w.blocks[vote.Hash]; b != nil && (b.hash == vote.Hash || b.head.Turn == vote.Turn && b.head.Height > n.state.Height); b = w.blocks[b.head.Parent] {
		votesFor(o.pledges, ledger.Statement{Turn: vote.Turn, Hash: b.hash}).saved |= n.alone()
	}
	if lock == nil || lock.Height <= tip.Height || !w.extends(lock.Hash, tip.Height, tip.Hash) || w.extends(vote.Hash, lock.Height, lock.Hash) {
		return
	}
	w.counts["pledge against a lock"]++
	for b := w.blocks[vote.Hash]; b != nil && b.head.Height > n.state.Height; b = w.blocks[b.head.Parent] {
		for _, in := range o.pledges[b.hash] {
			voters := in.saved | in.sent | w.liars | w.plot.retired
			if in.turn == vote.Turn && b.hash == vote.Hash {
				voters &^= n.alone()
			}
			if isLater(ledger.Statement{Turn: in.turn, Height: b.head.Height}, lock.Statement) && isQuorum(voters, b.parent.Signers) {
				return
			}
		}
	}
	w.fail("P1", "%s saved %s, though it locked on %s in turn %s and no quorum has pledged otherwise since", n.name, describe(vote), lock.Hash.Short(), lock.Turn)
}
