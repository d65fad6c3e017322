//go:build gc && !purego

package wide

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// All reports whether every signature is valid. It errs with a chance of at most 2^−128.
func All(signatures []Signature) bool {
	if len(signatures) < LeastSummed {
		return !slices.Contains(Each(signatures), false)
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	return w.sumHolds(signatures)
}

// Each reports which signatures are valid. Each has a lane to itself, so a forgery costs the others nothing.
func Each(signatures []Signature) []bool {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	valid := make([]bool, 0, len(signatures))
	for eight := range slices.Chunk(signatures, lanes) {
		bits := w.checkLanes(eight)
		for lane := range eight {
			valid = append(valid, bits>>lane&1 == 1)
		}
	}
	return valid
}

// A workspace has its vectors first, where they are aligned.
type workspace struct {
	calculator
	total, running, addend point
	cells                  [129][lanes]cell // buckets by digit, or each lane's multiples of its key

	// The terms of a sum: first B and each distinct key, whose scalars are long, and then each R.
	encodings [][32]byte
	points    []affine
	digits    [][32]int8 // in base 256, lowest first
	scalars   []tally
	keys      map[[32]byte]int // their places among the terms
	random    []byte
}

var workspaces = sync.Pool{New: func() any { return &workspace{keys: map[[32]byte]int{}} }}

var basePoint = [32]byte(edwards25519.NewGeneratorPoint().Bytes())

// row returns one cell for each lane.
func (w *workspace) row(i int) (cells [lanes]*cell) {
	for lane := range cells {
		cells[lane] = &w.cells[i][lane]
	}
	return cells
}

// tabulate fills the first rows of cells with 0, 1, 2 … times the addend.
func (w *workspace) tabulate(rows int) {
	w.running = identity
	for i := range rows {
		cells := w.row(i)
		scatter(&w.running, &cells)
		w.add(&w.running, &w.addend)
	}
}

var baseMultiples func() *[256]cell

func tabulateBase() *[256]cell {
	multiples, w := new([256]cell), new(workspace)
	w.decode([][32]byte{basePoint})
	w.point(&w.addend, 0)
	w.running = identity
	for i := range multiples {
		cells := w.row(0)
		cells[0] = &multiples[i]
		scatter(&w.running, &cells)
		w.add(&w.running, &w.addend)
	}
	return multiples
}

// checkLanes returns a bit for each of up to eight signatures for which 8·(s·B − h·A − R) = 0.
func (w *workspace) checkLanes(signatures []Signature) (valid uint8) {
	var encodings [2 * lanes][32]byte
	var h, s [lanes][32]byte
	for lane := range signatures {
		signature := &signatures[lane]
		encodings[lane], encodings[lanes+lane] = signature.key, signature.r
		var scalar edwards25519.Scalar
		_, err := scalar.SetCanonicalBytes(signature.s[:])
		if err == nil && !hasSmallOrder(signature.key) {
			valid |= 1 << lane
		}
		h[lane], s[lane] = [32]byte(signature.challenge(&scalar).Bytes()), signature.s
	}
	onCurve := w.decode(encodings[:])
	w.point(&w.addend, 0)
	w.addend.negate()
	w.tabulate(16)

	multiples := baseMultiples()
	var cells [lanes]*cell
	w.total = identity
	for i := 31; i >= 0; i-- {
		for _, shift := range [...]int{4, 0} {
			for lane := range cells {
				cells[lane] = &w.cells[h[lane][i]>>shift&15][lane]
			}
			gather(&w.addend, &cells)
			w.double(&w.total, 4)
			w.add(&w.total, &w.addend)
		}
		for lane := range cells {
			cells[lane] = &multiples[s[lane][i]]
		}
		gather(&w.addend, &cells)
		w.add(&w.total, &w.addend)
	}
	w.point(&w.addend, 1)
	w.addend.negate()
	w.add(&w.total, &w.addend)
	return valid & onCurve[0] & onCurve[1] & w.smallOrder(&w.total)
}

// challenge sets h to the digest modulo the group's order.
func (s *Signature) challenge(h *edwards25519.Scalar) *edwards25519.Scalar {
	_, _ = h.SetUniformBytes(s.digest[:]) // it fails only for other lengths
	return h
}

// sumHolds is the batch check 8·( Σ z·R + Σ (z·h)·A − (Σ z·s)·B ) = 0, with a random factor z for each
// signature, and one term for all of a key's signatures.
func (w *workspace) sumHolds(signatures []Signature) bool {
	w.random = slices.Grow(w.random[:0], factorBytes*len(signatures))[:factorBytes*len(signatures)]
	_, _ = rand.Read(w.random) // it never fails
	clear(w.keys)
	w.encodings, w.scalars = append(w.encodings[:0], basePoint), append(w.scalars[:0], tally{})
	for i := range signatures {
		signature := &signatures[i]
		place, known := w.keys[signature.key]
		if !known {
			if hasSmallOrder(signature.key) {
				return false
			}
			place = len(w.scalars)
			w.keys[signature.key] = place
			w.encodings, w.scalars = append(w.encodings, signature.key), append(w.scalars, tally{})
		}
		if !isReduced(&signature.s) {
			return false
		}
		z := newFactor(w.random[factorBytes*i:])
		w.scalars[place].add(z, signature.digest[:])
		z.negative = ^z.negative
		w.scalars[0].add(z, signature.s[:])
	}

	w.digits = w.digits[:0]
	for i := range w.scalars {
		var reduced edwards25519.Scalar
		w.digits = append(w.digits, signedDigits(w.scalars[i].reduce(&reduced).Bytes()))
	}
	for i := range signatures {
		var digits [32]int8
		for place, b := range w.random[factorBytes*i:][:factorBytes] {
			digits[place] = int8(int(b) - 128)
		}
		w.encodings, w.digits = append(w.encodings, signatures[i].r), append(w.digits, digits)
	}
	return w.decodeTerms() && w.sumHasSmallOrder()
}

// signedDigits takes a number below 2^253, so nothing is carried out of the last digit.
func signedDigits(number []byte) (digits [32]int8) {
	carry := 0
	for i, b := range number {
		carry += int(b)
		digits[i], carry = int8(carry), (carry+128)>>8
	}
	return digits
}

// decodeTerms reports whether they are all on the curve.
func (w *workspace) decodeTerms() bool {
	w.points = slices.Grow(w.points[:0], len(w.encodings)/lanes+1)
	for some := range slices.Chunk(w.encodings, maxDecoded*lanes) {
		onCurve := w.decode(some)
		for vector := 0; vector*lanes < len(some); vector++ {
			if onCurve[vector] != 0xff {
				return false
			}
			w.points = w.points[:len(w.points)+1]
			w.affine(&w.points[len(w.points)-1], vector)
		}
	}
	return true
}

// With fewTerms or more, one pass through 128 buckets is cheaper than two through 8.
const fewTerms = 256

// sumHasSmallOrder is Pippenger's bucket method, on eight digits' places at a time. Each place has a
// lane, so two lanes never share a bucket.
func (w *workspace) sumHasSmallOrder() bool {
	w.total = identity
	for first := 32 - lanes; first >= 0; first -= lanes {
		terms := w.digits
		if first >= factorBytes {
			terms = terms[:len(w.scalars)]
		}
		bits := 8
		if len(terms) < fewTerms {
			bits = 4
		}
		if first < 32-lanes {
			w.double(&w.total, 8*(lanes-1))
		}
		for shift := 8 - bits; shift >= 0; shift -= bits {
			w.double(&w.total, bits)
			w.addPlaces(terms, first, shift, bits)
		}
	}
	cells := w.row(0)
	scatter(&w.total, &cells)
	w.total = identity
	for lane := lanes - 1; lane >= 0; lane-- {
		for i := range cells {
			cells[i] = &w.cells[0][lane]
		}
		gather(&w.addend, &cells)
		w.double(&w.total, 8)
		w.add(&w.total, &w.addend)
	}
	return w.smallOrder(&w.total) == 0xff
}

// addPlaces adds to each lane of the total Σ digit·point, for the place first + lane. With 4 bits it
// takes a digit as 16 times one signed half plus another, and adds up the halves that the shift chooses.
func (w *workspace) addPlaces(terms [][32]int8, first, shift, bits int) {
	largest := 1 << (bits - 1)
	for i := range largest + 1 {
		for lane := range lanes {
			w.cells[i][lane] = identityCell
		}
	}
	var buckets [lanes]*cell
	for i := range terms {
		negative := uint64(0)
		for lane, digit := range terms[i][first:][:lanes] {
			if shift > 0 {
				digit = int8((int(digit) + 8) >> 4)
			} else if bits == 4 {
				digit = digit << 4 >> 4
			}
			sign := int(digit) >> 8 // −1 or 0: a branch on random digits would cost more than the addition
			buckets[lane], negative = &w.cells[(int(digit)^sign)-sign][lane], negative|uint64(sign&1)<<lane
		}
		gather(&w.addend, &buckets)
		addAffine(&w.addend, &w.points[i/lanes].yPlusX[0][i%lanes], negative, &w.scratch)
		scatter(&w.addend, &buckets)
	}
	w.running = identity
	for digit := largest; digit > 0; digit-- {
		buckets = w.row(digit)
		gather(&w.addend, &buckets)
		w.add(&w.running, &w.addend)
		w.add(&w.total, &w.running)
	}
}

// hasSmallOrder knows the five values of y that such points have, and the two that can also be written as y + p.
func hasSmallOrder(key [32]byte) bool {
	key[31] &= 0x7f
	return smallOrderYs[key]
}

var smallOrderYs = func() map[[32]byte]bool {
	nearP := func(lowest byte) [32]byte {
		return [32]byte(slices.Concat([]byte{lowest}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	return map[[32]byte]bool{
		{0}: true, {1}: true, nearP(0xec): true, nearP(0xed): true, nearP(0xee): true,
		[32]byte([]byte("\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05")): true,
		[32]byte([]byte("\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a")): true,
	}
}()
