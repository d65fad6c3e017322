package tenure

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// slot is a place where each signer has one vote.
type slot struct {
	kind   ledger.Kind
	turn   ledger.Turn
	height uint64
}

func slotOf(s ledger.Statement) slot { return slot{s.Kind, s.Turn, s.Height} }

// ballot is a vote that came over its signer's own connection, and whose signature may be forged.
type ballot struct {
	signer    int
	hash      ledger.Hash
	signature ledger.VoteSignature
	hint      ledger.VoteHint
}

// tally holds the first ballot of each signer in one slot.
type tally struct {
	ballots []ballot
	weights map[ledger.Hash]uint64
	piles   map[ledger.Hash]*pile // for those that have had the weight of a quorum
	done    bool
}

// pile is the votes for one statement that have passed a check. It only grows, so no vote is checked
// twice, and two forgeries that cancel out can never be parted.
type pile struct {
	statement ledger.Statement
	begunAt   time.Time
	signers   ledger.Bitmap
	sums      []ledger.VoteSignature // one for each group that passed
}

func (m *Machine) onVote(from ledger.Key, vote *Vote) {
	signer, member := m.signers().Index(from)
	if !member || !m.expects(vote.Statement) {
		return
	}
	t := m.tallies[slotOf(vote.Statement)]
	if t == nil {
		t = &tally{weights: map[ledger.Hash]uint64{}, piles: map[ledger.Hash]*pile{}}
		m.tallies[slotOf(vote.Statement)] = t
	}
	if i := slices.IndexFunc(t.ballots, func(b ballot) bool { return b.signer == signer }); i >= 0 {
		m.compareBallots(from, vote, t.ballots[i])
		return
	}
	t.ballots = append(t.ballots, ballot{signer: signer, hash: vote.Hash, signature: vote.Signature, hint: vote.Hint})
	t.weights[vote.Hash] += m.signers().Signers[signer].Weight
	if b := m.window.proposed(vote.Height); b != nil && vote.Kind == ledger.KindPledge && vote.Hash != b.hash {
		m.sendTo(from, m.status()) // it may have been offered another block: let it see both
	}
	m.count(vote.Statement, from)
}

// expects bounds the tallies: three steps, one turn, a few heights, and the last turn's locks.
func (m *Machine) expects(vote ledger.Statement) bool {
	if vote.Height <= m.tip.Height || vote.Height > m.horizon() {
		return false
	}
	switch vote.Kind {
	case ledger.KindPledge, ledger.KindLock:
		return m.inForce() && vote.Turn == m.mandate.Turn || m.countsLeftTurn(slotOf(vote))
	case ledger.KindSign:
		return vote.Turn == ledger.Turn{}
	default:
		return false
	}
}

// countsLeftTurn reports whether a slot has locks of the turn before. Blocks were in flight as that ended, and would otherwise
// wait for two more votes.
func (m *Machine) countsLeftTurn(s slot) bool {
	return s.kind == ledger.KindLock && m.window.leftTurn != nil && s.turn == *m.window.leftTurn
}

// count turns a quorum of ballots into a certificate, once they are known to be this set's.
func (m *Machine) count(statement ledger.Statement, from ledger.Key) {
	t := m.tallies[slotOf(statement)]
	if t == nil || t.done || !m.signers().IsQuorum(t.weights[statement.Hash]) || !m.isNews(statement) || !m.isOfThisSet(statement) {
		return
	}
	if t.piles[statement.Hash] == nil {
		t.piles[statement.Hash] = m.newPile(statement)
	}
	p := t.piles[statement.Hash]
	forged := m.sift(p, t.ballots)
	for _, b := range forged {
		t.ballots = slices.DeleteFunc(t.ballots, func(other ballot) bool { return other == b })
		t.weights[b.hash] -= m.signers().Signers[b.signer].Weight
	}
	if certificate := m.certificateOf(p); certificate != nil {
		t.done = true
		m.learn(&Proof{statement, *certificate}, from)
	} else if len(forged) > 0 {
		m.count(statement, from) // what is left may still be a quorum
	}
}

// sift adds ballots to a pile, and returns those that are forged.
//
// Invariant: a past forger's ballot is never summed with others, so it cannot cause a second search.
// It is checked alone, and only once a quorum has needed it for Timing.Grace; if it is then
// genuine, its signer is trusted again.
func (m *Machine) sift(p *pile, ballots []ballot) (forged []ballot) {
	trusted, suspect, weight := m.unchecked(p, ballots)
	if neededAt := p.begunAt.Add(m.timing.Grace); !m.signers().IsQuorum(weight) && m.now.Before(neededAt) {
		if m.window.recountAt.IsZero() || neededAt.Before(m.window.recountAt) {
			m.window.recountAt = neededAt
		}
		return nil
	}
	forged = m.check(p, trusted)
	for _, b := range suspect {
		if len(forged) > 0 || m.isQuorum(p) {
			break
		}
		forged = m.check(p, []ballot{b})
		if forged == nil {
			m.evidencePool.clearForger(m.signers().Signers[b.signer].Key, m.now)
		}
	}
	return forged
}

// unchecked sorts the ballots that a pile lacks, and says what it would weigh with the trusted ones.
func (m *Machine) unchecked(p *pile, ballots []ballot) (trusted, suspect []ballot, weight uint64) {
	for _, b := range ballots {
		switch {
		case b.hash != p.statement.Hash:
			continue
		case p.signers.Has(b.signer):
		case m.evidencePool.hasForged(m.signers().Signers[b.signer].Key):
			suspect = append(suspect, b)
			continue
		default:
			trusted = append(trusted, b)
		}
		weight += m.signers().Signers[b.signer].Weight
	}
	return trusted, suspect, weight
}

func (m *Machine) countOverdue() {
	if at := m.window.recountAt; !at.IsZero() && !m.now.Before(at) {
		m.window.recountAt = time.Time{}
		m.countNext()
		for _, b := range slices.Clone(m.window.blocks) {
			m.countVotesFor(b)
		}
	}
}

// slotsAt lists where votes of a height are kept, the last step first.
func (m *Machine) slotsAt(height uint64) []slot {
	slots := []slot{{ledger.KindSign, ledger.Turn{}, height}}
	if m.inForce() {
		slots = append(slots, slot{ledger.KindLock, m.mandate.Turn, height}, slot{ledger.KindPledge, m.mandate.Turn, height})
	}
	return slots
}

// countVotesFor counts the votes that arrived before their block's place was known.
func (m *Machine) countVotesFor(b *block) {
	for _, s := range m.slotsAt(b.height) {
		m.count(b.statement(s.kind, s.turn), m.self)
	}
}

// countNext counts the votes that arrived before their height was the next, for whatever block.
func (m *Machine) countNext() {
	for _, s := range m.slotsAt(m.tip.Height + 1) {
		if t := m.tallies[s]; t != nil && !t.done {
			for _, b := range slices.Clone(t.ballots) {
				m.count(ledger.Statement{Kind: s.kind, Turn: s.turn, Height: s.height, Hash: b.hash}, m.signers().Signers[b.signer].Key)
			}
		}
	}
}

func (m *Machine) forgetVotes(where func(slot) bool) {
	maps.DeleteFunc(m.tallies, func(s slot, _ *tally) bool { return where(s) })
}

// certify makes a certificate of ballots, or returns nil if those that are not forged are no quorum.
func (m *Machine) certify(statement ledger.Statement, ballots []ballot) (certificate *ledger.Certificate, forged []ballot) {
	p := m.newPile(statement)
	forged = m.check(p, ballots)
	return m.certificateOf(p), forged
}

func (m *Machine) newPile(statement ledger.Statement) *pile {
	return &pile{statement: statement, begunAt: m.now, signers: ledger.NewBitmap(len(m.signers().Signers))}
}

func (m *Machine) isQuorum(p *pile) bool { return m.signers().IsQuorum(m.signers().Weight(p.signers)) }

// check adds ballots up and checks the sum once. Only if that fails does it halve them in search of
// the forged ones. Nobody is blamed but for its own ballot, checked alone.
func (m *Machine) check(p *pile, ballots []ballot) (forged []ballot) {
	if len(ballots) == 0 {
		return nil
	}
	if sum, valid := m.sum(p.statement, ballots); valid {
		for _, b := range ballots {
			p.signers.Set(b.signer)
		}
		p.sums = append(p.sums, sum)
		return nil
	}
	if half := len(ballots) / 2; half > 0 {
		return append(m.check(p, ballots[:half]), m.check(p, ballots[half:])...)
	}
	m.distrust(m.signers().Signers[ballots[0].signer].Key)
	return []ballot{ballots[0]}
}

func (m *Machine) certificateOf(p *pile) *ledger.Certificate {
	if !m.isQuorum(p) {
		return nil
	}
	sum, err := m.crypto.Sum(p.sums)
	if err != nil {
		return nil
	}
	return &ledger.Certificate{Signers: p.signers, Signature: sum}
}

func (m *Machine) sum(statement ledger.Statement, ballots []ballot) (ledger.VoteSignature, bool) {
	signers, signatures := make([]int, len(ballots)), make([]ledger.VoteSignature, len(ballots))
	hints := make([]ledger.VoteHint, len(ballots))
	for i, b := range ballots {
		signers[i], signatures[i], hints[i] = b.signer, b.signature, b.hint
	}
	sum, err := m.crypto.Sum(signatures, hints...)
	return sum, err == nil && m.crypto.VerifySum(m.signers(), statement, signers, sum)
}

// certified reports whether a quorum of the present signer set made this certificate.
func (m *Machine) certified(statement ledger.Statement, certificate ledger.Certificate) bool {
	return Certified(m.crypto, m.signers(), statement, certificate)
}

// Certified reports whether a quorum of a set made this certificate.
func Certified(crypto Crypto, set *ledger.SignerSet, statement ledger.Statement, certificate ledger.Certificate) bool {
	return len(certificate.Signers) == (len(set.Signers)+7)/8 &&
		set.IsQuorum(set.Weight(certificate.Signers)) &&
		crypto.VerifySum(set, statement, certificate.Signers.Indexes(), certificate.Signature)
}
