package base

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// OpenPlaces is how many anchors count in a base block whoever posted them. They go to the highest burns.
//
// Refuting a false certificate takes a pairing, which every node that ever starts must repeat, so junk is
// given no more room than this. Whether a signed anchor counts without an open place depends on the
// signed chain, and so is for package finality to say.
const OpenPlaces = 4

// A candidate is an anchor that is in a base block, and may not be worth keeping.
type candidate struct {
	ledger.Posting
	op, transaction []byte
	burnt           uint64
	index           int // of the transaction
	open            bool
}

// keepAnchors returns, in base order, the candidates that may count: the newest that each key has signed, and
// the unsigned ones that have an open place.
func keepAnchors(chainID ledger.Hash, candidates []*candidate) []*candidate {
	slices.SortStableFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.BaseHeight, a.BaseHeight), cmp.Compare(b.Height, a.Height))
	})
	var kept, open []*candidate
	seen := map[ledger.Key]bool{}
	for _, c := range candidates {
		if c.Producer == (ledger.Key{}) || !seen[c.Producer] && c.Signed(chainID) {
			seen[c.Producer], kept = true, append(kept, c)
		}
	}
	slices.SortFunc(kept, func(a, b *candidate) int { return cmp.Or(cmp.Compare(b.burnt, a.burnt), cmp.Compare(a.index, b.index)) })
	for _, c := range kept {
		repeats := func(other *candidate) bool { return bytes.Equal(other.op, c.op) }
		if len(open) < OpenPlaces && !slices.ContainsFunc(open, repeats) {
			c.open, open = true, append(open, c)
		}
	}
	kept = slices.DeleteFunc(kept, func(c *candidate) bool { return !c.open && c.Producer == ledger.Key{} })
	slices.SortFunc(kept, func(a, b *candidate) int { return cmp.Compare(a.index, b.index) })
	return kept
}
