package tenure

import (
	"maps"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// heightsAhead is how far past its tip a node keeps votes and proposals, for when it gets there.
const heightsAhead = 3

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
	genuine   bool // a search for forgeries has passed it
}

// tally holds the first ballot of each signer in one slot.
type tally struct {
	ballots []ballot
	weights map[ledger.Hash]uint64
	done    bool
}

func (m *Machine) onVote(from ledger.Key, vote *Vote) {
	signer, member := m.signers().Index(from)
	if !member || !m.expects(vote.Statement) || m.court.hasForged(from) && !m.needsEveryVote() {
		return
	}
	t := m.tallies[slotOf(vote.Statement)]
	if t == nil {
		t = &tally{weights: map[ledger.Hash]uint64{}}
		m.tallies[slotOf(vote.Statement)] = t
	}
	if i := slices.IndexFunc(t.ballots, func(b ballot) bool { return b.signer == signer }); i >= 0 {
		m.compareBallots(from, vote, t.ballots[i])
		return
	}
	t.ballots = append(t.ballots, ballot{signer: signer, hash: vote.Hash, signature: vote.Signature})
	t.weights[vote.Hash] += m.signers().Signers[signer].Weight
	if p := m.next.proposal; p != nil && slotOf(vote.Statement) == slotOf(m.next.pledge()) && vote.Hash != m.next.proposed.hash {
		m.sendTo(from, m.status()) // it may have been offered another block: let it see both
	}
	m.count(vote.Statement, from)
}

// needsEveryVote reports whether the next height has waited so long that votes are being repeated.
// Until then those of past forgers are not worth the search that they may cause.
func (m *Machine) needsEveryVote() bool {
	return m.watch.cause != healthy || m.watch.proposedAt.IsZero() && len(m.next.cast) > 0 ||
		!m.watch.proposedAt.IsZero() && m.now.Sub(m.watch.proposedAt) >= m.timing.Resend
}

// expects bounds the tallies: three steps, one turn, a few heights.
func (m *Machine) expects(vote ledger.Statement) bool {
	if vote.Height <= m.tip.Height || vote.Height > m.tip.Height+heightsAhead {
		return false
	}
	switch vote.Kind {
	case ledger.KindPledge, ledger.KindLock:
		return m.inForce() && vote.Turn == m.mandate.Turn
	case ledger.KindSign:
		return vote.Turn == ledger.Turn{}
	default:
		return false
	}
}

// count turns a quorum of ballots into a certificate, once their height is the next.
func (m *Machine) count(statement ledger.Statement, from ledger.Key) {
	t := m.tallies[slotOf(statement)]
	if t.done || !m.signers().IsQuorum(t.weights[statement.Hash]) || !m.isNews(statement) {
		return
	}
	agreeing := slices.DeleteFunc(slices.Clone(t.ballots), func(b ballot) bool { return b.hash != statement.Hash })
	certificate, forged := m.certify(statement, agreeing)
	for _, b := range forged {
		t.ballots = slices.DeleteFunc(t.ballots, func(other ballot) bool { return other == b })
		t.weights[b.hash] -= m.signers().Signers[b.signer].Weight
	}
	for i, b := range t.ballots {
		if b.hash == statement.Hash {
			t.ballots[i].genuine = true
			m.court.pardon(m.signers().Signers[b.signer].Key, m.now)
		}
	}
	if certificate != nil {
		t.done = true
		m.learn(&Proof{statement, *certificate}, from)
	}
}

// countEarly counts the votes that arrived before their height was the next.
func (m *Machine) countEarly() {
	slots := []slot{{ledger.KindSign, ledger.Turn{}, m.tip.Height + 1}}
	if m.inForce() {
		slots = append(slots, slot{ledger.KindLock, m.mandate.Turn, m.tip.Height + 1}, slot{ledger.KindPledge, m.mandate.Turn, m.tip.Height + 1})
	}
	for _, s := range slots {
		if t := m.tallies[s]; t != nil {
			for _, b := range slices.Clone(t.ballots) {
				m.count(ledger.Statement{Kind: s.kind, Turn: s.turn, Height: s.height, Hash: b.hash}, m.signers().Signers[b.signer].Key)
			}
		}
	}
}

func (m *Machine) forgetVotes(where func(slot) bool) {
	maps.DeleteFunc(m.tallies, func(s slot, _ *tally) bool { return where(s) })
}

// certify adds ballots up and checks the sum once. Only if that fails does it search for the forged
// ones. The certificate is nil if the others are no quorum.
func (m *Machine) certify(statement ledger.Statement, ballots []ballot) (certificate *ledger.Certificate, forged []ballot) {
	sum, valid := m.sum(statement, ballots)
	if !valid {
		forged = m.findForged(statement, slices.DeleteFunc(slices.Clone(ballots), func(b ballot) bool { return b.genuine }))
		for _, b := range forged {
			m.distrust(m.signers().Signers[b.signer].Key)
		}
		ballots = slices.DeleteFunc(slices.Clone(ballots), func(b ballot) bool { return slices.Contains(forged, b) })
	}
	signers := ledger.NewBitmap(len(m.signers().Signers))
	for _, b := range ballots {
		signers.Set(b.signer)
	}
	if !m.signers().IsQuorum(m.signers().Weight(signers)) {
		return nil, forged
	}
	if !valid {
		if sum, valid = m.sum(statement, ballots); !valid {
			return nil, forged
		}
	}
	return &ledger.Certificate{Signers: signers, Signature: sum}, forged
}

// findForged halves a list of ballots whose sum is known to be wrong.
func (m *Machine) findForged(statement ledger.Statement, ballots []ballot) (forged []ballot) {
	if len(ballots) <= 1 {
		return slices.Clone(ballots)
	}
	for _, half := range [][]ballot{ballots[:len(ballots)/2], ballots[len(ballots)/2:]} {
		if _, valid := m.sum(statement, half); !valid {
			forged = append(forged, m.findForged(statement, half)...)
		}
	}
	return forged
}

func (m *Machine) sum(statement ledger.Statement, ballots []ballot) (ledger.VoteSignature, bool) {
	signers, signatures := make([]int, len(ballots)), make([]ledger.VoteSignature, len(ballots))
	for i, b := range ballots {
		signers[i], signatures[i] = b.signer, b.signature
	}
	sum, err := m.crypto.Sum(signatures)
	return sum, err == nil && m.crypto.VerifySum(m.signers(), statement, signers, sum)
}

// certified reports whether a quorum of the present signer set made this certificate.
func (m *Machine) certified(statement ledger.Statement, certificate ledger.Certificate) bool {
	set := m.signers()
	return len(certificate.Signers) == (len(set.Signers)+7)/8 &&
		set.IsQuorum(set.Weight(certificate.Signers)) &&
		m.crypto.VerifySum(set, statement, certificate.Signers.Indexes(), certificate.Signature)
}
