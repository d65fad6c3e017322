package main

// Refs and their window, written from docs/reference/formats.md alone.

import "slices"

// The flags of a transfer's first byte.
const hasTag, hasRef, hasDeadline = 0x80, 0x40, 0x20

type stub [16]byte

func stubOf(from hash, ref []byte) stub { h := sum(from[:], ref); return stub(h[:]) }

func namedRef(from hash, name string) []byte {
	h := sum([]byte("quillway/ref/v1"), from[:], []byte(name))
	h[0] |= 0x80
	return h[:16]
}

func unnamedRef() []byte { ref := random(16); ref[0] &^= 0x80; return ref }

func (t transfer) stub() stub { return stubOf(t.from(), t.parts().ref) }

func (t transfer) closes() bool {
	return t[0]&hasRef != 0 && t.kind() == kindPay && t.amount() == 0 && t.from() == t.to()
}

// A refWindow holds the stubs of the blocks above its floor.
type refWindow struct {
	floor  uint64
	used   map[stub]bool // nil until the chain's first ref
	blocks []stubBlock
	open   []stub // of the block that is being executed
}

type stubBlock struct {
	height uint64
	stubs  []stub
	runs   [][]byte
}

func (w *refWindow) has(s stub) bool { return w.used[s] }

func (w *refWindow) add(s stub) {
	if w.used == nil {
		w.used = map[stub]bool{}
	}
	w.used[s], w.open = true, append(w.open, s)
}

func (w *refWindow) endBlock(height uint64, rules *settings) {
	if len(w.open) > 0 {
		b := stubBlock{height: height, stubs: w.open}
		for run := range slices.Chunk(w.open, 65536) {
			var all []byte
			for _, s := range run {
				all = append(all, s[:]...)
			}
			h := sum(all)
			b.runs = append(b.runs, append(be.AppendUint32(u64(height), uint32(len(run))), h[:]...))
		}
		w.blocks, w.open = append(w.blocks, b), nil
	}
	for len(w.blocks) > 0 && (w.blocks[0].height+rules.refBlocks <= height || uint64(len(w.used)) > rules.refStubs) {
		for _, s := range w.blocks[0].stubs {
			delete(w.used, s)
		}
		w.floor, w.blocks = w.blocks[0].height, w.blocks[1:]
	}
}

func (w *refWindow) hash() hash {
	var runs [][]byte
	for _, b := range w.blocks {
		runs = append(runs, b.runs...)
	}
	return sum([]byte("quillway/window/v1"), be.AppendUint32(u64(w.floor), uint32(len(runs))), slices.Concat(runs...))
}
