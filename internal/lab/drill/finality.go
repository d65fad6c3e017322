package drill

import (
	"crypto/rand"
	"math"
	"os"
	"regexp"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "stopped-finality", About: "The founding producer retires, and an outsider buys every ranking and open place; blocks must still become final",
		Script: stoppedFinality, RealTime: true, Tune: func(c *Config) { c.Network.Producers, c.Network.Outsiders = 1, 1 },
	})
}

func stoppedFinality(r *Run) {
	r.Prove(!r.Net.Manifest().Bitcoin, "the outsider has no bitcoin to post anchors with; leave out --base")
	producers := r.named("producer")
	r.Prove(len(producers) == 2, "it takes one founder and one successor; leave out --producers and --outsiders")
	founder, successor := producers[0], producers[1]
	o := outsider{r, r.Net.BaseClient("outsider")}
	r.stopBidding(successor)
	halt := r.Steady() // from here on, the outsider is in every base block

	r.Scene("the founder is replaced, and dies before the switch is anchored", Outage, func() {
		switched := r.submit(r.approved("--remove-standing", founder, "--add-standing", r.node(successor).DescriptorFile()))
		r.Inject("kill nodes=%s", founder)
		r.mine()
		r.Inject("reorg depth=1") // which drops the founder's last anchor
		o.buyBaseBlock()
		r.Prove(r.Status().AnchoredHeight < switched, "the switch block is anchored already")
		o.buyUntilAnchored(switched, ledger.FinalDepth+2)
	})
	r.Scene("the outsider goes on buying", HandOff, func() {
		height := r.Status().Height
		o.buyUntilAnchored(height, 4)
		for range ledger.FinalDepth - 1 {
			o.buyBaseBlock()
		}
		r.Require(r.Status().FinalHeight >= height, "block %d is not final", height)
		for _, b := range r.baseBlocks() {
			r.Require(len(b.Anchors) <= base.OpenPlaces+1, "%d anchors count in base block %d", len(b.Anchors), b.Height)
		}
	})
	r.Scene("nobody posts anchors", Outage, func() {
		gateway, lags := r.Net.Manifest().Gateways[0], alarm.Kind(finality.FinalityLags)
		// A post that is on its way at the pause may still make the last block final. Nothing lags then, so the fault is set up again.
		for tries, raised := 0, false; !raised; tries++ {
			r.Prove(tries < 4, "a late anchor made the last block final each time")
			if tries > 0 {
				halt = r.Steady()
			}
			r.AwaitBlocks(2)
			paused := r.Inject("pause nodes=%s", successor)
			r.mine()
			r.Inject("reorg depth=1")
			r.Heal(halt)
			r.Await("the alarm", func() bool {
				status := r.Status()
				raised = r.alarmed(gateway, lags)
				return raised || status.FinalHeight == status.Height
			})
			r.Heal(paused)
		}
		r.Await("the alarm to end", func() bool { return r.clearOf(gateway, lags) })
	})
}

// stopBidding restarts a producer with no burn, as a standing producer may run.
func (r *Run) stopBidding(name string) {
	stopped, path := r.Inject("stop nodes=%s", name), r.node(name).ConfigFile()
	config, err := os.ReadFile(path)
	r.Must(err)
	r.Must(os.WriteFile(path, regexp.MustCompile(`(?m)^burn = .*$`).ReplaceAll(config, []byte("burn = 0")), 0o600))
	r.Heal(stopped)
}

// buyUntilAnchored requires that a block is anchored within so many bought base blocks.
func (o outsider) buyUntilAnchored(height uint64, limit int) {
	bought := 0
	for ; o.Status().AnchoredHeight < height && bought < limit; bought++ {
		o.buyBaseBlock()
	}
	o.Require(o.Status().AnchoredHeight >= height, "block %d has no anchor after %d base blocks", height, bought)
	o.Figure("base_blocks_to_anchor", float64(bought), "", 0)
}

// buyBaseBlock mines a block in which the outsider has outbid everyone, for the whole ranking and for every open
// place. Each of his keys also signs a junk anchor.
func (o outsider) buyBaseBlock() {
	const bidders, burn = 8, 1 << 30
	o.AwaitBlocks(2) // by when a producer has posted what it will
	chainID, certificate := o.Net.Genesis.ChainID(), o.anchorOf(1).Certificate
	junk := func() ledger.Anchor {
		a := ledger.Anchor{Height: math.MaxUint32, Certificate: certificate}
		rand.Read(a.Hash[:])
		return a
	}
	height, _, err := o.base.Tip(o.ctx, ledger.Hash{})
	o.Must(err)
	for range base.OpenPlaces {
		o.Must(o.base.Post(o.ctx, new(junk()).Op(), 1))
	}
	for i := range bidders {
		key := ledger.DevKey(math.MaxUint32 - uint64(i))
		o.Must(o.base.Post(o.ctx, new(ledger.NewCommitment(chainID, key, "127.0.0.1:1", burn, height+1)).Op(), burn))
		o.Must(o.base.Post(o.ctx, new(ledger.NewPosting(chainID, key, junk(), height)).Op(), 0))
	}
	o.mine()
	o.Await("a gateway to read the outsider's base block", func() bool { return o.Status().Base.Height > height })
}
