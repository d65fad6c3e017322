package relay

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// A stripe costs every node a frame from each owner, however small its chunk is, and at 20 blocks a second those frames are
// most of a signer's work. So a small chunk of a quick block goes in a narrow code: only the heaviest signers own a piece, one
// each. Any missingPercent of the whole weight may still be mute. The price is in bytes, since each of few owners sends more.
// See journal/narrow-stripes.md.
const (
	// narrowBytesPerSecond is the most that an owner sends, if each block is one chunk. It sends each parcel in a burst, which
	// at that rate lasts no longer than longestNarrowBurst.
	narrowBytesPerSecond = 10e6
	longestNarrowBurst   = 100 * time.Millisecond
	// mostNeeded bounds the narrow codes of a set: there is one for each number of pieces that rebuild a chunk.
	mostNeeded = 32
	// A narrow code has at most two thirds of the wide one's owners, and spares at least leastSpared.
	leastSpared = 32
)

// narrowShares gives a piece to each of the fewest signers of whom so many are always heard. It fails if there are too few.
func narrowShares(set *ledger.SignerSet, needed int) (s shares, ok bool) {
	heaviestFirst := make([]int, len(set.Signers))
	for i := range heaviestFirst {
		heaviestFirst[i] = i
	}
	slices.SortStableFunc(heaviestFirst, func(a, b int) int { return cmp.Compare(set.Signers[b].Weight, set.Signers[a].Weight) })
	// The cheapest way to leave a node short is to silence all the owners but the needed-1 heaviest.
	s = shares{first: make([]int, 1, len(set.Signers)+1), needed: needed, owners: needed - 1, largest: 1}
	for price := uint64(0); price <= scale(set.Total(), missingPercent, 100); s.owners++ {
		if s.owners >= len(set.Signers) {
			return shares{}, false
		}
		price += set.Signers[heaviestFirst[s.owners]].Weight
	}
	for i := range set.Signers {
		if s.first = append(s.first, s.pieces()); slices.Contains(heaviestFirst[:s.owners], i) {
			s.first[i+1]++
		}
	}
	return s, true
}

// newNarrowCode returns nil if such a code would spare too few frames.
func (c *Code) newNarrowCode(needed int) *Code {
	s, ok := narrowShares(c.set, needed)
	if !ok || s.owners > min(c.owners*2/3, c.owners-leastSpared) {
		return nil
	}
	narrow := newCode(c.set, s, sha256.Sum256(append(c.name[:], byte(needed))))
	narrow.rung = uint8(needed)
	return narrow
}

// narrowest returns the code with the fewest owners in which no parcel of a chunk has more pieces than mostParcelBytes. That
// may be this wide one.
func (c *Code) narrowest(chunkBytes, mostParcelBytes int) *Code {
	if chunkBytes <= 0 || chunkBytes > mostNeeded*mostParcelBytes {
		return c
	}
	narrow := c.narrow[(chunkBytes-1)/mostParcelBytes]()
	if narrow == nil || !narrow.allows(chunkBytes) {
		return c
	}
	return narrow
}

// IsQuick reports whether blocks come so often that operators are told to give every signer 100 Mbit/s. A window alone
// does not say so, since a long slack gives slow blocks one too, and that is a remedy for thin links.
func IsQuick(tip *ledger.Tip) bool {
	return tip.Window() > 1 && tip.BlockInterval() <= 250*time.Millisecond
}

// narrowParcelBytes bounds the pieces of a narrow parcel. It is 0 where all stripes are wide: slow blocks have few stripes,
// and nodes of earlier releases know no other code.
func narrowParcelBytes(tip *ledger.Tip) int {
	if !IsQuick(tip) {
		return 0
	}
	listeners := len(tip.Signers.Signers) + len(tip.Settings.Gateways) + len(tip.Settings.Standing)
	return int(narrowBytesPerSecond*min(tip.BlockInterval(), longestNarrowBurst).Seconds())/listeners - parcelOverheadBytes
}
