package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	twoHeights = NewTree("aa", "ab", "ba", "bb")
	lateFork   = NewTree("aaaa", "aaab") // above all that a wiped signer sits out, in a window of two
	oneSwitch  = NewTree("sa", "aa")
)

// expectInWindow pins the number of states too, so that a search that has stopped exploring cannot pass.
func expectInWindow(t *testing.T, name string, w Window, wantStates int, want Finding) {
	t.Run(name, func(t *testing.T) {
		if wantStates > *maxStates {
			t.Skipf("run with -states %d", wantStates)
		}
		if w.Honest == nil {
			w.Honest = lie39
		}
		w.Size = max(w.Size, 2)
		states, finding := w.Search()
		require.Equal(t, want, finding)
		require.Equal(t, wantStates, states)
	})
}

func TestAWindowOfHeightsNeverSplitsOrStalls(t *testing.T) {
	expectInWindow(t, "2 turns", Window{Blocks: twoHeights, Turns: 2}, 28_829, Nothing)
	expectInWindow(t, "3 turns", Window{Blocks: twoHeights, Turns: 3}, 526_789, Nothing)
	expectInWindow(t, "2 turns, in every order", Window{Blocks: twoHeights, Turns: 2, EveryOrder: true}, 3_079_801, Nothing)
	expectInWindow(t, "a block that nobody serves", Window{Blocks: NewTree("xa", "ax", "aa"), Turns: 2}, 6_433, Nothing)
	expectInWindow(t, "a switch, 2 turns", Window{Blocks: NewTree("sa", "sb", "aa"), Turns: 2}, 165_850, Nothing)
	expectInWindow(t, "a switch, 3 turns", Window{Blocks: oneSwitch, Turns: 3}, 4_045_450, Nothing)
	expectInWindow(t, "a wipe, 2 turns", Window{Blocks: lateFork, Turns: 2, Forgetful: 1}, 215_579, Nothing)
	expectInWindow(t, "a wipe, 3 turns", Window{Blocks: lateFork, Turns: 3, Forgetful: 1}, 2_691_901, Nothing)
	expectInWindow(t, "2 wipes", Window{Blocks: lateFork, Turns: 2, Forgetful: 2}, 656_721, Nothing)
	expectInWindow(t, "a wipe in a window of 3", Window{Blocks: NewTree("aaaaaa", "aaaaab"), Size: 3, Turns: 2, Forgetful: 1}, 6_744_712, Nothing)
	expectInWindow(t, "3 heights, 2 turns", Window{Blocks: NewTree("aaa", "aab", "aba", "baa"), Size: 3, Turns: 2}, 538_755, Nothing)
	expectInWindow(t, "4 turns", Window{Blocks: twoHeights, Turns: 4}, 8_353_383, Nothing)
	expectInWindow(t, "30% lie, and four do not", Window{Honest: []int{20, 20, 20, 10}, Blocks: twoHeights, Turns: 2}, 1_057_395, Nothing)
}

func TestFortyPercentCanSplitAWindow(t *testing.T) {
	expectInWindow(t, "40% lie", Window{Honest: lie40, Blocks: twoHeights, Turns: 1}, 235, Split)
}

func TestEachRuleOfTheWindowIsNeeded(t *testing.T) {
	expectInWindow(t, "pledges off its chain", Window{Blocks: twoHeights, Turns: 2, Flaw: PledgesOffItsChain}, 518, Split)
	expectInWindow(t, "pledges below its lock", Window{Blocks: twoHeights, Turns: 3, Flaw: PledgesBelowItsLock}, 10_218, Split)
	expectInWindow(t, "freed by its own turn", Window{Blocks: twoHeights, Turns: 3, Flaw: FreedByItsOwnTurn}, 10_131, Split)
	expectInWindow(t, "orders by height", Window{Blocks: twoHeights, Turns: 3, Flaw: OrdersByHeight}, 9_631, Split)
	expectInWindow(t, "locks in past turns", Window{Blocks: twoHeights, Turns: 3, Flaw: LocksInPastTurns}, 495, Split)
	expectInWindow(t, "signs on pledges", Window{Blocks: twoHeights, Turns: 3, Flaw: SignsOnPledges}, 433, Split)
	expectInWindow(t, "locks on the head", Window{Blocks: NewTree("xa", "a"), Turns: 2, Flaw: LocksOnTheHead}, 4_116, Stall)
	expectInWindow(t, "keeps dead locks", Window{Blocks: NewTree("aa", "b"), Turns: 3, Flaw: KeepsDeadLocks}, 38_538, Stall)
	expectInWindow(t, "builds on a switch", Window{Blocks: oneSwitch, Turns: 2, Flaw: BuildsOnASwitch}, 1_064, Overreach)
	expectInWindow(t, "forgets its reach", Window{Blocks: oneSwitch, Turns: 3, Flaw: ForgetsItsReach}, 3_014_844, Conviction)
}

func TestEachRuleForASignerThatIsWipedInAWindowIsNeeded(t *testing.T) {
	expectInWindow(t, "sits out one height", Window{Blocks: NewTree("aa", "ab"), Turns: 2, Forgetful: 1, Flaw: SitsOutOneHeight}, 427, Split)
	expectInWindow(t, "sits out one window", Window{Blocks: NewTree("aaa", "aab"), Turns: 3, Forgetful: 1, Flaw: SitsOutOneWindow}, 16_768, Split)
	expectInWindow(t, "runs ahead of signatures", Window{Blocks: lateFork, Turns: 2, Forgetful: 1, Flaw: RunsAheadOfSignatures}, 2_660, Split)
	expectInWindow(t, "resumes at a switch", Window{Blocks: oneSwitch, Turns: 2, Forgetful: 1, Flaw: ResumesAtASwitch}, 2_753, Conviction)
}

func TestStartsOnOldDisksKeepALockOnlyIfItsTellerCountsOnceItHasServedTheBlock(t *testing.T) {
	for w, want := range map[WindowStart]Finding{
		{Flaw: HeldToAnyCertificate}:            Stall,
		{Flaw: IgnoresUnservedLocks}:            Split,
		{Flaw: HeldOnlyToTheLatest}:             Split,
		{Flaw: IgnoresLocksOutOfView}:           Split,
		{Flaw: PassesNoLockOn}:                  Split,
		{Flaw: SkipsTheBucket, AllGoBack: true}: Loss,
	} {
		_, finding := w.Search()
		require.Equal(t, want, finding, "%+v", w)
	}
	for w, want := range map[WindowStart]int{{}: 161_400, {AllGoBack: true}: 505_897} {
		states, finding := w.Search()
		require.Equal(t, Nothing, finding, "%+v", w)
		require.Equal(t, want, states, "%+v", w)
	}
}
