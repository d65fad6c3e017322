package drill

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/internal/lab/fault"
)

func init() {
	register(&Drill{
		Name: "meddlers", About: "30% of the weight, and then a producer and a gateway too, delay, drop, trickle, repeat, pad and garble what --seed says",
		Script: meddlers, Weights: quarters, MinSigners: 4,
		Tune: func(config *Config) {
			withSpareGateway(config)
			config.IdleGateways = 1 // no promise covers the wallets of a gateway that lies
		},
		InSimulation: sizeBySeed,
	})
}

// sizeBySeed draws the network too. Seeds from 10,000 up have blocks of many chunks, and more signers than
// there are tellers, and each takes minutes.
func sizeBySeed(config *Config) {
	const firstLarge = 10_000
	network, traffic := &config.Network, &config.Load.Traffic
	random := rand.New(rand.NewPCG(traffic.Seed, 1))
	signers, rates := []int{4, 8, 8}, []int{30, 30, 200}
	if traffic.Seed >= firstLarge {
		signers, rates = []int{12, 24}, []int{200, 1000}
	}
	network.Signers, traffic.Rate = signers[random.IntN(len(signers))], rates[random.IntN(len(rates))]
	network.Regions, config.Window = random.IntN(2) == 0, 20*time.Second
}

// signersLie has the targets for when signers lie and producers do not: a second more than in calm.
var signersLie = Targets{P99: 3500 * time.Millisecond}

func meddlers(r *Run) {
	gateways := r.named("gateway")
	r.Prove(len(gateways) > 2, "one gateway meddles and one loses its disk; give --gateways 3")
	var signers []string
	meddle := func(others ...string) fault.Report {
		return r.Inject("meddle nodes=%s", strings.Join(slices.Concat(signers, others), ","))
	}
	r.Scene("30% of the weight", signersLie, func() {
		lie := r.Inject("meddle weight_share=0.3")
		signers = lie.Victims
		r.outlastMeddlers(lie)
	})
	r.Scene("30%, while an honest node or the base chain fails", GatewayLost, func() {
		lie := meddle()
		r.Sleep(1)
		f := r.Inject("%s", oneOf(r.Random, "reorg depth=1", "kill role=producer pick=current for_ms=6000", "kill nodes=gateway-0 for_ms=6000"))
		_, err := r.Net.Await(r.ctx, f.ID)
		r.Must(err)
		r.outlastMeddlers(lie)
	})
	r.Scene("30%, the producer and a listed gateway", heldUp, func() {
		r.outlastMeddlers(meddle(r.Net.Acting(r.ctx), gateways[len(gateways)-1]))
	})
	if r.Load.Traffic.Seed%2 == 0 {
		r.Inject("backup nodes=%s", strings.Join(signers, ","))
		r.Scene("30%, among overlapping faults", Outage, func() {
			lie := meddle()
			r.overlapFaults(signers, r.drawFault)
			r.lift(lie)
		})
		awaitFinality(r) // so that the empty node has a snapshot to fetch
	}
	r.Scene("30% and a listed gateway, while an empty node catches up", GatewayLost, func() {
		lie, empty := meddle(gateways[len(gateways)-1]), oneOf(r.Random, "producer-0", "gateway-0")
		r.skipOldHeads(empty)
		r.Inject("wipe nodes=%s", empty)
		began := time.Now()
		r.Await("every honest node to be at the tip", r.atTip(r.Status().Height, lie.Victims...))
		r.Time("back", time.Since(began), backTarget)
		r.outlastMeddlers(lie)
	})
	// A seed may spare one short scene, but not all.
	r.Prove(slices.ContainsFunc(r.report.Figures, func(f *Figure) bool { return f.Name == "deeds" && f.Value > 0 }), "nobody meddled")
}

// outlastMeddlers lets meddlers go on until the last transfer of the window has had time to miss its target.
func (r *Run) outlastMeddlers(lie fault.Report) {
	r.SleepUntil(time.UnixMilli(lie.BeganMs).Add(r.Window + min(r.Window, heldUp.P99)))
	r.AwaitBlocks(2)
	var deeds uint64
	for _, count := range r.lift(lie).Counts {
		deeds += count
	}
	r.Figure("deeds", float64(deeds), "", 0)
}
