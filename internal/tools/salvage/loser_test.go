package salvage

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

// anchorRival returns a chain that forks at block 100.
func (r *ruin) anchorRival() *chaintest.Story {
	winner := r.Branch(99).Add(2, func(*ledger.Block) {})
	r.post(winner.Anchor(100))
	return winner
}

// haltedKeeper has seen the winner's anchor.
func (r *ruin) haltedKeeper(t *testing.T, dir string, winner *chaintest.Story) *service.Config {
	keeper := r.keeper(dir, 129)
	stopped := keeper.open()
	require.NoError(t, stopped.ReadBase(t.Context()))
	view, _, err := stopped.JudgeAnchors(winner.Heads(), func(uint64) [][]finality.Link { return nil })
	require.NoError(t, errors.Join(err, stopped.Close()))
	require.True(t, view.Halted)
	return keeper.config
}

func TestAKeeperThatGaveItsChainUpStaysHaltedUntilThatIsOutOfItsBucket(t *testing.T) {
	r := newRuin(t)
	dir, winner := r.backedUp(), r.anchorRival()
	_, err := service.AcknowledgeAlarms(r.haltedKeeper(t, dir, winner))
	require.NoError(t, err, "a gateway that keeps its chain keeps its bucket")

	loser := r.haltedKeeper(t, dir, winner)
	require.NoError(t, os.RemoveAll(filepath.Join(loser.Data, "chain")))
	_, err = service.AcknowledgeAlarms(loser)
	require.ErrorContains(t, err, "bucket set-aside")
	_, err = archive.SetAside(t.Context(), bucket.Folder{FS: vfs.Default, Dir: dir}, ledger.Key{}, r.Genesis, 100)
	require.NoError(t, err)
	cleared, err := service.AcknowledgeAlarms(loser)
	require.NoError(t, err)
	require.NotEmpty(t, cleared)
}

func TestAKeeperThatNeverSawTheRivalChainIsToldToSetItsOwnAsideToo(t *testing.T) {
	r := newRuin(t)
	dir := r.backedUp()
	loser := r.keeper(dir, 129).config
	require.NoError(t, os.RemoveAll(filepath.Join(loser.Data, "chain")))
	_, err := service.AcknowledgeAlarms(loser)
	require.ErrorContains(t, err, "bucket set-aside")
	_, err = archive.SetAside(t.Context(), bucket.Folder{FS: vfs.Default, Dir: dir}, ledger.Key{}, r.Genesis, 100)
	require.NoError(t, err)
	_, err = service.AcknowledgeAlarms(loser)
	require.NoError(t, err)
}

func TestAKeeperWhoseAlarmsWereClearedTooEarlyDoesNotStartOnTheLosersBucket(t *testing.T) {
	if knownbug.Expect(t, "it would fetch the loser back") {
		return
	}
	r := newRuin(t)
	dir, winner := r.backedUp(), r.anchorRival()
	loser := r.haltedKeeper(t, dir, winner)
	_, err := service.AcknowledgeAlarms(loser)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(loser.Data, "chain")))
	_, err = service.CreateKeys(loser.Role, loser.Key, loser.Votes)
	require.NoError(t, err)
	loser.Listen, loser.API = "127.0.0.1:0", "127.0.0.1:0"
	ctx, stop := context.WithCancel(t.Context())
	err = service.Run(ctx, loser, service.Env{Release: service.ThisRelease(""), OnNode: func(n *node.Node) {
		defer stop()
		backup := n.Archive().Backup()
		require.NoError(t, backup.Refresh(ctx))
		require.Less(t, backup.Top(), uint64(100), "it would fetch the loser back")
	}})
	if stop(); err != nil {
		require.ErrorContains(t, err, "bucket set-aside")
	}
}
