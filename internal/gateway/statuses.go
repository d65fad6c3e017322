package gateway

import (
	"time"

	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/ledger"
)

// A block's status is what the mark of the newest head says. The gateway shows that only once its own reading of the base
// chain bears the mark out, since it takes anchors and depths from that reading, and so that stolen keys cannot fake final.
// Until then it withholds the statuses that the mark has changed. It never gives a lower one in their place.

// followMark gives a state that has its tip the view to show.
func (g *Gateway) followMark(s *state, latest *finality.View) {
	var whole bool
	s.view, whole = g.marks.Follow(latest, s.tip)
	switch old := g.now(); {
	case whole:
		s.mark = s.tip.Mark
	case old != nil && !old.lacksAt.IsZero():
		s.mark, s.lacksAt = old.mark, old.lacksAt
	case old != nil:
		s.mark, s.lacksAt = old.mark, time.Now()
	default:
		s.lacksAt = time.Now()
	}
}

// lacks reports whether a mark may give one of some blocks another status or depth than the state shows. After a reorg
// it may have taken away anchors that the last whole mark had.
func (s *state) lacks(mark ledger.Mark, of standing.Heights) bool {
	return mark != s.mark && max(of.First, s.finalHeight()+1) <= min(of.Last, max(mark.Anchored, s.mark.Anchored, s.view.AnchoredHeight))
}

// lacksStatuses reports whether a state is behind the node in the statuses that an answer shows. The signers vouch for the
// node's tip, which may be newer than the state's.
func (g *Gateway) lacksStatuses(s *state, need standing.Need) bool {
	if (!need.Marked || g.standing().Compared) && !need.HasToken && g.hasYetToPublish(s, need.Statuses) {
		return true
	}
	return need.Marked && s.lacks(g.chain.Tip().Mark, need.Statuses)
}

// staysOutdated reports whether the gateway has had time to read some statuses from the base chain, and has not.
func (s *state) staysOutdated(view *standing.View, of standing.Heights) bool {
	return s.staysWithoutMark(of) || staysBlind(view, of, s)
}

// staysWithoutMark reports whether the gateway's base node has had time to bear out the mark of some blocks, and has not.
func (s *state) staysWithoutMark(of standing.Heights) bool {
	return s.lacks(s.tip.Mark, of) && time.Since(s.lacksAt) > longestCatchUp
}
