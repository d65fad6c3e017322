// Replay runs `go test` on a runtime that leaves nothing to chance, so that a drill in simulated time does the very
// same on every run of a seed. Its arguments are those of `go test`.
//
// Go's own runtime draws the order of a select's cases, of equal timers and of a map's keys at random, and switches
// goroutines by the real clock. The edits below take that out of a copy of its source, which `go test -overlay` uses.
// They act only in a process with one thread for goroutines, which is how devnettest.Simulate runs a drill.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// An edit replaces a text that stands once in a file of the standard library.
type edit struct{ file, old, new string }

var edits = []edit{
	// The keys of maps' hashes.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:])\n\tglobalRand.state.Init(*seed)"},
	// The order of maps, and math/rand.
	{"runtime/rand.go", "func rand() uint64 {", "func rand() uint64 {\n\tif getg().bubble != nil {\n\t\treturn replayRand()\n\t}"},
	{"runtime/rand.go", "// mrandinit initializes", `var replayState uint64

//go:nosplit
func replayRand() uint64 {
	replayState = replayState*6364136223846793005 + 1442695040888963407
	x := (replayState ^ replayState>>32) * 0xd6e8feb86659fd93
	return x ^ x>>32
}

// mrandinit initializes`},
	{"runtime/select.go", "j := cheaprandn(uint32(norder + 1))", "j := randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(replayRand())"},
	// A goroutine keeps the processor however long it works, or waits for a real file.
	{"runtime/proc.go", "func retake(now int64) uint32 {", "func retake(now int64) uint32 {\n\tif gomaxprocs == 1 {\n\t\treturn 0\n\t}"},
	// Goroutines outside the simulation move this count.
	{"runtime/proc.go", "if pp.schedtick%61 == 0 &&", "if gomaxprocs > 1 && pp.schedtick%61 == 0 &&"},
	// A mutex changes its order once a goroutine has waited for a real millisecond.
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "func internal_sync_nanotime() int64 {\n\tif gomaxprocs == 1 {\n\t\treturn 1\n\t}"},
	// A context ends its children in the order of a map of pointers, which follows their addresses.
	{"context/context.go", `"sync/atomic"`, `"sync/atomic"; "maps"; "slices"`},
	{"context/context.go", "children map[canceler]struct{}", "born int; children map[canceler]int"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.born++; p.children[child] = p.born"},
	{"context/context.go", "for child := range c.children {",
		"for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {"},
}

func main() {
	err := run(context.Background(), os.Args[1:])
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		os.Exit(exit.ExitCode())
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "replay:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return err
	}
	folder, err := os.MkdirTemp("", "quillway-replay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	overlay, err := writeOverlay(filepath.Join(strings.TrimSpace(string(root)), "src"), folder)
	if err != nil {
		return err
	}
	test := exec.CommandContext(ctx, "go", append([]string{"test", "-vet=off", "-count=1", "-overlay", overlay}, args...)...)
	test.Env = append(os.Environ(), "QUILLWAY_REPLAY=1", "GOEXPERIMENT=norandomizedheapbase64")
	// The names of temporary folders are now the same on every run, and a name that was taken would change the run.
	scratch, err := os.MkdirTemp("", "quillway-replayed-")
	if err != nil {
		return err
	}
	defer os.Remove(scratch) // unless a failed drill has left its folder there
	test.Env = append(test.Env, "TMPDIR="+scratch)
	test.Stdout, test.Stderr = os.Stdout, os.Stderr
	return test.Run()
}

// writeOverlay puts the edited files in a folder, and returns the file that lists them.
func writeOverlay(source, folder string) (string, error) {
	replace := map[string]string{}
	for _, e := range edits {
		original, edited := filepath.Join(source, e.file), filepath.Join(folder, filepath.Base(e.file))
		from := original
		if replace[original] != "" {
			from = edited
		}
		text, err := os.ReadFile(from)
		if err != nil {
			return "", err
		}
		if strings.Count(string(text), e.old) != 1 {
			return "", fmt.Errorf("%s does not have %q exactly once; this release of Go needs other edits", original, e.old)
		}
		if err := os.WriteFile(edited, []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o600); err != nil {
			return "", err
		}
		replace[original] = edited
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(folder, "overlay.json")
	return overlay, os.WriteFile(overlay, list, 0o600)
}
