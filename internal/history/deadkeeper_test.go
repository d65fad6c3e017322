package history

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// withSpares has the gateway's settings say that two keepers of three are enough.
func (l *library) withSpares() *library {
	keys := []ledger.Key{{1}, {2}, {3}}
	l.Amend(func(s *ledger.Settings) {
		a := s.Additions()
		a.Joining = keys
		s.More = a.More()
	}).Amend(func(s *ledger.Settings) {
		s.Gateways = ledger.Members{{Key: keys[0]}, {Key: keys[1]}, {Key: keys[2]}}
		s.SetCopies(2)
	})
	l.Tell(l.skipped, snapshotAt+2)
	return l
}

func TestOneDeadKeeperOfThreeStopsNoHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrary(t).withSpares()
		honest := lending(l.keeper)
		want, err := wholeHistory(l.readerWith(honest, honest, honest), false)
		require.NoError(t, err)
		require.NotEmpty(t, want)
		spares := l.liars()
		spares["is not connected"] = func(context.Context, []byte) ([]byte, error) { return nil, context.Canceled }
		spares["has looked nowhere"] = lending(l.keeper, func(l *loan) { l.places, l.low, l.high = nil, chain.At(snapshotAt+1, 0), 0 })
		for _, name := range []string{"says nothing", "is not connected", "keeps no history", "has looked nowhere"} {
			for _, backward := range []bool{false, true} {
				began := time.Now()
				got, err := wholeHistory(l.readerWith(spares[name], honest, honest), backward)
				require.NoError(t, err, name)
				require.Equal(t, want, got, name)
				require.True(t, name == "says nothing" || time.Since(began) < sparesGet, "it waited for a keeper that %s", name)
			}
		}
	})
}

func TestWithSparesItTakesAsManyLiarsAsCopiesToLeaveATransferOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrary(t).withSpares()
		honest, hides := lending(l.keeper), lending(l.keeper, func(l *loan) { l.places = nil })
		want, err := wholeHistory(l.readerWith(honest, honest, honest), false)
		require.NoError(t, err)
		for name, lenders := range map[string][]lender{
			"the only honest one is slow":       {hides, silent, late(late(honest))},
			"a spare answers within the second": {hides, hides, late(honest)},
		} {
			got, err := wholeHistory(l.readerWith(lenders...), false)
			require.NoError(t, err, name)
			require.Equal(t, want, got, name)
		}
		for _, absent := range []lender{silent, l.liars()["keeps no history"]} {
			_, err = wholeHistory(l.readerWith(hides, absent, absent), false)
			require.ErrorIs(t, err, chain.NotLent)
		}
	})
}
