//go:build amd64 && gc && !purego

package wide

import (
	"flag"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

var products = flag.Int("products", 10_000, "how many products of edge cases to compare with math/big")

// Products of such limbs have halves that are as large as can be, and sums that lie just between two doubles.
func TestProductsAreRightWhenLimbsAreNearPowersOfTwo(t *testing.T) {
	needVectors(t)
	least, most := limbBounds()
	draw := func() (e element) {
		for i := range len(e) * lanes {
			size := []int64{0, most, most / 19, 1 << 50, 1<<50 + rand.N[int64](1<<13), 1 << rand.N(52), 3 << rand.N(50), rand.N(most)}[rand.N(8)]
			if size += rand.N[int64](5) - 2; least < 0 && rand.N(2) == 0 {
				size = -size
			}
			e[i/lanes][i%lanes] = preparedLimb(min(max(size, least), most))
		}
		return e
	}
	for range *products / lanes {
		x, y := draw(), draw()
		overX, overY, squared := x, y, x
		mul(&overX, &overX, &y)
		mul(&overY, &x, &overY)
		square(&squared, 1, 1)
		for _, c := range []struct{ got, factor *element }{{&overX, &y}, {&overY, &y}, {&squared, &x}} {
			reduced := *c.got
			reduce(&reduced)
			for lane := range lanes {
				want, got := new(big.Int).Mul(x.number(t, lane), c.factor.number(t, lane)), c.got.number(t, lane)
				if want.Mod(want, fieldPrime).Cmp(reduced.plainNumber(lane)) != 0 || got.Mod(got, fieldPrime).Cmp(want) != 0 {
					t.Fatalf("%x times %x gave %x", x, *c.factor, *c.got)
				}
			}
		}
	}
}

// Nobody knows the secret of a point whose y is near 0 or p, so no signature takes one through the formulas to a yes.
// And a verdict hides any error of small order.
func TestPointsAtTheEdgesAddAndDoubleAsInAnotherLibrary(t *testing.T) {
	needVectors(t)
	w, negative := new(workspace), uint64(0b1001_0110)
	expect := func(want *edwards25519.Point, lane int) {
		x, y, z, xy := want.ExtendedCoordinates()
		for got, wanted := range map[*element][]byte{&w.total.x: x.Bytes(), &w.total.y: y.Bytes(), &w.total.t: xy.Bytes()} {
			cross := new(big.Int).Mul(got.number(t, lane), littleEndian(z.Bytes()))
			cross.Sub(cross, new(big.Int).Mul(littleEndian(wanted), w.total.z.number(t, lane)))
			require.Zero(t, cross.Mod(cross, fieldPrime).Sign(), "lane %d", lane)
		}
		spent := w.total.z
		require.Zero(t, spent.zeros())
	}
	points := map[[32]byte]*edwards25519.Point{}
	for _, encoding := range edgeEncodings {
		if p, err := new(edwards25519.Point).SetBytes(encoding[:]); err == nil {
			points[encoding] = p
		}
	}
	for first, p := range points {
		for second, q := range points {
			lane, addend := rand.N(lanes), new(affine)
			w.decode(append(slices.Repeat([][32]byte{first}, lanes), second))
			w.point(&w.total, 0)
			w.point(&w.addend, 1)
			w.add(&w.total, &w.addend)
			want := new(edwards25519.Point).Add(p, q)
			expect(want, lane)

			w.double(&w.total, 1)
			expect(want.Add(want, want), lane)

			w.affine(addend, 1)
			addAffine(&w.total, &addend.yPlusX[0][rand.N(lanes)], negative, &w.scratch)
			if negative>>lane&1 == 1 {
				expect(want.Subtract(want, q), lane)
			} else {
				expect(want.Add(want, q), lane)
			}
		}
	}
}
