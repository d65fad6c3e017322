package upgrade_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

const (
	repository   = "../.."
	walletSource = "testdata/wallet"
)

// A release is the program of one commit, and a user's wallet that was built with that commit's client.
type release struct{ source, quillway, wallet string }

func today(t *testing.T) release {
	r := release{repository, devnettest.Program(t), filepath.Join(t.TempDir(), "wallet")}
	mustRun(t, "go", "build", "-o", r.wallet, "./"+walletSource)
	return r
}

// skipWithoutHistory skips in CI too: a source archive or a shallow clone has no earlier commits, and none can be installed.
func skipWithoutHistory(t *testing.T, commits ...string) {
	for _, commit := range commits {
		if exec.Command("git", "-C", repository, "cat-file", "-e", commit+"^{commit}").Run() != nil {
			t.Skipf("the upgrade was not tested, because git cannot find the commit %s; use a clone with all its history", commit)
		}
	}
}

// released builds a commit from the repository's history.
func released(t *testing.T, commit string) release {
	dir := t.TempDir()
	mustRun(t, "git", "-C", repository, "archive", "--output", filepath.Join(dir, "source.tar"), commit)
	mustRun(t, "tar", "-C", dir, "-xf", filepath.Join(dir, "source.tar"))
	require.NoError(t, os.CopyFS(filepath.Join(dir, "cmd", "wallet"), os.DirFS(walletSource)))
	// With -trimpath the new folder changes nothing, so Go's cache has the release after its first build.
	mustRun(t, "go", "-C", dir, "build", "-trimpath", "-buildvcs=false", "-o", "bin/", "./cmd/quillway", "./cmd/wallet")
	return release{dir, filepath.Join(dir, "bin", "quillway"), filepath.Join(dir, "bin", "wallet")}
}

func mustRun(t *testing.T, program string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
