//go:build amd64 && gc && !purego

package wide

import (
	"compress/gzip"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
)

var fuzzed = flag.Int("signatures", 20_000, "how many fuzzed signatures to compare with the library")

func needVectors(tb testing.TB) {
	if !Available() {
		tb.Skip("this processor has no AVX2")
	}
}

type sample struct {
	key       [32]byte
	message   []byte
	signature [64]byte
}

func (s sample) String() string  { return fmt.Sprintf("%x %x %x", s.key, s.message, s.signature) }
func (s sample) wide() Signature { return NewSignature(s.key, s.message, s.signature) }

// valid is ledger.Key.Verify, which this package cannot import.
func (s sample) valid() bool {
	rule := voi.VerifyOptions{AllowSmallOrderR: true, AllowNonCanonicalA: true, AllowNonCanonicalR: true}
	return voi.VerifyWithOptions(s.key[:], s.message, s.signature[:], &voi.Options{Verify: &rule})
}

// A forger makes signatures that are right, or wrong in the ways that checkers disagree about.
type forger struct{ *rand.Rand }

func newForger(seed uint64) forger { return forger{rand.New(rand.NewPCG(seed, 0))} }

func (f forger) bytes(n int) []byte {
	var b []byte
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, f.Uint64())
	}
	return b[:n]
}

// A secret has the public point scalar·B, plus a point of small order.
type secret struct {
	scalar *scalar.Scalar
	public [32]byte
}

func (f forger) secret(odd bool) secret {
	s, _ := scalar.NewFromBytesModOrderWide(f.bytes(64))
	if odd && f.IntN(4) == 0 {
		return secret{scalar.New(), smallOrderEncodings[f.IntN(len(smallOrderEncodings))]}
	}
	var p curve.EdwardsPoint
	p.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
	if odd {
		p.Add(&p, curve.EIGHT_TORSION[f.IntN(8)])
	}
	return secret{s, *curve.NewCompressedEdwardsY().SetEdwardsPoint(&p)}
}

// edgeEncodings has every y within 19 of 0, p or 2^255, and those of small order, with both signs.
var edgeEncodings, smallOrderEncodings = func() (edge, small [][32]byte) {
	for i := range 38 {
		high := [32]byte(slices.Repeat([]byte{0xff}, 32))
		high[0] -= byte(i)
		edge = append(edge, [32]byte{byte(i)}, high)
	}
	for _, p := range curve.EIGHT_TORSION {
		edge = append(edge, *curve.NewCompressedEdwardsY().SetEdwardsPoint(p))
	}
	for _, e := range edge {
		e[31] ^= 0x80
		edge = append(edge, e)
	}
	for _, e := range edge {
		p, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&e))
		if err == nil && p.IsSmallOrder() {
			small = append(small, e)
		}
	}
	return edge, small
}()

func (f forger) sign(key, nonce secret) sample {
	s := sample{key: key.public, message: f.bytes(f.IntN(300))}
	digest := sha512.Sum512(slices.Concat(nonce.public[:], key.public[:], s.message))
	h, _ := scalar.NewFromBytesModOrderWide(digest[:])
	copy(s.signature[:], nonce.public[:])
	_ = h.Add(h.Mul(h, key.scalar), nonce.scalar).ToBytes(s.signature[32:])
	return s
}

func (f forger) honest(signatures, keys int) (list []Signature) {
	secrets := make([]secret, keys)
	for i := range secrets {
		secrets[i] = f.secret(false)
	}
	for i := range signatures {
		list = append(list, f.sign(secrets[i%keys], f.secret(false)).wide())
	}
	return list
}

// next signs with the key, and then spoils one signature in five.
func (f forger) next(key secret) sample {
	s := f.sign(key, f.secret(f.IntN(3) == 0))
	flip := func(b []byte) { b[f.IntN(len(b))] ^= 1 << f.IntN(8) }
	switch f.IntN(50) {
	case 0:
		flip(s.key[:])
	case 1, 2:
		flip(s.signature[:])
	case 3:
		s.message = append(s.message, 0)
	case 4:
		s.key[31] ^= 0x80
	case 5:
		s.signature[31] ^= 0x80
	case 6:
		s.key = edgeEncodings[f.IntN(len(edgeEncodings))]
	case 7:
		copy(s.signature[:], edgeEncodings[f.IntN(len(edgeEncodings))][:])
	case 8:
		addOrder(&s)
	case 9: // right, if an R that is off the curve were taken for zero
		s = f.sign(key, secret{scalar.New(), [32]byte(f.bytes(32))})
	}
	return s
}

// addOrder adds the group's order to the signature's scalar, which leaves its equation as it was.
func addOrder(s *sample) {
	var order [32]byte
	_ = scalar.BASEPOINT_ORDER.ToBytes(order[:])
	carry := 0
	for i, b := range order {
		carry += int(s.signature[32+i]) + int(b)
		s.signature[32+i], carry = byte(carry), carry>>8
	}
}

func sumHolds(signatures []Signature) bool {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	return w.sumHolds(signatures)
}

// compare holds every signature's lane to the library. The valid ones must then pass as one sum, and
// that sum must fail with an invalid one put in anywhere.
func (f forger) compare(samples []sample, spoiledSums int) (valid int, err error) {
	var all, good []Signature
	var bad []sample
	for _, s := range samples {
		all = append(all, s.wide())
	}
	for i, verdict := range Each(all) {
		if verdict != samples[i].valid() {
			return 0, fmt.Errorf("a lane says %v to %v, and the library does not", verdict, samples[i])
		}
		if verdict {
			good = append(good, all[i])
		} else {
			bad = append(bad, samples[i])
		}
	}
	if !sumHolds(good) || !All(good) {
		return 0, fmt.Errorf("the valid ones fail as a sum: %v", samples)
	}
	for _, s := range bad[:min(len(bad), spoiledSums)] {
		if sumHolds(slices.Insert(slices.Clone(good), f.IntN(len(good)+1), s.wide())) {
			return 0, fmt.Errorf("a sum passes with %v in it", s)
		}
	}
	return len(good), nil
}

// For a long run: go test ./ledger/wide -run Fuzzed -v -timeout 0 -signatures 100000000
func TestFuzzedSignaturesGetTheLibrarysVerdict(t *testing.T) {
	needVectors(t)
	var checked, valid, batches atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			f := newForger(rand.Uint64())
			for checked.Load() < int64(*fuzzed) && !t.Failed() {
				samples := make([]sample, 1+f.IntN(2<<f.IntN(11)))
				keys := make([]secret, 1+f.IntN(len(samples))>>f.IntN(6))
				for i := range keys {
					keys[i] = f.secret(f.IntN(4) == 0)
				}
				for i := range samples {
					samples[i] = f.next(keys[f.IntN(len(keys))])
				}
				good, err := f.compare(samples, 2)
				if err != nil {
					t.Error(err)
				}
				checked.Add(int64(len(samples)))
				valid.Add(int64(good))
				batches.Add(1)
			}
		})
	}
	workers.Wait()
	t.Logf("%d signatures in %d batches, of which %d were valid", checked.Load(), batches.Load(), valid.Load())
	require.InDelta(t, 0.75, float64(valid.Load())/float64(checked.Load()), 0.2, "both verdicts must be common")
}

func FuzzAnySignatureGetsTheLibrarysVerdict(f *testing.F) {
	needVectors(f)
	maker := newForger(1)
	for range 20 {
		s := maker.next(maker.secret(true))
		f.Add(slices.Concat(s.key[:], s.signature[:], s.message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) >= 96 {
			_, err := maker.compare([]sample{{[32]byte(data), data[96:], [64]byte(data[32:])}}, 1)
			require.NoError(t, err)
		}
	})
}

// The library ships the published vectors for its own tests.
func readVectors(t *testing.T, name string, into any) {
	folder, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/oasisprotocol/curve25519-voi").Output()
	require.NoError(t, err)
	file, err := os.Open(filepath.Join(strings.TrimSpace(string(folder)), "primitives/ed25519/testdata", name+".json.gz"))
	require.NoError(t, err)
	defer file.Close()
	text, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(text).Decode(into))
}

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

func TestPublishedVectorsGetTheLibrarysVerdict(t *testing.T) {
	needVectors(t)
	sets := map[string][]sample{}
	include := func(set string, key, message, signature []byte) {
		if len(signature) == 64 { // no other length fits in a transfer
			sets[set] = append(sets[set], sample{[32]byte(key), message, [64]byte(signature)})
		}
	}
	var zip215 [][2]hexBytes
	readVectors(t, "zip215", &zip215)
	for _, v := range zip215 {
		include("ZIP-215", v[0], []byte("Zcash"), v[1])
	}
	var speccheck []struct {
		Key                hexBytes `json:"pub_key"`
		Message, Signature hexBytes
	}
	readVectors(t, "speccheck_cases", &speccheck)
	for _, v := range speccheck {
		include("speccheck", v.Key, v.Message, v.Signature)
	}
	var wycheproof struct {
		TestGroups []struct {
			Key   struct{ PK hexBytes }
			Tests []struct{ Msg, Sig hexBytes }
		}
	}
	readVectors(t, "eddsa_test", &wycheproof)
	for _, group := range wycheproof.TestGroups {
		for _, v := range group.Tests {
			include("Wycheproof", group.Key.PK, v.Msg, v.Sig)
		}
	}
	var cctv []struct {
		A, R, S hexBytes
		M       string
	}
	readVectors(t, "ed25519vectors", &cctv)
	for _, v := range cctv {
		include("ed25519vectors", v.A, []byte(v.M), slices.Concat(v.R, v.S))
	}
	require.Len(t, sets, 4)
	for name, samples := range sets {
		valid, err := newForger(1).compare(samples, len(samples))
		require.NoError(t, err, name)
		t.Logf("%s: %d vectors, %d valid", name, len(samples), valid)
	}
}

// ZIP-215's own vectors all have keys of small order, and so are refused before any arithmetic.
func TestEveryEncodingOfSmallOrderIsAValidRAndAnInvalidKey(t *testing.T) {
	needVectors(t)
	f := newForger(2)
	for _, encoding := range smallOrderEncodings {
		small := secret{scalar.New(), encoding}
		valid, err := f.compare([]sample{f.sign(f.secret(false), small), f.sign(small, f.secret(false))}, 1)
		require.NoError(t, err)
		require.Equal(t, 1, valid)
	}
}

func TestForgeriesCannotCancelEachOtherInASum(t *testing.T) {
	needVectors(t)
	signatures := newForger(3).honest(100, 1)
	for i, shift := range []*scalar.Scalar{scalar.One(), scalar.New().Neg(scalar.One())} {
		s, err := scalar.NewFromCanonicalBytes(signatures[i].s[:])
		require.NoError(t, err)
		require.NoError(t, s.Add(s, shift).ToBytes(signatures[i].s[:]))
	}
	for range 1000 { // factors of one byte would let about four through
		require.False(t, All(signatures))
	}
}

func TestASumMissesNoPlace(t *testing.T) {
	needVectors(t)
	signatures := newForger(4).honest(100, 70)
	for i := range signatures {
		signatures[i].digest[0]++
		require.False(t, All(signatures), i)
		signatures[i].digest[0]--
		require.True(t, All(signatures[:i+1]))
	}
}

// No signature can show this, since an equation with a point off the curve fails anyway.
func TestPointsDecodeAsTheLibraryDecodesThem(t *testing.T) {
	needVectors(t)
	f, w, encodings := newForger(7), new(workspace), slices.Clone(edgeEncodings)
	for range 1000 {
		encodings = append(encodings, [32]byte(f.bytes(32)))
	}
	for _, encoding := range encodings {
		_, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
		w.encodings = slices.Insert(slices.Repeat([][32]byte{basePoint}, 40), f.IntN(41), encoding)
		require.Equal(t, err == nil, w.decodeTerms(), "%x", encoding)
	}
}

var fieldPrime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// limbBounds gives the least and the most that a prepared limb may be.
func limbBounds() (least, most int64) {
	if withIFMA {
		return 0, 1<<51 + 1<<16 - 1
	}
	return -(1<<50 + 1<<13), 1<<50 + 1<<13
}

func preparedLimb(value int64) uint64 {
	if withIFMA {
		return uint64(value)
	}
	return math.Float64bits(float64(value))
}

// number reads a prepared element, whose limbs must be whole and within their bounds.
func (e *element) number(t *testing.T, lane int) *big.Int {
	var plain element
	for limb := range e {
		value := float64(e[limb][lane])
		if !withIFMA {
			value = math.Float64frombits(e[limb][lane])
		}
		if least, most := limbBounds(); value != math.Trunc(value) || value < float64(least) || value > float64(most) {
			t.Fatalf("limb %d is %f", limb, value)
		}
		plain[limb][lane] = uint64(int64(value))
	}
	return plain.plainNumber(lane)
}

func (e *element) plainNumber(lane int) *big.Int {
	n := new(big.Int)
	for _, limb := range slices.Backward(e[:]) {
		n.Add(n.Lsh(n, 51), big.NewInt(int64(limb[lane])))
	}
	return n
}

// Random signatures would never bring a limb to its bound.
func TestFieldArithmeticIsRightAtItsLimits(t *testing.T) {
	needVectors(t)
	f := newForger(5)
	least, most := limbBounds()
	edges := []int64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, most}
	if !withIFMA {
		edges = []int64{least, -1 << 50, -1, 0, 19, 1<<50 + 1, most}
	}
	var numbers [][5]uint64 // every choice of an edge for each limb
	for choice := range 7 * 7 * 7 * 7 * 7 {
		var n [5]uint64
		for limb := range n {
			n[limb], choice = preparedLimb(edges[choice%7]), choice/7
		}
		numbers = append(numbers, n)
	}
	for _, n := range numbers {
		var x, y, z element
		others := [lanes][5]uint64{n, numbers[0], numbers[len(numbers)-1]}
		for lane := range lanes {
			if lane > 2 {
				others[lane] = numbers[f.IntN(len(numbers))]
			}
			for limb := range x {
				x[limb][lane], y[limb][lane] = n[limb], others[lane][limb]
				if lane == lanes-1 {
					y[limb][lane] = preparedLimb(least + f.Int64N(most-least))
				}
			}
		}
		expect := func(name string, op func(z, x, y *big.Int) *big.Int, x, y *element) {
			for lane := range lanes {
				want := op(new(big.Int), x.number(t, lane), y.number(t, lane))
				if want.Mod(want.Sub(want, z.number(t, lane)), fieldPrime).Sign() != 0 {
					t.Fatalf("%s of %x and %x gave %x", name, *x, *y, z)
				}
			}
		}
		mul(&z, &x, &y)
		expect("mul", (*big.Int).Mul, &x, &y)
		add(&z, &x, &y)
		expect("add", (*big.Int).Add, &x, &y)
		sub(&z, &x, &y)
		expect("sub", (*big.Int).Sub, &x, &y)
		sub(&z, &y, &x)
		expect("sub", (*big.Int).Sub, &y, &x)
		z = y
		square(&z, 1, 1)
		expect("square", (*big.Int).Mul, &y, &y)
		z = y
		reduce(&z)
		for lane := range lanes {
			require.Zero(t, new(big.Int).Mod(y.number(t, lane), fieldPrime).Cmp(z.plainNumber(lane)))
			require.Zero(t, (z[0][lane]|z[1][lane]|z[2][lane]|z[3][lane]|z[4][lane])&^limbMask)
		}
		prepare(&z)
		expect("prepare", (*big.Int).Add, &y, &zero)
	}
}

func BenchmarkChecks(b *testing.B) {
	needVectors(b)
	for _, size := range [][2]int{{1, 1}, {8, 8}, {16, 16}, {24, 24}, {64, 64}, {250, 250}, {250, 1}, {1024, 1024}, {1024, 400}, {1024, 16}, {2048, 2048}, {2048, 32}} {
		signatures := newForger(6).honest(size[0], size[1])
		for name, check := range map[string]func(){"lanes": func() { Each(signatures) }, "sum": func() { sumHolds(signatures) }} {
			b.Run(fmt.Sprintf("%s/signatures=%d/keys=%d", name, size[0], size[1]), func(b *testing.B) {
				for b.Loop() {
					check()
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*size[0]), "µs/signature")
			})
		}
	}
}
