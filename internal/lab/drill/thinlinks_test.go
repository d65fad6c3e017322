package drill

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/ledger"
)

// A pause leaves a backlog, whose parcels then fill the signers' links.
func TestOnThinLinksQuickBlocksCostNoProducerItsTurn(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a whole network")
	}
	if knownbug.Expect(t, "turns failed") {
		return
	}
	devnettest.Simulate(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		defer end()
		var handOffs uint32
		d := &Drill{Name: "thin-links", Script: func(r *Run) {
			r.Inject("halt_base")
			r.AwaitBlocks(3 * ledger.MaxWindow)
			before := r.Status().Turn.Rung
			thin := r.Inject("slow nodes=%s mbit=2", r.all("signer"))
			r.pause(8 * time.Second)
			r.lift(thin)
			r.AwaitBlocks(1)
			handOffs = r.Status().Turn.Rung - before
			end()
		}}
		config := simulated(t, d, 1)
		network, traffic := &config.Network, &config.Load.Traffic
		network.Regions, network.BlockInterval, network.Slack = true, ledger.QuickInterval, ledger.QuickSlack
		traffic.Rate, traffic.SingleShare, config.Load.CheapSignatures, config.Load.WarmUp = 1500, 0.02, true, time.Second
		defer os.RemoveAll(network.Dir) // which a failure would keep
		_, err := d.Run(ctx, config)
		require.Error(t, ctx.Err(), "the drill ended early: %v", err)
		require.Zero(t, handOffs, "turns failed")
	})
}
