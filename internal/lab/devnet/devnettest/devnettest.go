// Package devnettest starts devnets for tests.
package devnettest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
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

// build gives the nodes the race detector if the test has it, and has a race stop them.
var build = sync.OnceValues(func() (string, error) {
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

// Start runs a devnet until the test ends, and fails the test if a node dies of
// no fault. Unless the options say otherwise, it is small and quick: 4 signers,
// 2 producers, 2 gateways, 1,000 accounts, 250 ms blocks and 2 s base blocks.
func Start(t testing.TB, options devnet.Options) *devnet.Devnet {
	t.Helper()
	options.Program = Program(t)
	if options.Dir == "" {
		options.Dir = t.TempDir()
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
