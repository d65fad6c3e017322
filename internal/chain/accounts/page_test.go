package accounts

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func TestHashingTheLeavesThatChangedGivesTheWholePagesTree(t *testing.T) {
	for _, salts := range []*salts{nil, newSalts(Secret{1})} {
		for _, c := range []struct{ before, after, edits uint32 }{
			{0, 1, 0}, {9, 9, 1}, {9, 700, 3}, {pageAccounts, pageAccounts, 1}, {pageAccounts - 20, pageAccounts, 3000},
		} {
			p, changed := new(page), new(leafSet)
			edit := func(slot uint32) {
				recordIn(p.records[:], slot).setAccount(Account{Balance: rand.Uint64()})
				changed.add(slot / ledger.AccountsPerLeaf)
			}
			for slot := range c.before {
				edit(slot)
			}
			p.hash(salts, 7, c.before)
			clear(changed[:])
			for range c.edits {
				edit(rand.Uint32N(c.before))
			}
			for slot := c.before; slot < c.after; slot++ {
				edit(slot)
			}
			whole := &page{records: p.records}
			whole.hash(salts, 7, c.after)
			p.rehash(salts, 7, changed)
			require.True(t, p.nodes == whole.nodes, "%+v", c)
		}
	}
}
