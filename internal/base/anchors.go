package base

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// OpenPlaces is how many anchors count in a base block besides those that producers sign.
//
// Verifying a certificate takes a pairing, which every node that ever starts must repeat. So only a few anchors
// count: the newest of each producer that HasPlace, which junk cannot displace, and this many others, which go
// to whoever burns the most.
const OpenPlaces = 4

// HasPlace reports whether a producer's signed anchor counts in the child of a base block. The
// founding standing producers always have a place, since a ranking can be bought.
func HasPlace(genesis *ledger.Genesis, parent *Block, producer ledger.Key) bool {
	return parent.Ranking.Has(producer) || genesis.Settings.Standing.Has(producer)
}

// A candidate is an anchor that is in a base block, and may not count.
type candidate struct {
	ledger.Posting
	op, transaction []byte
	burnt           uint64
	index           int // of the transaction
}

// chooseAnchors takes a block's candidates in base order, and returns those that count.
func chooseAnchors(genesis *ledger.Genesis, parent *Block, candidates []*candidate) (chosen []*candidate) {
	slices.SortStableFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.BaseHeight, a.BaseHeight), cmp.Compare(b.Height, a.Height))
	})
	placed := map[ledger.Key]bool{}
	var others []*candidate
	for _, c := range candidates {
		switch {
		case c.Producer == ledger.Key{} || !HasPlace(genesis, parent, c.Producer):
			others = append(others, c)
		case !placed[c.Producer] && c.Signed(genesis.ChainID()):
			placed[c.Producer], chosen = true, append(chosen, c)
		}
	}
	slices.SortFunc(others, func(a, b *candidate) int { return cmp.Or(cmp.Compare(b.burnt, a.burnt), cmp.Compare(a.index, b.index)) })
	for _, c := range others {
		repeated := slices.ContainsFunc(chosen, func(other *candidate) bool { return bytes.Equal(other.op, c.op) })
		if len(chosen) < len(placed)+OpenPlaces && !repeated {
			chosen = append(chosen, c)
		}
	}
	slices.SortFunc(chosen, func(a, b *candidate) int { return cmp.Compare(a.index, b.index) })
	return chosen
}
