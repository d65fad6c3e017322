package accounts

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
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

func TestRivalsWindowsShareNoRunAndHashAsTheyAreEncoded(t *testing.T) {
	var w window
	settings := withWindow(300, 0)
	for height := uint64(1); height < 1000; height++ {
		first := w.next(height, []ledger.Stub{{1, byte(height)}}, settings)
		hash := first.hash()
		second := w.next(height, []ledger.Stub{{2, byte(height)}}, settings)
		require.Equal(t, hash, first.hash())
		w = []window{first, first, second}[height%3]
		require.EqualValues(t, sha256.Sum256(codec.Append([]byte(windowDomain), &w)), w.hash())
	}
}

func TestATopTreeThatIsPatchedIsTheOneThatWouldBeBuilt(t *testing.T) {
	random, roots := rand.New(rand.NewPCG(1, 1)), []ledger.Hash{{1}}
	tree := newTopTree(slices.Clone(roots), ledger.Hash{})
	for block := range 200 {
		var patches []patch
		var window ledger.Hash
		for page := range len(roots) + random.IntN(3) {
			if root := (ledger.Hash{2, byte(block), byte(page)}); page == len(roots) || random.IntN(30) == 0 {
				roots = resized(roots, max(len(roots), page+1))
				roots[page], patches = root, append(patches, patch{page: page, hashes: []ledger.Hash{root}})
			}
		}
		if block > 100 {
			window[0] = byte(block)
		}
		before, was := tree, fmt.Sprint(tree)
		tree = tree.with(patches, len(roots), window)
		require.Equal(t, newTopTree(slices.Clone(roots), window), tree)
		require.Equal(t, was, fmt.Sprint(before))
	}
}
