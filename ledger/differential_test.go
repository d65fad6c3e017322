package ledger_test

import (
	"bytes"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	ed "filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// isSigned is the rule for a transfer's signature, written out once more on another library.
func isSigned(t ledger.Transfer) bool {
	key, signature := t.From(), t.Signature()
	isSmall := func(p *ed.Point) bool { return new(ed.Point).MultByCofactor(p).Equal(ed.NewIdentityPoint()) == 1 }
	a, errA := new(ed.Point).SetBytes(key[:])
	r, errR := new(ed.Point).SetBytes(signature[:32])
	s, errS := new(ed.Scalar).SetCanonicalBytes(signature[32:])
	if errA != nil || errR != nil || errS != nil || isSmall(a) {
		return false
	}
	p := new(ed.Point).VarTimeDoubleScalarBaseMult(challengeOf(t), new(ed.Point).Negate(a), s)
	return isSmall(p.Subtract(p, r))
}

func challengeOf(t ledger.Transfer) *ed.Scalar {
	key, signature := t.From(), t.Signature()
	digest := sha512.Sum512(t.AppendMessage(slices.Concat(signature[:32], key[:]), chainID))
	h, _ := new(ed.Scalar).SetUniformBytes(digest[:])
	return h
}

var (
	groupOrder, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	fieldPrime    = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	orderEight, _ = new(ed.Point).SetBytes([]byte(
		"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05"))
)

// plus writes n + small as ed25519 does, lowest byte first.
func plus(n *big.Int, small int64) []byte {
	b := new(big.Int).Add(n, big.NewInt(small)).FillBytes(make([]byte, 32))
	slices.Reverse(b)
	return b
}

func numberOf(b []byte) *big.Int {
	b = bytes.Clone(b)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

// A forger signs transfers in the ways that checkers disagree about.
type forger struct{ *rand.Rand }

func (f forger) bytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(f.Uint32())
	}
	return b
}

// scalar is often at an edge: near 0, near the order, or with digits that carry all the way.
func (f forger) scalar() *ed.Scalar {
	b := make([]byte, 64)
	switch f.IntN(8) {
	case 0:
		b[0] = byte(f.IntN(3))
	case 1:
		copy(b, plus(groupOrder, -1-f.Int64N(3)))
	case 2:
		copy(b, bytes.Repeat([]byte{[]byte{0x7f, 0x80, 0xff}[f.IntN(3)]}, 31))
	default:
		b = f.bytes(64)
	}
	s, _ := new(ed.Scalar).SetUniformBytes(b)
	return s
}

// encoding is that of s·B plus any torsion, written in any of the ways that decode to it.
func (f forger) encoding(s *ed.Scalar) []byte {
	p := new(ed.Point).ScalarBaseMult(s)
	for range f.IntN(2) * f.IntN(8) {
		p.Add(p, orderEight)
	}
	b := p.Bytes()
	sign := b[31] & 0x80
	b[31] &= 0x7f
	y := numberOf(b)
	if y.Cmp(big.NewInt(1)) == 0 || bytes.Equal(b, plus(fieldPrime, -1)) { // x is 0, which has either sign
		sign = byte(f.IntN(2)) << 7
	}
	if y.Cmp(big.NewInt(19)) < 0 && f.IntN(2) == 0 {
		b = plus(fieldPrime, y.Int64())
	}
	b[31] |= sign
	return b
}

// partsOf gives a transfer's key and the halves of its signature, to be written to.
func partsOf(t ledger.Transfer) (key, r, s []byte) {
	return t[1:][:32], t[len(t)-64:][:32], t[len(t)-32:]
}

func (f forger) sign(secret *ed.Scalar, public []byte) ledger.Transfer {
	payment := ledger.Payment{Amount: 1, Nonce: f.Uint64(), Memo: f.bytes(f.IntN(ledger.MaxMemoBytes + 1))}
	t, nonce := payment.Sign(chainID, ledger.DevKey(0)), f.scalar()
	key, r, s := partsOf(t)
	copy(key, public)
	copy(r, f.encoding(nonce))
	copy(s, new(ed.Scalar).MultiplyAdd(challengeOf(t), secret, nonce).Bytes())
	return t
}

// valid returns transfers that are all signed. Some keys sign once, and some many times.
func (f forger) valid(count int) (list []ledger.Transfer) {
	for len(list) < count {
		secret := f.scalar()
		key := f.encoding(secret)
		for range 1 + f.IntN(8)/7*f.IntN(60) {
			if next := f.sign(secret, key); isSigned(next) {
				list = append(list, next)
			}
		}
	}
	return list
}

const waysToSpoil = 8

func (f forger) spoil(t ledger.Transfer, way uint8) ledger.Transfer {
	t = bytes.Clone(t)
	key, r, s := partsOf(t)
	edge := plus(fieldPrime, f.Int64N(40)-21)
	edge[31] |= byte(f.IntN(2)) << 7
	switch way % waysToSpoil {
	case 0:
		multiple := new(big.Int).Mul(groupOrder, big.NewInt(1+f.Int64N(14)))
		copy(s, plus(multiple.Add(multiple, numberOf(s)), 0))
	case 1:
		copy(s, plus(groupOrder, f.Int64N(3)-1))
	case 2:
		copy(r, edge)
	case 3:
		copy(key, edge)
	case 4:
		copy(r, f.bytes(32))
	case 5: // the equation holds, but the key has small order
		return f.sign(ed.NewScalar(), f.encoding(ed.NewScalar()))
	case 6:
		r[31] ^= 0x80
	default:
		t[len(t)-64:][f.IntN(64)] ^= 1 << f.IntN(8)
	}
	return t
}

func shifted(t ledger.Transfer, by *ed.Scalar) ledger.Transfer {
	t = bytes.Clone(t)
	_, _, written := partsOf(t)
	s, _ := new(ed.Scalar).SetCanonicalBytes(written)
	copy(written, s.Add(s, by).Bytes())
	return t
}

// Nodes with different processors must agree on every block. A processor without AVX2 tests the library's paths only.
func FuzzEveryWayToCheckSignaturesAgreesWithTheRule(f *testing.F) {
	const largest = ledger.BatchSize + 76
	good := forger{rand.New(rand.NewPCG(0, 0))}.valid(2 * largest)
	for way := range uint8(waysToSpoil) {
		for _, size := range []uint16{1, 2, 9, 57} {
			f.Add(size, way, uint64(way))
		}
	}
	f.Add(uint16(largest), uint8(0), uint64(0))
	f.Fuzz(func(t *testing.T, length uint16, way uint8, seed uint64) {
		size, forge := min(max(int(length), 1), largest), forger{rand.New(rand.NewPCG(seed, uint64(length)))}
		honest := good[forge.IntN(largest):][:size]
		i, j, by := forge.IntN(size), size-1, forge.scalar()
		for name, edit := range map[string]func(batch []ledger.Transfer){
			"honest":            func([]ledger.Transfer) {},
			"one is spoiled":    replaceWith(i, forge.spoil(honest[i], way)),
			"the last is":       replaceWith(j, forge.spoil(honest[j], way)),
			"two errors cancel": func(b []ledger.Transfer) { b[i] = shifted(b[i], by); b[j] = shifted(b[j], new(ed.Scalar).Negate(by)) },
			"two copies cancel": func(b []ledger.Transfer) { b[i], b[j] = shifted(b[i], by), shifted(b[i], new(ed.Scalar).Negate(by)) },
		} {
			batch, want := slices.Clone(honest), slices.Repeat([]bool{true}, size)
			edit(batch)
			want[i], want[j] = isSigned(batch[i]), isSigned(batch[j])
			require.Equal(t, want[i], batch[i].Verify(chainID), name)
			eitherWay(t, func(t *testing.T) {
				require.Equal(t, want[i] && want[j], ledger.AllSignedParallel(chainID, batch), name)
				require.Equal(t, want, ledger.CheckSignatures(chainID, batch), name)
			})
		}
	})
}

func replaceWith(i int, t ledger.Transfer) func([]ledger.Transfer) {
	return func(batch []ledger.Transfer) { batch[i] = t }
}
