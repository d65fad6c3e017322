package base

import "encoding/binary"

// Orphans visits every block that this node has ever read and that is not on the fork, parents first. Its depth is how
// many blocks a reorg drops that leaves it for the fork. It reads the whole copy, so it is not for a running node.
func (f *Fork) Orphans(visit func(b *Block, depth uint64)) error {
	s, onFork := f.store, map[offset]bool{}
	for r := f.tip; r != s.origin; r = s.read(r.parent) {
		if r == nil {
			return errDamaged
		}
		onFork[r.at] = true
	}
	s.mu.Lock()
	end := s.end
	s.mu.Unlock()
	depths := map[offset]uint64{}
	for at := offset(len(storeMagic)); at < end; {
		r, frame := s.load(at, end)
		if r == nil {
			return errDamaged
		}
		if !onFork[at] {
			depths[at] = depths[r.parent] + 1
			visit(&r.Block, depths[at])
		}
		at += frameBytes + offset(binary.BigEndian.Uint32(frame[:]))
	}
	return nil
}
