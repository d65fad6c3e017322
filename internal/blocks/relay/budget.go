package relay

import (
	"time"

	"github.com/tallyport/quillway/ledger"
)

// The producer draws the trees and any member may ask for repairs. Without budgets either could have
// every signer send every chunk to all the others, which would fill their links for long after the turn.
const (
	// Any signer passes on forwardedCopies of a stream. That covers the deep tree, whose relays take turns.
	forwardedCopies = 8
	// The shallow tree draws relays by weight, so a heavy signer passes on more: up to maxWeightedCopies
	// more, of the first shallowBytes of a stream. A longer stream goes down the deep tree.
	maxWeightedCopies = 32
	shallowBytes      = 16 << 20
	// Relays send in bursts, since each chunk has only a few of them.
	burstBytesPerListener = 128 << 10

	// Repairs have two parts. The common part goes to whoever asks first, so liars can use it up. The
	// assured part is shared out by the askers' weight, and nobody can take another's share.
	commonRepairCopies      = 2
	maxWeightedRepairCopies = 8
	assuredRepairCopies     = 4
	minAssuredRepairBytes   = 100 << 10 // two chunks

	nonMemberRepairBytesPerSecond = 32 << 20
)

// A forwardBudget is what this node passes on down the producer's trees, beyond forwardedCopies.
type forwardBudget struct{ weightedCopies, burstBytes int }

func (r *Relay) budget(v turnView) forwardBudget {
	listeners := len(r.config.Network.Connected())
	return forwardBudget{v.weightedCopies(r.self, listeners), listeners * burstBytesPerListener}
}

// weightedCopies tops forwardedCopies up to twice a signer's fair share of the two copies that each listener gets.
func (v turnView) weightedCopies(signer ledger.Key, listeners int) int {
	return min(max(int(4*float64(listeners)*v.share(signer))-forwardedCopies, 0), maxWeightedCopies)
}

// share is a signer's part of the weight. Any other member counts as an average signer.
func (v turnView) share(member ledger.Key) float64 {
	if i, ok := v.signers.Index(member); ok {
		return float64(v.signers.Signers[i].Weight) / float64(v.signers.Total())
	}
	return 1 / float64(len(v.signers.Signers))
}

// spend charges bytes to the budget for forwarding, and reports whether they fit.
func (r *Relay) spend(s *stream, budget forwardBudget, bytes, burstBytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	held, spent := 0, bytes
	for _, other := range r.streams {
		held, spent = held+other.frameBytes(), spent+other.forwardedBytes
	}
	if spent > forwardedCopies*min(held, r.config.MaxStreamBytes())+budget.weightedCopies*min(held, shallowBytes)+burstBytes {
		return false
	}
	s.forwardedBytes += bytes
	return true
}

// affords reports whether to answer an ask for a chunk, and if so charges the asker. A member gets each
// chunk once. Non-members share one rate limit, and get nothing from the producer. The caller holds r.mu.
func (r *Relay) affords(s *stream, h *held, to ledger.Key) bool {
	v, producing := r.view, r.view.producer == r.self
	if !v.isSigner(to) && !r.config.IsMember(to) {
		return !producing && r.nonMembers.AllowN(time.Now(), len(h.frame))
	}
	common, assured := s.frameBytes(), minAssuredRepairBytes // the producer's uplink is the scarcest
	if !producing {
		weighted := min(int(float64(len(v.signers.Signers))*v.share(r.self)), maxWeightedRepairCopies) // the heavy are asked more
		common = commonRepairCopies*s.frameBytes() + weighted*min(s.frameBytes(), shallowBytes)
		assured = max(assured, int(assuredRepairCopies*v.share(to)*float64(s.frameBytes())))
	}
	if h.repaired[to] || s.repairedBytes+len(h.frame) > common && s.repairedBytesFor[to]+len(h.frame) > assured {
		return false
	}
	if h.repaired == nil {
		h.repaired = map[ledger.Key]bool{}
	}
	h.repaired[to] = true
	s.repairedBytes += len(h.frame)
	s.repairedBytesFor[to] += len(h.frame)
	return true
}
