package accounts

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestStackedDraftsHaveTheRootsOfBlocksThatAreCommittedInTurn(t *testing.T) {
	const opening = 2*pageAccounts - 300 // so that a third page begins in an uncommitted block
	stacked, plain, random := newState(t, opening), newState(t, opening), rand.New(rand.NewPCG(1, 1))
	var uncommitted []*Draft
	d := stacked.Draft(genesis, free)
	for block := range uint64(120) {
		transfers, receivers := random.IntN(1<<random.IntN(10)), []uint64{40, 3000, opening, 2 * opening}[random.IntN(4)]
		if len(uncommitted) > 0 {
			rival := uncommitted[random.IntN(len(uncommitted))].Next(free)
			churn(t, rival, nil, random, 20, 40, receivers)
			_, err := rival.Finish(producer)
			require.NoError(t, err)
		}
		other := plain.Draft(genesis, free)
		var applied []ledger.Transfer
		for range transfers {
			from := account(random.Uint64N(min(receivers, opening)))
			applied = append(applied, pay(from, account(random.Uint64N(receivers)), 1, 1, other.Account(from).Nonce, 0))
			require.NoError(t, other.Apply(applied[len(applied)-1]))
		}
		_, err := d.ApplyAll(applied)
		require.NoError(t, err)
		root, err := d.Finish(producer)
		require.NoError(t, err)
		require.Equal(t, commit(t, plain, other), root, "block %d, on %d others", block, len(uncommitted))
		uncommitted, d = append(uncommitted, d), d.Next(free)
		for left := 8 + random.IntN(200); len(uncommitted) > left || block == 119 && len(uncommitted) > 0; uncommitted = uncommitted[1:] {
			require.NoError(t, stacked.Commit(uncommitted[0], nil))
		}
	}
	require.Greater(t, stacked.Len(), uint64(2*pageAccounts))
	require.True(t, slices.Equal(snapshotOf(t, plain), snapshotOf(t, stacked)))
}

func TestADraftKeepsNoBlockAliveThatWasCommittedBeforeItBegan(t *testing.T) {
	s := newState(t, 100)
	d := s.Draft(genesis, free)
	first := weak.Make(d.layer)
	for range 3 {
		commit(t, s, d)
		d = d.Next(free)
	}
	runtime.GC()
	require.Nil(t, first.Value())
	runtime.KeepAlive(d)
}

// BenchmarkStack times a block on top of some uncommitted ones, in microseconds. Its transfers have refs, and differ in their senders.
func BenchmarkStack(b *testing.B) {
	s, settings := newState(b, *executionAccounts), withWindow(0, 0)
	var next uint64
	for _, count := range []int{1, 1500, 25_000} {
		for _, depth := range []int{0, 4, 16} {
			b.Run(fmt.Sprintf("transfers=%d/depth=%d", count, depth), func(b *testing.B) {
				var uncommitted []*Draft
				var executing, hashing, committing time.Duration
				d := s.Draft(genesis, settings)
				for b.Loop() {
					var body []byte
					for range count {
						from := account(next * 2654435761 % *executionAccounts)
						next++
						body = append(body, claimed(pay(from, account(rand.Uint64N(*executionAccounts)), 1, 0, 0, 0), next, d.Height()-1)...)
					}
					transfers, _ := ledger.SplitTransfers(nil, body)
					began := time.Now()
					d.ReserveAsBefore()
					_, err := d.ApplyAll(transfers)
					require.NoError(b, err)
					executed := time.Now()
					_, err = d.Finish(producer)
					require.NoError(b, err)
					finished := time.Now()
					for uncommitted, d = append(uncommitted, d), d.Next(settings); len(uncommitted) > depth; uncommitted = uncommitted[1:] {
						require.NoError(b, s.Commit(uncommitted[0], nil))
					}
					executing, hashing, committing = executing+executed.Sub(began), hashing+finished.Sub(executed), committing+time.Since(finished)
				}
				for name, spent := range map[string]time.Duration{"execute-µs": executing, "root-µs": hashing, "commit-µs": committing} {
					b.ReportMetric(float64(spent.Microseconds())/float64(b.N), name)
				}
			})
		}
	}
}
