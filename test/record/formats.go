package main

// The byte formats, written from docs/reference/formats.md alone.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"sync"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

var be = binary.BigEndian

type hash [32]byte

func (h hash) String() string               { return hex.EncodeToString(h[:]) }
func (h hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }
func (h *hash) UnmarshalText(t []byte) error {
	if len(t) != 64 && len(t) != 0 {
		return errors.New("not a hash")
	}
	_, err := hex.Decode(h[:], t)
	return err
}

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }
func (b *hexBytes) UnmarshalText(t []byte) (err error) {
	*b, err = hex.AppendDecode(nil, t)
	return err
}

func sum(parts ...[]byte) hash       { return sha256.Sum256(slices.Concat(parts...)) }
func sum2(parts ...[]byte) hash      { h := sum(parts...); return sum(h[:]) }
func u64(n uint64) []byte            { return be.AppendUint64(nil, n) }
func text(b []byte, t string) []byte { return append(be.AppendUint32(b, uint32(len(t))), t...) }

// A reader panics on short input; try turns that into an error.
type reader struct{ b []byte }

func try(f func()) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%v", p)
		}
	}()
	f()
	return nil
}

func must(ok bool, format string, args ...any) {
	if !ok {
		panic(fmt.Sprintf(format, args...))
	}
}

func (r *reader) take(n int) []byte {
	must(n <= len(r.b), "the bytes end early")
	b := r.b[:n:n]
	r.b = r.b[n:]
	return b
}
func (r *reader) flag() bool    { return r.take(1)[0] == 1 }
func (r *reader) u32() int      { return int(be.Uint32(r.take(4))) }
func (r *reader) u64() uint64   { return be.Uint64(r.take(8)) }
func (r *reader) hash() hash    { return hash(r.take(32)) }
func (r *reader) bytes() []byte { return r.take(r.u32()) }
func (r *reader) end()          { must(len(r.b) == 0, "bytes are left over") }
func (r *reader) hashes() (list []hash) {
	for range r.u32() {
		list = append(list, r.hash())
	}
	return list
}
func (r *reader) since(start []byte) []byte { return start[:len(start)-len(r.b)] }

type transfer []byte

func (t transfer) from() hash         { return hash(t[1:]) }
func (t transfer) to() hash           { return hash(t[33:]) }
func (t transfer) amount() uint64     { return be.Uint64(t[65:]) }
func (t transfer) fee() uint64        { return be.Uint64(t[73:]) }
func (t transfer) nonce() uint64      { return be.Uint64(t[81:]) }
func (t transfer) validUntil() uint64 { return be.Uint64(t[89:]) }
func (t transfer) memo() []byte       { return t[98 : 98+int(t[97]&^keyedBit)] }
func (t transfer) id(chain hash) hash {
	return sum(t.parts().message(chain))
}

func verifyPlain(t transfer, message []byte) bool {
	return ed25519.Verify([]byte(t[1:33]), message, t[len(t)-64:])
}

var devKeys sync.Map

func devKey(i int) ed25519.PrivateKey {
	if k, ok := devKeys.Load(i); ok {
		return k.(ed25519.PrivateKey)
	}
	seed := sum([]byte("quillway/dev/" + strconv.Itoa(i)))
	k := ed25519.NewKeyFromSeed(seed[:])
	devKeys.Store(i, k)
	return k
}
func devAccount(i int) hash { return hash(devKey(i)[32:]) }

func signTransfer(chain hash, from int, to hash, amount, fee, nonce, until uint64, memo, tag []byte) transfer {
	kind, sender := byte(1), devAccount(from)
	if tag != nil {
		kind |= hasTag
	}
	body := slices.Concat([]byte{kind}, sender[:], to[:], u64(amount), u64(fee), u64(nonce), u64(until), []byte{byte(len(memo))}, memo, tag)
	return append(body, ed25519.Sign(devKey(from), slices.Concat([]byte("quillway/transfer/v1"), chain[:], body))...)
}

type header struct {
	Height                            uint64
	Parent                            hash
	Work                              [16]byte
	Base                              hash
	Attempt                           uint32
	Producer                          hash
	TimeMS                            uint64
	Count                             uint32
	TransferRoot, StateRoot, History  hash
	Epoch                             uint64
	RuleVersion                       uint32
	Signers, Settings                 hash
	NextSigners, NextSettings, Extras hash
}

func (r *reader) header() (h header, id hash) {
	raw := r.take(404)
	n, err := binary.Decode(raw, be, &h)
	must(err == nil && n == 404, "a header does not decode")
	return h, sum([]byte("quillway/header/v1"), raw)
}

type certificate struct{ signers, signature []byte }

func (r *reader) certificate() certificate { return certificate{r.bytes(), r.take(48)} }

type signerSet struct {
	hash    hash
	nodes   []hash
	keys    []bls.G2
	weights []uint64
	total   uint64
}

var signerSets sync.Map // by hash, since their proofs are dear to check

func (r *reader) signerSet() *signerSet {
	start, s := r.b, new(signerSet)
	var keys, proofs [][]byte
	r.u64()
	for range r.u32() {
		r.bytes()
		s.nodes = append(s.nodes, r.hash())
		keys, proofs = append(keys, r.take(96)), append(proofs, r.take(48))
		weight := r.u64()
		r.bytes()
		s.weights, s.total = append(s.weights, weight), s.total+weight
	}
	s.hash = sum([]byte("quillway/signers/v1"), r.since(start))
	if known, ok := signerSets.Load(s.hash); ok {
		return known.(*signerSet)
	}
	s.keys = make([]bls.G2, len(keys))
	for i, raw := range keys {
		must(s.keys[i].SetBytes(raw) == nil && verifyBLS(&s.keys[i], raw, proofs[i], "BLS_POP_"), "a vote key or its proof is bad")
	}
	signerSets.Store(s.hash, s)
	return s
}

type settings struct {
	hash                hash
	minFee, reserve     uint64
	version             uint32
	interval, slack     uint64 // 0 for the genesis's, and the default
	money               []currency
	listed, joining     []hash // gateways, and the nodes that a notice has announced
	notice              hash
	private             bool
	openers             []hash
	refBlocks, refStubs uint64 // the bounds of the window of refs
}

func (r *reader) settings() *settings {
	start, s := r.b, new(settings)
	s.version = uint32(r.u32())
	r.u64()
	s.minFee, s.reserve = r.u64(), r.u64()
	r.u32()
	for list := range 2 {
		for range r.u32() {
			r.bytes()
			if key := r.hash(); list == 1 {
				s.listed = append(s.listed, key)
			}
			r.bytes()
		}
	}
	s.readMore(&reader{r.bytes()})
	s.hash = sum([]byte("quillway/settings/v1"), r.since(start))
	return s
}

// A baseMark is what the manual calls a mark: the heights that are anchored and final as of a base block.
type baseMark struct {
	baseHeight      uint64
	base            hash
	anchored, final uint64
}

func (m baseMark) hash() hash {
	return sum([]byte("quillway/mark/v1"), u64(m.baseHeight), m.base[:], u64(m.anchored), u64(m.final))
}

type signed struct {
	header
	id, extras, terms hash
	set               *signerSet // of a switch, if it has one
	settings          *settings  // of a switch
	approval, cert    certificate
	cause             int // of its mandate, or -1
	settled           baseMark
	settledBy         *certificate // if the mark is new
}

func (r *reader) signed() (s signed) {
	s.header, s.id = r.header()
	start := r.b
	if s.cause = -1; r.flag() {
		r.take(52)
		for range r.u32() {
			r.hash()
			r.bytes()
		}
		s.cause = int(r.take(8 + 32 + 1)[40])
		r.certificate()
	}
	if r.flag() {
		terms := r.b
		r.u64()
		if r.flag() {
			s.set = r.signerSet()
		}
		s.settings = r.settings()
		s.terms = sum([]byte("quillway/switch/v1"), r.since(terms))
		s.approval = r.certificate()
	}
	if s.RuleVersion >= 4 {
		s.settled = baseMark{r.u64(), r.hash(), r.u64(), r.u64()}
		if r.flag() {
			c := r.certificate()
			s.settledBy = &c
		}
	}
	if slices.ContainsFunc(r.since(start), func(b byte) bool { return b != 0 }) {
		s.extras = sum([]byte("quillway/extras/v1"), r.since(start))
	}
	s.cert = r.certificate()
	return s
}

func verifyBLS(key *bls.G2, message, signature []byte, use string) bool {
	var sig, point bls.G1
	if sig.SetBytes(signature) != nil || sig.IsIdentity() || key.IsIdentity() {
		return false
	}
	point.Hash(message, []byte(use+"BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"))
	return bls.ProdPairFrac([]*bls.G1{&sig, &point}, []*bls.G2{bls.G2Generator(), key}, []int{1, -1}).IsIdentity()
}

const signVote, approveVote, markVote = 4, 5, 8

var verdicts sync.Map // of certificates, which many answers repeat

// certified says why a certificate is not that of 70% of the set's weight for a statement.
func (s *signerSet) certified(chain hash, kind byte, height uint64, id hash, c certificate) error {
	message := slices.Concat([]byte("quillway/statement/v1"), chain[:], []byte{kind}, make([]byte, 52), u64(height), id[:])
	verdict, _ := verdicts.LoadOrStore(sum(s.hash[:], message, c.signers, c.signature), sync.OnceValue(func() error {
		if len(c.signers) != (len(s.keys)+7)/8 {
			return errors.New("its bitmap has the wrong length")
		}
		var key bls.G2
		var weight uint64
		key.SetIdentity()
		for i := range s.keys {
			if c.signers[i/8]>>(i%8)&1 == 1 {
				key.Add(&key, &s.keys[i])
				weight += s.weights[i]
			}
		}
		if 10*weight < 7*s.total {
			return fmt.Errorf("it has weight %d of %d", weight, s.total)
		}
		if !verifyBLS(&key, message, c.signature, "BLS_SIG_") {
			return errors.New("its signature is false")
		}
		return nil
	}))
	return verdict.(func() error)()
}

func leaf(data []byte) hash { return sum([]byte{0}, data) }
func branch(l, r hash) hash { return sum([]byte{1}, l[:], r[:]) }
func leftSize(n int) int    { return 1 << (bits.Len(uint(n-1)) - 1) }
func merkleRoot(l []hash) hash {
	switch len(l) {
	case 0:
		return sum()
	case 1:
		return l[0]
	}
	k := leftSize(len(l))
	return branch(merkleRoot(l[:k]), merkleRoot(l[k:]))
}

// A history gives the root of a growing list, from the roots of its whole subtrees.
type history struct {
	n     int
	peaks []hash
}

func (h *history) add(next hash) {
	for n := h.n; n&1 == 1; n >>= 1 {
		next, h.peaks = branch(h.peaks[len(h.peaks)-1], next), h.peaks[:len(h.peaks)-1]
	}
	h.n, h.peaks = h.n+1, append(h.peaks, next)
}

func (h *history) root() hash {
	if h.n == 0 {
		return sum()
	}
	top := h.peaks[len(h.peaks)-1]
	for _, peak := range slices.Backward(h.peaks[:len(h.peaks)-1]) {
		top = branch(peak, top)
	}
	return top
}

// climb follows a path, which runs from the leaf upwards.
func climb(h hash, position, n int, path []hash) hash {
	must(position < n, "a position is outside its tree")
	if n == 1 {
		must(len(path) == 0, "a path is too long")
		return h
	}
	must(len(path) > 0, "a path is too short")
	k, top, rest := leftSize(n), path[len(path)-1], path[:len(path)-1]
	if position < k {
		return branch(climb(h, position, k, rest), top)
	}
	return branch(top, climb(h, position-k, n-k, rest))
}

type member struct {
	Name, Address string
	Key           hash
}

type genesis struct {
	Name          string
	TimeMS        uint64 `json:"time_ms"`
	BlockInterval uint64 `json:"block_interval_ms"`
	Settings      struct {
		RuleVersion        uint32 `json:"rule_version"`
		MaxBlockBytes      uint64 `json:"max_block_bytes"`
		MinFee             uint64 `json:"min_fee,string"`
		Reserve            uint64 `json:",string"`
		PromisedRate       uint32 `json:"promised_rate"`
		Standing, Gateways []member
		More               hexBytes
	}
	Base struct {
		Header      hexBytes
		Height      uint64
		EasiestBits uint32 `json:"easiest_bits"`
		Interval    uint64 `json:"interval_ms"`
	}
	Opening struct {
		Accounts int
		Supply   uint64 `json:",string"`
		Root     hash
		Dev      struct {
			Keyed   int
			Balance uint64 `json:",string"`
		}
	}
	Ranking   []member
	SignerSet struct {
		Signers []struct {
			member
			Possession hexBytes
			VoteKey    hexBytes `json:"vote_key"`
			Weight     uint64
		}
	} `json:"signer_set"`
}

func (g *genesis) open() (chain hash, _ *signerSet, _ *settings) {
	s := g.Settings
	rules := be.AppendUint32(slices.Concat(be.AppendUint32(nil, s.RuleVersion), u64(s.MaxBlockBytes), u64(s.MinFee), u64(s.Reserve)), s.PromisedRate)
	for _, list := range [][]member{s.Standing, s.Gateways} {
		rules = be.AppendUint32(rules, uint32(len(list)))
		for _, m := range list {
			rules = text(append(text(rules, m.Name), m.Key[:]...), m.Address)
		}
	}
	rules = text(rules, string(s.More))
	set := be.AppendUint32(u64(0), uint32(len(g.SignerSet.Signers)))
	for _, m := range g.SignerSet.Signers {
		set = text(slices.Concat(text(set, m.Name), m.Key[:], m.VoteKey, m.Possession, u64(m.Weight)), m.Address)
	}
	o := g.Opening
	b := slices.Concat(text([]byte("quillway/genesis/v1"), g.Name), u64(g.TimeMS), u64(g.BlockInterval), rules,
		g.Base.Header, u64(g.Base.Height), be.AppendUint32(nil, g.Base.EasiestBits), u64(g.Base.Interval),
		u64(uint64(o.Accounts)), u64(o.Supply), o.Root[:], []byte{1}, u64(uint64(o.Dev.Keyed)), u64(o.Dev.Balance))
	b = be.AppendUint32(b, uint32(len(g.Ranking)))
	for _, m := range g.Ranking {
		b = text(append(b, m.Key[:]...), m.Address)
	}
	return sum(b, set), (&reader{set}).signerSet(), (&reader{rules}).settings()
}

type account struct {
	key            hash
	balance, nonce uint64
}

// A state is the list of accounts, with its tree.
type state struct {
	accounts []account
	index    map[hash]int
	levels   [29][]hash
	dirty    map[int]bool // leaves
	window   refWindow
	salted   bool
}

func openState(g *genesis) *state {
	s := &state{index: map[hash]int{}, dirty: map[int]bool{}}
	_, _, rules := g.open()
	s.salted = rules.private
	for i := range g.Opening.Accounts {
		key := sum([]byte("quillway/idle/" + strconv.Itoa(i)))
		if i < g.Opening.Dev.Keyed {
			key = devAccount(i)
		}
		s.change(key).balance = g.Opening.Dev.Balance
	}
	return s
}

func (s *state) get(key hash) account {
	if i, ok := s.index[key]; ok {
		return s.accounts[i]
	}
	return account{}
}

func (s *state) change(key hash) *account {
	i, ok := s.index[key]
	if !ok {
		i = len(s.accounts)
		s.index[key], s.accounts = i, append(s.accounts, account{key: key})
	}
	s.dirty[i/8] = true
	return &s.accounts[i]
}

func (s *state) root() hash {
	dirty, n := s.dirty, (len(s.accounts)+7)/8
	s.dirty = map[int]bool{}
	for k := range s.levels {
		s.levels[k] = append(s.levels[k], make([]hash, n-len(s.levels[k]))...)
		above := map[int]bool{}
		for i := range dirty {
			above[i/2] = true
			if k == 0 {
				var data [384]byte
				b := data[:0]
				for _, a := range s.accounts[8*i : min(8*i+8, len(s.accounts))] {
					b = be.AppendUint64(be.AppendUint64(append(b, a.key[:]...), a.balance), a.nonce)
				}
				if s.levels[0][i] = sum(data[:]); s.salted {
					s.levels[0][i] = saltedLeaf(data, 8*i)
				}
				continue
			}
			var right hash
			if 2*i+1 < len(s.levels[k-1]) {
				right = s.levels[k-1][2*i+1]
			}
			s.levels[k][i] = sum(s.levels[k-1][2*i][:], right[:])
		}
		dirty, n = above, (n+1)/2
	}
	top := s.levels[28][0]
	if s.window.used != nil {
		window := s.window.hash()
		top = sum(s.levels[27][0][:], window[:])
	}
	return sum([]byte("quillway/state/v1"), u64(uint64(len(s.accounts))), top[:])
}

var networkAccount = hash(append([]byte("quillway/network-account"), make([]byte, 8)...))

// Bitcoin's encoding.

var le = binary.LittleEndian

func (r *reader) varint() int {
	switch n := r.take(1)[0]; n {
	case 0xfd:
		return int(le.Uint16(r.take(2)))
	case 0xfe:
		return int(le.Uint32(r.take(4)))
	default:
		return int(n)
	}
}

func varbytes(b []byte) []byte { return append(varint(len(b)), b...) }
func varint(n int) []byte {
	if n < 0xfd {
		return []byte{byte(n)}
	}
	return le.AppendUint16([]byte{0xfd}, uint16(n))
}

// operation reads one base transaction, and returns what it carries, if anything.
func (r *reader) operation() (op []byte) {
	r.take(4)
	witness := r.b[0] == 0
	if witness {
		r.take(2)
	}
	inputs := r.varint()
	for range inputs {
		r.take(36)
		r.take(r.varint() + 4)
	}
	for i := range r.varint() {
		r.take(8)
		if script := r.take(r.varint()); i == 0 && len(script) > 3 && script[0] == 0x6a {
			op = script[2+max(0, int(script[1])-0x4b):]
		}
	}
	if witness {
		for range inputs {
			for range r.varint() {
				r.take(r.varint())
			}
		}
	}
	r.take(4)
	return op
}

func parseAnchor(op []byte) (height uint64, id hash, c certificate, ok bool) {
	rest, ok := bytes.CutPrefix(op, []byte("QWa"))
	r := reader{rest}
	ok = ok && try(func() { height, id, c = r.u64(), r.hash(), r.certificate() }) == nil
	return
}
