package tenure

import "github.com/tallyport/quillway/ledger"

// Before HeightWindow a pledge certificate shows that its block was on a quorum's disks, so a signer that starts is held to it
// whether or not the block comes. This file frees such a signer, and later rules need none of it: see isServed.

// askAgainIfWithheld frees a signer from a lock that it was only told of, and whose block has not come. Those who
// pledged may have lost that block, and a liar that alone had the certificate would then stop the chain for good.
//
// Invariant: the signer needs a quorum and its witnesses anew, as at a start, and whoever still tells of the lock counts
// as missing. The teller may be honest, and the last to remember a confirmed block. The disks of those who pledged may be
// old, so the signer also shows each the certificate before it asks. Any that has forgotten its pledge then counts towards no quorum.
func (m *Machine) askAgainIfWithheld() {
	r, own := &m.recovery, m.record.Lock
	held := r.held
	if m.tip.Settings.Has(ledger.HeightWindow) || held == nil || held.Height != m.tip.Height+1 || own != nil && own.Hash == held.Hash {
		return
	}
	if !m.window.holds(held) && m.now.Sub(r.heldAt) > m.timing.Memory {
		r.held, r.withheld = nil, held
		m.recheck(blockWithheld, r.nextNonce())
	}
}

// tellOfWithheld adds to an answer the lock that a signer has not yet been freed from. It is a witness meanwhile, and a
// witness must pass on every lock that binds it.
func (m *Machine) tellOfWithheld(s *Status) {
	lock := m.withheld()
	if lock != nil && m.recovery.phase != Active {
		s.Pledged = m.laterOf(s.Pledged, lock)
	}
}

// withheld returns the lock for whose block the signer has stopped waiting, until that height is signed.
func (m *Machine) withheld() *Proof {
	if lock := m.recovery.withheld; lock != nil && lock.Height == m.tip.Height+1 {
		return lock
	}
	return nil
}

// lacksWithheld reports whether that lock's block has still not come.
func (m *Machine) lacksWithheld() bool { return m.withheld() != nil && !m.window.holds(m.withheld()) }

// disregards reports whether such a signer takes an answer as lost. It does if that would hold it to a missing block once more,
// or is from a signer that was too far behind to check the certificate.
func (m *Machine) disregards(from ledger.Key, a *Answer) bool {
	lock, told := m.withheld(), a.Status.Pledged
	if lock == nil {
		return false
	}
	return told != nil && told.Height == lock.Height && !m.window.holds(told) || m.isSigner(from) && a.Status.Tip.Height < m.tip.Height
}
