package sheet

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// addressLike matches a word that is as long as only an address is.
var addressLike = regexp.MustCompile(fmt.Sprintf(`[[:alnum:]]{%d}`, shortestTypo))

// note matches a line that a person has surely set aside: # alone, or before a space or an address. Any other line that
// begins with # may be a row, since a spreadsheet writes #N/A, #NV or #### for an address that it cannot show.
var note = regexp.MustCompile(`^#(?:[\s,;]*$|\p{Zs}|#+ +[^\s,;]|#*"?` + addressLike.String() + `)`)

// laterAddress matches a cell that begins with an address, and is not its line's first.
var laterAddress = regexp.MustCompile(`[,;\t][\s\p{Zs}"]*` + addressLike.String())

// A noteEraser passes text on a line at a time, with spaces in the place of each note, so that lines and offsets stay true.
type noteEraser struct {
	text     *bufio.Reader
	rest     []byte // of the present line
	line     int
	unended  bool // the present line's end has not been seen
	inRow    bool // a row has begun, so a further line is inside its quotes
	inNote   bool
	anyMark  bool   // see SkipAllMarked
	sureMark []byte // see ExpectNotes
	erased   []int  // the lines of the notes that hold an address
	// textIsFirst says that the header puts a column of free text first, so that a row could begin with # and a space.
	textIsFirst bool
	mayBeRow    int // the line of the first note that could be such a row, until the reader has judged it
}

func (e *noteEraser) Read(to []byte) (int, error) {
	if len(e.rest) == 0 {
		var err error
		if e.rest, err = e.text.ReadSlice('\n'); len(e.rest) == 0 || isFailure(err) {
			return 0, err
		}
		if !e.unended {
			e.beginLine()
		}
		text, ended := bytes.CutSuffix(e.rest, []byte("\n"))
		if e.unended = !ended; e.inNote {
			copy(text, bytes.Repeat([]byte(" "), len(text)))
		}
	}
	n := copy(to, e.rest)
	e.rest = e.rest[n:]
	return n, nil
}

func isFailure(err error) bool {
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull)
}

func (e *noteEraser) beginLine() {
	e.line++
	e.inNote = !e.inRow && e.rest[0] == '#' && (e.anyMark || note.Match(e.rest))
	if e.inNote && bytes.ContainsRune(bytes.TrimSpace(e.rest), '\r') {
		e.inNote = false // rows may follow it, in a file whose line ends are refused
	}
	if e.inNote && addressLike.Match(e.rest) && (e.sureMark == nil || !bytes.HasPrefix(e.rest, e.sureMark)) {
		e.erased = append(e.erased, e.line)
		if e.textIsFirst && e.mayBeRow == 0 && laterAddress.Match(e.rest) {
			e.mayBeRow = e.line
		}
	}
	e.inRow = e.inRow || len(bytes.TrimSpace(e.rest)) > 0
}

// SkipAllMarked makes a note of every line that begins with #. It is for a caller that would notice any missing row.
func (r *Reader) SkipAllMarked() { r.notes.anyMark = true }

// ExpectNotes says that a program writes notes which begin so, and have an address. They are no rows that somebody has set aside.
func (r *Reader) ExpectNotes(beginning string) { r.notes.sureMark = []byte(beginning) }

// checkNotes judges the notes that were passed since the last row. Under memo,address the line "# 4471,ADDRESS" may be the row
// of case number 4471, or a row that somebody has set aside.
func (r *Reader) checkNotes() error {
	line := r.notes.mayBeRow
	if r.notes.mayBeRow = 0; line == 0 {
		return nil
	}
	doubt := r.rowOrNote(line, "# ", 0)
	if r.OnSkip == nil {
		return fmt.Errorf("line %d: %w", line, doubt.Err) // no RowError, since the row after the note is not given
	}
	r.OnSkip(doubt)
	return nil
}

func (r *Reader) rowOrNote(line int, beginning string, place int) *RowError {
	return &RowError{line, fmt.Errorf("%.40q could begin a note, or a row's %s. If it is a row, put the column %q first. If it is a note, delete the line",
		beginning, r.columns[r.order[place]][0], r.columns[0][0])}
}

// checkMark judges a row whose first cell begins with #, though its line is no sure note.
func (r *Reader) checkMark(line int, fields []string) error {
	first := slices.IndexFunc(fields, func(field string) bool { return field != "" })
	cell := fields[first]
	switch {
	case !strings.HasPrefix(cell, "#"):
		return nil
	case first >= len(r.order) || r.order[first] < r.Required || len(fields) == first+1:
		return &RowError{line, fmt.Errorf("%.40q is a spreadsheet's error, or a note that looks like one; mend that cell, or delete the row. Begin a note's line with # and a space", cell)}
	}
	if r.OnDoubt == nil {
		return nil
	}
	return r.OnDoubt(r.rowOrNote(line, cell, first))
}
