// Package devnettest starts devnets for tests.
package devnettest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// Timeout is how long a test waits for something that must happen. It is long
// because only a failing test waits that long, and the machine may be busy.
const Timeout = 2 * time.Minute

var programFolder string

// Main runs a package's tests, and removes the program that they built.
//
//	func TestMain(m *testing.M) { devnettest.Main(m) }
func Main(m *testing.M) {
	var err error
	programFolder, err = os.MkdirTemp("", "quillway-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(programFolder)
	m.Run()
}

// programVariable names a program that is already built. internal/lab/check sets it, since it gives each test a process.
const programVariable = "QUILLWAY_TEST_PROGRAM"

// build gives the nodes the race detector if the test has it, and has a race stop them.
var build = sync.OnceValues(func() (string, error) {
	if program := os.Getenv(programVariable); program != "" {
		return program, nil
	}
	program := filepath.Join(programFolder, "quillway")
	command := exec.Command("go", "build", "-o", program)
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		command.Args = append(command.Args, "-race")
	}
	command.Args = append(command.Args, "github.com/tallyport/quillway/cmd/quillway")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return program, os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
})

// Program returns the path of the quillway binary. With -short, it skips the test.
func Program(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("it starts processes")
	}
	require.NotEmpty(t, programFolder, "call devnettest.Main from TestMain")
	program, err := build()
	require.NoError(t, err)
	return program
}

// Folder returns a new folder for a devnet. If the test fails, the folder is kept, with every node's log.
func Folder(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "quillway-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the devnet's logs and disks are kept in %s", dir)
		} else {
			require.NoError(t, os.RemoveAll(dir))
		}
	})
	return dir
}

// Start runs a devnet until the test ends, and fails the test if a node dies of
// no fault. Unless the options say otherwise, it is small and quick: 4 signers,
// 2 producers, 2 gateways, 1,000 accounts, 250 ms blocks and 2 s base blocks.
func Start(t testing.TB, options devnet.Options) *devnet.Devnet {
	t.Helper()
	options.Program = Program(t)
	if options.Dir == "" {
		options.Dir = Folder(t)
	}
	options.Signers = cmp.Or(options.Signers, len(options.Weights), 4)
	options.Producers = cmp.Or(options.Producers, 2)
	options.Accounts = cmp.Or(options.Accounts, 1000)
	options.BlockInterval = cmp.Or(options.BlockInterval, 250*time.Millisecond)
	options.BaseInterval = cmp.Or(options.BaseInterval, 2*time.Second)

	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	network, err := devnet.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Stop()) })
	return network
}

// Suspend stops a devnet that the test will start again, and keeps other tests off its ports meanwhile.
func Suspend(t testing.TB, network *devnet.Devnet) {
	t.Helper()
	kept, err := network.KeepPorts()
	for _, ports := range kept {
		t.Cleanup(func() { require.NoError(t, ports.Close()) })
	}
	require.NoError(t, err)
	require.NoError(t, network.Stop())
}

// simulatingVariable is set in a copy of the test program that Simulate has started.
const simulatingVariable = "QUILLWAY_SIMULATING"

// Simulate plays a test in simulated time, beside other tests. Devnets that it starts run inside the
// test's process, whose loopback is then in memory. A process has only one loopback, so the test is run
// again in a copy of the test program, with the same environment. That copy does best with one core.
func Simulate(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(simulatingVariable) != "" {
		defer watchClock()()
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(wan.Simulate())
			go countBeats(t.Context())
			test(t)
		})
		return
	}
	if testing.Short() {
		t.Skip("it runs a whole network")
	}
	t.Parallel()
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", only, "-test.v")
	// Without the two settings of the collector, every node would tune it to its own liking.
	command.Env = append(os.Environ(), simulatingVariable+"=1", "GOMAXPROCS=1", "GOGC=400", "GOMEMLIMIT=1GiB")
	command.Stdout, command.Stderr = t.Output(), t.Output()
	require.NoError(t, child.Start(command))
	require.NoError(t, command.Wait())
}

const beatsPerSecond = 20

var simulatedBeats atomic.Int64

// countBeats counts often, since a whole second of a flood can take minutes of a busy machine.
func countBeats(ctx context.Context) {
	for wait.For(ctx, time.Second/beatsPerSecond) {
		simulatedBeats.Add(1)
	}
}

// watchClock ends the process, with every goroutine's stack, if simulated time stops or crawls.
func watchClock() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		var watch clockWatch
		for wait.For(ctx, Timeout) {
			if err := watch.look(simulatedBeats.Load(), processorTime()); err != nil {
				debug.SetTraceback("all")
				panic(err)
			}
		}
	}()
	return stop
}

// A clockWatch wants a beat between any two looks, and a whole second for each Timeout of the process's own work. So a busy
// machine excuses a slow second, and a node that spins does not.
type clockWatch struct {
	hasLooked     bool
	beats, second int64
	worked        time.Duration // when that second was first seen
}

func (w *clockWatch) look(beats int64, worked time.Duration) error {
	switch {
	case w.hasLooked && beats == w.beats:
		return errors.New("simulated time has stopped: look for a goroutine that spins, uses a real socket, or waits for a mutex whose holder is waiting")
	case !w.hasLooked || beats/beatsPerSecond > w.second:
		w.second, w.worked = beats/beatsPerSecond, worked
	case worked-w.worked >= Timeout:
		return fmt.Errorf("a simulated second has taken %v of a core: look for a goroutine that hardly ever sleeps", worked-w.worked)
	}
	w.hasLooked, w.beats = true, beats
	return nil
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
