package model

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var maxStates = flag.Int("states", 500_000, "skip the searches that have more states than this")

// The honest signers' weights.
var (
	nobodyLies = []int{25, 25, 25, 25}
	lie20      = []int{20, 20, 20, 20}
	lie39      = []int{21, 20, 20}
	lie39Tight = []int{30, 30, 1} // one forgetful signer decides
	lie40      = []int{30, 15, 15}
)

func TestTheDesignNeverSplitsHonestSignatures(t *testing.T) {
	expect(t, "20% lie, 2 turns", World{Honest: lie20, Heights: 1, Turns: 2}, Result{States: 440_829})
	expect(t, "39% lie, 3 turns", World{Honest: lie39, Heights: 1, Turns: 3}, Result{States: 3_120_249})
	expect(t, "39% lie, 3 wipes, 2 turns", World{Honest: lie39, Heights: 1, Turns: 2, Wipes: 3}, Result{States: 18_292_464})
	expect(t, "39% lie, 4 wipes, 2 heights", World{Honest: lie39, Heights: 2, Turns: 1, Wipes: 4}, Result{States: 125_942_061})
}

func TestFortyPercentCanForkTheDesign(t *testing.T) {
	expect(t, "40% lie", World{Honest: lie40, Heights: 1, Turns: 3}, Result{States: 85, Split: true, Fork: true})
}

func TestEachVotingStepIsNeeded(t *testing.T) {
	expect(t, "one step", World{Honest: lie20, Heights: 1, Turns: 2, Flaw: OneStep}, Result{States: 81, Split: true})
	expect(t, "two steps", World{Honest: nobodyLies, Heights: 1, Turns: 2, Flaw: TwoSteps}, Result{States: 37_377, Split: true})
	expect(t, "locks ignored", World{Honest: lie39, Heights: 1, Turns: 2, Flaw: IgnoresLocks}, Result{States: 121_465, Split: true})
}

func TestEachRuleForAWipedSignerIsNeeded(t *testing.T) {
	expect(t, "votes at once", World{Honest: lie39Tight, Heights: 1, Turns: 2, Wipes: 1, Flaw: VotesAtOnce},
		Result{States: 94_635, Split: true, Fork: true})
	expect(t, "sits out too little", World{Honest: lie39Tight, Heights: 1, Turns: 2, Wipes: 1, Flaw: SitsOutTooLittle},
		Result{States: 98_718, Split: true, Fork: true})
	expect(t, "answers while sitting out", World{Honest: lie39, Heights: 2, Turns: 1, Wipes: 3, Flaw: AnswersWhileSittingOut},
		Result{States: 3_364_431, Split: true, Fork: true})
}

// expect pins the number of states too, so that a search that has stopped exploring cannot pass.
func expect(t *testing.T, name string, world World, want Result) {
	t.Run(name, func(t *testing.T) {
		if want.States > *maxStates {
			t.Skipf("run with -states %d", want.States)
		}
		require.Equal(t, want, world.Search())
	})
}
