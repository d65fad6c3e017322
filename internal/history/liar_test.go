package history

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

func somePlace(random *rand.Rand) chain.Place {
	if random.IntN(3) == 0 {
		return chain.At(1, random.IntN(400))
	}
	return chain.At(random.Uint64N(snapshotAt+1), random.IntN(3))
}

// randomLies changes one thing in about half of all loans.
func randomLies(seed uint64) func(*loan) {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(seed, 1))
	return func(l *loan) {
		mu.Lock()
		defer mu.Unlock()
		switch a, b := somePlace(random), somePlace(random); random.IntN(12) {
		case 0:
			l.lacks = &lostBlocks{a.Height(), max(b.Height(), random.Uint64N(2)*chain.MaxHeight)}
		case 1:
			l.places, l.low = nil, a
		case 2:
			l.places, l.high = nil, a
		case 3:
			l.places = []chain.Place{a, b, a}
		case 4:
			l.places, l.low, l.high = l.places[len(l.places)/2:], 0, 1<<63
		case 5:
			slices.Reverse(l.proofs)
		}
	}
}

// readPages returns the places that a query gives before any failure.
func readPages(r *Reader, query chain.Query) (places []chain.Place, err error) {
	for q := &query; q != nil && err == nil; r.Renew() {
		var entries []*Entry
		entries, q, err = r.Page(*q)
		for _, e := range entries {
			places = append(places, e.Place)
		}
	}
	return places, err
}

func TestAKeeperThatLiesAtRandomHidesNoTransfer(t *testing.T) {
	if testing.Short() {
		t.Skip("asks thousands of questions")
	}
	synctest.Test(t, func(t *testing.T) {
		l, whole := newLibrary(t), 0
		for seed := range uint64(50) {
			random := rand.New(rand.NewPCG(seed, 0))
			r := l.readerWith(lending(l.keeper, randomLies(seed)), late(lending(l.keeper)))
			r.caller = borrower{t.Context()} // with no deadline
			for range 40 {
				a, b := somePlace(random), somePlace(random)
				q := chain.Query{Account: ledger.Key{1}, Low: min(a, b), High: max(a, b), Backward: random.IntN(2) == 0, Limit: 1 + random.IntN(200)}
				want, err := readPages(new(l.keeper.Reader(borrower{t.Context()})), q)
				require.NoError(t, err)
				got, err := readPages(r, q)
				if err == nil {
					whole++
				} else {
					require.Nil(t, chain.HoleIn(err), "a client would skip it")
					want = want[:len(got)]
				}
				require.True(t, slices.Equal(want, got), "seed %d, %+v", seed, q)

				height := 1 + random.Uint64N(skippedTo)
				e, err := r.Find(l.Blocks[height].Transfers[0].ID(l.Genesis.ChainID()), chain.Span{First: 1, Last: snapshotAt})
				require.NoError(t, err)
				require.Equal(t, chain.At(height, 0), e.Place)
			}
		}
		require.Greater(t, whole, 500)
	})
}
