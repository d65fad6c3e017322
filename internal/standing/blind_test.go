package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// lastSeen is what everybody had when the gateway lost the base chain.
var lastSeen = Progress{Height: 5, Anchored: 3, Final: 1, Base: 8}

// newBlindRig has another listed gateway, which is the helper.
func newBlindRig(t *testing.T) *rig {
	r := newReadingRig(t, 25, 25, 25, 25)
	r.facts.Tip.Settings.Gateways = ledger.Members{{Key: self}, {Key: helper}}
	r.config.Peers = nil
	r.facts.Anchored, r.facts.Final, r.facts.Base, r.facts.BaseLost = lastSeen.Anchored, lastSeen.Final, lastSeen.Base, true
	r.sayAll(Report{Progress: lastSeen})
	r.reports[helper] = Report{Progress: lastSeen}
	r.commit(lastSeen.Height)
	require.False(t, r.view.LongBlind, "nobody has had time to answer")
	require.Empty(t, r.refused(), "the base chain has stopped for all")
	require.True(t, r.view.LongBlind)
	return r
}

// refused returns the blocks whose status is refused a while later, even with a token.
func (r *rig) refused() (heights []uint64) {
	r.run(MaxStaleness)
	for height := uint64(1); height <= lastSeen.Height; height++ {
		if r.view.Judge(r.now, Need{Came: r.now, HasToken: true, Statuses: Heights{height, height}}, lastSeen) != Met {
			heights = append(heights, height)
		}
	}
	return heights
}

func TestABlindGatewayGivesAStatusOnlyWhileEverybodySaysThatItStands(t *testing.T) {
	further := Report{Progress: Progress{Height: 5, Anchored: 4, Final: 2, Base: 9}}
	for name, c := range map[string]struct {
		then    func(*rig)
		refused []uint64
	}{
		"only another gateway has read further": {func(r *rig) { r.reports[helper] = further }, []uint64{2, 3, 4}},
		"only a named gateway has": {func(r *rig) {
			r.config.Peers, r.facts.Connected, r.reports[stranger] = []ledger.Key{stranger}, append(r.facts.Connected, stranger), further
		}, []uint64{2, 3, 4}},
		"another gateway is silent":       {func(r *rig) { delete(r.reports, helper) }, []uint64{2, 3, 4, 5}},
		"another gateway has an old disk": {func(r *rig) { r.reports[helper] = Report{CatchingUp: true} }, []uint64{2, 3, 4, 5}},
		"another gateway has forgotten what it read": {func(r *rig) {
			r.reports[helper] = further
			r.run(time.Second)
			r.reports[helper] = Report{Progress: lastSeen}
		}, []uint64{2, 3, 4}},
		"one signer has read a reorg": {func(r *rig) {
			r.say(Report{Progress: Progress{Height: 5, Anchored: 1, Final: 1, Base: 9}}, 0)
		}, []uint64{2, 3}},
		"half the signers stopped before a reorg": {func(r *rig) {
			r.say(Report{Progress: Progress{Height: 5, Anchored: 3, Final: 1, Base: 9}}, 0, 1)
			r.say(Report{Progress: Progress{Height: 5, Anchored: 1, Final: 1, Base: 11}}, 2, 3)
			r.run(2 * maxLag)
		}, []uint64{2, 3}},
		"its base node answers, but lags": {func(r *rig) { r.facts.BaseLost = false; r.sayAll(further); r.run(2 * maxLag) }, []uint64{2, 3, 4}},
		"it has read as far after all":    {func(r *rig) { r.say(further, 0); r.run(time.Second); r.facts.Base = further.Base }, nil},
		"it can look for itself":          {func(r *rig) { r.facts.BaseLost = false; r.say(further, 0); delete(r.reports, helper) }, nil},
	} {
		r := newBlindRig(t)
		c.then(r)
		require.Equal(t, c.refused, r.refused(), name)
	}
}

func TestABlindGatewayAsksTheOtherGatewaysForAReadWithNoToken(t *testing.T) {
	r := newBlindRig(t)
	isMet := func(came time.Time) bool {
		return r.view.Judge(r.now, Need{Came: came, Statuses: Heights{2, 2}}, lastSeen) == Met
	}
	vouched := r.read()
	came := r.now
	r.timeTo(vouched)
	require.Less(t, r.timeTo(func() bool { return isMet(came) }), tick)

	delete(r.reports, helper)
	vouched = r.read()
	came = r.now
	r.timeTo(vouched)
	require.False(t, isMet(came))
	require.False(t, r.view.WaitsFor(r.now, helper))
	r.run(MaxStaleness)
	require.True(t, r.view.WaitsFor(r.now, helper))
}
