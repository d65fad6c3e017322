package founding

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/ledger"
)

var benchRows = flag.Uint64("rows", 1_000_000, "rows in BenchmarkFounding")

// BenchmarkFounding makes the balances file from a CSV of addresses. For each row it needs 120 bytes of disk.
//
//	go test ./internal/tools/founding -run - -bench Founding -benchtime 1x -rows 200000000
func BenchmarkFounding(b *testing.B) {
	csv, err := os.Create(filepath.Join(b.TempDir(), "balances.csv"))
	require.NoError(b, err)
	var writers errgroup.Group
	writers.SetLimit(runtime.NumCPU())
	cores := runtime.GOMAXPROCS(runtime.NumCPU())
	for first := uint64(0); first < *benchRows; first += batchRows {
		writers.Go(func() error {
			var text []byte
			for i := first; i < min(first+batchRows, *benchRows); i++ {
				text = fmt.Appendf(text, "%s,%d\n", ledger.IdleAccount(i).Address(), rand.Uint64N(1e9))
			}
			_, err := csv.Write(text)
			return err
		})
	}
	require.NoError(b, writers.Wait())
	require.NoError(b, csv.Close())
	runtime.GOMAXPROCS(cores)
	for b.Loop() {
		began := time.Now()
		balances := Balances{CSV: csv.Name(), Progress: func(stage Stage, share float64) {
			if stage == Reading && share == 1 {
				b.ReportMetric(time.Since(began).Seconds(), "reading-s")
			}
		}}
		require.NoError(b, balances.convert(b.Context(), new(ledger.Genesis), filepath.Join(b.TempDir(), BalancesFile), func(_ *table, opening ledger.Opening, _ ledger.Currencies) error {
			require.Equal(b, *benchRows, opening.Accounts)
			return nil
		}))
	}
}
