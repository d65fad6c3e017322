package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// bookSuffix is added to the name of a FileStore to give that of its book.
const bookSuffix = ".book"

// A fileBook is a Book in a file of lines that only grows, and in memory. A line is words with a space after each, and then
// eight hex digits: the CRC-32 of all the words and spaces so far, in this line and those before it.
//
//	entry REF ID HEIGHT BLOCK_HASH TIME_MS TRANSFER
//	checkpoint CHAIN_ID ACCOUNT HEIGHT NONCE FENCED TIME_MS UNREAD SETTLED
//	refounded LAST_HEIGHT CHAIN_ID ACCOUNT HEIGHT NONCE FENCED TIME_MS UNREAD SETTLED
//
// Each beginning of the file is an older book, and so is true. The file is cut at the first line that is damaged, or that
// follows a removed one, and the wallet reads the rest from the chain again. So a write needs a sync only if the chain could not give it again.
type fileBook struct {
	*memoryBook
	path string

	// The memoryBook's lock guards these.
	file    *os.File // nil until the book is first used
	size    int64
	sum     uint32
	failure error // after a failed write, only reading the file again tells what it holds
}

func newFileBook(path string) *fileBook { return &fileBook{memoryBook: newMemoryBook(), path: path} }

// with runs a function on the loaded book, under its lock. A book that has no file gets one only when it is written.
func (b *fileBook) with(do func() error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failure != nil {
		return b.failure
	}
	if b.file == nil {
		if err := b.load(); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return do()
}

func (b *fileBook) load() error {
	file, err := os.OpenFile(b.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	b.file = file
	b.size, b.sum = b.replay(data)
	// The chain cannot give again what Reconcile was told, or what is of an earlier network, so a person may want the rest.
	if bytes.Contains(data[b.size:], []byte("\n")) {
		b.failure = os.WriteFile(fmt.Sprintf("%s.damaged-%08x", b.path, crc32.ChecksumIEEE(data)), data, 0o600)
	}
	if b.failure == nil && b.size < int64(len(data)) {
		b.failure = file.Truncate(b.size)
	}
	return b.failure
}

// replay takes the good lines at the beginning of a file, and returns their size and sum. The caller holds b.mu.
func (b *memoryBook) replay(data []byte) (size int64, sum uint32) {
	for line := range bytes.Lines(data) {
		words := line[:bytes.LastIndexByte(line, ' ')+1]
		next := crc32.Update(sum, crc32.IEEETable, words)
		if string(line[len(words):]) != fmt.Sprintf("%08x\n", next) || !b.replayLine(bytes.Fields(words)) {
			break
		}
		size, sum = size+int64(len(line)), next
	}
	return size, sum
}

func (b *memoryBook) replayLine(words [][]byte) (isGood bool) {
	r := wordReader{words: words}
	switch kind := string(r.next()); kind {
	case "entry":
		var e Entry
		r.fill(e.Ref[:])
		r.fill(e.ID[:])
		e.Height = r.number()
		r.fill(e.BlockHash[:])
		e.Time = time.UnixMilli(int64(r.number()))
		t, err := fromHex(string(r.next()), ledger.ParseTransfer)
		if e.Transfer = t; err != nil || r.failed {
			return false
		}
		b.add([]Entry{e})
	case "checkpoint":
		if c := r.checkpoint(); !r.failed {
			b.newest = new(c.Merge(b.newest))
		}
	case "refounded":
		if lastHeight, c := r.number(), r.checkpoint(); !r.failed {
			b.refound(lastHeight, c)
		}
	default:
		return false
	}
	return !r.failed
}

// A wordReader takes the words of a line in turn.
type wordReader struct {
	words  [][]byte
	failed bool
}

func (r *wordReader) next() (word []byte) {
	if len(r.words) == 0 {
		r.failed = true
		return nil
	}
	word, r.words = r.words[0], r.words[1:]
	return word
}

func (r *wordReader) number() uint64 {
	n, err := strconv.ParseUint(string(r.next()), 10, 64)
	r.failed = r.failed || err != nil
	return n
}

func (r *wordReader) fill(value []byte) {
	data, err := hex.AppendDecode(nil, r.next())
	r.failed = r.failed || err != nil || copy(value, data) != len(value)
}

func (r *wordReader) checkpoint() (c Checkpoint) {
	r.fill(c.ChainID[:])
	r.fill(c.Account[:])
	c.Height, c.Nonce, c.Fenced, c.TimeMillis, c.Unread, c.Settled = r.number(), r.number(), r.number() == 1, r.number(), r.number(), r.number()
	return c
}

func checkpointWords(c Checkpoint) string {
	fenced := 0
	if c.Fenced {
		fenced = 1
	}
	return fmt.Sprintf("%x %x %d %d %d %d %d %d ", c.ChainID[:], c.Account[:], c.Height, c.Nonce, fenced, c.TimeMillis, c.Unread, c.Settled)
}

// write appends the lines of some entries, and then one of these words unless they are empty. The caller holds b.mu.
func (b *fileBook) write(entries []*Entry, last string, sync bool) (err error) {
	var lines []byte
	endLine := func(start int) {
		b.sum = crc32.Update(b.sum, crc32.IEEETable, lines[start:])
		lines = fmt.Appendf(lines, "%08x\n", b.sum)
	}
	for _, e := range entries {
		start := len(lines)
		lines = fmt.Appendf(lines, "entry %x %x %d %x %d %x ", e.Ref[:], e.ID[:], e.Height, e.BlockHash[:], max(e.Time.UnixMilli(), 0), []byte(e.Transfer))
		endLine(start)
	}
	if start := len(lines); last != "" {
		lines = append(lines, last...)
		endLine(start)
	}
	if b.file == nil {
		b.file, err = os.OpenFile(b.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err == nil {
		_, err = b.file.WriteAt(lines, b.size)
	}
	if b.size += int64(len(lines)); err == nil && sync {
		err = b.file.Sync()
	}
	if err != nil {
		b.failure = fmt.Errorf("%w; open the store again", err)
	}
	return b.failure
}

func (b *fileBook) Find(ctx context.Context, refs []ledger.Ref) (*Checkpoint, []Entry, error) {
	if err := b.with(func() error { return nil }); err != nil {
		return nil, nil, err
	}
	return b.memoryBook.Find(ctx, refs)
}

func (b *fileBook) From(ctx context.Context, height uint64) ([]Entry, error) {
	if err := b.with(func() error { return nil }); err != nil {
		return nil, err
	}
	return b.memoryBook.From(ctx, height)
}

func (b *fileBook) Add(_ context.Context, entries []Entry) error {
	return b.with(func() error { return b.write(b.add(entries), "", false) })
}

func (b *fileBook) Advance(_ context.Context, from uint64, to Checkpoint, entries []Entry) error {
	return b.with(func() error {
		added, err := b.advance(from, to, entries)
		if err != nil {
			return err
		}
		return b.write(added, "checkpoint "+checkpointWords(to), from >= to.Height) // that is Reconcile's, or the first
	})
}

func (b *fileBook) Refound(_ context.Context, lastHeight uint64, opening Checkpoint) error {
	return b.with(func() error {
		b.refound(lastHeight, opening)
		return b.write(nil, fmt.Sprintf("refounded %d %s", lastHeight, checkpointWords(opening)), true)
	})
}

func (b *fileBook) close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	file := b.file
	if b.file, b.failure = nil, os.ErrClosed; file == nil {
		return nil
	}
	return file.Close()
}
