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
	"regexp"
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
	numbered bool // the file gives it no ref
}

// columns are in the order of a file that has no header.
var columns = []string{"to", "amount", "memo", "ref"}

// thousands matches what follows the comma of an amount such as 1,000, which would be read as 1 and a memo.
var thousands = regexp.MustCompile(`^\d{3}(\.\d*)?$`)

// Parse reads a whole payout, or nothing. A row's ref is its ref column if it has one. Otherwise it
// is the payout's name, the receiver, and how many such rows name that receiver before it: not the
// line, which moves, nor the amount, whose correction would then be paid as well.
func Parse(data []byte, name string) (rows []Row, err error) {
	reader := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff")))) // as spreadsheets write
	reader.TrimLeadingSpace, reader.FieldsPerRecord = true, -1
	header, headed, earlier, lines := columns, false, map[ledger.Key]int{}, map[string]int{}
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
			headed = true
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
		if !headed && row.Amount < 1000 && thousands.Match(row.Memo) {
			return nil, fmt.Errorf("line %d: write the amount with no comma; or if %s is a memo, begin the file with the header to,amount,memo", row.Line, row.Memo)
		}
		if row.Ref == "" {
			earlier[row.To]++
			row.Ref, row.numbered = numberedRef(name, row.To, earlier[row.To]), true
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

func numberedRef(name string, to ledger.Key, number int) string {
	return fmt.Sprintf("%s/%s/%d", name, to.Address(), number)
}

// Recognise numbers the rows again by what an earlier run signed, since sorting changes the order of one receiver's rows.
// A row gets the ref under which an equal payment was signed. The others get the lowest numbers that are left, so a
// row that has changed still meets the payment that it was, and the wallet refuses it.
func Recognise(rows []Row, name string, store client.Store) error {
	byReceiver := map[ledger.Key][]*Row{}
	for i, row := range rows {
		if row.numbered {
			byReceiver[row.To] = append(byReceiver[row.To], &rows[i])
		}
	}
	for to, unmatched := range byReceiver {
		type terms struct {
			amount uint64
			memo   string
		}
		signed, taken := map[terms][]string{}, map[string]bool{}
		for number := 1; ; number++ {
			ref := numberedRef(name, to, number)
			t, err := store.Find(ref)
			if err != nil {
				return err
			} else if t == nil {
				break
			}
			key := terms{t.Amount(), string(t.Memo())}
			signed[key] = append(signed[key], ref)
		}
		unmatched = slices.DeleteFunc(unmatched, func(row *Row) bool {
			key := terms{row.Amount, string(row.Memo)}
			refs := signed[key]
			if len(refs) > 0 {
				row.Ref, signed[key], taken[refs[0]] = refs[0], refs[1:], true
			}
			return len(refs) > 0
		})
		for number := 1; len(unmatched) > 0; number++ {
			if ref := numberedRef(name, to, number); !taken[ref] {
				unmatched[0].Ref, unmatched = ref, unmatched[1:]
			}
		}
	}
	return nil
}

// RefuseRepeats fails if a row that is yet to be signed may be an earlier payment under a new ref, as it is in a copy that
// was then edited, or once a ref has been added to it. It goes only by what was signed, so it holds even if the payout's
// name is a wrong guess. A name that the user gave says that payments outside that payout are other payments.
func RefuseRepeats(rows []Row, name string, isGiven bool, signed map[string]ledger.Transfer) error {
	inFile, unsigned, hasBegun := map[string]bool{}, map[ledger.Key][]Row{}, false
	for _, row := range rows {
		inFile[row.Ref] = true
		if signed[row.Ref] == nil {
			unsigned[row.To] = append(unsigned[row.To], row)
		} else if row.numbered {
			hasBegun = true
		}
	}
	var repeat Row
	var earlier string // of several, the last that was signed
	for ref, t := range signed {
		if inFile[ref] || len(unsigned[t.To()]) == 0 || earlier != "" && t.Nonce() < signed[earlier].Nonce() {
			continue
		}
		payout, numbered := payoutOf(ref, t.To())
		isOwn := numbered && payout == name
		if isGiven && !isOwn {
			continue
		}
		for _, row := range unsigned[t.To()] {
			isEqual := row.Amount == t.Amount() && bytes.Equal(row.Memo, t.Memo())
			if isOwn || numbered && row.numbered || isEqual && (numbered || row.numbered) {
				repeat, earlier = row, ref
				break
			}
		}
	}
	if earlier == "" {
		return nil
	}
	advice := "say with --ref which payout this file is; a new name pays every row again"
	if hasBegun {
		advice = fmt.Sprintf("this file has begun as the payout %q, so to go on with it, give that as --ref; any other would pay its rows again", name)
	}
	payout, numbered := payoutOf(earlier, repeat.To)
	switch {
	case !numbered:
		return fmt.Errorf("line %d may repeat the payment with the ref %q. If so, give the row that ref, since any --ref would pay it again. If not, %s", repeat.Line, earlier, advice)
	case !repeat.numbered:
		return fmt.Errorf("line %d may repeat a payment of the payout %q, which had no ref. If so, put that row back as it was; if not, pay it from a file of its own, with a new --ref", repeat.Line, payout)
	}
	return fmt.Errorf("line %d may repeat a payment of the payout %q: %s", repeat.Line, payout, advice)
}

// payoutOf undoes numberedRef, and reports whether the ref has that form.
func payoutOf(ref string, to ledger.Key) (name string, numbered bool) {
	return strings.CutSuffix(strings.TrimRight(ref, "0123456789"), "/"+to.Address()+"/")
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
