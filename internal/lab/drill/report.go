package drill

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/load"
)

// CheckDrill marks the violations that a script found, beside the audit's.
const CheckDrill audit.Check = "drill"

// Targets are what a scene's figures should stay under. Zero sets none.
type Targets struct{ Gap, P99 time.Duration }

// The targets are for blocks every 2 s.
var (
	// Unnoticed is for a fault that wallets should not feel.
	Unnoticed = Targets{Gap: 3 * time.Second, P99: 2800 * time.Millisecond}
	// HandOff is for a fault that costs the network its producer, or some signers.
	HandOff = Targets{Gap: 5 * time.Second, P99: 6 * time.Second}
	// GatewayLost is for one that also sends wallets to another gateway.
	GatewayLost = Targets{Gap: 5 * time.Second, P99: 8 * time.Second}
	// Outage is for a fault that stops the chain for as long as it lasts.
	Outage = Targets{}
)

const (
	afterPartition = 3 * time.Second // for blocks to resume
	afterRestart   = 8 * time.Second
	backTarget     = 20 * time.Second // for a node to catch up
	backlogTarget  = 15 * time.Second
)

// A Report is the load's figures, the audit's findings and the script's own.
type Report struct {
	Drill string `json:"drill"`
	*load.Result
	*audit.Report
	Figures []*Figure      `json:"figures"`
	Missed  []string       `json:"missed"` // the figures that are over their targets
	Faults  []fault.Report `json:"faults"`

	broken []audit.Violation // that the script found
}

// A Figure is something that a drill measured.
type Figure struct {
	Scene  string  `json:"scene,omitempty"`
	Name   string  `json:"name"`
	Value  float64 `json:"value"`
	Unit   string  `json:"unit,omitempty"`
	Target float64 `json:"target,omitempty"` // the most that it should be
	// Unmeasured says that there was nothing to take the value from.
	Unmeasured bool `json:"unmeasured,omitempty"`
}

func (f *Figure) missed() bool { return f.Target > 0 && (f.Unmeasured || f.Value > f.Target) }

// setP99 gives no credit for a window that a load which ran late never reached.
func (f *Figure) setP99(waits load.Waits) { f.Value, f.Unmeasured = waits.P99Ms, waits == load.Waits{} }

// Figure reports a value of the present scene. Of several with one name, the highest counts.
func (r *Run) Figure(name string, value float64, unit string, target float64) *Figure {
	for _, figure := range r.report.Figures {
		if figure.Scene == r.scene && figure.Name == name {
			figure.Value = max(figure.Value, value)
			return figure
		}
	}
	figure := &Figure{Scene: r.scene, Name: name, Value: value, Unit: unit, Target: target}
	r.report.Figures = append(r.report.Figures, figure)
	return figure
}

// Time reports a duration of the present scene.
func (r *Run) Time(name string, value, target time.Duration) *Figure {
	return r.Figure(name, float64(value.Milliseconds()), "ms", float64(target.Milliseconds()))
}

// figureLoad completes the figures, once the load has ended.
func (r *Run) figureLoad() {
	for _, complete := range r.later {
		complete(r.report.Result)
	}
	r.watch.mu.Lock()
	defer r.watch.mu.Unlock()
	peaks := r.watch.peaks
	for _, role := range slices.Sorted(maps.Keys(peaks.memoryBytes)) {
		r.Figure(role+"_memory", float64(peaks.memoryBytes[role]>>20), "MiB", 0)
	}
	r.Time("machine_longest_oversleep", peaks.oversleep, 0)
	r.Time("machine_longest_fsync", peaks.fsync, 0)
	for _, figure := range r.report.Figures {
		if figure.missed() {
			r.report.Missed = append(r.report.Missed, figure.Scene+": "+figure.Name)
		}
	}
}

// backlogMs is how long after healed the last transfer that was due before it
// was confirmed. Waits are kept by the second, so it may be a second too high.
func backlogMs(result *load.Result, healed time.Time) (ms float64) {
	for _, second := range result.Series {
		if before := healed.UnixMilli() - second.UnixMs; before > 0 {
			ms = max(ms, second.MaxMs-float64(max(before-1000, 0)))
		}
	}
	return ms
}

func (r *Report) addAudit(found *audit.Report) {
	r.Report = found
	if len(r.broken) > 0 {
		found.Violations = append(found.Violations, r.broken...)
		found.Failed[CheckDrill] = int64(len(r.broken))
	}
}

// Err is nil if the audit took place and no promise was broken.
func (r *Report) Err() error {
	if r.Report == nil {
		return fmt.Errorf("the drill %s did not get as far as its audit", r.Drill)
	}
	return r.Report.Err()
}

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	if r.Result != nil {
		r.Result.Print(w)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	scene := ""
	_, _ = fmt.Fprintln(w)
	for _, f := range r.Figures {
		heading, verdict := "", ""
		if f.Scene != scene {
			heading, scene = f.Scene, f.Scene
			if scene == "" {
				heading = "in all"
			}
		}
		if f.Target > 0 {
			verdict = fmt.Sprintf("target %g", f.Target)
		}
		if f.missed() {
			verdict += "  MISSED"
		}
		value := strconv.FormatFloat(f.Value, 'f', -1, 64) + " " + f.Unit
		if f.Unmeasured {
			value = "not measured"
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", heading, f.Name, value, verdict)
	}
	_ = table.Flush()
	if r.Report != nil {
		_, _ = fmt.Fprintln(w)
		r.Report.Print(w)
	}
}
