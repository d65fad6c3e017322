package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

// Six strangers' gateways take every place at the only listed one. The seventh must fetch each block.
func TestAGatewayThatFindsNoFeederStillFollowsInTime(t *testing.T) {
	const places, blocks = 6, 5
	d := &Drill{Name: "unfed", Script: func(r *Run) {
		r.Steady()
		for range places {
			r.addStranger()
		}
		r.AwaitBlocks(2)
		unfed := r.addStranger()
		r.Await("every node to be at the tip", r.atTip(r.Status().Height+1))
		fetched := func() float64 { return r.counter(unfed.URL, "quillway_catchup_fetched_bytes_total") }
		before, first := fetched(), r.Status().Height+1
		for height := first; height < first+blocks; height++ {
			r.Await("the next block", func() bool { return r.Net.Statuses(r.ctx, unfed.Name)[unfed.Name].Height >= height })
			had := time.Now()
			r.Await("every node to have it", r.atTip(height))
			r.Time("after_the_seal", had.Sub(time.UnixMilli(int64(r.Block(height).TimeMs))), r.Net.Genesis.BlockInterval())
		}
		leastBytes := (blocks - 1) * r.Net.Genesis.BlockInterval().Seconds() * float64(r.Load.Traffic.Rate*ledger.MinTransferBytes) / 2
		r.Prove(fetched()-before > leastBytes, "%s was fed", unfed.Name)
	}}
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		config.Network.Regions, config.Network.Gateways = true, 1
		config.Load.Traffic.SingleShare, config.Load.CheapSignatures = 0.02, true
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}

// addStranger starts an unlisted gateway that knows only the first listed one.
func (r *Run) addStranger() devnet.Node {
	node, err := r.Net.Prepare(service.Gateway)
	r.Must(err)
	config, err := service.LoadConfig(node.ConfigFile())
	r.Must(err)
	config.Peers = config.Peers[:1]
	r.Must(config.Write(node.ConfigFile()))
	r.Must(r.Net.Launch(node.Name))
	return node
}
