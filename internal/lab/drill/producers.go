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
func (r *Run) replaced(f fault.Report) fault.Report {
	r.AwaitHandOff(f.Victims[0])
	return f
}

// partitionIntervals makes a partition last 30 s.
const partitionIntervals = 15

func equivocation(r *Run) {
	r.Scene("two halves of a partition", Outage, func() { r.equivocateInPartition("0.5,0.5", partitionIntervals) })
	r.Scene("an uneven partition", Outage, func() { r.equivocateInPartition("0.55,0.45", partitionIntervals/3) })
	r.Scene("two halves, and no partition", HandOff, func() { r.equivocate("0.5,0.5") })
	r.Scene("a quorum and the rest", HandOff, func() { r.equivocate("0.75,0.25") })
}

func (r *Run) equivocateInPartition(split string, intervals int) {
	partition, lie := r.lieAcrossPartition(split)
	r.Sleep(intervals)
	r.Stopped(lie)
	r.Resume(partition, afterPartition)
	r.awaitEvidence(r.Heal(lie).Victims[0])
}

// lieAcrossPartition returns once the one producer that reaches both sides has equivocated.
// A hand-off just as the faults begin gives the lie to another, and leaves an honest producer
// to carry votes across, with which blocks are rightly signed. The scene is then set again.
func (r *Run) lieAcrossPartition(split string) (partition, lie fault.Report) {
	const maxSettings = 5
	for range maxSettings {
		halt := r.Steady()
		partition = r.Inject("partition split=%s producer_side=all", split)
		lie = r.Inject("equivocate")
		r.Heal(halt)
		r.awaitDeed(lie, "blocks_with_twins")
		bridges := slices.DeleteFunc(r.named("producer"), func(name string) bool {
			return slices.ContainsFunc(partition.Sides, func(side fault.Side) bool { return slices.Contains(side.Nodes, name) })
		})
		if r.Net.Statuses(r.ctx, bridges[0])[bridges[0]].Deeds[lie.ID]["blocks_with_twins"] > 0 {
			return partition, lie
		}
		r.Say("the liar is not %s, which reaches both sides", bridges[0])
		r.Heal(partition)
		r.Heal(lie)
	}
	r.Prove(false, "in %d partitions, the liar never was the producer that reached both sides", maxSettings)
	return partition, lie
}

func (r *Run) equivocate(split string) {
	halt := r.Steady()
	lie := r.Inject("equivocate split=%s", split)
	r.awaitDeed(lie, "blocks_with_twins")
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
	r.Scene("omit_orphaned", HandOff, func() {
		halt := r.Steady()
		lie := r.Inject("bad_block flaw=omit_orphaned")
		r.awaitDeed(lie, "bad_blocks")
		r.replaced(lie)
		// That was a block beside the newest. Now the winner of a reorg tries it on a whole tenure.
		r.AwaitBlocks(2)
		r.reorgUntilTheWinnerLies(lie)
		r.AwaitBlocks(2)
		r.Heal(lie)
		r.Heal(halt)
	})
}

// reorgUntilTheWinnerLies returns once a reorg's winner has proposed a bad block.
// A winner that is slow to see the new fork, or to take its turn, loses its chance
// to lie, and with the base chain halted only another reorg gives anyone a new one.
func (r *Run) reorgUntilTheWinnerLies(lie fault.Report) {
	const maxReorgs = 5
	told := r.deeds(lie, "bad_blocks")
	lied := func() bool { return r.deeds(lie, "bad_blocks") > told }
	for range maxReorgs {
		orphaned := r.Status().Base.Hash
		r.Inject("reorg depth=1")
		r.Await("a block on the new fork", func() bool {
			status := r.Status()
			return status.Base.Hash != orphaned && r.Block(status.Height).Turn.Base == status.Base.Hash
		})
		if lied() {
			return
		}
		r.Say("the new fork has a block of attempt %d, and its winner has not lied", r.Block(r.Status().Height).Turn.Attempt)
	}
	r.Prove(lied(), "none of %d reorgs' winners left out the orphaned blocks", maxReorgs)
}

func censor(r *Run) {
	const sender, within = 0, 20 * time.Second
	r.Scene("one sender is left out", HandOff, func() {
		halt := r.Steady()
		lie := r.Inject("censor account=%d", sender)
		payment := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(sender + 1)), Amount: 1, Fee: r.Net.Genesis.MinFee}
		request := api.SubmitRequest{Transfer: hex.EncodeToString(payment.Sign(r.Net.Genesis.ChainID(), ledger.DevKey(sender)))}
		var result api.Result
		sent := time.Now()
		r.Must(call(r.ctx, r.Net.Manifest().Gateways[0]+"/v1/transfers", request, &result))
		r.Await("the censored transfer to be confirmed", func() bool {
			return call(r.ctx, r.Net.Manifest().Gateways[0]+"/v1/transfers/"+result.ID, nil, &result) == nil && result.Height > 0
		})
		r.Time("censored_wait", time.Since(sent), within)
		lie = r.Heal(lie)
		r.Prove(r.Block(result.Height).Producer != r.key(lie.Victims[0]), "the censor included the transfer itself")
		r.Heal(halt)
	})
}

// awaitDeed returns once a liar has told its lie.
func (r *Run) awaitDeed(f fault.Report, deed string) {
	r.Await("the liar's first "+deed, func() bool { return r.deeds(f, deed) > 0 })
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
	convicts := func(e api.Evidence) bool { return slices.Contains(e.Convicted, r.key(liar)) }
	for _, gateway := range r.Net.Manifest().Gateways {
		r.Await("evidence against "+liar+" at "+gateway, func() bool {
			var list api.EvidenceList
			return call(r.ctx, gateway+"/v1/evidence", nil, &list) == nil && slices.ContainsFunc(list.Evidence, convicts)
		})
	}
}
