package catchup

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func TestWithSparesASignerReleasesWhatEnoughSeparateBucketsHaveOnceThatIsDue(t *testing.T) {
	in, away, failing := keeperIn, keeper{}, keeper{bucket: ledger.Hash{9}, reach: 91, failing: true}
	for name, c := range map[string]struct {
		keepers     []keeper
		notDue, due uint64
	}{
		"all have it":                 {[]keeper{in(1, 91), in(2, 91), in(3, 91)}, 91, 91},
		"one is slow":                 {[]keeper{in(1, 91), in(2, 51), in(3, 71)}, 51, 71},
		"one is away":                 {[]keeper{in(1, 91), in(2, 71), away}, 0, 71},
		"two are away":                {[]keeper{in(1, 91), away, away}, 0, 0},
		"one has no bucket":           {[]keeper{in(1, 91), in(2, 71), {noBucket: true}}, 0, 71},
		"the two that are left share": {[]keeper{in(1, 91), in(1, 91), away}, 0, 0},
		"a name is not yet sure":      {[]keeper{in(1, 91), in(0, 91), away}, 0, 0},
		"one fails its audit":         {[]keeper{in(1, 91), in(2, 71), failing}, 71, 71},
		"and another is away":         {[]keeper{in(1, 91), away, failing}, 0, 0},
		"two fail, and all claim it":  {[]keeper{in(1, 91), failing, failing}, 0, 0},
	} {
		require.Equal(t, c.notDue, decideWithSpares(c.keepers, 2, 0).below, name)
		require.Equal(t, c.due, decideWithSpares(c.keepers, 2, 1000).below, "%s, and it is due", name)
	}
	require.Equal(t, uint64(60), decideWithSpares([]keeper{in(1, 91), in(2, 71), away}, 2, 60).below)
	stuck := []keeper{in(1, 91), {name: "stuck", bucket: ledger.Hash{2}, reach: 71}, {name: "dead"}}
	require.Equal(t, []string{"stuck", "dead"}, decideWithSpares(stuck, 2, 0).Slowest)
	died := []keeper{in(1, 91), {name: "dead", reach: 40}}
	require.Equal(t, []string{"dead"}, decideWithSpares(died, 2, 0).Slowest, "it had archived some blocks, and there is no spare")
	require.Contains(t, decideWithSpares([]keeper{in(1, 91), in(1, 91), in(2, 91)}, 3, 0).Fault, "2 separate buckets")
	require.Empty(t, decideWithSpares([]keeper{in(1, 91), away, in(2, 91)}, 3, 0).Fault, "one that is away is not known to share a bucket")
}

func TestWithOneKeeperOfFiveDeadAndTwoLyingNoBlockIsLost(t *testing.T) {
	lies := []keeper{{noBucket: true, reach: math.MaxUint64}}
	for bucket := range byte(5) {
		lies = append(lies, keeperIn(bucket, 0), keeperIn(bucket, math.MaxUint64))
	}
	for _, first := range lies {
		for _, second := range lies {
			keepers := []keeper{first, {}, keeperIn(1, 51), second, keeperIn(2, 31)}
			require.LessOrEqual(t, decideWithSpares(keepers, 3, math.MaxUint64).below, uint64(51), "%v", keepers)
		}
	}
}

// sparing is an amendment to the newest rules, under which two of the listed gateways are enough.
func sparing(s *ledger.Settings) {
	s.RuleVersion = ledger.KeeperQuorum.Since()
	s.SetCopies(2)
}

const roomyBytes, halfFullBytes = 1 << 39, 1<<39 - 1

func (w *world) signerWithFree(freeBytes uint64) (*node, *atomic.Uint64) {
	free := new(atomic.Uint64)
	free.Store(freeBytes)
	return w.signer(nearlyFullDisk{vfs.NewMem(), free}).commits(w.honest.Height()), free
}

func TestASignerWaitsForADeadKeeperOnlyUntilItsDiskIsHalfFull(t *testing.T) {
	holdingUnder(t, sparing, 3, 130, func(t *testing.T, w *world) {
		n, free := w.signerWithFree(roomyBytes)
		n.link(keeping(1, 127))
		second := n.link(keeping(2, 127))
		n.link(refuse)
		require.True(t, n.releases().chain.HasBody(5))
		require.Equal(t, uint64(128), n.Holdup().Copied)

		free.Store(halfFullBytes)
		n.links[second] = refuse
		require.True(t, n.releases().chain.HasBody(5), "no shortage of disk makes one copy enough")
		require.Zero(t, n.Holdup().Copied)
		n.links[second] = keeping(2, 127)
		require.False(t, n.releases().chain.HasBody(5))
	})
}

func TestASignerWaitsForADeadKeeperOnlyForADay(t *testing.T) {
	holdingUnder(t, sparing, 3, 2, func(t *testing.T, w *world) {
		n, _ := w.signerWithFree(roomyBytes)
		tip := *n.chain.Tip()
		require.Zero(t, n.dueBelow(&tip))
		tip.Height = 43_200 + 7
		require.Equal(t, uint64(7), n.dueBelow(&tip))
	})
}

func TestWithNoCopiesTheNewestRulesStillNeedEveryKeeper(t *testing.T) {
	holdingUnder(t, func(s *ledger.Settings) { sparing(s); s.SetCopies(0) }, 3, 130, func(t *testing.T, w *world) {
		n, _ := w.signerWithFree(halfFullBytes)
		n.link(keeping(1, 127))
		n.link(keeping(2, 127))
		third := n.link(refuse)
		require.True(t, n.releases().chain.HasBody(5))
		n.links[third] = keeping(3, 127)
		require.False(t, n.releases().chain.HasBody(5))
	})
}

func TestAHalfFullDiskDropsWhatTheKeepersHaveThoughItIsNotFinal(t *testing.T) {
	for name, c := range map[string]struct {
		amend func(*ledger.Settings)
		free  uint64
		drops bool
	}{"half full": {sparing, halfFullBytes, true}, "roomy": {sparing, roomyBytes, false}, "version 2": {naming(ledger.NamedKeepers.Since(), 2), halfFullBytes, false}} {
		t.Run(name, func(t *testing.T) {
			holdingUnder(t, c.amend, 2, 130, func(t *testing.T, w *world) {
				n, _ := w.signerWithFree(c.free)
				n.link(keeping(1, 127))
				n.link(keeping(2, 127))
				n.releaseKept(t.Context())
				synctest.Wait()
				require.Zero(t, n.chain.Final())
				require.Equal(t, c.drops, !n.chain.HasBody(5))
			})
		})
	}
}

// A auditedArchive has every block of a story in its bucket, unless it is spoilt.
type auditedArchive struct {
	Archive
	story *chaintest.Story
	fail  error
	edit  func([]ledger.Transfer) []ledger.Transfer
	asked []uint64
}

func (a *auditedArchive) Through() uint64        { return a.story.Height() }
func (a *auditedArchive) Sought() chain.Coverage { return nil }

func (a *auditedArchive) Custody(uint64, int) (ledger.Hash, uint64, chain.Coverage) {
	return ledger.Hash{2}, 127, nil
}

func (a *auditedArchive) Signed(_ context.Context, height uint64) (*ledger.Signed, error) {
	a.asked = append(a.asked, height)
	return a.story.Signed[height], a.fail
}

func (a *auditedArchive) TransferRun(_ context.Context, height uint64, _ ledger.Hash, _ uint64) ([]ledger.Hash, []ledger.Transfer, error) {
	transfers := a.story.Blocks[height].Transfers // they are one run
	if a.edit != nil {
		transfers = a.edit(slices.Clone(transfers))
	}
	return nil, transfers, nil
}

// audited returns a signer that is short of room. Of its three keepers, the first is sound, the second has this archive, and the third is dead.
func audited(w *world) (*node, *auditedArchive) {
	n, _ := w.signerWithFree(halfFullBytes)
	in, keeper := &auditedArchive{story: w.honest}, w.node(w.honest.Open(vfs.NewMem()), true)
	keeper.archive = in
	n.link(keeping(1, 127))
	n.link(func(ctx context.Context, r request) ([]byte, error) {
		return keeper.Serve(ctx, ledger.Key{}, codec.Encode(&r))
	})
	n.link(refuse)
	n.releaseKept(w.t.Context())
	return n, in
}

// countsAfter reports whether both live keepers still count after so many audits.
func (n *node) countsAfter(audits int) bool {
	for range audits {
		n.auditOnce(n.world.t.Context())
	}
	n.releaseKept(n.world.t.Context())
	require.Equal(n.world.t, len(n.Holdup().Failing) == 0, n.Holdup().Copied > 0)
	return n.Holdup().Copied > 0
}

func TestAKeeperThatCannotGiveWhatItClaimsIsNoCopyUntilItDoes(t *testing.T) {
	holdingUnder(t, sparing, 3, 130, func(t *testing.T, w *world) {
		n, in := audited(w)
		require.True(t, n.countsAfter(20))
		require.Greater(t, len(slices.Compact(in.asked)), 10, "the blocks are drawn at random")

		in.fail, in.asked = errors.New("no such object"), nil
		require.True(t, n.countsAfter(maxAuditMisses-1), "a bucket may fail now and then")
		require.False(t, n.countsAfter(1))
		in.fail = &chain.Missing{Cause: chain.Sought}
		require.False(t, n.countsAfter(5))
		in.fail = nil
		require.True(t, n.countsAfter(1))
		require.Len(t, slices.Compact(in.asked), 1, "another block must not clear it")
	})
}

func TestOneWrongRunDiscountsAKeeperAndABlockThatIsGivenUpDoesNot(t *testing.T) {
	holdingUnder(t, sparing, 3, 130, func(t *testing.T, w *world) {
		n, in := audited(w)
		in.edit = func(transfers []ledger.Transfer) []ledger.Transfer {
			return append(transfers[1:], ledger.Payment{Amount: 1}.Sign(ledger.Hash{}, ledger.DevKey(9)))
		}
		require.False(t, n.countsAfter(1))
		in.fail = &chain.Missing{Cause: chain.GivenUp}
		require.True(t, n.countsAfter(1))

		in.fail, in.edit, in.story = nil, nil, w.honest.Branch(0).Grow(130)
		require.False(t, n.countsAfter(1), "its bucket has a rival chain")
	})
}
