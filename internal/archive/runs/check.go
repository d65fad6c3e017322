package runs

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
)

// ErrFalse means that a run matches its hashes, and yet is not what an honest writer would have made.
var ErrFalse = errors.New("the index does not match its blocks")

// Rebuild returns all of a part's entries, once writing them again has given the same part. So a search finds each
// of them, which a writer could otherwise prevent by putting one out of order, or by a false directory.
func (s *Store) Rebuild(ctx context.Context, run Run, part int) ([]Entry, error) {
	d, err := s.readDirectory(ctx, run, part)
	if err != nil {
		return nil, err
	}
	end := End
	if part+1 < len(run.Parts) {
		end = run.Parts[part+1].First
	}
	entries, err := s.readPages(ctx, run, part, d, 0, len(d), Entry{}, end)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 || !rises(entries) {
		return nil, ErrFalse
	}
	if again, _ := s.encodePart(run, entries); again != run.Parts[part] {
		return nil, ErrFalse
	}
	return entries, nil
}

func rises(entries []Entry) bool {
	for i := 1; i < len(entries); i++ {
		if !entries[i-1].less(entries[i]) {
			return false
		}
	}
	return true
}

// A SetHash compares two sets of entries that come in different orders, and may not fit in memory. The sum of a
// set is the exclusive or of the sums of its pieces. The key is secret, so nobody can choose two sets with one sum.
type SetHash struct{ cipher cipher.Block }

// NewSetHash draws a key.
func NewSetHash() SetHash {
	key := make([]byte, aes.BlockSize)
	_, _ = rand.Read(key)          // it never fails
	block, _ := aes.NewCipher(key) // only a key of a wrong length is an error
	return SetHash{block}
}

// Sum takes entries of which no two are the same.
func (h SetHash) Sum(entries []Entry) (sum uint64) {
	block := make([]byte, aes.BlockSize)
	for _, e := range entries {
		binary.LittleEndian.PutUint64(block, e.Key)
		binary.LittleEndian.PutUint64(block[8:], uint64(e.Place))
		h.cipher.Encrypt(block, block)
		sum ^= binary.LittleEndian.Uint64(block)
	}
	return sum
}

// CheckSize reads a part's directory, and the last byte of its last page.
func (s *Store) CheckSize(ctx context.Context, run Run, part int) error {
	d, err := s.readDirectory(ctx, run, part)
	if err == nil {
		_, err = s.read(ctx, run, part, run.Parts[part].DirectoryBytes+d.start(len(d))-1, 1)
	}
	return err
}
