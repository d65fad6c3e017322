package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestTheRuleForStatusesThatAreMarked(t *testing.T) {
	came := dawn
	after, lately := came.Add(time.Millisecond), came.Add(-time.Second)
	status, withToken, payment := Need{Statuses: Heights{5, 5}}, Need{HasToken: true, Statuses: Heights{5, 5}}, Need{}
	nearest := View{VouchedAt: lately, LevelAt: after}
	for name, c := range map[string]struct {
		view View
		need Need
		want Verdict
	}{
		"a quorum has vouched since the read came":  {View{VouchedAt: after}, status, Met},
		"the nearest signers are not enough":        {nearest, status, Unheard},
		"a token needs nobody":                      {View{}, withToken, Met},
		"nor are they for a payment":                {nearest, payment, Unheard},
		"others' readings of the base do not count": {View{VouchedAt: after, Readings: Readings{Elsewhere: Progress{Final: 9}}}, status, Met},
	} {
		c.need.Came, c.need.Marked = came, true
		require.Equal(t, c.want, c.view.Judge(after, c.need, Progress{Height: 9}), name)
	}
	status.Marked = true
	require.True(t, status.NeedsQuorum(), "so it is refused, and not given as an old answer")
}

func TestSignersAreAskedSoOftenThatAPaymentsBlockFindsItVouchedFor(t *testing.T) {
	for interval, rounds := range map[uint32]int{2000: 4, 800: 10, 50: 20} {
		r := newRig(t, 1)
		r.setPace(ledger.Pace{IntervalMillis: interval})
		r.sayAll(Report{})
		r.run(2 * time.Second)
		before := r.asked[r.signers[0]]
		require.InDelta(t, 4, before, 1, "while no payment needs it")
		r.facts.PaymentCame = true
		r.run(2 * time.Second)
		require.InDelta(t, rounds, r.asked[r.signers[0]]-before, 1, "with blocks every %d ms", interval)
	}
}

func TestOnlyTheChainsMarkShowsThatAGatewaysBaseNodeLags(t *testing.T) {
	r := newRig(t, 1)
	r.facts.BaseLost = true
	r.sayAll(Report{Progress: Progress{Anchored: 9, Final: 9, Base: 9}})
	r.stays("it compares nothing", func() bool { return !r.view.BaseLags && r.view.Readings == Readings{} && r.baseRereading == 0 })

	tip := *r.facts.Tip
	tip.Mark = ledger.Mark{BaseHeight: 9}
	r.facts.Tip = &tip
	require.InDelta(t, maxLag, r.timeTo(func() bool { return r.view.BaseLags }), float64(3*tick))
	require.Equal(t, 1, r.baseRereading)
	r.facts.Base = 9
	r.step()
	require.False(t, r.view.BaseLags)
}

func TestReadingsAreStillComparedUntilTheMarkCoversTheSwitch(t *testing.T) {
	r := newRig(t, 1)
	r.facts.MarkLags = true
	r.sayAll(Report{Progress: Progress{Anchored: 9, Final: 9, Base: 9}})
	verdict := func() Verdict {
		came := r.now
		r.run(MaxStaleness / 2)
		return r.view.Judge(r.now, Need{Came: came, Statuses: Heights{5, 5}, Marked: true}, Progress{Height: 9, Anchored: 9})
	}
	require.Equal(t, Outdated, verdict(), "another gateway may have shown it as final")
	r.facts.MarkLags = false
	require.Equal(t, Met, verdict())
}

func TestAPollKeepsOnlyGenuineAnswersThatVouchForTheTip(t *testing.T) {
	r, nonce := newRig(t, 10, 40, 30, 20), Nonce{1}
	poll, sends := NewPoll(r.config, r.facts.Tip, r.facts.Connected, nonce)
	require.Equal(t, []Send{{r.signers, &Question{Nonce: nonce, Relayed: true}}}, sends)
	hear := func(nonce Nonce, report Report, signer int) {
		poll.Hear(r.signers[signer], r.signedBy(nonce, report, signer)[0])
	}
	forged := r.signedBy(nonce, vouching(0), 3)[0]
	forged.Base++
	poll.Hear(r.signers[3], forged)
	hear(nonce, vouching(0), 3) // too late: each signer costs one check
	hear(Nonce{2}, vouching(0), 2)
	hear(nonce, vouching(0), 0)
	hear(nonce, vouching(0), 1)
	hear(nonce, vouching(1), 2)
	require.Nil(t, poll.Quorum(r.facts.Tip))
	require.Equal(t, 4, r.verified)

	r.commit(1)
	quorum := poll.Quorum(r.facts.Tip)
	require.Len(t, quorum, 2, "the lightest is not needed")
	require.Equal(t, []uint32{1, 2}, []uint32{quorum[0].Signer, quorum[1].Signer})
}

func TestAGatewayThatReachesNoQuorumPollsThroughAnother(t *testing.T) {
	r, nonce := newRig(t, 1, 1), Nonce{1}
	poll, sends := NewPoll(r.config, r.facts.Tip, []ledger.Key{stranger, helper, r.signers[0]}, nonce)
	require.Contains(t, sends, Send{[]ledger.Key{helper, r.signers[0]}, &RelayRequest{nonce}})
	for _, from := range []ledger.Key{stranger, helper} {
		require.Nil(t, poll.Quorum(r.facts.Tip))
		for _, a := range r.signedBy(nonce, vouching(0), 0, 1) {
			poll.Hear(from, a)
		}
	}
	require.Len(t, poll.Quorum(r.facts.Tip), 2)
}
