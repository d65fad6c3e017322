package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A farBucket takes as long as S3, and refuses every write while it is down.
type farBucket struct {
	bucket.Bucket
	down atomic.Bool
}

func (b *farBucket) Put(ctx context.Context, name string, data []byte) error {
	if !wait.For(ctx, 80*time.Millisecond) || b.down.Load() {
		return errors.New("the bucket is down")
	}
	return b.Bucket.Put(ctx, name, data)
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
	bucket *farBucket
	paid   uint64
}

func startBackedUp(t *testing.T, interval time.Duration) *backedUpCluster {
	c := &backedUpCluster{bucket: &farBucket{Bucket: bucket.Folder{FS: vfs.NewMem(), Dir: "bucket"}}}
	c.cluster = newClusterWith(t, func(g *ledger.Genesis) { g.BlockIntervalMillis = uint64(interval.Milliseconds()) }, 1, 1, 1, 1)
	c.gateway.config.KeepBodies, c.gateway.config.Archive = true, &archive.Options{Bucket: c.bucket, NoParquet: true}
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
	}
	c.bucket.down.Store(false)
	began := time.Now()
	c.start()
	c.pay()
	require.Less(c.t, time.Since(began), 30*time.Second)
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
