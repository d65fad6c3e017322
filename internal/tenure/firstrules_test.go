package tenure_test

import (
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// ruleVersionOf is the version on which a test's observers are founded.
func ruleVersionOf(t *testing.T) uint32 {
	if strings.HasPrefix(t.Name(), "TestHandOffsWorkUnderRuleVersionOne/") {
		return ledger.FirstRuleVersion
	}
	return ledger.NewestRuleVersion
}

// There a hand-off is the next attempt of a base block, and goes to the next in that block's ranking.
func TestHandOffsWorkUnderRuleVersionOne(t *testing.T) {
	for _, test := range []func(*testing.T){
		handOffNamesItsBaseBlock,
		TestOneClockJudgesTheProducer,
		TestOnceAProposalShouldHaveComeTwoMissedHeartbeatsAreSilence,
		TestAComplaintIsFinalAndGoesToEveryRankedProducer,
		TestOnlyTheActingProducerCanResign,
		TestAWinnerThatFollowsAnotherAnswersAtOnceForAListedGatewaysBacklog,
		TestAComplaintDoesNotEndTheTurnOfTheOnlyStandingProducerInReach,
		TestAHandOffAlwaysGetsAWholeGrace,
		TestAHandOffAnswersForABacklogAfterItsOwnBlockOrTimeEnoughForOne,
		TestTheSlackGrowsWithRungsThatMakeNoBlockAndFallsAtOneThatDoes,
		TestOneGatewaysWordBuysNobodyTime,
		TestLeavingOutAnApprovedSwitchIsACause,
		TestAProposalMayTakeTheWholeSlackOnlyWhileASwitchIsDue,
		TestASwitchThatIsLeftOutDoublesTheSlackOnlyOnce,
		TestAfterALapThatLeftASwitchOutOnlyTimeOrNewsEndsATurnForIt,
		TestASwitchWhoseSignersCouldNotSignIsNotMissed,
		TestOnlyAListedGatewayThatHasBeenInTouchComplainsOfALongWait,
		TestAfterAnOutageAGatewayKeepsQuietForTheDrainAndNoLonger,
		TestClosedLinksSilenceAGatewayOnlyOnceBlocksHaveStopped,
		TestATurnEndsForTheCauseThatTheNodeSawAndNotTheMandates,
		TestANewStandingProducerJoinsTheRankingWithItsSwitch,
		TestTurnsOfAProducerThatWasOutOfReachBuyNobodyTime,
		TestAHostileProducerHoldsBlocksUpForSecondsAfterAPartition,
		TestProducersThatStarveAnHonestGatewayAreReplacedInSeconds,
		TestAProducersNextProposalIsDueAnIntervalAfterItsLast,
		TestHoldingAnElectionBackDoesNotLengthenItsWinnersGrace,
		TestASuccessorKeepsTheJobWhileItDrainsABacklogAndNoWaitOutgrowsItsGrace,
		TestAGatewaySaysAtOnceThatABlockHasLeftItsBacklog,
		TestOnceAnOutagesBacklogHasGoneAGatewayComplainsOfTheNext,
		TestASignerGivesTheProducerAsMuchLongerAsItsOwnDiskTakes,
		TestTimeAtItsOwnDiskIsNoSilenceOfTheProducers,
		TestAWaitThatItsOwnDiskExplainsIsNoCauseForASigner,
	} {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}

func handOffNamesItsBaseBlock(t *testing.T) {
	o := newObserver(t)
	o.enter(0)
	o.wait(waitLimit)
	require.Equal(t, ledger.Turn{Work: ledger.WorkOf(1), Attempt: 1}, sent[*tenure.Ready](o.subject)[0].Turn)
}
