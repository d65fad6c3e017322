package catchup

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// A keeper is a gateway that must have a block before signers drop it, as one signer sees it.
type keeper struct {
	name     string
	noBucket bool        // it says that it has none apart from its data
	bucket   ledger.Hash // the name that it gave its bucket in the last two rounds; zero if it gave none, or two
	failing  bool        // its audit
	reach    uint64      // it has every body below this height that the signer has
}

// A release says which bodies a signer may drop, and why it may drop no more.
type release struct {
	below uint64
	Holdup
}

// A Holdup says what a signer keeps old blocks for.
type Holdup struct {
	NoKeeper bool     // it keeps them all
	Fault    string   // how the keepers' buckets fall short of what the settings promise; it then keeps them all too
	Slowest  []string // the keepers that have archived least, or count as no copy
	Failing  []string // those that count as no copy, since they have failed an audit
	Copied   uint64   // enough keepers have the blocks below this height, so those will go before the disk fills
}

// decideRelease lets a signer drop what every keeper has. So one honest keeper saves a block, however many lie. The price
// is that one which is dead, or says that it has nothing, holds the signers until the settings stop naming it, unless
// they allow for spares (decideWithSpares). A disk that fills changes nothing else, since a liar can bring that about.
//
// Keepers that the settings name must also have two buckets between them, so that a block outlives either. Under the
// first rule version the candidates are all the listed gateways, each may decline, and one bucket is enough.
func decideRelease(candidates []keeper, named bool) release {
	r, buckets, heard := release{below: math.MaxUint64}, map[ledger.Hash]bool{}, 0
	for _, k := range candidates {
		if k.noBucket && named {
			return release{Holdup: Holdup{Fault: fmt.Sprintf("the keeper %q has no bucket apart from its data folder", k.name)}}
		} else if k.noBucket {
			continue
		}
		if k.reach < r.below {
			r.below, r.Slowest = k.reach, nil
		}
		if k.reach == r.below {
			r.Slowest = append(r.Slowest, k.name)
		}
		if k.bucket != (ledger.Hash{}) {
			buckets[k.bucket], heard = true, heard+1
		}
	}
	switch {
	case len(r.Slowest) == 0:
		return release{Holdup: Holdup{NoKeeper: true}}
	case !named || len(buckets) >= ledger.MinKeepers:
		return r
	case heard == len(candidates):
		r.Fault = "the keepers all share one bucket"
	}
	return release{Holdup: r.Holdup}
}

// decideWithSpares lets a signer drop only what so many separate buckets have, at keepers that pass their audits. So one of
// those is honest while fewer keepers than that lie. Below dueBelow that is enough. Above it the signer waits for every keeper,
// which costs only room that it has, and leaves one that is away for a short time more places to fetch from.
func decideWithSpares(keepers []keeper, copies int, dueBelow uint64) release {
	every, reaches := decideRelease(keepers, true), map[ledger.Hash]uint64{} // by bucket
	r := release{Holdup: Holdup{Fault: every.Fault}}
	for _, k := range keepers {
		if k.failing {
			r.Failing = append(r.Failing, k.name)
		} else if !k.noBucket && k.bucket != (ledger.Hash{}) {
			reaches[k.bucket] = max(reaches[k.bucket], k.reach)
		}
	}
	if len(reaches) >= copies {
		r.Copied = slices.Sorted(maps.Values(reaches))[len(reaches)-copies]
		r.below, r.Fault = min(r.Copied, max(every.below, dueBelow)), ""
	} else if r.Fault == "" && !slices.ContainsFunc(keepers, func(k keeper) bool { return k.failing || k.bucket == ledger.Hash{} }) {
		r.Fault = fmt.Sprintf("the keepers have %d separate buckets, and the settings ask for %d copies", len(reaches), copies)
	}
	for _, k := range keepers {
		if k.failing || k.bucket == (ledger.Hash{}) || k.reach <= r.Copied {
			r.Slowest = append(r.Slowest, k.name)
		}
	}
	return r
}
