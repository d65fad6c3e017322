package node

import (
	"context"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/lab/memfs"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/internal/sys/vfs"
	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

// A smallDisk says that it has 100 MB left.
type smallDisk struct{ vfs.FS }

func (smallDisk) Space(string) (vfs.Space, error) {
	return vfs.Space{FreeBytes: 100e6, TotalBytes: 200e6}, nil
}

type fullBucket struct{ bucket.Bucket }

func (fullBucket) Put(context.Context, string, []byte) error { return syscall.ENOSPC }

func TestASignerSaysHowManyDaysItsDiskHasLeftWhenAnchorsStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.genesis.Base.IntervalMillis = 1000 // and nobody mines
		signer := c.signers[0]
		signer.config.FS = smallDisk{signer.config.FS}
		c.start()
		c.confirm(0)
		require.Zero(t, signer.DiskOutlook())

		time.Sleep(time.Minute)
		outlook := signer.DiskOutlook()
		require.InDelta(t, 100e6/(1024*43_200), outlook.DaysLeft, 0.1, "empty blocks, 2 s apart")
		require.Contains(t, outlook.Warning(), "not becoming final")
	})
}

func TestASignerKeepsFinalBlocksWhileTheListedGatewayIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.gateway.config.KeepBodies = true
		signer := c.signers[0]
		signer.start()
		c.producer.start()
		time.Sleep(200 * c.genesis.BlockInterval())
		// The node keeps setting the true final height, which is 0 here, so each look sets it again.
		hasDropped := func(h *host) bool {
			h.Chain().SetFinal(h.Chain().Tip().Height)
			return h.Chain().FirstBody() > 1
		}
		c.until("the producer has dropped blocks", func() bool { return hasDropped(c.producer) })
		require.Never(t, func() bool { return hasDropped(signer) }, 10*time.Second, 10*time.Millisecond)

		c.gateway.start()
		c.until("the gateway has every block", func() bool { return c.gateway.caughtUp() && c.gateway.Gap().Len() == 0 })
		c.until("the signer has dropped blocks", func() bool { return hasDropped(signer) })
	})
}

func TestEachCauseOfGrowthIsNamedWithTheDaysThatItLeaves(t *testing.T) {
	const blockBytes = 1024 + ledger.MinTransferBytes // a story's blocks have one transfer
	keepAll := func(h *host) { h.config.KeepBodies = true }
	toFolder := func(h *host) {
		h.config.KeepBodies, h.history = true, &archive.Options{Bucket: bucket.Folder{FS: h.config.FS, Dir: "history"}, WindowBytes: 1 << 20}
	}
	for name, want := range map[string]struct {
		role       tenure.Role
		configure  func(*host)
		alarm      bool
		cause      string
		blockBytes int
	}{
		"a signer that prunes":      {role: tenure.Signer, configure: func(*host) {}},
		"a gateway that prunes":     {role: tenure.Gateway, configure: func(*host) {}},
		"a disk that does not say":  {role: tenure.Signer, configure: func(h *host) { h.config.KeepBodies, h.config.FS = true, memfs.New() }},
		"a signer that keeps all":   {tenure.Signer, keepAll, false, "retention is all", blockBytes},
		"a gateway that keeps all":  {tenure.Gateway, keepAll, false, "retention is all", blockBytes + indexBytesPerTransfer},
		"an archive in a folder":    {tenure.Gateway, toFolder, false, "goes to a folder", blockBytes + archiveBytesPerTransfer},
		"an archive that is broken": {tenure.Gateway, toFolder, true, "cannot go to the bucket", blockBytes + indexBytesPerTransfer},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, story, _ := newStoried(t)
			story.Add(1, func(b *ledger.Block) { b.TimeMillis = story.Signed[2].TimeMillis + 1 }) // as when dates wait for real time
			n := map[tenure.Role]*host{tenure.Signer: c.signers[0], tenure.Gateway: c.gateway}[want.role]
			n.config.FS = smallDisk{n.config.FS}
			want.configure(n)
			if want.alarm {
				n.history.Bucket = fullBucket{n.history.Bucket}
			}
			n.openScripted()
			require.Zero(t, n.DiskOutlook(), "%s: with no blocks there is no rate", name)
			story.Tell(n.Chain(), story.Height())
			if want.alarm {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				go func() { _ = n.asGateway.archive.Run(ctx, n.syncer) }()
				c.until("the archive fails", func() bool { return n.alarms().Has(alarm.ArchiveFailing) })
			}
			outlook := n.DiskOutlook()
			if want.cause == "" {
				require.Zero(t, outlook, name)
				return
			}
			require.Contains(t, outlook.Cause, want.cause, name)
			require.InEpsilon(t, 100e6/float64(want.blockBytes*43_200), outlook.DaysLeft, 0.005, name)
		})
	}
}

func TestOnlyADiskThatWillBeFullWithinAWeekIsWarnedOfOnceAnHour(t *testing.T) {
	require.Empty(t, DiskOutlook{}.Warning())
	require.Empty(t, DiskOutlook{Cause: "some", DaysLeft: DiskWarningDays}.Warning())
	synctest.Test(t, func(t *testing.T) {
		c, story, _ := newStoried(t)
		n, log := c.signers[0], new(strings.Builder)
		n.config.FS, n.config.KeepBodies = smallDisk{n.config.FS}, true
		n.openScripted()
		n.log = slog.New(slog.NewTextHandler(log, nil))
		warningsIn := func(period time.Duration) int {
			ctx, cancel := context.WithTimeout(t.Context(), period)
			defer cancel()
			require.NoError(t, n.watchDisk(ctx))
			return strings.Count(log.String(), "level=WARN")
		}
		require.Zero(t, warningsIn(time.Minute))
		story.Tell(n.Chain(), story.Height())
		require.Equal(t, 2, warningsIn(90*time.Minute))
	})
}
