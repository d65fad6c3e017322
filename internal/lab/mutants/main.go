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
//	  run     TestAVoteIsSaved   the tests that catch it, as -run takes them; without this line, all are tried
//
// The text must be in the file exactly once, whatever its spacing.
//
// A bug is caught if its tests fail twice with it, and pass without it. One failure could be chance, and tests that
// hang have shown nothing.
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
	"os/signal"
	"path/filepath"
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
	flag.BoolVar(&o.apply, "apply", false, "only check that each still fits its file, and that its tests exist")
	flag.DurationVar(&o.timeout, "timeout", 10*time.Minute, "how long one bug's tests may take")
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
	if err := os.Chmod(scratch, 0o711); err != nil { // root's tests run PostgreSQL as nobody
		return err
	}
	t := &trial{options: o, scratch: scratch, sharing: map[string][]*mutant{}}
	var failures []error
	var fitting []*mutant
	for i, m := range mutants {
		m.id = strconv.Itoa(i)
		if err := errors.Join(m.locate(), t.findTests(m)); err != nil {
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
			caught, err := t.try(ctx, m)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case errors.Is(err, errUntestable):
				fmt.Fprintf(out, "skipped %s: %v\n", m, err)
			case err != nil:
				failures = append(failures, fmt.Errorf("FAILED  %s: %w", m, err))
			case caught.misses > 0:
				fmt.Fprintf(out, "unsteady %s (%s missed it in %d runs of %d)\n", m, caught.by, caught.misses, caught.misses+catchesNeeded)
			default:
				fmt.Fprintf(out, "caught  %s (%s, %.0f s)\n", m, caught.by, time.Since(began).Seconds())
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
