package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The producer dated the block ahead, or the gateway's clock is behind. Either way a block that came late looks new.
func TestADateAheadDoesNotHideThatABlockCameLate(t *testing.T) {
	ahead, level := new(vouching(3)), new(vouching(0))
	for name, c := range map[string]struct{ quorum, helper, relayed *Report }{
		"it is cut off":                        {},
		"signers have later blocks":            {quorum: ahead},
		"and another gateway denies that":      {quorum: ahead, helper: level},
		"another gateway has later blocks":     {helper: ahead, relayed: ahead},
		"another gateway is no better off yet": {helper: level},
	} {
		r := newRig(t, 30, 70)
		r.facts.Tip.TimeMillis = uint64(forEver.UnixMilli())
		r.say(vouching(0), 0) // a liar
		if c.quorum != nil {
			r.say(*c.quorum, 1)
		}
		if c.helper != nil {
			r.reports[helper] = *c.helper
		}
		if c.relayed != nil {
			r.relayed = func(nonce Nonce) []*Answer { return r.signedBy(nonce, *c.relayed, 1) }
		}
		r.stays("it takes itself for current when "+name, r.notCurrent)
	}
}

// The liars sign with the rest, and tell the gateway that they have signed nothing. One honest signer is as late as it is.
func TestLiarsAndALateSignerCannotVouchAgainstTheWordOfOthers(t *testing.T) {
	for ahead, level := range map[uint64]bool{30: true, 31: false} {
		r := newRig(t, 30, 1, ahead, 69-ahead)
		r.say(vouching(0), 0, 1)
		r.say(vouching(3), 2)
		r.stays("only the word of more than may lie counts against it", func() bool { return !r.current() && r.view.isLevel(r.now) == level })
	}
}

func TestLiarsAndALateSignerCannotVouchForAGatewayThatHearsNobodyElse(t *testing.T) {
	r := newRig(t, 30, 39, 31)
	r.say(vouching(0), 0, 1)
	r.stays("it takes itself for current", r.notCurrent)
}

func TestLiarsCannotStopReads(t *testing.T) {
	r := newRig(t, 30, 70)
	r.say(vouching(900), 0)
	r.say(vouching(0), 1)
	r.stays("a quorum vouches for it", r.current)
}

func TestNobodyVouchesAgainstTheBaseChainOrBeforeCatchingUp(t *testing.T) {
	for name, doubt := range map[string]func(*rig){
		"a later block is anchored":     func(r *rig) { r.facts.AnchorAbove = true },
		"the signers may have retired":  func(r *rig) { r.facts.InOffice = false },
		"the signers' disks may be old": func(r *rig) { r.sayAll(Report{CatchingUp: true}) },
	} {
		r := newRig(t, 1)
		r.sayAll(vouching(0))
		r.timeTo(r.current)
		doubt(r)
		r.run(MaxStaleness)
		r.stays("it is current though "+name, r.notCurrent)
	}
}

func TestSignersVouchOnlyForAGatewayThatHasAllThatTheySigned(t *testing.T) {
	r := newRig(t, 30, 70)
	for _, said := range [][2]uint64{{5, 5}, {5, 6}, {7, 6}, {7, 6}} {
		r.say(Report{Progress: Progress{Height: said[0]}, LastSigned: said[1]}, 1)
		r.step()
		r.run(0)
		r.now = r.now.Add(time.Second)
	}
	clear(r.reports)
	for i, want := range []time.Time{{}, dawn, dawn.Add(time.Second), dawn.Add(3 * time.Second)} {
		r.commit(uint64(4 + i))
		require.Equal(t, want, r.view.VouchedAt, "at height %d", 4+i)
	}
}

// The gateway's machine has been resumed from a snapshot, so the signers seem to leap ahead in no time.
func TestAGatewayIsSettledOnlyIfSignersHaveNoMoreBlocksAndNoMoreThatAreFinal(t *testing.T) {
	for leap, settles := range map[Progress]bool{
		{}: true, {Height: 1}: false, {Final: 1}: false,
		{Anchored: 1}: true, {Anchored: 1, Base: 1 << 20}: false, // with no more of the base chain, they have yet to read a reorg
	} {
		r := newReadingRig(t, 30, 70)
		r.sayAll(vouching(0))
		r.run(time.Second + tick/2)
		r.say(Report{Progress: leap, LastSigned: 1}, 1)
		came := r.now
		r.run(5 * time.Second)
		require.Equal(t, settles, r.view.SettledAt.After(came), "%+v", leap)
		require.Equal(t, leap.Base > 0, r.view.Elsewhere.Anchored == 1)
		require.Equal(t, leap.Base+leap.Final > 0, r.baseRereading == 1, "it asks its base node again, and only once")
	}
}

// No block is made, so nothing else in the signers' answers changes.
func TestAGatewayKnowsThatItsBaseChainLagsOnceOverThirtyPercentHaveLongHadMore(t *testing.T) {
	for ahead, lags := range map[uint64]bool{30: false, 31: true} {
		r := newReadingRig(t, ahead, 100-ahead)
		r.sayAll(vouching(0))
		r.run(time.Second)
		r.say(Report{Progress: Progress{Base: 1}}, 0)
		r.run(maxLag)
		require.Equal(t, lags, r.view.Elsewhere.Base == 1)
		require.False(t, r.view.BaseLags, "a base block may come a little late")
		r.run(time.Second)
		require.Equal(t, lags, r.view.BaseLags)
		r.facts.Base = 1
		r.step()
		require.False(t, r.view.BaseLags)
	}
}

func TestLiarsCannotMakeAGatewayThinkThatItIsBehind(t *testing.T) {
	for ahead, want := range map[uint64]Progress{30: {}, 31: {Height: 10, Final: 5}} {
		r := newReadingRig(t, 20, ahead-20, 100-ahead)
		r.say(Report{Progress: Progress{Height: 900, Final: 900}}, 0)
		r.say(Report{Progress: Progress{Height: 10, Final: 5}}, 1)
		r.run(time.Second)
		require.Equal(t, want, r.view.Elsewhere)
	}
}

// Its disk hangs or is slow, or it has just woken. It hears its producer all the while.
func TestAGatewayThatFallsBehindAQuorumSendsItsWalletsOn(t *testing.T) {
	r := newRig(t, 30, 39, 31)
	r.sayAll(vouching(0))
	r.say(vouching(100), 0)
	r.stays("no more than may lie say that they are ahead", func() bool { return r.current() && !r.view.CutOff })
	r.say(vouching(100), 1)
	r.stays("less than a quorum says that it is ahead", func() bool { return !r.view.CutOff })
	require.False(t, r.current(), "it takes the word of more than may lie")

	for height := range uint64(2 * maxClaims) {
		r.say(vouching(height+1), 2)
		r.run(time.Second)
	}
	require.True(t, r.view.CutOff)
	require.Len(t, r.claims[r.signers[2]], maxClaims)
	r.facts.BlockAt = r.now
	r.commit(1)
	require.True(t, r.view.CutOff, "one more block proves nothing")
}

// The partition fell while a block was being signed, so it may have been confirmed on the other side. No later one can be.
func TestAGatewayKnowsOfAStallThatBeganInTheMiddleOfABlock(t *testing.T) {
	r := newRig(t, 31, 69)
	r.facts.Contact = Contact{}
	r.say(Report{LastSigned: 1}, 0)
	r.run(time.Second)
	r.stays("the chain waits for that signer", func() bool { return r.view.isLevel(r.now) && !r.current() && !r.view.CutOff })
	r.say(vouching(1), 0)
	r.run(MaxStaleness)
	require.False(t, r.view.isLevel(r.now))
}

// The other side of a partition has signed and anchored the blocks that were in flight. The gateway reaches half of the weight.
func TestBlocksThatStraggleInDuringAStallSendNoWalletOn(t *testing.T) {
	for name, c := range map[string]struct {
		beyondWindow uint64
		sealedLater  time.Duration
		unready      bool
	}{
		"they were in flight":           {},
		"one was sealed since":          {sealedLater: 10 * time.Second, unready: true},
		"more came than were in flight": {beyondWindow: 1, unready: true},
	} {
		r := newRig(t, 50, 50)
		r.sayAll(vouching(0))
		r.timeTo(r.current)
		cutAt, height := r.now, r.facts.Tip.Window()+c.beyondWindow
		delete(r.reports, r.signers[1])
		r.run(11 * time.Second)
		r.facts.BlockAt, r.facts.Tip.TimeMillis = r.now, uint64(cutAt.Add(c.sealedLater).UnixMilli())
		r.commit(height)
		r.say(vouching(height), 0)
		r.run(time.Second)
		require.Equal(t, c.unready, r.view.Unready(r.now) != Ready, name)
	}
}

// It cannot become current, since the signers have signed one more block. It must take payments all the same.
func TestAGatewayThatCatchesUpInAStallNoLongerLags(t *testing.T) {
	r, midBlock := newRig(t, 31, 69), Report{Progress: Progress{Height: 1}, LastSigned: 2}
	r.sayAll(midBlock)
	r.run(maxLag + time.Second)
	require.True(t, r.view.Lagging)

	clear(r.reports)
	r.run(maxLag)
	r.commit(1)
	require.True(t, r.view.Lagging, "nobody has said lately that the chain waits")
	r.say(midBlock, 0)
	r.run(time.Second)
	require.False(t, r.current())
	require.False(t, r.view.Lagging)
}

func TestAGatewayLagsOnlyWhileAQuorumHasLongHadALaterBlock(t *testing.T) {
	r := newRig(t, 1)
	r.sayAll(vouching(1))
	require.InDelta(t, maxLag, r.timeTo(func() bool { return r.view.Lagging }), float64(tick))
	r.sayAll(vouching(2))
	r.run(time.Second)
	r.commit(1)
	require.False(t, r.view.Lagging)
}

func TestOneSignersStatusesCountOnlyAtAGatewayThatCannotLookForItself(t *testing.T) {
	r := newReadingRig(t, 25, 75)
	r.commit(5)
	r.sayAll(vouching(5))
	r.say(Report{Progress: Progress{Height: 5, Anchored: 4, Final: 3, Base: 9}}, 0)
	verdictOn := func(height uint64) Verdict {
		came := r.now
		r.run(time.Second)
		return r.view.Judge(r.now, Need{Came: came, Statuses: Heights{height, height}}, Progress{Height: 5})
	}
	require.Equal(t, Met, verdictOn(3), "its own base node shows that this is a lie")
	r.facts.BaseLost = true
	require.Equal(t, []Verdict{Outdated, Outdated, Met}, []Verdict{verdictOn(3), verdictOn(4), verdictOn(5)})
	require.Equal(t, Ready, r.view.Unready(r.now), "or a liar could take every gateway out of service")
	r.facts.BaseLost = false
	require.Equal(t, Met, verdictOn(3))
}
