package sheet

import (
	"bufio"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// failedRow matches a row whose first cell is a spreadsheet's error, in any language. Most errors have a mark that gives them
// away. One such as #NV could begin a note, so a later cell must be an amount, an address or another error.
var failedRow = regexp.MustCompile(`^(?:(#[¡¿]?[\p{Lu}/0]+[!?]|#\p{Lu}/\p{Lu})[,;\t]|` +
	`(#\p{Lu}[\p{Lu}/0_.]{1,20}|#{3,})(?:[,;\t].*)?[,;\t][ "]*(?:#\p{Lu}|(?i:\d|qw1|[0-9a-f]{64})))`)

// A noteWatcher passes text on unchanged, and finds the first line that looks like a note but is a row. A spreadsheet writes
// #N/A for an address that it could not look up, and to skip that row would leave somebody unpaid in silence.
type noteWatcher struct {
	text    *bufio.Reader
	rest    []byte // of the present line
	line    int
	midLine bool // the present line is longer than the buffer
	failed  error
}

func (w *noteWatcher) Read(to []byte) (int, error) {
	if len(w.rest) == 0 {
		var err error
		if w.rest, err = w.text.ReadSlice('\n'); len(w.rest) == 0 {
			return 0, err
		}
		if !w.midLine {
			w.beginLine()
		}
		w.midLine = errors.Is(err, bufio.ErrBufferFull)
	}
	n := copy(to, w.rest)
	w.rest = w.rest[n:]
	return n, nil
}

func (w *noteWatcher) beginLine() {
	if w.line++; w.rest[0] != '#' || w.failed != nil {
		return
	}
	if match := failedRow.FindSubmatch(w.rest); match != nil {
		w.failed = fmt.Errorf("line %d: %q is a spreadsheet's error; mend that cell, or delete the row. If the line is a note, put a space after its first #", w.line, slices.Concat(match[1:]...))
	}
}
