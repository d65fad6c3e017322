package node

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

// A smallDisk says that it has 100 MB left.
type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 100e6, TotalBytes: 200e6}, nil
}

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
	keepAll := func(c *Config) { c.KeepBodies = true }
	toFolder := func(c *Config) {
		c.KeepBodies, c.Archive = true, &archive.Options{Bucket: bucket.Folder{FS: c.FS, Dir: "history"}, WindowBytes: 1 << 20}
	}
	for name, want := range map[string]struct {
		role       Role
		configure  func(*Config)
		alarm      bool
		cause      string
		blockBytes int
	}{
		"a signer that prunes":      {role: Signer, configure: func(*Config) {}},
		"a disk that does not say":  {role: Signer, configure: func(c *Config) { c.KeepBodies, c.FS = true, vfs.NewMem() }},
		"a signer that keeps all":   {Signer, keepAll, false, "retention is all", blockBytes},
		"a gateway that keeps all":  {Gateway, keepAll, false, "retention is all", blockBytes + indexBytesPerTransfer},
		"an archive in a folder":    {Gateway, toFolder, false, "goes to a folder", blockBytes + archiveBytesPerTransfer},
		"an archive that is broken": {Gateway, toFolder, true, "cannot go to the bucket", blockBytes + indexBytesPerTransfer},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, story, _ := newStoried(t)
			story.Add(1, func(b *ledger.Block) { b.TimeMillis = story.Signed[2].TimeMillis + 1 }) // as when dates wait for real time
			n := map[Role]*host{Signer: c.signers[0], Gateway: c.gateway}[want.role]
			n.config.FS = smallDisk{n.config.FS}
			want.configure(&n.config)
			n.openScripted()
			require.Zero(t, n.DiskOutlook(), "%s: with no blocks there is no rate", name)
			story.Tell(n.Chain(), story.Height())
			if want.alarm {
				n.Alarms().Raise(alarm.ArchiveFailing, "no answer")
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
