package service

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/durable"
	"github.com/tallyport/quillway/ledger"
)

// formatVersion rises whenever a release cannot read an earlier one's data.
const formatVersion = 1

// A data folder's label is the name of an empty file, so that it appears in
// one step and no damage to the contents of files can alter it.
const labelPrefix = "quillway."

func label(role Role, chainID ledger.Hash) string {
	return fmt.Sprintf("%s%d.%s.%s", labelPrefix, formatVersion, role, chainID)
}

// LockFolder makes dir if need be, and keeps other processes out of it until
// the lock is closed or this process ends.
func LockFolder(disk vfs.FS, dir string) (io.Closer, error) {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(disk.PathJoin(dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w); if another process is using it, stop that one first", dir, err)
	}
	return lock, nil
}

// openData locks a data folder, and labels it if it is new.
func openData(disk vfs.FS, dir string, role Role, chainID ledger.Hash) (io.Closer, error) {
	lock, err := LockFolder(disk, dir)
	if err != nil {
		return nil, err
	}
	if err := checkLabel(disk, dir, role, chainID); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func checkLabel(disk vfs.FS, dir string, role Role, chainID ledger.Hash) error {
	names, err := disk.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if found, ok := strings.CutPrefix(name, labelPrefix); ok && strings.Count(found, ".") >= 2 {
			return compareLabel(dir, strings.Split(found, "."), role, chainID)
		}
	}
	file, err := disk.Create(disk.PathJoin(dir, label(role, chainID)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncDir(disk, dir), durable.SyncDir(disk, disk.PathDir(dir)))
}

func compareLabel(dir string, found []string, role Role, chainID ledger.Hash) error {
	switch {
	case found[0] != strconv.Itoa(formatVersion):
		return fmt.Errorf("%s has data in format %s, and this program reads format %d; run the release that wrote it, or set data to an empty folder to fetch the chain again",
			dir, found[0], formatVersion)
	case found[2] != chainID.String():
		return fmt.Errorf("%s has the data of chain %.8s, but the genesis is that of chain %s; check the setting genesis, or set data to an empty folder",
			dir, found[2], chainID.Short())
	case found[1] != string(role):
		return fmt.Errorf("%s has the data of a %s, not a %s; give each node a data folder of its own", dir, found[1], role)
	}
	return nil
}
