package accounts

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

var executionPrivate = flag.Bool("execution-private", false, "salt the state in BenchmarkExecution, as a private network does")

var executionAccounts = flag.Uint64("execution-accounts", 2_000_000, "the size of the state in BenchmarkExecution")

// BenchmarkExecution times each step of a block of 500,000 whose senders all differ, in nanoseconds for a transfer.
func BenchmarkExecution(b *testing.B) {
	const count, scatter = 500_000, 2654435761
	s, err := Derive(*executionAccounts, ledger.DevOpening{Balance: 1 << 30, Private: *executionPrivate})
	require.NoError(b, err)
	defer s.Close()
	took := map[string]time.Duration{}
	timed := func(name string, step func()) {
		began := time.Now()
		step()
		took[name] += time.Since(began)
		require.NoError(b, err)
	}
	for next := uint64(0); b.Loop(); {
		var body []byte
		for end := next + count; next < end; next++ {
			from := ledger.IdleAccount(next * scatter % s.Len())
			account, _ := s.Account(from)
			body = append(body, pay(from, ledger.IdleAccount(rand.Uint64N(s.Len())), 1, 0, account.Nonce, 0)...)
		}
		transfers, _ := ledger.SplitTransfers(nil, body)
		streamed, whole := s.Draft(genesis, free), s.Draft(genesis, free)
		timed("streamed", func() {
			streamed.Reserve(2 * count)
			for chunk := range slices.Chunk(transfers, 300) {
				_, err = streamed.ApplyAll(chunk)
			}
		})
		timed("whole", func() { whole.Reserve(2 * count); _, err = whole.ApplyAll(transfers) })
		timed("root", func() { _, err = whole.Finish(ledger.Key{}) })
		timed("commit", func() { err = s.Commit(whole, nil) })
	}
	for name, spent := range took {
		b.ReportMetric(float64(spent)/float64(b.N*count), name+"-ns")
	}
}
