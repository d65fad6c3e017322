package service

import (
	"cmp"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/ledger"
)

// OutdatedStatus is the exit status of a node that stopped for rules that it does not know. Starting
// the same program again cannot help.
const OutdatedStatus = 78

// A Release is what one version of the program knows.
type Release struct {
	Version     string
	NewestRules uint32
	// Migrations[i] takes a node's folders from format i+1 to the next. One shuts every earlier release out, so that no node
	// could go back. Put new records in new files instead, or write them only under a new rule version (rules.go).
	Migrations []Migration
}

// A Migration changes a stopped node's files in place. It must have synced all that it wrote when it
// returns, and must be safe to run again after a crash at any point.
type Migration func(disk vfs.FS, config *Config) error

// ThisRelease describes this program.
func ThisRelease(version string) Release {
	return Release{Version: version, NewestRules: ledger.NewestRuleVersion, Migrations: []Migration{allowMaskedLogs, recordReleased}}
}

// allowMaskedLogs changes only the label. Each log converts itself when it is opened, and by then earlier releases must
// be shut out: they would take masked records for damage, and carry on without those blocks.
func allowMaskedLogs(vfs.FS, *Config) error { return nil }

// recordReleased gives a signer its record of the blocks that it has dropped.
func recordReleased(disk vfs.FS, config *Config) error {
	if config.Role != Signer {
		return nil
	}
	return chain.RecordReleased(disk, disk.PathJoin(config.Data, "chain"))
}

func (r Release) newestRules() uint32 { return cmp.Or(r.NewestRules, ledger.NewestRuleVersion) }

// format is that of the data folders that the release reads and writes.
func (r Release) format() int { return 1 + len(r.Migrations) }

func (s *service) registerRelease(n *node.Node) {
	release := s.env.Release
	s.metrics.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "quillway_build_info", Help: "Always 1. Its labels name this program's version and the format of its data.",
			ConstLabels: prometheus.Labels{"version": release.Version, "data_format": strconv.Itoa(release.format())},
		}, func() float64 { return 1 }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "quillway_rule_version", Help: "The rule version in force."},
			func() float64 { return float64(n.Chain().Tip().Settings.RuleVersion) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "quillway_newest_rule_version", Help: "The last rule version that this program knows."},
			func() float64 { return float64(n.Chain().NewestRules()) }),
	)
}
