package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

const (
	refsFromVersion = 4

	// The flags of a transfer's first byte, and the bits that are left for its kind.
	tagFlag, refFlag, deadlineFlag, kindBits = 0x80, 0x40, 0x20, 0x0f

	refBytes  = 16
	fencedBit = 1 << 60 // of a record that is no pocket's
	runStubs  = 65_536
)

// Refs counts the refs that the chain has used.
type Refs struct {
	Paid   uint64 `json:"paid"`
	Closed uint64 `json:"closed"`
	// Repeated are transfers whose ref an earlier one had used. The rules allow that only if the sender signed a false claim.
	Repeated uint64 `json:"repeated"`
}

// readOptions reads what the first byte's flags put after the memo.
func (t *transfer) readOptions(first byte, take func(int) []byte) {
	if t.tagged = first&tagFlag != 0; t.tagged {
		take(8)
	}
	if first&refFlag != 0 {
		t.ref, t.since = take(refBytes), binary.BigEndian.Uint64(take(8))
		stub := sha256.Sum256(append(append(make([]byte, 0, keyBytes+refBytes), t.from[:]...), t.ref...))
		t.stub = shortID(stub[:])
	}
	if t.dated = first&deadlineFlag != 0; t.dated {
		t.deadlineMillis = binary.BigEndian.Uint64(take(8))
	}
}

func (t *transfer) closes() bool {
	return t.ref != nil && t.kind == kindPay && t.amount == 0 && t.to == t.from && !t.isRow
}

func (t *transfer) byOwner() bool {
	return t.kind == kindPay || t.kind == kindHold || t.kind == kindBulk || t.kind == kindRekey || t.byFreezer()
}

// refFlaw is the part of flaw that concerns refs and deadlines.
func (t *transfer) refFlaw(version uint32) string {
	switch {
	case (t.ref != nil || t.dated) && version < refsFromVersion:
		return "has a ref or a deadline, which the rules in force do not"
	case t.dated && (t.deadlineMillis == 0 || t.deadlineMillis >= 1<<48):
		return "has a deadline that is no time"
	case t.ref != nil && (t.tagged || !t.byOwner() || [refBytes]byte(t.ref) == [refBytes]byte{}):
		return "has a ref that is zero, or beside a tag, or not given by its sender's owner"
	}
	return ""
}

func (h holding) fenced() bool { return h.has(fencedBit) }

// A refWindow is what nodes must remember of refs. The audit itself remembers them all, in chain.refs.
type refWindow struct {
	floor uint64
	runs  []stubRun
	leads map[shortID]uint64 // the height of each payout's first part, from the moment that it is replayed
}

type stubRun struct {
	height uint64
	count  int
	hash   ledger.Hash
}

// add ends a block, which has these stubs end to end.
func (w *refWindow) add(height uint64, stubs []byte, most ledger.RefWindow) {
	for some := range slices.Chunk(stubs, runStubs*len(shortID{})) {
		w.runs = append(w.runs, stubRun{height, len(some) / len(shortID{}), sha256.Sum256(some)})
	}
	blocks, room := uint64(cmp.Or(most.Blocks, 4096)), int(cmp.Or(most.Stubs, 1<<24))
	for _, r := range slices.Backward(w.runs) {
		if room -= r.count; room < 0 || height-r.height >= blocks {
			w.floor = r.height
			break
		}
	}
	w.runs = slices.DeleteFunc(w.runs, func(r stubRun) bool { return r.height <= w.floor })
	maps.DeleteFunc(w.leads, func(_ shortID, height uint64) bool { return height <= w.floor })
}

func (w *refWindow) noteLead(stub shortID, height uint64) {
	if w.leads == nil {
		w.leads = map[shortID]uint64{}
	}
	w.leads[stub] = height
}

func (w *refWindow) hash() ledger.Hash {
	if w.floor == 0 && len(w.runs) == 0 {
		return ledger.Hash{}
	}
	text := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte("quillway/window/v1"), w.floor), uint32(len(w.runs)))
	for _, r := range w.runs {
		text = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(text, r.height), uint32(r.count)), r.hash[:]...)
	}
	return sha256.Sum256(text)
}

// noteRefs notes a block's refs, on every core. For each transfer it returns the height at which its ref was last used, or 0.
func (c *chain) noteRefs(height uint64, transfers []transfer) (lastUsed []uint64) {
	var withRefs []int
	for i := range transfers {
		if cmp.Or(transfers[i].listed, &transfers[i]).ref != nil {
			withRefs = append(withRefs, i)
		}
	}
	lastUsed = make([]uint64, len(transfers))
	stub := func(n int) shortID { return cmp.Or(transfers[withRefs[n]].listed, &transfers[withRefs[n]]).stub }
	c.refs.recent.update(len(withRefs), stub, func(n int) {
		earlier, _ := c.refs.get(stub(n))
		if lastUsed[withRefs[n]] = earlier.height; transfers[withRefs[n]].listed == nil { // a skipped row only looks
			c.refs.recent.set(stub(n), location{height: height})
		}
	})
	return lastUsed
}

// orderObstacle says why a transfer may not be its sender's next in the block at a height, given when its ref was last used.
func (w *refWindow) orderObstacle(t *transfer, sender holding, height, lastUsed uint64) string {
	switch {
	case t.tagged && t.byOwner() && sender.fenced():
		return "has a tag, but its sender has used a ref"
	case t.ref == nil && t.nonce != sender.nonce():
		return fmt.Sprintf("has nonce %d, but its sender's next was %d", t.nonce, sender.nonce())
	case t.ref == nil:
	case lastUsed > w.floor:
		return fmt.Sprintf("has the ref %x, which block %d used, and the window had that", t.ref, lastUsed)
	case t.isRow: // its bulk's claim has been judged
	case t.nonce > sender.nonce() || t.since >= height:
		return fmt.Sprintf("claims nonce %d after block %d, which had yet to come", t.nonce, t.since)
	case t.follows() && w.leads[t.bulk.lead] == 0:
		return "is a later part of a payout whose first the window did not have"
	case w.hasLapsed(t, sender):
		return fmt.Sprintf("has a claim from block %d and an old nonce, but the window had only the refs above block %d", t.since, w.floor)
	}
	return ""
}

func (w *refWindow) hasLapsed(t *transfer, sender holding) bool {
	if t.follows() {
		return t.nonce < sender.nonce() && w.leads[t.bulk.lead] == 0
	}
	return t.nonce < sender.nonce() && (t.since == 0 || t.since < w.floor)
}

// countRef follows a ref transfer that the rules allow. They allow a ref to be paid twice on a false claim, but that is as likely
// to be a wallet's bug as a liar's choice, so somebody must look.
func (a *auditor) countRef(t *transfer, height, lastUsed uint64) {
	const repeats = "transfer %s in block %d has the ref %x of %s, which block %d had used, so its claim was false"
	switch {
	case a.fails(CheckOnce, lastUsed == 0):
		a.refs.Repeated++
		a.violate(CheckOnce, repeats, t.id, height, t.ref, t.from.Address(), lastUsed)
	case t.closes():
		a.refs.Closed++
	default:
		a.refs.Paid++
	}
}

// isRuledOut reports whether the chain has left no later place for a transfer.
func (c *chain) isRuledOut(t *transfer) bool {
	last, sender := &c.blocks[c.height()], c.state.heldAt(t.from, c.height())
	switch {
	case t.validUntil != 0 && t.validUntil <= last.Height, t.dated && t.deadlineMillis <= last.TimeMillis, c.state.isEndedByKeys(t):
		return true
	case t.ref == nil:
		return t.nonce < sender.nonce() || t.tagged && t.byOwner() && sender.fenced()
	}
	_, isUsed := c.refs.get(t.stub)
	return isUsed || c.window.hasLapsed(t, sender)
}
