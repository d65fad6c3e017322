package child

import (
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const isWriter = "QUILLWAY_TEST_WRITER"

// The child writes on a thread other than its first, which is the one that the kernel wakes for a signal.
func TestMain(m *testing.M) {
	if os.Getenv(isWriter) == "" {
		os.Exit(m.Run())
	}
	go func() {
		for {
			_, _ = os.Stdout.Write([]byte{0}) // it is killed
		}
	}()
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func init() { runtime.LockOSThread() }

func TestAChildDoesNothingOnceItIsFrozen(t *testing.T) {
	out, err := os.Create(t.TempDir() + "/out")
	require.NoError(t, err)
	defer out.Close()
	command := exec.Command(os.Args[0])
	command.Env, command.Stdout = append(os.Environ(), isWriter+"=1"), out
	_, err = command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, Start(command))
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	written := func() int64 {
		info, err := out.Stat()
		require.NoError(t, err)
		return info.Size()
	}
	for range 50 {
		for before := written(); written() == before; {
			runtime.Gosched()
		}
		require.NoError(t, Freeze(command.Process))
		frozenAt := written()
		for range 200 {
			require.Equal(t, frozenAt, written())
		}
		require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	}
}
