package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
)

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
	testFunction = regexp.MustCompile(`(?m)^\s*func ((?:Test|Fuzz|Example)\w*)\(`)
	failure      = regexp.MustCompile(`(?m)^(?:--- FAIL: (\S+)|(panic: .{0,60}|fatal error: .*))`)

	// errUntestable is also how a test's reason for skipping must begin, to excuse a bug in code that cannot run here.
	errUntestable = errors.New("this processor has no")
)

const (
	// catchesNeeded is how often the tests must fail with a bug.
	catchesNeeded = 2
	// mostMisses is how often they may pass with it, since some bugs show only in some orders of goroutines.
	mostMisses = 20
)

var errSurvived = errors.New("it SURVIVED; write a test that fails with it every time")

// A catch is the test that failed, or the panic.
type catch struct {
	by     string
	misses int
}

// findTests fails if a mutant's run line names no test, as after a test was renamed.
func (t *trial) findTests(m *mutant) error {
	topLevel, _, _ := strings.Cut(m.run, "/")
	wanted, err := regexp.Compile(topLevel)
	if err != nil {
		return fmt.Errorf("its run line: %w", err)
	}
	for _, pkg := range m.packages {
		folder := filepath.Join(m.dir, pkg)
		names, err := t.once(func() (string, error) { return testsIn(folder) }, "tests", folder)
		if err != nil || slices.ContainsFunc(strings.Fields(names), wanted.MatchString) {
			return err
		}
	}
	return fmt.Errorf("no test matches its run line, %s", m.run)
}

// testsIn returns the names of a folder's tests, with spaces between them.
func testsIn(folder string) (names string, err error) {
	files, err := filepath.Glob(filepath.Join(folder, "*_test.go"))
	for _, file := range files {
		source, readErr := os.ReadFile(file)
		err = errors.Join(err, readErr)
		for _, found := range testFunction.FindAllSubmatch(source, -1) {
			names += string(found[1]) + " "
		}
	}
	return names, err
}

// try tries a mutant's packages in turn, until the tests of one catch it.
func (t *trial) try(ctx context.Context, m *mutant) (caught catch, verdict error) {
	for _, pkg := range m.packages {
		caught, err := t.tryIn(ctx, m, pkg)
		if !errors.Is(err, errSurvived) && !errors.Is(err, errUntestable) {
			return caught, err
		}
		if !errors.Is(verdict, errUntestable) {
			verdict = err
		}
	}
	return catch{}, verdict
}

func (t *trial) tryIn(ctx context.Context, m *mutant, pkg string) (caught catch, err error) {
	planted, control, err := t.programs(ctx, m, pkg)
	if err != nil {
		return caught, err
	}
	if planted != control {
		defer os.Remove(planted)
	}
	for catches := 0; catches < catchesNeeded; {
		output, err := t.test(ctx, planted, m, pkg, m.id)
		failed := failure.FindStringSubmatch(output)
		_, lacks, excused := strings.Cut(output, errUntestable.Error())
		switch {
		case err == nil && excused:
			lacks, _, _ = strings.Cut(lacks, "\n")
			return caught, fmt.Errorf("%w%s", errUntestable, lacks)
		case err == nil:
			if caught.misses++; caught.misses > mostMisses || !strings.Contains(output, "--- PASS") {
				return caught, errSurvived
			}
		case failed == nil:
			return caught, fmt.Errorf("its tests did not run: %w\n%s", err, output)
		case strings.Contains(failed[2], "test timed out"):
			return caught, fmt.Errorf("its tests hang for %v; have one of them fail instead", t.timeout)
		default:
			catches, caught.by = catches+1, failed[1]+failed[2]
		}
	}
	output, err := t.once(func() (string, error) { return t.test(ctx, control, m, pkg, "") }, "control", control, m.run)
	if err != nil {
		return caught, fmt.Errorf("its tests fail with no bug planted:\n%s", output)
	}
	return caught, nil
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

func (t *trial) test(ctx context.Context, program string, m *mutant, pkg, chosen string) (string, error) {
	command := exec.CommandContext(ctx, program, "-test.v", "-test.short", "-test.failfast", "-test.timeout", t.timeout.String(), "-test.run", m.run)
	command.Dir = filepath.Join(m.dir, pkg)
	// A property test must neither spend time on shrinking its failure, nor leave it in testdata.
	command.Env = append(command.Environ(), chooser+"="+chosen, "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=0s")
	command.Env = append(command.Env, "TMPDIR="+t.scratch) // a test that fails keeps its devnet's folder
	output, err := command.CombinedOutput()
	return string(output), err
}
