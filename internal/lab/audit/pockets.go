package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	kindHold, kindTake, kindReturn, kindExchange = 6, 7, 8, 9

	termsBytes = 2*keyBytes + 1 // before the takers' policy
	linkBytes  = 1 + sha256.Size

	// The last 8 bytes of a pocket's record: two flags, pocketBit, the deadline and the nonce.
	pocketBit, deadlineMask, pocketNonceBits = 1 << 61, 1<<35 - 1, 26
)

// pocketFields are what only the kinds above have.
type pocketFields struct {
	terms   []byte
	seconds uint32
	link    []byte
	linkAt  int
	bare    bool // it has no memo, tag or deadline
}

// readPocketFields reads what lies between the optional fields and any policy. The terms of a take lack their policy still.
func (t *transfer) readPocketFields(take func(int) []byte, at int) {
	switch t.kind {
	case kindHold:
		t.seconds = binary.BigEndian.Uint32(take(4))
		t.terms = take(termsBytes + 2)
		t.terms = slices.Concat(t.terms, take(keyBytes*int(t.terms[termsBytes+1])))
	case kindExchange:
		t.link, t.linkAt = take(linkBytes), at
		fallthrough
	case kindTake:
		t.terms = take(termsBytes)
	}
}

func (t *transfer) ofPocket() bool { return kindHold <= t.kind && t.kind <= kindExchange }

func (t *transfer) byTakers() bool { return t.kind == kindTake || t.kind == kindExchange }

func (t *transfer) byFreezer() bool {
	return t.kind == kindFreeze || t.kind == kindUnfreeze || t.kind == kindAdmit
}

func isPocket(key ledger.Key) bool { return currencies <= classOf(key) && classOf(key) < 2*currencies }

func pocketOf(terms []byte) ledger.Key {
	hash := sha256.Sum256(append([]byte("quillway/pocket/v1"), terms...))
	return ledger.Key(slices.Concat([]byte(addressMark), []byte{currencies + classOf(ledger.Key(terms))}, hash[:]))
}

func homeRecordOf(pocket ledger.Key) ledger.Key {
	pocket[len(addressMark)] += currencies
	return pocket
}

// homeOf returns the position of a pocket's home, or absent.
func (s *state) homeOf(pocket ledger.Key) uint32 {
	return uint32(s.holding(homeRecordOf(pocket)).flaggedNonce) - 1
}

func (h holding) deadline() uint64 {
	if h.flaggedNonce&pocketBit == 0 {
		return 0
	}
	return h.flaggedNonce >> pocketNonceBits & deadlineMask
}

func (h *holding) setDeadline(deadline uint64) {
	h.flaggedNonce = h.flaggedNonce&^(deadlineMask<<pocketNonceBits) | pocketBit | min(deadline, deadlineMask)<<pocketNonceBits
}

// pocketFlaw is the part of flaw that concerns pockets.
func (t *transfer) pocketFlaw() string {
	switch {
	case isPocket(t.to) && t.kind != kindHold && t.amount > 0:
		return "pays a pocket, and is no hold"
	case !t.ofPocket():
		return ""
	case t.kind == kindReturn && (!isPocket(t.from) || t.fee|t.validUntil != 0 || !t.bare || !bytes.Equal(t.signatures, make([]byte, signatureBytes))):
		return "is a return that is not from a pocket, or has more than a return needs"
	case t.kind == kindReturn:
		return ""
	}
	switch home, payee, takers := ledger.Key(t.terms), ledger.Key(t.terms[keyBytes:]), t.terms[termsBytes:]; {
	case !isPolicy(takers) || takers[1] > 3 || classOf(home) >= currencies || classOf(payee) != classOf(home):
		return "has terms that no pocket can have"
	case t.kind == kindExchange && t.link[0] > 1:
		return "is neither the first leg of an exchange nor the second"
	case t.validUntil == 0:
		return "is a pocket's, and never expires"
	case t.kind == kindHold && (t.from != home || t.to != pocketOf(t.terms)):
		return "is a hold that is not from the home of its terms to their pocket"
	case t.kind == kindHold && (t.seconds < 1 || t.seconds > 30*86400):
		return "holds for no time, or for over 30 days"
	case t.byTakers() && t.to != home && t.to != payee:
		return "pays neither the payee nor the home of its pocket"
	}
	return ""
}

func (t *transfer) legHash() []byte {
	hash := sha256.Sum256(slices.Concat([]byte("quillway/leg/v1"), t.unsigned[:t.linkAt+1], t.unsigned[t.linkAt+linkBytes:]))
	return hash[:]
}

// checkPairs checks that a block has each exchange whole.
func (a *auditor) checkPairs(height uint64, transfers []transfer) {
	for i := 0; i < len(transfers); i++ {
		if first := &transfers[i]; first.kind != kindExchange {
			continue
		} else if i+1 == len(transfers) || !isPair(first, &transfers[i+1]) {
			a.violate(CheckControl, "transfer %s in block %d is a leg of an exchange without its partner", first.id, height)
			continue
		}
		i++
	}
}

func isPair(first, second *transfer) bool {
	return second.kind == kindExchange && bytes.Equal(first.link, append([]byte{0}, second.legHash()...)) &&
		bytes.Equal(second.link, append([]byte{1}, first.legHash()...)) &&
		first.from != second.from && bytes.Equal(first.policy, second.policy) && first.validUntil == second.validUntil &&
		first.deadlineMillis == second.deadlineMillis
}

// pocketObstacle is the part of obstacle that needs a pocket's record.
func (e *execution) pocketObstacle(t *transfer, height uint64) string {
	if !t.ofPocket() || e.state == nil {
		return ""
	}
	pocket, currency := e.holding(t.from), e.listed.Of(t.currency())
	if t.kind == kindHold {
		pocket = e.holding(t.to)
	}
	switch passed := pocket.deadline() < height; {
	case t.kind == kindReturn && !passed:
		return "returns a pocket before its deadline has passed"
	case t.kind == kindReturn && (t.amount != pocket.balance || e.homeOf(t.from) != e.find(t.to)):
		return "is a return that does not pay all of its pocket to its home"
	case t.kind != kindReturn && pocket.nonce() >= 1<<(pocketNonceBits-1):
		return "uses a pocket that is worn out"
	case t.byTakers() && passed:
		return "takes from a pocket after its deadline"
	case t.byTakers() && t.fee != currency.MinFee:
		return "is a take that does not pay exactly the least fee"
	case t.kind == kindHold && passed && pocket.balance > 0:
		return "fills a pocket that is due"
	case t.kind == kindHold && (t.fee/2 < currency.MinFee || pocket.deadline() == 0 && t.fee/2 < currency.MinFee+currency.Reserve):
		return "is a hold that does not pay for its return and its records"
	}
	return ""
}

// hold follows the payment in a hold.
func (e *execution) hold(t *transfer, home, pocket uint32, height uint64) {
	old := e.at(pocket).deadline()
	if old == 0 {
		e.at(e.credit(homeRecordOf(t.to), 0)).flaggedNonce = uint64(home) + 1
	}
	e.at(pocket).setDeadline(max(old, height+blocksIn(time.Duration(t.seconds+15)*time.Second, e.interval-e.interval/1000)))
}

// repace keeps the time that each open pocket has left, at a switch to another interval.
func (e *execution) repace(height uint64, next time.Duration) {
	if next == e.interval {
		return
	}
	for position := range e.count {
		if deadline := e.at(position).deadline(); deadline > height {
			e.change(position).setDeadline(height + blocksIn(time.Duration(deadline-height)*e.interval, next))
		}
	}
}

func blocksIn(span, interval time.Duration) uint64 { return uint64((span-1)/interval) + 1 }
