package ledger

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A BaseChain knows which blocks are on the base chain's heaviest fork. Anyone can mine a few
// headers that link to nothing, so those in a receipt count only on the word of a BaseChain that
// the verifier has its own reason to trust.
type BaseChain interface {
	Holds(ctx context.Context, block Hash) (bool, error)
}

// A LinkedBaseChain also knows the order of its blocks. So it bears out a receipt whose upper base headers
// a reorg has replaced, if the anchor's own block has stayed.
type LinkedBaseChain interface {
	BaseChain
	// From returns a block of the heaviest fork and those above it, FinalDepth at most. For any other block it returns none.
	From(ctx context.Context, block Hash) ([]DatedBlock, error)
}

// A NumberedBaseChain also knows the heights of its blocks. Under SignedStatus it takes one to bear out a receipt that was
// saved before its signers retired.
type NumberedBaseChain interface {
	BaseChain
	// HeightOf returns the height of a block of the heaviest fork, or 0 if that is not known. It may go by some landmarks.
	HeightOf(ctx context.Context, block Hash, landmarks BaseHeights) (uint64, error)
}

// BaseHeights is a NumberedBaseChain that knows only these blocks. A height may be 0 for one that is not known.
type BaseHeights map[Hash]uint64

// Holds implements BaseChain.
func (b BaseHeights) Holds(_ context.Context, block Hash) (bool, error) {
	_, held := b[block]
	return held, nil
}

// HeightOf implements NumberedBaseChain.
func (b BaseHeights) HeightOf(_ context.Context, block Hash, _ BaseHeights) (uint64, error) {
	return b[block], nil
}

// Add takes a hash as Checkpoints.Add does, which may be followed by @ and the block's height.
func (b BaseHeights) Add(text string) (err error) {
	text, digits, numbered := strings.Cut(text, "@")
	var height uint64
	if height, err = strconv.ParseUint(digits, 10, 64); numbered && err != nil {
		return fmt.Errorf("a checkpoint's height must be a number, not %.40q", digits)
	}
	hashes := Checkpoints{}
	err = hashes.Add(text)
	for hash := range hashes {
		b[hash] = height
	}
	return err
}

// A DatedBlock is a base block, with the date that its miner gave it.
type DatedBlock struct {
	Hash Hash
	Time time.Time
}

// A HeaderFile is a LinkedBaseChain that knows a run of consecutive blocks.
type HeaderFile struct {
	blocks []DatedBlock
	places map[Hash]int
	below  Hash // the first one's parent
}

// ParseHeaderFile reads consecutive base headers of 80 bytes, end to end or in hex.
func ParseHeaderFile(file []byte) (*HeaderFile, error) {
	const size = len(BaseHeader{})
	decoded, err := hex.DecodeString(strings.Join(strings.Fields(string(file)), ""))
	if err == nil {
		file = decoded
	}
	if len(file) == 0 || len(file)%size != 0 {
		return nil, errors.New("a header file holds base headers of 80 bytes, end to end or in hex")
	}
	first := BaseHeader(file)
	f := &HeaderFile{places: map[Hash]int{}, below: first.Parent()}
	for chunk := range slices.Chunk(file, size) {
		header, i := BaseHeader(chunk), len(f.blocks)
		if i > 0 && header.Parent() != f.blocks[i-1].Hash {
			return nil, fmt.Errorf("header %d of the file does not follow the one before it", i)
		}
		f.blocks = append(f.blocks, DatedBlock{header.Hash(), header.Time()})
		f.places[f.blocks[i].Hash] = i
	}
	return f, nil
}

// Holds implements BaseChain.
func (f *HeaderFile) Holds(_ context.Context, block Hash) (bool, error) {
	_, held := f.places[block]
	return held, nil
}

// From implements LinkedBaseChain.
func (f *HeaderFile) From(_ context.Context, block Hash) ([]DatedBlock, error) {
	i, held := f.places[block]
	if !held {
		return nil, nil
	}
	return slices.Clone(f.blocks[i:min(i+FinalDepth, len(f.blocks))]), nil
}

// HeightOf implements NumberedBaseChain. A header does not give its height, so the file must reach one of the landmarks,
// or begin just above one.
func (f *HeaderFile) HeightOf(_ context.Context, block Hash, landmarks BaseHeights) (uint64, error) {
	place, held := f.places[block]
	for landmark, height := range landmarks {
		if from, reached := f.places[landmark]; held && reached {
			return uint64(max(int64(height)+int64(place-from), 0)), nil
		} else if held && landmark == f.below {
			return height + 1 + uint64(place), nil
		}
	}
	return 0, nil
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

// AddHeaders takes the hashes in a header file. It drops their order, which ParseHeaderFile keeps.
func (c Checkpoints) AddHeaders(file []byte) error {
	headers, err := ParseHeaderFile(file)
	if err != nil {
		return err
	}
	for hash := range headers.places {
		c[hash] = true
	}
	return nil
}

// Reversed returns a base hash as Bitcoin's tools print it, or the other way round.
func (h Hash) Reversed() Hash {
	slices.Reverse(h[:])
	return h
}
