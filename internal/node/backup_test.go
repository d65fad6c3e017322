package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A farBucket takes as long as S3, and refuses every write while it is down.
type farBucket struct {
	bucket.Bucket
	down atomic.Bool
	only atomic.Value // a folder, outside which it takes nothing
}

func (b *farBucket) Put(ctx context.Context, name string, data []byte) error {
	if !wait.For(ctx, 80*time.Millisecond) || b.down.Load() || b.refuses(name) {
		return errors.New("the bucket is down")
	}
	return b.Bucket.Put(ctx, name, data)
}

func (b *farBucket) refuses(name string) bool {
	only, _ := b.only.Load().(string)
	return only != "" && !strings.HasPrefix(name, only)
}

func (b *farBucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if !wait.For(ctx, 30*time.Millisecond) {
		return nil, ctx.Err()
	}
	return b.Bucket.Get(ctx, name, offset, length)
}

// A backedUpCluster has a gateway whose bucket is on a disk of its own.
type backedUpCluster struct {
	*cluster
	bucket      *farBucket
	paid        uint64
	keepersLead time.Duration // how long before the others it starts again
	patience    time.Duration // beyond the usual, for a restore
}

func startBackedUp(t *testing.T, interval time.Duration, edits ...func(*Config)) *backedUpCluster {
	c := &backedUpCluster{bucket: &farBucket{Bucket: bucket.Folder{FS: vfs.NewMem(), Dir: "bucket"}}}
	c.cluster = newClusterWith(t, func(g *ledger.Genesis) { g.BlockIntervalMillis = uint64(interval.Milliseconds()) }, 1, 1, 1, 1)
	c.gateway.config.KeepBodies, c.gateway.config.Archive = true, &archive.Options{Bucket: c.bucket, NoParquet: true}
	for _, h := range c.hosts() {
		for _, edit := range edits {
			edit(&h.config)
		}
	}
	t.Cleanup(func() { time.Sleep(time.Second) }) // for the requests that a stop leaves behind
	c.start()
	return c
}

func (c *backedUpCluster) pay() {
	c.confirm(c.paid)
	c.paid++
}

func (c *backedUpCluster) anchor() {
	posting := ledger.NewPosting(c.genesis.ChainID(), c.producer.config.Key, c.gateway.Chain().Tip().Anchor(), 0)
	require.NoError(c.t, c.producer.config.Source.Post(c.t.Context(), posting.Op(), 0))
	require.NoError(c.t, c.baseChain.Mine(c.t.Context()))
}

// loseEveryData stops every node at once, deletes its data, and requires that payments go on from the last confirmed block.
func (c *backedUpCluster) loseEveryData() {
	last := c.gateway.Chain().Tip()
	c.bucket.down.Store(true)
	stopAll(c.hosts()...)
	require.Less(c.t, c.gateway.Archive().Backup().Top(), last.Height, "the bucket should have been behind")
	for _, h := range c.hosts() {
		require.NoError(c.t, h.config.FS.RemoveAll("data"))
		files, _ := h.config.FS.List("votes/recent")
		for _, name := range files { // signers drop these only for two keepers, and this network has one
			if name < fmt.Sprintf("%012d", c.gateway.Archive().Through()) {
				require.NoError(c.t, h.config.FS.Remove("votes/recent/"+name))
			}
		}
	}
	c.bucket.down.Store(false)
	began := time.Now()
	c.gateway.start()
	time.Sleep(c.keepersLead)
	startAll(append(c.signers, c.producer)...)
	c.pay()
	require.Less(c.t, time.Since(began), 30*time.Second+c.patience)
	hash, err := c.gateway.Chain().HashAt(last.Height)
	require.NoError(c.t, err)
	require.Equal(c.t, last.Hash, hash)
	require.Equal(c.t, c.paid, c.gateway.nonce())
}

func TestPaymentsResumeWithNothingLostWhenEveryNodeLosesItsData(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{2 * time.Second, 50 * time.Millisecond} {
		for _, anchored := range []bool{false, true} {
			t.Run(fmt.Sprint(interval, " anchored ", anchored), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					c := startBackedUp(t, interval)
					for c.pay(); c.gateway.Chain().Tip().Height < 80 || anchored && len(c.gateway.Archive().Backup().Snapshots()) == 0; c.pay() {
						time.Sleep(10 * interval)
					}
					if c.pay(); anchored {
						c.anchor()
						c.pay()
					}
					c.loseEveryData()
				})
			})
		}
	}
}

func TestADeadBucketStopsNoBlockAndTheVotesCoverItsAbsence(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startBackedUp(t, 200*time.Millisecond)
		c.pay()
		time.Sleep(3 * time.Second)
		c.bucket.down.Store(true)
		for range 15 {
			time.Sleep(time.Second)
			c.pay()
		}
		require.True(t, c.gateway.Alarms().Raised(alarm.ArchiveFailing))
		c.anchor()
		c.loseEveryData()
	})
}

func TestBlocksThatOnlyTheVotesHaveReachTheBucketThoughARestoreSkipsThem(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs hundreds of blocks")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startBackedUp(t, 200*time.Millisecond)
		c.pay()
		time.Sleep(3 * time.Second)
		c.bucket.only.Store("snapshots/")
		var paid []ledger.Hash
		for saved := uint64(0); saved < 300; time.Sleep(5 * time.Second) {
			paid = append(paid, c.payment(c.paid).ID(c.genesis.ChainID()))
			if c.pay(); len(c.gateway.Archive().Backup().Snapshots()) > 0 {
				saved = c.gateway.Archive().Backup().Snapshots()[0].Height
			}
		}
		c.anchor()
		c.loseEveryData()

		t.Log("Only now can the keeper take them, and no node's data has them.")
		for _, h := range c.hosts() {
			h.stop()
			for height := uint64(0); height < 256; height++ {
				_ = h.config.FS.Remove(fmt.Sprintf("data/chain/bodies/%012d.log", height))
			}
		}
		c.bucket.only.Store("")
		startAll(c.hosts()...)
		c.until("the bucket is whole", func() bool { return c.gateway.Archive().WholeBelow() > 300 })
		for _, id := range paid[:len(paid)/2] {
			found, err := c.gateway.Archive().Find(t.Context(), id, 0, 255)
			require.NoError(t, err)
			require.NotNil(t, found)
		}
	})
}

// Its old anchors are judged by the links in the bucket, so the time that a restore takes does not grow with the heads.
func TestAnOldChainComesBackFromItsBucketWithoutReadingItsOldHeads(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs hundreds of anchors")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startBackedUp(t, 200*time.Millisecond, func(config *Config) { config.TraceBlocks = 20 })
		for c.pay(); c.gateway.Base().Fork().Tip().Height < 150; c.anchor() {
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(12 * time.Second)
		batches, err := c.bucket.List(t.Context(), "links")
		require.NoError(t, err)
		require.NotEmpty(t, batches)
		c.pay()
		c.keepersLead = 2 * time.Second // or the first heads that it shows would cover all of so short a chain
		c.loseEveryData()
		require.Greater(t, c.gateway.Chain().FirstHead(), uint64(200))
		for _, h := range c.hosts() {
			c.until("it has every hash", func() bool { _, err := h.Chain().ProveHistory(1, h.Chain().Tip().Height); return err == nil })
		}
	})
}

func TestARestoreEndsInPaymentsWhateverBecameOfOneSegmentsHeads(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{"segments/000000000064/manifest"}, {"segments/000000000064", "spares/000000000064", "indexes"}} {
		t.Run(lost[0], func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startBackedUp(t, 200*time.Millisecond)
				for c.pay(); c.gateway.Chain().Tip().Height < 400; c.anchor() {
					time.Sleep(4 * time.Second)
					c.pay()
				}
				time.Sleep(12 * time.Second)
				c.pay()
				c.bucket.down.Store(true)
				for _, name := range lost {
					require.NoError(t, c.bucket.DeleteAll(t.Context(), name))
				}
				if len(lost) > 1 {
					c.patience = 30 * time.Second // for heads that may only be slow
				}
				c.loseEveryData()
				if len(lost) == 1 {
					c.until("no transfer is lost", func() bool { return c.gateway.Archive().WholeBelow() > 400 })
				}
			})
		})
	}
}

type linkBatch []finality.Link

func (l *linkBatch) Code(c *codec.Codec) { codec.List(c, (*[]finality.Link)(l), 1<<10) }

func TestAnOldChainComesBackThoughALinkInItsOnlyBucketIsDamaged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startBackedUp(t, 200*time.Millisecond, func(config *Config) { config.TraceBlocks = 20 })
		for c.pay(); c.gateway.Base().Fork().Tip().Height < 50; c.anchor() {
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(12 * time.Second)
		name := fmt.Sprintf("links/%012d", c.genesis.Base.Height+1)
		batch, _ := c.gateway.syncer.LinkBatch(c.genesis.Base.Height + 1)
		var links linkBatch
		require.NoError(t, codec.Decode(batch, &links))
		links[3].BaseHeight ^= 1 << 40 // no hash covers it
		require.NoError(t, c.bucket.Put(t.Context(), name, codec.Encode(&links)))
		c.pay()
		c.loseEveryData()
	})
}

func TestABucketHasTheLinkOfEachFinalAnchorBeforeItsBatchIsFull(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startBackedUp(t, 500*time.Millisecond)
		for range 2 {
			for range ledger.FinalDepth + 1 {
				c.pay()
				c.anchor()
			}
			time.Sleep(12 * time.Second)
			first := c.genesis.Base.Height + 1
			kept, next := c.gateway.syncer.LinkBatch(first)
			require.Zero(t, next, "the batch should not be full")
			require.NotEmpty(t, kept)
			require.Equal(t, [][]byte{kept}, c.gateway.Archive().Backup().LinkBatches(t.Context(), first))
		}
	})
}

// A slowRecent disk takes several blocks' time to open each file of a signer's newest blocks.
type slowRecent struct {
	vfs.FS
	interval time.Duration
}

func (d slowRecent) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.Contains(name, "recent/") {
		time.Sleep(5 * d.interval)
	}
	return d.FS.OpenReadWrite(name, category, options...)
}

func TestNoBlockIsConfirmedBeforeAQuorumHasItAndAllButAWindowOfCertificatesBesideTheVotes(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{200 * time.Millisecond, 1500 * time.Millisecond} { // the second has a window of one
		synctest.Test(t, func(t *testing.T) {
			c := startBackedUp(t, interval, func(config *Config) { config.FS = slowRecent{config.FS, interval} })
			c.until("blocks have been confirmed", func() bool {
				confirmed, saved := c.gateway.Chain().Tip(), 0
				for _, signer := range c.signers {
					top := signer.recent.Top()
					hasAll := top+confirmed.Window() >= confirmed.Height
					for height := max(min(top, confirmed.Height), 1); hasAll && height <= confirmed.Height; height++ {
						hash, err := c.gateway.Chain().HashAt(height)
						require.NoError(t, err)
						hasAll = signer.recent.Block(height, hash) != nil
					}
					if hasAll {
						saved++
					}
				}
				require.GreaterOrEqual(t, saved, 3, "at block %d", confirmed.Height)
				return confirmed.Height > 20
			})
		})
	}
}

// A smallVotes disk has so much room for a signer's copies of blocks.
type smallVotes struct{ vfs.FS }

func (d smallVotes) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	const totalBytes = 2 << 20
	if !strings.HasPrefix(dir, "votes") {
		return d.FS.GetDiskUsage(dir)
	}
	usage := vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes}
	names, err := d.List(dir)
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(dir, name)); err == nil {
			usage.AvailBytes -= min(usage.AvailBytes, uint64(info.Size()))
		}
	}
	return usage, err
}

func TestSignersRaiseAnAlarmBeforeTheirVotesDropABlockThatIsInNoBucket(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs a thousand blocks")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newKept(t, func(g *ledger.Genesis) { g.BlockIntervalMillis = 200 })
		signer, dead := c.signers[0], &farBucket{Bucket: c.buckets[0]}
		signer.config.FS, c.keepers[0].config.Archive.Bucket = smallVotes{signer.config.FS}, dead
		t.Cleanup(func() { time.Sleep(time.Second) }) // for the requests that a stop leaves behind
		startAll(c.everyone()...)
		c.confirm(0)
		dead.down.Store(true)
		stopAll(c.keepers[1:]...)
		for !signer.Alarms().Raised(alarm.VotesFilling) {
			require.Less(t, signer.Chain().Tip().Height, uint64(3000))
			time.Sleep(time.Second)
		}
		require.NotNil(t, signer.recent.Signed(1))
		dead.down.Store(false)
		c.until("the alarm ends", func() bool { return !signer.Alarms().Raised(alarm.VotesFilling) })
	})
}
