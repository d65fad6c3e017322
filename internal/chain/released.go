package chain

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/chain/store"
	"github.com/tallyport/quillway/internal/sys/durable"
)

// A signer must tell the bodies that it dropped from those that it skipped or lost, which it has to fetch. So it records
// how far it has dropped them. The record is the name of an empty file, since a full disk must be able to write it.
const releasedPrefix = "released."

// DroppedBelow returns the height below which every body has been released. It is 0 if the disk does not say.
func (c *Chain) DroppedBelow() uint64 { return c.savedDropped.Load() }

func (c *Chain) loadDropped() error {
	names, err := c.config.FS.List(c.config.Dir)
	for _, name := range names {
		digits, isRecord := strings.CutPrefix(name, releasedPrefix)
		if below, err := strconv.ParseUint(digits, 10, 64); isRecord && err == nil {
			c.savedDropped.Store(max(c.DroppedBelow(), below))
		}
	}
	if err != nil || !c.config.MayHoldLater || c.config.HoldForGateways || c.DroppedBelow() == 0 {
		return err
	}
	// This signer now keeps every block, perhaps so that the buckets can go. It must never again say that they have some.
	c.savedDropped.Store(0)
	return writeReleased(c.config.FS, c.config.Dir, 0)
}

func (c *Chain) saveDropped(below uint64) error {
	if !c.config.HoldForGateways || below <= c.DroppedBelow() {
		return nil
	}
	if err := writeReleased(c.config.FS, c.config.Dir, below); err != nil {
		return fmt.Errorf("cannot write to %s; free some space or replace the disk, then start again: %w", c.config.Dir, err)
	}
	c.savedDropped.Store(below)
	return nil
}

// writeReleased removes the earlier records last. If a crash leaves several, the highest counts.
func writeReleased(disk vfs.FS, dir string, below uint64) error {
	record := fmt.Sprintf("%s%012d", releasedPrefix, below)
	if err := durable.WriteFile(disk, disk.PathJoin(dir, record), nil); err != nil {
		return err
	}
	names, err := disk.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, releasedPrefix) && name != record {
			err = errors.Join(err, disk.Remove(disk.PathJoin(dir, name)))
		}
	}
	return errors.Join(err, durable.SyncDir(disk, dir))
}

// RecordReleased migrates a stopped signer's chain from format 2, in which its first file of bodies was the record.
func RecordReleased(disk vfs.FS, dir string) error {
	first, err := store.First(disk, disk.PathJoin(dir, bodiesDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return writeReleased(disk, dir, first)
}
