package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/internal/votes"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

// A darkBucket cannot be listed while it is dark.
type darkBucket struct {
	bucket.Bucket
	dark atomic.Bool
}

func (b *darkBucket) Sizes(ctx context.Context, folder string) (map[string]int64, error) {
	if b.dark.Load() {
		return nil, errors.New("the bucket is down")
	}
	return b.Bucket.Sizes(ctx, folder)
}

// A keptCluster has four signers, and three keepers whose buckets are on disks of their own.
type keptCluster struct {
	*cluster
	keepers []*host
	buckets []*darkBucket
}

func newKept(t *testing.T, amend ...func(*ledger.Genesis)) *keptCluster {
	names := []string{"gateway", "second", "third"}
	c := &keptCluster{cluster: newClusterWith(t, func(g *ledger.Genesis) {
		for _, name := range names[1:] {
			g.Settings.Gateways = append(g.Settings.Gateways, ledger.Member{Name: name, Key: ledger.KeyOf(ledgertest.Key(name))})
		}
		for _, apply := range amend {
			apply(g)
		}
	}, 1, 1, 1, 1)}
	c.keepers = []*host{c.gateway}
	for _, name := range names[1:] {
		h := &host{cluster: c.cluster, stop: func() {}, config: c.gateway.config}
		h.config.Key = ledgertest.Key(name)
		h.config.Connect = func(handler peer.Handler) (peer.Network, error) { return c.plug(h.key(), handler), nil }
		h.config.ConnectEarly = h.config.Connect
		t.Cleanup(func() { h.stop() })
		c.keepers = append(c.keepers, h)
	}
	for _, h := range c.keepers {
		b := &darkBucket{Bucket: bucket.Folder{FS: vfs.NewMem(), Dir: "bucket"}}
		c.buckets = append(c.buckets, b)
		h.config.KeepBodies, h.config.Archive = true, &archive.Options{Bucket: b, NoParquet: true, IsOutside: func() bool { return true }}
	}
	for _, h := range c.everyone() {
		h.config.FS = vfs.NewCrashableMem()
		require.NoError(t, votes.Create(h.config.FS, h.config.VotesDir, h.key()))
	}
	return c
}

func runningKept(t *testing.T, amend ...func(*ledger.Genesis)) *keptCluster {
	c := newKept(t, amend...)
	startAll(c.everyone()...)
	c.confirm(0)
	time.Sleep(tailLag)
	return c
}

// tailLag is how long a block may take to reach the buckets.
const tailLag = 1500 * time.Millisecond

func withStandIns(g *ledger.Genesis) { g.Settings.SetStandIns(true) }

// everyone leaves out the dead.
func (c *keptCluster) everyone(dead ...*host) []*host {
	return slices.DeleteFunc(slices.Concat(c.signers, c.keepers, []*host{c.producer}), func(h *host) bool { return slices.Contains(dead, h) })
}

// requireBlocksWithin returns once two more blocks have reached the first keeper.
func (c *keptCluster) requireBlocksWithin(limit time.Duration) {
	c.t.Helper()
	began, height := time.Now(), c.gateway.Chain().Tip().Height
	c.until("blocks go on", func() bool { return c.gateway.Chain().Tip().Height >= height+2 })
	require.Less(c.t, time.Since(began), limit)
}

// goBackPastAPayment confirms one, lets it reach the buckets, and puts every disk back to before it.
func (c *keptCluster) goBackPastAPayment() (requireKept func(...*host)) {
	putBack := takeImages(c.everyone()...)
	requireKept = c.confirmForGood(1)
	time.Sleep(tailLag)
	putBack()
	return requireKept
}

// recoverLostVotes follows the guide, once the signers have found their own votes in the buckets' certificates.
func (c *keptCluster) recoverLostVotes() {
	lost := slices.DeleteFunc(slices.Clone(c.signers), func(h *host) bool { return !h.Condition().LostVotes })
	stopAll(lost...)
	for _, h := range lost {
		require.NoError(c.t, AcceptLostVotes(h.config.FS, h.config.VotesDir, h.key()))
	}
	startAll(lost...)
	c.confirm(2)
}

func TestOldDisksOnEveryNodeReplaceNoBlockThatHasReachedTheBuckets(t *testing.T) {
	t.Parallel()
	for name, amend := range map[string]func(*ledger.Genesis){
		"version 1": under(ledger.FirstRuleVersion), "version 3": under(3), "by default": func(*ledger.Genesis) {}, "with stand-ins": withStandIns,
		"quick blocks": func(g *ledger.Genesis) { g.BlockIntervalMillis = 100 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := runningKept(t, amend)
				requireKept := c.goBackPastAPayment()
				startAll(c.everyone()...)
				requireKept(c.everyone()...)
				c.recoverLostVotes()
				requireKept(c.everyone()...)
			})
		})
	}
}

func TestStandInsReplaceNoBlockThoughADeadSignerHasTheOnlyDiskWithIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := runningKept(t, withStandIns)
		requireKept := c.goBackPastAPayment()
		living := c.everyone(c.signers[3], c.keepers[2])
		startAll(living...)
		requireKept(living...)
		require.Equal(t, uint64(2), c.gateway.nonce())
	})
}

// The keepers cannot check the certificates in their tails until they have followed the switch.
func TestBucketsBringBackAChangeOfSignersThatEveryDiskHasForgotten(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := runningKept(t)
		putBack := takeImages(c.everyone()...)
		next := ledger.SignerSet{Generation: 1, Signers: slices.Clone(c.keys.Set.Signers[1:])}
		require.NoError(t, c.gateway.OfferSwitch(c.keys.Approve(c.genesis.ChainID(), 1, &next, &c.genesis.Settings)))
		c.until("the set has changed", func() bool { return c.gateway.Chain().Tip().NextEpochNumber() == 1 })
		requireKept := c.confirmForGood(1)
		time.Sleep(tailLag)
		putBack()
		startAll(c.everyone()...)
		requireKept(c.everyone()...)
		require.Equal(t, uint64(2), c.gateway.nonce())
	})
}

func TestAColdStartWaitsForHalfOfTheBucketsAndOneDeadBucketStopsNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := runningKept(t)
		stopAll(c.everyone()...)
		for _, b := range c.buckets[1:] {
			b.dark.Store(true)
		}
		startAll(c.everyone()...)
		time.Sleep(time.Minute)
		for _, h := range c.everyone() {
			require.Equal(t, []ledger.Key{c.keepers[1].key(), c.keepers[2].key()}, h.Awaited())
			require.True(t, h.Alarms().Raised(alarm.StartBlocked))
		}
		c.buckets[1].dark.Store(false)
		c.requireBlocksWithin(45 * time.Second)
	})
}

func TestBucketsThatComeBackLongAfterTheDisksStillSaveABlock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := runningKept(t, withStandIns)
		requireKept := c.goBackPastAPayment()
		for _, dark := range []bool{true, false} {
			for _, b := range c.buckets {
				b.dark.Store(dark)
			}
			if dark {
				startAll(c.everyone()...)
			}
			requireKept(c.everyone()...)
		}
		require.Equal(t, uint64(2), c.gateway.nonce())
	})
}

func TestWithStandInsAColdStartNeedsNeitherAQuarterOfTheWeightNorOneKeeper(t *testing.T) {
	t.Parallel()
	for _, interval := range []uint64{2000, 100} {
		t.Run(fmt.Sprint(interval, " ms"), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := runningKept(t, withStandIns, func(g *ledger.Genesis) { g.BlockIntervalMillis = interval })
				stopAll(c.everyone()...)
				startAll(c.everyone(c.signers[3], c.keepers[2])...)
				c.requireBlocksWithin(20 * time.Second)
				c.confirm(1)
			})
		})
	}
}

func TestBucketsStandInOnlyByTheSettingAndOnlyIfMostAreOutside(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		amend  []func(*ledger.Genesis)
		inside int
	}{"no setting": {nil, 0}, "two are inside": {[]func(*ledger.Genesis){withStandIns}, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				k := runningKept(t, c.amend...)
				stopAll(k.everyone()...)
				for _, h := range k.keepers[:c.inside] {
					h.config.Archive.IsOutside = nil
				}
				living := k.everyone(k.signers[3])
				startAll(living...)
				requireWaitFor(k.signers[3], living...)
				require.Equal(t, tenure.Wary, k.gateway.Condition().Phase)
			})
		})
	}
}

// sharing has the first two keepers use one bucket.
func sharing(t *testing.T, amend ...func(*ledger.Genesis)) *keptCluster {
	c := newKept(t, amend...)
	c.keepers[1].config.Archive.Bucket = c.buckets[0]
	startAll(c.everyone()...)
	c.confirm(0)
	time.Sleep(5 * time.Second)
	stopAll(c.everyone()...)
	return c
}

func TestOneDeadBucketOfTwoStopsNoColdStartThoughTwoKeepersShareIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := sharing(t)
		dead := bucket.Folder{FS: vfs.NewMem(), Dir: "unmounted", MustExist: true}
		c.keepers[0].config.Archive.Bucket, c.keepers[1].config.Archive.Bucket = dead, dead
		startAll(c.everyone()...)
		c.requireBlocksWithin(45 * time.Second)
	})
}

func TestASharedBucketAloneStandsInForNobodyInWhateverOrderItsKeepersStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := sharing(t, withStandIns)
		startAll(c.everyone(c.keepers[1:]...)...)
		for range 2 {
			time.Sleep(10 * time.Second)
			c.keepers[1].stop()
			c.keepers[1].start()
		}
		requireWaitFor(c.keepers[2], c.everyone(c.keepers[2])...)
	})
}

func TestAKeeperStandsInThoughItsBucketIsMountedAfterItsStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := runningKept(t, withStandIns)
		stopAll(c.everyone()...)
		var mounted atomic.Bool
		c.keepers[1].config.Archive.IsOutside = mounted.Load
		startAll(c.everyone(c.signers[3], c.keepers[2])...)
		time.Sleep(10 * time.Second)
		mounted.Store(true)
		c.requireBlocksWithin(20 * time.Second)
	})
}
