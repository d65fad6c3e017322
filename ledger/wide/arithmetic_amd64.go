//go:build gc && !purego

package wide

import (
	"sync"

	"golang.org/x/sys/cpu"
)

// The arithmetic comes in two forms: on integers for AVX-512 IFMA, and on doubles for AVX2, which takes about
// twice as long. In all of it a result may be stored over an argument, and a count must be at least 1.

// Available reports whether this processor can run All and Each.
func Available() bool { return cpu.X86.HasAVX2 && cpu.X86.HasFMA }

func hasIFMA() bool { return cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW }

var withIFMA bool

func init() {
	if Available() {
		chooseForm(hasIFMA())
	}
}

// chooseForm voids every element that there is.
func chooseForm(ifma bool) {
	withIFMA = ifma
	prepareConstants()
	baseMultiples = sync.OnceValue(tabulateBase)
}

// prepare takes plain limbs to the form that the arithmetic works on.
func prepare(x *element) {
	if !withIFMA {
		prepareAVX2(x)
	}
}

func mul(dst, x, y *element) {
	if withIFMA {
		mulIFMA(dst, x, y)
	} else {
		mulAVX2(dst, x, y)
	}
}

func add(dst, x, y *element) {
	if withIFMA {
		addIFMA(dst, x, y)
	} else {
		addAVX2(dst, x, y)
	}
}

func sub(dst, x, y *element) {
	if withIFMA {
		subIFMA(dst, x, y)
	} else {
		subAVX2(dst, x, y)
	}
}

// reduce takes x back to plain limbs, and below p.
func reduce(x *element) {
	if withIFMA {
		reduceIFMA(x)
	} else {
		reduceAVX2(x)
	}
}

// square squares count elements that lie end to end, again and again. Their latencies overlap.
func square(x *element, count, times int) {
	if withIFMA {
		squareIFMA(x, count, times)
	} else {
		squareAVX2(x, count, times)
	}
}

func gather(dst *point, cells *[lanes]*cell) {
	if withIFMA {
		gatherIFMA(dst, cells)
	} else {
		gatherAVX2(dst, cells)
	}
}

func scatter(src *point, cells *[lanes]*cell) {
	if withIFMA {
		scatterIFMA(src, cells)
	} else {
		scatterAVX2(src, cells)
	}
}

// The point formulas, and their letters, are those of RFC 8032, section 5.1.4. They are right for any points of the
// curve. With IFMA a product is so quick that calls would slow it, so generate.go has the formulas in assembly too.

func (s *scratch) letters() (a, b, c, d, e, f, g, h *element) {
	return &s[0], &s[1], &s[2], &s[3], &s[4], &s[5], &s[6], &s[7]
}

func addPoints(p, q *point, s *scratch) {
	if withIFMA {
		addPointsIFMA(p, q, &twoD, s)
		return
	}
	_, _, _, d, yPlusX, yMinusX, t2d, _ := s.letters()
	add(yPlusX, &q.y, &q.x)
	sub(yMinusX, &q.y, &q.x)
	mul(d, &p.z, &q.z)
	mul(t2d, &q.t, &twoD)
	add(d, d, d)
	finishAddition(p, s)
}

// addAffine adds one lane of an affine, given by its first limb, to every lane of p. It subtracts it
// from the lanes whose bits are set in negative.
func addAffine(p *point, lane *uint64, negative uint64, s *scratch) {
	if withIFMA {
		addAffineIFMA(p, lane, negative, s)
		return
	}
	spreadAVX2((*[3]element)(s[4:]), lane, negative)
	add(&s[3], &p.z, &p.z)
	finishAddition(p, s)
}

// finishAddition needs D, and after it the addend's y + x, y − x and 2dt.
func finishAddition(p *point, s *scratch) {
	a, b, c, d, e, f, g, h := s.letters()
	sub(a, &p.y, &p.x)
	add(b, &p.y, &p.x)
	mul(c, &p.t, g)
	mul(a, a, f)
	mul(b, b, e)
	sub(f, d, c)
	add(g, d, c)
	sub(e, b, a)
	add(h, b, a)
	mul(&p.z, f, g)
	mul(&p.x, e, f)
	mul(&p.y, g, h)
	mul(&p.t, e, h)
}

// doublePoint leaves T to the end, since doubling does not read it.
func doublePoint(p *point, times int, s *scratch) {
	if withIFMA {
		doublePointIFMA(p, times, s)
		return
	}
	a, b, c, d, e, f, g, h := s.letters()
	for range times {
		*a, *b, *c = p.x, p.y, p.z
		add(d, &p.x, &p.y)
		square(a, 4, 1)
		add(h, a, b)
		sub(g, a, b)
		add(c, c, c)
		sub(e, h, d)
		add(f, c, g)
		mul(&p.y, g, h)
		mul(&p.x, e, f)
		mul(&p.z, f, g)
	}
	mul(&p.t, e, h)
}
