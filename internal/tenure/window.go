package tenure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// window is what a node knows of the heights above its tip, up to ledger.Tip.Window of them.
type window struct {
	blocks []*block // lowest first; each came with a proposal or a certificate, or lies under one that did

	pending  map[uint64]*Proposal            // the current turn's, that have yet to be taken up
	refusing bool                            // this signer's lock is against the turn's proposals
	reported map[ledger.Key]ledger.Statement // the pledge certificate in each signer's last status
	refuted  map[ledger.Key]time.Time        // when each peer last sent a certificate that failed, and that may be a later set's

	leftTurn    *ledger.Turn // the one before the current, if its locks are still counted
	missedLocks int          // how many of this node's turns in a row were refused for a lock that it had not heard of
	recountAt   time.Time    // when the votes of past forgers become needed; zero if none wait

	cast   []*Vote   // this signer's votes that may need repeating
	castAt time.Time // of the last at the next height
}

func newWindow() window {
	return window{pending: map[uint64]*Proposal{}, reported: map[ledger.Key]ledger.Statement{}, refuted: map[ledger.Key]time.Time{}}
}

// block is a candidate for one height.
type block struct {
	height uint64
	hash   ledger.Hash
	from   ledger.Key // likely has it, and its ancestors
	seenAt time.Time  // its proposal, or any certificate of it

	head   *ledger.Head // nil while only a certificate or a child has named the block
	parent *block       // nil if that is the tip, or is unknown
	after  *ledger.Tip  // set once heads lead from the tip to this block, with no switch between; it has no certificate

	found   bool // see Found
	valid   bool // and on disk
	invalid bool
	foreign bool // it does not extend the tip
	waits   bool // see Checked

	proposal  *Proposal // of the current turn
	pledged   *Proof    // its latest pledge certificate
	decided   *Proof    // a lock certificate
	certified *Proof    // a signature certificate
	backed    bool      // it or a descendant has one of those

	wasInFlight bool // it was a proposal of the last turn

	deadlineMillis uint64 // see Checked
	askedClocks    bool
	signing        bool
	committing     bool
}

// isHeld reports whether the block extends the tip, and is valid and on disk with all its ancestors. The block may be nil.
func (b *block) isHeld() bool { return b != nil && b.valid && b.after != nil }

func (b *block) isDead() bool { return b.invalid || b.foreign }

// extends reports whether the block of a statement is this one, or an ancestor of it above the tip.
func (b *block) extends(s ledger.Statement) bool {
	for b != nil && b.height > s.Height {
		b = b.parent
	}
	return b != nil && b.height == s.Height && b.hash == s.Hash
}

// path lists the blocks from the one after the tip up to this one.
func (b *block) path() (blocks []*block) {
	for ; b != nil; b = b.parent {
		blocks = append(blocks, b)
	}
	slices.Reverse(blocks)
	return blocks
}

func (b *block) statement(kind ledger.Kind, turn ledger.Turn) ledger.Statement {
	return ledger.Statement{Kind: kind, Turn: turn, Height: b.height, Hash: b.hash}
}

// highest returns the highest block of which something holds, or nil.
func (w *window) highest(matches func(*block) bool) *block {
	for _, b := range slices.Backward(w.blocks) {
		if matches(b) {
			return b
		}
	}
	return nil
}

func (w *window) find(height uint64, hash ledger.Hash) *block {
	return w.highest(func(b *block) bool { return b.height == height && b.hash == hash })
}

// proposed returns the block that the current turn has proposed at a height, or nil.
func (w *window) proposed(height uint64) *block {
	return w.highest(func(b *block) bool { return b.height == height && b.proposal != nil })
}

// holds reports whether the block that a proof is about is held.
func (w *window) holds(proof *Proof) bool {
	return proof != nil && w.find(proof.Height, proof.Hash).isHeld()
}

// hasPledged reports whether a pledge's certificate has been checked already.
func (w *window) hasPledged(s ledger.Statement) bool {
	b := w.find(s.Height, s.Hash)
	return b != nil && b.pledged != nil && b.pledged.Statement == s
}

// latestPledged returns the block with the latest pledge certificate, among those that are held or all.
func (w *window) latestPledged(held bool) (found *block) {
	for _, b := range w.blocks {
		if b.pledged != nil && !b.invalid && (b.isHeld() || !held) && (found == nil || isLater(b.pledged.Statement, found.pledged.Statement)) {
			found = b
		}
	}
	return found
}

// lastSettled returns the highest block that has a lock or a signature certificate, or nil.
func (w *window) lastSettled() *block {
	return w.highest(func(b *block) bool { return b.decided != nil || b.certified != nil })
}

// top is the highest height in the window.
func (m *Machine) top() uint64 { return m.tip.Height + m.tip.Window() }

// Horizon is the highest height for which the rules keep votes and proposals, since others' tips may be ahead of this one.
func Horizon(tip *ledger.Tip) uint64 { return tip.Height + 2*tip.Window() + 1 }

func (m *Machine) horizon() uint64 { return Horizon(m.tip) }

// signedUpTo is the height that the tip will reach by the certificates that are known.
func (m *Machine) signedUpTo() uint64 {
	height := m.tip.Height
	for _, b := range m.window.blocks {
		if b.certified != nil && b.height == height+1 {
			height++
		}
	}
	return height
}

func (m *Machine) awaitsProposal() bool {
	return m.window.lastSettled() == nil && m.window.highest(func(b *block) bool { return b.proposal != nil }) == nil
}

func (m *Machine) hasRoomForProposal() bool {
	last := m.window.highest(func(b *block) bool { return b.proposal != nil })
	return len(m.window.pending) == 0 && !m.awaitsHandOver() && (last == nil || m.hasRoomOn(last.head) && last.head.Switch == nil)
}

func (m *Machine) knowsPledged() bool { return m.window.latestPledged(false) != nil }

func (m *Machine) lacksSigned() bool {
	return m.window.highest(func(b *block) bool { return b.certified != nil }) != nil
}

func (m *Machine) oldestProposalAt() time.Time {
	if i := slices.IndexFunc(m.window.blocks, func(b *block) bool { return b.proposal != nil }); i >= 0 {
		return m.window.blocks[i].seenAt
	}
	return time.Time{}
}

func (m *Machine) newestProposalAt() time.Time {
	if b := m.window.highest(func(b *block) bool { return b.proposal != nil }); b != nil {
		return b.seenAt
	}
	return time.Time{}
}

func (m *Machine) proposedCount() (count uint32) {
	for _, b := range m.window.blocks {
		if b.proposal != nil {
			count += b.head.Count
		}
	}
	return count
}

// slide moves the window up to a new tip. Nothing outlives a switch, since the old set has no say above it.
func (m *Machine) slide(switched bool) {
	w, tip := &m.window, m.tip.Height
	if switched {
		for _, b := range w.blocks {
			if b.height > tip {
				m.emit(Abandon{b.hash})
			}
		}
		*w = newWindow()
	}
	w.blocks = slices.DeleteFunc(w.blocks, func(b *block) bool { return b.height <= tip })
	for _, b := range w.blocks {
		if b.height == tip+1 {
			b.parent = nil
		}
	}
	w.cast = slices.DeleteFunc(w.cast, func(v *Vote) bool { return v.Height <= tip })
	maps.DeleteFunc(w.pending, func(height uint64, _ *Proposal) bool { return height <= tip })
	w.refusing, w.missedLocks, w.castAt = false, 0, m.now
	m.link()
	m.recallCertificates()
}

// recallCertificates takes in what the record and recovery know of the window.
func (m *Machine) recallCertificates() {
	if m.record.Mandate != nil && m.record.Mandate.Epoch < m.epoch() && m.tip.Settings.Has(ledger.HeightWindow) {
		m.record.raiseFence(m.tip.Height, m.role)
	}
	for _, proof := range []*Proof{m.record.Lock, m.record.Decided, m.recovery.highest} {
		if proof != nil && (proof != m.record.Lock || m.binds(proof)) && m.isNews(proof.Statement) {
			m.adopt(proof, m.self)
		}
	}
}

// add puts a block in the window, and does not send for it.
func (m *Machine) add(height uint64, hash ledger.Hash, from ledger.Key) *block {
	b := &block{height: height, hash: hash, from: from, seenAt: m.now}
	i, _ := slices.BinarySearchFunc(m.window.blocks, height+1, func(b *block, height uint64) int { return cmp.Compare(b.height, height) })
	m.window.blocks = slices.Insert(m.window.blocks, i, b)
	return b
}

// want returns a candidate, and sends for it if it is new.
func (m *Machine) want(height uint64, hash ledger.Hash, from ledger.Key, streamed *Proposal) *block {
	b := m.window.find(height, hash)
	switch {
	case b == nil:
		b = m.add(height, hash, from)
	case streamed != nil && b.head == nil && m.lead == nil && m.tip.Window() > 1:
		m.emit(Abandon{hash}) // a certificate overtook the proposal, whose chunks come sooner than a fetch could end
	default:
		return b
	}
	m.emit(Obtain{Height: height, Hash: hash, From: from, Streamed: streamed})
	return b
}

// arrange brings the window up to date with whatever a step has added to it.
func (m *Machine) arrange() {
	m.back()
	m.link()
	m.takeUpProposals()
	m.shedPledged()
	m.back()
	m.window.blocks = slices.DeleteFunc(m.window.blocks, func(b *block) bool {
		// Work on a past turn's block would hold up the next turn's. If it gets a certificate later, it is sent for again.
		// But until the next turn proposes, signers may report a lock on any block that was in flight.
		mayBeLocked := b.wasInFlight && m.pacemaker.awaitsFirstProposal()
		unwanted := !b.backed && !mayBeLocked && b.proposal == nil && !b.valid && !b.isDead() && (m.lead == nil || b.from != m.self)
		if unwanted {
			m.emit(Abandon{b.hash})
		}
		return unwanted
	})
}

// back finds the blocks that lie under certificates, and sends for those that are missing.
func (m *Machine) back() {
	w := &m.window
	for _, b := range w.blocks {
		b.backed = false
	}
	for i := 0; i < len(w.blocks); i++ { // want may add one below i, and a block is then seen twice
		b := w.blocks[i]
		if b.pledged == nil && b.decided == nil && b.certified == nil {
			continue
		}
		for ; !b.backed; b = b.parent {
			if b.backed = true; b.head == nil || b.isDead() || b.height == m.tip.Height+1 {
				break
			}
			b.parent = m.want(b.height-1, b.head.Parent, b.from, nil)
		}
	}
}

// link follows heads up from the tip, and finds out which blocks extend it.
func (m *Machine) link() {
	w := &m.window
	for i := 0; i < len(w.blocks); i++ {
		b, on := w.blocks[i], m.tip
		if b.head == nil || b.foreign {
			continue
		}
		if b.height > m.tip.Height+1 {
			if b.parent = w.find(b.height-1, b.head.Parent); b.parent == nil {
				b.after = nil
				continue
			}
			on, b.invalid = b.parent.after, b.invalid || b.parent.invalid
		}
		switch {
		case b.parent == nil && b.head.Parent != m.tip.Hash, b.parent != nil && b.parent.foreign:
			m.dismiss(b)
		case b.invalid, on == nil, b.parent != nil && on.Switch != nil:
			b.after = nil
		case b.after != nil:
		case !b.valid && on.CheckLink(b.head) != nil:
			b.invalid = true
		default:
			b.after = on.After(ledger.Signed{Head: *b.head})
			m.countVotesFor(b)
		}
		if b.proposal != nil && b.isDead() {
			m.refuseProposal(b.foreign)
		}
	}
}

// dismiss forgets the certificates of a block that does not extend the tip. A certificate names only a height and a hash, so
// that could not be seen before. If the block is signed, package finality deals with the rival chain.
func (m *Machine) dismiss(b *block) {
	if !b.valid && !b.invalid {
		m.emit(Abandon{b.hash})
	}
	b.foreign, b.after, b.pledged, b.decided, b.certified = true, nil, nil, nil, nil
	m.countNext()
}

// maxPledgedFetches bounds the blocks that are being sent for on the strength of a pledge certificate, in a window of one.
const maxPledgedFetches = 4

// shedPledged gives up the earliest of them. Only the latest matters, and at a node that is behind, retired keys can
// certify any number. Their fetches would take every call that the node needs to catch up.
func (m *Machine) shedPledged() {
	var fetching []*block
	for _, b := range m.window.blocks {
		if b.pledged != nil && !b.valid && !b.invalid && b.proposal == nil && !m.awaitsReported(b) {
			fetching = append(fetching, b)
		}
	}
	limit := maxPledgedFetches + int(m.tip.Window()) - 1
	if len(fetching) <= limit {
		return
	}
	slices.SortStableFunc(fetching, func(a, b *block) int { return compareVotes(b.pledged.Statement, a.pledged.Statement) })
	for _, b := range fetching[limit:] {
		b.pledged = nil
	}
}

// awaitsReported reports whether a node that leads or is starting must have a block, since a signer may be locked on it. Under
// HeightWindow a later certificate does not excuse it, because that one's block need not exist.
func (m *Machine) awaitsReported(b *block) bool {
	if !m.tip.Settings.Has(ledger.HeightWindow) || m.lead == nil && m.isActive() {
		return false
	}
	for _, told := range m.window.reported {
		if told.Hash == b.hash {
			return true
		}
	}
	return false
}

func (m *Machine) found(head ledger.Head) {
	if b := m.window.find(head.Height, head.Hash()); b != nil {
		b.head, b.found = &head, true
	}
}

func (m *Machine) checked(e Checked) {
	m.pacemaker.checked(e.Speed)
	switch b := m.window.find(e.Head.Height, e.Head.Hash()); {
	case b == nil:
	case e.Valid:
		b.head, b.valid, b.waits, b.deadlineMillis = &e.Head, true, e.Waits, e.DeadlineMillis
		m.pacemaker.finished(m.now.Sub(b.seenAt))
	default: // link dismisses a foreign one, once the rules have that tip too
		b.head, b.invalid = &e.Head, !e.Foreign
	}
}

// isNews reports whether a certificate of this statement would tell the machine anything. It
// spares the cost of checking those that would not.
func (m *Machine) isNews(s ledger.Statement) bool {
	w := &m.window
	b := w.find(s.Height, s.Hash)
	if s.Height <= m.tip.Height || s.Height > m.top() || b != nil && b.foreign {
		return false
	}
	// A certificate of a block that is held serves for its ancestors too.
	covers := func(above *block) bool { return above.isHeld() && above.extends(s) }
	switch s.Kind {
	case ledger.KindPledge:
		return !m.isOvertaken(s) && w.highest(func(other *block) bool {
			return other.pledged != nil && !s.Turn.After(other.pledged.Turn) && (other == b || covers(other))
		}) == nil
	case ledger.KindLock:
		return w.highest(func(other *block) bool { return other.decided != nil && (other.height == s.Height || covers(other)) }) == nil
	case ledger.KindSign:
		return w.highest(func(other *block) bool { return other.certified != nil && other.height == s.Height }) == nil
	default:
		return false
	}
}

// isOvertaken reports whether a pledge is from a turn before the tip's. Turns only rise along a chain, so its block is on a dead branch.
func (m *Machine) isOvertaken(pledge ledger.Statement) bool {
	return m.tip.Settings.Has(ledger.HeightWindow) && m.tip.Turn.After(pledge.Turn)
}

// isOfThisSet reports whether the present signers are known to be the ones to vote on a statement's block. Further up there
// may be a switch between, and then an honest vote or certificate would fail the check.
func (m *Machine) isOfThisSet(s ledger.Statement) bool {
	b := m.window.find(s.Height, s.Hash)
	return s.Height == m.tip.Height+1 || b != nil && b.after != nil
}

// learn takes in a certificate that has been checked against the present set.
func (m *Machine) learn(proof *Proof, from ledger.Key) {
	if !m.isNews(proof.Statement) {
		return
	}
	if proof.Kind != ledger.KindSign { // a signature certificate ends voting at this height, so commit checks it later
		m.checkOwnVote(m.signers(), proof.Statement, proof.Certificate)
	}
	m.adopt(proof, from)
}

func (m *Machine) adopt(proof *Proof, from ledger.Key) {
	switch b := m.want(proof.Height, proof.Hash, from, nil); proof.Kind {
	case ledger.KindPledge:
		b.pledged = proof
	case ledger.KindLock:
		b.decided = proof
	default:
		b.certified = proof
	}
	m.announce(proof, from)
}

// commit has each held block that is signed committed, in order.
func (m *Machine) commit() {
	for _, b := range m.window.blocks {
		if certified := b.certified; certified != nil && b.isHeld() && !b.committing && (b.parent == nil || b.parent.committing) {
			b.committing = true
			m.checkOwnVote(m.signers(), certified.Statement, certified.Certificate)
			m.committed = append(m.committed[max(len(m.committed)+1-keptCertificates, 0):], certified)
			m.emit(Commit{Height: certified.Height, Hash: certified.Hash, Certificate: certified.Certificate})
		}
	}
}
