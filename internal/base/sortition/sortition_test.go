package sortition

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallyport/quillway/ledger"
)

const height = 100

func producer(id byte) ledger.Producer {
	return ledger.Producer{Key: ledger.Key{id}, Address: fmt.Sprint("host", id)}
}

func bid(id byte, burn, meantFor uint64) ledger.Commitment {
	return ledger.Commitment{Producer: producer(id), Burn: burn, BaseHeight: meantFor}
}

// steady is a window in which producer i burns burns[i] on time in every block.
func steady(burns ...uint64) [][]ledger.Commitment {
	landed := make([][]ledger.Commitment, Window)
	for age := range landed {
		for id, burn := range burns {
			landed[age] = append(landed[age], bid(byte(id), burn, height-uint64(age)))
		}
	}
	return landed
}

func ids(ranking ledger.Ranking) (list []byte) {
	for _, p := range ranking {
		list = append(list, p.Key[0])
	}
	return list
}

// requireShares draws with many seeds, and allows each producer five standard deviations.
func requireShares(t *testing.T, landed [][]ledger.Commitment, weights ...float64) {
	t.Helper()
	const draws = 20_000
	var seed, block ledger.Hash
	wins, total := make([]float64, len(weights)), 0.0
	for i := range draws {
		binary.BigEndian.PutUint64(block[:], uint64(i))
		seed = Seed(seed, block)
		wins[Rank(height, seed, landed, ledger.Ranking{producer(99)})[0].Key[0]]++
	}
	for _, weight := range weights {
		total += weight
	}
	t.Logf("weights %v won %v of %d draws", weights, wins, draws)
	for id, weight := range weights {
		share := weight / total
		require.InDelta(t, share*draws, wins[id], 5*math.Sqrt(draws*share*(1-share)), "producer %d", id)
	}
}

func TestWinsFollowWeight(t *testing.T) {
	requireShares(t, steady(1000, 2000, 3000, 14000), 1, 2, 3, 14)
}

func TestWeightsWhoseSumOverflowsStillShareFairly(t *testing.T) {
	requireShares(t, steady(math.MaxUint64, math.MaxUint64, math.MaxUint64/2), 2, 2, 1)
}

func TestOneHugeBurnBuysNothing(t *testing.T) {
	landed := steady(1000, 1000)
	landed[0][1].Burn = 1 << 60
	requireShares(t, landed, 1, 1)
	requireShares(t, landed[:2], 1, 1)
}

func TestASmallBurnIsNotRaisedByItsMedian(t *testing.T) {
	landed := steady(1000, 1000)
	landed[0][1].Burn = 250
	requireShares(t, landed, 4, 1)
}

func TestAGapCountsAsOne(t *testing.T) {
	landed := steady(9, 1000)
	for age := 3; age < Window; age++ {
		landed[age] = landed[age][:1]
	}
	requireShares(t, landed, 9, 1)
}

func TestRepeatingACommitmentAddsNoWeight(t *testing.T) {
	landed := steady(1000, 1000)
	for age := range landed {
		landed[age] = append(landed[age], landed[age][1], landed[age][1])
	}
	requireShares(t, landed, 1, 1)
}

func TestALateCommitmentCannotWinButStandsBy(t *testing.T) {
	landed := steady(1, 1_000_000)
	landed[0][1].BaseHeight--
	requireShares(t, landed, 1, 0)
	require.Equal(t, []byte{0, 1, 9}, ids(Rank(height, ledger.Hash{}, landed, ledger.Ranking{producer(9)})))
}

func TestWithNoOnTimeCommitmentTheTenureIsExtended(t *testing.T) {
	parent := ledger.Ranking{producer(7), producer(8)}
	require.Equal(t, parent, Rank(height, ledger.Hash{}, make([][]ledger.Commitment, Window), parent))
	late := [][]ledger.Commitment{{bid(1, 500, height-1)}}
	require.Equal(t, []byte{7, 1, 8}, ids(Rank(height, ledger.Hash{}, late, parent)))
}

func TestEarlyAncientAndFreeCommitmentsAreIgnored(t *testing.T) {
	landed := [][]ledger.Commitment{{bid(1, 5, height+1), bid(2, 5, height-Window), bid(3, 0, height)}}
	require.Equal(t, []byte{7}, ids(Rank(height, ledger.Hash{}, landed, ledger.Ranking{producer(7)})))
}

func TestStandbysGoByMedianThenByTheParentsRankingUpToEight(t *testing.T) {
	landed := steady(10, 30, 20, 30, 5)
	landed[0] = landed[0][4:]
	parent := ledger.Ranking{producer(2), producer(12), producer(11), producer(10), producer(13)}
	require.Equal(t, []byte{4, 1, 3, 2, 0, 12, 11, 10}, ids(Rank(height, ledger.Hash{}, landed, parent)))
}

func TestAnOldCommitmentPostedAgainDoesNotBringBackAnOldAddress(t *testing.T) {
	moved := bid(1, 5, height-1)
	moved.Address = "new"
	landed := [][]ledger.Commitment{{bid(1, 5, height-3)}, {moved}}
	require.Equal(t, ledger.Ranking{moved.Producer}, Rank(height, ledger.Hash{}, landed, ledger.Ranking{producer(1)}))
}

func TestAMinerCannotChangeTheRankingByReorderingCommitments(t *testing.T) {
	anyBid := rapid.Custom(func(t *rapid.T) ledger.Commitment {
		return bid(rapid.ByteMax(12).Draw(t, "id"), rapid.Uint64().Draw(t, "burn"), rapid.Uint64Range(height-12, height+1).Draw(t, "for"))
	})
	rapid.Check(t, func(t *rapid.T) {
		landed := rapid.SliceOfN(rapid.SliceOf(anyBid), 1, Window).Draw(t, "landed")
		seed, parent := ledger.Hash{31: rapid.Byte().Draw(t, "seed")}, ledger.Ranking{producer(3), producer(20)}
		ranking := Rank(height, seed, landed, parent)
		for _, commitments := range landed {
			slices.Reverse(commitments)
		}
		require.Equal(t, ranking, Rank(height, seed, landed, parent))
		require.LessOrEqual(t, len(ranking), ledger.MaxRanking)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(ids(ranking)))), len(ranking))
	})
}
