package gateway

import (
	"net/http"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/standing"
)

// A gateway takes a payment whether or not anyone vouches for it. But the transfer may have been sent and confirmed before,
// in a block that the gateway lacks or has forgotten. So some replies wait to hear from the signers.

// mayHaveShownMore reports whether a transfer is in a block that is not yet final here, and the client may have been shown more
// of that block.
func (req *request) mayHaveShownMore(l *lookup) bool {
	return !req.tokenSuffices() && l.entry != nil && l.entry.Place.Height() > req.now().finalHeight()
}

// tokenSuffices is false with no token, and at a gateway that is behind with the base chain, which may have given that token itself.
func (req *request) tokenSuffices() bool {
	return req.tokenCounts() && !req.standing().Blind && !req.now().lacks(req.chain.Tip().Mark, allHeights)
}

// awaitSettledTransfers keeps the reply to a submission from taking a status back. A transfer is refused only if its status may
// have risen, or if it would be pending while signers have blocks that the gateway could not fetch in time.
//
// Signers are asked more often than blocks come, so a payment that has waited for its block seldom waits here. old is for
// awaitReadStatuses.
func (req *request) awaitSettledTransfers(lookups []*lookup, old uint64) {
	mayRise := func(l *lookup) bool { return l.open() || req.mayHaveShownMore(l) }
	marked := req.now().tip.HasSignedStatus()
	if req.tokenSuffices() || !slices.ContainsFunc(lookups, mayRise) || !marked && req.raw.CutShort() {
		return
	}
	if marked && !slices.ContainsFunc(lookups, (*lookup).open) {
		req.awaitMarkedStatuses(lookups)
		return
	}
	longest := req.longestSilence
	if req.standing().Lapsed { // the signers will hardly answer, so nothing is added to a wait that was as long
		longest -= time.Since(req.raw.Began)
	}
	// That a transfer is pending speaks of the present. Fewer signers than a quorum may lack a certificate that others have shown.
	pending := !req.hasToken && !req.now().cutOff && slices.ContainsFunc(lookups, (*lookup).open)
	heard := req.awaitVerdict(standing.Need{Present: pending, HasToken: req.tokenCounts()}, longest, 0) == standing.Met

	for _, l := range lookups {
		req.advance(l)
	}
	if marked {
		req.awaitMarkedStatuses(lookups)
	} else {
		req.awaitReadStatuses(lookups, old, heard)
	}
	// A gateway that is cut off has promised to say pending, with that reason. A wait that is cut short has had no time to hear.
	if !heard && !req.now().cutOff && !req.raw.CutShort() && req.standing().OthersHeight > req.chain.Tip().Height {
		refuseAsBehind(lookups, (*lookup).open)
	}
}

// awaitMarkedStatuses treats a payment's status as any read of it. That goes for a payment that looks new too: a machine that
// has been paused cannot tell a new block from an old one that it has only just been given.
func (req *request) awaitMarkedStatuses(lookups []*lookup) {
	doubted := slices.DeleteFunc(slices.Clone(lookups), func(l *lookup) bool { return l.refusal != nil || !req.mayHaveShownMore(l) })
	if len(doubted) == 0 {
		return
	}
	of := blockOf(doubted[0])
	for _, l := range doubted {
		of = standing.Heights{First: min(of.First, l.entry.Place.Height()), Last: max(of.Last, l.entry.Place.Height())}
	}
	if req.awaitStatuses(of) == nil {
		return
	}
	for _, l := range doubted { // an old transfer in a batch must not have the new ones refused
		if err := req.awaitStatusesWithin(blockOf(l), 0); err != nil {
			l.refusal = problem(err)
		}
	}
}

func blockOf(l *lookup) standing.Heights {
	return standing.Heights{First: l.entry.Place.Height(), Last: l.entry.Place.Height()}
}

// isRefusedByState reports whether a transfer was refused for a reason that a block which the gateway lacks may have removed.
// That is any refusal which may pass, and which finds fault with the transfer and not with the gateway.
func (l *lookup) isRefusedByState() bool {
	return l.refusal != nil && l.refusal.Retry && (l.refusal.Status == http.StatusConflict || l.refusal.Status == http.StatusUnprocessableEntity)
}

// reconsider gives such a reason only once the signers have vouched for the gateway, since it speaks of the present. If there
// are then more blocks than the height at which the request began, the transfers are judged again.
func (req *request) reconsider(lookups []*lookup, height uint64) {
	if req.raw.CutShort() || req.now().view.Halted || !slices.ContainsFunc(lookups, (*lookup).isRefusedByState) {
		return
	}
	vouched := req.awaitSigners(standing.Need{Present: true, HasToken: req.hasToken}, req.longestSilence) == standing.Met
	if req.chain.Tip().Height > height && !req.now().view.Halted {
		req.offerAgain(lookups, (*lookup).isRefusedByState)
	}
	if !vouched {
		refuseAsBehind(lookups, (*lookup).isRefusedByState)
	}
}

func (req *request) offerAgain(lookups []*lookup, which func(*lookup) bool) {
	for piece := range slices.Chunk(lookups, pieceTransfers) {
		var fresh []*lookup
		for _, l := range piece {
			if which(l) {
				l.refusal = nil
				fresh = append(fresh, l)
			}
		}
		req.toOutbox(fresh)
		req.yieldIfDue()
	}
}

var errMayLackBlocks = api.NewProblem(api.CodeBehind, "blocks that this gateway lacks may bear on the transfer; send the same bytes again, or to another gateway")

func refuseAsBehind(lookups []*lookup, which func(*lookup) bool) {
	for _, l := range lookups {
		if which(l) {
			l.refusal = errMayLackBlocks
		}
	}
}
