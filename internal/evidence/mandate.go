package evidence

import (
	"slices"

	"github.com/tallyport/quillway/internal/base"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// CheckMandate compares a mandate with its base block, which is nil if this node has not seen it. A mismatch means that a
// quorum lied, since each honest signer works the ranking out for itself. It reports whether it has kept a new proof.
func (s *Store) CheckMandate(signed *chain.Chain, block *base.Block, m *ledger.Mandate) bool {
	if block == nil || block.Work == m.Turn.Work && couldRank(signed, block, m) {
		return false
	}
	return s.keepMandate(*m)
}

// couldRank reports whether a base block gives a mandate's ranking under any settings that the chain has had,
// and through the switches since. What it cannot read, it does not hold against anyone.
func couldRank(signed *chain.Chain, block *base.Block, m *ledger.Mandate) bool {
	var rankings []ledger.Ranking
	under := func(settings *ledger.Settings) bool {
		for i, ranking := range rankings {
			rankings[i] = ranking.AfterSwitch(settings.Standing)
		}
		rankings = append(rankings, block.Ranking.WithStanding(settings.Standing, block.Height))
		return slices.ContainsFunc(rankings, func(ranking ledger.Ranking) bool { return slices.Equal(ranking, m.Ranking) })
	}
	if under(signed.Tip().Settings) {
		return true
	}
	rankings = nil
	return under(&signed.Tip().Genesis.Settings) || slices.ContainsFunc(signed.Switches(), func(height uint64) bool {
		switched, err := signed.Signed(height)
		return err != nil || under(switched.Switch.Settings)
	})
}
