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

// AVX2 cuts each limb at bit 26, so it has carries that the edges of whole limbs do not reach.
func TestProductsAreRightAtTheEdgesOfHalfLimbs(t *testing.T) {
	needVectors(t)
	edge := func(bits int) uint64 {
		most := uint64(1)<<bits - 1
		return []uint64{0, 1, most, most, most - 1, most - 18, most - 19, most / 19, most/19 + 1, 1 << rand.N(bits), rand.N(most)}[rand.N(11)]
	}
	draw := func() (e element) {
		for i := range len(e) * lanes {
			if e[i/lanes][i%lanes] = edge(25)<<26 | edge(26); rand.N(4) == 0 {
				e[i/lanes][i%lanes] = 1<<51 | edge(16)
			}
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
				want := new(big.Int).Mul(x.number(lane), c.factor.number(lane))
				if want.Mod(want, fieldPrime).Cmp(reduced.number(lane)) != 0 || slices.Max(c.got[lane%len(x)][:]) >= limbBound {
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
			cross := new(big.Int).Mul(got.number(lane), littleEndian(z.Bytes()))
			cross.Sub(cross, new(big.Int).Mul(littleEndian(wanted), w.total.z.number(lane)))
			require.Zero(t, cross.Mod(cross, fieldPrime).Sign(), "lane %d", lane)
		}
		require.Zero(t, w.total.z.zeros())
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
