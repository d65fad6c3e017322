package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// bookSuffix is added to the name of a FileStore to give that of its book.
const bookSuffix = ".book"

// A fileBook is a Book in a file of lines that only grows. Memory has only its index. A line is words with a space after each, and then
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
	file *os.File // nil until the book is first used
	size int64
	sum  uint32
	// ahead is the part of the file that was last read, from aheadAt on, since entries are mostly asked for in their order.
	ahead   []byte
	aheadAt int64
	failure error // the file cannot be read, or is closed
	unsaved error // a write has failed, so later entries stay in memory
	// tell, if set, is told of that failure once.
	tell func(path string, unsaved error)
}

// A linePlace says where a line is, and what the sum was before it.
type linePlace struct {
	offset    int64
	size, sum uint32
}

const (
	// longerThanAnyEntry is the size of the buffer through which a book is loaded.
	longerThanAnyEntry = 1 << 20
	readAheadBytes     = 16 << 10
)

func newFileBook(path string) *fileBook {
	b := &fileBook{memoryBook: newMemoryBook(), path: path}
	b.read = b.readEntry
	return b
}

// with runs a function on the loaded book, under its lock. A book that has no file gets one only when it is written.
func (b *fileBook) with(do func() error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failure != nil {
		return b.failure
	}
	if b.file == nil && b.unsaved == nil {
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
	b.file = file
	if b.failure = b.replay(bufio.NewReaderSize(file, longerThanAnyEntry)); b.failure == nil {
		b.unsaved = b.cutRest()
	}
	return b.failure
}

// cutRest removes what follows the good lines.
func (b *fileBook) cutRest() error {
	if info, err := b.file.Stat(); err != nil || info.Size() == b.size {
		return err
	}
	rest := bufio.NewReader(io.NewSectionReader(b.file, b.size, math.MaxInt64-b.size))
	err := bufio.ErrBufferFull
	for errors.Is(err, bufio.ErrBufferFull) {
		_, err = rest.ReadSlice('\n')
	}
	if err == nil {
		err = b.keepDamaged()
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return b.file.Truncate(b.size)
}

// keepDamaged copies the file. The chain cannot give again what Reconcile was told, or what is of an earlier network, so a person
// may want the lines that are cut.
func (b *fileBook) keepDamaged() error {
	sum := crc32.NewIEEE()
	if _, err := io.Copy(sum, io.NewSectionReader(b.file, 0, math.MaxInt64)); err != nil {
		return err
	}
	kept, err := os.OpenFile(fmt.Sprintf("%s.damaged-%08x", b.path, sum.Sum32()), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(kept, io.NewSectionReader(b.file, 0, math.MaxInt64))
	return errors.Join(err, kept.Close())
}

// replay takes the good lines at the beginning of the file. The caller holds b.mu.
func (b *fileBook) replay(file *bufio.Reader) error {
	for {
		line, err := file.ReadSlice('\n')
		if errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull) {
			return nil
		} else if err != nil {
			return err
		}
		words, sum, isGood := checkLine(line, b.sum)
		if !isGood || !b.replayLine(words, linePlace{b.size, uint32(len(line)), b.sum}) {
			return nil
		}
		b.size, b.sum = b.size+int64(len(line)), sum
	}
}

// checkLine returns a line's words, and the sum after them.
func checkLine(line []byte, before uint32) (words []byte, sum uint32, isGood bool) {
	words = line[:bytes.LastIndexByte(line, ' ')+1]
	sum = crc32.Update(before, crc32.IEEETable, words)
	var digits [9]byte
	return words, sum, bytes.Equal(line[len(words):], appendSum(digits[:0], sum))
}

func appendSum(line []byte, sum uint32) []byte {
	var data [4]byte
	binary.BigEndian.PutUint32(data[:], sum)
	return append(hex.AppendEncode(line, data[:]), '\n')
}

func (b *memoryBook) replayLine(words []byte, at linePlace) (isGood bool) {
	r := wordReader{words: words}
	switch string(r.next()) {
	case "entry":
		if s := r.slot(); !r.failed {
			s.line = at
			b.insert(s)
		}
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

// readEntry checks the line again, since a disk may have lost what was not synced. The caller holds b.mu.
func (b *fileBook) readEntry(s *slot) (Entry, error) {
	at, size := s.line.offset, int64(s.line.size)
	if b.failure != nil {
		return Entry{}, b.failure
	} else if at < b.aheadAt || at+size > b.aheadAt+int64(len(b.ahead)) {
		wanted := int(min(max(size, readAheadBytes), b.size-at))
		b.ahead, b.aheadAt = slices.Grow(b.ahead[:0], wanted)[:wanted], at
		if _, err := b.file.ReadAt(b.ahead, at); err != nil {
			b.failure = fmt.Errorf("%w; open the store again", err)
			return Entry{}, b.failure
		}
	}
	words, _, isGood := checkLine(b.ahead[at-b.aheadAt:][:size], s.line.sum)
	r := wordReader{words: words}
	r.next()
	r.slot()
	e := Entry{Ref: s.ref, ID: s.id}
	r.fill(e.BlockHash[:])
	e.Time = time.UnixMilli(int64(r.number()))
	data, err := hex.AppendDecode(nil, r.next())
	if err == nil {
		e.Transfer, err = ledger.ParseTransfer(data)
	}
	if !isGood || r.failed || err != nil {
		b.failure = fmt.Errorf("%s is damaged at byte %d; open the store again", b.path, at)
	}
	return e, b.failure
}

// A wordReader takes the words of a line in turn.
type wordReader struct {
	words  []byte
	failed bool
}

func (r *wordReader) next() (word []byte) {
	word, rest, isWhole := bytes.Cut(r.words, []byte(" "))
	r.words, r.failed = rest, r.failed || !isWhole
	return word
}

// slot takes the words of an entry that its index has.
func (r *wordReader) slot() *slot {
	s := new(slot)
	r.fill(s.ref[:])
	r.fill(s.id[:])
	s.height = r.number()
	return s
}

func (r *wordReader) number() uint64 {
	n, err := strconv.ParseUint(string(r.next()), 10, 64)
	r.failed = r.failed || err != nil
	return n
}

func (r *wordReader) fill(value []byte) {
	if word := r.next(); len(word) != hex.EncodedLen(len(value)) {
		r.failed = true
	} else if _, err := hex.Decode(value, word); err != nil {
		r.failed = true
	}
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

// save writes, unless an earlier write has failed. What the file has is an older book, and so is true. So only a person's
// word fails if it will not last. The caller holds b.mu.
func (b *fileBook) save(slots []*slot, last string, sync bool) error {
	if b.unsaved == nil {
		b.unsaved = b.write(slots, last, sync)
	}
	if b.unsaved != nil && b.tell != nil {
		b.tell(b.path, fmt.Errorf("the book cannot be saved, and goes on in memory: %w", b.unsaved))
		b.tell = nil
	}
	if b.unsaved != nil && sync && len(slots) > 0 {
		return fmt.Errorf("the book cannot be saved: %w; open the store again", b.unsaved)
	}
	return nil
}

// write appends the lines of some entries, and then one of these words unless they are empty. The caller holds b.mu.
func (b *fileBook) write(slots []*slot, last string, sync bool) (err error) {
	const otherBytes = len("entry       \n") + 2*(len(ledger.Ref{})+2*len(ledger.Hash{})+crc32.Size) + 2*len("18446744073709551615")
	size := 0
	for _, s := range slots {
		size += hex.EncodedLen(len(s.entry.Transfer)) + otherBytes
	}
	lines := make([]byte, 0, size)
	addHex := func(value []byte) { lines = append(hex.AppendEncode(lines, value), ' ') }
	addNumber := func(n uint64) { lines = append(strconv.AppendUint(lines, n, 10), ' ') }
	endLine := func(start int) {
		b.sum = crc32.Update(b.sum, crc32.IEEETable, lines[start:])
		lines = appendSum(lines, b.sum)
	}
	for _, s := range slots {
		e, start, sum := s.entry, len(lines), b.sum
		lines = append(lines, "entry "...)
		addHex(e.Ref[:])
		addHex(e.ID[:])
		addNumber(e.Height)
		addHex(e.BlockHash[:])
		addNumber(uint64(max(e.Time.UnixMilli(), 0)))
		addHex(e.Transfer)
		endLine(start)
		s.line = linePlace{b.size + int64(start), uint32(len(lines) - start), sum}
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
	if err == nil && sync {
		err = b.file.Sync()
	}
	if err != nil {
		return err
	}
	b.size += int64(len(lines))
	for _, s := range slots {
		s.entry = nil
	}
	return nil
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
	return b.with(func() error { return b.save(b.add(entries), "", false) })
}

func (b *fileBook) Advance(_ context.Context, from uint64, to Checkpoint, entries []Entry) error {
	return b.with(func() error {
		added, err := b.advance(from, to, entries)
		if err != nil {
			return err
		}
		return b.save(added, "checkpoint "+checkpointWords(to), from >= to.Height) // that is Reconcile's, or the first
	})
}

func (b *fileBook) Refound(_ context.Context, lastHeight uint64, opening Checkpoint) error {
	return b.with(func() error {
		b.refound(lastHeight, opening)
		return b.save(nil, fmt.Sprintf("refounded %d %s", lastHeight, checkpointWords(opening)), true)
	})
}

func (b *fileBook) tellIfUnsaved(tell func(path string, unsaved error)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.tell = tell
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
