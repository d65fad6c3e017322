package fault

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func rosterOf(weights ...uint64) Roster {
	r := Roster{Acting: "producer-1"}
	for i, weight := range weights {
		r.Nodes = append(r.Nodes, Node{Name: fmt.Sprint("signer-", i), Role: "signer", Weight: weight})
	}
	for _, name := range []string{"base-0", "producer-0", "producer-1", "producer-2", "gateway-0", "gateway-1"} {
		r.Nodes = append(r.Nodes, Node{Name: name, Role: name[:len(name)-2]})
	}
	return r
}

func skewed(signers int) (weights []uint64) {
	for rank := range signers {
		weights = append(weights, uint64(1e6/math.Pow(float64(rank+1), 0.8)))
	}
	return weights
}

func TestVictimsComeWithinOnePointAndOnTheSameSideOfTheQuorum(t *testing.T) {
	for _, signers := range []int{12, 50, 200} {
		roster := rosterOf(skewed(signers)...)
		for _, pick := range []string{"heaviest", "lightest", "random"} {
			for _, share := range []float64{0.25, 0.295, 0.3, 0.305, 0.39, 0.5} {
				victims, err := roster.Victims(Spec{Kind: "kill", WeightShare: share, Pick: pick, Seed: 1})
				require.NoError(t, err)
				require.InDelta(t, share, roster.Share(victims), 0.01, "%d %s", signers, pick)
				require.Equal(t, share > 0.3, roster.Share(victims) > 0.3)
			}
		}
	}
}

func TestCoarseWeightsKeepTheMeaningOfAShare(t *testing.T) {
	roster := rosterOf(slices.Repeat([]uint64{1}, 7)...)
	for spec, count := range map[*Spec]int{
		{Kind: "kill", WeightShare: 0.29}:          2,
		{Kind: "kill", WeightShare: 0.31}:          3, // two would not stop the chain
		{Kind: "lying_signers", WeightShare: 0.39}: 2, // three could fork it
	} {
		victims, err := roster.Victims(*spec)
		require.NoError(t, err)
		require.Len(t, victims, count, "%s", spec)
	}
}

func TestAPartitionPlacesEveryNodeButTheBaseChain(t *testing.T) {
	roster := rosterOf(1, 1, 1, 1)
	sides, err := roster.Partition(Spec{Split: []float64{0.75, 0.25}, ProducerSide: "1"})
	require.NoError(t, err)
	require.Equal(t, []Side{
		{[]string{"signer-0", "signer-1", "signer-2", "producer-0", "gateway-0"}, 0.75},
		{[]string{"signer-3", "producer-1", "producer-2", "gateway-1"}, 0.25},
	}, sides)

	sides, err = roster.Partition(Spec{Split: []float64{0.5, 0.5}, ProducerSide: "all"})
	require.NoError(t, err)
	require.NotContains(t, append(sides[0].Nodes, sides[1].Nodes...), roster.Acting)
}

func TestATraceAndTheCommandLineSayTheSame(t *testing.T) {
	var traced Spec
	require.NoError(t, json.Unmarshal([]byte(`{"at_ms":3,"op":"fault","kind":"partition","split":[0.5,0.5],"producer_side":1,"for_ms":9000}`), &traced))
	typed, err := Parse("partition", "split=0.5,0.5", "producer_side=1", "for_ms=9000")
	require.NoError(t, err)
	require.Equal(t, traced, typed)
	require.Equal(t, "partition for_ms=9000 producer_side=1 split=0.5,0.5", typed.String())
}

func TestAMistypedFaultIsRefused(t *testing.T) {
	for line, advice := range map[string]string{
		"explode":                 "choose from",
		"reorg deep=3":            "it takes depth",
		"reorg depth=three":       "not a value",
		"reorg 3":                 "key=value",
		"partition split=0.5,0.6": "add up to 1",
		"bad_block flaw=ugly":     "overdraft",
		"kill role=miner":         "a role of",
	} {
		words := strings.Fields(line)
		_, err := Parse(words[0], words[1:]...)
		require.ErrorContains(t, err, advice)
	}
}
