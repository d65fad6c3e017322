package history

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/segmentio/encoding/json"
	"golang.org/x/sync/errgroup"
)

const (
	// chunkBytes is how much is parsed at a time, and so also the longest line.
	chunkBytes = 1 << 20
	// compressedSuffix ends the name of a history that is compressed.
	compressedSuffix = ".zst"
)

// A Reader reads one history.
type Reader struct {
	// Run is from the first line.
	Run Run

	path  string
	lines *bufio.Reader
	close func()
}

// Open opens a history and reads its first line.
func Open(path string) (*Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open the history: %w", err)
	}
	r := &Reader{path: path, lines: bufio.NewReaderSize(file, chunkBytes), close: func() { _ = file.Close() }}
	if strings.HasSuffix(path, compressedSuffix) {
		unpacker, err := zstd.NewReader(file)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		r.lines = bufio.NewReaderSize(unpacker, chunkBytes)
		r.close = func() { unpacker.Close(); _ = file.Close() }
	}
	var start Record
	line, _ := r.lines.ReadSlice('\n')
	if json.Unmarshal(line, &start) != nil || start.Run == nil || start.Run.Version != Version {
		r.Close()
		return nil, fmt.Errorf("%s is not a history of version %d; make one with `quillway load --history`", path, Version)
	}
	r.Run = *start.Run
	return r, nil
}

// Close releases the file.
func (r *Reader) Close() { r.close() }

// Scan parses the remaining lines on every core and calls visit with each
// record and its line number: concurrently, and in no particular order.
//
// A last line without its newline, as a killed load leaves, is not visited.
// Such a history has no end record.
func (r *Reader) Scan(ctx context.Context, visit func(line int, r *Record)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for next := 2; ctx.Err() == nil; {
		chunk, err := r.nextChunk()
		first := next
		next += bytes.Count(chunk, []byte{'\n'})
		group.Go(func() error { return r.parse(chunk, first, visit) })
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return group.Wait()
		}
		if err != nil {
			return errors.Join(fmt.Errorf("%s, line %d: %w", r.path, next, err), group.Wait())
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// nextChunk returns about chunkBytes of whole lines.
func (r *Reader) nextChunk() ([]byte, error) {
	chunk := make([]byte, 0, chunkBytes+chunkBytes/8)
	for len(chunk) < chunkBytes {
		line, err := r.lines.ReadSlice('\n')
		if err != nil {
			return chunk, err
		}
		chunk = append(chunk, line...)
	}
	return chunk, nil
}

func (r *Reader) parse(chunk []byte, number int, visit func(int, *Record)) error {
	for line := range bytes.Lines(chunk) {
		var record Record
		if err := json.Unmarshal(line, &record); err != nil {
			return fmt.Errorf("%s, line %d: %w", r.path, number, err)
		}
		visit(number, &record)
		number++
	}
	return nil
}
