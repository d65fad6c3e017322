package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestDuckDBGivesADaysTotalsWithTheQueryInTheGuide(t *testing.T) {
	t.Parallel()
	script, err := filepath.Abs("testdata/duckdb/query.js")
	require.NoError(t, err)
	if _, err := os.Stat("testdata/duckdb/node_modules"); err != nil && os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		t.Skip("run npm ci --prefix internal/archive/testdata/duckdb")
	}
	s, dir := tell(8, 13), t.TempDir()
	x := s.open(t, bucket.Folder{FS: vfs.Default, Dir: dir}, "a").settle()
	_, err = x.sealFromDisk(t.Context(), 3)
	require.NoError(t, err, "writing a segment again must not count its transfers twice")
	query := func(sql string) (rows []map[string]string) {
		duckDB := exec.CommandContext(t.Context(), "node", script)
		duckDB.Dir, duckDB.Stdin, duckDB.Stderr = dir, strings.NewReader(sql), t.Output()
		output, err := duckDB.Output()
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(output, &rows), "%s", output)
		return rows
	}

	day := s.blocks[207].Time().UTC().Format(time.DateOnly)
	var transfers, amount uint64
	senders := map[ledger.Key]bool{}
	for _, b := range s.blocks {
		for _, transfer := range b.Transfers {
			if b.Time().UTC().Format(time.DateOnly) == day {
				transfers, amount, senders[transfer.From()] = transfers+1, amount+transfer.Amount(), true
			}
		}
	}
	seizer := ledger.DevSeizer(ledger.DevMXN)
	seizure, err := ledger.Payment{Kind: ledger.Seize, To: seizer.Address(), Amount: 9, Fee: 5}.SignAs(x.chainID, ledger.DevPesos(0).Address(), seizer.Policy, seizer.Signers...)
	require.NoError(t, err)
	later, table := &ledger.Block{Head: s.blocks[207].Head, Transfers: []ledger.Transfer{seizure}}, x.newParquetWriter()
	later.Height = 9999
	require.NoError(t, table.add(t.Context(), later, []ledger.Hash{{}}))
	require.NoError(t, table.flush(t.Context()))
	require.NoError(t, table.finish())
	require.Equal(t, []map[string]string{{"kind": "seize"}}, query("SELECT kind FROM 'transfers/*/*.parquet' WHERE currency = 1"))
	query("COPY (SELECT * EXCLUDE (kind, currency, date) FROM 'transfers/*/*.parquet' WHERE height = 9999) TO 'transfers/date=" + day + "/0-old.parquet'")

	guide, err := os.ReadFile("../../docs/operate/archive.md")
	require.NoError(t, err)
	sql := regexp.MustCompile("(?s)```sql\n(.*?)```").FindStringSubmatch(string(guide))[1]
	require.Equal(t, []map[string]string{
		{"date": day, "currency": "0", "transfers": fmt.Sprint(transfers + 1), "amount": fmt.Sprint(amount + 9), "fees": "5", "senders": fmt.Sprint(len(senders) + 1)},
		{"date": day, "currency": "1", "transfers": "1", "amount": "9", "fees": "5", "senders": "1"},
	}, query(regexp.MustCompile(`\d{4}-\d\d-\d\d`).ReplaceAllString(sql, day)))

	last := s.blocks[207].Transfers[PageTransfers]
	require.Equal(t, []map[string]string{{"id": last.ID(s.genesis.ChainID()).String(), "receiver": last.To().String(), "ms": fmt.Sprint(s.blocks[207].TimeMillis)}},
		query("SELECT lower(hex(id)) AS id, lower(hex(receiver)) AS receiver, epoch_ms(time) AS ms FROM 'transfers/*/*.parquet' WHERE height = 207 AND position = 256"))

	purse := ledgertest.NewPurse(ledger.DevMXN, 0)
	market := ledgertest.Market{Read: func(ledger.Key) (ledger.Account, uint64) { return ledger.Account{Balance: 9}, 1 }}
	later.Height, later.Transfers, table = 10_000, []ledger.Transfer{market.Hold(purse, 9, 60), market.Return(purse)}, x.newParquetWriter()
	require.NoError(t, errors.Join(table.add(t.Context(), later, make([]ledger.Hash, 2)), table.flush(t.Context()), table.finish()))
	require.Equal(t, []map[string]string{{"row": "hold 1 60 false"}, {"row": "return 1 0 true"}},
		query("SELECT concat_ws(' ', kind, currency, hold_seconds, refund) AS row FROM read_parquet('transfers/*/*.parquet', union_by_name = true) WHERE height = 10000 ORDER BY position"))
}
