// Package payout reads a CSV file of payments, and names each row so that a wallet pays it once
// however often the file is run, sorted or added to.
//
// It only parses: signing and sending are the wallet's.
package payout

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

// A Row is one payment, and its line in the file.
type Row struct {
	Line int
	client.Payment
}

// columns are in the order of a file that has no header.
var columns = []string{"to", "amount", "memo", "ref"}

// Parse reads a whole payout, or nothing. A row's ref is its ref column if it has one. Otherwise it
// is the payout's name, the receiver, and how many such rows name that receiver before it: not the
// line, which moves, nor the amount, whose correction would then be paid as well.
func Parse(data []byte, name string) (rows []Row, err error) {
	reader := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff")))) // as spreadsheets write
	reader.TrimLeadingSpace, reader.FieldsPerRecord = true, -1
	header, earlier, lines := columns, map[ledger.Key]int{}, map[string]int{}
	for first := true; ; first = false {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		var row Row
		row.Line, _ = reader.FieldPos(0)
		if first && slices.ContainsFunc(fields[:min(2, len(fields))], isColumn) {
			header, err = parseHeader(fields)
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", row.Line, err)
			}
			continue
		}
		row.Payment, err = parseRow(header, fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", row.Line, err)
		}
		if row.Ref == "" {
			earlier[row.To]++
			row.Ref = fmt.Sprintf("%s/%s/%d", name, row.To.Address(), earlier[row.To])
		}
		if line, ok := lines[row.Ref]; ok {
			return nil, fmt.Errorf("line %d: line %d has the same ref", row.Line, line)
		}
		rows, lines[row.Ref] = append(rows, row), row.Line
	}
	if len(rows) == 0 {
		return nil, errors.New("it has no payments; each line is to,amount or to,amount,memo")
	}
	return rows, nil
}

func columnName(field string) string {
	if name := strings.ToLower(strings.TrimSpace(field)); name != "address" {
		return name
	}
	return "to"
}

func isColumn(field string) bool { return slices.Contains(columns, columnName(field)) }

func parseHeader(fields []string) (header []string, err error) {
	for _, field := range fields {
		if !isColumn(field) || slices.Contains(header, columnName(field)) {
			return nil, fmt.Errorf("the column %.40q is repeated, or is not one of %s", field, strings.Join(columns, ", "))
		}
		header = append(header, columnName(field))
	}
	return header, nil
}

func parseRow(header, fields []string) (p client.Payment, err error) {
	if len(fields) > len(header) {
		return p, fmt.Errorf("it has %d fields, and the columns are %s", len(fields), strings.Join(header, ", "))
	}
	field := func(name string) string {
		if i := slices.Index(header, name); i >= 0 && i < len(fields) {
			return strings.TrimSpace(fields[i])
		}
		return ""
	}
	p.To, err = ledger.ParseAddress(field("to"))
	if err != nil {
		return p, err
	}
	p.Amount, err = ParseAmount(field("amount"))
	if err != nil {
		return p, err
	}
	p.Ref, p.Memo = field("ref"), []byte(field("memo"))
	if len(p.Memo) > ledger.MaxMemoBytes {
		return p, fmt.Errorf("a memo has at most %d bytes", ledger.MaxMemoBytes)
	}
	return p, nil
}

// ParseAmount reads a whole number above 0.
func ParseAmount(text string) (uint64, error) {
	amount, err := strconv.ParseUint(text, 10, 63)
	if err != nil || amount == 0 {
		return 0, fmt.Errorf("the amount %.40q is not a whole number above 0", text)
	}
	return amount, nil
}
