package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// toy compiles a module in which every test that runs prints its name.
func toy(t *testing.T) map[string]goTest {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"go.mod":         "module toy\ngo 1.26\n",
		"brief/brief.go": "package brief\nimport \"testing\"\nfunc Size() bool { return testing.Short() }\n",
		"a/fair/fair_test.go": `package fair
			import ("testing"; "toy/brief")
			type rig struct{}
			func (rig) size() bool { return testing.Short() }
			var table = []func() bool{rig{}.size}
			func TestPlain(t *testing.T) {}
			func TestPlainToo(t *testing.T) { t.Fatal("it is broken") }
			func TestByAHelper(t *testing.T) { if table[0]() { t.Skip() } }
			func TestByAPackage(t *testing.T) { brief.Size() }
			func TestTable(t *testing.T) {
				for _, name := range []string{"a.c", "abc", "abc/1", "abcd", "new"} { t.Run(name, func(*testing.T) { println("ran", name) }) }
			}`,
		"b/fair/fair_test.go": "package fair\nimport \"testing\"\nfunc FuzzNamesake(f *testing.F) { f.Fuzz(func(*testing.T, int) {}) }\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	tests, err := goTests(t.Context(), dir, t.TempDir(), func(*goPackage) bool { return true })
	require.NoError(t, err)
	byName := map[string]goTest{}
	for _, test := range tests {
		byName[test.name] = test
	}
	return byName
}

func TestEveryTestRunsOnceAndAFailureIsListedWithItsLog(t *testing.T) {
	tests, f := toy(t), &folders{logs: t.TempDir(), scratch: t.TempDir()}
	require.Len(t, tests, 6)
	for name, test := range tests {
		require.Equal(t, strings.HasPrefix(name, "TestBy"), test.heedsShort, name)
	}

	var jobs []*job
	for name, test := range tests {
		var subtests []string
		if name == "TestTable" {
			subtests = []string{"a.c", "abc", "gone"}
		}
		for _, part := range test.split(subtests) {
			jobs = append(jobs, part.job(true))
		}
	}
	var printed strings.Builder
	var ran []string
	summary := newReport(&printed)
	summary.expect(jobs)
	for _, j := range jobs {
		o := j.run(t.Context(), f)
		ran = append(ran, regexp.MustCompile(`ran \S+`).FindAllString(string(o.output), -1)...)
		summary.add(j, o)
	}
	summary.print(jobs)

	require.ElementsMatch(t, []string{"ran a.c", "ran abc", "ran abc/1", "ran abcd", "ran new"}, ran)
	for _, line := range []string{"FAIL\ttoy/a/fair\t", "ok  \ttoy/b/fair\t", "it is broken", "\n7 passed, 1 failed, 1 skipped\n"} {
		require.Contains(t, printed.String(), line)
	}
	logs, err := filepath.Glob(filepath.Join(f.logs, "*"))
	require.NoError(t, err)
	require.Len(t, logs, 1)
	require.ErrorContains(t, summary.failures[0], "a/fair TestPlainToo (exit status 1); see "+logs[0])
}

func TestTheLongestJobsStartFirstAndTheCoresAreNotOverfilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores = 8
		var jobs []*job
		for i := range 200 {
			wall := float64(1 + i*7%50)
			jobs = append(jobs, &job{realTime: i%2 == 0, expected: cost{wall: wall, cpu: wall * float64(i%5) / float64(4-i%2*3)}})
		}
		var mu sync.Mutex
		var running load
		began, waits, work := time.Now(), map[*job]time.Duration{}, 0.0
		schedule(t.Context(), jobs, cores, func(j *job) {
			mu.Lock()
			running.add(j, 1)
			if running.all > cores*overbooking+extraCores+1e-6 || running.realTime > cores*realTimeShare+1e-6 {
				t.Errorf("too much runs at once: %+v", running)
			}
			waits[j], work = time.Since(began), work+j.cores()*j.expected.wall
			mu.Unlock()
			time.Sleep(time.Duration(j.expected.wall) * time.Second)
			mu.Lock()
			running.add(j, -1)
			mu.Unlock()
		})
		require.Len(t, waits, len(jobs))
		for _, a := range jobs {
			require.False(t, slices.ContainsFunc(jobs, func(b *job) bool {
				return a.realTime == b.realTime && a.expected.wall > b.expected.wall && waits[a] > waits[b]
			}))
		}
		require.Less(t, time.Since(began).Seconds(), 1.5*work/cores)
	})
}

func TestOnlyAFewJobsShareTheRealDiskAndTheOthersGoOnMeanwhile(t *testing.T) {
	onDisk, inMemory := &job{realDisk: true, expected: cost{9, 1}}, &job{expected: cost{1, 1}}
	var running load
	for range mostOnDisk {
		require.Zero(t, running.next([]*job{onDisk, inMemory}, 32))
		running.add(onDisk, 1)
	}
	require.Equal(t, 1, running.next([]*job{onDisk, inMemory}, 32))
	running.add(onDisk, -1)
	require.Zero(t, running.next([]*job{onDisk, inMemory}, 32))
}

func TestAJobThatWantsMoreThanTheMachineHasStillRuns(t *testing.T) {
	ran := 0
	large := &job{realTime: true, expected: cost{wall: 1, cpu: 100}}
	schedule(t.Context(), []*job{large, large}, 1, func(*job) { ran++ })
	require.Equal(t, 2, ran)
}

func TestOnlyACrashOfTheRaceDetectorItselfGetsASecondRun(t *testing.T) {
	const crash = "=== RUN   TestX\nSIGSEGV: segmentation violation\nPC=0x1\nruntime.(*timer).maybeRunChan(0x2)\n"
	for output, again := range map[string]bool{
		crash: true, "ThreadSanitizer: CHECK failed: x\n": true,
		"SIGSEGV: segmentation violation\nmain.f()\n": false, "--- FAIL: TestX\n" + crash: false,
		"WARNING: DATA RACE\n" + crash: false, "panic: no\n" + crash: false,
	} {
		require.Equal(t, again, onlyTheDetectorCrashed([]byte(output)), output)
	}
}

func TestARecordKeepsOtherLanesAndLearnsOfNewSubtests(t *testing.T) {
	known := costs{"slow p TestT/old": {5, 5}, "slow p TestT/gone": {5, 5}, "slow p TestDeleted": {5, 5}, "race p TestT": {9, 9}}
	path := filepath.Join(t.TempDir(), "costs")
	require.NoError(t, known.updated([]*job{
		{lane: "slow", name: "p TestT/old", isSubtest: true, subtests: []string{"old"}, took: cost{2, 1}},
		{lane: "slow", name: "p TestT/gone", isSubtest: true},
		{lane: "slow", name: "p TestT", isRemainder: true, subtests: []string{"new"}},
		{lane: "slow", name: "p TestQuick", took: cost{1, 1}},
	}, []string{"slow"}, regexp.MustCompile("")).write(path))
	read, err := readCosts(path)
	require.NoError(t, err)
	require.Equal(t, costs{"slow p TestT/old": {2, 1}, "slow p TestT/new": {30, 15}, "race p TestT": {9, 9}}, read)
}
