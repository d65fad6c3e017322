//go:build ignore

// This writes sums_amd64.s: SHA-256 (FIPS 180-4, section 6.2.2) of sixteen messages side by side, with AVX-512.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	vectorBytes = 64

	xor3, choose, majority = 0x96, 0xca, 0xe8 // truth tables
)

type (
	variables [8]reg.VecVirtual
	schedule  [16]reg.VecVirtual
)

func main() {
	ConstraintExpr("amd64,gc,!purego")
	bigEndian := GLOBL("bigEndian", RODATA|NOPTR)
	DATA(0, U64(0x0405060700010203))
	DATA(8, U64(0x0c0d0e0f08090a0b))

	TEXT("sumSixteen", 0, "func(sums, texts *byte, stride, blocks int, counts, constants, ending *byte)")
	state := AllocLocal(8 * vectorBytes)
	texts, constants, counts := pointer("texts"), pointer("constants"), pointer("counts")
	stride, blocks, done := Load(Param("stride"), GP64()), Load(Param("blocks"), GP64()), GP64()
	var v variables
	for i := range v {
		v[i] = of(VPBROADCASTD, constants.Offset(4*(64+i)))
		VMOVDQU32(v[i], state.Offset(i*vectorBytes))
	}

	XORQ(done, done)
	Label("block")
	var w schedule
	text, swap := GP64(), of(VBROADCASTI32X4, bigEndian)
	MOVQ(texts.Base, text)
	for lane := range w {
		w[lane] = of(VPSHUFB, swap, load(Mem{Base: text}))
		ADDQ(stride, text)
	}
	w = transposed(w)
	for t := range 64 {
		if t >= len(w) {
			addSigma(w[t%16], w[(t+1)%16], 7, 18, VPSRLD, 3)
			addSigma(w[t%16], w[(t+14)%16], 17, 19, VPSRLD, 10)
			VPADDD(w[(t+9)%16], w[t%16], w[t%16])
		}
		VPADDD(of(VPADDD_BCST, constants.Offset(4*t), w[t%16]), v[7], v[7])
		v = v.round()
	}
	open := K() // a lane whose message has ended keeps its state
	VPCMPUD(U8(1), counts, of(VPBROADCASTD, done.As32()), open)
	for i := range v {
		kept := load(state.Offset(i * vectorBytes))
		VPADDD(v[i], kept, open, kept)
		VMOVDQU32(kept, state.Offset(i*vectorBytes))
		VMOVDQA32(kept, v[i])
	}
	ADDQ(U8(64), texts.Base)
	INCQ(done)
	CMPQ(done, blocks)
	JB(LabelRef("block"))

	ending := pointer("ending")
	TESTQ(ending.Base, ending.Base)
	JZ(LabelRef("store"))
	for t := range 64 {
		VPADDD_BCST(ending.Offset(4*t), v[7], v[7])
		v = v.round()
	}
	for i := range v {
		VPADDD(state.Offset(i*vectorBytes), v[i], v[i])
	}

	Label("store")
	sums, swap := pointer("sums"), of(VBROADCASTI32X4, bigEndian)
	for i := range v {
		w[i] = of(VPSHUFB, swap, v[i])
		w[8+i] = w[i]
	}
	for lane, sum := range transposed(w) {
		VMOVDQU32(sum.AsY(), sums.Offset(32*lane))
	}
	VZEROUPPER()
	RET()
	Generate()
}

func pointer(parameter string) Mem { return Mem{Base: Load(Param(parameter), GP64())} }

// of emits an instruction, with a new register for its result.
func of(instruction func(...Op), operands ...Op) reg.VecVirtual {
	result := ZMM()
	instruction(append(operands, result)...)
	return result
}

func load(m Mem) reg.VecVirtual { return of(VMOVDQU32, m) }

// round needs the round's constant and word to have been added to the last variable.
func (v variables) round() variables {
	a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
	addLogic(h, choose, e, f, g)
	addSigma(h, e, 6, 11, VPRORD, 25)
	VPADDD(h, d, d)
	addLogic(h, majority, a, b, c)
	addSigma(h, a, 2, 13, VPRORD, 22)
	return variables{h, a, b, c, d, e, f, g}
}

func addLogic(to reg.VecVirtual, table U8, x, y, z reg.VecVirtual) {
	result := of(VMOVDQA32, x)
	VPTERNLOGD(table, z, y, result)
	VPADDD(result, to, to)
}

func addSigma(to, x reg.VecVirtual, first, second U8, third func(...Op), by U8) {
	a := of(VPRORD, first, x)
	VPTERNLOGD(U8(xor3), of(third, by, x), of(VPRORD, second, x), a)
	VPADDD(a, to, to)
}

// transposed turns the rows of a 16-by-16 block into its columns.
func transposed(rows schedule) schedule {
	mix := func(apart int, low, high func(x, y reg.VecVirtual) reg.VecVirtual) {
		for i := range rows {
			if x, y := rows[i], rows[i|apart]; i&apart == 0 {
				rows[i], rows[i|apart] = low(x, y), high(x, y)
			}
		}
	}
	by := func(instruction func(...Op), first ...Op) func(x, y reg.VecVirtual) reg.VecVirtual {
		return func(x, y reg.VecVirtual) reg.VecVirtual { return of(instruction, append(first, y, x)...) }
	}
	mix(1, by(VPUNPCKLDQ), by(VPUNPCKHDQ))
	mix(2, by(VPUNPCKLQDQ), by(VPUNPCKHQDQ))
	for i := 0; i < len(rows); i += 4 {
		rows[i+1], rows[i+2] = rows[i+2], rows[i+1]
	}
	mix(4, by(VSHUFI32X4, U8(0x88)), by(VSHUFI32X4, U8(0xdd)))
	mix(8, by(VSHUFI32X4, U8(0x88)), by(VSHUFI32X4, U8(0xdd)))
	return rows
}
