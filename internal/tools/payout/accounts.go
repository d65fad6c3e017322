package payout

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// ParseAccounts reads a whole list of accounts to freeze or to admit, or nothing. A row is an address and perhaps a memo.
// An account that is listed again keeps its first row.
func ParseAccounts(data []byte, known ledger.Currencies) (rows []Row, err error) {
	reader, err := sheet.NewReader(bytes.NewReader(data), sheet.Column{"address", "account", "to"}, sheet.Column{"memo"})
	if err != nil {
		return nil, err
	}
	reader.Required, reader.OnDoubt = 1, sheet.Refuse
	for listed := map[ledger.Key]bool{}; ; {
		row, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(rows) == 0:
			return nil, errors.New("it has no accounts; each line is address or address,memo")
		case errors.Is(err, io.EOF):
			return rows, nil
		case err != nil:
			return nil, err
		}
		account, err := sheet.Address(row.Cells[0])
		if _, notAddress := ledger.ParseAddress(row.Cells[1]); err == nil && notAddress == nil {
			err = errors.New("it has two addresses; put each on a line of its own")
		} else if err == nil && len(row.Cells[1]) > ledger.MaxMemoBytes {
			err = fmt.Errorf("a memo has at most %d bytes", ledger.MaxMemoBytes)
		} else if err == nil && reader.Unended() == row.Line && row.Cells[1] != "" && reader.EndsWith(1) {
			err = errUnended // half an address is never taken for a whole one, but half a memo would be
		} else if err == nil && !reader.HasHeader() {
			if err = checkUnnamed(row.Cells[1], *known.Of(account.Currency()), known); err != nil {
				err = adviseHeader(err, reader.Separator(), "address", "memo")
			}
		}
		if err != nil {
			return nil, &sheet.RowError{Line: row.Line, Err: err}
		}
		if !listed[account] {
			listed[account], rows = true, append(rows, Row{Line: row.Line, Payment: client.Payment{To: account, Memo: []byte(row.Cells[1])}})
		}
	}
}
