package sim

import (
	"slices"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// forge returns something to send in place of a message.
func (n *node) forge(message tenure.Message) tenure.Message {
	w, d := n.world, n.world.dice
	switch d.IntN(4) {
	case 0:
		return corrupt(d, message)
	case 1:
		if len(w.plot.overheard) > 0 {
			return pick(d, w.plot.overheard...)
		}
	case 2:
		return n.frame(pick(d, w.members...))
	}
	return w.forgeStatus(n.disk.tip(), w.liars&^w.plot.retired|pick(d, 0, d.some()), w.liars&^w.plot.retired)
}

// corrupt changes a bit of the frame, if what comes of that can still be read.
func corrupt(d dice, message tenure.Message) tenure.Message {
	frame := tenure.Encode(message)
	frame[d.IntN(len(frame))] ^= 1 << d.IntN(8)
	if altered, err := tenure.Decode(frame); err == nil {
		return altered
	}
	return message
}

// frame accuses a member with the liar's own signatures.
func (n *node) frame(victim *member) tenure.Message {
	d := n.world.dice
	e := ledger.Evidence{Author: victim.key, Statement: ledger.Signing(n.state.Height+1, d.hash()), OtherHash: d.hash()}
	first, second := keys{n.key}.Vote(e.Statement), keys{n.key}.Vote(e.Other())
	e.Signature, e.OtherSignature = first[:], second[:]
	return &tenure.Accusation{Evidence: e}
}

// forgeStatus tells of a rival block after the tip, with a certificate that names some signers and
// holds the votes of others.
func (w *world) forgeStatus(tip *ledger.Tip, named, voters group) *tenure.Status {
	d := w.dice
	certify := func(s ledger.Statement) ledger.Certificate {
		return ledger.Certificate{Signers: certificateBy(named, tip.Signers, s).Signers, Signature: certificateBy(voters, tip.Signers, s).Signature}
	}
	mandate := &ledger.Mandate{Turn: w.base.tip.turn, Ranking: w.base.tip.ranking.WithStanding(tip.Settings.Standing, w.base.tip.height), Epoch: tip.NextEpochNumber(), Signers: tip.Signers.Hash()}
	mandate.Certificate = certify(mandate.Statement())
	b := w.makeLyingBlock(tenure.Seal{Parent: tip, Mandate: mandate, TimeMillis: tip.TimeMillis + tip.Genesis.BlockIntervalMillis}, true)
	prove := func(kind ledger.Kind) *tenure.Proof {
		s := ledger.Statement{Kind: kind, Turn: mandate.Turn, Height: b.head.Height, Hash: b.head.Hash()}
		return &tenure.Proof{Statement: s, Certificate: certify(s)}
	}
	status := &tenure.Status{Tip: tip.Anchor(), Mandate: pick(d, nil, mandate), Reply: true}
	switch signing := ledger.Signing(b.head.Height, b.head.Hash()); d.IntN(3) {
	case 0:
		status.Pledged = prove(ledger.KindPledge)
	case 1:
		status.Decided = prove(ledger.KindLock)
	default:
		status.Tip = ledger.Anchor{Height: signing.Height, Hash: signing.Hash, Certificate: certify(signing)}
	}
	return status
}

// useRetiredKeys gives the liars every key that left office in a switch that is final. With those
// they can certify a rival history, and offer it to whoever slept through the switch.
func (w *world) useRetiredKeys() {
	final := w.base.tip.below(ledger.FinalDepth - 1).anchored
	for _, n := range w.nodes {
		if n.up() && n.settled {
			final = min(final, n.disk.base.anchored) // a node that is cut off from the base chain has no protection
		}
	}
	inOffice := w.sets[w.oracle.chain[final].NextEpochNumber():]
	for _, m := range w.withRole(tenure.Signer) {
		serves := func(set *ledger.SignerSet) bool { _, member := set.Index(m.key); return member }
		if !w.plot.retired.has(m.id) && !slices.ContainsFunc(inOffice, serves) {
			w.retire(m, final)
		}
	}
	for _, n := range w.nodes {
		n.temptSleepers()
	}
}

// retire may instead switch a signer off for good, if its successors have the chain.
func (w *world) retire(m *member, final uint64) {
	w.plot.retired, w.liars, m.lies = w.plot.retired|m.alone(), w.liars|m.alone(), understates
	var informed group
	for _, n := range w.nodes {
		if n.disk.tip().Height >= final {
			informed |= n.alone()
		}
	}
	if !isQuorum(informed, w.oracle.chain[final].Signers) || !w.plot.tidy {
		w.log("%s is retired, and its key is sold", m.name)
		return
	}
	w.log("%s is retired, and switched off", m.name)
	m.lies = 0
	for _, n := range m.nodes {
		n.hears = 0
	}
	w.rewire()
}

func (n *node) temptSleepers() {
	w := n.world
	if !w.plot.retired.has(n.id) || !n.up() {
		return
	}
	for _, sleeper := range w.nodes {
		if tip := sleeper.disk.tip(); sleeper.honest() && sleeper.up() && isQuorum(w.liars, tip.Signers) {
			w.counts["rival certified by retired keys"]++
			n.transmit([]ledger.Key{sleeper.key}, w.forgeStatus(tip, w.liars, w.liars))
		}
	}
}
