package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

var (
	quickLimit = quickInterval + tenure.DefaultTiming.Slack/2
	loneLimit  = quickLimit + tenure.DefaultTiming.Slack*3/4
)

func (o *observer) complaintOf(from ledger.Key, wait time.Duration) {
	o.hear(from, &tenure.Complaint{Height: o.config.Tip.Height, WaitedMillis: uint32(wait.Milliseconds())})
}

func asAGateway(s *subject) { s.config.Role, s.config.Self = tenure.Gateway, listed[0] }

// newQuickObserver has a window of heights, and a winner that has just made a block.
func newQuickObserver(t *testing.T, change ...func(*subject)) *observer {
	o := newObserver(t, append(change, withAWindow)...)
	o.enter(0)
	for began := o.now; o.now.Sub(began) <= grace; o.signsOwn() {
		o.passes(quickInterval)
	}
	return o
}

func newQuickGateway(t *testing.T) *observer {
	o := newQuickObserver(t, asAGateway)
	o.wait(tenure.DefaultTiming.Drain)
	o.signsOwn()
	return o
}

// proposes has the winner send the heads of so many blocks after the tip, and returns them.
func (o *observer) proposes(count int) []ledger.Head { return o.proposesBlocksOf(1, count) }

func (o *observer) proposesBlocksOf(transfers uint32, count int) (heads []ledger.Head) {
	for tip := o.config.Tip; len(heads) < count; tip = tip.After(ledger.Signed{Head: heads[len(heads)-1]}) {
		head := o.signers.Next(tip).Head
		head.Turn, head.Producer, head.Mandate, head.TimeMillis = o.turn(0), bidder, nil, tip.TimeMillis+1
		head.Count, head.Extras = transfers, head.HashExtras()
		o.hear(bidder, o.signedBy(bidderKey, &tenure.Proposal{Mandate: *o.mandate(0), Head: head}))
		heads = append(heads, head)
	}
	return heads
}

// complainsOf reports whether a gateway complains of its longest wait.
func (o *observer) complainsOf(longest time.Duration) bool {
	o.effects = nil
	o.step(tenure.Waited{Longest: longest, Height: o.config.Tip.Height})
	return len(sent[*tenure.Complaint](o.subject)) > 0
}

func TestWithAWindowAGatewayTakesTheVotesOffAWaitButOnlySoMuch(t *testing.T) {
	for votes, excused := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second, 5 * time.Second: 1500 * time.Millisecond} {
		for _, signed := range []bool{false, true} {
			o := newQuickGateway(t)
			head := o.proposes(1)[0]
			if o.wait(votes); signed {
				o.advance(head)
			}
			require.False(t, o.complainsOf(quickLimit+excused), votes)
			require.True(t, o.complainsOf(quickLimit+excused+time.Millisecond), votes)
		}
	}
}

func TestWithAWindowASuccessorKeepsTheJobOnlyWhileItWorksABacklogOff(t *testing.T) {
	const found = 10 * time.Second
	handedOff := func() *observer {
		o := newQuickGateway(t)
		require.True(t, o.complainsOf(found))
		o.handOff()
		return o
	}
	o := handedOff()
	o.wait(time.Second)
	require.False(t, o.complainsOf(found+time.Second), "it has had no time")
	o.wait(200 * time.Millisecond)
	require.True(t, o.complainsOf(found+1200*time.Millisecond), "it has served nobody")

	o = handedOff()
	o.wait(tenure.DefaultTiming.Drain - time.Millisecond)
	o.signsOwn()
	require.False(t, o.complainsOf(found/2))
	o.wait(time.Millisecond)
	require.True(t, o.complainsOf(found/2), "the excuse has no end")

	o = handedOff()
	o.wait(time.Second)
	o.signsOwn()
	require.False(t, o.complainsOf(0))
	o.wait(quickLimit)
	o.signsOwn()
	require.True(t, o.complainsOf(2*quickLimit), "the excuse outlasts the backlog")
}

func TestWithAWindowASuccessorGetsNoCreditForWhatTheLastTurnsBlocksServe(t *testing.T) {
	const found = 10 * time.Second
	o := newQuickGateway(t)
	inherited := o.proposes(1)[0]
	require.True(t, o.complainsOf(found))
	o.handOff()
	o.advance(inherited)
	require.False(t, o.complainsOf(0))
	o.wait(quickLimit + time.Millisecond)
	require.True(t, o.complainsOf(quickLimit+time.Millisecond))
}

func TestWithAWindowASuccessorsGraceEndsWithItsFirstLockOnlyIfSeveralGatewaysComplain(t *testing.T) {
	o := newQuickObserver(t)
	o.enter(1)
	o.complaint(listed[0])
	o.complaint(listed[1])
	require.Empty(t, o.cause())
	o.passes(quickInterval)
	head := o.signers.Next(o.config.Tip).Head
	head.Turn, head.Producer, head.Mandate = o.turn(1), o.acting(), o.State().Mandate
	head.Extras = head.HashExtras()
	pledge := ledger.Statement{Kind: ledger.KindPledge, Turn: head.Turn, Height: head.Height, Hash: head.Hash()}
	o.show(&tenure.Proof{Statement: pledge, Certificate: o.certify(pledge)}, head)
	o.complaint(listed[0])
	require.Empty(t, o.cause())
	o.complaint(listed[1])
	require.Equal(t, "backlog", o.cause())
}

func TestWithAWindowAGatewayThatHasJustStartedComplainsOnceWaitsHaveBeenUsual(t *testing.T) {
	o := newQuickObserver(t, asAGateway)
	o.wait(2 * time.Second)
	o.signsOwn()
	require.False(t, o.complainsOf(2*quickInterval))
	require.True(t, o.complainsOf(2*quickLimit))
}

func TestWithAWindowOneGatewaysComplaintCountsOnlyAtTheLongerLimit(t *testing.T) {
	o := newQuickObserver(t)
	o.complaintOf(listed[0], loneLimit-time.Millisecond)
	require.Empty(t, o.cause())
	o.complaintOf(listed[0], loneLimit)
	require.Equal(t, "backlog", o.cause())

	o = newQuickObserver(t)
	o.complaintOf(listed[0], quickLimit)
	o.complaintOf(listed[1], quickLimit)
	require.Equal(t, "backlog", o.cause())
}

func TestWithAWindowAComplaintHasTheWholeWaitOnceThatIsOverTheLongerLimit(t *testing.T) {
	const votes = time.Second
	for longest, said := range map[time.Duration]time.Duration{loneLimit: loneLimit - votes, loneLimit + time.Millisecond: loneLimit + time.Millisecond} {
		o := newQuickGateway(t)
		o.proposes(1)
		o.wait(votes)
		require.True(t, o.complainsOf(longest))
		require.Equal(t, said, sent[*tenure.Complaint](o.subject)[0].Waited())
	}
}

func TestNoTransferWaitsForTheVotesOfEmptyBlocks(t *testing.T) {
	for transfers := range uint32(2) {
		o := newQuickGateway(t)
		o.proposesBlocksOf(transfers, 1)
		o.wait(quickInterval)
		o.proposesBlocksOf(transfers, 2)
		require.Equal(t, transfers == 0, o.complainsOf(quickLimit+time.Millisecond))
	}
}

func TestAComplaintCountsFromAnywhereInTheWindow(t *testing.T) {
	for offset, counts := range map[int]bool{-quickWindow - 1: false, -quickWindow: true, 0: true, 3: true, 2 * quickWindow: true} {
		o := newQuickObserver(t)
		for range 2 * quickWindow {
			o.signsOwn()
		}
		height := uint64(int(o.config.Tip.Height) + offset)
		o.hear(listed[0], &tenure.Complaint{Height: height, WaitedMillis: uint32(time.Minute.Milliseconds())})
		require.Equal(t, counts, o.cause() == "backlog", offset)
	}
}

func TestAGatewayThatIsBehindAnswersForThatPartOfAWait(t *testing.T) {
	const blocks = 6
	limit := loneLimit + blocks*quickInterval - tenure.DefaultTiming.Slack/4
	for wait, counts := range map[time.Duration]bool{limit - time.Millisecond: false, limit: true} {
		o := newQuickObserver(t)
		o.hear(listed[0], &tenure.Complaint{Height: o.config.Tip.Height - blocks, WaitedMillis: uint32(wait.Milliseconds())})
		require.Equal(t, counts, o.cause() == "backlog", wait)
	}
}

func TestWithAWindowAWinnerThatIsComplainedOfDoesNotSucceedItself(t *testing.T) {
	o := newQuickObserver(t)
	o.elect(standing[0])
	o.signsOwn()
	o.complaint(listed[0])
	require.Equal(t, o.turn(2), sent[*tenure.Ready](o.subject)[0].Turn)

	o.enter(1) // which liars can open with readies from before the election
	o.passes(tenure.DefaultTiming.Heartbeat)
	require.Equal(t, standing[0], o.acting())
	require.Equal(t, "passed_over", o.cause())
}

func TestASwitchHasTimeForTheWindowToDrain(t *testing.T) {
	o := newQuickObserver(t)
	o.step(tenure.Approved{Epoch: 1})
	began := o.now
	for o.cause() == "" {
		o.passes(quickInterval)
		o.signsOwn()
	}
	require.Equal(t, "censored", o.cause())
	require.Equal(t, quickLimit+tenure.DefaultTiming.Slack*3/2, o.now.Sub(began))
}
