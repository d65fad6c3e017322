package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheRuleForReads(t *testing.T) {
	came, shown := dawn, Progress{Height: 30, Anchored: 20, Final: 10}
	after, lately, long := came.Add(time.Millisecond), came.Add(-2*time.Second), came.Add(-MaxStaleness)
	present, withToken, past := Need{Present: true}, Need{Present: true, HasToken: true}, Need{}
	block := func(height uint64) Need { return Need{Statuses: Heights{height, height}} }
	statusesWithToken := Need{HasToken: true, Statuses: Heights{1, 30}}
	further := View{VouchedAt: after, Readings: Readings{Elsewhere: Progress{Anchored: 25, Final: 15}}}
	for name, c := range map[string]struct {
		view View
		need Need
		want Verdict
	}{
		"a new round has vouched":               {View{VouchedAt: after}, present, Met},
		"the last round began before the read":  {View{VouchedAt: lately}, present, Unheard},
		"under a quorum has answered since":     {View{VouchedAt: lately, Readings: Readings{SettledAt: after}, LevelAt: after}, present, Unheard},
		"a token rests on the last round":       {View{VouchedAt: lately}, withToken, Met},
		"a token does not rest on an old round": {View{VouchedAt: long, Readings: Readings{SettledAt: after}, LevelAt: after}, withToken, Unheard},
		"nobody has ever vouched":               {View{}, withToken, Unheard},
		"the past needs nobody with a token":    {View{}, Need{HasToken: true}, Met},
		"with none it needs the nearest":        {View{Readings: Readings{SettledAt: after}}, past, Met},
		"asked after the read came":             {View{VouchedAt: lately, Readings: Readings{SettledAt: lately}}, past, Unheard},
		"a balance needs no statuses":           {further, present, Met},
		"a list needs them all":                 {further, Need{Present: true, Statuses: Heights{1, 30}}, Outdated},
		"a block is final here":                 {further, block(10), Met},
		"a block is final only elsewhere":       {further, block(11), Outdated},
		"a block is anchored everywhere":        {further, block(16), Met},
		"a block is anchored only elsewhere":    {further, block(25), Outdated},
		"a token waits for no base block":       {further, statusesWithToken, Met},
		"but excuses no lost base node":         {View{VouchedAt: after, Readings: Readings{Elsewhere: further.Elsewhere, Blindness: Blindness{Blind: true, ComparedAt: after, Doubted: 25}}}, statusesWithToken, Outdated},
		"a block is anchored nowhere":           {further, block(26), Met},
	} {
		c.need.Came = came
		require.Equal(t, c.want, c.view.Judge(after, c.need, shown), name)
	}
}

func TestAGatewayLapsesOnlyOnceItHasAskedInVain(t *testing.T) {
	r := newRig(t, 1)
	r.facts.CaughtUp = false
	r.run(time.Minute)
	r.facts.CaughtUp = true
	require.InDelta(t, ticksToLapse*tick, r.timeTo(func() bool { return r.view.Lapsed }), float64(tick))
	r.sayAll(vouching(0))
	r.timeTo(r.current)
	require.False(t, r.view.Lapsed)

	r.now = r.now.Add(time.Hour) // it was frozen
	r.step()
	require.False(t, r.current() || r.view.Lapsed)
}

// The gateway hears only 40% of the weight.
func TestAGatewayThatIsNotCurrentStaysInServiceOnlyInAStall(t *testing.T) {
	r := newRig(t, 40, 60)
	r.facts.BlockAt = time.Time{}
	r.say(vouching(0), 0)
	inService := func() bool { return !r.view.Unvouched(r.now) }
	r.stays("no block comes, so no gateway would do better", inService)
	r.facts.BlockAt = r.now
	r.commit(1)
	r.run(r.facts.Tip.Genesis.BlockInterval())
	require.False(t, inService(), "the chain goes on")
	r.timeTo(inService)
	clear(r.reports)
	r.run(MaxStaleness)
	require.False(t, inService(), "it cannot tell")
}

func TestAPatientReadNeedsOnlyTheBlocksFromBeforeItCame(t *testing.T) {
	came, now := dawn, dawn.Add(4*MaxStaleness)
	for _, hasToken := range []bool{false, true} {
		judge := func(vouchedAt time.Time, patient bool) Verdict {
			return (&View{VouchedAt: vouchedAt}).Judge(now, Need{Came: came, Present: true, HasToken: hasToken, Patient: patient}, Progress{})
		}
		require.Equal(t, Met, judge(came, true))
		require.Equal(t, Unheard, judge(came.Add(-time.Millisecond), true))
		require.Equal(t, Unheard, judge(came, false))
	}
}
