package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// shownLines is how much of a failed job's output is printed. Its log has the rest.
const shownLines = 60

var (
	// worthShowing matches a test runner's closing lines, and a test's word that the machine lacks a tool.
	worthShowing = regexp.MustCompile(`(?m)^ℹ (tests|pass|fail) \d+|^\d+ mutants, .*|^unsteady .*|\w[\w ]* not tested, because.*`)
	skipped      = regexp.MustCompile(`(?m)^--- SKIP: `)
	subtestBegan = regexp.MustCompile(`(?m)^=== RUN +[^/\s]+/([^/\s]+)`)
	progress     = regexp.MustCompile(`^\s*(=== (RUN|PAUSE|CONT|NAME)|--- PASS)`)
)

// A report prints a line for each group of jobs as it ends, as `go test` does for a package.
type report struct {
	out   io.Writer
	began time.Time

	mu              sync.Mutex
	groups          map[string]*progressOfGroup
	shown           map[string]bool
	passed, skipped int
	failures        []error
	endedSeconds    map[string]float64 // by lane
}

type progressOfGroup struct {
	left    int
	seconds float64
	failed  bool
}

func newReport(out io.Writer) *report {
	return &report{out: out, groups: map[string]*progressOfGroup{}, shown: map[string]bool{}, endedSeconds: map[string]float64{}}
}

func (r *report) expect(jobs []*job) {
	r.began = time.Now()
	for _, j := range jobs {
		key := j.lane + j.group
		r.groups[key] = cmp.Or(r.groups[key], new(progressOfGroup))
		r.groups[key].left++
	}
}

func (r *report) add(j *job, o outcome) {
	for _, found := range subtestBegan.FindAllSubmatch(o.output, -1) {
		j.subtests = append(j.subtests, string(found[1]))
	}
	var notes [][]byte
	if !j.short { // which leaves much untested on purpose
		notes = worthShowing.FindAll(o.output, -1)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	group := r.groups[j.lane+j.group]
	switch {
	case o.err != nil:
		group.failed = true
		r.failures = append(r.failures, fmt.Errorf("FAILED %s: %s (%w); see %s", j.lane, j.name, o.err, o.log))
		fmt.Fprintf(r.out, "--- %s: %s failed. Its output ends:\n%s", j.lane, j.name, tail(o.output))
	case skipped.Match(o.output):
		r.skipped++
	default:
		r.passed++
	}
	for _, note := range notes {
		if key := j.group + string(note); !r.shown[key] {
			r.shown[key] = true
			fmt.Fprintf(r.out, "%s\n", note)
		}
	}
	r.endedSeconds[j.lane] = time.Since(r.began).Seconds()
	group.seconds += j.took.wall
	if group.left--; group.left == 0 {
		verdict := "ok  "
		if group.failed {
			verdict = "FAIL"
		}
		fmt.Fprintf(r.out, "%s\t%s\t%.3fs\t(%s)\n", verdict, j.group, group.seconds, j.lane)
	}
}

func tail(output []byte) string {
	var lines []string
	for line := range bytes.Lines(output) {
		if !progress.Match(line) {
			lines = append(lines, fmt.Sprintf("    %.400s\n", bytes.TrimRight(line, "\n")))
		}
	}
	return strings.Join(lines[max(0, len(lines)-shownLines):], "")
}

// print says where the time went, and ends with the count.
func (r *report) print(jobs []*job) {
	cpu := map[string]float64{}
	for _, j := range jobs {
		cpu[j.lane] += j.took.cpu
	}
	for _, lane := range slices.Sorted(maps.Keys(cpu)) {
		fmt.Fprintf(r.out, "The lane %s ended after %.0f s, and used %.0f s of a core.\n", lane, r.endedSeconds[lane], cpu[lane])
	}
	for _, j := range jobs {
		if j.took.wall > 60 && j.took.wall > 3*j.expected.wall {
			fmt.Fprintf(r.out, "%s took %.0f s, not %.0f. With -record it would start sooner.\n", j.key(), j.took.wall, j.expected.wall)
		}
	}
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n", r.passed, len(r.failures), r.skipped)
}
