//go:build amd64 && gc && !purego

package wide

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func lowestFirst(number []byte) *big.Int {
	number = slices.Clone(number)
	slices.Reverse(number)
	return new(big.Int).SetBytes(number)
}

// edgyBytes has runs of the bytes at which carries and signs turn.
func edgyBytes(random *rand.Rand, count int) []byte {
	var b []byte
	for len(b) < count {
		b = append(b, bytes.Repeat([]byte{[]byte{0, 0xff, 0x80, 0x7f, byte(random.Uint32())}[random.IntN(5)]}, 1+random.IntN(1<<random.IntN(7)))...)
	}
	return b[:count]
}

var groupOrder, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)

func TestATallyIsTheSumOfItsProducts(t *testing.T) {
	random, bias := rand.New(rand.NewPCG(1, 2)), lowestFirst(bytes.Repeat([]byte{128}, factorBytes))
	for range 5000 {
		var sum tally
		want := new(big.Int)
		for range random.IntN(8) {
			digits, number := edgyBytes(random, factorBytes), edgyBytes(random, 32<<random.IntN(2))
			z := new(big.Int).Sub(lowestFirst(digits), bias)
			want.Add(want, z.Mul(z, lowestFirst(number)))
			sum.add(newFactor(digits), number)
		}
		require.Zero(t, want.Mod(want, groupOrder).Cmp(lowestFirst(sum.reduce(new(edwards25519.Scalar)).Bytes())))
	}
}

func TestOnlyNumbersBelowTheOrderAreReduced(t *testing.T) {
	for shift := range uint(252) {
		for _, step := range []int64{-1, 0, 1} {
			var number [32]byte
			new(big.Int).Add(groupOrder, new(big.Int).Lsh(big.NewInt(step), shift)).FillBytes(number[:])
			slices.Reverse(number[:])
			require.Equal(t, step < 0, isReduced(&number))
		}
	}
}
