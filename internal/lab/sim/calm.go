package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
)

// Within CalmBound of the last fault, every honest node must be active and CalmBlocks further on.
const (
	CalmBound  = 60 * time.Second
	CalmBlocks = 3
)

// calm ends the faults and waits for blocks. Lying producers go on lying, and so do lying signers
// unless there is no quorum without them. In half the runs no base block comes to the rescue.
func (w *world) calm() time.Duration {
	if w.violation != nil {
		return 0
	}
	w.log("calm")
	w.calmed, w.network, w.base.withheld = true, network{latency: w.network.latency}, w.dice.IntN(2)
	if w.oracle.height() == 0 && w.base.rival != nil {
		w.reorg(0) // with no turn to fall back on, signers must agree on a base tip
	}
	if !w.canSpare(w.liars) {
		w.reformSigners()
	}
	for _, n := range w.nodes {
		if n.skew.Abs() > 2*time.Second {
			n.crash()
			n.skew = 0
		}
		n.resume()
	}
	w.startAll()
	w.rewire()
	w.keepOperating()

	began, goal := w.now, w.oracle.height()+CalmBlocks
	lags := func(n *node) bool { return n.honest() && (n.state.Phase != tenure.Active || n.state.Height < goal) }
	if !w.runUntil(CalmBound, func() bool { return !slices.ContainsFunc(w.nodes, lags) }) {
		w.fail("liveness", "after %s of calm, not every honest node is active at height %d:%s", CalmBound, goal, w.rollCall())
	}
	return w.now - began
}

// keepOperating plays the operators, who accept a loss of votes only if the chain is waiting for it.
func (w *world) keepOperating() {
	w.after(2*time.Second, func() {
		lost := w.absent() & w.liars
		for _, n := range w.nodes {
			if n.disk.record.Lost {
				lost |= n.alone()
			}
		}
		for _, n := range w.nodes {
			if n.disk.record.Lost && w.forgetful.has(n.id) && !w.canSpare(lost) {
				n.acceptLostVotes()
			}
		}
		w.keepOperating()
	})
}

func (n *node) acceptLostVotes() {
	n.crash()
	n.log("has its loss of votes accepted")
	n.world.counts["loss accepted"]++
	n.world.oracle.forgot(n)
	n.disk.record.Lost, n.disk.record.Accepted = false, true
	n.start()
}

func (w *world) rollCall() string {
	var b strings.Builder
	for _, n := range w.nodes {
		fmt.Fprintf(&b, "\n  %-10s %s", n.name, w.describeState(n.state))
	}
	return b.String()
}
