package drill

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

// A node on a slow disk writes bodies, heads and its mark side by side, so a fault can leave any of them without the others.
func TestNoFaultInAGroupCommitBreaksAPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("plays several minutes")
	}
	d := &Drill{Name: "faults-on-slow-disks", Weights: quarters, MinSigners: 4, Script: faultsOnSlowDisks}
	for seed, last := seeds(t, d); seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				config := simulated(t, d, seed)
				config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 4, 2
				keepsThePromises(t, d, config)
			})
		})
	}
}

func faultsOnSlowDisks(r *Run) {
	aWhile := func() { r.SleepUntil(time.Now().Add(time.Duration(3000+r.Random.IntN(6000)) * time.Millisecond)) }
	gateways := r.all("gateway")
	most := gateways + "," + r.all("producer") + "," + r.named("signer")[0]
	for _, round := range []struct{ slow, fault string }{
		{gateways, "kill nodes=" + gateways},
		{most, "kill role=all"},
		{gateways, "failed_sync nodes=" + gateways},
		{most, "kill nodes=" + most},
		{gateways, "corrupt role=gateway " + untilHealed},
	} {
		slow := r.Inject("slow_disk nodes=%s delay_ms=%d", round.slow, 150+r.Random.IntN(1500))
		forks := r.Inject("equivocate split=0.7,0.3")
		aWhile()
		r.lift(forks)
		aWhile()
		f := r.Inject("%s", round.fault)
		aWhile()
		r.lift(f)
		aWhile()
		r.Heal(slow)
		r.AwaitBlocks(missedBlocks)
	}
}
