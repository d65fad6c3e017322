package accounts

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// BenchmarkQuickBlocks gives the processor time of each step of a block of 1,500 payments with refs, which has eight uncommitted
// ones below it, in nanoseconds for a transfer.
func BenchmarkQuickBlocks(b *testing.B) {
	const count, uncommitted, scatter = 1500, 8, 2654435761
	s, err := Derive(*executionAccounts, ledger.DevOpening{Balance: rich, Private: *executionPrivate})
	require.NoError(b, err)
	defer s.Close()
	took := map[string]time.Duration{}
	timed := func(step string, work func()) {
		began := cpuTime()
		work()
		took[step] += cpuTime() - began
		require.NoError(b, err)
	}
	var finished []*Draft
	for d, next := s.Draft(genesis, withRefs), uint64(0); b.Loop(); d = d.Next(withRefs) {
		var body []byte
		for end := next + count; next < end; next++ {
			from := account(next * scatter % s.Len())
			body = append(body, claimed(pay(from, account(rand.Uint64N(s.Len())), 1, 0, d.Account(from).Nonce, 0), next, d.Height()-1)...)
		}
		transfers, _ := ledger.SplitTransfers(nil, body)
		timed("execute", func() { d.ReserveAsBefore(); _, err = d.ApplyAll(transfers) })
		timed("root", func() { _, err = d.Finish(ledger.Key{}) })
		timed("transfers-root", func() { ledger.TransferRoot(transfers) })
		if finished = append(finished, d); len(finished) > uncommitted {
			timed("commit", func() { err = s.Commit(finished[0], nil) })
			finished = finished[1:]
		}
	}
	for step, spent := range took {
		b.ReportMetric(float64(spent)/float64(b.N*count), step+"-ns")
	}
}
