package model

import "strings"

const maxBlocks = 16

// A block is its place in a Tree. Block 0 is the signed tip from which a search begins.
type block uint8

// A Tree has the blocks that producers may propose.
type Tree struct {
	size     block
	parent   [maxBlocks]block
	height   [maxBlocks]uint8
	path     [maxBlocks]blockSet // each block and its ancestors
	switches blockSet
	bodiless blockSet // their heads come, and nobody serves their transfers
}

// A blockSet has a bit for each block.
type blockSet uint16

func (s blockSet) has(b block) bool { return s>>b&1 == 1 }

// NewTree takes its branches, with a letter for each block: "aaa" and "ab" share their first block, and then part.
// The letter s is a switch block, and x a block that nobody serves.
func NewTree(branches ...string) *Tree {
	t, places := &Tree{size: 1}, map[string]block{}
	t.path[0] = 1
	for _, branch := range branches {
		for height := 1; height <= len(branch); height++ {
			name := branch[:height]
			if places[name] != 0 {
				continue
			}
			b, parent := t.size, places[name[:height-1]]
			places[name], t.size = b, b+1
			t.parent[b], t.height[b], t.path[b] = parent, uint8(height), t.path[parent]|1<<b
			if strings.HasSuffix(name, "s") {
				t.switches |= 1 << b
			} else if strings.HasSuffix(name, "x") {
				t.bodiless |= 1 << b
			}
		}
	}
	return t
}

// extends is true of a block and itself too.
func (t *Tree) extends(b, ancestor block) bool { return t.path[b].has(ancestor) }

// above returns a block and its ancestors, down to the one above a tip that it extends.
func (t *Tree) above(tip, b block) blockSet { return t.path[b] &^ t.path[tip] }

// A mark names a certificate, or a vote. Turns count from 1, so the zero mark is none.
type mark struct {
	turn  uint8
	block block
}

// later orders marks by turn, and then by height.
func (t *Tree) later(a, b mark) bool {
	return a.turn > b.turn || a.turn == b.turn && t.height[a.block] > t.height[b.block]
}
