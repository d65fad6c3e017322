package history

import "github.com/tallyport/quillway/ledger"

// A lineage is every change of signers so far, read once for all proofs. It never changes.
type lineage struct {
	blocks ledger.Lineage
	counts map[string]int // of the first so many blocks, by their ID
	newest ledger.Hash    // of the set that they lead to
}

// lineage returns the changes of signers up to the chain's tip.
func (s *Store) lineage() (*lineage, error) {
	inOffice := s.chain.Tip().NextSigners
	if l := s.lastLineage.Load(); l != nil && l.newest == inOffice {
		return l, nil
	}
	s.readingLineage.Lock() // after a change, every waiting wallet comes here at once
	defer s.readingLineage.Unlock()
	l := &lineage{counts: map[string]int{}, newest: s.chain.Tip().Genesis.Signers.Hash()}
	heights := s.chain.SignerChanges()
	if last := s.lastLineage.Load(); last != nil && len(last.blocks) == len(heights) {
		return last, nil
	}
	for i, height := range heights {
		signed, err := s.chain.Signed(height)
		if err != nil {
			return nil, err
		}
		l.blocks, l.newest = append(l.blocks, *signed), signed.NextSigners
		l.counts[l.blocks.ID()] = i + 1
	}
	s.lastLineage.Store(l)
	return l, nil
}

func (l *lineage) switchesFor(height uint64, known string) ledger.Lineage {
	needed := l.blocks.For(height)
	return needed[min(l.counts[known], len(needed)):]
}

// SwitchesThrough returns the changes of signers up to a height, but for those of the lineage whose ID a client knows.
func (s *Store) SwitchesThrough(height uint64, known string) (ledger.Lineage, error) {
	l, err := s.lineage()
	if err != nil {
		return nil, err
	}
	return l.switchesFor(height, known).Below(height + 1), nil
}

// KnownThrough returns the height of the last change of signers in the lineage with this ID, or 0 if there is no such lineage.
func (s *Store) KnownThrough(known string) (uint64, error) {
	l, err := s.lineage()
	if err != nil || l.counts[known] == 0 {
		return 0, err
	}
	return l.blocks[l.counts[known]-1].Height, nil
}

// KnowsAllSigners reports whether it is plain, without reading the disk, that a client's proofs need no changes of signers.
func (s *Store) KnowsAllSigners(known string) bool {
	l := s.lastLineage.Load()
	return l != nil && l.newest == s.chain.Tip().NextSigners && l.counts[known] == len(l.blocks)
}
