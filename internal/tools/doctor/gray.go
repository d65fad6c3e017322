package doctor

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/standing"
)

// slowDisk is where a signer's half a dozen syncs for each block take longer than the usual interval.
const slowDisk = 500 * time.Millisecond

var stuckCauses = map[standing.Reason]string{
	standing.DiskHung: "This node's disk hangs. It goes on by itself when the disk answers, and a restart will not help. Check the volumes of its data and votes, and the kernel's log.",
	standing.Stuck: "This node's rules are making no progress, or the transfers that wait in it are not, though its disk answers. Save /debug/pprof/goroutine?debug=2 from its admin address " +
		"for a bug report, and restart it. If every gateway is stuck, do the same with the producers.",
}

// slowDisks names the nodes whose disks answer, but late.
func slowDisks(c *service.Checkup) (slow []string) {
	note := func(name string, s *standing.Condition) {
		if s != nil && s.Stalled() == standing.Ready && s.DiskDelay() >= slowDisk {
			slow = append(slow, fmt.Sprintf("%s takes %s", name, s.DiskDelay().Round(100*time.Millisecond)))
		}
	}
	note("this node", &c.Condition)
	for _, m := range slices.Concat(c.Signers, c.Producers) {
		if m.Key != c.Key {
			note(nameOf(m), m.Condition)
		}
	}
	return slow
}

// needsSlowDisks reports whether no block can be made without waiting for a slow disk.
func (r *Report) needsSlowDisks(c *service.Checkup) bool {
	slow := weightWhere(c, func(s *standing.Condition) bool { return s.Stalled() == standing.Ready && s.DiskDelay() >= slowDisk })
	if r.quorum() && r.blocks(slow+r.TotalWeight-r.ReadyWeight) {
		return true
	}
	working := 0
	for _, p := range c.Producers {
		if whyMissing(c, p) != "" {
			continue
		}
		if working++; p.Condition.DiskDelay() < slowDisk {
			return false
		}
	}
	return working > 0
}

// orSlowDisks replaces a guess at why blocks are late, if slow disks explain that.
func (r *Report) orSlowDisks(c *service.Checkup, guess string) string {
	if r.needsSlowDisks(c) || c.Role == service.Gateway && c.DiskDelay() >= slowDisk {
		return "Every block has to wait for slow disks, which a warning below names."
	}
	return guess
}

// slowAnswers names the peers that took several times any round trip on Earth to answer.
func slowAnswers(c *service.Checkup) (slow []string) {
	for _, m := range slices.Concat(c.Signers, c.Producers) {
		if m.Took >= time.Second {
			slow = append(slow, fmt.Sprintf("%s answers in %s", nameOf(m), m.Took.Round(100*time.Millisecond)))
		}
	}
	return slow
}
