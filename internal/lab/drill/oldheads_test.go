package drill

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func TestEveryReceiptIsServedAndEmptyNodesStartAfterOldHeadsAreDropped(t *testing.T) {
	if os.Getenv("QUILLWAY_LONG") == "" {
		t.Skip("it makes thousands of blocks; set QUILLWAY_LONG=1")
	}
	devnettest.Simulate(t, func(t *testing.T) {
		d := &Drill{Name: "old-heads", MinSigners: 5, Script: func(r *Run) {
			for _, name := range slices.Concat(r.named("signer"), r.named("producer"), r.named("gateway")) {
				r.skipOldHeads(name) // which also keeps the fewest
			}
			restartAll := func() { r.Resume(r.Inject("kill role=all"), afterRestart) }
			r.Scene("the configs are read", Outage, restartAll)
			hasFirstHead := func(name string) bool { return r.Net.Statuses(r.ctx, name)[name].FirstHead == 1 }
			for slices.ContainsFunc([]string{"signer-4", "producer-0", "gateway-0", "gateway-1"}, hasFirstHead) {
				r.AwaitBlocks(100)
				r.Require(r.Status().Height < 6000, "a node still has every head")
			}
			r.AwaitBlocks(300) // for the snapshots after which the files go
			r.Require(hasFirstHead("signer-0"), "a heavy signer dropped heads")
			r.Scene("every node loses power", Outage, restartAll)
			r.Scene("disks are replaced", GatewayLost, func() {
				wipe := r.Inject("wipe nodes=gateway-1,signer-0 %s", untilHealed)
				r.eraseBucket("gateway-1")
				r.requireAllServed(r.node("gateway-0").URL, r.Status().FinalHeight, everyReceipt)
				r.Restart(wipe)
				r.awaitWhole(r.node("gateway-1").URL)
			})
		}}
		config := simulated(t, d, 1)
		config.Network.BlockInterval, config.Network.BaseInterval, config.Network.Window = ledger.MinBlockInterval, time.Second, "1MB"
		config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 5, 2
		keepsThePromises(t, d, config)
	})
}
