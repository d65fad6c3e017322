// Package openbugs plays the scripts that show open bugs on real processes. Each is expected to fail.
package openbugs

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const root = "../.."

// The exit statuses of a script that has set its scene.
const holds, broken = 0, 1

// scripts returns their paths from the root.
func scripts(t *testing.T) []string {
	paths, err := filepath.Glob("testdata/*/*-[0-9]*.sh")
	require.NoError(t, err)
	for i, path := range paths {
		paths[i] = "test/openbugs/" + path
	}
	return paths
}

func TestTheKnownIssuesListEveryScriptOnce(t *testing.T) {
	page, err := os.ReadFile(root + "/docs/known-issues.md")
	require.NoError(t, err)
	require.ElementsMatch(t, scripts(t), regexp.MustCompile(`test/openbugs/testdata/[\w/-]+\.sh`).FindAllString(string(page), -1))
}

func TestEveryScriptIsValidBash(t *testing.T) {
	for _, script := range scripts(t) {
		output, err := exec.CommandContext(t.Context(), "bash", "-n", filepath.Join(root, script)).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

func TestEveryOpenBugStillShows(t *testing.T) {
	if os.Getenv("QUILLWAY_OPEN_BUGS") == "" {
		t.Skip("it needs root and many tools; run `make open-bugs`")
	}
	for _, script := range scripts(t) {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".sh"), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
			defer cancel()
			play := exec.CommandContext(ctx, "bash", script)
			play.Dir, play.SysProcAttr = root, &syscall.SysProcAttr{Setpgid: true}
			play.Cancel = func() error { return syscall.Kill(-play.Process.Pid, syscall.SIGKILL) }
			output, err := play.CombinedOutput()
			switch play.ProcessState.ExitCode() {
			case broken:
				t.Logf("the bug is still there:\n%s", output)
			case holds:
				t.Fatalf("the script holds; if its bug is fixed, remove it and its line in docs/known-issues.md\n%s", output)
			default:
				t.Fatalf("the script could not set its scene: %v\n%s", err, output)
			}
		})
	}
}
