package cli

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// A clerk keeps payout files, and does to them whatever the guide allows, in any order.
type clerk struct {
	*testing.T
	*rand.Rand
	payer     *payer
	dir       string
	files     map[string]worksheet
	nonce     uint64
	diary     []string
	total     string // for --expect-total
	isUnended bool   // the files get no last line end
}

// A worksheet is a file, and the payout that the clerk means by it. Copies share the payout and the rows.
type worksheet struct {
	meant *meantPayout
	rows  []sheetRow
}

type meantPayout struct {
	names map[string]bool // under which it has been signed
	// unpaid counts the rows that the clerk has written, less those signed: by receiver and amount, and with amount 0 by receiver.
	unpaid map[[2]uint64]int
}

type sheetRow struct {
	*debt
	amount uint64
}

type debt struct {
	to       uint64
	ref      string
	isEdited bool // it has been given a ref or another amount
}

func newClerk(t *testing.T, seed uint64) *clerk {
	c := &clerk{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), files: map[string]worksheet{}}
	c.payer = &payer{folder: keyring.Keyring(c.dir).Account(ledger.Hash{1}, ledger.Key{1})}
	var err error
	c.payer.store, err = client.OpenFileStore(t.Context(), c.payer.folder.StorePath())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.payer.store.Close()) })
	return c
}

// read does what send does before it signs. It returns the rows that would be signed.
func (c *clerk) read(file, ref, text string) (name string, unsigned []client.Record, err error) {
	flags := sendFlags{csv: filepath.Join(c.dir, file), ref: ref, expectTotal: c.total}
	if !c.isUnended {
		text += "\n"
	}
	read, err := flags.readPayout(c.payer, []byte(text))
	if err != nil {
		return "", nil, err
	}
	for _, row := range read.Rows {
		if earlier, _ := c.payer.store.Find(row.Ref); earlier == nil {
			c.nonce++
			transfer := ledger.Payment{To: row.To, Amount: row.Amount, Memo: row.Memo, Nonce: c.nonce}.Sign(ledger.Hash{1}, ledger.DevKey(1))
			unsigned = append(unsigned, client.Record{Ref: row.Ref, Transfer: transfer})
		}
	}
	return read.Name, unsigned, nil
}

// run signs at most so many rows, as a run does that is then refused or killed.
func (c *clerk) run(file, ref string, most int) {
	s, text := c.files[file], "to,amount,ref\n"
	for _, row := range s.rows {
		text += fmt.Sprintf("%s,%d,%s\n", ledger.Key{byte(row.to)}, row.amount, row.ref)
	}
	name, records, err := c.read(file, ref, text)
	records = records[:min(most, len(records))]
	c.diary = append(c.diary, fmt.Sprintf("%s --ref %q signed %d as %q (%v):\n%s", file, ref, len(records), name, err, text))
	if len(records) > 0 {
		require.NoError(c, c.payer.store.Save(records))
	}
	for _, record := range records {
		s.meant.names[name] = true
		to := uint64(record.Transfer.To()[0])
		for _, key := range [][2]uint64{{to, 0}, {to, record.Transfer.Amount()}} {
			if s.meant.unpaid[key]--; s.meant.unpaid[key] < 0 {
				c.Fatalf("receiver %d was paid twice:\n%s", to, c.diary)
			}
		}
	}
}

func (c *clerk) step(number int) {
	names := []string{"a.csv", "b.csv", "c.csv"}
	file, other, fresh := names[c.IntN(3)], names[c.IntN(3)], fmt.Sprint("new-", number)
	s, exists := c.files[file]
	s.rows = slices.Clone(s.rows)
	action := c.IntN(14)
	if !exists || action == 0 { // another payout, often to the same people
		s, action = worksheet{meant: &meantPayout{map[string]bool{}, map[[2]uint64]int{}}}, 0
	}
	switch action {
	case 0, 1, 2:
		row := sheetRow{&debt{to: 1 + c.Uint64N(4)}, 1 + c.Uint64N(2)}
		s.rows = append(s.rows, row)
		s.meant.unpaid[[2]uint64{row.to, 0}]++
		s.meant.unpaid[[2]uint64{row.to, row.amount}]++
	case 3:
		c.Shuffle(len(s.rows), func(i, j int) { s.rows[i], s.rows[j] = s.rows[j], s.rows[i] })
	case 4:
		if row := &s.rows[c.IntN(len(s.rows))]; !row.isEdited && c.IntN(2) == 0 {
			row.ref, row.isEdited = fresh, true
		} else if !row.isEdited {
			row.amount, row.isEdited = row.amount+2, true
			s.meant.unpaid[[2]uint64{row.to, row.amount}]++
		}
	case 5:
		c.files[other] = s
	case 6:
		delete(c.files, file)
		file = other
	case 7: // a slip, which is refused for some other reason
		c.run(file, []string{fresh, other}[c.IntN(2)], 0)
	case 8, 9: // --ref is taken at its word, so the clerk gives the right one
		switch used := slices.Collect(maps.Keys(s.meant.names)); len(used) {
		case 0:
			c.run(file, fresh, c.IntN(5))
		case 1:
			c.run(file, used[0], c.IntN(5))
		}
	default:
		c.run(file, "", c.IntN(5))
	}
	c.files[file] = s
}

func TestNoRowIsPaidTwiceWhateverIsDoneToItsFile(t *testing.T) {
	t.Parallel()
	seeds := uint64(100)
	if testing.Short() {
		seeds = 10
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newClerk(t, seed)
			for number := range 50 {
				c.step(number)
			}
		})
	}
}

func TestAPayoutAsksForARefOnlyWhereItMightPayAgain(t *testing.T) {
	c, addresses := newClerk(t, 0), strings.NewReplacer("ANN", ledger.Key{1}.Address(), "BOB", ledger.Key{2}.Address())
	for i, run := range []struct {
		file, ref, rows string
		signs           int // or -1 if it is refused
	}{
		{"own.csv", "", "ANN,5,r1\nBOB,5,r2", 2},
		{"renamed.csv", "", "ANN,5,r1\nBOB,5,r2", 0},
		{"own.csv", "", "ANN,5,r3\nBOB,5,r2", -1}, // r3 may be what has become of r1
		{"own.csv", "", "ANN,5,r1\nANN,5,r3", 1},  // rows with refs of their own need no payout
		{"own.csv", "", "ANN,5,\nBOB,5,", -1},     // the refs have been taken out
		{"pay.csv", "", "ANN,7,", 1},
		{"pay.csv", "", "ANN,7,\nANN,7,r4", 1},
		{"pay.csv", "pay.csv", "ANN,7,r5\nANN,7,r4", -1}, // a paid row has been given a ref
		{"copy.csv", "", "ANN,7,r5", -1},
		{"copy.csv", "", "ANN,8,\nBOB,7,", -1},
		{"copy.csv", "", "ANN,7,\nBOB,7,", -1},
		{"copy.csv", "pay.csv", "ANN,7,\nBOB,7,", 1},
		{"later.csv", "", "ANN,9,r6", 1},
		{"pay.csv", "february", "ANN,7,\nBOB,7,", 2},
	} {
		_, records, err := c.read(run.file, run.ref, "to,amount,ref\n"+addresses.Replace(run.rows))
		if run.signs < 0 {
			require.ErrorContains(t, err, "--ref", "run %d", i)
			continue
		}
		require.NoError(t, err, "run %d", i)
		require.Len(t, records, run.signs, "run %d", i)
		require.NoError(t, c.payer.store.Save(records))
	}
}

func TestAPayoutThatHasBegunIsNotAdvisedToTakeANewName(t *testing.T) {
	c, january := newClerk(t, 0), fmt.Sprintf("%s,5\n%s,5\n", ledger.Key{1}, ledger.Key{2})
	february := january + ledger.Key{3}.String() + ",5\n"
	for _, month := range [][2]string{{"january", january}, {"february", february}} {
		_, records, err := c.read("pay.csv", month[0], month[1])
		require.NoError(t, err)
		require.NoError(t, c.payer.store.Save(records[:4-len(records)])) // February's run is killed after one row
	}
	_, _, err := c.read("pay.csv", "", february)
	require.ErrorContains(t, err, `has begun as the payout "february"`)
}

func TestARowThatHasLostItsRefIsAdvisedToGetItBack(t *testing.T) {
	c, row := newClerk(t, 0), ledger.Key{1}.Address()+",5,,"
	_, records, err := c.read("pay.csv", "", row+"invoice-1")
	require.NoError(t, err)
	require.NoError(t, c.payer.store.Save(records))
	_, _, err = c.read("pay.csv", "", row)
	require.ErrorContains(t, err, `"invoice-1". If so, give the row that ref, since any --ref would pay it again`)
	_, records, err = c.read("pay.csv", "pay.csv", row+"invoice-1")
	require.NoError(t, err)
	require.Empty(t, records)
}

func TestAPayrollThatASpreadsheetHasSavedIsNotPaidAgain(t *testing.T) {
	c, row := newClerk(t, 0), ledger.Key{1}.Address()+",5,,"
	_, records, err := c.read("pay.csv", "january", row+"004471")
	require.NoError(t, err)
	require.NoError(t, c.payer.store.Save(records))
	for _, ref := range []string{"january", "", "february"} {
		_, _, err = c.read("pay.csv", ref, row+"4471")
		require.ErrorContains(t, err, `line 1: the ref "4471" may be "004471"`)
	}
}

func TestADryRunDoesNotNameItsFilesPayout(t *testing.T) {
	c, row := newClerk(t, 0), ledger.Key{1}.Address()+",5"
	flags := sendFlags{csv: filepath.Join(c.dir, "pay.csv"), ref: "trial", dryRun: true}
	read, err := flags.readPayout(c.payer, []byte(row+"\n"))
	require.NoError(t, err)
	require.Equal(t, []any{"trial", 1}, []any{read.Name, len(read.Rows)})
	name, _, err := c.read("pay.csv", "", row)
	require.NoError(t, err)
	require.Equal(t, "pay.csv", name)
}

func checkedPayout(s *shell) {
	const send = "send --from dev:93 --csv pay.csv"
	s.write("pay.csv", fmt.Sprintf("To;Amount;\r\n%s;4120;\r\n;;\r\n%s;80;\r\n", ledger.Key{1}, ledger.Key{2}))
	require.Contains(s, s.quillway(0, send+" --dry-run"), "2 rows, with a total of 4200")
	require.Contains(s, s.quillway(1, send+" --expect-total 4201"), "add up to 4200")
	s.quillway(1, send+" --expect-total 0")
	s.quillway(1, "send dev:1 5 --from dev:93 --dry-run")
	require.Contains(s, s.quillway(0, send+" --dry-run"), "leaves 4200 to pay")
	require.Contains(s, s.quillway(0, send+" --expect-total 4200"), "2 rows, with a total of 4200")
	require.Contains(s, s.quillway(0, send+" --expect-total 4200 --dry-run"), "leaves 0 to pay")
	s.spent("dev:93", 4200, 2+s.head())
}
