package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// dice is a run's only source of chance.
type dice struct{ *rand.Rand }

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, mix(0, seed)))} }

func (d dice) chance(percent int) bool { return percent > 0 && d.IntN(100) < percent }

func (d dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)+1))
}

// upTo is as likely to give a tiny wait as a long one.
func (d dice) upTo(most time.Duration) time.Duration { return d.between(0, most>>d.IntN(6)) }

func (d dice) hash() (h ledger.Hash) {
	binary.LittleEndian.PutUint64(h[:], d.Uint64())
	return h
}

// some is any group, with small and large ones as likely as halves.
func (d dice) some() group {
	switch a, b := group(d.Uint64()), group(d.Uint64()); d.IntN(3) {
	case 0:
		return a & b
	case 1:
		return a | b
	default:
		return a
	}
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func shuffled[T any](d dice, list []T) []T {
	out := make([]T, len(list))
	for i, j := range d.Perm(len(list)) {
		out[i] = list[j]
	}
	return out
}
