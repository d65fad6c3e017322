package rig

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/durable"
)

// MigratedFile is what the next release's migration leaves in a data folder.
const MigratedFile = "migrated"

// NextSuffix ends the version of the next release.
const NextSuffix = "+next"

// Upgrade has the node of a rig folder play the next release from its next start on.
func Upgrade(folder string) error { return os.WriteFile(upgradedFile(folder), nil, 0o644) }

func upgradedFile(folder string) string { return filepath.Join(folder, "upgraded") }

// releaseFor stands in for a release that does not exist yet, so that the node that is left behind
// can be this program as it ships. The stand-in knows one more rule version, whose rules are the
// same, and has one more format, which differs by one file.
func releaseFor(folder string, this service.Release) service.Release {
	_, err := os.Stat(upgradedFile(folder))
	if err != nil {
		return this
	}
	migration := func(disk vfs.FS, config *service.Config) error {
		file, err := disk.Create(disk.PathJoin(config.Data, MigratedFile), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close(), durable.SyncDir(disk, config.Data))
	}
	return service.Release{Version: this.Version + NextSuffix, NewestRules: this.NewestRules + 1, Migrations: append(this.Migrations, migration)}
}
