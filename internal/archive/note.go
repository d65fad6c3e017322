package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A note is what a gateway signs for itself to read after a restart:
//
//	note = ed25519 signature of (tag | chain_id | body) | body

// maxNoteBytes has room for a million separate runs of damaged segments, or the roots of two years of segments.
const maxNoteBytes = 16 << 20

var errBadNote = errors.New("it is damaged")

type getter func(ctx context.Context, name string, offset, length int64) ([]byte, error)

func (a *Archive) noteStatement(tag string, body []byte) []byte {
	return slices.Concat([]byte(tag), a.chainID[:], body)
}

func (a *Archive) signNote(tag string, note codec.Value) []byte {
	body := codec.Encode(note)
	signature := ledger.Sign(a.config.Key, a.noteStatement(tag, body))
	return slices.Concat(signature[:], body)
}

func (a *Archive) readNote(ctx context.Context, get getter, name, tag string, note codec.Value) (found bool, _ error) {
	const signatureBytes = len(ledger.Signature{})
	data, err := get(ctx, name, 0, firstReadBytes)
	if len(data) == firstReadBytes {
		data, err = get(ctx, name, 0, maxNoteBytes)
	}
	if errors.Is(err, bucket.ErrMissing) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if len(data) < signatureBytes || !a.self.Verify(a.noteStatement(tag, data[signatureBytes:]), ledger.Signature(data)) ||
		codec.Decode(data[signatureBytes:], note) != nil {
		return false, fmt.Errorf("%s: %w", name, errBadNote)
	}
	return true, nil
}
