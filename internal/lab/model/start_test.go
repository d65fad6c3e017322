package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAColdStartLosesNothingOnlyWithAFreshBaseChainAndAFinalNotice(t *testing.T) {
	require.Equal(t, Result{States: 21_688}, SearchColdStarts(SoundStart))
	for _, flaw := range []StartFlaw{TrustsOwnBaseChain, JoinsUnannounced, JoinsOnAnyAnchor} {
		require.True(t, SearchColdStarts(flaw).Fork, "flaw %d", flaw)
	}
}

func TestGivingUpALockForksNothingOnlyWithWitnessesThatAreNotGivingItUp(t *testing.T) {
	for _, flaw := range []StartFlaw{GivesUpOnAQuorum, FreedByOthersInDoubt} {
		require.True(t, SearchLostLocks(flaw).Fork, "flaw %d", flaw)
	}
	if !testing.Short() {
		require.Equal(t, Result{States: 1_722_560}, SearchLostLocks(SoundStart))
	}
}
