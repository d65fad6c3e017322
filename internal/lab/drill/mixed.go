package drill

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tallyport/quillway/internal/lab/fault"
)

func init() {
	register(&Drill{
		Name: "mixed", About: "Overlapping faults drawn from --seed, for --duration",
		Script: mixed, Weights: quarters, MinSigners: 4,
		Tune: func(config *Config) { config.Load.Traffic.Duration = 2 * time.Minute },
	})
}

// minMixedFaults take place however short the drill is.
const minMixedFaults = 16

func mixed(r *Run) {
	// Only these signers ever lie or lose votes. With more of them the chain
	// may wait for an operator, and rightly.
	frail := r.Inject("backup weight_share=0.3").Victims
	r.Scene("overlapping faults", Outage, func() { r.overlapFaults(frail, r.drawFault) })
}

func (r *Run) overlapFaults(frail []string, draw func(frail string) (fault.Spec, time.Duration)) {
	var begun []fault.Report
	for end := time.Now().Add(r.Load.Traffic.Duration); len(begun) < minMixedFaults || time.Now().Before(end); {
		spec, gap := draw(strings.Join(frail, ","))
		// One fault may leave another nothing to act on.
		if f, err := r.Net.Inject(r.ctx, spec); err != nil {
			r.Say("%v: %v", spec, err)
		} else {
			r.Say("%v: %s", spec, f.Summary)
			begun = append(begun, f)
		}
		r.Must(r.Net.Err())
		r.SleepUntil(time.Now().Add(gap))
	}
	tookPlace := 0
	for i, f := range begun {
		var err error
		begun[i], err = r.Net.Await(r.ctx, f.ID)
		if err == nil {
			tookPlace++
		}
	}
	r.Figure("faults", float64(tookPlace), "", 0)
	r.Prove(2*tookPlace > len(begun), "only %d of %d came to anything", tookPlace, len(begun))
	r.resumed(time.Now(), afterRestart)
	r.Time("longest_stall_with_no_fault", longestStall(r.watch.times(), begun), afterRestart)
}

// longestStall is the longest that a block took to come once no fault was in force.
func longestStall(shown []time.Time, faults []fault.Report) (longest time.Duration) {
	for i := 1; i < len(shown); i++ {
		fromMs, untilMs := shown[i-1].UnixMilli(), shown[i].UnixMilli()
		for _, f := range faults {
			if f.BeganMs < untilMs {
				fromMs = max(fromMs, f.EndedMs)
			}
		}
		longest = max(longest, time.Duration(untilMs-fromMs)*time.Millisecond)
	}
	return longest
}

// drawFault returns the next fault and the time to the one after. What it draws
// depends on the seed alone, and never on what became of earlier faults.
func (r *Run) drawFault(frail string) (fault.Spec, time.Duration) {
	random, interval := r.Random, r.Net.Genesis.BlockInterval()
	intervals := func(least, most float64) time.Duration {
		return time.Duration((least + (most-least)*random.Float64()) * float64(interval))
	}
	anyone := oneOf(random, "weight_share=0.25", "weight_share=0.5", "role=producer pick=current", "role=producer", "role=gateway", "role=all count=3")
	expendable := oneOf(random, "nodes="+frail, "role=producer pick=current", "role=producer", "role=gateway")
	split := oneOf(random, "0.5,0.5", "0.7,0.3", "0.25,0.75")
	lasts := fmt.Sprintf(" for_ms=%d", intervals(1, 6).Milliseconds())
	words := strings.Fields(oneOf(random,
		fmt.Sprintf("reorg depth=%d", 1+random.IntN(reorgDepth)),
		oneOf(random, "withhold blocks=2", "late_commit blocks=2", "kill role=base"+lasts),
		fmt.Sprintf("split_base split=%s for_ms=%d", split, min(intervals(1, 6), r.Network.BaseInterval).Milliseconds()),
		"silence_producer"+lasts,
		"equivocate split="+split+lasts,
		"bad_block flaw="+oneOf(random, "overdraft", "bad_signature", "bad_root", "omit_orphaned")+lasts,
		"lying_signers nodes="+frail+lasts,
		"partition split="+split+" producer_side="+oneOf(random, "0", "1", "all")+lasts,
		"kill "+oneOf(random, anyone, anyone, "role=all")+lasts,
		"pause "+anyone+lasts,
		fmt.Sprintf("slow %s delay_ms=%d loss_percent=%d%s", anyone, 1+random.IntN(400), random.IntN(10), lasts),
		oneOf(random, "wipe ", "corrupt ", "restore ")+expendable+lasts,
		"full_disk warns=true "+anyone+lasts,
	))
	spec, err := fault.Parse(words[0], words[1:]...)
	r.Must(err)
	spec.Seed = uint64(random.Uint32()) + 1
	return spec, intervals(0, 4)
}

func oneOf(random *rand.Rand, choices ...string) string { return choices[random.IntN(len(choices))] }
