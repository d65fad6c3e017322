package notify

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"strings"

	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

const (
	maxEndpoints = 256
	maxRefBytes  = 256
)

// A List is a file of accounts, each with perhaps a ref and a url.
type List struct {
	accounts    *accounts
	cannotAdd   error // though they can be removed
	sameHolders bool
	// unended is a bare address at the very end of the file, whose ref and url may have been cut off.
	unended  *ledger.Key
	fallback *network
}

var errURLWithNoRef = errors.New("a row with a url needs a ref, since only that tells a mended url from a new holder's; " +
	"to mend the url of an account that is listed with no ref, give --same-holder")

// ForSameHolders lets rows have a url and no ref. The caller vouches that none of those accounts changes hands, so
// their urls get all the webhooks with no ref, and a row with any ref but the last holder's only mends that ref's url.
func (list List) ForSameHolders() List {
	list.cannotAdd, list.sameHolders = nil, true
	return list
}

// ReadList reads the whole of a sheet, or nothing.
func ReadList(text io.Reader) (List, error) {
	var end ending
	reader, err := sheet.NewReader(io.TeeReader(text, &end), sheet.Column{"address", "account"}, sheet.Column{"ref", "customer", "name"}, sheet.Column{"url"})
	if err != nil {
		return List{}, err
	}
	list := List{accounts: newAccounts("")}
	var marks marks
	var last string
	for reader.Required, reader.OnDoubt = 1, marks.doubt; ; {
		row, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && list.Len() == 0:
			return List{}, errors.New("it has no accounts; each line is address, address,ref or address,ref,url")
		case errors.Is(err, io.EOF) && end.mayBeCut():
			return List{}, errors.New("its last row has no line end, so its ref or url may be cut short; if it is whole, end that line")
		case errors.Is(err, io.EOF) && marks.first != nil && marks.someRefHasNone:
			return List{}, marks.first
		case errors.Is(err, io.EOF):
			if !end.endsLine() {
				account, _ := sheet.Address(last) // take has checked it
				list.unended = &account
			}
			return list, nil
		case err != nil:
			return List{}, err
		}
		marks.see(row.Cells[1])
		if row.Cells[1] == "" && row.Cells[2] != "" && list.cannotAdd == nil {
			list.cannotAdd = &sheet.RowError{Line: row.Line, Err: errURLWithNoRef}
		}
		if err := list.take(row.Cells[0], listing{row.Cells[1], row.Cells[2]}); err != nil {
			return List{}, &sheet.RowError{Line: row.Line, Err: err}
		}
		last = row.Cells[0]
	}
}

var numberedRef = regexp.MustCompile(`^#\d`)

// marks tell rows that are commented out from those that begin with a ref such as #1042. They are refs only if all the list's are such.
type marks struct {
	first          *sheet.RowError
	someRefHasNone bool
}

func (m *marks) doubt(row *sheet.RowError) error {
	m.first = cmp.Or(m.first, row)
	return nil
}

func (m *marks) see(ref string) {
	m.someRefHasNone = m.someRefHasNone || ref != "" && !numberedRef.MatchString(ref)
}

// An ending is that of all the text that was written to it.
type ending struct {
	last       byte
	hasColumns bool
}

func (e *ending) Write(data []byte) (int, error) {
	if len(data) > 0 {
		e.last, e.hasColumns = data[len(data)-1], e.hasColumns || bytes.ContainsAny(data, ",;\t")
	}
	return len(data), nil
}

// mayBeCut is false for bare addresses, of which half is never taken for a whole one.
func (e *ending) mayBeCut() bool { return !e.endsLine() && e.hasColumns }

func (e *ending) endsLine() bool { return e.last == '\n' || e.last == '\r' }

// Len counts the accounts.
func (list List) Len() int { return len(list.accounts.rows) }

func (list List) take(address string, l listing) error {
	account, err := sheet.Address(address)
	if err != nil {
		return err
	}
	if len(l.ref) > maxRefBytes {
		return fmt.Errorf("a ref has at most %d bytes", maxRefBytes)
	}
	if len(l.ref) > len(account) {
		if _, err := ledger.ParseAddress(l.ref); err == nil {
			return errors.New("it has two addresses; put each on a line of its own")
		}
	}
	if err := list.checkURL(l.url); err != nil {
		return err
	}
	if earlier, ok := list.accounts.listingOf(account); ok && earlier != l {
		return fmt.Errorf("%s is listed above with another ref or url", account.Address())
	}
	list.accounts.set(account, l)
	return nil
}

// CheckURL refuses what cannot be an endpoint. Its error leaves the text out, which may hold a password.
func CheckURL(endpoint string) error {
	if u, err := url.Parse(endpoint); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || strings.Contains(endpoint, "\n") {
		return errors.New("the endpoint is not a URL such as https://shop.example/hooks")
	}
	return nil
}

func (list List) checkURL(endpoint string) error {
	if _, checked := list.accounts.numbers[endpoint]; checked || endpoint == "" {
		return nil
	}
	if err := CheckURL(endpoint); err != nil {
		return err
	}
	if len(list.accounts.urls) >= maxEndpoints {
		return fmt.Errorf("the file names over %d urls; each webhook names its account, so accounts can share one", maxEndpoints)
	}
	return nil
}
