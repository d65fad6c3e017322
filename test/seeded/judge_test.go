package seeded_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

func TestTheOracleFindsEachKindOfWrong(t *testing.T) {
	rent, id, bulk := terms{amount: 5}, ledger.Hash{1}, ledger.Hash{2}
	confirmed, rejected := answer{rent, client.Confirmed, id}, answer{rent, client.Rejected, id}
	for name, c := range map[string]struct {
		intended, paid int
		say            func(*oracle)
		isWrong        bool
	}{
		"paid as told":                  {1, 1, func(o *oracle) { o.told("", confirmed) }, false},
		"paid while undecided":          {1, 1, func(o *oracle) { o.told("", answer{rent, client.Pending, id}) }, false},
		"one of two equal rows paid":    {2, 1, func(o *oracle) { o.told("", confirmed, rejected) }, false},
		"paid before its end":           {1, 1, func(o *oracle) { o.ended("", 7, bulk) }, false},
		"paid twice":                    {1, 2, func(*oracle) {}, true},
		"paid unasked":                  {0, 1, func(*oracle) {}, true},
		"confirmed and not paid":        {1, 0, func(o *oracle) { o.told("", confirmed) }, true},
		"confirmed under another id":    {1, 1, func(o *oracle) { o.told("", answer{rent, client.Final, bulk}) }, true},
		"one payment for two rows":      {2, 1, func(o *oracle) { o.told("", confirmed, confirmed) }, true},
		"rejected and paid":             {1, 1, func(o *oracle) { o.told("", rejected) }, true},
		"paid by a bulk that had ended": {1, 1, func(o *oracle) { o.ended("", 6, bulk) }, true},
	} {
		o, blocks := newOracle(), newChain()
		for range c.intended {
			o.intend(rent)
		}
		for range c.paid {
			blocks.add(payment{terms: rent, id: id, signed: bulk, place: 7})
		}
		c.say(o)
		require.Equal(t, c.isWrong, o.judge(blocks) != nil, name)
	}
}
