// Command mutants checks the tests. It plants one bug at a time, through go test's overlay so that
// the tree is not touched, and fails unless the short tests catch every one.
//
//	go run ./internal/lab/mutants [-run NAME] [-apply] [FOLDER...]
//
// A package lists its bugs in testdata/mutants.txt:
//
//	[commit.go]                  the file; then the packages to test, if not only its own: [vote.go . ../node]
//	the state root is unchecked  what goes wrong
//	  never   root != b.Root     this condition becomes false; "always" makes it true
//	a vote is sent unsaved
//	  replace save(v)            any text, which may go on in more "replace" lines
//	  with    _ = v              likewise; with none, the text is removed
//	  run     TestAVoteIsSaved   optional: only these tests, which is quicker
//
// The text must be in the file exactly once, whatever its spacing.
//
// To compile and link costs far more than most tests do, so a package's bugs share one build. Each is
// planted in a copy of its function, and an environment variable diverts calls there (build.go).
// A bug outside any function gets a build of its own.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

type options struct {
	only     string
	parallel int
	apply    bool
	timeout  time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.only, "run", "", "only the mutants whose file or name contains this")
	flag.IntVar(&o.parallel, "p", max(1, runtime.GOMAXPROCS(0)/2), "how many to try at once")
	flag.BoolVar(&o.apply, "apply", false, "only check that each still fits its file")
	flag.DurationVar(&o.timeout, "timeout", 90*time.Second, "tests that hang for this long have caught the bug")
	flag.Parse()
	folders := flag.Args()
	if len(folders) == 0 {
		folders = []string{"."}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := o.check(ctx, os.Stdout, folders)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (o options) check(ctx context.Context, out io.Writer, folders []string) error {
	mutants, err := load(folders)
	if err != nil {
		return err
	}
	mutants = slices.DeleteFunc(mutants, func(m *mutant) bool { return !strings.Contains(m.String(), o.only) })
	if len(mutants) == 0 {
		return errors.New("there are no such mutants")
	}
	scratch, err := os.MkdirTemp("", "mutants")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	t := &trial{options: o, scratch: scratch, sharing: map[string][]*mutant{}}
	var failures []error
	var fitting []*mutant
	for i, m := range mutants {
		m.id = strconv.Itoa(i)
		if err := m.locate(); err != nil {
			failures = append(failures, fmt.Errorf("FAILED  %s: %w", m, err))
		} else if !o.apply {
			fitting = append(fitting, m)
		}
		if m.twin != nil {
			t.sharing[m.dir] = append(t.sharing[m.dir], m)
		}
	}

	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(o.parallel)
	for _, m := range interleave(fitting) {
		group.Go(func() error {
			began := time.Now()
			catcher, err := t.try(ctx, m)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case errors.Is(err, errUntestable):
				fmt.Fprintf(out, "skipped %s: %v\n", m, err)
			case err != nil:
				failures = append(failures, fmt.Errorf("FAILED  %s: %w", m, err))
			default:
				fmt.Fprintf(out, "caught  %s (%s, %.0f s)\n", m, catcher, time.Since(began).Seconds())
			}
			return nil
		})
	}
	_ = group.Wait() // failures are collected, so that one hides no other
	fmt.Fprintf(out, "%d mutants, %d failed\n", len(mutants), len(failures))
	return errors.Join(failures...)
}

// interleave has the packages take turns, so that their builds run side by side.
func interleave(mutants []*mutant) []*mutant {
	listed, place := map[string]int{}, map[*mutant]int{}
	for _, m := range mutants {
		place[m] = listed[m.dir]
		listed[m.dir]++
	}
	return slices.SortedStableFunc(slices.Values(mutants), func(a, b *mutant) int { return place[a] - place[b] })
}

func load(folders []string) (mutants []*mutant, err error) {
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		if !strings.HasSuffix(filepath.ToSlash(path), tableName) {
			return nil
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		table, err := parseTable(filepath.Dir(filepath.Dir(path)), string(text))
		mutants = append(mutants, table...)
		return err
	}
	for _, folder := range folders {
		if err := filepath.WalkDir(folder, visit); err != nil {
			return nil, err
		}
	}
	return mutants, nil
}

// A trial is one run of the command.
type trial struct {
	options
	scratch string
	sharing map[string][]*mutant // by folder: those that have twins
	results sync.Map             // for once
}

// once does a piece of work for the first who asks for it, and gives the others its result.
func (t *trial) once(work func() (string, error), key ...string) (string, error) {
	result, _ := t.results.LoadOrStore(strings.Join(key, "\n"), sync.OnceValues(work))
	return result.(func() (string, error))()
}

var (
	failure = regexp.MustCompile(`(?m)^(?:--- FAIL: (\S+)|(panic: .{0,60}|fatal error: .*))`)

	// errUntestable is also how a test's reason for skipping must begin, to excuse a bug in code that cannot run here.
	errUntestable = errors.New("this processor has no")
)

// try returns what caught a mutant.
func (t *trial) try(ctx context.Context, m *mutant) (string, error) {
	verdict := errors.New("it SURVIVED; write a test that fails with it")
	for _, pkg := range m.packages {
		planted, control, err := t.programs(ctx, m, pkg)
		if err != nil {
			return "", err
		}
		output, err := t.test(ctx, planted, m, pkg, m.id, t.timeout)
		if planted != control {
			_ = os.Remove(planted) // it goes with the scratch folder anyway
		}
		if err == nil {
			if _, lacks, skipped := strings.Cut(output, errUntestable.Error()); skipped {
				lacks, _, _ = strings.Cut(lacks, "\n")
				verdict = fmt.Errorf("%w%s", errUntestable, lacks)
			}
			continue
		}
		caught := failure.FindStringSubmatch(output)
		if caught == nil {
			return "", fmt.Errorf("its tests did not run: %w\n%s", err, output)
		}
		// If the tests fail with no bug too, their failing proves nothing.
		// On a busy machine they can be slow, so they get more time, unless it was the time that caught the bug.
		timeout := t.timeout
		if !strings.Contains(caught[2], "test timed out") {
			timeout *= 10
		}
		output, err = t.once(func() (string, error) { return t.test(ctx, control, m, pkg, "", timeout) }, "control", control, m.run, timeout.String())
		if err != nil {
			return "", fmt.Errorf("its tests fail with no bug planted:\n%s", output)
		}
		return caught[1] + caught[2], nil
	}
	return "", verdict
}

// programs returns the tests of pkg with the mutant in them, and with no bug. A shared build is both.
func (t *trial) programs(ctx context.Context, m *mutant, pkg string) (planted, control string, err error) {
	compile := func(files overlay) (string, error) { return build(ctx, t.scratch, m.dir, pkg, files) }
	control, err = t.once(func() (string, error) { return compile(together(t.sharing[m.dir])) }, "shared", m.dir, pkg)
	if err == nil && m.twin != nil {
		return control, control, nil
	}
	if err != nil { // some bug does not compile, and building each alone shows which
		control, err = t.once(func() (string, error) { return compile(nil) }, "plain", m.dir, pkg)
		if err != nil {
			return "", "", err
		}
	}
	planted, err = compile(overlay{m.file: m.patch.apply(0, len(m.patch.source))})
	return planted, control, err
}

func (t *trial) test(ctx context.Context, program string, m *mutant, pkg, chosen string, timeout time.Duration) (string, error) {
	command := exec.CommandContext(ctx, program, "-test.v", "-test.short", "-test.failfast", "-test.timeout", timeout.String(), "-test.run", m.run)
	command.Dir = filepath.Join(m.dir, pkg)
	// A property test must neither spend time on shrinking its failure, nor leave it in testdata.
	command.Env = append(command.Environ(), chooser+"="+chosen, "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=0s")
	output, err := command.CombinedOutput()
	return string(output), err
}
