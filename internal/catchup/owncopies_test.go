package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestWithNoSnapshotLeftAKeeperReplaysItsBucket(t *testing.T) {
	for name, anchored := range map[string]uint64{"on a young chain": 120, "on one whose heads it has skipped": snapshotLagBlocks + 60} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && anchored > snapshotLagBlocks {
				t.Skip("it needs four thousand blocks")
			}
			holding(t, 1, anchored+archive.SegmentBlocks, func(t *testing.T, w *world) {
				objects := bucket.Folder{FS: vfs.NewMem(), Dir: "bucket"}
				archiveOf := func(c *chain.Chain) *archive.Archive {
					return archive.New(archive.Config{
						Options: archive.Options{Bucket: objects, NoParquet: true}, Genesis: w.honest.Genesis, Chain: c,
						Key: ledgertest.Key("keeper"), Alarms: alarm.NewBoard(nil, nil),
					})
				}
				w.traceBlocks = 20
				w.settle(w.honest.Anchor(1))
				w.settle(w.honest.Anchor(anchored))
				for range 20 {
					w.mine()
				}
				n, other := w.node(w.honest.Open(vfs.NewMem()), true), w.holder(w.honest, anchored)
				w.honest.Chain().SetFinal(w.honest.Height())
				writing, stop := context.WithTimeout(t.Context(), time.Minute)
				defer stop()
				require.NoError(t, archiveOf(w.honest.Chain()).Run(writing, n))

				kept := archiveOf(n.chain)
				n.archive, n.backup = kept, kept.Backup()
				require.NoError(t, kept.Backup().Refresh(t.Context()))
				for i := range 4 { // they have kept only the anchors' links
					n.linkSigner(i, func(ctx context.Context, r request) ([]byte, error) {
						if r.kind != kindLink {
							return nil, nil
						}
						return other.respond(ctx, r)
					})
				}
				run(t, func(ctx context.Context) error { return kept.Run(ctx, n) })
				n.start()
				time.Sleep(time.Minute)
				require.Equal(t, w.honest.Hash(w.honest.Height()/archive.SegmentBlocks*archive.SegmentBlocks-1), n.chain.Tip().Hash, "it is at block %d: %v", n.chain.Tip().Height, n.Stalled())
			})
		})
	}
}

// A crawlingBucket gives each reader 300 KB a second.
type crawlingBucket struct{ bucket.Bucket }

func (b crawlingBucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := b.Bucket.Get(ctx, name, offset, length)
	if !wait.For(ctx, time.Duration(len(data))*time.Second/300_000) {
		return nil, ctx.Err()
	}
	return data, err
}

func TestAKeeperWithASlowBucketGivesAPeerALargeBlock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2)
		w.honest.Add(10_000, func(*ledger.Block) {}).Grow(archive.SegmentBlocks).Chain().SetFinal(archive.SegmentBlocks)
		keeper, n := w.holder(w.honest, 0), w.holder(w.honest, 0)
		kept := archive.New(archive.Config{
			Options: archive.Options{Bucket: crawlingBucket{bucket.Folder{FS: vfs.NewMem(), Dir: "bucket"}}, NoParquet: true},
			Genesis: w.honest.Genesis, Chain: w.honest.Chain(), Key: ledgertest.Key("keeper"), Alarms: alarm.NewBoard(nil, nil),
		})
		keeper.archive = kept
		run(t, func(ctx context.Context) error { return kept.Run(ctx, keeper) })
		time.Sleep(time.Minute)
		n.link(func(ctx context.Context, r request) ([]byte, error) {
			return keeper.serveArchived(ctx, ledger.Key{}, r)
		})
		block, err := n.FetchBody(t.Context(), &w.honest.Blocks[1].Head)
		require.NoError(t, err)
		require.Len(t, block.Transfers, 10_000)
	})
}
