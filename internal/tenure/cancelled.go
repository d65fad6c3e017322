package tenure

import "github.com/tallyport/quillway/ledger"

// A block that was proposed as an outage began would be signed when it ends, however late that is. Its payments would then
// beat the closes that their senders sent meanwhile. A producer may not propose twice in a turn, so it resigns instead, and
// its successor fills a new block. A block that a quorum has pledged may be locked, and is finished as it is.

// cancelled resigns, unless the block is under a certificate or signers may still be waiting for it. So a stranger's
// close ends only a turn that signers would have ended anyway.
func (m *Machine) cancelled(hash ledger.Hash) {
	if m.lead == nil || m.pacemaker.cause() == ledger.CauseNone {
		return
	}
	b, settled := m.window.highest(func(b *block) bool { return b.hash == hash }), m.window.lastSettled()
	if b != nil && b.proposal != nil && !b.backed && (settled == nil || settled.height < b.height) {
		m.resign()
	}
}

// mayBeWithdrawn reports whether a new block's proposal must wait for this signer's pledge, because its producer has resigned
// or may be about to say so. A signer that was paused or cut off reads an old proposal before the heartbeats that followed it.
func (m *Machine) mayBeWithdrawn(b *block) bool {
	if b.pledged != nil || m.now.Sub(b.head.Time()) <= m.timing.Slack {
		return false
	}
	stalled := m.now.Sub(m.pacemaker.signedAt()) > m.tip.BlockInterval()+m.timing.Slack
	return m.pacemaker.hasResigned() || stalled && m.now.Sub(b.seenAt) < m.timing.Heartbeat
}
