package history

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/segmentio/encoding/json"
)

// chunkRecords is how many records are encoded, and compressed, at a time.
const chunkRecords = 1024

// A Writer appends records to a history, in order. One core could not encode and compress a great load's, so each
// chunk has a goroutine, and is a Zstandard frame of its own. It is safe for concurrent use.
type Writer struct {
	file   *os.File
	packer *zstd.Encoder // nil if the history is not compressed
	free   chan *chunk   // which bounds those that are under way

	mu      sync.Mutex
	filling *chunk
	written chan error // gets the first failure, or nil, once the newest chunk is in the file
}

type chunk struct {
	records       []*Record
	lines, packed []byte
}

// Create starts a history at path, compressed if its name ends in .zst.
func Create(path string) (*Writer, error) {
	workers := min(runtime.GOMAXPROCS(0), 8)
	w := &Writer{free: make(chan *chunk, workers+1), filling: new(chunk), written: make(chan error, 1)}
	w.written <- nil
	for range workers {
		w.free <- new(chunk)
	}
	var err error
	if strings.HasSuffix(path, compressedSuffix) {
		w.packer, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(workers))
	}
	if err == nil {
		w.file, err = os.Create(path)
	}
	if err != nil {
		return nil, fmt.Errorf("create the history: %w", err)
	}
	return w, nil
}

// Write appends a record, which must not change afterwards. A failure to write is reported by Close.
func (w *Writer) Write(r *Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.filling.records = append(w.filling.records, r); len(w.filling.records) == chunkRecords {
		w.flush()
	}
}

func (w *Writer) flush() {
	c, before, written := w.filling, w.written, make(chan error, 1)
	go func() {
		data := c.encode(w.packer)
		err := <-before
		if err == nil {
			_, err = w.file.Write(data)
		}
		written <- err
		w.free <- c
	}()
	w.filling, w.written = <-w.free, written
}

// encode empties the chunk, and returns its records as the file has them.
func (c *chunk) encode(packer *zstd.Encoder) []byte {
	c.lines = c.lines[:0]
	for _, r := range c.records {
		c.lines, _ = json.Append(c.lines, r, 0) // a Record holds nothing that JSON cannot
		c.lines = append(c.lines, '\n')
	}
	clear(c.records)
	c.records = c.records[:0]
	if packer == nil {
		return c.lines
	}
	c.packed = packer.EncodeAll(c.lines, c.packed[:0])
	return c.packed
}

// Close writes out what is buffered, and reports the first failure to write.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flush()
	err := <-w.written
	w.written <- os.ErrClosed
	if err = errors.Join(err, w.file.Close()); err != nil {
		return fmt.Errorf("write the history: %w", err)
	}
	return nil
}
