package accounts

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// BenchmarkRefs fills the window, and then alternates pairs of blocks of plain payments and of ones with refs. Each draft follows
// its parent, as on a signer. It gives the median processor time of each step, in nanoseconds for a transfer. With -short
// the window is small.
func BenchmarkRefs(b *testing.B) {
	const scatter, filling, rounds = 2654435761, 36, 5
	count := uint64(500_000)
	if testing.Short() {
		count = 1000
	}
	s, err := Derive(*executionAccounts, ledger.DevOpening{Balance: rich})
	require.NoError(b, err)
	defer s.Close()
	took := map[string][]float64{}
	d, next := s.Draft(genesis, withRefs), uint64(0)
	for block := range filling + 4*rounds {
		name, body := "ref-", make([]byte, 0, int(count)*ledger.WeightBytes)
		if block >= filling && block/2%2 == 0 {
			name = "plain-"
		}
		for end := next + count; next < end; next++ {
			from := account(next * scatter % s.Len())
			sender, height := s.Account(from)
			t := pay(from, account(rand.Uint64N(s.Len())), 1, 0, sender.Nonce, 0)
			if name == "ref-" {
				t = claimed(t, next, height)
			}
			body = append(body, t...)
		}
		transfers, _ := ledger.SplitTransfers(nil, body)
		runtime.GC()
		timed := func(step string, work func()) {
			began := cpuTime()
			work()
			if require.NoError(b, err); block >= filling && block%2 == 1 { // whose parent is of the same kind
				took[name+step] = append(took[name+step], float64(cpuTime()-began)/float64(count))
			}
		}
		timed("execute", func() {
			for chunk := range slices.Chunk(transfers, 300) {
				if _, err = d.ApplyAll(chunk); err != nil {
					return
				}
			}
		})
		timed("root", func() { _, err = d.Finish(ledger.Key{}) })
		timed("commit", func() { err = s.Commit(d, nil) })
		d = d.Next(withRefs)
	}
	for name, times := range took {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2], name+"-ns")
	}
	b.ReportMetric(float64(s.Stubs()), "stubs")
	b.ReportMetric(float64(bucketBytes+int(s.ring.end-s.ring.released)*linkBytes)/1e6, "window-MB")

	saved, loaded := piecesOf(b, s.Freeze()), new(State)
	defer loaded.Close()
	began := cpuTime()
	require.NoError(b, loaded.loadWindow(saved, Pieces(s.Len()), s.Root()))
	b.ReportMetric(float64((cpuTime() - began).Milliseconds()), "load-ms")
}
