package doctor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/rollcall"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// whoMustComeBack foresees a cold start. The signers named would make a quorum with those that are ready.
func (r *Report) whoMustComeBack(c *service.Checkup, quorum []string) string {
	if r.blocks(weightWhere(c, func(s *standing.Condition) bool { return s.Halted })) {
		return `Over 30% of the weight is in signers that are halted until their operators act; see "Alarms" in the operators' guide.`
	}
	if r.blocks(weightWhere(c, func(s *standing.Condition) bool { return s.Phase == tenure.Active })) {
		return "Nothing is lost, and blocks go on by themselves when enough signers are back. These would be enough: " + some(quorum) + "."
	}
	var all []string
	for _, m := range r.Missing {
		all = append(all, printable(m.Name))
	}
	return fmt.Sprintf(`Nothing is lost. These would make one: %s.
  But no more than 30%% of the weight is active. Unless others are only cut off, this will be a cold start.
  Blocks will then wait for the base chain, every listed gateway, and every signer: %s.
  If one of those cannot come back, see "A cold start" in the operators' guide for stop-waiting.`, some(quorum), some(all))
}

// coldStart explains why signers that make a quorum are not yet voting.
func (r *Report) coldStart(c *service.Checkup) string {
	const why = "Signers have just started, with 30% of the weight or less active, and cannot tell whether their disks are old."
	missing := awaited(c)
	if len(missing) == 0 {
		return why + " They go on by themselves within seconds."
	}
	return fmt.Sprintf(`%s They wait for every signer and listed gateway, since any may be the last to know of a block.
  Waiting for: %s.
  Start each of those, on an empty disk if its own is lost, and blocks go on by themselves.
  A gateway that runs is named until it has read its bucket, so bring that back.
  If that cannot be done, and no signer's disk was put back from an image or a backup, run this at signers with over 30%% of the weight, while they run:

      quillway signer stop-waiting --config config.toml

  %s`, why, strings.Join(missing, ", "), r.whoMustStopWaiting(c))
}

// awaited names the members for which any signer says that it waits. This node may reach one that the signers do not hear.
func awaited(c *service.Checkup) (names []string) {
	named := map[ledger.Key]bool{}
	consider := func(role string, key ledger.Key, name string) {
		if !named[key] && weightWhere(c, func(s *standing.Condition) bool { return slices.Contains(s.Awaited, key) }) > 0 {
			named[key] = true
			names = append(names, role+" "+printable(cmp.Or(name, key.Short())))
		}
	}
	for _, s := range c.Signers {
		consider("signer", s.Key, s.Name)
	}
	for _, g := range c.Gateways {
		consider("gateway", g.Key, g.Name)
	}
	for _, s := range c.Signers {
		for _, key := range cmp.Or(s.Condition, &standing.Condition{}).Awaited {
			consider("newcomer", key, "") // a notice has only its key
		}
	}
	return names
}

// whoMustStopWaiting names the heaviest signers that wait, as many as would bring those that do not to over 30% of the weight.
func (r *Report) whoMustStopWaiting(c *service.Checkup) string {
	going := weightWhere(c, func(s *standing.Condition) bool { return s.Phase >= tenure.Wary && len(s.Awaited) == 0 })
	var waiting, enough []string
	for _, s := range slices.SortedStableFunc(slices.Values(c.Signers), func(a, b rollcall.Member) int { return cmp.Compare(b.Weight, a.Weight) }) {
		if s.Condition == nil || len(s.Condition.Awaited) == 0 || s.Condition.LostVotes {
			continue
		}
		if waiting = append(waiting, printable(s.Name)); !r.blocks(going) {
			going, enough = going+s.Weight, waiting
		}
	}
	if len(enough) == 0 { // a liar may say so, and still answer no signer
		return "Over 30% say that they have, so the rest should follow within seconds. If not, run it at those too: " + strings.Join(waiting, ", ") + "."
	}
	return "These would be enough: " + strings.Join(enough, ", ") + "."
}
