package drill

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/ledger"
)

// These drills mix, at random moments, faults that the others play one at a time. No wait is timed. What counts is that
// blocks resume, that every transfer is confirmed, and the audit.
func TestFaultsTogetherKeepThePromises(t *testing.T) {
	if os.Getenv("QUILLWAY_SEEDS") == "" {
		t.Skip("each seed takes minutes; set QUILLWAY_SEEDS to a range, such as 1-3")
	}
	for _, d := range []*Drill{
		{Name: "power-losses", Script: powerLosses, Tune: func(c *Config) { c.Network.BlockInterval = 100 * time.Millisecond }},
		{Name: "rough-switch", Script: roughSwitch, Tune: func(c *Config) { c.Network.RuleVersion = ledger.FirstRuleVersion }},
		{Name: "hostile-pace", Script: hostilePace},
		{Name: "liars-and-a-wipe", Script: liarsAndAWipe},
		{Name: "thin-links", Script: wipeOnThinLinks},
		{Name: "slow-and-hostile", Script: slowAndHostile},
	} {
		d.Weights, d.MinSigners = sevenHeavyManyLight, 11
		for seed, last := seeds(t, d); seed <= last; seed++ {
			t.Run(fmt.Sprintf("%s/%d", d.Name, seed), func(t *testing.T) {
				t.Parallel()
				config := small(t, d)
				config.Network.Accounts, config.Network.Gateways = 10_000, 3
				config.Load.Traffic.Seed, config.Load.Traffic.Rate = seed, 1000
				keepsThePromises(t, d, config)
			})
		}
	}
}

const lightestLie = "lying_signers weight_share=0.3 pick=lightest"

func (r *Run) upTo(d time.Duration) time.Duration { return time.Duration(r.Random.Int64N(int64(d))) }

func (r *Run) oneOf(choices ...string) string { return choices[r.Random.IntN(len(choices))] }

func (r *Run) pause(d time.Duration) { r.SleepUntil(time.Now().Add(d)) }

// beset begins each fault at a random moment of a span, beside whatever play does. Each must end by itself.
func (r *Run) beset(span time.Duration, faults []string, play func()) {
	var strikes sync.WaitGroup
	defer strikes.Wait()
	for _, text := range faults {
		words := strings.Fields(text)
		spec, err := fault.Parse(words[0], words[1:]...)
		r.Must(err)
		spec.Seed = 1 + r.Random.Uint64N(1<<30)
		delay := r.upTo(span)
		strikes.Go(func() {
			time.Sleep(delay)
			f, err := r.Net.Inject(r.ctx, spec)
			r.Say("%s: %s (%v)", text, f.Summary, err)
			if err == nil {
				_, _ = r.Net.Await(r.ctx, f.ID) // a liar may get no chance in so short a time
			}
		})
	}
	play()
}

// recovered reports how long it took until blocks flowed, and every node but those excused had them.
func (r *Run) recovered(excused ...string) {
	began := time.Now()
	r.AwaitBlocks(3)
	flowed := time.Since(began)
	r.Await("every node to be at the tip", r.atTip(r.Status().Height, excused...))
	r.Say("three blocks took %s, and all were at block %d after %s", flowed.Round(time.Millisecond), r.Status().Height, time.Since(began).Round(time.Millisecond))
}

// powerLosses widens the gaps between a vote's writes with slow disks, and has an equivocator ready to use a forgotten vote.
func powerLosses(r *Run) {
	for round := range 12 {
		faults := []string{
			r.oneOf("kill role=all", "kill role=signer weight_share=0.7", "kill role=signer weight_share=1", "kill role=signer weight_share=0.4") + " for_ms=200",
			r.oneOf("kill role=gateway count=3", "kill role=gateway count=1", "kill role=producer count=2") + " for_ms=200",
		}
		slow := r.Inject("slow_disk role=all delay_ms=%d", 1+r.Random.IntN(40))
		if round%2 == 1 {
			faults = append(faults, "equivocate split=0.7,0.3 for_ms=4000", lightestLie+" quiet=true for_ms=4000")
		}
		r.beset(time.Second, faults, func() {})
		r.lift(slow)
		r.recovered()
	}
}

func roughSwitch(r *Run) {
	r.AwaitBaseBlocks(3)
	files := r.approved("--rule-version", "2", "--block-interval", r.oneOf("100ms", "250ms", "1s"), "--slack", r.oneOf("1s", "2s"))
	r.beset(2*time.Second, []string{
		"silence_producer for_ms=4000", "equivocate split=0.7,0.3 for_ms=6000", lightestLie + " quiet=true for_ms=8000", "reorg depth=2",
		"partition for_ms=4000 liars=all split=" + r.oneOf("0.5,0.5", "0.7,0.3", "0.6,0.4") + " producer_side=" + r.oneOf("0", "1", "all"),
		r.oneOf("kill role=producer pick=current for_ms=3000", "split_base split=0.5,0.5 for_ms=6000", "kill role=signer weight_share=0.4 for_ms=500"),
	}, func() {
		r.pause(r.upTo(time.Second))
		r.submit(append(files, "--force"))
	})
	r.recovered()
	r.Require(r.Status().RuleVersion == 2, "the rule version is %d", r.Status().RuleVersion)
	r.beset(2*time.Second, []string{"reorg depth=3", "silence_producer for_ms=3000", "wipe role=gateway count=1", "wipe role=producer count=1"}, func() {})
	r.recovered()
}

func hostilePace(r *Run) {
	for _, pace := range [][2]string{{"100ms", "1s"}, {"5s", "400ms"}, {"50ms", "10s"}, {"2s", "600ms"}, {"200ms", "2s"}} {
		files := r.approved("--block-interval", pace[0], "--slack", pace[1])
		r.beset(time.Second, []string{
			r.oneOf("equivocate", "omit_switch", "bad_stripes tactic=miscode", "bad_stripes tactic=equivocate", "bad_stripes tactic=starve",
				"hold_up tactic=limp", "hold_up tactic=stall", "hold_up tactic=squat", "bad_block flaw=bad_root") + " for_ms=8000",
			r.oneOf(lightestLie, lightestMute, lightestMute+" tactic=at_seal", lightestMute+" tactic=leech") + " for_ms=8000",
		}, func() {
			r.pause(time.Second)
			r.submit(append(files, "--force"))
		})
		r.recovered()
	}
}

// liarsAndAWipe has too few honest signers for a quorum once one is wiped, so blocks may stop until the lies end.
func liarsAndAWipe(r *Run) {
	r.AwaitBlocks(30)
	spoilers, first := []string{"equivocate", "miscode", "starve", "swamp"}, r.Random.IntN(4)
	for i, tactic := range []string{"leech", "ambush", "at_seal", "choosy", "greedy"} {
		liars := r.Inject("%s tactic=%s", lightestMute, tactic)
		producer := r.inject(fault.Spec{Kind: "bad_stripes", Tactic: spoilers[(first+i)%len(spoilers)]})
		r.pause(time.Second + r.upTo(2*time.Second))
		shown := r.Status().Height
		wipe := r.Inject("wipe role=signer count=1 pick=heaviest")
		began := time.Now()
		r.Await("the wiped signer to have the chain", func() bool { return r.Net.Statuses(r.ctx, wipe.Victims...)[wipe.Victims[0]].Height >= shown })
		r.Say("it had block %d after %s", shown, time.Since(began).Round(time.Millisecond))
		r.pause(3 * time.Second)
		r.lift(liars)
		r.recovered()
		r.lift(producer)
		r.requireSatOut(wipe, shown)
	}
}

// wipeOnThinLinks leaves a quorum without the liars and the wiped signer, which must overtake a chain that goes on, on what
// blocks and the liars' fetches leave of the links.
func wipeOnThinLinks(r *Run) {
	r.pause(20 * time.Second)
	slow := r.Inject("slow role=signer weight_share=1 mbit=%s delay_ms=20", r.oneOf("12", "20"))
	liars := r.inject(fault.Spec{Kind: "mute_signers", Nodes: []string{"signer-8", "signer-9"}, Tactic: r.oneOf("leech", "ambush", "greedy")})
	producer := r.inject(fault.Spec{Kind: "bad_stripes", Tactic: r.oneOf("equivocate", "miscode", "starve")})
	r.pause(2 * time.Second)
	shown := r.Status().Height
	wipe := r.Inject("wipe role=signer count=1 pick=heaviest")
	r.recovered(liars.Victims...)
	r.lift(liars)
	r.lift(producer)
	r.lift(slow)
	r.recovered()
	r.requireSatOut(wipe, shown)
}

// slowAndHostile has a producer use the patience that signers with slow disks have.
func slowAndHostile(r *Run) {
	for _, lie := range []string{"hold_up tactic=stall", "hold_up tactic=squat", "silence_producer", "equivocate"} {
		slow := r.Inject("slow_disk role=signer weight_share=0.4 pick=heaviest delay_ms=%s", r.oneOf("400", "1000"))
		liars := r.Inject(lightestMute)
		r.AwaitBlocks(2)
		producer := r.Inject("%s", lie)
		if r.Random.IntN(2) == 0 {
			r.lift(slow)
		}
		r.recovered(liars.Victims...)
		r.beset(time.Second, []string{"kill role=signer weight_share=0.7 pick=heaviest for_ms=200"}, func() {})
		r.lift(slow)
		r.lift(liars)
		r.lift(producer)
		r.recovered()
	}
}
