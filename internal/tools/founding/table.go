package founding

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sort"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/tools/closing"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

const (
	// maxFaults are reported at once, since a large file takes minutes to read again.
	maxFaults = 20
	batchRows = 1 << 12
)

// A batch is consecutive rows. One goroutine cuts the text into batches, each is parsed on a core of its own, and
// they are added in order.
type batch struct {
	rows   []row
	keys   []ledger.Key // of the rows
	offset int64        // in the file, after the last row
	end    error        // why no batch follows, which is io.EOF if all is well
	parsed chan struct{}
}

// An accountReader reads the cells beside an address.
type accountReader func(key ledger.Key, amount, state string) (ledger.Account, error)

type row struct {
	line                    int
	address, balance, state string
	account                 ledger.Account
	fault                   error
}

func readBatch(reader *sheet.Reader) *batch {
	b := &batch{rows: make([]row, 0, batchRows), parsed: make(chan struct{})}
	for len(b.rows) < batchRows && b.end == nil {
		if read, err := reader.Read(); err == nil {
			b.rows = append(b.rows, row{line: read.Line, address: read.Cells[0], balance: read.Cells[1], state: read.Cells[2]})
		} else if ofOneRow, ok := errors.AsType[*sheet.RowError](err); ok {
			b.rows = append(b.rows, row{line: ofOneRow.Line, fault: ofOneRow.Err})
		} else {
			b.end = err
		}
	}
	b.offset = reader.Offset()
	return b
}

func (b *batch) parse(account accountReader) {
	defer close(b.parsed)
	b.keys = make([]ledger.Key, len(b.rows))
	for i := range b.rows {
		r := &b.rows[i]
		if r.fault == nil {
			b.keys[i], r.fault = sheet.Address(r.address)
		}
		if r.fault == nil {
			r.account, r.fault = account(b.keys[i], r.balance, r.state)
		}
	}
}

// batchesOf yields a file's batches in order, until one has an end, or ctx does.
func batchesOf(ctx context.Context, reader *sheet.Reader, account accountReader) <-chan *batch {
	batches := make(chan *batch, 4*runtime.GOMAXPROCS(0))
	go func() {
		for ended := false; !ended; {
			b := readBatch(reader)
			go b.parse(account)
			select {
			case batches <- b:
				ended = b.end != nil
			case <-ctx.Done():
				return
			}
		}
	}()
	return batches
}

// A table passes rows to open, and remembers which line each came from.
type table struct {
	isFounded    bool // see Balances
	needsOpening func(ledger.Key) bool

	open      func(ledger.Key, ledger.Account) error
	expect    func([]ledger.Key) // hears of keys a little before open does; may be nil
	account   accountReader
	rows      uint64
	runs      []run
	totals    []string        // at the top of a file of last balances
	earlier   closing.Earlier // likewise
	past      closing.Past    // of the rows
	isLast    bool            // the rows are a chain's last balances
	hasFees   bool            // a row is the network's own account, which only a chain's fees fill
	isPipe    bool            // so its head could not be read beforehand
	mayFreeze bool            // some currency has a freezer
	doubt     error           // why the file may lack money, though every row is sound
}

// A run is rows on consecutive lines, named by its first. Most files are one run.
type run struct{ row, line uint64 }

var (
	errRestUnread   = errors.New("the rest was not read")
	errMayLackState = errors.New("it has no line end, so a cut may have taken its third cell, which no total would show. If the file is whole, end that line")
)

// read returns an error that names the lines which could not be read, or which open refused.
func (t *table) read(ctx context.Context, text io.Reader, progress func(offset int64)) error {
	buffered := bufio.NewReaderSize(text, closing.HeadBytes)
	head, err := buffered.Peek(closing.HeadBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	t.totals = closing.Totals(head)
	t.earlier, t.isLast = closing.EarlierOf(head), closing.IsLastBalances(head)
	reader, err := sheet.NewReader(buffered, sheet.Column{"address", "account"}, sheet.Column{"amount", "balance"}, sheet.Column{"state"})
	if err != nil {
		return err
	}
	reader.ExpectNotes(closing.PocketMark)
	if t.isFounded {
		reader.SkipAllMarked()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var faults []error
	for batches := batchesOf(ctx, reader, t.account); ctx.Err() == nil; {
		var b *batch
		select {
		case b = <-batches:
			<-b.parsed
		case <-ctx.Done():
			continue
		}
		if t.expect != nil {
			t.expect(b.keys)
		}
		for i := range b.rows {
			if err := t.add(&b.rows[i], b.keys[i]); err != nil {
				faults = append(faults, &sheet.RowError{Line: b.rows[i].line, Err: err})
			}
			if len(faults) == maxFaults {
				return errors.Join(append(faults, errRestUnread)...)
			}
		}
		if progress(b.offset); errors.Is(b.end, io.EOF) {
			t.doubt = doubtOf(reader)
			if line := reader.Unended(); line != 0 && !t.isFounded && (t.mayFreeze || len(t.totals) > 0) {
				faults = append(faults, &sheet.RowError{Line: line, Err: errMayLackState})
			}
			return errors.Join(faults...)
		} else if b.end != nil {
			return errors.Join(append(faults, b.end)...)
		}
	}
	return errors.Join(append(faults, ctx.Err(), errRestUnread)...)
}

// doubtOf judges a file that has been read to its end.
func doubtOf(reader *sheet.Reader) error {
	if line := reader.Unended(); line != 0 {
		return &sheet.RowError{Line: line, Err: errors.New("it has no line end, so the file may be cut short. If it is whole, end that line")}
	}
	if notes := reader.SetAside(); len(notes) > 0 {
		return &sheet.RowError{Line: notes[0], Err: fmt.Errorf("this note has an address, so it may be a row whose money would be left out (notes like it: %d). Make each a row or delete it", len(notes))}
	}
	return nil
}

func (t *table) add(r *row, key ledger.Key) error {
	if r.fault != nil {
		return r.fault
	} else if r.account.Empty() && !t.isFounded && !t.isLast && t.needsOpening(key) {
		return errors.New("a row with no money opens no account in a currency that is closed or has openers; write opened in its third cell, or leave the row out")
	}
	if err := t.open(key, r.account); err != nil {
		if duplicate, ok := errors.AsType[*accounts.DuplicateError](err); ok {
			return fmt.Errorf("%w, on line %d; keep one of the two", err, t.lineOf(duplicate.Row))
		}
		return err
	}
	if len(t.runs) == 0 || t.runs[len(t.runs)-1].lineOf(t.rows) != uint64(r.line) {
		t.runs = append(t.runs, run{t.rows, uint64(r.line)})
	}
	t.past.Add(closing.PastOf(key, r.account))
	t.hasFees = t.hasFees || key == ledger.NetworkAccountOf(key.Currency())
	t.rows++
	return nil
}

func (t *table) lineOf(row uint64) uint64 {
	after := sort.Search(len(t.runs), func(i int) bool { return t.runs[i].row > row })
	return t.runs[after-1].lineOf(row)
}

func (r run) lineOf(row uint64) uint64 { return r.line + row - r.row }
