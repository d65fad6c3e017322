package accounts

import (
	"runtime"
	"slices"

	"github.com/tallyport/quillway/internal/chain/accounts/prefetch"
	"github.com/tallyport/quillway/ledger"
)

const cacheLineBytes = 64

// emptyPage stands in for a page that a draft would add. Nothing writes to it.
var emptyPage page

// A patch is what a draft does to one page. Its hashes are worked out when the
// draft is finished, so that committing only copies them.
type patch struct {
	page    int
	changes []change // all of the draft's
	edits   []edit
	numbers []uint16      // of the nodes that change, level by level from the leaves
	hashes  []ledger.Hash // their new values

	// For each of those leaves, and then for each of the other nodes: see lineage.go.
	slots    [][ledger.AccountsPerLeaf]source
	children [][2]source
}

func (p *patch) childrenOf(node int) *[2]source { return &p.children[node-len(p.slots)] }

// An edit pairs a slot of a page with a place in a draft's changes, and sorts by slot.
type edit uint64

func (e edit) slot() uint32   { return uint32(e >> 32) }
func (e edit) change() uint32 { return uint32(e) }
func (e edit) leaf() uint32   { return e.slot() / ledger.AccountsPerLeaf }

// dealPatches deals the changes out to the pages that they touch.
func (l *layer) dealPatches() {
	l.patchAt = make([]int32, pagesFor(l.count))
	touchedPages := 0
	for i := range l.changes {
		size := &l.patchAt[l.changes[i].position/pageAccounts]
		if *size++; *size == 1 {
			touchedPages++
		}
	}
	l.patches = make([]patch, 0, touchedPages)
	room := make([]edit, len(l.changes))
	for number, size := range l.patchAt {
		if size > 0 {
			l.patches, room = append(l.patches, patch{page: number, changes: l.changes, edits: room[:0:size]}), room[size:]
			l.patchAt[number] = int32(len(l.patches))
		}
	}
	for i := range l.changes {
		position := l.changes[i].position
		p := l.patchOf(int(position / pageAccounts))
		p.edits = append(p.edits, edit(position%pageAccounts)<<32|edit(i))
	}
}

func (p *patch) root() ledger.Hash { return p.hashes[len(p.hashes)-1] }

// prefetchLinks is for an ancestor's patch, which may be nil. A link is followed from the root down, one miss after another.
func (p *patch) prefetchLinks() {
	const perLine, most = cacheLineBytes / 4, 8 * cacheLineBytes / 4
	if p == nil {
		return
	}
	for i := len(p.children) - 1; i >= max(len(p.children)-most, 0); i -= perLine {
		prefetch.At(&p.children[i])
	}
}

// mostNodes bounds how many nodes change.
func (p *patch) mostNodes() (most int) {
	for width := pageLeaves; width > 0; width /= 2 {
		most += min(width, len(p.edits))
	}
	return most
}

// number lists the nodes that change, in room for mostNodes, and returns where each level of them ends.
func (p *patch) number(room []uint16) (ends [pageDepth + 1]int) {
	slices.Sort(p.edits)
	numbers, last := room[:0], uint16(0)
	for _, e := range p.edits {
		if leaf := uint16(pageLeaves + e.leaf()); leaf != last {
			numbers, last = append(numbers, leaf), leaf
		}
	}
	ends[0] = len(numbers)
	for level, start := 0, 0; level < pageDepth; level++ {
		last = 0
		for _, child := range numbers[start:ends[level]] {
			if child/2 != last {
				numbers, last = append(numbers, child/2), child/2
			}
		}
		start, ends[level+1] = ends[level], len(numbers)
	}
	p.numbers = slices.Clip(numbers)
	return ends
}

func (p *patch) hashLeaves(leaves *leafHasher, old *page, l lineage) {
	warmed := 0
	for i := range p.slots {
		number := uint32(p.numbers[i] - pageLeaves)
		if warmed < len(p.edits) && p.edits[warmed].leaf() <= number {
			some := p.edits[warmed:min(warmed+lookupBatch, len(p.edits))]
			warmEdits(some, old, p.changes)
			warmed += len(some)
		}
		leaf := *old.leaf(number)
		for slot, s := range &p.slots[i] {
			if s.age > 0 {
				from := l.at(s)
				c, r := &from.changes[from.edits[s.index].change()], recordIn(leaf[:], uint32(slot))
				*r.key() = c.key
				r.setAccount(c.Account)
			}
		}
		leaves.add(&p.hashes[i], p.page, number, &leaf)
		prefetch.At(&old.nodes[p.numbers[i]^1])
	}
}

// hashLevel has the nodes from start to end worked out, whose children are known.
func (p *patch) hashLevel(nodes *nodeHasher, old *page, l lineage, start, end int) {
	for i := start; i < end; i++ {
		var children [2]*ledger.Hash
		for side, s := range p.childrenOf(i) {
			if s.age > 0 {
				children[side] = &l.at(s).hashes[s.index]
				prefetch.At(children[side])
			} else {
				children[side] = &old.nodes[2*int(p.numbers[i])+side]
			}
		}
		nodes.add(&p.hashes[i], children)
		prefetch.At(&old.nodes[p.numbers[i]^1]) // for the next level
	}
}

// apply writes the patch. It leaves alone the keys of accounts below position
// firstNew, because readers are comparing them.
func (p *patch) apply(to *page, firstNew uint32) {
	for _, e := range p.edits {
		c, r := &p.changes[e.change()], recordIn(to.records[:], e.slot())
		if c.position >= firstNew {
			*r.key() = c.key
		}
		r.setAccount(c.Account)
	}
	for i, number := range p.numbers {
		to.nodes[number] = p.hashes[i]
	}
}

// warmEdits reads what hashing the leaves of some edits will need, for no result, so that the cache misses overlap.
func warmEdits(edits []edit, old *page, changes []change) {
	var sum byte
	for _, e := range edits {
		c := &changes[e.change()]
		sum += c.key[0] + byte(c.Nonce)
	}
	for _, e := range edits {
		leaf := old.leaf(e.leaf())
		for at := 0; at < len(leaf); at += cacheLineBytes {
			sum += leaf[at]
		}
	}
	runtime.KeepAlive(sum)
}
