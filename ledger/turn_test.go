package ledger_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

var firstBase, secondBase = ledger.Turn{Work: ledger.WorkOf(1), Base: ledger.Hash{9}}, ledger.Turn{Work: ledger.WorkOf(2), Base: ledger.Hash{1}}

func attempt(turn ledger.Turn, n uint32) ledger.Turn {
	turn.Attempt = n
	return turn
}

func TestTheTurnsOfVersionOneKeepTheirOrderAndTheRingsComeAfter(t *testing.T) {
	rung1 := firstBase.HandOff()
	ordered := []ledger.Turn{
		firstBase, attempt(firstBase, 1), attempt(firstBase, 1<<31-1), secondBase, attempt(secondBase, 1),
		rung1, firstBase.OnRung(1), secondBase.OnRung(1), rung1.HandOff(), firstBase.OnRung(2),
	}
	for i, a := range ordered {
		for j, b := range ordered {
			require.Equal(t, cmp.Compare(i, j), a.Compare(b), "%s and %s", a, b)
		}
	}
}

func TestATurnHasOneProducerUnderEitherRules(t *testing.T) {
	ranking := ledger.Ranking{{Key: ledger.Key{0}}, {Key: ledger.Key{1}}, {Key: ledger.Key{2}}}
	for turn, place := range map[ledger.Turn]int{
		firstBase: 0, attempt(firstBase, 2): 2, attempt(firstBase, 4): 1, firstBase.OnRung(2): 0, firstBase.HandOff(): 1, firstBase.OnRung(4).HandOff(): 2,
	} {
		require.Equal(t, ranking[place], ranking.Of(turn), turn)
	}
}

func TestASwitchGivesNoTurnASecondProducer(t *testing.T) {
	a, b, c := ledger.Member{Key: ledger.Key{'a'}}, ledger.Member{Key: ledger.Key{'b'}}, ledger.Member{Key: ledger.Key{'c'}}
	old, rung1 := ledger.Ring(ledger.Members{a, b}), firstBase.HandOff()
	for name, test := range map[string]struct {
		version    uint32
		standing   ledger.Members
		last, want ledger.Turn
		producer   ledger.Member
	}{
		"a winner stays":                    {2, ledger.Members{c}, firstBase.OnRung(3), firstBase.OnRung(3), a},
		"a rung that keeps its producer":    {2, ledger.Members{c, b}, rung1, rung1, b},
		"a rung that would not":             {2, ledger.Members{c, a}, rung1, rung1.HandOff(), c},
		"a hand-off from before the ring":   {2, ledger.Members{a, b}, attempt(firstBase, 1), rung1, b},
		"version 1, with the same members":  {1, ledger.Members{a, b}, attempt(firstBase, 1), attempt(firstBase, 1), b},
		"version 1, with a new one":         {1, ledger.Members{c}, attempt(firstBase, 1), attempt(firstBase, 2), b},
		"version 1, where the winner stays": {1, ledger.Members{c}, firstBase, firstBase, a},
	} {
		settings := &ledger.Settings{RuleVersion: test.version, Standing: test.standing}
		turn, ranking := settings.Resume(&ledger.Mandate{Turn: test.last, Ranking: old})
		require.Equal(t, test.want, turn, name)
		require.Equal(t, test.producer.Key, ranking.Of(turn).Key, name)
	}
}
