package payout

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tallyport/quillway/internal/tools/sheet"
)

var (
	// beforeComma matches the end of an amount that a comma could continue: digits with no fraction, as in USD 4 or 1.200.
	beforeComma = regexp.MustCompile(`(?:^|\s)(\d+|[1-9]\d{0,2}\.\d{3})$`)
	// afterComma matches a cell whose first word is a number, whatever unit follows it. A date or a code has more digits in that word.
	afterComma = regexp.MustCompile(`^(\d+)(\.\d*)?[^\d\s]*(?:\s|$)`)
	// pointed matches an amount whose point may separate thousands.
	pointed = regexp.MustCompile(`(?:^|\s)[1-9]\d{0,2}\.\d{3}(?:\D|$)`)
)

// checkComma fails if a comma that was read as the end of the amount may be a part of it. The row's own text decides,
// since quotes or another separator leave no doubt.
func checkComma(cells []string, after []int, text []byte, decimals int) error {
	if len(after) == 0 {
		return nil
	}
	amount, next := cells[amountColumn], cells[after[0]]
	before, behind := beforeComma.FindStringSubmatch(strings.Join(strings.Fields(amount), " ")), afterComma.FindStringSubmatch(next)
	if before == nil || behind == nil || !areBarelyParted(text, before[1], ',', behind[1]) {
		return nil
	}
	digits := len(behind[1])
	mayBeOne := digits <= max(3, decimals)
	if decimals == 0 && after[0] == refColumn { // refs that count the rows are short, and here they cannot be a fraction
		isLakhs := digits == 2 && len(after) > 1 && afterComma.MatchString(cells[after[1]])
		mayBeOne = len(before[1]) <= 3 && (digits == 3 || isLakhs)
	}
	if !mayBeOne {
		return nil
	}
	return fmt.Errorf("write the amount with no comma: %s,%s could be one amount, or %[1]s with the %[3]s %[2]s. If it is the second, put %[2]q in quotes", amount, next, columns[after[0]][0])
}

// areBarelyParted reports whether only a separator, and no quote, stands between two cells in a row's text.
func areBarelyParted(text []byte, left string, separator rune, right string) bool {
	tight := func(text []byte) []byte { return bytes.Join(bytes.Fields(text), nil) }
	return bytes.Contains(tight(text), tight([]byte(left+string(separator)+right)))
}

// isBarelyPointed reports whether an amount is such as 1.200, with no code.
func isBarelyPointed(amount string) bool {
	return pointed.MatchString(amount) && strings.Trim(amount, "0123456789. ") == ""
}

// doubtOfPoint finds an amount such as 1.200, in a currency of three decimals, whose file gives a reason to think that it means 1200.
func doubtOfPoint(rows []Row, separator rune, amounts Amounts) *sheet.RowError {
	if amounts.Currency.Decimals != 3 { // any other refuses such an amount
		return nil
	}
	isMixed := slices.ContainsFunc(rows, func(row Row) bool { return !strings.Contains(row.written, ".") })
	for _, row := range rows {
		if isMixed && pointed.MatchString(row.written) || isBarelyPointed(row.written) && (separator != ',' || amounts.Unit == sheet.Whole) {
			return &sheet.RowError{Line: row.Line, Err: fmt.Errorf("the point in %q could separate thousands. Write every amount with its decimals and its code, as in %q",
				row.written, amounts.Currency.Format(row.Amount))}
		}
	}
	return nil
}

// checkRefsAfterMemos finds the refs that may be the end of a memo, as flat 4 is in "Rent, flat 4". It fails if nothing in the file
// speaks for a column of refs. Otherwise the ref does no harm until another payout has it too, and Compare then stops.
func checkRefsAfterMemos(rows []Row, hasHeader bool, separator rune) error {
	allHaveRefs := !slices.ContainsFunc(rows, func(row Row) bool { return row.Ref == "" })
	lacksRefCell := slices.ContainsFunc(rows, func(row Row) bool { return row.Ref == "" && row.isShort })
	for i, row := range rows {
		if row.followsMemo && !hasHeader && !allHaveRefs {
			return fmt.Errorf("line %d: %.80q could be a ref, or the end of the memo. Put a memo that has a %q in quotes, or else begin the file with the header %s",
				row.Line, row.Ref, separator, strings.ReplaceAll("to,amount,memo,ref", ",", string(separator)))
		}
		rows[i].mayEndMemo = row.followsMemo && (row.mayEndMemo || !hasHeader || lacksRefCell)
	}
	return nil
}
