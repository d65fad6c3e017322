package load

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/ledger"
)

func secondsOf(t *testing.T, traffic Traffic, gateways int) (seconds [][]op) {
	traffic.RivalShare, traffic.Seed = 0, 1
	traffic, err := traffic.complete(200_000)
	require.NoError(t, err)
	for s := range (shape{Traffic: traffic, gateways: gateways, balance: 1e11}).plan(map[uint64]uint64{}) {
		require.True(t, slices.IsSortedFunc(s.ops, func(a, b op) int { return cmp.Compare(a.atUs, b.atUs) }))
		seconds = append(seconds, s.ops)
	}
	return seconds
}

func countOps(ops []op, counts func(op) bool) (n float64) {
	for _, o := range ops {
		if counts(o) {
			n++
		}
	}
	return n
}

func isRead(o op) bool { return o.kind == history.OpRead }

func TestACountrysTrafficHasItsMixAndItsSurge(t *testing.T) {
	seconds := secondsOf(t, CountryTraffic(600), 15)
	for second, transfers := range map[int]int{0: 600, 9: 600, 10: 800, 11: 1000, 12: 1200, 71: 1200, 72: 600} {
		require.Equal(t, 2400.0, countOps(seconds[second], isRead))
		require.Equal(t, transfers, len(seconds[second])-2400, "second %d", second)
	}
	calm := slices.DeleteFunc(slices.Concat(append(seconds[:10], seconds[72:]...)...), isRead)
	share := func(counts func(op) bool) float64 { return countOps(calm, counts) / float64(len(calm)) }
	require.InDelta(t, 0.75, share(func(o op) bool { return !o.batched }), 0.001)
	require.InDelta(t, 1.0/6, share(func(o op) bool { return o.from == 0 }), 0.001)
	require.InDelta(t, 0.1, share(func(o op) bool { return o.to == 1 }), 0.01)
	require.InDelta(t, 0.25, share(func(o op) bool { return o.via == 0 }), 0.02)

	people := slices.DeleteFunc(calm, func(o op) bool { return o.batched || o.from == 0 })
	require.Len(t, sendersOf(people), len(people))
}

func sendersOf(ops []op) map[uint64]bool {
	senders := map[uint64]bool{}
	for _, o := range ops {
		senders[o.from] = true
	}
	return senders
}

func TestSendersThatAllDifferStillShareBatches(t *testing.T) {
	traffic := DefaultTraffic(20_000, 3*time.Second)
	traffic.Senders, traffic.ReadRate, traffic.SingleShare = AllDiffer, 0, 0.02
	ops, batches := slices.Concat(secondsOf(t, traffic, 2)...), map[[3]any]bool{}
	require.Len(t, sendersOf(ops), 60_000)
	for _, o := range ops {
		if o.batched {
			batches[[3]any{o.atUs, o.submitter, o.client}] = true
		}
	}
	require.Less(t, len(batches), 600)
}

func TestKeysThatWereDerivedFirstSignForTheSameAccounts(t *testing.T) {
	s := newSigner(ledger.Hash{7})
	s.cheap = true
	s.deriveKeys(t.Context(), 100, 200)
	for _, from := range []uint64{99, 100, 299, 300} {
		transfer := s.sign(s.chainID, &op{from: from, to: from + 1, amount: 1})
		require.True(t, transfer.Verify(s.chainID))
		require.Equal(t, []ledger.Key{ledger.KeyOf(ledger.DevKey(from)), ledger.KeyOf(ledger.DevKey(from + 1))}, []ledger.Key{transfer.From(), transfer.To()})
	}
}

func TestEachTransferOfABatchKeepsItsOwnTries(t *testing.T) {
	random, records := rand.New(rand.NewPCG(1, 0)), make([]history.Record, 50)
	want := make([][]history.Try, len(records))
	for round := range maxTries + 3 {
		var tries sharedTries
		for i := range records {
			try := history.Try{Via: round, Answer: history.Answer{Retry: random.IntN(40) == 0}}
			tries.add(&records[i], &try)
			want[i] = append(want[i][:min(round, maxTries-1)], try)
		}
		for i := range records {
			require.Equal(t, want[i], records[i].Tries)
		}
	}
}
