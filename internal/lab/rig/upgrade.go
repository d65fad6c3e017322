package rig

import (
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

// Upgrade has the node of a rig folder play the next release from its next start on, or this one again.
func Upgrade(folder string, next bool) error {
	if !next {
		return os.RemoveAll(upgradedFile(folder))
	}
	return os.WriteFile(upgradedFile(folder), nil, 0o644)
}

// AddMigration gives the next release of a rig folder's node one more format, which differs by one file. The node cannot go back.
func AddMigration(folder string) error { return os.WriteFile(migratesFile(folder), nil, 0o644) }

func migratesFile(folder string) string { return filepath.Join(folder, "migrates") }

func upgradedFile(folder string) string { return filepath.Join(folder, "upgraded") }

// releaseFor stands in for a release that does not exist yet, so that the node that is left behind
// can be this program as it ships. The stand-in knows one more rule version, whose rules are the same.
func releaseFor(folder string, this service.Release) service.Release {
	if _, err := os.Stat(upgradedFile(folder)); err == nil {
		this.Version, this.NewestRules = this.Version+NextSuffix, this.NewestRules+1
		if _, err := os.Stat(migratesFile(folder)); err == nil {
			this.Migrations = append(this.Migrations, func(disk vfs.FS, config *service.Config) error {
				return durable.WriteFile(disk, disk.PathJoin(config.Data, MigratedFile), nil)
			})
		}
	}
	return this
}
