package sheet

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func readAll(text string) ([]string, error) { return readWith(text, Refuse) }

func readWith(text string, onDoubt func(*RowError) error) (rows []string, err error) {
	reader, err := NewReader(strings.NewReader(text), Column{"to", "address"}, Column{"amount"}, Column{"memo"}, Column{"ref"})
	for err == nil {
		var row Row
		reader.OnDoubt = onDoubt
		row, err = reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		rows = append(rows, strings.Join(row.Cells, "|"))
	}
	return nil, err
}

func TestAFileAsPeopleSaveItReadsAsACleanOne(t *testing.T) {
	for form, text := range map[string]string{
		"clean":                 "A,5,,#1\nB,7,\"a,b;é\"\n",
		"semicolons":            "A;5;;#1\nB;7;\"a,b;é\"",
		"tabs":                  "to\tamount\tmemo\tref\r\nA\t5\t\t#1\r\nB\t7\ta,b;é\t\r\n",
		"a named separator":     "\ufeffsep=;\r\nA;5;;#1\r\nB;7;\"a,b;é\"",
		"trailing commas":       "to,amount,memo,ref,,\nA,5,,#1,,\nB,7,\"a,b;é\",,,\n",
		"empty rows":            "\n;;;\n \nto;amount;memo;ref\nA;5;;#1\n\"\";;\n\t\nB;7;\"a,b;é\"\n;;;\n",
		"an empty first column": ",Address,Amount,Memo,Ref\n,A,5,,#1\n,B,7,\"a,b;é\"",
		"padding":               "\tA\t, 5\u00a0,, #1\nB , 7, \"a,b;é\"",
		"all in quotes":         "\ufeff\"A\",\"5\",\"\",\"#1\"\n\"B\",\"7\",\"a,b;é\",\"\"",
		"notes":                 "# \"paid; or not\nA,5,,#1\n#" + ledger.Key{3}.Address() + ",9\n#,,\n## Late\nB,7,\"a,b;é\"",
	} {
		rows, err := readAll(text)
		require.NoError(t, err, form)
		assert.Equal(t, []string{"A|5||#1", "B|7|a,b;é|"}, rows, form)
	}
}

func TestAFileThatCannotBeReadIsRefusedWithItsLineAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"A,5\nB,7,caf\xe9":               "line 2: it is not UTF-8",
		"\xff\xfe\"\x00A\x00\"\x00,\x00": "line 1: it is not UTF-8",
		"A\x00,\x005\x00":                "line 1: it is not UTF-8",
		"A,5,x\rB,7":                     "line 1: its lines end in carriage returns",
		"\nto,amount,fee":                `line 2: the column "fee" is repeated, or is not one of to,amount,memo,ref`,
		"to,amount,address":              `the column "address" is repeated`,
		"to,memo":                        `line 1: the header has no column "amount"`,
		"to,amount,,\nA,4,120,":          "line 2: a row is to,amount, but this one has 3 fields",
		"to,amount,,memo\nA,4,120":       `line 2: "120" is in a column that has no heading`,
		"A,5\nB,7,\"open":                "line 2",
	} {
		_, err := readAll(text)
		assert.ErrorContains(t, err, want, text)
	}
}

func TestARowThatBeginsWithASpreadsheetsErrorIsNoNote(t *testing.T) {
	for _, cell := range []string{"#N/A", "#REF!", "#NAME?", "#DIV/0!", "#NV", "#BEZUG!", "#N/D", "#¡REF!", "#Н/Д", "########", "#Error", "#Name?"} {
		for _, separator := range []string{",", ";", "\t"} {
			for _, rest := range []string{"", " ~5", "~USD 5", "~5", "~5\nC~9\n"} {
				_, err := readAll(strings.ReplaceAll("#\n# TO,AMOUNT\nB~7\n"+cell+rest, "~", separator))
				assert.ErrorContains(t, err, `line 4: "`+cell+`" is a spreadsheet's error`)
			}
		}
	}
	// One failed look-up spoils the amount too, and the amount need not be the second cell.
	for _, row := range []string{"#N/A,#N/A", "#NV,#NV", "#REF!,#REF!,rent", "#N/A,", "#N/A,€5", "#NV,rent,5", "#NIET.BESCHIKBAAR,5"} {
		_, err := readAll("B,7\n" + row)
		assert.ErrorContains(t, err, "is a spreadsheet's error", row)
	}
}

func TestANoteIsANoteWhateverTheFirstColumnIs(t *testing.T) {
	rows, err := readAll("ref,to,amount,memo\n# r1,A,1\n\n# DO NOT PAY r2,B,2\nr3,C,3,\"flat\n# 4\"\n")
	require.NoError(t, err)
	require.Equal(t, []string{"C|3|flat\n# 4|r3"}, rows)
	for _, cell := range []string{"#r1", "#1042", " # r1", `"# held, r1"`} {
		_, err = readAll("memo,to,amount\nx,B,2\n" + cell + ",A,1\n")
		require.ErrorContains(t, err, "line 3", cell)
		require.ErrorContains(t, err, "could begin a note")
	}
}

func TestANoteThatCouldBeARowIsNeverSkippedInSilence(t *testing.T) {
	addressed := strings.NewReplacer("@", ledger.Key{1}.Address()).Replace
	for _, text := range []string{"ref,to,amount\nx,B,2\n# 4471,@,1\n", "memo;amount;to\n\n# 4471;1; \"@\"\nx;2;B\n", "ref\tto\tamount\n# late\n# 4471\t@\t1"} {
		_, err := readAll(addressed(text))
		require.ErrorContains(t, err, `line 3: "# " could begin a note`, text)
	}
	for _, text := range []string{"to,amount\n# held,@,1\nB,2\n", "# from,@\nref,to,amount\n# all paid from @\n,B,2\n"} {
		rows, err := readAll(addressed(text))
		require.NoError(t, err, text)
		require.Equal(t, []string{"B|2||"}, rows)
	}
}

func TestAMarkWithNoSpaceAfterItBeginsNoNote(t *testing.T) {
	for _, line := range []string{"#C,9", "####", "#TO,AMOUNT"} {
		_, err := readAll(line + "\nB,7\n")
		require.Regexp(t, `^line 1: .*"#`, err, line)
		_, err = readAll("A,5\n" + line + "\nB,7\n")
		require.Regexp(t, `^line 2: .* Begin a note's line with # and a space`, err, line)
	}
}

func TestARefThatIsNotANoteIsReadOnceTheCallerTakesOnTheDoubt(t *testing.T) {
	var doubted []int
	rows, err := readWith("ref,amount,to,memo\n#1,5,A\n,7,B,\"a,b;é\"", func(doubt *RowError) error {
		doubted = append(doubted, doubt.Line)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"A|5||#1", "B|7|a,b;é|"}, rows)
	require.Equal(t, []int{2}, doubted)
}

func TestNoRowIsLostInsideACellOrANote(t *testing.T) {
	for text, want := range map[string]string{"@,1,\"\n@,2,\"\n": "ditto", "memo,to,amount\n\",@,1\n\",@,2\n": "ditto", "@,1\n# late\r@,2\r": "carriage returns"} {
		_, err := readAll(strings.ReplaceAll(text, "@", ledger.Key{1}.Address()))
		require.ErrorContains(t, err, want, text)
	}
}

func TestALastRowWithNoLineEndIsTold(t *testing.T) {
	for text, want := range map[string]int{"A,1\nB,12": 2, "A,1\nB,12\n": 0, "A,1\r\n": 0, "A,1\n# end": 0, "A,1\n ": 0} {
		reader, err := NewReader(strings.NewReader(text), Column{"to"}, Column{"amount"})
		for err == nil {
			_, err = reader.Read()
		}
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, want, reader.Unended(), text)
	}
}

func TestACellThatIsNotWhatItsColumnHoldsIsRefusedWithItsCause(t *testing.T) {
	address := ledger.Key{1}.Address()
	for cell, want := range map[string]string{"Total": "a title, a total or a note", address + ";5": "separate the cells", address + "q": "typo"} {
		_, err := Address(cell)
		assert.ErrorContains(t, err, want)
	}
	for cell, want := range map[string]string{"": "missing", "4,120": "separator", "4.120": "decimals", "4E+11": "exponent", "-4": "sign", "9223372036854775808": "below 2^63"} {
		_, err := Amount(cell, ledger.Currency{}, "")
		assert.ErrorContains(t, err, want)
	}
}

func TestDigitsAloneAreReadOnlyInAUnitThatWasGiven(t *testing.T) {
	dollars := ledger.Currency{Code: "USD", Decimals: 2}
	for cell, want := range map[string][3]uint64{ // with no unit, whole and smallest; 0 if it is refused
		"1200": {0, 120_000, 1200}, "12.00": {1200, 1200, 0}, "12,5": {1250, 1250, 0}, "12,50 USD": {1250, 1250, 0}, "12 USD": {1200, 1200, 0},
		"1,200": {}, "1.200": {}, "1,200.00 USD": {120_000, 120_000, 0}, "1,20.00": {}, "1.200,00": {}, "12,00 EUR": {}, "1.2E+3": {},
	} {
		for i, unit := range []Unit{"", Whole, Smallest} {
			got, err := Amount(cell, dollars, unit)
			assert.Equal(t, []any{want[i], want[i] == 0}, []any{got, err != nil}, "%q as %q", cell, unit)
		}
	}
}
