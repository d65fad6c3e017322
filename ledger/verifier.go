package ledger

import (
	"bytes"
	"fmt"
	"math"
	"sync"
)

// A Verifier checks proofs against a genesis, and remembers the switch blocks that they carry. So it checks
// each signer set only once, and once it has seen a set retire, it refuses that set's certificates for later
// blocks. It is safe for concurrent use.
type Verifier struct {
	genesis *Genesis

	mu     sync.Mutex
	known  Lineage  // only ever appended to
	blocks []Anchor // its switch blocks
}

// NewVerifier returns a verifier that knows only the first signer set.
func NewVerifier(genesis *Genesis) *Verifier {
	return &Verifier{genesis: genesis, known: newLineage(genesis)}
}

// Signers returns the set that follows a chain's switch blocks. They must include every one that
// the verifier has seen.
func (v *Verifier) Signers(switches []Signed) (*SignerSet, error) {
	lineage, err := v.followBelow(switches, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	return lineage.At(math.MaxUint64), nil
}

// followBelow checks that a proof carries the switch blocks below a height, and no others.
func (v *Verifier) followBelow(switches []Signed, height uint64) (*Lineage, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for i := range switches {
		if block := &switches[i]; block.Height >= height {
			return nil, fmt.Errorf("switch block %d has no bearing on block %d", block.Height, height)
		} else if err := v.learn(i, block); err != nil {
			return nil, fmt.Errorf("switch block %d: %w", block.Height, err)
		}
	}
	known := v.known
	if n := len(switches); n < len(known.heights) && known.heights[n] < height {
		return nil, fmt.Errorf("the proof leaves out switch block %d, which retired signer set %d", known.heights[n], n)
	}
	return &known, nil
}

// learn takes the chain's i-th switch block, after all those before it.
func (v *Verifier) learn(i int, block *Signed) error {
	l := &v.known
	if i < len(v.blocks) {
		switch known, shown := v.blocks[i], block.Anchor(); {
		case shown.Hash != known.Hash:
			return fmt.Errorf("it contradicts switch block %d, which an earlier proof carried", known.Height)
		case bytes.Equal(shown.Op(), known.Op()):
			return nil
		default: // another certificate, which must hold too if the proof is to convince anyone else
			return shown.Verify(v.genesis.ChainID(), l.sets[i])
		}
	}
	if err := l.extend(v.genesis.ChainID(), block); err != nil {
		return err
	}
	v.blocks = append(v.blocks, block.Anchor())
	return nil
}
