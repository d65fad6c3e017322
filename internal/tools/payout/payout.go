// Package payout reads a CSV file of payments, and names each row so that a wallet pays it once
// however often the file is run, sorted or added to.
//
// It only reads and compares: signing and sending are the wallet's.
package payout

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// A Row is one payment, and its line in the file.
type Row struct {
	Line int
	client.Payment
	numbered bool   // the file gives it no ref
	address  string // its receiver, as the file has it and then as Key.Address does
	written  string // its amount
	// followsMemo says that only a separator parts its ref from its memo, and mayEndMemo that the file gives a reason to think them one.
	followsMemo, mayEndMemo bool
	isShort                 bool // it has fewer cells than the file has columns
}

// A File is a payout as it was read. Nothing of it may be signed until Settle has passed.
type File struct {
	Rows     []Row
	SetAside []int // the lines of notes that hold an address
	notes    map[ledger.Key][]note
	amounts  Amounts
	total    uint64
	// doubt is the first row that could be read in another way, with another total, and point the first that is such as 1.200.
	doubt, point *sheet.RowError
}

// OwnRefs returns the refs of the file's ref column.
func (f *File) OwnRefs() (refs []string) {
	for i := range f.Rows {
		if row := &f.Rows[i]; !row.numbered {
			refs = append(refs, row.Ref)
		}
	}
	return refs
}

// The columns, in the order of a file that has no header.
const (
	toColumn = iota
	amountColumn
	memoColumn
	refColumn
)

var columns = []sheet.Column{toColumn: {"to", "address"}, amountColumn: {"amount"}, memoColumn: {"memo"}, refColumn: {"ref"}}

// Amounts say how a file's amounts are read.
type Amounts struct {
	Number   uint8 // of the currency, which every receiver must hold
	Currency ledger.Currency
	Unit     sheet.Unit
	Known    ledger.Currencies // all that the network is known to have
}

// Parse reads an amount above 0.
func (a Amounts) Parse(text string) (uint64, error) {
	amount, err := sheet.Amount(text, a.Currency, a.Unit)
	if err == nil && amount == 0 {
		return 0, errors.New("an amount must be above 0")
	}
	return amount, err
}

// CurrencyOf returns the currency of a file's first receiver. If the file has a fault, Parse will name it.
func CurrencyOf(data []byte) (number uint8) {
	if reader, err := sheet.NewReader(bytes.NewReader(data), columns...); err == nil {
		if row, err := reader.Read(); err == nil {
			to, _ := sheet.Address(row.Cells[toColumn])
			return to.Currency()
		}
	}
	return 0
}

// Parse reads a whole payout, or nothing. A row's ref is its ref column if it has one. Otherwise it
// is the payout's name, the receiver and a number, which is right only for a payout that has not begun: see Past.Learn.
// It leaves out the amount, whose correction would otherwise be paid as well.
func Parse(data []byte, name string, amounts Amounts) (*File, error) {
	f := &File{amounts: amounts}
	if err := f.read(data); err != nil {
		return nil, err
	}
	own := len(f.OwnRefs())
	earlier, lines := make(map[ledger.Key]int, len(f.Rows)-own), make(map[string]int, own)
	for i := range f.Rows {
		row := &f.Rows[i]
		if row.numbered {
			earlier[row.To]++
			row.Ref = numberedRef(name, row.address, earlier[row.To])
		}
		if line, ok := lines[row.Ref]; ok {
			return nil, fmt.Errorf("line %d: line %d has the same ref, %.80q", row.Line, line, row.Ref)
		} else if own > 0 { // numbered refs differ among themselves
			lines[row.Ref] = row.Line
		}
		if f.total += row.Amount; f.total > math.MaxInt64 {
			return nil, fmt.Errorf("line %d: the amounts add up to more than any account can hold", row.Line)
		}
	}
	if len(f.Rows) == 0 {
		return nil, errors.New("it has no payments; each line is to,amount or to,amount,memo")
	}
	return f, nil
}

// Settle fails unless the amounts add up to the total that the user expects, or, if that is empty, unless the file can be
// read in only one way. A total that fits settles each doubt, such as whether 4,120 is one cell or two.
func (f *File) Settle(expected string) error {
	var total uint64
	if expected != "" {
		var err error
		if total, err = f.amounts.Parse(expected); err != nil {
			return fmt.Errorf("--expect-total: %w", err)
		}
	}
	switch doubt := cmp.Or(f.doubt, f.point); {
	case f.point != nil && isBarelyPointed(expected) && !slices.ContainsFunc(f.Rows, func(row Row) bool { return !pointed.MatchString(row.written) }):
		return f.point // 1.200 and 2.300 make 3.500 in either reading
	case total == f.total:
	case expected != "":
		wrong := fmt.Errorf("its %d rows add up to %s, and --expect-total is %s; nothing was sent", len(f.Rows), f.amounts.Currency.Format(f.total), f.amounts.Currency.Format(total))
		if doubt != nil {
			return fmt.Errorf("%w. See %w", wrong, doubt)
		}
		return wrong
	case doubt != nil:
		return fmt.Errorf("%w, or give the total from your own books with --expect-total", doubt)
	}
	return nil
}

var errUnended = errors.New("it has no line end, so the file may be cut short. If it is whole, end that line")

func (f *File) noteDoubt(doubt *sheet.RowError) { f.doubt = cmp.Or(f.doubt, doubt) }

func (f *File) read(data []byte) error {
	reader, err := sheet.NewReader(bytes.NewReader(data), columns...)
	if err != nil {
		return err
	}
	reader.OnSkip = f.noteDoubt
	reader.OnDoubt = func(doubt *sheet.RowError) error {
		f.noteDoubt(doubt)
		return nil
	}
	f.Rows = make([]Row, 0, min(bytes.Count(data, []byte("\n"))+1, len(data)/shortestRow))
	err = f.readRows(reader, data)
	if err := cmp.Or(f.readReceivers(), err); err != nil {
		return err
	}
	if line := reader.Unended(); line != 0 {
		f.noteDoubt(&sheet.RowError{Line: line, Err: errUnended})
	}
	f.SetAside, f.point = reader.SetAside(), doubtOfPoint(f.Rows, reader.Separator(), f.amounts)
	f.notes = notesByAddress(data, f.SetAside)
	return checkRefsAfterMemos(f.Rows, reader.HasHeader(), reader.Separator())
}

const (
	shortestRow = 64
	rowsPerTask = 4096
)

// readRows leaves the receivers unread. It keeps the row that it fails on, since a wrong receiver is the first fault of a row.
func (f *File) readRows(reader *sheet.Reader, data []byte) error {
	for {
		start := reader.Offset()
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		// A total vouches for a last amount, but a cut memo or ref looks like a whole one, and so does a row that has lost both.
		if endsInAmount := !reader.IsShort() && reader.EndsWith(toColumn, amountColumn); reader.Unended() == row.Line && !endsInAmount {
			return &sheet.RowError{Line: row.Line, Err: errUnended}
		}
		if err := f.add(row, reader, data[start:reader.Offset()]); err != nil {
			return &sheet.RowError{Line: row.Line, Err: err}
		}
	}
}

// readReceivers uses every core, since the checksums of addresses are most of the work of reading a file.
func (f *File) readReceivers() error {
	faults := make([]error, len(f.Rows)/rowsPerTask+1)
	var tasks sync.WaitGroup
	for first := 0; first < len(f.Rows); first += rowsPerTask {
		tasks.Go(func() {
			for i := first; i < min(first+rowsPerTask, len(f.Rows)); i++ {
				if err := f.Rows[i].readReceiver(f.amounts.Number); err != nil {
					faults[first/rowsPerTask] = &sheet.RowError{Line: f.Rows[i].Line, Err: err}
					return
				}
			}
		})
	}
	tasks.Wait()
	return cmp.Or(faults...)
}

func (r *Row) readReceiver(currency uint8) (err error) {
	switch r.To, err = sheet.Address(r.address); {
	case err != nil:
		return err
	case r.To.IsPocket():
		return errors.New("this address is a pocket, which takes no payment; ask the receiver for an ordinary account")
	case r.To.Currency() != currency:
		return fmt.Errorf("this address holds currency %d, and the payout is in currency %d; pay each currency from a file of its own", r.To.Currency(), currency)
	case !strings.HasPrefix(r.address, "qw1"): // it is in hex, or in capitals
		r.address = r.To.Address()
	}
	return nil
}

func (f *File) add(row sheet.Row, reader *sheet.Reader, text []byte) (err error) {
	f.Rows = append(f.Rows, Row{Line: row.Line, numbered: row.Cells[refColumn] == "", address: row.Cells[toColumn], written: row.Cells[amountColumn], isShort: reader.IsShort()})
	added := &f.Rows[len(f.Rows)-1]
	if added.Amount, err = f.amounts.Parse(added.written); err != nil {
		return err
	}
	if added.Ref, added.Memo = row.Cells[refColumn], []byte(row.Cells[memoColumn]); len(added.Memo) > ledger.MaxMemoBytes {
		return fmt.Errorf("a memo has at most %d bytes", ledger.MaxMemoBytes)
	}
	if err := checkComma(row.Cells, reader.After(amountColumn), text, int(f.amounts.Currency.Decimals)); err != nil {
		f.noteDoubt(&sheet.RowError{Line: row.Line, Err: err})
	}
	if !reader.HasHeader() {
		if err := f.checkUnnamedCells(row, reader.Separator()); err != nil {
			return err
		}
	}
	separator := reader.Separator()
	if memo := row.Cells[memoColumn]; memo != "" && added.Ref != "" && areBarelyParted(text, memo, separator, added.Ref) {
		// Prose has a space after its comma, where the row's other commas have none.
		spaced := string(separator) + " "
		added.followsMemo, added.mayEndMemo = true, bytes.Contains(text, []byte(memo+spaced)) && !bytes.Contains(text, []byte(spaced+added.written))
	}
	return nil
}

func (f *File) checkUnnamedCells(row sheet.Row, separator rune) error {
	advise := func(doubt error) error { return adviseHeader(doubt, separator, "to", "amount", "memo", "ref") }
	for _, cell := range row.Cells[memoColumn:] {
		if err := checkUnnamed(cell, f.amounts.Currency, f.amounts.Known); err != nil {
			return advise(err)
		}
		if sumLike.MatchString(cell) {
			f.noteDoubt(&sheet.RowError{Line: row.Line, Err: advise(fmt.Errorf("%.40q is a second amount, so either could be meant", cell))})
		}
	}
	return nil
}
