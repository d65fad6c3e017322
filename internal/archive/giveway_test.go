package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkGivesWayToABusyGatewayButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, due := new(Archive), 0
		step := a.givingWay(func(context.Context) (bool, error) {
			due--
			return due >= 0, nil
		})
		timeOf := func(steps int) time.Duration { // and of one more, which finds nothing
			began := time.Now()
			for due = steps; due >= 0; {
				_, err := step(t.Context())
				require.NoError(t, err)
			}
			return time.Since(began)
		}
		require.Zero(t, timeOf(3))
		a.GiveWay()
		require.Equal(t, givesWayFor, timeOf(3))

		a.pressedAt.Store(new(time.Now().Add(time.Hour)))
		require.Equal(t, longestGivingWay, timeOf(3))
	})
}
