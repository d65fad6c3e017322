package drill

import (
	"encoding/hex"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(
		&Drill{Name: "silent-producer", About: "The producer goes silent, dies, or freezes and wakes; also when no base block comes", Script: silentProducer},
		&Drill{
			Name: "equivocation", About: "The producer sends two versions of a block, with and without a partition, at peak load",
			Script: equivocation, Tune: atPeak, Weights: quarters, MinSigners: 4,
		},
		&Drill{Name: "bad-block", About: "The producer proposes each kind of invalid block", Script: badBlock},
		&Drill{Name: "censor", About: "The producer leaves out one sender, and no base block comes to replace it", Script: censor},
	)
}

func silentProducer(r *Run) {
	r.Scene("silent, and no base block comes", HandOff, func() {
		halt := r.Steady()
		r.Heal(r.replaced(r.Inject("silence_producer")))
		r.Heal(halt)
	})
	r.Scene("silent through base blocks", HandOff, func() {
		halt := r.Steady()
		silence := r.replaced(r.Inject("silence_producer"))
		r.Heal(halt)
		r.AwaitBaseBlocks(2) // which it may well win
		r.Heal(silence)
	})
	r.Scene("killed", HandOff, func() {
		r.Heal(r.replaced(r.Inject("kill role=producer pick=current")))
	})
	r.Scene("frozen, and woken in the next turn", HandOff, func() {
		halt := r.Steady()
		r.Heal(r.replaced(r.Inject("pause role=producer pick=current")))
		r.AwaitBlocks(3)
		r.Heal(halt)
	})
}

// replaced returns once the producer that a fault fell on has been passed over.
// Which one that is, is settled only when the fault has done something.
func (r *Run) replaced(f fault.Report) fault.Report {
	r.Await("the "+f.Spec.Kind+" to take effect", func() bool { f = r.Net.Latest(f); return len(f.Counts) > 0 })
	r.AwaitHandOff(f.Victims[0])
	return f
}

// maxSceneTries bounds how often a scene is set up again when a busy machine causes hand-offs that spoil
// it.
const maxSceneTries = 5

// partitionIntervals makes a partition last 30 s.
const partitionIntervals = 15

func equivocation(r *Run) {
	r.Scene("two halves of a partition", Outage, func() { r.equivocateInPartition("0.5,0.5", partitionIntervals) })
	r.Scene("an uneven partition", Outage, func() { r.equivocateInPartition("0.55,0.45", partitionIntervals/3) })
	r.Scene("two halves, and no partition", HandOff, func() { r.equivocate("0.5,0.5") })
	r.Scene("a quorum and the rest", HandOff, func() { r.equivocate("0.75,0.25") })
}

func (r *Run) equivocateInPartition(split string, intervals int) {
	p := r.lieAcrossPartition(split, 0)
	r.Sleep(intervals)
	r.Stopped(p.lie)
	r.Resume(p.partition, afterPartition)
	r.awaitEvidence(r.Heal(p.lie).Victims[0])
}

// A plot is an equivocating producer, a partition, and perhaps lying signers that reach both sides.
type plot struct{ accomplices, partition, lie fault.Report }

// lieAcrossPartition returns once the one producer that reaches both sides has equivocated. Accomplices
// are quiet, or a forged vote just before the lie would make honest signers deaf to them.
func (r *Run) lieAcrossPartition(split string, accomplicesShare float64) (p plot) {
	halt, liars := r.Steady(), ""
	if accomplicesShare > 0 {
		p.accomplices, liars = r.Inject("lying_signers weight_share=%v quiet=true", accomplicesShare), "liars=all"
	}
	p.partition = r.Inject("partition split=%s producer_side=all %s", split, liars)
	bridge := slices.DeleteFunc(r.named("producer"), func(name string) bool {
		return slices.ContainsFunc(p.partition.Sides, func(side fault.Side) bool { return slices.Contains(side.Nodes, name) })
	})[0]
	p.lie = r.Inject("equivocate nodes=%s", bridge)
	r.Heal(halt)
	p.lie = r.awaitDeed(p.lie, "blocks_with_twins")
	return p
}

func (r *Run) equivocate(split string) {
	halt := r.Steady()
	lie := r.awaitDeed(r.Inject("equivocate split=%s", split), "blocks_with_twins")
	r.awaitEvidence(lie.Victims[0])
	r.Heal(r.replaced(lie))
	r.Heal(halt)
}

func badBlock(r *Run) {
	for _, flaw := range []string{"overdraft", "bad_signature", "bad_root"} {
		r.Scene(flaw, HandOff, func() {
			halt := r.Steady()
			lie := r.Inject("bad_block flaw=%s", flaw)
			r.awaitDeed(lie, "bad_blocks")
			r.Heal(r.replaced(lie))
			r.Heal(halt)
		})
	}
	r.AwaitBaseBlocks(1)
	r.Scene("omit_orphaned", HandOff, r.omitOrphaned)
}

func (r *Run) omitOrphaned() {
	halt := r.Steady()
	for tries := 1; !r.winnerHasBlock(); tries++ { // or the reorg would orphan no block, and its winner would have none to leave out
		r.Prove(tries < maxSceneTries, "%d winners in a row were passed over", maxSceneTries)
		r.mine()
		r.Heal(r.Steady())
	}
	lie := r.Inject("bad_block flaw=omit_orphaned")
	r.awaitDeed(lie, "bad_blocks")
	r.replaced(lie)
	// So far the bad block competed with one block. Now the winner of a reorg tries the same on a
	// whole tenure.
	r.AwaitBlocks(2)
	r.reorgUntilTheWinnerLies(lie)
	r.AwaitBlocks(2)
	r.Heal(lie)
	r.Heal(halt)
}

// reorgUntilTheWinnerLies returns once a reorg's winner has proposed a bad block.
// A winner that is slow to see the new fork, or to take its turn, is passed over, and with
// the base chain halted only another reorg gives anyone a new chance. Nothing else excuses it.
// One that declines has had no turn, and is replaced at once.
func (r *Run) reorgUntilTheWinnerLies(lie fault.Report) {
	for range maxSceneTries {
		before, declines := r.Status(), r.watchWinner()
		r.Inject("reorg depth=1")
		var first api.Block
		r.Await("a block after the new fork's election", func() bool {
			status := r.Status()
			if status.Base.Hash != before.Base.Hash && status.Turn == before.Turn && declines(status) {
				before = status
				r.Inject("reorg depth=1")
				return false
			}
			first = r.Block(status.Height)
			return status.Base.Hash != before.Base.Hash && (first.Turn.Base == status.Base.Hash || first.Turn.Rung > before.Turn.Rung)
		})
		for first.Height > before.Height+1 && r.Block(first.Height-1).Turn != before.Turn {
			first = r.Block(first.Height - 1)
		}
		r.Prove(first.Turn.Attempt > 0, "the reorg's winner made block %d, and it was signed", first.Height)
		if r.deeds(lie, "bad_blocks_after_reorg") > 0 {
			return
		}
		r.Say("the reorg's winner was passed over before it lied, for attempt %d", first.Turn.Attempt)
	}
	r.Prove(false, "none of %d reorgs' winners left out the orphaned blocks", maxSceneTries)
}

func censor(r *Run) {
	r.Scene("one sender is left out", HandOff, func() {
		halt := r.Steady()
		for nonce := uint64(0); !r.censorOne(nonce); nonce++ {
			r.Prove(nonce+1 < maxSceneTries, "%d times, the censor lost its turn before the transfer reached it", maxSceneTries)
		}
		r.Heal(halt)
	})
}

// censorOne gets a transfer past a censor. It reports false if a hand-off came before there was anything to censor.
func (r *Run) censorOne(nonce uint64) bool {
	const sender, within = 0, 20 * time.Second
	lie := r.Inject("censor account=%d", sender)
	payment := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(sender + 1)), Amount: 1, Fee: r.Net.Genesis.Settings.MinFee, Nonce: nonce}
	request := api.SubmitRequest{Transfer: hex.EncodeToString(payment.Sign(r.Net.Genesis.ChainID(), ledger.DevKey(sender)))}
	var result api.Result
	sent := time.Now()
	r.Must(call(r.ctx, r.Net.Manifest().Gateways[0]+"/v1/transfers", request, &result))
	r.Await("the censored transfer to be confirmed", func() bool {
		return call(r.ctx, r.Net.Manifest().Gateways[0]+"/v1/transfers/"+result.ID, nil, &result) == nil && result.Height > 0
	})
	r.Time("censored_wait", time.Since(sent), within)
	includer := r.Block(result.Height).Producer
	r.Prove(includer != r.key(lie.Victims[0]) || r.Net.Latest(lie).Victims[0] != lie.Victims[0], "the censor included the transfer itself")
	lie = r.lift(lie)
	if len(lie.Counts) == 0 || includer == r.key(lie.Victims[0]) {
		r.Say("a hand-off came before the transfer reached the censor")
		return false
	}
	return true
}

// awaitDeed returns once a liar has told its lie, and names that liar: until
// then, a hand-off passes the lie on to the next producer.
func (r *Run) awaitDeed(f fault.Report, deed string) fault.Report {
	r.Await("the liar's first "+deed, func() bool { f = r.Net.Latest(f); return f.Counts[deed] > 0 })
	return f
}

// deeds counts how often producers have told a fault's lie.
func (r *Run) deeds(f fault.Report, deed string) (count uint64) {
	for _, status := range r.Net.Statuses(r.ctx, r.named("producer")...) {
		count += status.Deeds[f.ID][deed]
	}
	return count
}

// awaitEvidence returns once every gateway shows a proof that convicts the node.
func (r *Run) awaitEvidence(liar string) {
	for _, gateway := range r.Net.Manifest().Gateways {
		r.Await("evidence against "+liar+" at "+gateway, func() bool { return r.convicted(liar, gateway) })
	}
}

func (r *Run) convicted(liar, gateway string) bool {
	var list api.EvidenceList
	return call(r.ctx, gateway+"/v1/evidence", nil, &list) == nil &&
		slices.ContainsFunc(list.Evidence, func(e api.Evidence) bool { return slices.Contains(e.Convicted, r.key(liar)) })
}

// winnerHasBlock reports whether the newest block is of the base tip's tenure.
func (r *Run) winnerHasBlock() bool {
	status := r.Status()
	return r.Block(status.Height).Turn.Base == status.Base.Hash
}
