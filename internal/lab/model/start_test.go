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

func TestBucketsLoseNoBlockThatADiskHasUnlessTheyStandIn(t *testing.T) {
	for standIns, states := range map[bool]int{false: 403_489, true: 427_937} {
		result, losesWhatADiskHas := SearchBuckets(standIns, SoundStart)
		require.Equal(t, Result{States: states}, result)
		require.Equal(t, standIns, losesWhatADiskHas)
	}
	for flaw, standIns := range map[StartFlaw]bool{VouchesUnread: false, WaitsForNoBucket: false, TrustsAnyBucket: true, OneKeeperStandsIn: true} {
		result, _ := SearchBuckets(standIns, flaw)
		require.True(t, result.Fork, "flaw %d", flaw)
	}
}
