package gateway

import (
	"time"

	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/ledger"
)

// This file serves only the rule versions before ledger.SignedStatus, under which a gateway reads statuses from its own base
// node. See standing.Readings.

// awaitReadStatuses is awaitMarkedStatuses under those rules. A lost base node must not hold up a new payment, so only a
// transfer that has a higher status elsewhere waits for that. A blind gateway doubts only the blocks up to old.
func (req *request) awaitReadStatuses(lookups []*lookup, old uint64, heard bool) {
	givesUp := time.Now().Add(req.longestSilence)
	for _, l := range lookups {
		inDoubt := req.hasHigherStatusElsewhere(l) || !heard && req.now().cutOff && req.mayHaveShownMore(l)
		if l.refusal == nil && (inDoubt || req.mayHaveChangedUnseen(l, old)) {
			if err := req.require(standing.Need{Statuses: blockOf(l)}, time.Until(givesUp)); err != nil {
				l.refusal = problem(err)
			}
		}
	}
}

// hasReadBase reports whether the gateway has as much of the base chain as the signers had when it caught up with them.
// Its base node may be behind, and less may then be final than this gateway showed before it started.
func (g *Gateway) hasReadBase(s *state) bool {
	first := g.baseNeeded == nil
	if first {
		g.baseNeeded = new(g.lastElection(s.tip).Work)
	}
	if s.view.Fork.Tip().Work.Compare(*g.baseNeeded) >= 0 {
		*g.baseNeeded = ledger.Work{}
		return true
	}
	if first {
		g.config.Log.Warn("this gateway answers nothing until it has the base block that the signers have; if that lasts, check its base node", "work", *g.baseNeeded)
	}
	return false
}

// maxHandOffBlocks bounds the search for the last election.
const maxHandOffBlocks = 10_000

// lastElection returns the newest turn in the chain that names a base block, as far back as this gateway has heads.
func (g *Gateway) lastElection(tip *ledger.Tip) ledger.Turn {
	turn := tip.Turn
	for back := uint64(1); !turn.NamesBase() && back < min(tip.Height, maxHandOffBlocks); back++ {
		signed, err := g.chain.Signed(tip.Height - back)
		if err != nil {
			break
		}
		turn = signed.Turn
	}
	return turn
}

// hasYetToPublish reports whether the tracker gives one of some blocks a higher status than a state does. The signers' word
// was weighed against the tracker, so it does not cover such a state.
func (g *Gateway) hasYetToPublish(s *state, of standing.Heights) bool {
	latest := g.node.Tracker().View()
	return latest != s.view && s.progress().Lacks(of, standing.Progress{Anchored: latest.AnchoredHeight, Final: latest.FinalHeight})
}

// staysBlind reports whether the gateway has been blind for a while, and no token would buy one of some statuses.
func staysBlind(view *standing.View, of standing.Heights, s *state) bool {
	return view.LongBlind && view.MayHaveChangedUnseen(time.Now(), standing.Need{HasToken: true, Statuses: of}, s.progress())
}

func (req *request) hasHigherStatusElsewhere(l *lookup) bool {
	s := req.now()
	return l.entry != nil && (req.standing().HasHigherStatus(blockOf(l), s.progress()) || req.hasYetToPublish(s, blockOf(l)))
}

func (req *request) mayHaveChangedUnseen(l *lookup, upTo uint64) bool {
	return l.entry != nil && l.entry.Place.Height() <= upTo &&
		req.standing().MayHaveChangedUnseen(time.Now(), standing.Need{Came: req.raw.Began, HasToken: req.hasToken, Statuses: blockOf(l)}, req.now().progress())
}
