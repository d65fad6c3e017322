package drill

import (
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/fault"
)

func init() {
	register(
		&Drill{Name: "silent-producer", About: "The producer goes silent, dies, or freezes and wakes; also when no base block comes", Script: silentProducer},
		&Drill{
			Name: "equivocation", About: "The producer sends two versions of a block, with and without a partition, at peak load",
			Script: equivocation, Tune: atPeak, Weights: inGroups(30, 25, 25, 20), MinSigners: 4,
		},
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
	halt := r.Steady()
	partition := r.Inject("partition split=%s producer_side=all", split)
	lie := r.Inject("equivocate")
	r.Heal(halt)
	r.awaitDeed(lie, "blocks_with_twins")
	r.Sleep(intervals)
	r.Stopped(lie)
	r.Resume(partition, afterPartition)
	r.awaitEvidence(r.Heal(lie).Victims[0])
}

func (r *Run) equivocate(split string) {
	halt := r.Steady()
	lie := r.Inject("equivocate split=%s", split)
	r.awaitDeed(lie, "blocks_with_twins")
	r.awaitEvidence(lie.Victims[0])
	r.Heal(r.replaced(lie))
	r.Heal(halt)
}

// awaitDeed returns once a liar has told its lie.
func (r *Run) awaitDeed(f fault.Report, deed string) {
	r.Await("the liar's first "+deed, func() bool {
		for _, status := range r.Net.Statuses(r.ctx, r.named("producer")...) {
			if status.Deeds[f.ID][deed] > 0 {
				return true
			}
		}
		return false
	})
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

// named returns the nodes of a role.
func (r *Run) named(role string) (names []string) {
	for _, node := range r.Net.Manifest().Nodes {
		if node.Role == role {
			names = append(names, node.Name)
		}
	}
	return names
}
