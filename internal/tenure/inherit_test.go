package tenure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const inheritedWait = 12 * time.Second

func (s *subject) complainOf(wait time.Duration, gateways ...ledger.Key) {
	for _, gateway := range gateways {
		s.hear(gateway, &tenure.Complaint{Height: s.config.Tip.Height, WaitedMillis: uint32(wait.Milliseconds())})
	}
}

// drains has the acting producer find a backlog, and take so many seconds' transfers in each block, until the backlog has
// gone or the signer has a cause. It returns the longest wait.
func (o *observer) drains(perBlock time.Duration, gateways ...ledger.Key) (longest time.Duration) {
	beat := tenure.DefaultTiming.Heartbeat
	for wait, at := inheritedWait, time.Duration(0); wait > waitLimit && o.cause() == "" && at < 2*time.Minute; wait, at = wait+beat, at+beat {
		if at%blockInterval == time.Second {
			o.signsOwn()
			wait -= perBlock
		}
		o.complainOf(max(wait, 0), gateways...)
		longest = max(longest, wait)
		o.passes(beat)
	}
	return longest
}

func TestASuccessorKeepsTheJobWhileItDrainsABacklogAndNoWaitOutgrowsItsGrace(t *testing.T) {
	for name, c := range map[string]struct {
		perBlock time.Duration
		gateways []ledger.Key
		goneIn   time.Duration // or 0, if it keeps the job
	}{
		"it gains quickly":     {3 * blockInterval, listed, 0},
		"it gains slowly":      {blockInterval * 6 / 5, listed, 7250 * time.Millisecond},
		"it loses a little":    {blockInterval * 3 / 4, listed, 6750 * time.Millisecond},
		"it falls behind":      {blockInterval / 2, listed, 5 * time.Second},
		"its blocks are empty": {0, listed, 1250 * time.Millisecond},
		"one gateway says so":  {2 * blockInterval, listed[:1], 1250 * time.Millisecond},
	} {
		o := newObserver(t)
		o.enter(1)
		began := o.now
		require.LessOrEqual(t, o.drains(c.perBlock, c.gateways...), inheritedWait+grace, name)
		require.Equal(t, c.goneIn > 0, o.cause() == "backlog", name)
		require.True(t, c.goneIn == 0 && o.cause() == "" || o.now.Sub(began) <= c.goneIn, name)
	}
}

func TestAnElectionWaitsForABacklogToDrainWhichThenExcusesNoOther(t *testing.T) {
	o := newObserverOfThree(t)
	o.enter(1)
	o.complainOf(inheritedWait, listed...)
	o.handOff()
	o.mine()
	o.drains(3*blockInterval, listed...)
	require.False(t, o.elects())
	o.leads(blockInterval)
	require.True(t, o.elects())
	o.complainOf(waitLimit, listed...)
	require.Equal(t, "backlog", o.cause())

	o.enter(4)
	o.leads(tenure.DefaultTiming.Drain)
	o.complaint(listed[0])
	o.handOff()
	require.Equal(t, "passed_over", o.cause(), "the second backlog was its own failure")
}

func TestTheRestOfABacklogDoesNotWaitForTheIntervalUntilBlocksHaveRunAhead(t *testing.T) {
	s := leadingProducer(t, 1)
	s.config.Tip.Settings.Gateways = ledger.Members{{Key: listed[0]}, {Key: listed[1]}}
	s.complainOf(inheritedWait, listed...)
	s.wait(time.Second)
	for i, hurried := range []bool{true, true, false} {
		head := s.block(1)
		head.TimeMillis = uint64(s.now.UnixMilli())
		s.step(tenure.Sealed{Head: head})
		s.wait(blockInterval * 2 / 5)
		s.complainOf(inheritedWait+blockInterval-time.Duration(i)*time.Second, listed...)
		s.effects = nil
		s.advance(head)
		require.Empty(t, asked[tenure.Seal](s), "the block may have cleared the backlog")
		s.complainOf(inheritedWait-time.Duration(i)*time.Second, listed...)
		require.Equal(t, hurried, len(asked[tenure.Seal](s)) > 0, "block %d", i+2)
	}
}

func TestAGatewaySaysAtOnceThatABlockHasLeftItsBacklog(t *testing.T) {
	o := newObserver(t, func(s *subject) { s.config.Role, s.config.Self = tenure.Gateway, listed[0] })
	o.wait(tenure.DefaultTiming.Drain)
	for _, height := range []uint64{0, 0, 1, 1} {
		o.step(tenure.Waited{Longest: inheritedWait, Height: height})
	}
	require.Len(t, sent[*tenure.Complaint](o.subject), 2)
}

func TestOnceAnOutagesBacklogHasGoneAGatewayComplainsOfTheNext(t *testing.T) {
	for goneAfter, complains := range map[time.Duration]bool{waitLimit: false, waitLimit + 1: true} {
		o := newObserver(t, func(s *subject) { s.config.Role, s.config.Self = tenure.Gateway, listed[0] })
		o.wait(goneAfter)
		o.step(tenure.Waited{Longest: time.Second})
		o.wait(waitLimit)
		o.step(tenure.Waited{Longest: time.Second + waitLimit})
		require.Equal(t, complains, len(sent[*tenure.Complaint](o.subject)) > 0)
	}
}

func TestABusyBlockThatLeavesAGatewaysOldestTransferKeepsTheGraceAndNoMore(t *testing.T) {
	o := newObserver(t)
	o.enter(1)
	o.complainOf(inheritedWait, listed...)
	m, head := o.State().Mandate, o.signers.Next(o.config.Tip).Head
	head.Turn, head.Producer, head.Mandate, head.Count = m.Turn, m.Producer().Key, m, 8000
	o.advance(head)
	o.passes(blockInterval)
	o.complainOf(inheritedWait+blockInterval, listed...)
	require.Empty(t, o.cause())
	o.passes(grace - blockInterval)
	o.complainOf(inheritedWait+grace, listed...)
	require.Equal(t, "backlog", o.cause())
}

func TestASuccessorsTimeEndsJustAfterABlock(t *testing.T) {
	o := newObserver(t)
	o.enter(1)
	began := o.now
	o.drains(blockInterval*6/5, listed...)
	require.Equal(t, time.Second+3*blockInterval+tenure.DefaultTiming.Heartbeat, o.now.Sub(began))
}

func TestAGatewayAllowsForVeryLargeBlocksAndNoMoreThanHalfASecond(t *testing.T) {
	for count, allowed := range map[uint32]time.Duration{370_000: 0, 500_000: time.Second / 2, 750_000: time.Second / 2} {
		o := newObserver(t, func(s *subject) { s.config.Role, s.config.Self = tenure.Gateway, listed[0] })
		o.wait(tenure.DefaultTiming.Drain)
		head := o.signers.Next(o.config.Tip).Head
		head.Count = count
		o.advance(head)
		o.step(tenure.Waited{Longest: waitLimit + allowed, Height: 1})
		require.Empty(t, sent[*tenure.Complaint](o.subject), count)
		o.step(tenure.Waited{Longest: waitLimit + allowed + time.Millisecond, Height: 1})
		require.Len(t, sent[*tenure.Complaint](o.subject), 1, count)
	}
}
