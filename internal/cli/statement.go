package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"math/big"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func newStatementCommand() *cobra.Command {
	var f networkFlags
	var period client.Period
	var asCSV, asCamt bool
	var known client.Cursor
	command := &cobra.Command{
		Use:   "statement [ACCOUNT]",
		Short: "Show an account's opening balance, movements and closing balance",
		Long: `Show an account's books for a period, and say which parts are proven. The opening
balance, plus what came in, less what went out and its fees, is the closing balance.

A time is a date such as 2027-01-31, which means its first moment in UTC; or RFC 3339,
such as 2027-01-31T00:00:00+01:00; or Unix milliseconds. The period includes --since
and excludes --until, so one statement's closing balance is the next one's opening.

To prove that nothing is left out, it reads all that the account has ever done. Give
--from what an earlier statement printed for it, and it reads only from there. If
no gateway proves what the genesis gave the account, give --from 1,0,THAT_BALANCE,0.

With --csv the first and last rows are those balances, and what is proven goes to
standard error.`,
		Example: `  quillway statement shop
  quillway statement qw1... --since 2027-01-31 --until 2027-02-01 --csv > day.csv`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeKeys,
		RunE: f.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			account, err := resolveAccount(nameOr(args), 0, currenciesOf(ctx, c).named)
			if err != nil {
				return err
			}
			awaitFirstBlock(ctx, c, account.address, period.Since)
			s, err := c.StatementFrom(ctx, account.address, period, known)
			switch {
			case err != nil:
				return err
			case !s.Begun():
				return fmt.Errorf("the period has not begun, so it has no opening balance yet: --since is %s, and the newest block is of %s",
					formatTime(s.Since), formatTime(s.Latest.Proof.Header.Time()))
			case f.asJSON:
				return show(cmd, true, reportStatement(s), "")
			case asCamt:
				return printCamt(cmd, c, s)
			case asCSV:
				cmd.PrintErr(describeProof(s))
				return csv.NewWriter(cmd.OutOrStdout()).WriteAll(statementRows(s))
			}
			return printStatement(cmd.OutOrStdout(), s)
		}),
	}
	f.bind(command, 5*time.Minute)
	command.Flags().Var(timeFlag{&period.Since}, "since", "the start of the period (default: the genesis)")
	command.Flags().Var(timeFlag{&period.Until}, "until", "the moment after its end (default: now)")
	command.Flags().Var(cursorFlag{&known}, "from", "a known balance before the period, as HEIGHT,INDEX,BALANCE,NONCE")
	command.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	command.Flags().BoolVar(&asCamt, "camt053", false, "print an ISO 20022 statement")
	command.MarkFlagsMutuallyExclusive("csv", "json", "camt053")
	return command
}

// awaitFirstBlock gives a period that has only just begun some seconds to get a block.
func awaitFirstBlock(ctx context.Context, c *client.Client, account ledger.Key, since time.Time) {
	for ; time.Since(since) >= 0 && time.Since(since) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		if latest, err := c.Account(ctx, account); err != nil || !latest.Proof.Header.Time().Before(since) {
			return
		}
	}
}

type statementReport struct {
	Address string `json:"address"`
	currencyReport
	Since     string           `json:"since,omitempty"`
	Until     string           `json:"until,omitempty"`
	Opening   uint64           `json:"opening,string"`
	Movements []movementReport `json:"movements"`
	Closing   uint64           `json:"closing,string"`
	Height    uint64           `json:"height"` // of the proven balance
	Ended     bool             `json:"ended"`
	Complete  bool             `json:"complete"`
	Next      string           `json:"next,omitempty"` // for --from
	Proves    []string         `json:"proves"`
	Unproven  string           `json:"unproven,omitempty"`
}

type movementReport struct {
	Kind         string      `json:"kind"`
	TimeMs       int64       `json:"time_ms"`
	Height       uint64      `json:"height"`
	In           uint64      `json:"in,string"`
	Out          uint64      `json:"out,string"`
	Fee          uint64      `json:"fee,string"`
	Balance      uint64      `json:"balance,string"`
	Counterparty string      `json:"counterparty,omitempty"`
	Memo         string      `json:"memo,omitempty"` // in hex
	ID           ledger.Hash `json:"id,omitzero"`
}

func reportStatement(s *client.Statement) statementReport {
	r := statementReport{
		currencyReport: reportCurrency(s.Account.Currency(), s.Currency),
		Address:        s.Account.Address(), Since: formatTime(s.Since), Until: formatTime(s.Until), Opening: s.Opening, Movements: []movementReport{},
		Closing: s.Closing, Height: s.Latest.Height, Ended: s.Ended(), Complete: s.Complete, Next: cursorFlag{&s.Next}.String(), Proves: s.Proves(), Unproven: s.Unproven(),
	}
	for _, m := range s.Movements {
		r.Movements = append(r.Movements, movementReport{
			m.Kind, m.Time.UnixMilli(), m.Height, m.In, m.Out, m.Fee, m.Balance, counterparty(m), hex.EncodeToString(m.Memo), m.ID,
		})
	}
	return r
}

func counterparty(m client.Movement) string {
	if m.ID == (ledger.Hash{}) {
		return ""
	}
	return m.Counterparty.Address()
}

func statementRows(s *client.Statement) [][]string {
	number := s.Currency.Format // with the code, which also keeps a spreadsheet from dropping the decimals
	rows := [][]string{
		{"time", "height", "kind", "in", "out", "fee", "balance", "counterparty", "memo", "id"},
		{formatTime(s.Since), "", "opening", "", "", "", number(s.Opening), "", "", ""},
	}
	for _, m := range s.Movements {
		id := m.ID.String()
		if m.ID == (ledger.Hash{}) {
			id = ""
		}
		rows = append(rows, []string{
			formatTime(m.Time), strconv.FormatUint(m.Height, 10), m.Kind, number(m.In), number(m.Out), number(m.Fee), number(m.Balance), counterparty(m), harmlessMemo(m.Memo), id,
		})
	}
	end := s.Until
	if !s.Ended() && s.Latest.Proof != nil {
		end = s.Latest.Proof.Header.Time()
	}
	return append(rows, []string{formatTime(end), "", "closing", "", "", "", number(s.Closing), "", "", ""})
}

// harmlessMemo gives a memo as text only if neither a terminal nor a spreadsheet would act on it,
// since any stranger can write one. All others are 0x and their hex.
func harmlessMemo(memo []byte) string {
	if id, says := client.RefundedID(memo); says {
		return "refund of " + id.String() // longer than any memo of text
	}
	text := string(memo)
	first, _ := utf8.DecodeRuneInString(text)
	plain := utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) || r == ';' })
	if text == "" || plain && !strings.ContainsRune("=+-@ ", first) && !strings.HasPrefix(text, "0x") {
		return text
	}
	return "0x" + hex.EncodeToString(memo)
}

func printStatement(w io.Writer, s *client.Statement) error {
	fmt.Fprintf(w, "Statement of %s\n\n", s.Account.Address())
	buffered := bufio.NewWriter(w) // the table writes each cell by itself
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	for _, row := range statementRows(s) {
		fmt.Fprintln(table, strings.Join(row[:len(row)-1], "\t")) // ids are in the other forms
	}
	err := cmp.Or(table.Flush(), buffered.Flush())
	if err != nil {
		return err
	}
	in, out, fees := new(big.Int), new(big.Int), new(big.Int) // the same money can come and go any number of times
	for _, m := range s.Movements {
		in.Add(in, new(big.Int).SetUint64(m.In))
		out.Add(out, new(big.Int).SetUint64(m.Out))
		fees.Add(fees, new(big.Int).SetUint64(m.Fee))
	}
	scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(s.Currency.Decimals)), nil)
	total := func(sum *big.Int) string {
		return new(big.Rat).SetFrac(sum, scale).FloatString(int(s.Currency.Decimals))
	}
	_, err = fmt.Fprintf(w, "\nOpening %s + in %s - out %s - fees %s = closing %s\n\n%s",
		s.Currency.Number(s.Opening), total(in), total(out), total(fees), s.Currency.Format(s.Closing), describeProof(s))
	return err
}

func describeProof(s *client.Statement) (text string) {
	if !s.Until.IsZero() && !s.Ended() {
		text = "The period has not ended: no block is yet known from after it, so more may fall in it.\n"
	}
	if proves := s.Proves(); len(proves) > 0 {
		text += "Proven:\n  - " + strings.Join(proves, "\n  - ") + "\n"
	}
	if unproven := s.Unproven(); unproven != "" {
		text += "Not proven:\n  - " + unproven + "\n"
	}
	if s.Next.Known {
		text += fmt.Sprintf("For a later period, give --from %s\n", cursorFlag{&s.Next})
	}
	return text
}

// formatTime gives RFC 3339 in UTC, to the millisecond, or nothing for the zero time.
func formatTime(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(ledger.TimeLayout)
}

// timeFlag is the value of --since or --until.
type timeFlag struct{ time *time.Time }

func (timeFlag) Type() string     { return "time" }
func (f timeFlag) String() string { return formatTime(*f.time) }

func (f timeFlag) Set(text string) error {
	millis, err := strconv.ParseInt(text, 10, 64)
	if err == nil && (millis == 0 || millis > 1e11) { // less would be seconds, or a date without its dashes
		*f.time = time.UnixMilli(millis).UTC()
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		*f.time, err = time.Parse(layout, text)
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("give a date such as 2027-01-31, a time such as 2027-01-31T18:00:00Z, or Unix milliseconds")
}

// cursorFlag is the value of --from.
type cursorFlag struct{ cursor *client.Cursor }

const cursorForm = "%d,%d,%d,%d"

func (cursorFlag) Type() string { return "place" }

func (f cursorFlag) String() string {
	if c := f.cursor; c.Known {
		return fmt.Sprintf(cursorForm, c.Height, c.Index, c.Balance, c.Nonce)
	}
	return ""
}

func (f cursorFlag) Set(text string) error {
	c := f.cursor
	_, err := fmt.Sscanf(text, cursorForm, &c.Height, &c.Index, &c.Balance, &c.Nonce)
	if c.Known = true; err != nil || f.String() != text {
		return fmt.Errorf("give what an earlier statement printed, such as 812,3,350,4")
	}
	return nil
}
