package salvage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

func TestAKeeperThatGaveItsChainUpStaysHaltedUntilThatIsOutOfItsBucket(t *testing.T) {
	r := newRuin(t)
	dir := r.backedUp()
	winner := r.Branch(99).Add(2, func(*ledger.Block) {})
	r.post(winner.Anchor(100))
	halted := func() *service.Config {
		keeper := r.keeper(dir, 129)
		node := keeper.open()
		require.NoError(t, node.ReadBase(t.Context()))
		view, _, err := node.JudgeAnchors(winner.Heads(), func(uint64) [][]finality.Link { return nil })
		require.NoError(t, errors.Join(err, node.Close()))
		require.True(t, view.Halted)
		return keeper.config
	}
	_, err := service.AcknowledgeAlarms(halted())
	require.NoError(t, err, "a gateway that keeps its chain keeps its bucket")

	loser := halted()
	require.NoError(t, os.RemoveAll(filepath.Join(loser.Data, "chain")))
	_, err = service.AcknowledgeAlarms(loser)
	require.ErrorContains(t, err, "bucket set-aside")
	_, err = archive.SetAside(t.Context(), bucket.Folder{FS: vfs.Default, Dir: dir}, ledger.Key{}, r.Genesis, 100)
	require.NoError(t, err)
	cleared, err := service.AcknowledgeAlarms(loser)
	require.NoError(t, err)
	require.NotEmpty(t, cleared)
}
