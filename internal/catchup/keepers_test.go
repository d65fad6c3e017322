package catchup

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

func keeperIn(bucket byte, reach uint64) keeper {
	return keeper{bucket: ledger.Hash{bucket}, reach: reach}
}

func TestASignerReleasesOnlyWhatEveryKeeperHas(t *testing.T) {
	in, away, bucketless := keeperIn, keeper{}, keeper{noBucket: true}
	for name, c := range map[string]struct {
		keepers            []keeper
		version1, version2 uint64
	}{
		"the slowest":                     {[]keeper{in(1, 91), in(2, 51), in(3, 71)}, 51, 51},
		"one lies":                        {[]keeper{in(1, math.MaxUint64), in(2, 51)}, 51, 51},
		"two of three lie":                {[]keeper{in(1, math.MaxUint64), in(2, math.MaxUint64), in(3, 51)}, 51, 51},
		"one is away":                     {[]keeper{in(1, 91), away}, 0, 0},
		"one of five is away":             {[]keeper{in(1, 91), in(2, 91), in(3, 91), in(4, 91), away}, 0, 0},
		"all are away":                    {[]keeper{away, away}, 0, 0},
		"there are none":                  {nil, 0, 0},
		"none has a bucket":               {[]keeper{bucketless, bucketless}, 0, 0},
		"only one has a bucket":           {[]keeper{in(1, 91), bucketless}, 91, 0},
		"one of three has no bucket":      {[]keeper{in(1, 91), in(2, 71), bucketless}, 71, 0},
		"all share a bucket":              {[]keeper{in(1, 91), in(1, 71), in(1, 81)}, 71, 0},
		"two share, and a third does not": {[]keeper{in(1, 91), in(1, 91), in(2, 51)}, 51, 51},
		"a bucket's name is not yet sure": {[]keeper{in(1, 91), in(0, 91)}, 91, 0},
	} {
		require.Equal(t, c.version1, decideRelease(c.keepers, false).below, name)
		require.Equal(t, c.version2, decideRelease(c.keepers, true).below, "%s, under rule version 2", name)
	}
}

// A liar may say that it has everything or nothing, name any bucket, or say that it keeps no history.
func TestNoLiarsMakeASignerDropWhatOneHonestKeeperLacks(t *testing.T) {
	lies := []keeper{{noBucket: true}, {noBucket: true, reach: math.MaxUint64}}
	for bucket := range byte(4) {
		lies = append(lies, keeperIn(bucket, 0), keeperIn(bucket, math.MaxUint64))
	}
	var try func(liars []keeper)
	try = func(liars []keeper) {
		for at := range len(liars) + 1 {
			keepers := slices.Insert(slices.Clone(liars), at, keeperIn(1, 51))
			require.LessOrEqual(t, max(decideRelease(keepers, false).below, decideRelease(keepers, true).below), uint64(51), "%v", keepers)
		}
		for _, lie := range lies {
			if len(liars) < 4 {
				try(append(slices.Clone(liars), lie))
			}
		}
	}
	try(nil)
}

// naming is an amendment to rule version 2, with the first few listed gateways for keepers.
func naming(ruleVersion uint32, keepers int) func(*ledger.Settings) {
	return func(s *ledger.Settings) {
		s.RuleVersion = ruleVersion
		s.SetKeepers(s.Gateways[:keepers].Keys())
	}
}

// holdingWithKeepers plays the first rules that name keepers, and the newest.
func holdingWithKeepers(t *testing.T, keepers, gateways int, height uint64, test func(*testing.T, *world)) {
	t.Parallel()
	for _, ruleVersion := range []uint32{ledger.NamedKeepers.Since(), ledger.NewestRuleVersion} {
		t.Run(fmt.Sprint("version ", ruleVersion), func(t *testing.T) { holdingUnder(t, naming(ruleVersion, keepers), gateways, height, test) })
	}
}

func TestADeadGatewayThatIsNoKeeperHoldsNobodyUp(t *testing.T) {
	holdingWithKeepers(t, 2, 3, 130, func(t *testing.T, w *world) {
		n := w.signer(vfs.NewMem()).commits(130)
		n.link(keeping(1, 127))
		second := n.link(refuse)
		third := n.link(keeping(3, 127))
		require.True(t, n.releases().chain.HasBody(5), "a gateway that is no keeper has stood in for one")
		require.Len(t, n.Holdup().Slowest, 1)
		require.Empty(t, n.Holdup().Fault, "a keeper that is away is not known to share a bucket")
		n.links[second], n.links[third] = keeping(2, 127), refuse
		require.False(t, n.releases().chain.HasBody(5))
	})
}

func TestSignersKeepEverythingIfTheSettingsNameNoKeepers(t *testing.T) {
	holdingWithKeepers(t, 0, 2, 130, func(t *testing.T, w *world) {
		n := w.signer(vfs.NewMem()).commits(130)
		n.link(keeping(1, 127))
		n.link(keeping(2, 127))
		require.True(t, n.releases().chain.HasBody(5))
		require.True(t, n.Holdup().NoKeeper)
	})
}

func TestKeepersWithOneBucketBetweenThemLetASignerDropNothing(t *testing.T) {
	holdingWithKeepers(t, 2, 2, 130, func(t *testing.T, w *world) {
		n := w.signer(vfs.NewMem()).commits(130)
		n.link(keeping(1, 127))
		second := n.link(keeping(1, 127))
		require.True(t, n.releases().chain.HasBody(5), "block 5 is in one bucket, and the signer has dropped it")
		require.Contains(t, n.Holdup().Fault, "share one bucket")
		n.links[second] = claiming(custody{Span: chain.Span{First: 1, Last: 130}})
		require.True(t, n.releases().chain.HasBody(5), "block 5 is in one bucket, and the signer has dropped it")
		require.Contains(t, n.Holdup().Fault, "has no bucket")
		n.links[second] = keeping(2, 127)
		require.False(t, n.releases().chain.HasBody(5))
		require.Empty(t, n.Holdup().Fault)
	})
}

func TestUnderTheFirstRulesOneBucketIsEnough(t *testing.T) {
	holdingUnder(t, firstRules, 2, 130, func(t *testing.T, w *world) {
		n := w.signer(vfs.NewMem()).commits(130)
		n.link(keeping(1, 127))
		n.link(keeping(1, 127))
		require.False(t, n.releases().chain.HasBody(5))
	})
}

// Gateways restart on their shared bucket again and again, so every answer has a new name for it.
func TestOneBucketThatIsRenamedBetweenTwoAnswersIsNotTakenForTwo(t *testing.T) {
	holdingWithKeepers(t, 2, 2, 130, func(t *testing.T, w *world) {
		var name atomic.Uint32
		renamed := func(ctx context.Context, r request) ([]byte, error) {
			return keeping(byte(name.Add(1)), 127)(ctx, r)
		}
		n := w.signer(vfs.NewMem()).commits(130)
		first, second := n.link(renamed), n.link(renamed)
		for range 3 {
			require.True(t, n.releases().chain.HasBody(5), "block 5 is in one bucket, and the signer has dropped it")
		}
		n.links[first], n.links[second] = keeping(101, 127), keeping(102, 127)
		require.False(t, n.releases().chain.HasBody(5), "names that still differ are those of two buckets")
	})
}

func TestWhatAKeeperSaidBeforeItsBucketWasEmptiedCountsForNothing(t *testing.T) {
	holdingWithKeepers(t, 2, 2, 130, func(t *testing.T, w *world) {
		n := w.signer(vfs.NewMem()).commits(130)
		first, second := n.link(keeping(1, 127)), n.link(keeping(2, 0))
		n.releases()
		n.links[second] = keeping(2, 127)
		for _, emptied := range []responder{refuse, keeping(0, 0), keeping(3, 0)} {
			n.links[first] = emptied
			require.True(t, n.releases().chain.HasBody(5))
		}
	})
}
