package wallets_test

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Each round is 500 single payments at once, from 50 wallets. The nodes are other processes, so the processor time is the client's.
func BenchmarkPlainPayments(b *testing.B) {
	network := devnettest.Start(b, devnet.Options{})
	c := must(client.New(client.Config{Gateways: network.Manifest().Gateways, Genesis: network.Genesis}))
	wallets := make([]*client.Wallet, 50)
	for i := range wallets {
		wallets[i] = c.NewWallet(ledger.DevKey(uint64(i)), nil)
		require.NoError(b, wallets[i].Prepare(b.Context()))
	}
	var waits []time.Duration
	before, shop := processorTime(b), dev(60)
	for b.Loop() {
		var calls sync.WaitGroup
		round := make([]time.Duration, 500)
		for i := range round {
			calls.Go(func() {
				began := time.Now()
				outcome := must(wallets[i%len(wallets)].Send(b.Context(), client.Payment{To: shop, Amount: 1}, client.Options{}))
				if round[i] = time.Since(began); !outcome.Paid() {
					b.Error(outcome.Reason)
				}
			})
		}
		calls.Wait()
		waits = append(waits, round...)
	}
	slices.Sort(waits)
	b.ReportMetric(float64((processorTime(b)-before).Microseconds())/float64(len(waits)), "cpu-µs/payment")
	b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms")
}
