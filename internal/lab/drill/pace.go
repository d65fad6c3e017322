package drill

import (
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/fault"
)

func init() {
	register(&Drill{
		Name: "pace-change", About: "Signers shorten and lengthen the block interval and the slack, while producers resist, fall silent and die",
		Script: paceChange,
	})
}

func paceChange(r *Run) {
	const quick, slow = 100 * time.Millisecond, 2500 * time.Millisecond
	founded := r.Net.Genesis.BlockInterval()
	r.Prove(founded > quick && founded < slow, "the network must begin between the two paces; leave out --block-interval")
	steady := r.Steady()

	r.Scene("blocks quicken, though the acting producer leaves the change out", HandOff, func() {
		lie := r.Inject("omit_switch")
		height := r.submit(r.approved("--block-interval", quick.String(), "--slack", "1s"))
		r.Heal(lie)
		r.requirePace(height, quick, time.Second, founded)
	})
	r.Heal(steady)
	r.Scene("a producer falls silent among quick blocks", HandOff, func() {
		silence := r.Inject("silence_producer")
		r.Await("another producer", func() bool { return r.acting() != silence.Victims[0] })
		r.AwaitBlocks(5)
		r.Heal(silence)
	})
	r.Scene("blocks slow down, as the acting producer dies", Targets{Gap: HandOff.Gap + slow, P99: HandOff.P99 + slow}, func() {
		files := r.approved("--block-interval", slow.String(), "--slack", "3s")
		death := r.Inject("kill role=producer pick=current")
		height := r.submit(files)
		r.Heal(death)
		r.requirePace(height, slow, 3*time.Second, quick)
	})
	var wipe fault.Report
	r.Scene("the first pace returns, and a wiped gateway follows every change", GatewayLost, func() {
		height := r.submit(r.approved("--block-interval", founded.String(), "--slack", r.Net.Genesis.Settings.Slack().String()))
		wipe = r.Inject("wipe role=gateway count=1")
		r.Heal(wipe)
		r.requirePace(height, founded, r.Net.Genesis.Settings.Slack(), slow)
		r.Require(r.settings().Hash() == r.Net.Genesis.Settings.Hash(), "the same pace as at the founding has other settings")
	})
	r.awaitFarHistories(wipe.Victims...)
}

// farVotes is how long a block's votes take across regions. Blocks cannot follow each other much faster.
const farVotes = 300 * time.Millisecond

// requirePace checks what the gateways say, and the dates of the blocks after a switch. A busy machine can only delay
// those, so it asks that they are not too quick on the whole, and that one is quicker than a longer interval allowed before.
func (r *Run) requirePace(switchHeight uint64, interval, slack, before time.Duration) {
	proved := r.settings()
	r.Require(proved.BlockInterval(r.Net.Genesis) == interval && proved.Slack() == slack, "the pace is not the one that was approved")
	var said api.Settings
	r.Get("/v1/settings", &said)
	ms := uint64(interval.Milliseconds())
	r.Require(said.BlockIntervalMs == ms && said.SlackMs == uint64(slack.Milliseconds()) && r.Status().BlockIntervalMs == ms, "a gateway tells of another pace")

	var gaps []time.Duration
	quickGap := (before + interval) / 2
	if r.Network.Regions {
		quickGap = max(quickGap, farVotes)
	}
	quickened := func() bool { return before < interval || slices.Min(gaps) < quickGap }
	var sum time.Duration
	for last := r.Block(switchHeight); len(gaps) < 4 || len(gaps) < 200 && !quickened(); {
		r.Await("the next block", func() bool { return r.Status().Height > last.Height })
		next := r.Block(last.Height + 1)
		if next.Turn == last.Turn { // a hand-off's first block need not wait
			gaps = append(gaps, time.Duration(next.TimeMs-last.TimeMs)*time.Millisecond)
			sum += gaps[len(gaps)-1]
		}
		last = next
	}
	mean := sum / time.Duration(len(gaps))
	r.Time("mean_interval", mean, 0)
	r.Require(quickened() && mean > interval*3/4, "blocks that are due every %s came after %v", interval, gaps)
}
