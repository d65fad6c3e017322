package devnet_test

import (
	"bufio"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
)

func awaitManifest(t *testing.T, dir string) (manifest *devnet.Manifest) {
	t.Helper()
	require.Eventually(t, func() bool {
		var err error
		manifest, err = devnet.ReadManifest(dir)
		return err == nil
	}, devnettest.Timeout, 20*time.Millisecond)
	return manifest
}

// requireAllGone accepts a dead process that nobody has reaped, whose port is closed.
func requireAllGone(t *testing.T, manifest *devnet.Manifest) {
	t.Helper()
	for _, node := range manifest.Nodes {
		require.Eventually(t, func() bool {
			if errors.Is(syscall.Kill(node.PID, 0), syscall.ESRCH) {
				return true
			}
			conn, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
			if err == nil {
				conn.Close()
			}
			return errors.Is(err, syscall.ECONNREFUSED)
		}, devnettest.Timeout, 20*time.Millisecond, node.Name)
	}
}

func TestNoNodeOutlivesItsDevnet(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			dir := filepath.Join(t.TempDir(), strings.Repeat("longer-than-a-socket-address-", 4))
			command := exec.CommandContext(t.Context(), devnettest.Program(t), "devnet", "--dir", dir, "--signers", "1", "--producers", "1", "--gateways", "1")
			command.Env = append(os.Environ(), "HOME="+dir, "XDG_CACHE_HOME="+dir) // or wallet commands would take it for the user's own
			require.NoError(t, command.Start())
			manifest := awaitManifest(t, dir)
			_, err := fault.Inject(t.Context(), dir, fault.Spec{Kind: "pause", Role: "gateway"})
			require.NoError(t, err)

			require.NoError(t, command.Process.Signal(signal))
			require.Equal(t, signal == syscall.SIGKILL, command.Wait() != nil)
			requireAllGone(t, manifest)
		})
	}
}

func TestTheDemoLeavesNothingAfterCtrlC(t *testing.T) {
	t.Parallel()
	temp := t.TempDir()
	command := exec.CommandContext(t.Context(), devnettest.Program(t), "demo")
	command.Env = append(os.Environ(), "TMPDIR="+temp)
	out, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(out); !strings.Contains(lines.Text(), "Alice pays"); {
		require.True(t, lines.Scan())
	}
	dirs, err := filepath.Glob(filepath.Join(temp, "quillway-demo-*"))
	require.NoError(t, err)
	manifest := awaitManifest(t, dirs[0])

	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	require.EqualError(t, command.Wait(), "exit status 130")
	requireAllGone(t, manifest)
	require.NoDirExists(t, dirs[0])
}

func TestTheDemoTellsItsStoryToTheEnd(t *testing.T) {
	t.Parallel()
	out, err := exec.CommandContext(t.Context(), devnettest.Program(t), "demo").CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Regexp(t, `(?s)confirmed.*anchored.*killed.*confirmed.*reorg.*adopted.*anchored.*final.*clean`, string(out))
}
