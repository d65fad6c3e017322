// Package sortition turns the commitments of a base fork into a ranking of producers.
// It is pure, and its arithmetic is in integers, so every node gets the same answer.
package sortition

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"math/big"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// Window is how many base blocks a producer's burns are remembered for.
const Window = 6

// Seed returns a base block's seed. The seed of the genesis's base block is its hash.
func Seed(parentSeed, block ledger.Hash) ledger.Hash {
	return sha256.Sum256(slices.Concat(parentSeed[:], block[:]))
}

// Counts reports whether a commitment that landed at this height takes part. A very late one does
// not, or anyone could keep a retired producer in the ranking by posting its old bids again.
func Counts(m *ledger.Commitment, height uint64) bool {
	return m.Burn > 0 && m.BaseHeight <= height && height-m.BaseHeight < Window
}

// Rank returns the ranking of the base block at this height. landed[i] holds the commitments in
// the block i below it, for Window blocks, or as many as follow the genesis's base block.
func Rank(height uint64, seed ledger.Hash, landed [][]ledger.Commitment, parent ledger.Ranking) ledger.Ranking {
	bidders := gather(height, landed[:min(len(landed), Window)])
	winner, drawn := draw(seed, bidders)
	if !drawn {
		winner = parent[0]
		if i := slices.IndexFunc(bidders, func(b *bidder) bool { return b.Key == winner.Key }); i >= 0 {
			winner = bidders[i].Producer
		}
	}
	ranking := ledger.Ranking{winner}
	admit := func(p ledger.Producer) {
		if len(ranking) < ledger.MaxRanking && !ranking.Has(p.Key) {
			ranking = append(ranking, p)
		}
	}
	slices.SortStableFunc(bidders, func(a, b *bidder) int { return cmp.Compare(b.median(), a.median()) })
	for _, b := range bidders {
		admit(b.Producer)
	}
	for _, p := range parent {
		admit(p)
	}
	return ranking
}

// bidder is what the window says about one producer.
type bidder struct {
	ledger.Producer          // with the address of its newest commitment
	newest          uint64   // the height that commitment was meant for
	burns           []uint64 // its largest in each block of the window; 1 for a gap
	onTime          uint64   // its largest that is meant for this block; 0 for none
}

// gather returns the window's bidders in order of key.
func gather(height uint64, landed [][]ledger.Commitment) []*bidder {
	byKey := make(map[ledger.Key]*bidder)
	for age, commitments := range slices.Backward(landed) {
		for _, m := range commitments {
			if !Counts(&m, height-uint64(age)) {
				continue
			}
			b := byKey[m.Key]
			if b == nil {
				b = &bidder{burns: slices.Repeat([]uint64{1}, len(landed))}
				byKey[m.Key] = b
			}
			if m.BaseHeight >= b.newest {
				b.Producer, b.newest = m.Producer, m.BaseHeight
			}
			b.burns[age] = max(b.burns[age], m.Burn)
			if m.BaseHeight == height {
				b.onTime = max(b.onTime, m.Burn)
			}
		}
	}
	return slices.SortedFunc(maps.Values(byKey), func(a, b *bidder) int { return bytes.Compare(a.Key[:], b.Key[:]) })
}

// median is the lower of the two middle burns: their mean would let a huge burn buy half its size.
func (b *bidder) median() uint64 {
	return slices.Sorted(slices.Values(b.burns))[(len(b.burns)-1)/2]
}

func (b *bidder) weight() *big.Int { return new(big.Int).SetUint64(min(b.onTime, b.median())) }

// draw lays the weights end to end, and picks the point that is the seed modulo their sum.
func draw(seed ledger.Hash, bidders []*bidder) (winner ledger.Producer, drawn bool) {
	total := new(big.Int)
	for _, b := range bidders {
		total.Add(total, b.weight())
	}
	if total.Sign() == 0 {
		return ledger.Producer{}, false
	}
	point := new(big.Int).SetBytes(seed[:])
	point.Mod(point, total)
	for i := 0; ; i++ {
		if point.Sub(point, bidders[i].weight()).Sign() < 0 {
			return bidders[i].Producer, true
		}
	}
}
