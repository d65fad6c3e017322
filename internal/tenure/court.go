package tenure

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	maxOffers   = 64                    // proposals remembered, in case a rival to one turns up
	maxEvidence = 4 * ledger.MaxSigners // one piece for each author
	maxOffences = 4                     // after which distrust lasts no longer
	maxTrials   = 8                     // of votes in a row; after that there is one for each beat
	maxPending  = ledger.MaxSigners     // charges that wait for a trial, beyond which only signers' may
)

// court knows who has lied. Equivocation is proved by evidence, and convicts for good. A forged
// signature proves nothing to anyone else, and only makes this node deaf to its sender for a while.
type court struct {
	evidence  []ledger.Evidence
	convicted map[ledger.Key]bool
	offers    []authoredOffer
	forgers   map[ledger.Key]forger

	doubted      map[ledger.Key]bool // peers whose charges failed, and are not heard for now
	doubtedUntil time.Time

	trials  int      // of votes, that have not been made up for by a beat
	pending []charge // signers' first, then oldest first; from each peer one that it made and one against it
}

// charge is evidence that has not been checked.
type charge struct {
	ledger.Evidence
	from     ledger.Key
	found    bool // by this node, in what the peer sent
	stranger bool // the peer is no signer
}

type authoredOffer struct {
	*Offer
	author ledger.Key
}

type forger struct {
	offences int
	until    time.Time // it is not heard at all
	suspect  bool      // and after that, its votes are counted only when they are needed
}

func newCourt(evidence []ledger.Evidence) court {
	c := court{evidence: slices.Clone(evidence), convicted: map[ledger.Key]bool{}, forgers: map[ledger.Key]forger{}}
	for _, e := range evidence {
		c.convicted[e.Author] = true
	}
	return c
}

func (c *court) distrusts(peer ledger.Key, now time.Time) bool {
	return len(c.forgers) > 0 && now.Before(c.forgers[peer].until)
}

func (c *court) forget(peer ledger.Key) { delete(c.forgers, peer) }

func (c *court) hasForged(peer ledger.Key) bool { return c.forgers[peer].suspect }

// pardon is for a past forger whose vote was needed, and genuine. Its offences still count if it forges again.
func (c *court) pardon(peer ledger.Key, now time.Time) {
	if f := c.forgers[peer]; f.suspect && !now.Before(f.until) {
		f.suspect = false
		c.forgers[peer] = f
	}
}

func (m *Machine) distrust(peer ledger.Key) {
	if _, connected := m.findPeer(peer); !connected && !m.isSigner(peer) {
		return // it has gone, so nothing would ever clear its entry
	}
	if f := m.court.forgers[peer]; !m.now.Before(f.until) {
		m.court.forgers[peer] = forger{min(f.offences+1, maxOffences), m.now.Add(m.timing.Distrust << f.offences), true}
	}
}

// doubt spares the machine a peer's charges for a while, since each costs a pairing to refute.
func (m *Machine) doubt(peer ledger.Key) {
	if c := &m.court; !m.now.Before(c.doubtedUntil) {
		c.doubted, c.doubtedUntil = map[ledger.Key]bool{}, m.now.Add(m.timing.Distrust)
	}
	m.court.doubted[peer] = true
}

func (c *court) lastOffer() *Offer {
	if len(c.offers) == 0 {
		return nil
	}
	return c.offers[len(c.offers)-1].Offer
}

func (c *court) offerIn(s slot) (authoredOffer, bool) {
	for _, known := range slices.Backward(c.offers) {
		if slotOf(known.Statement) == s {
			return known, true
		}
	}
	return authoredOffer{}, false
}

// noteOffer remembers a checked proposal. It reports false for a second one in a turn and height.
func (m *Machine) noteOffer(author ledger.Key, offer *Offer) bool {
	if first, known := m.court.offerIn(slotOf(offer.Statement)); known {
		m.compareOffers(author, offer)
		return first.Hash == offer.Hash
	}
	if len(m.court.offers) == maxOffers {
		m.court.offers = slices.Delete(m.court.offers, 0, 1)
	}
	m.court.offers = append(m.court.offers, authoredOffer{offer, author})
	return true
}

// compareOffers holds a proposal that a peer saw against the one that this node saw.
func (m *Machine) compareOffers(from ledger.Key, other *Offer) {
	if first, known := m.court.offerIn(slotOf(other.Statement)); known && first.Hash != other.Hash {
		m.try(from, ledger.Evidence{
			Author: first.author, Statement: first.Statement, Signature: first.Signature[:],
			OtherHash: other.Hash, OtherSignature: other.Signature[:],
		}, true)
	}
}

func (m *Machine) compareBallots(signer ledger.Key, vote *Vote, first ballot) {
	if vote.Hash != first.hash {
		m.try(signer, ledger.Evidence{
			Author: signer, Statement: vote.Statement, Signature: vote.Signature[:],
			OtherHash: first.hash, OtherSignature: first.signature[:],
		}, true)
	}
}

// onAccusation hears charges only against those who matter, since anyone can make keys and convict them.
func (m *Machine) onAccusation(from ledger.Key, a *Accusation) {
	if a.Statement.Kind != ledger.KindPropose && m.court.doubted[from] && m.now.Before(m.court.doubtedUntil) {
		return
	}
	if m.isSigner(a.Author) || m.mandate != nil && m.mandate.Ranking.Has(a.Author) || m.base != nil && m.rankingOf(m.base).Has(a.Author) {
		m.try(from, a.Evidence, false)
	}
}

// try checks evidence, unless it would change nothing, and then keeps it and passes it on.
func (m *Machine) try(from ledger.Key, e ledger.Evidence, found bool) {
	endsTurn := e.Statement.Kind == ledger.KindPropose && m.inForce() && m.watch.fault == noCause &&
		e.Statement.Turn == m.mandate.Turn && e.Author == m.mandate.Producer().Key
	news := !m.court.convicted[e.Author] && len(m.court.evidence) < m.roomForEvidence(e.Author)
	if !news && !endsTurn {
		return
	}
	if e.Statement.Kind != ledger.KindPropose && m.court.adjourns(charge{e, from, found, !m.isSigner(from)}) {
		return
	}
	if !m.proves(&e) {
		if found || e.Statement.Kind == ledger.KindPropose {
			m.distrust(from)
		} else {
			m.doubt(from) // it may be honest, and the vote key be that of an earlier or later set
		}
		return
	}
	if news {
		m.court.evidence, m.court.convicted[e.Author] = append(m.court.evidence, e), true
		m.emit(Keep{e})
	}
	switch {
	case endsTurn:
		m.blame(e.Statement.Turn, ledger.CauseEquivocated)
		m.send(m.peers, &Accusation{e})
	case found:
		// Gateways show it to the world; signers need not hurry, and have it by gossip.
		m.send(m.peersWhere(func(peer ledger.Key) bool { return !m.isSigner(peer) }), &Accusation{e})
	}
}

// roomForEvidence keeps half for those whom the chain names. A place in the ranking can be bought for
// one new key after another, and each could convict itself.
func (m *Machine) roomForEvidence(author ledger.Key) int {
	if m.isSigner(author) || m.tip.Settings.Standing.Has(author) {
		return maxEvidence
	}
	return maxEvidence / 2
}

// adjourns reports whether a charge of voting twice must wait. Each costs two pairings and no block
// depends on it, so many liars at once must not be able to hold up the votes behind them.
func (c *court) adjourns(next charge) bool {
	if c.trials < maxTrials {
		c.trials++
		return false
	}
	switch firstStranger := slices.IndexFunc(c.pending, func(p charge) bool { return p.stranger }); {
	case slices.ContainsFunc(c.pending, func(p charge) bool { return p.from == next.from && p.found == next.found }):
	case !next.stranger && firstStranger >= 0: // strangers' keys cost nothing, so they could fill any queue
		c.pending = slices.Insert(c.pending, firstStranger, next)
	case !next.stranger || len(c.pending) < maxPending:
		c.pending = append(c.pending, next)
	}
	return true
}

func (m *Machine) tryPending() {
	c := &m.court
	for c.trials = max(c.trials-1, 0); c.trials < maxTrials && len(c.pending) > 0; {
		next := c.pending[0]
		c.pending = c.pending[1:]
		m.try(next.from, next.Evidence, next.found)
	}
}

func (m *Machine) proves(e *ledger.Evidence) bool {
	return e.Statement.Hash != e.OtherHash && m.said(e.Author, e.Statement, e.Signature) && m.said(e.Author, e.Other(), e.OtherSignature)
}

func (m *Machine) said(author ledger.Key, s ledger.Statement, signature []byte) bool {
	switch s.Kind {
	case ledger.KindPropose:
		return len(signature) == len(ledger.Signature{}) && m.crypto.Verify(author, s, ledger.Signature(signature))
	case ledger.KindPledge, ledger.KindLock, ledger.KindSign:
		signer, member := m.signers().Index(author)
		return member && len(signature) == len(ledger.VoteSignature{}) &&
			m.crypto.VerifySum(m.signers(), s, []int{signer}, ledger.VoteSignature(signature))
	default:
		return false
	}
}
