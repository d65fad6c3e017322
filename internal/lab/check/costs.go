package main

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

// costsFile has what the longer jobs cost when they were last recorded. It decides only when a job starts, and
// which subtests are jobs of their own. A line that is missing or out of date costs time, and drops no test.
const costsFile = "internal/lab/check/testdata/costs.txt"

const costsHeading = `# Seconds on the clock, seconds of a core, lane and job. "go run ./internal/lab/check -record LANE..." writes this.
# To have each subtest of a test run as a job of its own, add a line for one of them, and record twice.
`

// leastRecorded keeps the thousands of quick tests out of the file. Either figure is enough.
var leastRecorded = cost{wall: 30, cpu: 4}

// A cost is in seconds.
type cost struct{ wall, cpu float64 }

// costs are by a job's key.
type costs map[string]cost

func (j *job) key() string { return j.lane + " " + j.name }

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	known := costs{}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var c cost
		words := strings.Fields(line)
		if _, err := fmt.Sscan(line, &c.wall, &c.cpu); err != nil || c.wall <= 0 || len(words) < 4 {
			return nil, fmt.Errorf("%s: cannot read the line %q", path, line)
		}
		known[strings.Join(words[2:], " ")] = c
	}
	return known, nil
}

// of guesses for a job that has no record.
func (known costs) of(j *job) cost {
	if c, found := known[j.key()]; found {
		return c
	}
	if j.realTime {
		return cost{wall: 20, cpu: 10}
	}
	return cost{wall: 1, cpu: 1}
}

// subtests returns those of a job's subtests that have a line in any lane.
func (known costs) subtests(name string) (subtests []string) {
	for key := range known {
		_, job, _ := strings.Cut(key, " ")
		if subtest, is := strings.CutPrefix(job, name+"/"); is && !strings.Contains(subtest, " ") {
			subtests = append(subtests, subtest)
		}
	}
	slices.Sort(subtests)
	return slices.Compact(subtests)
}

// updated replaces the lines of the jobs that a run has selected.
func (known costs) updated(jobs []*job, lanes []string, only *regexp.Regexp) costs {
	next := maps.Clone(known)
	maps.DeleteFunc(next, func(key string, _ cost) bool {
		lane, name, _ := strings.Cut(key, " ")
		return slices.Contains(lanes, lane) && only.MatchString(name)
	})
	for _, j := range jobs {
		keep := j.took.wall >= leastRecorded.wall || j.took.cpu >= leastRecorded.cpu || j.realTime
		if j.isSubtest {
			keep = len(j.subtests) > 0 // or else it is gone
		}
		if keep {
			next[j.key()] = cost{max(j.took.wall, 1), j.took.cpu}
		}
		if j.isRemainder {
			for _, subtest := range j.subtests {
				next[j.key()+"/"+subtest] = cost{wall: 30, cpu: 15}
			}
		}
	}
	return next
}

func (known costs) write(path string) error {
	text := []byte(costsHeading)
	for _, key := range slices.Sorted(maps.Keys(known)) {
		text = fmt.Appendf(text, "%4.0f %4.0f %s\n", known[key].wall, known[key].cpu, key)
	}
	return os.WriteFile(path, text, 0o644)
}
