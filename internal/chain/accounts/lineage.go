package accounts

import "github.com/tallyport/quillway/ledger"

// A draft's root depends on nodes that its uncommitted ancestors have changed, and that the state's tree lacks. To search
// each ancestor for each node would make a block's cost grow with their number. So patches form a persistent tree: each node
// that a patch changes says where the newest version of each of its children is, and each leaf likewise of its accounts.

// MaxDepth is how many drafts can be finished on top of each other before the first is committed.
const MaxDepth = 128

// A source says where the newest version of a node or an account is, as one patch sees it. The zero value is the state.
type source struct {
	age   uint8  // 1 for that patch, 2 for its parent block's patch of the same page, and so on
	index uint16 // in that patch's numbers, or its edits
}

// A lineage is the patches of one page: a draft's, and then its uncommitted ancestors', newest first. It has nil for a block
// that left the page alone.
type lineage []*patch

func (l lineage) at(s source) *patch { return l[s.age-1] }

// root returns where the page's root was before the draft.
func (l lineage) root() source {
	for i, p := range l[1:] {
		if p != nil {
			return source{uint8(i + 2), uint16(len(p.numbers) - 1)}
		}
	}
	return source{}
}

// inherit copies the sources that an ancestor's node has. Those that have been committed since become the state.
func (l lineage) inherit(into []source, from source, sources []source) {
	for i, s := range sources {
		if age := int(s.age) + int(from.age) - 1; s.age > 0 && age <= len(l) {
			into[i] = source{uint8(age), s.index}
		}
	}
}

// link fills in the sources of the draft's patch, from the root down. Its numbers, read backwards, are in breadth-first order.
// It overwrites was, which has a place for each.
func (l lineage) link(was []source) {
	p := l[0]
	leaves, child := len(p.slots), len(p.numbers)-2
	was[len(was)-1] = l.root()
	for i := len(was) - 1; i >= leaves; i-- {
		pair := p.childrenOf(i)
		if was[i].age > 0 {
			l.inherit(pair[:], was[i], l.at(was[i]).childrenOf(int(was[i].index))[:])
		}
		for ; child >= 0 && p.numbers[child]/2 == p.numbers[i]; child-- {
			side := p.numbers[child] % 2
			was[child], pair[side] = pair[side], source{1, uint16(child)}
		}
	}
	for i, s := range was[:leaves] {
		if s.age > 0 {
			l.inherit(p.slots[i][:], s, l.at(s).slots[s.index][:])
		}
	}
	leaf := 0
	for i, e := range p.edits {
		if uint32(p.numbers[leaf]) != pageLeaves+e.leaf() {
			leaf++
		}
		p.slots[leaf][e.slot()%ledger.AccountsPerLeaf] = source{1, uint16(i)}
	}
}
