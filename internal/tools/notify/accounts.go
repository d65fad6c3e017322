package notify

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"

	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

const (
	maxEndpoints = 256
	maxRefBytes  = 256
)

// accounts is the file, as it was read once. It never changes. Its rows hold no pointers, so the collector need not read millions.
type accounts struct {
	rows    map[ledger.Key]row
	refs    []byte
	urls    []string
	file    os.FileInfo
	last    ledger.Key // of the last row
	unended bool       // no line end follows that row, so it may be cut short
}

type row struct {
	refAt    uint32
	refBytes uint16
	url      uint8
}

func (a *accounts) has(account ledger.Key) bool {
	_, ok := a.rows[account]
	return ok
}

func (a *accounts) ref(r row) string { return string(a.refs[r.refAt:][:r.refBytes]) }

// urlOf returns "" for an account that the file no longer has.
func (a *accounts) urlOf(account ledger.Key) string {
	if r, ok := a.rows[account]; ok {
		return a.urls[r.url]
	}
	return ""
}

// keepsAll reports whether every row of an earlier reading is still there, unchanged.
func (a *accounts) keepsAll(earlier *accounts) bool {
	for account, was := range earlier.rows {
		if r, ok := a.rows[account]; !ok || a.ref(r) != earlier.ref(was) || a.urls[r.url] != earlier.urls[was.url] {
			return false
		}
	}
	return true
}

func (a *accounts) isCurrent(path string) bool {
	now, err := os.Stat(path)
	return err == nil && os.SameFile(now, a.file) && now.Size() == a.file.Size() && now.ModTime().Equal(a.file.ModTime())
}

// readAccounts reads the whole file, or nothing.
func readAccounts(path, usualURL string) (*accounts, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	a := &accounts{rows: map[ledger.Key]row{}}
	if a.file, err = file.Stat(); err != nil {
		return nil, err
	} else if !a.file.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a plain file, so it could not be read again when it changes", path)
	}
	if err := a.read(file, usualURL); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var end [1]byte
	_, err = file.ReadAt(end[:], a.file.Size()-1)
	a.unended = err != nil || end[0] != '\n' && end[0] != '\r'
	return a, nil
}

func (a *accounts) read(text io.Reader, usualURL string) error {
	reader, err := sheet.NewReader(text, sheet.Column{"address", "account"}, sheet.Column{"ref", "customer", "name"}, sheet.Column{"url"})
	if err != nil {
		return err
	}
	for reader.Required = 1; ; {
		row, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(a.rows) == 0: // as it is for a moment while it is being written
			return errors.New("it has no accounts; each line is address, address,ref or address,ref,url")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		if err := a.add(row.Cells[0], row.Cells[1], cmp.Or(row.Cells[2], usualURL)); err != nil {
			return &sheet.RowError{Line: row.Line, Err: err}
		}
	}
}

func (a *accounts) add(address, ref, endpoint string) error {
	account, err := sheet.Address(address)
	if err != nil {
		return err
	}
	if len(ref) > maxRefBytes {
		return fmt.Errorf("a ref has at most %d bytes", maxRefBytes)
	}
	if len(ref) > len(account) {
		if _, err := ledger.ParseAddress(ref); err == nil {
			return errors.New("it has two addresses; put each on a line of its own")
		}
	}
	number, err := a.numberOf(endpoint)
	if err != nil {
		return err
	}
	if earlier, ok := a.rows[account]; ok && (earlier.url != number || a.ref(earlier) != ref) {
		return fmt.Errorf("%s is listed above with another ref or url", account.Address())
	}
	a.last = account
	a.rows[account], a.refs = row{uint32(len(a.refs)), uint16(len(ref)), number}, append(a.refs, ref...)
	return nil
}

func (a *accounts) numberOf(endpoint string) (uint8, error) {
	if i := slices.Index(a.urls, endpoint); i >= 0 {
		return uint8(i), nil
	}
	switch u, err := url.Parse(endpoint); {
	case endpoint == "":
		return 0, errors.New("it has no url; give --url, or add a column url")
	case err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https":
		return 0, errors.New("its endpoint is not a URL such as https://shop.example/hooks") // which may hold a password
	case len(a.urls) == maxEndpoints:
		return 0, fmt.Errorf("the file names over %d urls; each webhook names its account, so accounts can share one", maxEndpoints)
	}
	a.urls = append(a.urls, endpoint)
	return uint8(len(a.urls) - 1), nil
}
