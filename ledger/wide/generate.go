//go:build ignore

// This writes curve_amd64.s with avo, which generate.mod names so that nothing else depends on it.
//
// A field element is five limbs of 51 bits, and a register holds the same limb of eight elements. IFMA
// reads only the low 52 bits of a factor, so every routine takes and returns limbs below 2^51 + 2^16.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	vectorBytes  = 64
	elementBytes = 5 * vectorBytes
	pointVectors = 24 // four elements, padded to three 8-by-8 blocks
)

// limbs is an element in registers.
type limbs [5]reg.VecVirtual

// Each routine loads these once. twoP is the lowest limb of 2p, and then each of the others.
var (
	mask51, nineteen reg.VecVirtual
	twoP             [2]reg.VecVirtual
)

func main() {
	ConstraintExpr("amd64,gc,!purego")
	for _, op := range []struct {
		name string
		emit func(x, y limbs) limbs
	}{{"mul", mul}, {"add", add}, {"sub", sub}} {
		begin(op.name, "dst, x, y *byte")
		store(pointer("dst"), op.emit(load(pointer("x")), load(pointer("y"))))
		end()
	}

	begin("reduce", "x *byte")
	x := pointer("x")
	store(x, reduce(load(x)))
	end()

	begin("square", "x *byte, count, times int")
	repeat("times", func() {
		x := pointer("x")
		repeat("count", func() {
			store(x, square(load(x)))
			ADDQ(U32(elementBytes), x.Base)
		})
	})
	end()

	begin("gather", "dst, cells *byte")
	transposePoint(pointer("dst"), pointer("cells"), false)
	end()

	begin("scatter", "src, cells *byte")
	transposePoint(pointer("src"), pointer("cells"), true)
	end()

	addPoints()
	addAffine()
	doublePoint()
	compress()
	Generate()
}

func begin(name, parameters string) {
	TEXT(name+"IFMA", NOSPLIT, "func("+parameters+")")
	mask51, nineteen, twoP[0], twoP[1] = constant(1<<51-1), constant(19), constant(1<<52-38), constant(1<<52-2)
}

func end() {
	VZEROUPPER()
	RET()
}

func constant(value uint64) reg.VecVirtual {
	scalar, vector := GP64(), ZMM()
	MOVQ(U64(value), scalar)
	VPBROADCASTQ(scalar, vector)
	return vector
}

func pointer(parameter string) Mem { return Mem{Base: Load(Param(parameter), GP64())} }

// repeat runs body as many times as a parameter says, which must be at least once.
func repeat(parameter string, body func()) {
	left := Load(Param(parameter), GP64())
	Label(parameter)
	body()
	DECQ(left)
	JNZ(LabelRef(parameter))
}

// four returns the places of four elements that lie end to end.
func four(m Mem) (a, b, c, d Mem) {
	return m, m.Offset(elementBytes), m.Offset(2 * elementBytes), m.Offset(3 * elementBytes)
}

func load(m Mem) (x limbs) {
	for i := range x {
		x[i] = ZMM()
		VMOVDQU64(m.Offset(i*vectorBytes), x[i])
	}
	return x
}

func store(m Mem, x limbs) {
	for i := range x {
		VMOVDQU64(x[i], m.Offset(i*vectorBytes))
	}
}

// carry takes limbs below 2^62. Each carry is below 2^11, and 19 times the last is below 2^16.
func carry(x limbs) limbs {
	var carries limbs
	for i := range x {
		carries[i] = ZMM()
		VPSRLQ(U8(51), x[i], carries[i])
		VPANDQ(mask51, x[i], x[i])
	}
	VPMADD52LUQ(nineteen, carries[4], x[0])
	for i := range 4 {
		VPADDQ(carries[i], x[i+1], x[i+1])
	}
	return x
}

func add(x, y limbs) (z limbs) {
	for i := range z {
		z[i] = ZMM()
		VPADDQ(x[i], y[i], z[i])
	}
	return carry(z)
}

// sub adds 2p first, so that no limb goes below zero.
func sub(x, y limbs) (z limbs) {
	for i := range z {
		z[i] = ZMM()
		VPADDQ(x[i], twoP[min(i, 1)], z[i])
		VPSUBQ(y[i], z[i], z[i])
	}
	return carry(z)
}

// columns is a product before it is reduced. Each holds at most five low halves and five doubled high
// halves, which is below 2^55.
type columns [10]reg.VecVirtual

func newColumns() (z columns) {
	for i := range z {
		z[i] = ZMM()
		VPXORQ(mask51, mask51, z[i])
	}
	return z
}

func (z columns) double(from, to int) {
	for _, column := range z[from : to+1] {
		VPADDQ(column, column, column)
	}
}

// fold uses 2^255 = 19, which leaves limbs below 2^60.
func (z columns) fold() limbs {
	for i := range 5 {
		VPMULLQ(nineteen, z[i+5], z[i+5])
		VPADDQ(z[i+5], z[i], z[i])
	}
	return carry(limbs(z[:5]))
}

func pairs(wanted func(i, j int) bool, emit func(i, j int)) {
	for i := range 5 {
		for j := range 5 {
			if wanted(i, j) {
				emit(i, j)
			}
		}
	}
}

func all(int, int) bool   { return true }
func above(i, j int) bool { return i < j }
func equal(i, j int) bool { return i == j }

// mul doubles the high halves, because one is worth 2^52 and the next limb 2^51.
func mul(x, y limbs) limbs {
	z := newColumns()
	pairs(all, func(i, j int) { VPMADD52HUQ(x[i], y[j], z[i+j+1]) })
	z.double(1, 9)
	pairs(all, func(i, j int) { VPMADD52LUQ(x[i], y[j], z[i+j]) })
	return z.fold()
}

// square also doubles the products of two different limbs, which mul would compute twice.
func square(x limbs) limbs {
	z := newColumns()
	high := func(i, j int) { VPMADD52HUQ(x[i], x[j], z[i+j+1]) }
	low := func(i, j int) { VPMADD52LUQ(x[i], x[j], z[i+j]) }
	pairs(above, high)
	z.double(2, 8)
	pairs(equal, high)
	pairs(above, low)
	z.double(1, 9)
	pairs(equal, low)
	return z.fold()
}

// reduce gives the one form below p. The element is below 2p, so p comes off once if x + 19 reaches 2^255.
func reduce(x limbs) limbs {
	over := ZMM()
	VMOVDQA64(nineteen, over)
	for i := range x {
		VPADDQ(x[i], over, over)
		VPSRLQ(U8(51), over, over)
	}
	VPMADD52LUQ(nineteen, over, x[0])
	for i := range x {
		if i < 4 {
			VPSRLQ(U8(51), x[i], over)
			VPADDQ(over, x[i+1], x[i+1])
		}
		VPANDQ(mask51, x[i], x[i])
	}
	return x
}

// transposePoint copies eight cells, each of one point, into the lanes of p, or back.
func transposePoint(p, list Mem, back bool) {
	var cells [8]Mem
	for i := range cells {
		cells[i] = Mem{Base: GP64()}
		MOVQ(list.Offset(8*i), cells[i].Base)
	}
	for block := range pointVectors / 8 {
		from := func(i int) Mem { return cells[i].Offset(block * vectorBytes) }
		to := func(i int) Mem { return p.Offset((8*block + i) * vectorBytes) }
		if back {
			from, to = to, from
		}
		transpose(from, to)
	}
}

// transpose turns the rows of an 8-by-8 block into its columns.
func transpose(from, to func(row int) Mem) {
	var twos, fours [8]reg.VecVirtual
	for i := 0; i < 8; i += 2 {
		even, odd := ZMM(), ZMM()
		twos[i], twos[i+1] = ZMM(), ZMM()
		VMOVDQU64(from(i), even)
		VMOVDQU64(from(i+1), odd)
		VPUNPCKLQDQ(odd, even, twos[i])
		VPUNPCKHQDQ(odd, even, twos[i+1])
	}
	shuffle := func(x, y reg.VecVirtual) (evens, odds reg.VecVirtual) {
		evens, odds = ZMM(), ZMM()
		VSHUFI64X2(U8(0x88), y, x, evens)
		VSHUFI64X2(U8(0xdd), y, x, odds)
		return evens, odds
	}
	for _, i := range []int{0, 1, 4, 5} {
		fours[i], fours[i+2] = shuffle(twos[i], twos[i+2])
	}
	for i := range 4 {
		low, high := shuffle(fours[i], fours[i+4])
		VMOVDQU64(low, to(i))
		VMOVDQU64(high, to(i+4))
	}
}

// The point formulas, and their letters, are those of RFC 8032, section 5.1.4. They are right for any
// points of the curve. The letters live in a scratch space of eight elements.
func letters() (a, b, c, d, e, f, g, h Mem) {
	scratch := pointer("scratch")
	a, b, c, d = four(scratch)
	e, f, g, h = four(scratch.Offset(4 * elementBytes))
	return a, b, c, d, e, f, g, h
}

func addPoints() {
	begin("addPoints", "p, q, twoD, scratch *byte")
	a, b, c, d, _, _, _, _ := letters()
	p := pointer("p")
	x1, y1, z1, t1 := four(p)
	x2, y2, z2, t2 := four(pointer("q"))
	store(c, mul(load(t1), load(t2)))
	store(d, mul(load(z1), load(z2)))
	store(a, mul(sub(load(y1), load(x1)), sub(load(y2), load(x2))))
	store(b, mul(add(load(y1), load(x1)), add(load(y2), load(x2))))
	store(c, mul(load(c), load(pointer("twoD"))))
	store(d, add(load(d), load(d)))
	finishAddition(p)
	end()
}

// addAffine adds one lane of an affine point to every lane of p, or subtracts it where negative has a bit set.
func addAffine() {
	begin("addAffine", "p, lane *byte, negative uint64, scratch *byte")
	a, b, c, d, _, _, _, _ := letters()
	p, negative := pointer("p"), K()
	x, y, z, t := four(p)
	yPlusX, yMinusX, t2d, minusT2d := four(pointer("lane"))
	KMOVQ(Load(Param("negative"), GP64()), negative)
	either := func(plain, negated Mem) (x limbs) {
		for i := range x {
			x[i] = ZMM()
			VPBROADCASTQ(plain.Offset(i*vectorBytes), x[i])
			VPBROADCASTQ(negated.Offset(i*vectorBytes), negative, x[i])
		}
		return x
	}
	store(a, sub(load(y), load(x)))
	store(b, add(load(y), load(x)))
	store(d, add(load(z), load(z)))
	store(c, mul(load(t), either(t2d, minusT2d)))
	store(a, mul(load(a), either(yMinusX, yPlusX)))
	store(b, mul(load(b), either(yPlusX, yMinusX)))
	finishAddition(p)
	end()
}

func finishAddition(p Mem) {
	a, b, c, d, e, f, g, h := letters()
	x, y, z, t := four(p)
	store(f, sub(load(d), load(c)))
	store(g, add(load(d), load(c)))
	store(e, sub(load(b), load(a)))
	store(h, add(load(b), load(a)))
	store(z, mul(load(f), load(g)))
	store(x, mul(load(e), load(f)))
	store(y, mul(load(g), load(h)))
	store(t, mul(load(e), load(h)))
}

// doublePoint leaves T to the end, since doubling does not read it.
func doublePoint() {
	begin("doublePoint", "p *byte, times int, scratch *byte")
	a, b, c, d, e, f, g, h := letters()
	x, y, z, t := four(pointer("p"))
	repeat("times", func() {
		store(d, add(load(x), load(y)))
		store(a, square(load(x)))
		store(b, square(load(y)))
		store(c, square(load(z)))
		store(d, square(load(d)))
		store(h, add(load(a), load(b)))
		store(g, sub(load(a), load(b)))
		store(c, add(load(c), load(c)))
		store(e, sub(load(h), load(d)))
		store(f, add(load(c), load(g)))
		store(y, mul(load(g), load(h)))
		store(x, mul(load(e), load(f)))
		store(z, mul(load(f), load(g)))
	})
	store(t, mul(load(e), load(h)))
	end()
}

// compress is SHA-512's compression function (FIPS 180-4, section 6.4.2), on a block of each of eight messages.
func compress() {
	TEXT("compress", NOSPLIT, "func(state, block, constants *byte)")
	const xor3, choose, majority = 0x96, 0xca, 0xe8 // truth tables
	state, block, constants := pointer("state"), pointer("block"), pointer("constants")
	var v [8]reg.VecVirtual
	var w [16]reg.VecVirtual
	for i := range v {
		v[i] = ZMM()
		VMOVDQU64(state.Offset(i*vectorBytes), v[i])
	}
	for i := range w {
		w[i] = ZMM()
		VMOVDQU64(block.Offset(i*vectorBytes), w[i])
	}
	addLogic := func(to reg.VecVirtual, table U8, x, y, z reg.VecVirtual) {
		result := ZMM()
		VMOVDQA64(x, result)
		VPTERNLOGQ(table, z, y, result)
		VPADDQ(result, to, to)
	}
	addSigma := func(to, x reg.VecVirtual, first, second U8, third func(...Op), by U8) {
		a, b, c := ZMM(), ZMM(), ZMM()
		VPRORQ(first, x, a)
		VPRORQ(second, x, b)
		third(by, x, c)
		VPTERNLOGQ(U8(xor3), c, b, a)
		VPADDQ(a, to, to)
	}
	left := GP64()
	MOVQ(U32(80/len(w)), left)
	Label("rounds")
	for t := range w {
		a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
		VPADDQ_BCST(constants.Offset(8*t), h, h)
		VPADDQ(w[t], h, h)
		addLogic(h, choose, e, f, g)
		addSigma(h, e, 14, 18, VPRORQ, 41)
		VPADDQ(h, d, d)
		addLogic(h, majority, a, b, c)
		addSigma(h, a, 28, 34, VPRORQ, 39)
		v = [8]reg.VecVirtual{h, a, b, c, d, e, f, g}

		addSigma(w[t], w[(t+1)%16], 1, 8, VPSRLQ, 7)
		addSigma(w[t], w[(t+14)%16], 19, 61, VPSRLQ, 6)
		VPADDQ(w[(t+9)%16], w[t], w[t])
	}
	ADDQ(U32(8*len(w)), constants.Base)
	DECQ(left)
	JNZ(LabelRef("rounds"))
	for i := range v {
		VPADDQ(state.Offset(i*vectorBytes), v[i], v[i])
		VMOVDQU64(v[i], state.Offset(i*vectorBytes))
	}
	end()
}
