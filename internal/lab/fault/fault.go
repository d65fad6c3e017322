// Package fault says which faults the lab knows, chooses their victims, and
// asks a running devnet to inject them. Package devnet carries them out.
package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyport/quillway/internal/lab/control"
)

// A Report says what a fault really did.
type Report struct {
	ID   int  `json:"id"`
	Spec Spec `json:"spec"` // with the seed that was used
	// Times are in Unix milliseconds. EndedMs is zero while the fault lasts.
	BeganMs int64 `json:"began_ms"`
	EndedMs int64 `json:"ended_ms,omitempty"`

	Victims     []string `json:"victims,omitempty"`      // names of nodes
	WeightShare float64  `json:"weight_share,omitempty"` // of the signers among them
	Sides       []Side   `json:"sides,omitempty"`
	Summary     string   `json:"summary"`
	// Counts prove that the fault took place: frames that a liar dropped or
	// forged, base blocks replaced, bytes damaged. Liars' come at the end.
	Counts map[string]uint64 `json:"counts,omitempty"`
	// Error says why the fault could not be ended as planned.
	Error string `json:"error,omitempty"`
}

// A Side is one part of a split.
type Side struct {
	Nodes       []string `json:"nodes"`
	WeightShare float64  `json:"weight_share"`
}

// Socket is where the devnet in dir takes orders.
func Socket(dir string) string { return filepath.Join(dir, "lab", "devnet.sock") }

// LogFile is where the devnet in dir writes a Report, as one line of JSON,
// when a fault begins and again when it ends.
func LogFile(dir string) string { return filepath.Join(dir, "faults.jsonl") }

// Inject asks the devnet that runs in dir for a fault, and returns once the
// fault has begun. The devnet ends it when its time is up.
func Inject(ctx context.Context, dir string, spec Spec) (Report, error) {
	if err := spec.Check(); err != nil {
		return Report{}, err
	}
	return call(ctx, dir, "inject", spec)
}

// Await returns the report of the fault with the given id once it has ended.
func Await(ctx context.Context, dir string, id int) (Report, error) {
	return call(ctx, dir, "await", id)
}

func call(ctx context.Context, dir, name string, request any) (Report, error) {
	report, err := control.Call[Report](ctx, Socket(dir), name, request)
	if errors.Is(err, control.ErrNobodyListens) && ctx.Err() == nil {
		return Report{}, fmt.Errorf("no devnet is running in %s; start one with `quillway devnet --dir %[1]s`", dir)
	}
	return report, err
}

// ReadLog gives the latest report of every fault that the devnet in dir has
// had, in the order in which they began.
func ReadLog(dir string) ([]Report, error) {
	file, err := os.Open(LogFile(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()

	var reports []Report
	position := map[int]int{}
	for lines := json.NewDecoder(file); ; {
		var report Report
		if err := lines.Decode(&report); errors.Is(err, io.EOF) {
			return reports, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name(), err)
		}
		if i, seen := position[report.ID]; seen {
			reports[i] = report
		} else {
			position[report.ID], reports = len(reports), append(reports, report)
		}
	}
}
