package drill

import (
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyport/quillway/internal/lab/load"
)

func init() {
	register(&Drill{
		Name: "soak", About: "One fault after another, drawn from --seed, for --duration; memory, files and waits must stay level",
		Script: soak, RealTime: true, Weights: inGroups(25, 25, 25, 25), MinSigners: 4,
		Tune: func(config *Config) { config.Load.Traffic.Duration, config.Window = time.Hour, 10*time.Second },
	})
}

const (
	soakParts = 6
	// The first parts fill the caches and the windows, so the last is held to the one after them.
	soakWarmParts = 2
	levelGrowth   = 1.25
)

// gauges are what a leak would raise, with the metric of each and its unit.
var gauges = []struct {
	name, metric, unit string
	scale              float64
}{
	{"memory", "process_resident_memory_bytes", "MiB", 1 << 20},
	{"open_files", "process_open_fds", "", 1},
	{"goroutines", "go_goroutines", "", 1},
}

// soak never restarts the first node of each role, since a restart would hide a leak.
func soak(r *Run) {
	var spared, mortal []string
	for _, role := range []string{"signer", "producer", "gateway"} {
		names := r.named(role)
		spared, mortal = append(spared, names[0]), append(mortal, names[1:]...)
	}
	began := time.Now()
	var parts [soakParts][]*Figure
	for part := range parts {
		r.scene = fmt.Sprintf("part %d", part+1)
		from, end := time.Now(), began.Add(time.Duration(part+1)*r.Load.Traffic.Duration/soakParts)
		var calms []time.Time
		for len(calms) == 0 || time.Now().Before(end) {
			r.playSoakFault(spared, mortal)
			calms = append(calms, time.Now())
			r.SleepUntil(time.Now().Add(r.Window))
		}
		r.Figure("faults", float64(len(calms)), "", 0)
		parts[part] = append(r.readGauges(spared), r.timeSoak(from, calms))
	}
	r.scene = ""
	r.later = append(r.later, func(*load.Result) {
		for i, last := range parts[soakParts-1] {
			last.Target = levelGrowth * parts[soakWarmParts][i].Value
		}
	})
}

// playSoakFault returns once the fault is over and every node is at the tip.
func (r *Run) playSoakFault(spared, mortal []string) {
	random := r.Random
	lasts := fmt.Sprintf(" for_ms=%d", 500+random.IntN(4500))
	anyone := " nodes=" + oneOf(random, slices.Concat(spared, mortal)...)
	words := oneOf(random,
		fmt.Sprintf("reorg depth=%d", 1+random.IntN(reorgDepth)),
		oneOf(random, "withhold blocks=1", "late_commit blocks=1"),
		"silence_producer"+lasts,
		"partition"+anyone+lasts,
		"partition split=0.5,0.5 producer_side="+oneOf(random, "0", "all")+lasts,
		oneOf(random, "pause", "starve", "one_way tactic=deaf", "one_way tactic=unheard")+anyone+lasts,
		fmt.Sprintf("slow%s delay_ms=%d loss_percent=%d%s", anyone, 1+random.IntN(200), random.IntN(5), lasts),
		fmt.Sprintf("slow_disk%s delay_ms=%d%s", anyone, 1+random.IntN(200), lasts),
		oneOf(random, "kill", "stop", "wipe")+" nodes="+oneOf(random, mortal...)+lasts,
	)
	if strings.HasPrefix(words, "reorg") { // which must leave a final anchor alone, and needs blocks to replace
		r.Await("a base chain deep enough to reorg", func() bool { return r.Status().Base.Height > reorgDepth })
	}
	_, err := r.Net.Await(r.ctx, r.Inject("%s", words).ID)
	if err != nil { // a liar may lose its turn before it has lied
		r.Say("%s came to nothing: %v", words, err)
	}
	r.Await("every node to be at the tip", r.atTip(r.Status().Height))
	r.AwaitBlocks(2)
}

func (r *Run) readGauges(nodes []string) (figures []*Figure) {
	for _, name := range nodes {
		for _, gauge := range gauges {
			value := r.counter(r.node(name).URL, gauge.metric)
			r.Prove(value > 0, "%s does not give the metric %s", name, gauge.metric)
			figures = append(figures, r.Figure(name+"_"+gauge.name, math.Round(value/gauge.scale), gauge.unit, 0))
		}
		files, bytes := weighFolder(r.node(name).Dir)
		r.Figure(name+"_files", float64(files), "", 0) // these grow with the history, so they have no target
		r.Figure(name+"_disk", float64(bytes>>20), "MiB", 0)
	}
	return figures
}

// weighFolder skips what is deleted while it walks.
func weighFolder(dir string) (files int, bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				files, bytes = files+1, bytes+info.Size()
			}
		}
		return nil
	})
	return files, bytes
}

// timeSoak reports a part's waits. It returns the middle one of its calm stretches' p99s, which the luck of the draw does not move.
func (r *Run) timeSoak(from time.Time, calms []time.Time) *Figure {
	length := time.Since(from)
	calm, p99, late := r.Time("calm_p99", 0, 0), r.Time("p99", 0, 0), r.Figure("late_seconds", 0, "", 0)
	r.later = append(r.later, func(result *load.Result) {
		var p99s []float64
		for _, at := range calms {
			p99s = append(p99s, result.Window(at, r.Window).P99Ms)
		}
		slices.Sort(p99s)
		calm.Value, late.Value = p99s[len(p99s)/2], result.LateSecondsIn(from, length)
		p99.setP99(result.Window(from, length))
	})
	return calm
}
