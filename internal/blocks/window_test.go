package blocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/blocks/relay"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestTheProducerKeepsPaceWithAQuorumAndNotWithLiars(t *testing.T) {
	set := ledgertest.NewSigners(0, 30, 30, 20, 10, 10).Set
	var w window
	id, now := relay.Stream{Height: 1}, time.Now()
	w.update(id, set, now)
	atRest := w.limit()
	report := func(signer int, checked uint32) int {
		w.hear(set.Signers[signer].Key, Progress{id, checked})
		w.update(id, set, now)
		return w.checked
	}
	require.Zero(t, report(0, 1<<30), "a boast moves nothing")
	require.Zero(t, report(1, 8192), "60% is no quorum")
	require.Equal(t, atRest, w.limit())
	require.Equal(t, 2048, report(3, 2048))
	require.Equal(t, 6144, report(2, 6144), "nor do the slowest 30% hold it back")
	require.Greater(t, w.limit(), atRest+6144)

	id.Height++
	require.Zero(t, report(2, 8192), "each stream starts afresh")
}

// signersModel is a quorum that checks at one rate, and whose reports take a round trip.
type signersModel struct {
	perSecond int
	roundTrip time.Duration
}

// flood fills blocks of 2 s from an endless backlog. It returns the last one's size, and how long after
// its seal the signers were still checking it.
func (m signersModel) flood(w *window, blocks int, limit func(untilSeal time.Duration) int) (size int, overhang time.Duration) {
	const interval = 2 * time.Second
	set, now := ledgertest.NewSigners(0, 1).Set, time.Now()
	left := 0 // to check, of earlier blocks
	for height := range uint64(blocks) {
		id, checked := relay.Stream{Height: height + 1}, []int{0}
		size = 0
		for at := time.Duration(0); at < interval; at, now = at+chunkPeriod, now.Add(chunkPeriod) {
			if reported := len(checked) - 1 - int(m.roundTrip/chunkPeriod); reported > 0 {
				w.hear(set.Signers[0].Key, Progress{id, uint32(checked[reported] / progressStep * progressStep)})
			}
			w.update(id, set, now)
			size = max(size, limit(interval-at))
			work := m.perSecond / int(time.Second/chunkPeriod)
			work, left = max(work-left, 0), max(left-work, 0)
			checked = append(checked, min(checked[len(checked)-1]+work, size))
		}
		left += size - checked[len(checked)-1]
	}
	return size, time.Duration(left) * time.Second / time.Duration(m.perSecond)
}

func TestAFloodFillsWhatSignersCanCheckAndLeavesLittleAtTheSeal(t *testing.T) {
	for _, m := range []signersModel{
		{20_000, 50 * time.Millisecond}, {20_000, 400 * time.Millisecond},
		{300_000, 50 * time.Millisecond}, {300_000, 400 * time.Millisecond},
	} {
		var w window
		size, overhang := m.flood(&w, 4, w.spareLimit)
		require.Greater(t, size, 2*m.perSecond*8/10, "%v", m)
		require.Less(t, overhang, 500*time.Millisecond, "%v", m)
	}
}

func TestNoDistanceClosesTheWindowBelowAPeakBlock(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, time.Minute} {
		var w window
		size, _ := signersModel{100_000, roundTrip}.flood(&w, 20, func(time.Duration) int { return w.limit() })
		require.GreaterOrEqual(t, size, peakWindow)
	}
}

func TestSlowSignersAreNotSentMoreThanAPeakBlockBeyondWhatTheyCanCheck(t *testing.T) {
	var w window
	w.shown(400_000, 2*time.Second, time.Now())
	signersModel{10_000, 0}.flood(&w, 40, w.spareLimit)
	require.Less(t, w.limit()-w.checked, peakWindow+10_000)
}

func TestALargeBlockOpensTheWindowAndOneSmallBlockDoesNotCloseIt(t *testing.T) {
	var w window
	now := time.Now()
	signed := func(transfers int) {
		now = now.Add(2 * time.Second)
		w.shown(transfers, 2*time.Second, now)
	}
	signed(400_000)
	signed(1000)
	require.Greater(t, w.limit(), 150_000)
	for range 30 {
		signed(1000)
	}
	require.Equal(t, new(window).limit(), w.limit())
}

func TestLiarsCostAProducerOneTurnByReportingWhatTheyWillNotSign(t *testing.T) {
	const liar, fast, slow, large = 0, 1, 2, 100_000
	set := ledgertest.NewSigners(0, 29, 50, 21).Set
	for name, c := range map[string]struct {
		transfers, promised int
		tipHeight           uint64
		endsAfter, nextIn   time.Duration
		waitsForTheSlowest  bool
	}{
		"a large block was stuck":    {large, 50_000, 0, 2 * time.Second, 0, true},
		"that was long ago":          {large, 50_000, 0, 2 * time.Second, 24 * time.Hour, true},
		"it was twice the promises":  {20_000, 10_000, 0, 2 * time.Second, 0, true},
		"it was signed":              {large, 50_000, 1, 2 * time.Second, 0, false},
		"it had only just been sent": {large, 50_000, 0, 200 * time.Millisecond, 0, false},
		"it was a peak's backlog":    {peakWindow, 50_000, 0, 2 * time.Second, 0, false},
	} {
		var w window
		id, now := relay.Stream{Height: 1}, time.Now()
		stream := func() {
			id.Turn.Attempt++
			w.update(id, set, now)
			for signer, checked := range map[int]uint32{liar: 1 << 30, fast: large, slow: progressStep} {
				w.hear(set.Signers[signer].Key, Progress{id, checked})
			}
			w.update(id, set, now)
		}
		stream()
		w.seal(1, c.transfers, c.promised, ledger.DefaultSlack, now)
		now = now.Add(c.endsAfter)
		w.endTurn(c.tipHeight, now)
		now = now.Add(c.nextIn)
		stream()
		require.Equal(t, c.waitsForTheSlowest, w.spareLimit(time.Second) <= progressStep+2*minWindow, name)
		require.Greater(t, w.limit(), large, "%s: what is owed waits for no one signer", name)
	}
}

// falseReports begins the next turn's stream. The first signer reports it all and will not sign, so the block needs the third,
// which is slow. Only the first so many signers report.
func (w *window) falseReports(reporters int, now time.Time) {
	set, id := ledgertest.NewSigners(0, 29, 50, 21).Set, w.stream
	id.Turn.Attempt++
	w.update(id, set, now)
	for signer, checked := range []uint32{1 << 30, floodBlock, progressStep}[:reporters] {
		w.hear(set.Signers[signer].Key, Progress{id, checked})
	}
	w.update(id, set, now)
}

const floodBlock = 38_000

// loseTurn returns the window of a producer that has lost a turn to falseReports.
func loseTurn(now time.Time) *window {
	w := new(window)
	w.falseReports(3, now)
	w.seal(1, floodBlock, 10_000, ledger.DefaultSlack, now)
	w.endTurn(0, now.Add(2*time.Second))
	return w
}

func TestFalseReportsDoNotCostAProducerEvenOneTurn(t *testing.T) {
	if knownbug.Expect(t, "the block outruns a signer that it needs") {
		return
	}
	var w window
	w.falseReports(3, time.Now())
	require.LessOrEqual(t, w.spareLimit(time.Second), progressStep+peakWindow, "the block outruns a signer that it needs")
}

func TestTheSameFalseReportsDoNotCostAProducerASecondTurn(t *testing.T) {
	now := time.Now()
	w := loseTurn(now)
	w.falseReports(3, now.Add(time.Hour))
	require.LessOrEqual(t, w.spareLimit(time.Second), progressStep+peakWindow, "the block outruns a signer that it needs")
}

func TestASignerThatStopsHoldsUpOneBlockOfACautiousProducerAndIsAwaitedOnceItIsBack(t *testing.T) {
	now := time.Now()
	w := loseTurn(now)
	w.falseReports(2, now.Add(time.Minute))
	require.Equal(t, 2*minWindow, w.spareLimit(time.Second))
	w.seal(1, 2*minWindow, 10_000, ledger.DefaultSlack, now.Add(time.Minute))
	w.falseReports(2, now.Add(2*time.Minute))
	require.Greater(t, w.spareLimit(time.Second), floodBlock)
	w.falseReports(3, now.Add(3*time.Minute))
	require.Equal(t, progressStep+2*minWindow, w.spareLimit(time.Second))
}

func TestAnOutageLeavesTheWindowOpenUntilThatCostsATurn(t *testing.T) {
	set, now := ledgertest.NewSigners(0, 1).Set, time.Now()
	var w window
	w.shown(60_000, 2*time.Second, now)
	before := w.within(longestLead)
	for range time.Minute / chunkPeriod {
		now = now.Add(chunkPeriod)
		w.update(relay.Stream{Height: 1}, set, now)
	}
	w.update(relay.Stream{Turn: ledger.Turn{Attempt: 1}, Height: 1}, set, now)
	require.Greater(t, w.within(longestLead), before*3/4)

	w.seal(1, before, 10_000, ledger.DefaultSlack, now)
	w.endTurn(0, now.Add(stuckAfter))
	w.narrow = narrowing{}
	require.Less(t, w.within(longestLead), before/2)
}

func TestUnderAShortSlackSignersAreLeftLessToCheckThanTheSlackAllows(t *testing.T) {
	w := window{slack: ledger.MinSlack}
	m := signersModel{100_000, 50 * time.Millisecond}
	size, overhang := m.flood(&w, 4, func(time.Duration) int { return w.within(longestLead) })
	require.Greater(t, size, 2*m.perSecond*8/10)
	require.Less(t, overhang, ledger.MinSlack/2)
}
