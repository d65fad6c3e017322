package standing

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// maxClaims is how many heights above its tip a gateway remembers for each signer.
const maxClaims = 16

// A claim is what a signer has said of itself, once or many times in a row. One above the gateway's tip is kept, because it
// vouches for the gateway as soon as that has the block. Otherwise a gateway that is always a moment late would never be current.
type claim struct {
	Progress
	signed uint64
	first  time.Time // when the signer first answered so
	last   time.Time // when it was last asked, and answered so
}

func (c claim) isCoveredBy(tip *ledger.Tip) bool { return max(c.Height, c.signed) <= tip.Height }

// claims has for each signer, oldest first, the last claim that the gateway's tip covers and those that it does not.
// Other gateways' claims are there too, but only the last of each is read.
type claims map[ledger.Key][]claim

// last returns a member's newest claim, or the zero claim.
func (c claims) last(member ledger.Key) (none claim) {
	if list := c[member]; len(list) > 0 {
		return list[len(list)-1]
	}
	return none
}

// hasAnswered reports whether a member has answered a question that was asked at a time or later.
func (c claims) hasAnswered(member ledger.Key, askedAt time.Time) bool {
	return !c.last(member).last.Before(askedAt)
}

func (c claims) add(signer ledger.Key, report Report, askedAt, now time.Time) {
	if report.CatchingUp { // its disk may be old or empty
		return
	}
	list := c[signer]
	if last := len(list) - 1; last >= 0 && list[last].Progress == report.Progress && list[last].signed == report.LastSigned {
		list[last].last = askedAt
		return
	}
	c[signer] = append(list[:min(len(list), maxClaims-1)], claim{report.Progress, report.LastSigned, now, askedAt})
}

// of returns the claims of a tip's signers. It forgets what each said before its last claim that the tip covers.
func (c claims) of(tip *ledger.Tip) tally {
	t := tally{tip, make([][]claim, len(tip.Signers.Signers))}
	for i, signer := range tip.Signers.Signers {
		list := c[signer.Key]
		for j := len(list) - 1; j > 0; j-- {
			if list[j].isCoveredBy(tip) {
				list = slices.Delete(list, 0, j)
				c[signer.Key] = list
				break
			}
		}
		t.claims[i] = list
	}
	return t
}

// A tally weighs the claims of one signer set.
type tally struct {
	tip    *ledger.Tip
	claims [][]claim // in the order of the set
}

// includesHonest reports whether a weight is more than may lie. Every quorum also needs one of such signers.
func (t tally) includesHonest(weight uint64) bool {
	return !t.tip.Signers.IsQuorum(t.tip.Signers.Total() - weight)
}

// lastHeld returns the latest time at which something held of enough signers, or the zero time.
func (t tally) lastHeld(enough func(weight uint64) bool, holds func(claim) bool) time.Time {
	times := make([]weighted[time.Time], 0, len(t.claims))
	for i, list := range t.claims {
		for _, c := range slices.Backward(list) {
			if holds(c) {
				times = append(times, weighted[time.Time]{c.last, t.tip.Signers.Signers[i].Weight})
				break
			}
		}
	}
	return highest(times, time.Time.Compare, enough)
}

// reached returns the most that more signers than may lie have last said of themselves, by some measure.
func (t tally) reached(measure func(claim) uint64) uint64 {
	said := make([]weighted[uint64], 0, len(t.claims))
	for i, list := range t.claims {
		if len(list) > 0 {
			said = append(said, weighted[uint64]{measure(list[len(list)-1]), t.tip.Signers.Signers[i].Weight})
		}
	}
	return highest(said, cmp.Compare, t.includesHonest)
}

// quorumIsLongAhead reports whether a quorum has had a block above the tip for maxLag, or less under a short slack.
func (t tally) quorumIsLongAhead(now time.Time) bool {
	var ahead uint64
	for i, list := range t.claims {
		if slices.ContainsFunc(list, func(c claim) bool { return c.Height > t.tip.Height && now.Sub(c.first) > hastened(t.tip, maxLag) }) {
			ahead += t.tip.Signers.Signers[i].Weight
		}
	}
	return t.tip.Signers.IsQuorum(ahead)
}

type weighted[T any] struct {
	value  T
	weight uint64
}

// highest returns the highest value that enough weight has reached, or the zero value. It reorders the list.
func highest[T any](list []weighted[T], compare func(a, b T) int, enough func(weight uint64) bool) (none T) {
	slices.SortFunc(list, func(a, b weighted[T]) int { return compare(b.value, a.value) })
	var weight uint64
	for _, entry := range list {
		if weight += entry.weight; enough(weight) {
			return entry.value
		}
	}
	return none
}
