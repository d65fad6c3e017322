package client

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBooksAreWorkedBackOnlyThroughPossibleBalances(t *testing.T) {
	small := Movement{Kind: FeesEarned, In: 3, belowReserve: true}
	for name, c := range map[string]struct {
		latest    uint64
		movements []Movement
		opening   uint64
		kept      int // -1 if they are refused
	}{
		"below zero":                             {5, []Movement{{Out: 9}, {In: 6}}, 0, -1},
		"above any supply":                       {5, []Movement{{Out: math.MaxInt64}}, 0, -1},
		"a small fee to an account that existed": {20, []Movement{small, {In: 10}}, 7, 2},
		"a small fee before the account existed": {10, []Movement{small, {In: 10}}, 0, 1},
		"a small fee that fits neither":          {11, []Movement{small, {In: 10}}, 0, -1},
		"a small fee that leaves no balance":     {13, []Movement{small, {In: 10}}, 0, 2},
	} {
		s := &Statement{Latest: Account{Balance: c.latest}}
		err := s.balance(c.movements, 0)
		if c.kept < 0 {
			require.ErrorIs(t, err, errBooks, name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, []any{c.opening, c.kept, false}, []any{s.Opening, len(s.Movements), s.Complete}, name)
	}
}
