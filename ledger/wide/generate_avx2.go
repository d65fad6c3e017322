//go:build ignore

// This writes field_amd64.s: the field's arithmetic for processors that have AVX2 and no IFMA.
//
// In memory an element is just what generate.go makes of it, with the same bounds. A register holds four lanes, so each
// routine runs twice. AVX2 multiplies only 32 bits by 32, so a product cuts each limb into 26 bits and 25, and joins them again.
// AVX2 has only 16 registers. If a routine needs more, avo quietly takes those of AVX-512, which a test forbids.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	registerBytes = 32
	limbBytes     = 2 * registerBytes
	elementBytes  = 5 * limbBytes
)

type (
	limbs [5]reg.VecVirtual
	// columns is a product before it is reduced. Column i is worth 2^⌈25.5 i⌉, and is below 2^60.
	columns [10]reg.VecVirtual
)

var (
	mask25, mask26, mask51, nineteen Mem
	twoP                             [2]Mem // the lowest limb of 2p, and then each of the others
)

func main() {
	ConstraintExpr("amd64,gc,!purego")
	mask25, mask26, mask51 = constant("mask25", 1<<25-1), constant("mask26", 1<<26-1), constant("mask51", 1<<51-1)
	nineteen, twoP = constant("nineteen", 19), [2]Mem{constant("twoPLowest", 1<<52-38), constant("twoP", 1<<52-2)}

	for _, op := range []struct {
		name string
		emit func(x, y Mem) limbs
	}{{"mul", mul}, {"add", add}, {"sub", sub}} {
		begin(op.name, "dst, x, y *byte")
		dst, x, y := pointer("dst"), pointer("x"), pointer("y")
		eachHalf(func() { store(dst, carry(op.emit(x, y))) }, dst, x, y)
		end()
	}

	begin("reduce", "x *byte")
	x := pointer("x")
	eachHalf(func() { store(x, reduce(x)) }, x)
	end()

	begin("square", "x *byte, count, times int")
	repeat("times", func() {
		x := pointer("x")
		repeat("count", func() {
			eachHalf(func() { store(x, carry(square(x))) }, x)
			ADDQ(U32(elementBytes-limbBytes), x.Base)
		})
	})
	end()

	transposePoint("gather", "dst", false)
	transposePoint("scatter", "src", true)
	spread()
	Generate()
}

func begin(name, parameters string) { TEXT(name+"AVX2", 0, "func("+parameters+")") }

func end() {
	VZEROUPPER()
	RET()
}

func constant(name string, value uint64) Mem { return table(name, value, value, value, value) }

func table(name string, values ...uint64) Mem {
	m := GLOBL(name, RODATA|NOPTR)
	for i, value := range values {
		DATA(8*i, U64(value))
	}
	return m
}

func pointer(parameter string) Mem { return Mem{Base: Load(Param(parameter), GP64())} }

// repeat runs body as many times as a parameter says, which must be at least once.
func repeat(parameter string, body func()) {
	countDown(parameter, Load(Param(parameter), GP64()), body)
}

func countDown(label string, left reg.Register, body func()) {
	Label(label)
	body()
	DECQ(left)
	JNZ(LabelRef(label))
}

// eachHalf runs body on lanes 0 to 3 and then on lanes 4 to 7. It leaves the pointers a limb further on.
func eachHalf(body func(), pointers ...Mem) {
	left := GP64()
	MOVQ(U32(2), left)
	countDown("half", left, func() {
		body()
		for _, p := range pointers {
			ADDQ(U8(registerBytes), p.Base)
		}
	})
}

// of emits an instruction, with a new register for its result.
func of(instruction func(...Op), operands ...Op) reg.VecVirtual {
	result := YMM()
	instruction(append(operands, result)...)
	return result
}

func and(mask Mem, x reg.VecVirtual) reg.VecVirtual {
	result := YMM()
	VPAND(mask, x, result)
	return result
}

func load(m Mem) reg.VecVirtual {
	x := YMM()
	VMOVDQU(m, x)
	return x
}

func limb(m Mem, i int) Mem { return m.Offset(i * limbBytes) }

func store(m Mem, x limbs) {
	for i := range x {
		VMOVDQU(x[i], limb(m, i))
	}
}

// carry takes limbs below 2^62. Each carry is below 2^11, and 19 times the last is below 2^16.
func carry(x limbs) (z limbs) {
	for i := range x {
		over := of(VPSRLQ, U8(51), x[(i+4)%5])
		if i == 0 {
			over = of(VPMULUDQ, nineteen, over)
		}
		z[i] = of(VPADDQ, over, and(mask51, x[i]))
	}
	return z
}

func add(x, y Mem) (z limbs) {
	for i := range z {
		z[i] = of(VPADDQ, limb(y, i), load(limb(x, i)))
	}
	return z
}

// sub adds 2p first, so that no limb goes below zero.
func sub(x, y Mem) (z limbs) {
	for i := range z {
		z[i] = of(VPSUBQ, limb(y, i), of(VPADDQ, twoP[min(i, 1)], load(limb(x, i))))
	}
	return z
}

// cut returns a limb's lowest 26 bits, and the rest, which is at most 2^25.
func cut(m Mem) [2]reg.VecVirtual {
	whole := load(m)
	return [2]reg.VecVirtual{and(mask26, whole), of(VPSRLQ, U8(26), whole)}
}

// factors are an element's ten parts, on the stack. Since 2^255 = 19, a product beyond the last column takes
// 19 times a part, which is below 2^31.
type factors struct{ plain, wrapped [10]Mem }

func newFactors(x Mem, firstWrapped int) (f factors) {
	room := Mem{Base: GP64()}
	LEAQ(AllocLocal(21*registerBytes).Offset(registerBytes-1), room.Base)
	ANDQ(I8(-registerBytes), room.Base)
	for i := range 5 {
		for half, part := range cut(limb(x, i)) {
			j := 2*i + half
			f.plain[j] = room.Offset(2 * j * registerBytes)
			VMOVDQU(part, f.plain[j])
			if j >= firstWrapped {
				f.wrapped[j] = f.plain[j].Offset(registerBytes)
				VMOVDQU(of(VPMULUDQ, nineteen, part), f.wrapped[j])
			}
		}
	}
	return f
}

// addProduct adds a multiple of part i of one element, times part j of another. Multiples are 1, 2 and 4 times the
// part, and are worked out as needed. Two odd parts are together worth twice their column.
func (z *columns) addProduct(i int, multiples *[3]reg.VecVirtual, doublings, j int, y factors) {
	doublings += i & j & 1
	for d := range doublings {
		if multiples[d+1] == nil {
			multiples[d+1] = of(VPADDQ, multiples[d], multiples[d])
		}
	}
	factor, column := y.plain[j], (i+j)%10
	if i+j >= 10 {
		factor = y.wrapped[j]
	}
	if product := of(VPMULUDQ, factor, multiples[doublings]); z[column] == nil {
		z[column] = product
	} else {
		VPADDQ(product, z[column], z[column])
	}
}

// join leaves limbs below 2^61. The last column has no factor of 19, so it is below 2^55, and its excess fits in 32 bits.
func (z *columns) join() (x limbs) {
	for i := range x {
		over := of(VPSRLQ, U8(25), z[(2*i+9)%10])
		if i == 0 {
			over = of(VPMULUDQ, nineteen, over)
		}
		x[i] = of(VPADDQ, of(VPADDQ, over, z[2*i]), of(VPSLLQ, U8(26), and(mask25, z[2*i+1])))
	}
	return x
}

func mul(x, y Mem) limbs {
	var z columns
	f := newFactors(y, 1)
	for i := range 5 {
		for half, part := range cut(limb(x, i)) {
			multiples := [3]reg.VecVirtual{part}
			for j := range 10 {
				z.addProduct(2*i+half, &multiples, 0, j, f)
			}
		}
	}
	return z.join()
}

// square doubles the products of two different parts, which mul would compute twice.
func square(x Mem) limbs {
	var z columns
	f := newFactors(x, 5)
	for i := range 10 {
		multiples := [3]reg.VecVirtual{load(f.plain[i])}
		for j := i; j < 10; j++ {
			z.addProduct(i, &multiples, min(j-i, 1), j, f)
		}
	}
	return z.join()
}

// reduce gives the one form below p. The element is below 2p, so p comes off once if x + 19 reaches 2^255.
func reduce(x Mem) (z limbs) {
	over := load(nineteen)
	for i := range z {
		over = of(VPSRLQ, U8(51), of(VPADDQ, limb(x, i), over))
	}
	over = of(VPMULUDQ, nineteen, over)
	for i := range z {
		sum := of(VPADDQ, limb(x, i), over)
		if z[i] = and(mask51, sum); i < 4 {
			over = of(VPSRLQ, U8(51), sum)
		}
	}
	return z
}

// transposePoint copies eight cells, each of one point, into the lanes of a point, or back.
func transposePoint(name, parameter string, back bool) {
	begin(name, parameter+", cells *byte")
	p, list := pointer(parameter), pointer("cells")
	eachHalf(func() {
		var cells [4]Mem
		for i := range cells {
			cells[i] = Mem{Base: GP64()}
			MOVQ(list.Offset(8*i), cells[i].Base)
		}
		for block := range 5 {
			from := func(i int) Mem { return cells[i].Offset(block * registerBytes) }
			to := func(i int) Mem { return limb(p, 4*block+i) }
			if back {
				from, to = to, from
			}
			transpose(from, to)
		}
	}, p, list)
	end()
}

// transpose turns the rows of a 4-by-4 block into its columns.
func transpose(from, to func(row int) Mem) {
	for pair := range 2 {
		var rows [2]reg.VecVirtual
		for i := range rows {
			rows[i] = YMM()
			VBROADCASTI128(from(i).Offset(16*pair), rows[i])
			VINSERTI128(U8(1), from(i+2).Offset(16*pair), rows[i], rows[i])
		}
		VMOVDQU(of(VPUNPCKLQDQ, rows[1], rows[0]), to(2*pair))
		VMOVDQU(of(VPUNPCKHQDQ, rows[1], rows[0]), to(2*pair+1))
	}
}

// spread copies one lane of an affine point to every lane, as y + x, y − x and 2dt. It negates the point where
// negative has a bit set.
func spread() {
	shifts := Mem{Base: GP64()}
	toSign := table("toSign", 63, 62, 61, 60, 59, 58, 57, 56)
	begin("spread", "dst, lane *byte, negative uint64")
	dst, lane, bits := pointer("dst"), pointer("lane"), XMM()
	VMOVQ(Load(Param("negative"), GP64()), bits)
	negative := of(VPBROADCASTQ, bits)
	LEAQ(toSign, shifts.Base)
	eachHalf(func() {
		signs := of(VPSLLVQ, shifts, negative)
		for plain, negated := range []int{1, 0, 3} {
			for i := range 5 {
				x := of(VPBROADCASTQ, limb(lane, 5*plain+i))
				VBLENDVPD(signs, of(VPBROADCASTQ, limb(lane, 5*negated+i)), x, x)
				VMOVDQU(x, limb(dst, 5*plain+i))
			}
		}
	}, dst, shifts)
	end()
}
