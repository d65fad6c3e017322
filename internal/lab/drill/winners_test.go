package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/liar"
	"github.com/tallyport/quillway/internal/tenure"
)

// Steady also settles for a hand-off, so no drill would notice a network that passed every winner over.
func TestEveryHonestWinnerLeadsSoonThoughAHandOffCameBefore(t *testing.T) {
	d := &Drill{Name: "winners", Script: func(r *Run) {
		halt := r.Steady()
		for election := range 6 {
			if election == 3 {
				r.Heal(r.replaced(r.Inject("silence_producer")))
				r.AwaitBlocks(handOffSettlesIn)
			}
			before, began := r.Status().Base.Height, time.Now()
			r.mine()
			r.Await("a block from the winner", func() bool { return r.Status().Base.Height > before && r.winnerHasBlock() })
			r.Time("winner_leads", time.Since(began), (handOffSettlesIn+1)*r.Net.Genesis.BlockInterval())
			r.AwaitBlocks(handOffSettlesIn)
		}
		r.Heal(halt)
	}}
	devnettest.Simulate(t, func(t *testing.T) {
		require.Empty(t, keepsThePromises(t, d, simulated(t, d, 1)).Missed)
	})
}

// With a window a winner may decline, and scenes then mine another block. Here none may, but for the one rest of a producer that has
// lost its tenure.
func TestEveryWinnerLeadsAmongQuickBlocksUnlessItRestsAfterALostTenure(t *testing.T) {
	playAhead(t, &Drill{Name: "quick-winners", Script: func(r *Run) {
		halt, resting := r.Steady(), ""
		requireNoDecliner := func() {
			for name, producer := range r.Net.Statuses(r.ctx, r.named("producer")...) {
				r.Require(!producer.Declines || name == resting, "%s declines", name)
			}
		}
		elect := func() {
			before, began := r.Status().Base.Height, time.Now()
			r.mine()
			r.Await("a block from the winner", func() bool {
				requireNoDecliner()
				return r.Status().Base.Height > before && r.winnerHasBlock()
			})
			r.Time("winner_leads", time.Since(began), r.Net.Genesis.Tip().Slack())
			r.AwaitBlocks(handOffSettlesIn)
		}
		for range 4 {
			elect()
		}
		lie := r.Heal(r.ousted(r.Inject("hold_up tactic=%s", liar.Throttle)))
		resting = lie.Victims[0]
		r.Prove(r.Net.Statuses(r.ctx)[resting].Declines, "the producer that lost its tenure does not decline")
		for rested := time.Now().Add(2 * tenure.DefaultTiming.Under(r.Net.Genesis.Tip()).Memory); time.Now().Before(rested); r.Sleep(1) {
			requireNoDecliner()
		}
		resting = ""
		for range 4 {
			elect()
		}
		r.Heal(halt)
	}})
}

// On a busy machine any producer may decline, and for longer than a script waits.
func TestScenesGetPastWinnersThatDecline(t *testing.T) {
	playAhead(t, &Drill{Name: "decliners", Script: func(r *Run) {
		halt := r.Steady()
		lie := r.ousted(r.Inject("hold_up tactic=%s", liar.Throttle))
		r.Heal(lie)
		r.Prove(r.Net.Statuses(r.ctx)[lie.Victims[0]].Declines, "the producer that lost its tenure does not decline")
		r.Await("a winner that declines", func() bool {
			before := r.Status().Base.Height
			r.mine()
			r.Heal(r.Steady())
			r.Prove(r.winnerHasBlock(), "a winner is still waiting")
			return r.Status().Base.Height > before+1
		})
		r.omitOrphaned()
		r.Heal(halt)
	}})
}

// Other reorgs wait for a winner to lead. These wait for nobody, and may orphan no tenure, so only the audit judges them.
func TestNothingConfirmedIsLostInReorgsAmidHandOffs(t *testing.T) {
	d := &Drill{Name: "reorgs-amid-hand-offs", Script: func(r *Run) {
		r.AwaitBaseBlocks(reorgDepth)
		for range 2 {
			death := r.Inject("kill role=producer pick=current")
			r.Inject("reorg depth=%d", reorgDepth)
			r.AwaitHandOff(death.Victims[0])
			r.Inject("reorg depth=%d", reorgDepth)
			r.Heal(death)
			r.Await("every node to be at the tip", r.atTip(r.Status().Height+1))
		}
	}}
	devnettest.Simulate(t, func(t *testing.T) { keepsThePromises(t, d, simulated(t, d, 1)) })
}
