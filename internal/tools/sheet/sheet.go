// Package sheet reads a table of accounts and amounts, as a person types it or a spreadsheet saves it.
//
// It owns the file's form: separators, the header, empty rows and the encoding. What a row means is its caller's.
package sheet

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	bufferBytes   = 1 << 20
	byteOrderMark = "\ufeff"
)

var (
	errEncoding  = errors.New(`it is not UTF-8 text; in a spreadsheet, save the file as "CSV UTF-8"`)
	errLineEnds  = errors.New(`its lines end in carriage returns alone; in a spreadsheet, save the file as "CSV UTF-8"`)
	errOpenQuote = errors.New(`a " there opens a cell that takes in another row; if it is a ditto mark, write the text out`)

	// separator finds the end of a line's first cell. A tab before a comma or a semicolon is only padding.
	separator = regexp.MustCompile(`[ \t]*[,;]|\t`)
)

// A Column is the names that a header may give it, in lower case. Messages use the first.
type Column []string

// A Reader gives a file's rows, with their cells in the order of its columns.
//
// Cells are separated by commas, semicolons or tabs, whichever the first row has. That row may be a header, which
// puts the columns in any order. Empty rows, empty cells at the end of a row and notes are skipped. A note is a line that
// begins with # and then a space or an address.
type Reader struct {
	// Required is how many of the first columns a header must name. Change it before the first Read.
	Required int
	// OnDoubt is asked about a row that may be meant as a note, such as one that begins with the ref #1042, and Read returns its error.
	// If it is nil the row is taken, so set it if the file has a column of free text.
	OnDoubt func(*RowError) error
	// OnSkip is told of a note that may be meant as a row, such as one that begins with the ref # 1042. If it is nil, Read fails there.
	OnSkip func(*RowError)

	csv     *csv.Reader
	notes   *noteEraser
	columns []Column
	order   []int // the column of each cell of a row, or -1 where the header has none
	cells   []string
	begun   bool
	headed  bool
	short   bool
	skipped int64 // bytes that csv did not see
	unended int
}

// NewReader begins a file. The first two columns are usually the account and the amount, which a header must name.
func NewReader(text io.Reader, columns ...Column) (*Reader, error) {
	buffered := bufio.NewReaderSize(text, bufferBytes)
	head, err := buffered.Peek(bufferBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	// A workbook or a UTF-16 file would otherwise fail as a misplaced quote.
	if first, _, _ := bytes.Cut(head, []byte("\n")); !bytes.HasPrefix(first, []byte("#")) {
		if err := checkText(strings.TrimSpace(string(first))); err != nil {
			return nil, fmt.Errorf("line 1: %w", err)
		}
	}
	notes := &noteEraser{text: buffered}
	r := &Reader{Required: 2, csv: csv.NewReader(notes), notes: notes, columns: columns, cells: make([]string, len(columns))}
	head, marked := bytes.CutPrefix(head, []byte(byteOrderMark))
	r.csv.Comma, r.csv.FieldsPerRecord, r.csv.ReuseRecord = separatorOf(head), -1, true
	r.csv.TrimLeadingSpace = r.csv.Comma != '\t' // it would swallow an empty cell between two tabs
	if marked {
		skipped, _ := buffered.Discard(len(byteOrderMark)) // it is in the buffer
		r.skipped = int64(skipped)
	}
	for column := range columns {
		r.order = append(r.order, column)
	}
	return r, nil
}

// separatorOf goes by the first row's first cell, which is an address or a heading and so holds no separator itself.
func separatorOf(head []byte) rune {
	for line := range bytes.Lines(head) {
		if found := separator.Find(bytes.TrimLeft(line, " \t")); found != nil && line[0] != '#' {
			return rune(found[len(found)-1])
		}
	}
	return ','
}

// A Row is valid until the next is read.
type Row struct {
	Line  int
	Cells []string // one for each column, without the spaces around it
}

// A RowError is a fault of one row. The rows after it can still be read.
type RowError struct {
	Line int
	Err  error
}

func (e *RowError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *RowError) Unwrap() error { return e.Err }

// Refuse is the OnDoubt of a caller that has no way to settle one.
func Refuse(doubt *RowError) error { return doubt }

// Read returns the next row, or io.EOF. Every other fault of the text names its line.
func (r *Reader) Read() (Row, error) {
	for {
		r.notes.inRow = false
		fields, err := r.csv.Read()
		if err = cmp.Or(r.checkNotes(), err); err != nil {
			return Row{}, err
		}
		line, _ := r.csv.FieldPos(0)
		r.short = len(fields) < len(r.order)
		fields, err = tidy(fields)
		switch {
		case err != nil:
			return Row{}, fmt.Errorf("line %d: %w", line, err)
		case len(fields) == 0:
		case !r.begun && len(fields) == 1 && strings.EqualFold(fields[0], "sep="): // Excel's way to name the separator
		case !r.begun && r.isHeader(fields):
			r.begun, r.headed = true, true
			if err := r.readHeader(fields); err != nil {
				return Row{}, fmt.Errorf("line %d: %w", line, err)
			}
		default:
			if r.begun = true; r.notes.unended {
				r.unended = line
			}
			if err := r.checkMark(line, fields); err != nil {
				return Row{}, err
			}
			return r.arrange(line, fields)
		}
	}
}

// Offset is how many bytes of the file have been read, to the end of the last row.
func (r *Reader) Offset() int64 { return r.skipped + r.csv.InputOffset() }

// Unended returns the line of the last row if that has been read and has no line end, and otherwise 0. Such a file may be
// whole, or a copy that broke off inside the row.
func (r *Reader) Unended() int { return r.unended }

// IsShort reports whether the last row has fewer cells than the file has columns. Empty cells count.
func (r *Reader) IsShort() bool { return r.short }

// SetAside returns the lines of the notes so far that hold an address, and so may once have been rows.
func (r *Reader) SetAside() []int { return r.notes.erased }

// HasHeader reports whether a header has been read.
func (r *Reader) HasHeader() bool { return r.headed }

// Separator is what stands between the file's cells.
func (r *Reader) Separator() rune { return r.csv.Comma }

// After returns the columns that stand to the right of one in this file, from left to right. If the file lacks it, those are all.
func (r *Reader) After(column int) []int {
	return slices.DeleteFunc(slices.Clone(r.order[slices.Index(r.order, column)+1:]), func(c int) bool { return c < 0 })
}

// EndsWith reports whether the file's last column is one of these.
func (r *Reader) EndsWith(columns ...int) bool {
	return slices.Contains(columns, r.order[len(r.order)-1])
}

// tidy trims each field, and drops the empty ones at the end.
func tidy(fields []string) ([]string, error) {
	filled := 0
	for i := range fields {
		if strings.Contains(fields[i], "\n") && addressLike.MatchString(fields[i]) {
			return nil, errOpenQuote
		}
		fields[i] = strings.TrimSpace(fields[i])
		if err := checkText(fields[i]); err != nil {
			return nil, err
		}
		if fields[i] != "" {
			filled = i + 1
		}
	}
	return fields[:filled], nil
}

func checkText(text string) error {
	switch {
	case !utf8.ValidString(text) || strings.Contains(text, "\x00"): // UTF-16 has a zero in every Latin letter
		return errEncoding
	case strings.Contains(text, "\r"):
		return errLineEnds
	}
	return nil
}

func (r *Reader) columnOf(heading string) int {
	heading = strings.ToLower(heading)
	return slices.IndexFunc(r.columns, func(c Column) bool { return slices.Contains(c, heading) })
}

// isHeader looks only where a row has its account and amount. So a first row with a typo is an error and not a lost
// row, even if its memo is the word "ref".
func (r *Reader) isHeader(fields []string) bool {
	fields = fields[slices.IndexFunc(fields, func(field string) bool { return field != "" }):]
	return slices.ContainsFunc(fields[:min(r.Required, len(fields))], func(field string) bool { return r.columnOf(field) >= 0 })
}

func (r *Reader) readHeader(headings []string) error {
	all := r.describeOrder()
	r.order = nil
	for _, heading := range headings {
		column := r.columnOf(heading)
		if heading != "" && (column < 0 || slices.Contains(r.order, column)) {
			return fmt.Errorf("the column %.40q is repeated, or is not one of %s", heading, all)
		}
		r.order = append(r.order, column)
	}
	for column := range r.Required {
		if !slices.Contains(r.order, column) {
			return fmt.Errorf("the header has no column %q", r.columns[column][0])
		}
	}
	r.notes.textIsFirst = r.order[0] >= r.Required
	return nil
}

func (r *Reader) describeOrder() string {
	names := make([]string, len(r.order))
	for i, column := range r.order {
		if column >= 0 {
			names[i] = r.columns[column][0]
		}
	}
	return strings.Join(names, ",")
}

func (r *Reader) arrange(line int, fields []string) (Row, error) {
	if len(fields) > len(r.order) {
		return Row{}, &RowError{line, fmt.Errorf("a row is %s, but this one has %d fields; write amounts in digits alone, and put text that has a %q in quotes",
			r.describeOrder(), len(fields), r.csv.Comma)}
	}
	clear(r.cells)
	for i, field := range fields {
		if column := r.order[i]; column >= 0 {
			r.cells[column] = field
		} else if field != "" {
			return Row{}, &RowError{line, fmt.Errorf("%.40q is in a column that has no heading", field)}
		}
	}
	return Row{line, r.cells}, nil
}
