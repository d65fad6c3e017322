//go:build ignore

// This is the field's arithmetic on doubles, for generate_avx2.go.
//
// AVX2 multiplies integers of only 32 bits, so a product of elements would take 100 multiplications. But a fused
// multiply-add rounds just once, so two of them give the upper and the lower half of a product of 51-bit limbs, exactly.
// A limb is therefore a double that holds a whole number of either sign, no larger than limbBound.
//
// Nothing may be rounded but where that is meant. So each number here carries a bound on its size, for any input, and
// the generator refuses to write an instruction whose result might not be exact.
package main

import (
	"fmt"
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	radix     = 1 << 51
	limbBound = radix/2 + 1<<13
)

// A number is four doubles, in a register or in memory.
type number struct {
	Op
	unit float64 // a power of two that divides each
	most float64 // the largest size that each can have
}

// spacing is the gap between doubles of a size. It allows for the rounding of the bounds themselves.
func spacing(size float64) float64 { return math.Ldexp(1, math.Ilogb(size*(1+1e-9))-52) }

func exact(place Op, unit, most float64) number {
	if spacing(most) > unit {
		panic(fmt.Sprintf("a multiple of %g that reaches %g would be rounded", unit, most))
	}
	return number{place, unit, most}
}

var constants = map[uint64]Mem{}

func integer(value uint64) Mem {
	if _, known := constants[value]; !known {
		constants[value] = table(fmt.Sprintf("all%x", value), value, value, value, value)
	}
	return constants[value]
}

func double(value float64) Mem { return integer(math.Float64bits(value)) }

func clone(x Op) reg.VecVirtual {
	z := YMM()
	VMOVUPD(x, z)
	return z
}

func limbOf(m Mem, i int) number { return number{limb(m, i), 1, limbBound} }

func (x number) loaded() number {
	if IsMem(x.Op) {
		x.Op = clone(x.Op)
	}
	return x
}

func (x number) plus(y number) number {
	if x.Op == nil {
		return y
	}
	return exact(of(VADDPD, y.Op, x.loaded().Op), min(x.unit, y.unit), x.most+y.most)
}

func (x number) minus(y number) number {
	return exact(of(VSUBPD, y.Op, x.loaded().Op), min(x.unit, y.unit), x.most+y.most)
}

// plusTimes adds y·whole·2^shift, and overwrites x if that is in a register.
func (x number) plusTimes(y number, whole float64, shift int) number {
	x = x.loaded()
	VFMADD231PD(double(math.Ldexp(whole, shift)), y.Op, x.Op)
	return exact(x.Op, min(x.unit, math.Ldexp(y.unit, shift)), x.most+math.Ldexp(whole*y.most, shift))
}

// nearest rounds to a multiple of the radix, by way of a size at which doubles are that far apart.
func nearest(x Op, most float64) number {
	const rounder = 3 << 102
	if most >= rounder/4 {
		panic("too large to round")
	}
	return number{of(VSUBPD, double(rounder), of(VADDPD, double(rounder), x)), radix, most + radix/2}
}

// A cut is a limb as a multiple of the radix, and the rest.
type cut struct{ over, rest number }

func split(x number) cut {
	over := nearest(x.Op, x.most)
	return cut{over, exact(of(VSUBPD, over.Op, x.Op), x.unit, radix/2)}
}

// fold splits low + 19·high, since 2^255 = 19. That sum is too large to be exact, so it only chooses what is over.
func fold(low, high number) cut {
	rough, most := clone(low.Op), low.most+19*high.most
	VFMADD231PD(double(19), high.Op, rough)
	over, left := nearest(rough, most), radix/2+spacing(most)
	VFMSUB132PD(double(19), over.Op, high.Op)
	high = exact(high.Op, high.unit, left+low.most) // it is the rest, less low
	return cut{over, exact(of(VADDPD, low.Op, high.Op), min(low.unit, high.unit), left)}
}

// carry stores an element, with what is over in each limb added to the next. It stores nothing until it has all five.
func carry(dst Mem, next func(i int) cut) {
	var z [5]number
	var over number
	for i := range z {
		c := next(i)
		if z[i] = c.rest; i > 0 {
			z[i] = z[i].plusTimes(over, 1, -51)
		}
		over = c.over
	}
	z[0] = z[0].plusTimes(over, 19, -51)
	for i, x := range z {
		if x.unit < 1 || x.most >= limbBound {
			panic(fmt.Sprintf("limb %d is a multiple of %g that reaches %g", i, x.unit, x.most))
		}
		VMOVUPD(x.Op, limb(dst, i))
	}
}

func limbByLimb(op func(x, y number) number) func(dst, x, y Mem) {
	return func(dst, x, y Mem) {
		carry(dst, func(i int) cut { return split(op(limbOf(x, i), limbOf(y, i))) })
	}
}

// A product has its first factor in a register.
type product [2]number

// addProducts adds their lower halves to low, and returns the sum of their upper halves, divided by the radix.
//
// The products are added to a bias so large that each sum is rounded to a multiple of the radix. The step from one sum to
// the next is then a product's upper half, and the product less that step is its lower half.
func addProducts(low number, products []product) (_, high number) {
	const bias = 25 << 99
	sum, reach := clone(double(bias)), 0.0
	for _, p := range products {
		size := p[0].most * p[1].most
		rounding := spacing(bias+reach+size) / 2
		if reach += size + rounding; spacing((bias-reach)*(1-1e-6)) < radix {
			panic("the sum might not be a multiple of the radix")
		}
		next := clone(sum)
		VFMADD231PD(p[1].Op, p[0].Op, next)
		step := exact(of(VSUBPD, next, sum), radix, size+rounding)
		VFMADD231PD(p[1].Op, p[0].Op, step.Op)
		sum, low = next, low.plus(exact(step.Op, p[0].unit*p[1].unit, rounding))
	}
	VFMSUB132PD(double(1.0/radix), clone(double(bias/radix)), sum)
	return low, exact(sum, 1, reach/radix)
}

// multiply takes the products that are worth radix^k, for each k up to 8. It works on columns k and k + 5 side by side.
// The middle column comes first, for column 5's sake, and in two parts, since it is too long for one bias.
func multiply(dst Mem, column func(k int) []product) {
	products := column(4)
	middle, first := addProducts(number{}, products[:2])
	middle, second := addProducts(middle, products[2:])
	var toLow number
	toHigh := first.plus(second)
	if middle.most > 2*radix { // too much for fold
		c := split(middle)
		middle, toHigh = c.rest, toHigh.plusTimes(c.over, 1, -51)
	}
	carry(dst, func(k int) cut {
		if k == 4 {
			return fold(middle.plus(toLow), toHigh)
		}
		var low, high number
		low, toLow = addProducts(toLow, column(k))
		high, toHigh = addProducts(toHigh, column(k+5))
		return fold(low, high)
	})
}

func mul(dst, x, y Mem) {
	var a [5]number
	for i := range a {
		a[i] = limbOf(x, i).loaded()
	}
	multiply(dst, func(k int) (products []product) {
		for i := max(k-4, 0); i <= min(k, 4); i++ {
			products = append(products, product{a[i], limbOf(y, k-i)})
		}
		return products
	})
}

// square doubles the products of two different limbs, which mul would compute twice.
func square(x Mem) {
	var twice [4]number
	for i := range twice {
		a := limbOf(x, i).loaded()
		twice[i] = a.plus(a)
	}
	multiply(x, func(k int) (products []product) {
		for i := max(k-4, 0); 2*i < k; i++ {
			products = append(products, product{twice[i], limbOf(x, k-i)})
		}
		if k%2 == 0 {
			a := limbOf(x, k/2).loaded()
			products = append(products, product{a, a})
		}
		return products
	})
}

// Between 2^52 and 2^53, the lowest bits of a double are an integer's.
const integral = 1 << 52

// prepare makes doubles of limbs that are integers below 2^52.
func prepare(x Mem) {
	carry(x, func(i int) cut {
		return split(exact(of(VSUBPD, double(integral), of(VORPD, double(integral), clone(limb(x, i)))), 1, integral))
	})
}

// reduce gives the one form below p, in integers. With p added, every limb is positive and the element is below 2p. So
// p comes off once if x + 19 reaches 2^255.
func reduce(x Mem) {
	var z [5]reg.VecVirtual
	over := clone(integer(19))
	for i, ofP := range []float64{radix - 19, radix - 1, radix - 1, radix - 1, radix - 1} {
		z[i] = of(VXORPD, double(integral), of(VADDPD, double(integral+ofP), clone(limb(x, i))))
		over = of(VPSRLQ, U8(51), of(VPADDQ, z[i], over))
	}
	over = of(VPMULUDQ, integer(19), over)
	for i := range z {
		sum := of(VPADDQ, z[i], over)
		if VMOVUPD(of(VANDPD, integer(radix-1), sum), limb(x, i)); i < 4 {
			over = of(VPSRLQ, U8(51), sum)
		}
	}
}
