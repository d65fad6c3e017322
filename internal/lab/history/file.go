package history

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

const (
	// chunkBytes is how much is written or parsed at a time, and so also the longest line.
	chunkBytes = 1 << 20
	// compressedSuffix ends the name of a history that is compressed.
	compressedSuffix = ".zst"
)

// A Writer appends records to a history. It is safe for concurrent use.
type Writer struct {
	mu      sync.Mutex
	buffer  *bufio.Writer // keeps the first error
	closers []io.Closer
}

// Create starts a history at path, compressed if its name ends in .zst.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create the history: %w", err)
	}
	if !strings.HasSuffix(path, compressedSuffix) {
		return &Writer{buffer: bufio.NewWriterSize(file, chunkBytes), closers: []io.Closer{file}}, nil
	}
	packer, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Writer{buffer: bufio.NewWriterSize(packer, chunkBytes), closers: []io.Closer{packer, file}}, nil
}

// Write appends a record. A failure to write is reported by Close.
func (w *Writer) Write(r *Record) { w.WriteLine(r.Line()) }

// Line is the record as a history has it, without the end of the line.
func (r *Record) Line() []byte {
	line, _ := json.Marshal(r) // a Record holds nothing that JSON cannot
	return line
}

// WriteLine is Write for a caller that has made the Line elsewhere.
func (w *Writer) WriteLine(line []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, _ = w.buffer.Write(line)
	_ = w.buffer.WriteByte('\n')
}

// Close writes out what is buffered, and reports the first failure to write.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.buffer.Flush()
	for _, c := range w.closers {
		err = errors.Join(err, c.Close())
	}
	if err != nil {
		return fmt.Errorf("write the history: %w", err)
	}
	return nil
}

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
