package drill

import (
	"strings"
	"time"

	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/liar"
	"github.com/tallyport/quillway/ledger"
)

// These drills' producers sign nothing false, and try to keep the job while wallets wait.

// heldUp has the targets for when a producer begins its attack, and limping those for when it has kept it
// up for a while.
var (
	heldUp  = Targets{P99: 8 * time.Second}
	limping = Targets{P99: 4 * time.Second}
)

// helpers are 30% of the weight and one listed gateway.
const helpers = "weight_share=0.3 gateway=true"

func init() {
	hostile := func(name, about, tactic string, script func(*Run)) *Drill {
		return &Drill{
			Name: name, About: about, Script: script, Weights: quarters, MinSigners: 4, Tune: withSpareGateway,
			Before: func(r *Run) { r.ambush = []fault.Report{r.Steady(), r.Inject("hold_up tactic=%s", tactic)} },
		}
	}
	bought := hostile("bought-ranking", "Outsiders win every election and fill every open place", "", boughtRanking)
	bought.Before, bought.Tune = buyRanking, func(config *Config) {
		withSpareGateway(config)
		config.Network.Outsiders = ledger.MaxRanking
	}
	register(
		hostile("stalling-producer", "The producer collects half the signers' complaints, and then the other half's", liar.Stall, stallingProducer),
		hostile("squatting-producer", "The producer uses all of every deadline, and tries to outlast lost elections", liar.Squat, squattingProducer),
		hostile("throttling-producer", "The producer makes empty blocks, or takes everything late", liar.Throttle, throttlingProducer),
		bought,
		&Drill{
			Name: "held-election", About: "A standing producer holds elections back, and opens them when they do most harm",
			Script: heldElection, Weights: quarters, MinSigners: 4, Tune: withSpareGateway,
		},
	)
}

func withSpareGateway(config *Config) { config.Network.Gateways = 3 }

func stallingProducer(r *Run) {
	r.springAmbush()
	r.holdUpWithHelp(liar.Stall)
}

func squattingProducer(r *Run) {
	r.springAmbush()
	r.holdUpWithHelp(liar.Squat)
	r.Scene("through elections", heldUp, func() {
		lie := r.ousted(r.Inject("hold_up tactic=%s", liar.Squat))
		for range 3 {
			r.AwaitBaseBlocks(1)
			elected := r.Status().Base.Height
			r.Await("a block by another producer in a new tenure", func() bool {
				block := r.Block(r.Status().Height)
				return block.Producer != r.key(lie.Victims[0]) && (block.Turn.Base == r.Status().Base.Hash || r.Status().Base.Height > elected)
			})
		}
		r.Heal(lie)
	})
}

func throttlingProducer(r *Run) {
	r.springAmbush()
	r.holdUpWithHelp(liar.Throttle)
	r.Scene("limping just inside the limit", limping, func() {
		halt, lie := r.Steady(), r.Inject("hold_up tactic=%s", liar.Limp)
		r.awaitDeed(lie, "batches_held_back")
		r.SleepUntil(time.Now().Add(r.Window))
		r.Heal(lie)
		r.Heal(halt)
	})
}

func heldElection(r *Run) {
	r.Scene("two held elections, with 30% of the weight and a listed gateway", heldUp, func() {
		halt, lie := r.Steady(), r.Inject("hold_up tactic=%s %s", liar.HoldElection, helpers)
		for range 2 {
			r.mine()
			r.AwaitBlocks(2)
		}
		r.awaitDeed(lie, "held_elections_opened")
		r.AwaitBlocks(3)
		r.Heal(lie)
		r.Heal(halt)
	})
}

// springAmbush plays out the attack of the producer that was leading when the load began.
func (r *Run) springAmbush() {
	halt, lie := r.ambush[0], r.ambush[1]
	r.Scene("leading when the load begins, and no base block comes", heldUp, func() { r.ousted(lie) })
	r.Heal(lie)
	r.Heal(halt)
}

// holdUpWithHelp keeps one tenure going, in which a lying gateway tries to win the job back for the attacker.
func (r *Run) holdUpWithHelp(tactic string) {
	var halt, lie fault.Report
	r.Scene("with 30% of the weight and a listed gateway", heldUp, func() {
		halt = r.Steady()
		lie = r.ousted(r.Inject("hold_up tactic=%s %s", tactic, helpers))
	})
	r.Scene("the rest of that tenure", limping, func() { r.awaitDeed(lie, "false_complaints") })
	r.Heal(lie)
	r.Heal(halt)
}

// ousted returns once an attacker has been at work, and has lost the job.
func (r *Run) ousted(lie fault.Report) fault.Report {
	lie = r.awaitDeed(lie, "batches_held_back")
	r.AwaitHandOff(lie.Victims[0])
	return lie
}

func (r *Run) outsiders() []string { return r.named("producer")[r.Network.Producers:] }

// buyRanking returns once an outsider is leading, with the attack ready.
func buyRanking(r *Run) {
	r.Await("an outsider to win an election", func() bool {
		halt := r.Steady()
		if r.isOutsider(r.Status().Producer) {
			r.ambush = []fault.Report{halt, r.Inject("hold_up tactic=%s nodes=%s", liar.Squat, strings.Join(r.outsiders(), ","))}
			return true
		}
		r.Heal(halt)
		r.mine()
		return false
	})
}

func (r *Run) isOutsider(key string) bool {
	for _, name := range r.outsiders() {
		if r.key(name) == key {
			return true
		}
	}
	return false
}

func boughtRanking(r *Run) {
	r.Heal(r.ambush[0])
	r.Scene("outsiders squat", heldUp, func() { r.outlastOutsiders(r.ambush[1]) })
	for _, tactic := range []string{liar.Throttle, liar.Stall} {
		r.Scene("outsiders "+tactic+", with 30% of the weight", heldUp, func() {
			r.outlastOutsiders(r.Inject("hold_up tactic=%s nodes=%s weight_share=0.3", tactic, strings.Join(r.outsiders(), ",")))
		})
	}
	r.Scene("outsiders go silent", heldUp, func() {
		pause := r.Inject("pause nodes=%s", strings.Join(r.outsiders(), ","))
		r.AwaitBaseBlocks(1)
		r.awaitStandingBlock()
		r.Heal(pause)
	})
}

// outlastOutsiders lets an attack run through two elections, and the scene's window.
func (r *Run) outlastOutsiders(lie fault.Report) {
	end := time.Now().Add(r.Window)
	r.awaitDeed(lie, "batches_held_back")
	for range 2 {
		r.AwaitBaseBlocks(1)
		r.awaitStandingBlock()
	}
	r.SleepUntil(end)
	r.Heal(lie)
}

func (r *Run) awaitStandingBlock() {
	height := r.Status().Height
	r.Await("a block from a standing producer", func() bool {
		now := r.Status().Height
		return now > height && !r.isOutsider(r.Block(now).Producer)
	})
}
