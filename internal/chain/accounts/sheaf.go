package accounts

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// Among many accounts a quick block changes only a few in each page. That is too few to fill the lanes of a hash, or to have
// many cache misses overlap. So neighbouring patches are hashed together, a level at a time, and share their allocations.
// See journal/sixteen-hashes-at-a-time.md.

// sheafEdits is enough to fill most batches of a level, and leaves a block of 1,500 transfers a few sheaves for each core.
const sheafEdits = 256

// A sheaf is a run of a draft's patches.
type sheaf []patch

func sheavesOf(patches []patch) (sheaves []sheaf) {
	for len(patches) > 0 {
		count := 0
		for edits := 0; count < len(patches) && edits < sheafEdits; count++ {
			edits += len(patches[count].edits)
		}
		sheaves, patches = append(sheaves, patches[:count]), patches[count:]
	}
	return sheaves
}

// hash works out every node that the patches change, on top of the committed pages and of some layers, oldest first.
func (s sheaf) hash(salts *salts, committed []*page, uncommitted []*layer) {
	ends, leaves, nodes := s.number()
	lineages, olds := make([]lineage, len(s)), make([]*page, len(s))
	room, was, leafHasher := make(lineage, len(s)*(1+len(uncommitted))), make([]source, nodes), salts.hasher(leaves)
	for i := range s {
		p := &s[i]
		lineages[i], olds[i] = append(carve(&room, 1+len(uncommitted))[:0], p), &emptyPage
		for _, below := range slices.Backward(uncommitted) {
			lineages[i] = append(lineages[i], below.patchOf(p.page))
			below.patchOf(p.page).prefetchLinks()
		}
		if p.page < len(committed) {
			olds[i] = committed[p.page]
		}
	}
	for i := range s {
		lineages[i].link(was[:len(s[i].numbers)])
		s[i].hashLeaves(leafHasher, olds[i], lineages[i])
	}
	leafHasher.flush()
	nodeHasher := new(nodeHasher)
	for level := range pageDepth {
		for i := range s {
			s[i].hashLevel(nodeHasher, olds[i], lineages[i], ends[i][level], ends[i][level+1])
		}
		nodeHasher.flush()
	}
}

// number lists the nodes that each patch changes, and makes room for them. It returns where each patch's levels end, how many
// leaves change in all, and the most nodes of any one patch.
func (s sheaf) number() (ends [][pageDepth + 1]int, leaves, mostNodes int) {
	most, nodes := 0, 0
	for i := range s {
		most += s[i].mostNodes()
	}
	ends, numbers := make([][pageDepth + 1]int, len(s)), make([]uint16, most)
	for i := range s {
		ends[i] = s[i].number(numbers[nodes:])
		leaves, nodes, mostNodes = leaves+ends[i][0], nodes+len(s[i].numbers), max(mostNodes, len(s[i].numbers))
	}
	hashes, slots, children := make([]ledger.Hash, nodes), make([][ledger.AccountsPerLeaf]source, leaves), make([][2]source, nodes-leaves)
	for i := range s {
		p := &s[i]
		p.hashes, p.slots, p.children = carve(&hashes, len(p.numbers)), carve(&slots, ends[i][0]), carve(&children, len(p.numbers)-ends[i][0])
	}
	return ends, leaves, mostNodes
}

// carve takes so many items from the front of some room.
func carve[S ~[]T, T any](room *S, count int) (taken S) {
	taken, *room = (*room)[:count:count], (*room)[count:]
	return taken
}

// A nodeHasher gathers inner nodes, and fetches all their children at once. It is for one goroutine.
type nodeHasher struct {
	count    int
	into     [lookupBatch]*ledger.Hash
	children [lookupBatch][2]*ledger.Hash
	pairs    [2 * lookupBatch]ledger.Hash
	sums     [lookupBatch]ledger.Hash
}

// add has a node's hash written to into, by the time that flush returns. Its children must not change until then.
func (h *nodeHasher) add(into *ledger.Hash, children [2]*ledger.Hash) {
	h.into[h.count], h.children[h.count] = into, children
	if h.count++; h.count == lookupBatch {
		h.flush()
	}
}

func (h *nodeHasher) flush() {
	for i := range h.count {
		h.pairs[2*i], h.pairs[2*i+1] = *h.children[i][0], *h.children[i][1]
	}
	hashPairs(h.sums[:h.count], h.pairs[:])
	for i := range h.count {
		*h.into[i] = h.sums[i]
	}
	h.count = 0
}
