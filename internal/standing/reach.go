package standing

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A gateway that hears nothing must find out whether the chain has stopped or has gone on without it. In the first case its
// wallets do best to wait, and in the second to go elsewhere at once. Links take five seconds to notice, so it goes by who
// answers its questions.
const (
	// ticksToConclude leaves time for a round trip across the world. A short slack cuts it down to leastTicksToConclude, which just does.
	ticksToConclude, leastTicksToConclude = 5, 3
	reportLife                            = 1500 * time.Millisecond
	// ticksPerDetour is how long one gateway is relied on, in case it drops what it is given.
	ticksPerDetour = 20
)

// reach is what a gateway has found out since it came into doubt.
type reach struct {
	ticks   int
	reports map[ledger.Key]heardReport // of the peers that have answered it themselves
	cutOff  bool

	silentTicks int // since anybody answered
	unheard     bool
}

type heardReport struct {
	Report
	at time.Time
}

// findRoute picks the gateway, if any, through which this one's transfers go, and decides whether this one is cut off.
func (m *Machine) findRoute(now time.Time, calm bool) {
	f, r := m.facts, &m.reach
	var sponsor, detour ledger.Key
	var stranded, cutOff bool
	if !f.Tip.Settings.Gateways.Has(m.config.Self) {
		sponsor = m.sponsor.choose(now, m.config.Self, f.Tip, f.Connected, f.Backlog)
		stranded = m.sponsor.isStranded(now, f.Tip, f.BlockAt, f.Backlog)
	}
	if r.silentTicks++; !f.CaughtUp { // it asks nobody
		r.silentTicks = 0
	}
	r.unheard = r.isUnheard(now, f)
	if calm || !f.CaughtUp {
		r.ticks = 0
		clear(r.reports)
	} else if r.ticks++; !f.inTouch(now) {
		detour, cutOff = r.conclude(now, f)
	}
	m.view.Detour, r.cutOff = cmp.Or(detour, sponsor), cutOff || stranded && f.CaughtUp
}

// conclude picks a detour, if there is one, and decides whether the gateway is cut off. It is if the signers that
// it cannot reach are a quorum, or if the chain goes on under a producer that it cannot hear and its transfers are being
// left behind. Otherwise either blocks bring its wallets' transfers, or none can be signed and no other
// gateway would do better.
func (r *reach) conclude(now time.Time, f GatewayFacts) (detour ledger.Key, cutOff bool) {
	signers := f.Tip.Signers
	reached, inTouch, helpers := r.answered(now, signers)
	blocksArrive := now.Sub(f.BlockAt) < f.Tip.BlockInterval()+hastened(f.Tip, 2*time.Second)
	// The wait must be one to complain of, or a producer could have every gateway turn its wallets
	// away, and still give signers no cause.
	unserved := !f.hearsProducer(now) && f.isOverdue()
	sure := time.Duration(r.ticks)*tick > timeToConclude(f.Tip)
	if len(helpers) > 0 {
		sortKeys(helpers)
		detour = helpers[r.ticks/ticksPerDetour%len(helpers)]
		if blocksArrive { // or the detour is of no use
			// A helper that is not listed passes transfers to its sponsor, which may be this very gateway.
			mayCircle := !slices.ContainsFunc(helpers, f.Tip.Settings.Gateways.Has)
			return detour, mayCircle && unserved && sure
		}
	}
	leftBehind := (signers.IsQuorum(inTouch) || blocksArrive && inTouch > 0) && unserved
	// A block is a sign that links are back, so their answers get time to arrive. It is no such sign if it leaves the
	// gateway's transfers behind: it may have come from another gateway, which reaches no producer either.
	isolated := signers.IsQuorum(signers.Total()-reached) && (now.Sub(f.BlockAt) > timeToConclude(f.Tip) || unserved)
	return detour, (isolated || leftBehind) && sure
}

// isUnheard reports whether the gateway hears the chain, and nothing that it has sent for as long as a payment may take seems to have
// arrived. It is then cut off, and stays so until somebody answers: its backlog also ends when its wallets have paid elsewhere.
func (r *reach) isUnheard(now time.Time, f GatewayFacts) bool {
	silent := time.Duration(r.silentTicks)*tick > max(tenure.WaitLimit(f.Tip), 2*roundEvery)
	return silent && (r.unheard || f.hearsProducer(now) && f.isOverdue())
}

// answered returns the weight of the signers that have lately answered, that of those who are in touch, and the gateways that would forward.
func (r *reach) answered(now time.Time, signers *ledger.SignerSet) (reached, inTouch uint64, helpers []ledger.Key) {
	for key, report := range r.reports {
		index, signer := signers.Index(key)
		switch {
		case now.Sub(report.at) > reportLife:
		case signer && report.InTouch:
			inTouch += signers.Signers[index].Weight
			fallthrough
		case signer:
			reached += signers.Signers[index].Weight
		case report.Forwards:
			helpers = append(helpers, key)
		}
	}
	return reached, inTouch, helpers
}

func timeToConclude(tip *ledger.Tip) time.Duration {
	return max(hastened(tip, ticksToConclude*tick), leastTicksToConclude*tick)
}

func sortKeys(keys []ledger.Key) {
	slices.SortFunc(keys, func(a, b ledger.Key) int { return slices.Compare(a[:], b[:]) })
}
