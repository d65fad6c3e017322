package main

// Rule version 2 (policies, currencies and pockets) and the short forms of proofs, written from docs/reference/formats.md alone.

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	kindPay = 1 + iota
	kindFreeze
	kindUnfreeze
	kindSeize
	kindAdmit
	kindHold
	kindTake
	kindReturn
	kindExchange
	kindRekey
	kindBulk
	kindSkipped
)

var kindNames = []string{"", "pay", "freeze", "unfreeze", "seize", "admit", "hold", "take", "return", "exchange", "rekey", "bulk", "skipped"}

const frozenBit, unadmittedBit, pocketBit, fencedBit = uint64(1) << 63, uint64(1) << 62, uint64(1) << 61, uint64(1) << 60

func markedKey(number int, rest hash) hash {
	return hash(slices.Concat([]byte("qwacct"), []byte{byte(number)}, rest[:25]))
}
func hasMark(key hash) bool  { return string(key[:6]) == "qwacct" }
func isPocket(key hash) bool { return hasMark(key) && key[6]>>6 == 1 }
func currencyOf(key hash) int {
	if !hasMark(key) {
		return 0
	} else if isPocket(key) {
		return int(key[6]) - 64
	}
	return int(key[6])
}
func policyAccount(currency int, policy []byte) hash {
	return markedKey(currency, sum([]byte("quillway/policy/v1"), policy))
}
func pocketOf(terms []byte) hash {
	return markedKey(64+currencyOf(hash(terms)), sum([]byte("quillway/pocket/v1"), terms))
}
func networkOf(currency int) hash {
	if currency == 0 {
		return networkAccount
	}
	return markedKey(currency, hash{})
}

// An account's field nonce is the whole word, with its flags and any deadline.
func (a account) held() bool    { return a.nonce>>61&3 == 1 }
func (a account) frozen() bool  { return a.nonce&frozenBit != 0 }
func (a account) fenced() bool  { return !a.held() && a.nonce&fencedBit != 0 }
func (a account) rekeyed() bool { return !a.held() && a.nonce&rekeyedBit != 0 }
func (a account) empty() bool   { return a.balance == 0 && a.nonce == 0 }
func (a account) next() uint64 {
	if a.held() {
		return a.nonce & (1<<26 - 1)
	}
	return a.nonce & (openedBit - 1)
}
func (a account) deadline() uint64 {
	if a.held() {
		return a.nonce >> 26 & (1<<35 - 1)
	}
	return 0
}
func (a account) due(height uint64) bool { return a.held() && height > a.deadline() && a.balance > 0 }
func (a *account) setDeadline(height uint64) {
	a.nonce = a.nonce&frozenBit | pocketBit | height<<26 | a.next()
}

type currency struct {
	code                    string
	decimals                byte
	minFee, reserve, supply uint64
	issuer, freezer, seizer hash
	closed                  bool
}

func (m currency) seizesAs() hash { return cmp.Or(m.seizer, m.issuer) }

func (s *settings) readMore(r *reader) {
	s.money, s.refBlocks, s.refStubs = []currency{{}}, 4096, 1<<24
	for len(r.b) > 0 {
		tag := r.take(1)[0]
		must(tag < 8 || s.version >= 4, "the settings of version %d have the tag %d", s.version, tag)
		switch tag {
		case 1:
			r.hashes()
		case 2:
			r.hash()
		case 3:
			r.take(36 * r.u32())
		case 4:
			s.interval, s.slack = uint64(r.u32()), uint64(r.u32())
		case 5:
			s.money = nil
			for range r.u32() {
				s.money = append(s.money, currency{string(r.bytes()), r.take(1)[0], r.u64(), r.u64(), r.u64(), r.hash(), r.hash(), r.hash(), r.flag()})
			}
		case 6:
			must(s.version >= 3, "the settings of version %d name joining nodes", s.version)
			s.joining = r.hashes()
		case 7:
			must(s.version >= 3, "the settings of version %d name a notice", s.version)
			s.notice = r.hash()
		case 8:
			r.take(40)
		case 9:
			s.refBlocks, s.refStubs = cmp.Or(uint64(r.u32()), s.refBlocks), cmp.Or(uint64(r.u32()), s.refStubs)
		case 10, 11:
			r.take(1)
		case 12:
			r.u32()
		case 13:
			s.private = r.flag()
			r.hashes()
		case 14:
			s.openers = r.hashes()
		default:
			must(false, "the settings have the tag %d", tag)
		}
	}
	s.money[0].minFee, s.money[0].reserve = s.minFee, s.reserve
}

type parts struct {
	kind, second, who                   byte
	body, tag, ref, policy, sigs, terms []byte
	seconds, since, deadline            uint64
	partner                             hash
	generation                          uint32
	listing                             listing
	approval                            approval
	partnerAt                           int
}

func (r *reader) policy() []byte {
	start := r.b
	r.take(32 * int(r.take(2)[1]))
	return r.since(start)
}

func (t transfer) kind() byte { return t[0] & 0x0f }

func (t transfer) parts() (p parts) {
	r := reader{t[98+len(t.memo()):]}
	if p.kind = t.kind(); t[0]&hasTag != 0 {
		p.tag = r.take(8)
	}
	if t[0]&hasRef != 0 {
		p.ref, p.since = r.take(16), r.u64()
	}
	if t[0]&hasDeadline != 0 {
		p.deadline = r.u64()
	}
	if t[97]&keyedBit != 0 {
		p.generation = uint32(r.u32())
	}
	if t.isRow() {
		p.body = t
		return p
	}
	unsigned := 0
	switch p.kind {
	case kindBulk:
		p.listing, unsigned = r.listing()
	case kindRekey:
		p.approval = r.approval()
	case kindHold:
		p.seconds = uint64(r.u32())
		p.terms = slices.Concat(r.take(65), r.policy())
	case kindExchange:
		p.second = r.take(1)[0]
		p.partnerAt = len(t) - len(r.b)
		p.partner = r.hash()
		fallthrough
	case kindTake:
		p.terms = r.take(65)
	}
	if p.body = t[:len(r.since(t))-unsigned]; len(r.b) != 64 {
		p.policy = r.policy()
		p.who = r.take(1)[0]
	}
	if p.sigs = r.b; p.kind == kindTake || p.kind == kindExchange {
		p.terms = slices.Concat(p.terms, p.policy)
	}
	return p
}

func (p parts) message(chain hash) []byte {
	return slices.Concat([]byte("quillway/transfer/v1"), chain[:], p.body, p.policy)
}

func (p parts) leg() hash {
	return sum([]byte("quillway/leg/v1"), p.body[:p.partnerAt], p.body[p.partnerAt+32:], p.policy)
}

// signedBy reports whether just as many of a policy's keys as it needs have signed.
func signedBy(policy []byte, who byte, sigs, message []byte) bool {
	if policy == nil || bits.OnesCount8(who) != int(policy[0]) || who>>policy[1] != 0 || len(sigs) != 64*int(policy[0]) {
		return false
	}
	for i := range int(policy[1]) {
		if who>>i&1 == 1 {
			if !ed25519.Verify(policy[2+32*i:][:32], message, sigs[:64]) {
				return false
			}
			sigs = sigs[64:]
		}
	}
	return true
}

// A moment is all that the rules need to judge a transfer for one block.
type moment struct {
	get, before           func(hash) account // now, and before the block
	used                  func(stub) bool    // whether it is in the window
	rules                 *settings
	height, timeMS, floor uint64
}

// objections gives the API's code for each rule that keeps a transfer out of the block.
func (at moment) objections(t transfer) (codes []string) {
	get, rules, height := at.get, at.rules, at.height
	p, from, to, number := t.parts(), get(t.from()), get(t.to()), 0
	fromPocket, toPocket := false, false
	if rules.version < 2 && (p.kind != kindPay || p.policy != nil) || rules.version < 4 && t[0]&(hasRef|hasDeadline) != 0 {
		return []string{"malformed"}
	} else if rules.version >= 2 {
		number, fromPocket, toPocket = currencyOf(t.from()), isPocket(t.from()), isPocket(t.to())
		if number >= len(rules.money) || currencyOf(t.to()) != number || hasMark(t.from()) && p.policy == nil && p.kind != kindReturn && !t.isRow() {
			return []string{"malformed"}
		}
	}
	m := rules.money[number]
	object := func(when bool, code string) {
		if when {
			codes = append(codes, code)
		}
	}
	flags := p.kind == kindFreeze || p.kind == kindUnfreeze || p.kind == kindAdmit
	if p.ref == nil {
		object(t.nonce() < from.next(), "nonce_used")
	} else {
		object(p.tag != nil || !signedByOwner(p.kind), "malformed")
		object(at.used(t.stub()), "ref_used")
		if p.follows() {
			object(t.nonce() == from.next(), "nonce_too_far")
			object(t.nonce() < from.next() && !at.used(t.leadStub()), "lapsed")
		} else {
			object(t.nonce() < from.next() && (p.since == 0 || p.since < at.floor), "lapsed")
		}
	}
	object(t.nonce() > from.next() || p.ref != nil && p.since >= height, "nonce_too_far")
	object(p.tag != nil && from.fenced() && p.kind != kindSeize, "fenced")
	object(p.deadline != 0 && p.deadline < at.timeMS, "expired")
	object(t.validUntil() != 0 && t.validUntil() < height, "expired")
	object(t.amount() == 0 && !flags && !t.closes() && p.kind != kindRekey && p.kind != kindBulk, "malformed")
	object(from.frozen() && p.kind != kindSeize, "frozen")
	object(toPocket && p.kind != kindHold && t.amount() > 0, "malformed")
	object(p.policy != nil && p.generation == 0 && !fromPocket && p.kind != kindSeize && policyAccount(number, p.policy) != t.from(), "bad_signature")
	codes = append(codes, at.keyObjections(t, p, m)...)
	fee, keeps := m.minFee, m.reserve
	byOpener := slices.Contains(rules.openers, t.from()) && signedByOwner(p.kind)
	if fromPocket {
		keeps = 0
		object(p.kind != kindSeize && p.kind < kindTake, "malformed")
	}
	if t.closes() {
		keeps = 0
		object(t.fee() > fee, "fee_too_high")
	}
	switch p.kind {
	case kindFreeze, kindUnfreeze, kindAdmit:
		object(t.from() != m.freezer && (!byOpener || p.kind != kindAdmit) || p.kind == kindFreeze && (t.to() == m.freezer || t.to() == networkOf(number)), "not_allowed")
	case kindSeize:
		by := policyAccount(number, p.policy)
		object(by != m.seizesAs() || t.from() == m.issuer || t.from() == by, "not_allowed")
		object(!from.frozen(), "not_frozen")
	case kindHold:
		if fee *= 2; !to.held() {
			fee += 2 * m.reserve
		}
		object(hash(p.terms) != t.from() || pocketOf(p.terms) != t.to() || t.validUntil() == 0 || p.seconds < 1 || p.seconds > 30*86400, "malformed")
		object(to.due(height), "pocket_due")
	case kindTake, kindExchange:
		object(pocketOf(p.terms) != t.from() || t.to() != hash(p.terms) && t.to() != hash(p.terms[32:]) || t.validUntil() == 0, "malformed")
		object(height > from.deadline(), "not_open")
		object(t.fee() > fee, "fee_too_high")
	case kindRekey:
		fee += m.reserve * p.approval.records()
	case kindReturn:
		fee = 0
		object(!fromPocket || t.fee() != 0 || t.validUntil() != 0, "malformed")
		object(!from.due(height) || t.amount() != from.balance, "not_due")
	}
	object(t.fee() < fee, "fee_too_low")
	cost := t.amount() + t.fee()*uint64(max(1, len(p.listing.rows)))
	object(from.balance < cost, "insufficient_funds")
	object(from.balance >= cost && from.balance < cost+keeps, "below_reserve")
	if to.empty() && rules.hasOpeners(number) {
		object(!byOpener && !slices.Contains(append([]hash{m.issuer, m.freezer}, rules.openers...), t.to()), "not_opened")
		object(!toPocket && t.amount() < m.reserve || t.to() == t.from() && t.amount() == 0, "below_reserve")
	} else {
		object(to.empty() && p.kind != kindHold && t.amount() < max(m.reserve, 1), "below_reserve")
	}
	return codes
}

func ceilDiv(a, b uint64) uint64 { return (a + b - 1) / b }

// A party is who signs: one plain key, or a policy.
type party struct {
	keys   []int
	policy []byte
}

func plainKey(i int) party { return party{keys: []int{i}} }

func policyOf(needed int, keys ...int) party {
	slices.SortFunc(keys, func(a, b int) int { return bytes.Compare(devKey(a)[32:], devKey(b)[32:]) })
	p := party{keys, []byte{byte(needed), byte(len(keys))}}
	for _, k := range keys {
		p.policy = append(p.policy, devKey(k)[32:]...)
	}
	return p
}

func (p party) in(currency int) hash {
	if p.policy == nil {
		return devAccount(p.keys[0])
	}
	return policyAccount(currency, p.policy)
}

type draft struct {
	by                        party
	kind                      byte
	from, to                  hash
	amount, fee, nonce, until uint64
	since, deadline           uint64
	generation                uint32
	tag, ref, more, unsigned  []byte
}

// sign draws anew which of a policy's keys sign. The id stays the same.
func (d draft) sign(chain hash) transfer {
	if d.tag != nil {
		d.kind |= hasTag
	}
	memoLength := byte(0)
	if d.generation > 0 {
		memoLength, d.more = keyedBit, append(be.AppendUint32(nil, d.generation), d.more...)
	}
	if d.deadline != 0 {
		d.kind, d.more = d.kind|hasDeadline, slices.Concat(u64(d.deadline), d.more)
	}
	if d.ref != nil {
		d.kind, d.more = d.kind|hasRef, slices.Concat(d.ref, u64(d.since), d.more)
	}
	t := slices.Concat([]byte{d.kind}, d.from[:], d.to[:], u64(d.amount), u64(d.fee), u64(d.nonce), u64(d.until), []byte{memoLength}, d.tag, d.more)
	message := slices.Concat([]byte("quillway/transfer/v1"), chain[:], t, d.by.policy)
	t = slices.Concat(t, d.unsigned, d.by.policy)
	if d.by.keys == nil {
		return append(t, make([]byte, 64)...)
	} else if d.by.policy == nil {
		return append(t, ed25519.Sign(devKey(d.by.keys[0]), message)...)
	}
	who, at := rand.Perm(len(d.by.keys))[:d.by.policy[0]], len(t)
	slices.Sort(who)
	t = append(t, 0)
	for _, i := range who {
		t[at] |= 1 << i
		t = append(t, ed25519.Sign(devKey(d.by.keys[i]), message)...)
	}
	return t
}

func (r *reader) runs(n int) (b []byte) {
	for len(b) < n {
		b = append(b, r.take(int(r.take(1)[0]))...)
		b = append(b, make([]byte, r.take(1)[0])...)
	}
	must(len(b) == n, "its runs give %d bytes", len(b))
	return b
}

func xor(b []byte, to, from int) {
	for i := range 64 {
		b[to+i] ^= b[from+i]
	}
}

func tenureBytes(proof []byte) []byte { return slices.Concat(proof[1340:][:84], proof[1532:][:76]) }

const mediaType = "application/vnd.quillway."

// decode reads a reply in any of its forms.
func (c *Call) decode(a *answer) error {
	if c.Form == "" {
		return json.Unmarshal(c.Body, a)
	}
	return try(func() {
		r := reader{c.Raw}
		switch c.Form {
		case "attached":
			line, proof, _ := bytes.Cut(c.Raw, []byte("\n"))
			var names struct{ Attached string }
			must(json.Unmarshal(line, a) == nil && json.Unmarshal(line, &names) == nil, "its first line is no JSON")
			member := map[string]*hexBytes{"proof": &a.Proof, "receipt": &a.Receipt, "bundle": &a.Bundle}[names.Attached]
			if member == nil || len(proof) == 0 {
				panic("it attaches " + names.Attached)
			}
			*member = proof
		case "short-proof":
			lacks := r.take(1)[0]
			p := r.runs(1704)
			must(lacks < 4 && (lacks&1 == 0 || strings.Contains(c.Accept, "keys=1")) && (lacks&2 == 0 || strings.Contains(c.Accept, "tenure=")), "it lacks what was not offered")
			for i := 0; i < 8 && lacks&1 == 1; i++ {
				copy(p[20+48*i:][:32], c.Held[20+48*i:])
			}
			if lacks&2 == 2 {
				copy(p[1340:][:84], c.Held[1340:])
				copy(p[1532:][:76], c.Held[1532:])
			}
			xor(p, 1608, 1544)
			record := p[20+48*(be.Uint64(p[12:])%8):]
			it := account{hash(record), be.Uint64(record[32:]), be.Uint64(record[40:])}
			a.Proof, a.Height = append(p, r.b...), be.Uint64(p[1300:])
			a.Balance, a.Nonce, a.Frozen, a.Fenced, a.Deadline = it.balance, it.next(), it.frozen(), it.fenced(), it.deadline()
		case "short-receipt":
			head := r.runs(404)
			xor(head, 308, 244)
			start := r.b
			r.u32()
			r.hashes()
			h, id := (&reader{head}).header()
			a.Receipt = slices.Concat(text([]byte("QWr1"), string(c.Held)), r.since(start), head, r.b)
			a.ID, a.Status, a.Height, a.BlockHash, a.TimeMS = c.IDs[0], "confirmed", h.Height, id, h.TimeMS
		default:
			must(false, "its form is %q", c.Form)
		}
	})
}

// fromBech32 does not look at the checksum.
func fromBech32(address string) (key hash) {
	var b []byte
	for i, n, held := 3, 0, 0; i < min(len(address), 55); i++ {
		if held, n = held<<5&0xfff|strings.IndexByte("qpzry9x8gf2tvdw0s3jn54khce6mua7l", address[i]), n+5; n >= 8 {
			n -= 8
			b = append(b, byte(held>>n))
		}
	}
	copy(key[:], b)
	return key
}
