package tenure

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// readiesPerSigner bounds what a liar can make a producer keep. An honest signer has at most one
// ready on each ladder for any one producer.
const readiesPerSigner = 4

// ready is a signer's request for one of this producer's turns.
type ready struct {
	*Ready
	statement ledger.Statement
	heardAt   time.Time
}

// claim is a turn of this producer's that a quorum has lately asked for.
type claim struct {
	ready
	ballots []ballot
	causes  map[ledger.Cause]uint64 // by weight
}

func (m *Machine) onReady(from ledger.Key, r *Ready) {
	signer, member := m.signers().Index(from)
	if !member || m.role != Producer || r.Signers != m.signers().Hash() || r.Ranking.At(r.Turn.Attempt).Key != m.self {
		return
	}
	if !m.opens(r.Turn) {
		m.sendTo(from, m.status()) // it has missed a mandate
		return
	}
	heard := ready{r, r.Statement(), m.now}
	kept := slices.DeleteFunc(m.readies[signer], func(old ready) bool { return old.statement == heard.statement })
	if len(kept) == readiesPerSigner {
		kept = slices.Delete(kept, 0, 1)
	}
	m.readies[signer] = append(kept, heard)
	if c := m.gather(heard); c != nil && (m.claim == nil || !m.claim.Turn.After(c.Turn) || m.gather(*m.claim) == nil) {
		m.claim = &heard
	}
}

// gather collects the fresh readies for the same turn as r, if they are a quorum.
func (m *Machine) gather(r ready) *claim {
	c := &claim{ready: r, causes: map[ledger.Cause]uint64{}}
	var weight uint64
	for signer := range m.signers().Signers {
		for _, other := range m.readies[signer] {
			if other.statement == r.statement && m.now.Sub(other.heardAt) <= m.timing.Fresh {
				c.ballots = append(c.ballots, ballot{signer: signer, hash: r.statement.Hash, signature: other.Signature})
				c.causes[other.Cause] += m.signers().Signers[signer].Weight
				weight += m.signers().Signers[signer].Weight
			}
		}
	}
	if !m.signers().IsQuorum(weight) || !m.opens(r.Turn) {
		return nil
	}
	return c
}

// cause is the failure that most weight reports, if enough report one to stop the turn.
func (c *claim) cause(signers *ledger.SignerSet) ledger.Cause {
	var complaining uint64
	worst := ledger.CauseSwitched
	for cause := ledger.CauseSwitched; cause <= ledger.CauseCensored; cause++ {
		if complaining += c.causes[cause]; c.causes[cause] > c.causes[worst] {
			worst = cause
		}
	}
	if signers.IsQuorum(signers.Total() - complaining) {
		return healthy
	}
	return worst
}

// claimTurn uses a quorum of readies at once if the current turn has failed.
func (m *Machine) claimTurn() {
	c := m.liveClaim()
	if c == nil {
		return
	}
	if cause := c.cause(m.signers()); cause != healthy || m.findCause() != healthy {
		m.publish(c, cause, false)
	}
}

// takeOver uses it at a block boundary otherwise. That leaves most of an interval for gateways to
// turn to the new producer, so wallets see no gap.
func (m *Machine) takeOver() {
	if c := m.liveClaim(); c != nil && !m.anchors.Halted {
		m.publish(c, c.cause(m.signers()), m.findCause() == healthy)
	}
}

func (m *Machine) liveClaim() *claim {
	if m.claim == nil || m.recovery.phase != Active {
		return nil
	}
	c := m.gather(*m.claim)
	if c == nil {
		m.claim = nil
	}
	return c
}

// publish opens the turn. A producer leads only with a mandate that it has just made itself, so
// after a restart it resumes no turn in which it may already have proposed.
func (m *Machine) publish(c *claim, cause ledger.Cause, planned bool) {
	certificate, forged := m.certify(c.statement, c.ballots)
	for _, b := range forged {
		delete(m.readies, b.signer)
	}
	m.claim = nil
	if certificate == nil {
		return
	}
	if m.mandate == nil {
		cause = ledger.CauseElected
	}
	mandate := &ledger.Mandate{
		Turn: c.Turn, Ranking: c.Ranking, Epoch: m.signers().Epoch, Signers: c.Signers, Cause: cause, Certificate: *certificate,
	}
	m.enter(mandate)
	m.record.Mandate = mandate
	m.save()
	m.lead = newLead(m.now.Add(m.timing.Gather), m.now.Add(m.watch.patient(m.timing.Gather)), planned, len(m.signers().Signers))
	m.send(m.peers, m.status())
	m.emit(Lead{mandate})
}
