package sim

import (
	"slices"

	"github.com/tallyport/quillway/ledger"
)

// rank makes a base block's ranking of its winner and the other bidders, in order.
func (w *world) rank(_ uint64, bidders []*member) (ranking ledger.Ranking) {
	for _, m := range slices.Concat(bidders, w.standing) {
		if len(ranking) < ledger.MaxRanking && !ranking.Has(m.key) {
			ranking = append(ranking, ledger.Producer{Key: m.key})
		}
	}
	return ranking
}

// judge has the gateway look at what a block left out. These rules give it nothing to say.
func (ws *wallets) judge() {}

// complain tells signers that a turn has a backlog. These rules give it no way to.
func (n *node) complain(ledger.Turn, group) {}
