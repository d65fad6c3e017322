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
package main

import (
	"context"
	"encoding/json"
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
	var mu sync.Mutex
	var failures []error
	var group errgroup.Group
	group.SetLimit(o.parallel)
	controls := map[string]func() error{}
	for _, m := range mutants {
		key := fmt.Sprint(m.dir, m.packages, m.run)
		if controls[key] == nil {
			controls[key] = sync.OnceValue(func() error { return o.control(ctx, m) })
		}
		control := controls[key]
		group.Go(func() error {
			began := time.Now()
			catcher, err := o.try(ctx, m, control)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, fmt.Errorf("FAILED  %s: %w", m, err))
			} else if !o.apply {
				fmt.Fprintf(out, "caught  %s (%s, %.0f s)\n", m, catcher, time.Since(began).Seconds())
			}
			return nil
		})
	}
	_ = group.Wait() // failures are collected, so that one hides no other
	fmt.Fprintf(out, "%d mutants, %d failed\n", len(mutants), len(failures))
	return errors.Join(failures...)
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

// control runs a mutant's tests with no bug. If they fail anyway, their failing proves nothing.
func (o options) control(ctx context.Context, m *mutant) error {
	output, err := o.test(ctx, m)
	if err != nil {
		return fmt.Errorf("its tests fail with no bug planted:\n%s", output)
	}
	return nil
}

var failure = regexp.MustCompile(`(?m)^(?:--- FAIL: (\S+)|(panic: .{0,60}|fatal error: .*))`)

// try returns what caught a mutant.
func (o options) try(ctx context.Context, m *mutant, control func() error) (string, error) {
	planted, err := m.plant()
	if err != nil || o.apply {
		return "", err
	}
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	source, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
	mapping, err := json.Marshal(map[string]any{"Replace": map[string]string{m.file: source}})
	if err := errors.Join(err, os.WriteFile(source, []byte(planted), 0o600), os.WriteFile(overlay, mapping, 0o600)); err != nil {
		return "", err
	}
	output, err := o.test(ctx, m, "-overlay", overlay)
	if err == nil {
		return "", errors.New("it SURVIVED; write a test that fails with it")
	}
	caught := failure.FindStringSubmatch(output)
	if caught == nil {
		return "", fmt.Errorf("it did not compile or run:\n%s", output)
	}
	return caught[1] + caught[2], control()
}

func (o options) test(ctx context.Context, m *mutant, flags ...string) (string, error) {
	// Leaving out debugging symbols halves the time to link, which is most of a quick test's.
	always := []string{"test", "-vet=off", "-short", "-failfast", "-count=1", "-ldflags=-s -w", "-timeout", o.timeout.String(), "-run", m.run}
	command := exec.CommandContext(ctx, "go", slices.Concat(always, flags, m.packages)...)
	command.Dir = m.dir
	output, err := command.CombinedOutput()
	return string(output), err
}
