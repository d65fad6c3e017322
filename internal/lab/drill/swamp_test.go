package drill

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/wan"
)

// swampedSigners has the links that operators are told to provide. The liar dies, so all who follow it are honest.
func swampedSigners() *Drill {
	return &Drill{
		Name: "swamped-signers", Weights: sevenHeavyManyLight, MinSigners: 14,
		InSimulation: func(config *Config) {
			config.Network.Regions, config.Network.LinkMbit, config.Network.ProducerMbit = true, 100, 250
			config.Load.Traffic.Rate, config.Load.Traffic.SingleShare, config.Load.CheapSignatures = 3000, 0.02, true
		},
		Script: func(r *Run) {
			halt, told := r.Steady(), r.Inject("bad_stripes tactic=swamp")
			r.awaitDeed(told, "parcels_spoilt")
			r.Sleep(4)
			r.Heal(told)
			r.Inject("kill nodes=%s", told.Victims[0])
			r.AwaitBlocks(3)
			r.Scene("after the liar", Unnoticed, func() {
				began := time.Now()
				r.AwaitBlocks(4)
				r.Figure("hand_offs", float64(r.blocksSince(began).HandOffs), "", none)
			})
			r.Heal(halt)
		},
	}
}

func TestAProducersJunkDoesNotOutlastItsTurn(t *testing.T) {
	if testing.Short() {
		t.Skip("carries a gigabyte of junk")
	}
	d := swampedSigners()
	devnettest.Simulate(t, func(t *testing.T) {
		wan.Simulated().LimitUnsent() // a node cannot take back what its kernel holds; package peer tests larger sockets
		config := simulated(t, d, 1)
		defer os.RemoveAll(config.Network.Dir) // which a failure would keep
		require.Empty(t, keepsThePromises(t, d, config).Missed)
	})
}

// Large sockets still carry junk into the next turn, which package peer shows as an open bug. That may cost only time.
func TestJunkInLargeSocketsBreaksNoOtherPromise(t *testing.T) {
	d := swampedSigners()
	devnettest.Simulate(t, func(t *testing.T) {
		config := simulated(t, d, 1)
		defer os.RemoveAll(config.Network.Dir) // which a failure would keep
		keepsThePromises(t, d, config)
	})
}
