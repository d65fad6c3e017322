package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// A damagedArchive has lost blocks from 64 on, under a merged index.
type damagedArchive struct{ Archive }

func (damagedArchive) Through() uint64        { return 255 }
func (damagedArchive) WholeBelow() uint64     { return 64 }
func (damagedArchive) Recount() bool          { return true }
func (damagedArchive) Sought() chain.Coverage { return nil }

func (damagedArchive) Custody(uint64, int) (ledger.Hash, uint64, chain.Coverage) {
	return ledger.Hash{1}, 0, nil
}

func TestAKeeperThatIsAskedAboutItsBucketOwnsUpToDamage(t *testing.T) {
	w := newWorld(t, 2)
	keeper, n := w.holder(w.honest, 0), w.holder(w.honest, 0)
	keeper.archive = damagedArchive{}
	bucket, err := AskBucket(t.Context(), n, n.link(keeper.respond))
	require.NoError(t, err)
	require.EqualValues(t, 64, bucket.Archived)
}

type uncountedArchive struct{ damagedArchive }

func (uncountedArchive) Recount() bool { return false }

func TestAKeeperThatHasNotLookedAtItsBucketLatelyCallsNoneOfItWhole(t *testing.T) {
	keeper := &Syncer{archive: uncountedArchive{}}
	require.Zero(t, keeper.custody(chain.MaxHeight).archived)
	require.EqualValues(t, 256, keeper.custody(1).archived, "signers need no recount")
}
