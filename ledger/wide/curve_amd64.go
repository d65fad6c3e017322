//go:build gc && !purego

package wide

import (
	"encoding/binary"
	"math/big"
)

type (
	// An element is eight numbers modulo p = 2^255 − 19, by limb and then lane. Plain limbs are integers below 2^51.
	// The arithmetic takes only limbs that are prepared: the generators give their forms and bounds.
	element [5][lanes]uint64
	// A point is eight points in extended coordinates.
	point struct {
		x, y, z, t element
		_          [4][lanes]uint64
	}
	// A cell is one lane of a point, stored by itself so that each lane can choose its own from a table.
	cell [24]uint64
	// An affine is eight points in the form that is cheapest to add or subtract.
	affine  struct{ yPlusX, yMinusX, t2d, minusT2d element }
	scratch [8]element
)

var (
	zero, one, curveD, twoD, sqrtMinusOne element

	identity     point
	identityCell cell
)

func prepareConstants() {
	zero, one = constant("0"), constant("1")
	curveD = constant("37095705934669439343138083508754565189542113879843219016388785533085940283555")
	twoD = constant("16295367250680780974490674513165176452449235426866156013048779062215315747161")
	sqrtMinusOne = constant("19681161376707505956807079304988542015446066515923890162744021073123829784752")
	identity = point{y: one, z: one}
	identityCell = cell{5: one[0][0], 10: one[0][0]}
}

const limbMask = 1<<51 - 1

func constant(decimal string) (e element) {
	n, _ := new(big.Int).SetString(decimal, 10)
	for limb := range e {
		for lane := range lanes {
			e[limb][lane] = new(big.Int).Rsh(n, uint(51*limb)).Uint64() & limbMask
		}
	}
	prepare(&e)
	return e
}

// set reads 255 bits as plain limbs, which may be p or more: ZIP-215 allows that.
func (e *element) set(lane int, b *[32]byte) {
	for limb := range e {
		at := min(51*limb/8, 24)
		e[limb][lane] = binary.LittleEndian.Uint64(b[at:]) >> (51*limb - 8*at) & limbMask
	}
}

func (e *element) copyLane(lane int, from *element, fromLane int) {
	for limb := range e {
		e[limb][lane] = from[limb][fromLane]
	}
}

// zeros returns a bit for each lane that is zero. It leaves e in plain limbs.
func (e *element) zeros() (bits uint8) {
	reduce(e)
	for lane := range lanes {
		if e[0][lane]|e[1][lane]|e[2][lane]|e[3][lane]|e[4][lane] == 0 {
			bits |= 1 << lane
		}
	}
	return bits
}

// maxDecoded is how many vectors of points are decoded together.
const maxDecoded = 4

// A calculator is the working space of curve arithmetic. It is made of whole vectors, so it stays aligned.
type calculator struct {
	scratch                     scratch
	x, y, u, v, uv, low, middle [maxDecoded]element
}

func (c *calculator) add(p, q *point)            { addPoints(p, q, &c.scratch) }
func (c *calculator) double(p *point, times int) { doublePoint(p, times, &c.scratch) }

// smallOrder returns a bit for each lane where 8·p is the identity. It overwrites p.
func (c *calculator) smallOrder(p *point) uint8 {
	c.double(p, 3)
	sub(&p.y, &p.y, &p.z)
	return p.x.zeros() & p.y.zeros() &^ p.z.zeros() // no point has z = 0, but wiped memory would
}

// decode leaves up to 32 points in c.x and c.y, and reports for each vector which lanes are on the curve.
// Lanes past the end repeat the last point.
func (c *calculator) decode(encodings [][32]byte) (onCurve [maxDecoded]uint8) {
	vectors := (len(encodings) + lanes - 1) / lanes
	encoding := func(vector, lane int) *[32]byte { return &encodings[min(vector*lanes+lane, len(encodings)-1)] }
	for i := range vectors { // x² = u/v, where u = y² − 1 and v = d·y² + 1, which is never zero
		y, u, v := &c.y[i], &c.u[i], &c.v[i]
		for lane := range lanes {
			y.set(lane, encoding(i, lane))
		}
		prepare(y)
		mul(u, y, y)
		mul(v, u, &curveD)
		sub(u, u, &one)
		add(v, v, &one)
		mul(&c.uv[i], u, v)
	}
	c.raise(vectors)
	for i := range vectors { // x = u·(uv)^((p−5)/8) is a root of u/v or of −u/v, if u/v has any
		x, right, opposite, other := &c.x[i], &c.scratch[0], &c.scratch[1], &c.scratch[2]
		mul(x, x, &c.u[i])
		mul(right, x, x)
		mul(right, right, &c.v[i])
		add(opposite, right, &c.u[i])
		sub(right, right, &c.u[i])
		isRight := right.zeros()
		onCurve[i] = isRight | opposite.zeros()
		mul(other, x, &sqrtMinusOne)
		for lane := range lanes {
			if isRight>>lane&1 == 0 {
				x.copyLane(lane, other, lane)
			}
		}
		plain := right
		*plain = *x
		reduce(plain)
		sub(other, &zero, x)
		for lane := range lanes {
			if byte(plain[0][lane]&1) != encoding(i, lane)[31]>>7 {
				x.copyLane(lane, other, lane)
			}
		}
	}
	return onCurve
}

// raise sets c.x to c.uv to the power of (p−5)/8 = 2^252 − 3. The comments give the exponent so far.
func (c *calculator) raise(vectors int) {
	base, x, low, middle := c.uv[:vectors], c.x[:vectors], c.low[:vectors], c.middle[:vectors]
	step := func(squarings int, factor []element) {
		square(&x[0], vectors, squarings)
		for i := range x {
			mul(&x[i], &x[i], &factor[i])
		}
	}
	twice := func(bits int, kept []element) { // from 2^bits − 1, which is kept, to 2^(2·bits) − 1
		copy(kept, x)
		step(bits, kept)
	}
	copy(x, base)
	twice(1, low)     // 2^2 − 1
	twice(2, low)     // 2^4 − 1
	step(1, base)     // 2^5 − 1
	twice(5, low)     // 2^10 − 1
	twice(10, middle) // 2^20 − 1
	twice(20, low)    // 2^40 − 1
	step(10, middle)  // 2^50 − 1
	twice(50, middle) // 2^100 − 1
	twice(100, low)   // 2^200 − 1
	step(50, middle)  // 2^250 − 1
	step(2, base)     // 2^252 − 3
}

// point gives a vector that decode has left.
func (c *calculator) point(p *point, vector int) {
	p.x, p.y, p.z = c.x[vector], c.y[vector], one
	mul(&p.t, &p.x, &p.y)
}

// affine gives a vector that decode has left.
func (c *calculator) affine(a *affine, vector int) {
	x, y := &c.x[vector], &c.y[vector]
	add(&a.yPlusX, y, x)
	sub(&a.yMinusX, y, x)
	mul(&a.t2d, x, y)
	mul(&a.t2d, &a.t2d, &twoD)
	sub(&a.minusT2d, &zero, &a.t2d)
}

func (p *point) negate() {
	sub(&p.x, &zero, &p.x)
	sub(&p.t, &zero, &p.t)
}
