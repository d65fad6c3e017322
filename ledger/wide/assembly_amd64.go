//go:build gc && !purego

package wide

// These are in curve_amd64.s and field_amd64.s. arithmetic_amd64.go says what they do.

//go:noescape
func mulIFMA(dst, x, y *element)

//go:noescape
func mulAVX2(dst, x, y *element)

//go:noescape
func addIFMA(dst, x, y *element)

//go:noescape
func addAVX2(dst, x, y *element)

//go:noescape
func subIFMA(dst, x, y *element)

//go:noescape
func subAVX2(dst, x, y *element)

//go:noescape
func reduceIFMA(x *element)

//go:noescape
func reduceAVX2(x *element)

//go:noescape
func prepareAVX2(x *element)

//go:noescape
func squareIFMA(x *element, count, times int)

//go:noescape
func squareAVX2(x *element, count, times int)

//go:noescape
func gatherIFMA(dst *point, cells *[lanes]*cell)

//go:noescape
func gatherAVX2(dst *point, cells *[lanes]*cell)

//go:noescape
func scatterIFMA(src *point, cells *[lanes]*cell)

//go:noescape
func scatterAVX2(src *point, cells *[lanes]*cell)

//go:noescape
func addPointsIFMA(p, q *point, twoD *element, scratch *scratch)

//go:noescape
func addAffineIFMA(p *point, lane *uint64, negative uint64, scratch *scratch)

//go:noescape
func doublePointIFMA(p *point, times int, scratch *scratch)

//go:noescape
func spreadAVX2(dst *[3]element, lane *uint64, negative uint64)
