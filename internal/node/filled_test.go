package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/knownbug"
	"github.com/tallyport/quillway/internal/standing"
	"github.com/tallyport/quillway/internal/sys/alarm"
	"github.com/tallyport/quillway/ledger"
)

// A filledDisk is filled by another program just before one of the node's writes, and so after any check for room.
type filledDisk struct {
	vfs.FS
	writesLeft atomic.Int64 // it is full while this is below zero
	claimsRoom bool         // as a disk does that is out of inodes
}

func newFilledDisk(under vfs.FS) *filledDisk {
	d := new(filledDisk)
	d.free()
	d.FS = errorfs.Wrap(under, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpRename, errorfs.OpLink, errorfs.OpRemove:
			if d.writesLeft.Add(-1) < 0 {
				return syscall.ENOSPC
			}
		default:
		}
		return nil
	}))
	return d
}

func (d *filledDisk) free() { d.writesLeft.Store(1 << 60) }

func (d *filledDisk) isFull() bool { return d.writesLeft.Load() < 0 }

func (d *filledDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isFull() && !d.claimsRoom {
		return vfs.DiskUsage{TotalBytes: 100e9}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100e9, AvailBytes: 90e9}, nil
}

func TestASignerOutlastsADiskThatFillsBeforeAnyOfItsWrites(t *testing.T) {
	for _, kind := range []struct{ keepsAll, claimsRoom bool }{{}, {keepsAll: true}, {claimsRoom: true}} {
		t.Run(fmt.Sprintf("%+v", kind), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newClusterWith(t, func(g *ledger.Genesis) { g.BlockIntervalMillis = 250 }, 1)
				signer := c.signers[0]
				disk := newFilledDisk(signer.config.FS)
				signer.config.FS, signer.config.KeepBodies, disk.claimsRoom = disk, kind.keepsAll, kind.claimsRoom
				c.start()
				c.confirm(0)
				for writes := range uint64(40) {
					require.NoError(t, c.baseChain.Mine(t.Context()))
					disk.writesLeft.Store(int64(writes))
					c.until("the disk is full", disk.isFull)
					time.Sleep(2 * time.Second)
					if writes == 0 {
						time.Sleep(20 * time.Second)
						require.True(t, signer.Alarms().Raised(alarm.DiskFull))
						require.Equal(t, standing.DiskFull, standing.Own{Condition: signer.Condition()}.Unready(time.Now()))
					}
					disk.free()
					c.confirm(writes + 1)
				}

				disk.writesLeft.Store(0)
				c.until("the disk is full", disk.isFull)
				signer.stop() // which must neither hang nor fail
			})
		})
	}
}

func TestASignerOutlastsADiskThatRefusesOnlyItsSyncs(t *testing.T) {
	if knownbug.Expect(t, "the signer has stopped") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		signer := c.signers[0]
		var full atomic.Bool
		signer.config.FS = errorfs.Wrap(signer.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				return syscall.ENOSPC
			}
			return nil
		}))
		signer.open()
		full.Store(true)
		startAll(c.producer, c.gateway)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, signer.Run(ctx), "the signer has stopped")
	})
}
