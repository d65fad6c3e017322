// Package payout reads a CSV file of payments, and names each row so that a wallet pays it once
// however often the file is run, sorted or added to.
//
// It only parses: signing and sending are the wallet's.
package payout

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// A Row is one payment, and its line in the file.
type Row struct {
	Line int
	client.Payment
	numbered bool // the file gives it no ref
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
// is the payout's name, the receiver, and how many such rows name that receiver before it: not the
// line, which moves, nor the amount, whose correction would then be paid as well.
//
// Unless expectedTotal is 0, the amounts must add up to it. That also settles whether 4,120 is one cell or two.
func Parse(data []byte, name string, amounts Amounts, expectedTotal uint64) ([]Row, error) {
	rows, ambiguity, err := readRows(data, amounts)
	if err != nil {
		return nil, err
	}
	earlier, lines, total := map[ledger.Key]int{}, map[string]int{}, uint64(0)
	for i := range rows {
		row := &rows[i]
		if row.Ref == "" {
			earlier[row.To]++
			row.Ref, row.numbered = numberedRef(name, row.To, earlier[row.To]), true
		}
		if line, ok := lines[row.Ref]; ok {
			return nil, fmt.Errorf("line %d: line %d has the same ref, %.80q", row.Line, line, row.Ref)
		}
		lines[row.Ref] = row.Line
		if total += row.Amount; total > math.MaxInt64 {
			return nil, fmt.Errorf("line %d: the amounts add up to more than any account can hold", row.Line)
		}
	}
	switch {
	case len(rows) == 0:
		return nil, errors.New("it has no payments; each line is to,amount or to,amount,memo")
	case total == expectedTotal:
	case ambiguity != nil:
		return nil, ambiguity
	case expectedTotal != 0:
		return nil, fmt.Errorf("its %d rows add up to %s, and --expect-total is %s; nothing was sent",
			len(rows), amounts.Currency.Format(total), amounts.Currency.Format(expectedTotal))
	}
	return rows, nil
}

// readRows also returns the first row whose amount may have been cut short at a comma.
func readRows(data []byte, amounts Amounts) (rows []Row, ambiguity *sheet.RowError, err error) {
	reader, err := sheet.NewReader(bytes.NewReader(data), columns...)
	if err != nil {
		return nil, nil, err
	}
	for {
		start := reader.Offset()
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, ambiguity, nil
		} else if err != nil {
			return nil, nil, err
		}
		payment, err := parseRow(row.Cells, amounts)
		if err != nil {
			return nil, nil, &sheet.RowError{Line: row.Line, Err: err}
		}
		rows = append(rows, Row{Line: row.Line, Payment: payment})
		if ambiguity == nil {
			if err := checkComma(row.Cells, reader.After(amountColumn), data[start:reader.Offset()]); err != nil {
				ambiguity = &sheet.RowError{Line: row.Line, Err: err}
			}
		}
	}
}

// These match an amount and the cells after it, where together they read as one number: 4,120 or 1,20,000; and 12,50 or 1.200,50.
var (
	thousands = regexp.MustCompile(`^(\d{1,3}(?:,\d\d)?,\d{3})(\.\d*)?` + endOfAmount)
	decimals  = regexp.MustCompile(`^((?:\d+|\d{1,3}\.\d{3}),\d\d)` + endOfAmount)
)

// endOfAmount allows for one word, which may be a currency such as €, US$, euros or 円, and for the dash that says that there are no cents.
const endOfAmount = `\s*(\pL*[\p{Sc}.]?|/?-)(,|$)`

// checkComma fails if a comma that was read as the end of the amount may be a part of it. The row's own text decides,
// since quotes or another separator leave no doubt.
func checkComma(cells []string, after []int, text []byte) error {
	if len(after) == 0 {
		return nil
	}
	joined := []byte(cells[amountColumn])
	for _, column := range after {
		joined = append(append(joined, ','), cells[column]...)
	}
	match := thousands.FindSubmatch(joined)
	if match == nil && after[0] == memoColumn { // refs that count the rows have two digits in most files
		match = decimals.FindSubmatch(joined)
	}
	if match == nil || !bytes.Contains(bytes.Join(bytes.Fields(text), nil), match[1]) {
		return nil
	}
	return fmt.Errorf("write the amount with no comma: %s could be one amount, or %s with the %s %s. If it is the second, put %[4]q in quotes, or give the file's total with --expect-total",
		match[1], cells[amountColumn], columns[after[0]][0], cells[after[0]])
}

func parseRow(cells []string, amounts Amounts) (p client.Payment, err error) {
	p.To, err = sheet.Address(cells[toColumn])
	if err != nil {
		return p, err
	}
	if p.To.IsPocket() {
		return p, errors.New("this address is a pocket, which takes no payment; ask the receiver for an ordinary account")
	}
	if p.To.Currency() != amounts.Number {
		return p, fmt.Errorf("this address holds currency %d, and the payout is in currency %d; pay each currency from a file of its own", p.To.Currency(), amounts.Number)
	}
	p.Amount, err = amounts.Parse(cells[amountColumn])
	if err != nil {
		return p, err
	}
	p.Ref, p.Memo = cells[refColumn], []byte(cells[memoColumn])
	if len(p.Memo) > ledger.MaxMemoBytes {
		return p, fmt.Errorf("a memo has at most %d bytes", ledger.MaxMemoBytes)
	}
	return p, nil
}
