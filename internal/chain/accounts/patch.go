package accounts

import (
	"crypto/sha256"
	"runtime"
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// emptyPage stands in for a page that a draft would add. Nothing writes to it.
var emptyPage page

// A patch is what a draft does to one page. Its hashes are worked out when the
// draft is finished, so that committing only copies them.
type patch struct {
	page    int
	edits   []edit
	numbers []uint16      // of the nodes that change, level by level from the leaves
	hashes  []ledger.Hash // their new values
}

// An edit pairs a slot of a page with a place in a draft's changes, and sorts by slot.
type edit uint64

func (e edit) slot() uint32   { return uint32(e >> 32) }
func (e edit) change() uint32 { return uint32(e) }
func (e edit) leaf() uint32   { return e.slot() / ledger.AccountsPerLeaf }

// patchesOf deals the changes out to the pages that they touch.
func patchesOf(changes []change, pages int) []patch {
	sizes := make([]int, pages)
	for i := range changes {
		sizes[changes[i].position/pageAccounts]++
	}
	patches, room := make([]patch, pages), make([]edit, len(changes))
	for number, size := range sizes {
		patches[number], room = patch{page: number, edits: room[:0:size]}, room[size:]
	}
	for i := range changes {
		position := changes[i].position
		p := &patches[position/pageAccounts]
		p.edits = append(p.edits, edit(position%pageAccounts)<<32|edit(i))
	}
	return slices.DeleteFunc(patches, func(p patch) bool { return len(p.edits) == 0 })
}

// hash works out every node that the patch changes, and returns the page's new root.
func (p *patch) hash(old *page, changes []change) ledger.Hash {
	slices.Sort(p.edits)
	most := 0
	for width := pageLeaves; width > 0; width /= 2 {
		most += min(width, len(p.edits))
	}
	p.numbers, p.hashes = make([]uint16, 0, most), make([]ledger.Hash, 0, most)
	p.hashLeaves(old, changes)
	children := make([]ledger.Hash, 0, 2*len(p.numbers))
	for level, start := 0, 0; level < pageDepth; level++ {
		start = p.hashLevel(old, start, children)
	}
	return p.hashes[len(p.hashes)-1]
}

func (p *patch) hashLeaves(old *page, changes []change) {
	for i, warmed := 0, 0; i < len(p.edits); {
		if i >= warmed {
			warmed = min(i+lookupBatch, len(p.edits))
			warmEdits(p.edits[i:warmed], old, changes)
		}
		number := p.edits[i].leaf()
		leaf := *old.leaf(number)
		for ; i < len(p.edits) && p.edits[i].leaf() == number; i++ {
			c, r := &changes[p.edits[i].change()], recordIn(leaf[:], p.edits[i].slot()%ledger.AccountsPerLeaf)
			*r.key() = c.key
			r.setAccount(c.Account)
		}
		p.numbers, p.hashes = append(p.numbers, uint16(pageLeaves+number)), append(p.hashes, sha256.Sum256(leaf[:]))
	}
}

// hashLevel appends the parents of the nodes from start on, and returns where they begin.
func (p *patch) hashLevel(old *page, start int, children []ledger.Hash) int {
	end := len(p.numbers)
	for i := start; i < end; {
		parent := p.numbers[i] / 2
		pair := [2]ledger.Hash(old.nodes[2*int(parent):])
		for ; i < end && p.numbers[i]/2 == parent; i++ {
			pair[p.numbers[i]%2] = p.hashes[i]
		}
		p.numbers, children = append(p.numbers, parent), append(children, pair[:]...)
	}
	p.hashes = p.hashes[:len(p.numbers)]
	hashPairs(p.hashes[end:], children)
	return end
}

// apply writes the patch. It leaves alone the keys of accounts below position
// firstNew, because readers are comparing them.
func (p *patch) apply(to *page, changes []change, firstNew uint32) {
	for _, e := range p.edits {
		c, r := &changes[e.change()], recordIn(to.records[:], e.slot())
		if c.position >= firstNew {
			*r.key() = c.key
		}
		r.setAccount(c.Account)
	}
	for i, number := range p.numbers {
		to.nodes[number] = p.hashes[i]
	}
}

// warmEdits reads what hashing some edits will need, for no result, so that the cache misses overlap.
func warmEdits(edits []edit, old *page, changes []change) {
	const cacheLineBytes = 64
	var sum byte
	for _, e := range edits {
		c := &changes[e.change()]
		sum += c.key[0] + byte(c.Nonce)
	}
	before := uint32(0)
	for _, e := range edits {
		leaf := old.leaf(e.leaf())
		for at := 0; at < len(leaf); at += cacheLineBytes {
			sum += leaf[at]
		}
		for node, read := pageLeaves+e.leaf(), before; node != read; node, read = node/2, read/2 {
			sum += old.nodes[node][0]
		}
		before = pageLeaves + e.leaf()
	}
	runtime.KeepAlive(sum)
}
