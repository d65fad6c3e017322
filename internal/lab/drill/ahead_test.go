package drill

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
)

// playAhead plays a drill where the votes outlast the interval, so that nearly every block is proposed before its parent is signed.
func playAhead(t *testing.T, d *Drill) {
	for seed, last := seeds(t, d); seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			devnettest.Simulate(t, func(t *testing.T) {
				config := simulated(t, d, seed)
				network := &config.Network
				network.Signers, network.Regions = max(5, d.MinSigners), true
				network.BlockInterval, network.BaseInterval = 200*time.Millisecond, 4*time.Second
				config.Window = 2 * time.Second
				require.Empty(t, keepsThePromises(t, d, config).Missed)
			})
		})
	}
}

// lieAhead returns once the acting producer has told a lie in a block whose parent was unsigned.
func (r *Run) lieAhead(words string) fault.Report {
	for tries := 1; ; tries++ {
		r.AwaitBlocks(4)
		lie := r.Inject("%s", words)
		r.Await("the lie", func() bool { lie = r.Net.Latest(lie); return len(lie.Counts) > 0 })
		if lie.Counts["lies_ahead"] > 0 {
			return lie
		}
		r.Prove(tries < maxSceneTries, "the liar did only %v", lie.Counts)
		r.Heal(r.replaced(lie)) // the lie met a winner's return, and no turn's first block is proposed ahead
	}
}

func TestNoBadBlockIsSignedThoughItIsProposedAhead(t *testing.T) {
	playAhead(t, &Drill{Name: "bad-ahead", Script: func(r *Run) {
		halt := r.Steady()
		for _, flaw := range []string{"overdraft", "bad_signature", "bad_root", "replay", "omit_orphaned"} {
			r.Scene(flaw, HandOff, func() { r.Heal(r.replaced(r.lieAhead("bad_block flaw=" + flaw))) })
		}
		r.Heal(halt)
	}})
}

func TestTwinsThatAreProposedAheadForkNothingAndConvictTheirProducer(t *testing.T) {
	for name, c := range map[string]struct {
		split, liars string
		targets      Targets
	}{
		"two halves":              {split: "0.61,0.39", targets: HandOff},
		"a quorum gets the twin":  {split: "0.3,0.7", targets: HandOff},
		"39% back both the twins": {split: "0.7,0.3", liars: "lying_signers nodes=signer-0,signer-1 quiet=true", targets: Outage},
	} {
		t.Run(name, func(t *testing.T) {
			playAhead(t, &Drill{Name: "twins-ahead", Weights: inGroups(30, 9, 30, 30, 1), MinSigners: 5, Script: func(r *Run) {
				halt := r.Steady()
				r.Scene(name, c.targets, func() {
					var liars fault.Report
					if c.liars != "" {
						liars = r.Inject("%s", c.liars)
					}
					lie := r.lieAhead("equivocate split=" + c.split)
					r.awaitEvidence(lie.Victims[0])
					if c.liars != "" { // so many can stop the chain, though not fork it
						r.Sleep(5)
						r.Heal(liars)
					}
					r.Heal(r.replaced(lie))
				})
				r.Heal(halt)
			}})
		})
	}
}

// On a busy machine the drill bad-block can meet a base tip whose winner made no block, so that a reorg would orphan none.
func TestAReorgsWinnerLiesInVainThoughTheLastWinnerWasPassedOver(t *testing.T) {
	playAhead(t, &Drill{Name: "passed-over", Script: func(r *Run) {
		halt := r.Steady()
		silence := r.replaced(r.Inject("silence_producer"))
		for passedOver := false; !passedOver; passedOver = !r.winnerHasBlock() {
			r.mine()
			r.Sleep(20)
		}
		r.Heal(silence)
		r.omitOrphaned()
		r.Heal(halt)
	}})
}

func TestTakesRaceTheirDeadlinesAmongBlocksInFlight(t *testing.T) {
	playAhead(t, &Drill{Name: "pockets-ahead", Tune: func(c *Config) { c.Network.Money = true }, Script: func(r *Run) {
		m := newRemitter(r)
		m.race(func() {})                                                       // in which even the early bids are close
		m.leadBlocks = uint64(10 * time.Second / r.Net.Genesis.BlockInterval()) // a few quick blocks pass in the round trips of one bid
		m.race(func() {})
		m.proveEachWon()
	}})
}
