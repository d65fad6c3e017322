package rig

import (
	"os"
	"path/filepath"

	"github.com/tallyport/quillway/internal/node/service"
)

// NextSuffix ends the version of the next release.
const NextSuffix = "+next"

// Upgrade has the node of a rig folder play the next release from its next start on, or this one again.
func Upgrade(folder string, next bool) error {
	if !next {
		return os.RemoveAll(upgradedFile(folder))
	}
	return os.WriteFile(upgradedFile(folder), nil, 0o644)
}

func upgradedFile(folder string) string { return filepath.Join(folder, "upgraded") }

// releaseFor stands in for a release that does not exist yet, so that the node that is left behind
// can be this program as it ships. The stand-in knows one more rule version, whose rules are the same.
func releaseFor(folder string, this service.Release) service.Release {
	if _, err := os.Stat(upgradedFile(folder)); err == nil {
		this.Version, this.NewestRules = this.Version+NextSuffix, this.NewestRules+1
	}
	return this
}
