//go:build amd64 && gc && !purego

package wide

import (
	"crypto/sha512"
	"flag"
	"fmt"
	"math/big"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"
)

// TestMain runs every test again with AVX2, if it has run them with IFMA. To fuzz or time AVX2: GODEBUG=cpu.avx512ifma=off
func TestMain(m *testing.M) {
	if m.Run() == 0 && withIFMA && flag.Lookup("test.bench").Value.String()+flag.Lookup("test.fuzz").Value.String() == "" {
		chooseForm(false)
		if m.Run() != 0 {
			fmt.Println("these failures are with AVX2")
		}
	}
}

// A machine that has AVX-512 would run it without a murmur.
func TestTheCodeForAVX2HasNothingOfAVX512(t *testing.T) {
	code, err := os.ReadFile("field_amd64.s")
	require.NoError(t, err)
	require.Empty(t, regexp.MustCompile(`\b([XY](1[6-9]|[23]\d)|[ZK]\d+)\b|VPBROADCASTQ +([A-D]X|[SD]I|R\d+),`).FindString(string(code)))
}

func littleEndian(b []byte) *big.Int {
	b = slices.Clone(b)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

func TestAProcessorThatLacksAnyOfTheInstructionsIsNotUsed(t *testing.T) {
	actual := cpu.X86
	defer func() { cpu.X86 = actual }()
	for has := range 8 {
		cpu.X86.HasAVX512IFMA, cpu.X86.HasAVX512DQ, cpu.X86.HasAVX512BW = has&1 != 0, has&2 != 0, has&4 != 0
		require.Equal(t, has == 7, hasIFMA(), has)
		cpu.X86.HasAVX2, cpu.X86.HasFMA = has&1 != 0, has&2 != 0
		require.Equal(t, has&3 == 3, Available(), has)
	}
}

func TestTheChallengeCoversRTheKeyAndTheWholeMessage(t *testing.T) {
	f := newForger(8)
	for _, length := range []int{0, 100, 1000} {
		key, message, signature := f.bytes(32), f.bytes(length), f.bytes(64)
		want := sha512.Sum512(slices.Concat(signature[:32], key, message))
		require.Equal(t, want, NewSignature([32]byte(key), message, [64]byte(signature)).digest)
	}
}

func TestTheListOfKeysOfSmallOrderIsExact(t *testing.T) {
	for _, encoding := range edgeEncodings {
		require.Equal(t, slices.Contains(smallOrderEncodings, encoding), hasSmallOrder(encoding), "%x", encoding)
	}
}

func TestDigitsAndLimbsAddUpToTheirNumber(t *testing.T) {
	for _, b := range [][]byte{newForger(9).bytes(32), slices.Repeat([]byte{0x7f}, 32), slices.Repeat([]byte{0x80}, 32), slices.Repeat([]byte{0xff}, 32)} {
		var e element
		e.set(3, (*[32]byte)(b))
		b[31] &= 0x7f
		require.Zero(t, littleEndian(b).Cmp(e.plainNumber(3)), "%x", b)

		b[31] &= 0x1f
		digits, sum := signedDigits(b), new(big.Int)
		for _, digit := range slices.Backward(digits[:]) {
			sum.Add(sum.Lsh(sum, 8), big.NewInt(int64(digit)))
		}
		require.Zero(t, littleEndian(b).Cmp(sum), "%x", b)
	}
}

func TestEachFlawIsFoundInAnyLaneAndAnywhereInASum(t *testing.T) {
	needVectors(t)
	f := newForger(10)
	key, offCurve := f.secret(false), [32]byte{2}
	withTorsion := func(s secret) secret {
		p, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&s.public))
		require.NoError(t, err)
		return secret{s.scalar, *curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[1]))}
	}
	edited := func(edit func(*sample)) sample {
		s := f.sign(key, f.secret(false))
		edit(&s)
		return s
	}
	honest := f.honest(3*LeastSummed+lanes, 20)
	for name, test := range map[string]struct {
		sample
		valid bool
	}{
		"R has torsion":           {f.sign(key, withTorsion(f.secret(false))), true},
		"the key has torsion":     {f.sign(withTorsion(key), f.secret(false)), true},
		"the key has small order": {sample: f.sign(secret{scalar.New(), [32]byte{1}}, f.secret(false))},
		"the key is not a point":  {sample: f.sign(secret{scalar.New(), offCurve}, f.secret(false))},
		"R is not a point":        {sample: f.sign(key, secret{scalar.New(), offCurve})},
		"R has the other sign":    {sample: edited(func(s *sample) { s.signature[31] ^= 0x80 })},
		"another message":         {sample: edited(func(s *sample) { s.message = append(s.message, 0) })},
		"s is not reduced":        {sample: edited(addOrder)},
	} {
		require.Equal(t, test.valid, test.sample.valid(), name)
		for _, size := range []int{lanes + 1, len(honest)} {
			for place := range size {
				list, want := slices.Clone(honest[:size]), slices.Repeat([]bool{true}, size)
				list[place], want[place] = test.wide(), test.valid
				require.Equal(t, want, Each(list), "%s at %d of %d", name, place, size)
				require.Equal(t, test.valid, All(list), "%s at %d of %d", name, place, size)
			}
		}
	}
}

// A sum must refuse these before its equation, which would most likely fail as well and so hide a missing check.
func TestASumStopsAtATermThatIsMalformed(t *testing.T) {
	needVectors(t)
	signatures, w := newForger(11).honest(2, 2), workspaces.New().(*workspace)
	unreduced := slices.Clone(signatures)
	unreduced[1].s[31] = 0xff
	require.False(t, w.sumHolds(unreduced))
	require.Empty(t, w.digits)

	signatures[1].r = [32]byte{2}
	require.False(t, w.sumHolds(signatures))
	require.Zero(t, w.total)
}

// Factors that a forger could foresee, or that two signatures share, would let errors cancel.
func TestEverySumDrawsFreshFactors(t *testing.T) {
	needVectors(t)
	signatures, w, drawn := newForger(12).honest(3*LeastSummed, 1), workspaces.New().(*workspace), map[[8]int8]bool{}
	for range 2 {
		require.True(t, w.sumHolds(signatures))
		for _, factor := range w.digits[len(w.scalars):] {
			drawn[[8]int8(factor[:])], drawn[[8]int8(factor[8:])] = true, true
		}
	}
	require.Len(t, drawn, 2*2*len(signatures))
}

func TestAResultPassesOnlyIfItIsTheIdentity(t *testing.T) {
	needVectors(t)
	w := new(workspace)
	require.Zero(t, w.smallOrder(&w.total), "wiped memory")
	w.total = identity
	require.EqualValues(t, 0xff, w.smallOrder(&w.total))
	for limb := range len(zero) {
		var e element
		e[limb][2] = 1
		prepare(&e)
		require.EqualValues(t, 0xff&^(1<<2), e.zeros(), limb)
	}
}
