package ledger

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A BaseChain knows which blocks are on the base chain's heaviest fork. Anyone can mine a few
// headers that link to nothing, so those in a receipt count only on the word of a BaseChain that
// the verifier has its own reason to trust.
type BaseChain interface {
	Holds(ctx context.Context, block Hash) (bool, error)
}

// Checkpoints is a BaseChain that knows only these blocks.
type Checkpoints map[Hash]bool

// Holds implements BaseChain.
func (c Checkpoints) Holds(_ context.Context, block Hash) (bool, error) { return c[block], nil }

// Add takes a block's hash in hex, in Quillway's order or in the reverse that Bitcoin's tools print.
func (c Checkpoints) Add(text string) error {
	var hash Hash
	if err := hash.UnmarshalText([]byte(text)); err != nil {
		return fmt.Errorf("a checkpoint is the hash of a base block: %w", err)
	}
	c[hash], c[hash.Reversed()] = true, true
	return nil
}

// AddHeaders takes a header file: consecutive base headers of 80 bytes, end to end or in hex.
func (c Checkpoints) AddHeaders(file []byte) error {
	const size = len(BaseHeader{})
	decoded, err := hex.DecodeString(strings.Join(strings.Fields(string(file)), ""))
	if err == nil {
		file = decoded
	}
	if len(file) == 0 || len(file)%size != 0 {
		return errors.New("a header file holds base headers of 80 bytes, end to end or in hex")
	}
	var hashes []Hash
	for header := range slices.Chunk(file, size) {
		if len(hashes) > 0 && !bytes.HasPrefix(header[4:], hashes[len(hashes)-1][:]) {
			return fmt.Errorf("header %d of the file does not follow the one before it", len(hashes))
		}
		hashes = append(hashes, BaseHash(header))
	}
	for _, hash := range hashes {
		c[hash] = true
	}
	return nil
}

// Reversed returns a base hash as Bitcoin's tools print it, or the other way round.
func (h Hash) Reversed() Hash {
	slices.Reverse(h[:])
	return h
}
