package accounts

import (
	"flag"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

var scaleAccounts = flag.Uint64("scale", 1_000_000, "accounts in BenchmarkScale")

// A packer does what a snapshot does with each piece, short of writing it.
type packer struct {
	keys, values []byte
	valueBytes   int
}

func (p *packer) Write(piece []byte) (int, error) {
	p.keys, p.values = Split(p.keys[:0], p.values[:0], piece)
	p.valueBytes += len(p.values)
	return io.Discard.Write(piece)
}

// BenchmarkScale times all that grows with the accounts, but for the disk: making, hashing and indexing them, and
// packing a snapshot. Run each size in a process of its own.
//
//	go test ./internal/chain/accounts -run - -bench Scale -benchtime 1x -scale 1000000000
func BenchmarkScale(b *testing.B) {
	for b.Loop() {
		began := time.Now()
		s, err := Derive(*scaleAccounts, ledger.DevOpening{Balance: 1 << 30})
		require.NoError(b, err)
		b.ReportMetric(time.Since(began).Seconds(), "assemble-s")
		began = time.Now()
		var packed packer
		_, err = s.WriteTo(&packed)
		require.NoError(b, err)
		b.ReportMetric(time.Since(began).Seconds(), "pack-s")
		b.ReportMetric(float64(packed.valueBytes)/1e9, "values-GB")
		s.Close()
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/(1<<20), "peak-GiB") // Linux counts KiB
}
