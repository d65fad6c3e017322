// Package drill rehearses failures. A drill starts a devnet, puts it under
// load, plays a short script of faults, and ends with the audit.
//
// A script keeps three things apart. What it must Prove is that its fault took
// place; if not, the drill is an error. What it Requires is a promise; a broken
// one is a violation. What it times is a Figure, which is shown beside its
// target and fails nothing on real processes, because a slow machine is no bug.
// In simulated time work takes no time, and there a missed target fails the test.
//
// To add a drill, call register from a file's init function. The command and
// the tests find it there.
package drill

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/load"
)

// A Drill is a script, and the network that it needs.
type Drill struct {
	Name, About string
	Script      func(*Run)

	// Before, if not nil, is played before the load begins.
	Before func(*Run)
	// Tune, if not nil, changes the defaults, which flags may change again.
	Tune func(*Config)
	// Weights, if not nil, weighs MinSigners or more signers so that the shares
	// that the script asks for can be reached.
	Weights    func(signers int) []uint64
	MinSigners int
	// RaisesAlarms says that the script breaks the protocol's assumptions on
	// purpose. In any other drill an alarm is a violation.
	RaisesAlarms bool
	// NeedsS3 starts a real S3 server for the gateways, unless they are given a bucket.
	NeedsS3 bool
	// RealTime says that the drill cannot be played in simulated time: it needs another program, or is
	// about what work costs a processor.
	RealTime bool
	// InSimulation, if not nil, changes the size at which the tests play the drill in simulated time:
	// 4 signers, 30 transfers a second, links of 100 Mbit/s and a Window of 10 s.
	InSimulation func(*Config)
}

// Config is the size of a drill.
type Config struct {
	Network devnet.Options
	// Load runs for as long as the script, and at least for its Traffic.Duration.
	// Its seed is also that of the script's choices.
	Load load.Config
	// IdleGateways, the last ones, are left out of the load.
	IdleGateways int
	// Window is the time after each fault for which waits are reported. A scene
	// lasts at least that long, so that the next fault does not fall in it.
	Window time.Duration
	// Progress, if not nil, is told what is going on.
	Progress io.Writer
}

var registry []*Drill

func register(drills ...*Drill) { registry = append(registry, drills...) }

// All returns the drills in the order of their names.
func All() []*Drill {
	return slices.SortedFunc(slices.Values(registry), func(a, b *Drill) int { return cmp.Compare(a.Name, b.Name) })
}

// Defaults returns the drill at its usual size.
func (d *Drill) Defaults() Config {
	config := Config{
		Network: devnet.Options{LibraryEvery: 2}, // so that any disagreement between the two checks shows
		Load:    load.Config{Traffic: load.DefaultTraffic(1000, 0), Subscribers: 2, WarmUp: 4 * time.Second},
		Window:  30 * time.Second,
	}
	if d.Tune != nil {
		d.Tune(&config)
	}
	return config
}

// atPeak is a Tune for the load that Quillway is built for.
func atPeak(config *Config) { config.Load.Traffic.Rate = 5000 }

// weigh gives the signers the drill's weights, unless others were asked for.
func (d *Drill) weigh(options devnet.Options) (devnet.Options, error) {
	const fineGrained = 50 // so many skewed weights add up to any share
	options = options.WithDefaults()
	switch {
	case d.Weights == nil || options.Weights != nil || options.Skewed || options.Regions && options.Signers >= fineGrained:
	case options.Signers < d.MinSigners:
		return options, fmt.Errorf("%s needs --signers of at least %d to reach its shares of weight", d.Name, d.MinSigners)
	default:
		options.Weights = d.Weights(options.Signers)
	}
	return options, nil
}

// weightPerPercent is large enough that rounding moves no share noticeably.
const weightPerPercent = 100_000

// quarters can be split 50/50, 55/45, 70/30 and 75/25.
var quarters = inGroups(30, 25, 25, 20)

// inGroups deals signers round groups that hold the given percentages of weight.
func inGroups(percents ...float64) func(signers int) []uint64 {
	return func(signers int) (weights []uint64) {
		for i, percent := range percents {
			heads := (signers + len(percents) - 1 - i) / len(percents)
			weights = append(weights, divide(percent, heads)...)
		}
		return weights
	}
}

// divide shares a percentage of the weight among signers, leaving nothing over.
func divide(percent float64, heads int) []uint64 {
	total := uint64(percent * weightPerPercent)
	weights := slices.Repeat([]uint64{total / uint64(heads)}, heads)
	weights[0] += total % uint64(heads)
	return weights
}
