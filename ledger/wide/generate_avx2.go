//go:build ignore

// This writes field_amd64.s: the field's arithmetic for processors that have AVX2 and FMA, and no IFMA.
//
// A register holds four lanes, so each routine runs twice. AVX2 has only 16 registers. If a routine needs more, avo quietly
// takes those of AVX-512, which a test forbids. generate_doubles.go has the arithmetic itself.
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

func main() {
	ConstraintExpr("amd64,gc,!purego")
	for _, op := range []struct {
		name string
		emit func(dst, x, y Mem)
	}{{"mul", mul}, {"add", limbByLimb(number.plus)}, {"sub", limbByLimb(number.minus)}} {
		begin(op.name, "dst, x, y *byte")
		dst, x, y := pointer("dst"), pointer("x"), pointer("y")
		eachHalf(func() { op.emit(dst, x, y) }, dst, x, y)
		end()
	}

	for _, op := range []struct {
		name string
		emit func(x Mem)
	}{{"prepare", prepare}, {"reduce", reduce}} {
		begin(op.name, "x *byte")
		x := pointer("x")
		eachHalf(func() { op.emit(x) }, x)
		end()
	}

	begin("square", "x *byte, count, times int")
	repeat("times", func() {
		x := pointer("x")
		repeat("count", func() {
			eachHalf(func() { square(x) }, x)
			ADDQ(U32(elementBytes-limbBytes), x.Base)
		})
	})
	end()

	transposePoint("gather", "dst", false)
	transposePoint("scatter", "src", true)
	spread()
	compress()
	Generate()
}

func begin(name, parameters string) { TEXT(name+"AVX2", 0, "func("+parameters+")") }

func end() {
	VZEROUPPER()
	RET()
}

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

func limb(m Mem, i int) Mem { return m.Offset(i * limbBytes) }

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

// compress is SHA-512's compression function (FIPS 180-4, section 6.4.2), on a block of each of eight messages. The working
// variables take half of the registers, so the message schedule overwrites the block.
func compress() {
	begin("compress", "state, block, constants *byte")
	state, block := pointer("state"), pointer("block")
	w := func(t int) Mem { return limb(block, t%16) }
	logic := func(instruction func(x, y, result Op)) func(x, y Op) reg.VecVirtual {
		return func(x, y Op) reg.VecVirtual { return of(func(o ...Op) { instruction(o[0], o[1], o[2]) }, x, y) }
	}
	xor, and, andNot := logic(VPXOR), logic(VPAND), logic(VPANDN)
	load := func(m Mem) reg.VecVirtual { return of(func(o ...Op) { VMOVDQU(o[0], o[1]) }, m) }
	sigma := func(x reg.VecVirtual, rotations []int, shift ...int) (sum reg.VecVirtual) {
		include := func(instruction func(...Op), by int) {
			if part := of(instruction, U8(by), x); sum == nil {
				sum = part
			} else {
				VPXOR(part, sum, sum)
			}
		}
		for _, by := range rotations {
			include(VPSRLQ, by)
			include(VPSLLQ, 64-by)
		}
		for _, by := range shift {
			include(VPSRLQ, by)
		}
		return sum
	}
	eachHalf(func() {
		constants, left := pointer("constants"), GP64()
		var v [8]reg.VecVirtual
		for i := range v {
			v[i] = load(limb(state, i))
		}
		MOVQ(U32(80/16), left)
		countDown("rounds", left, func() {
			for t := range 16 {
				a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
				VPADDQ(of(VPADDQ, w(t), of(VPBROADCASTQ, constants.Offset(8*t))), h, h)
				VPADDQ(xor(and(e, f), andNot(g, e)), h, h)
				VPADDQ(sigma(e, []int{14, 18, 41}), h, h)
				VPADDQ(h, d, d)
				VPADDQ(xor(and(a, b), and(c, xor(a, b))), h, h)
				VPADDQ(sigma(a, []int{28, 34, 39}), h, h)
				v = [8]reg.VecVirtual{h, a, b, c, d, e, f, g}

				next := of(VPADDQ, w(t), sigma(load(w(t+1)), []int{1, 8}, 7))
				VPADDQ(sigma(load(w(t+14)), []int{19, 61}, 6), next, next)
				VMOVDQU(of(VPADDQ, w(t+9), next), w(t))
			}
			ADDQ(U32(8*16), constants.Base)
		})
		for i := range v {
			VMOVDQU(of(VPADDQ, limb(state, i), v[i]), limb(state, i))
		}
	}, state, block)
	end()
}
