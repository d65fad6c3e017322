package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// The package is unpacked, not installed, so that the test leaves the machine as it was.
func TestTheReleasedPackagePays(t *testing.T) {
	if testing.Short() || os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		t.Skip("the release was not tested, because it compiles everything again and QUILLWAY_REQUIRE_TOOLS is not set")
	}
	out := t.TempDir()
	t.Setenv("ARCHES", runtime.GOARCH)
	run(t, "the release was", "./release", "v1.2.3-rc1", out)

	script := exec.CommandContext(t.Context(), "bash", "-ec", `
		sha256sum --check SHA256SUMS
		tar -xzf quillway_v1.2.3-rc1_linux_*.tar.gz
		dpkg-deb --extract quillway_1.2.3~rc1_*.deb root
		cmp quillway_*/quillway "root$(sed -n 's/^ExecStart=\([^ ]*\).*/\1/p' root/lib/systemd/system/quillway@.service)"
		quillway version
		quillway devnet --dir devnet --signers 4 --accounts 10 --block-interval 250ms >devnet.log 2>&1 &
		trap 'kill $!; wait' EXIT
		until [ -e devnet/devnet.json ]; do kill -0 $!; sleep 0.1; done
		quillway keys new ann
		quillway send ann 250 --from dev:1
		quillway balance ann`)
	script.Dir, script.Env = out, []string{"HOME=" + out, "PATH=" + filepath.Join(out, "root/usr/bin") + ":" + os.Getenv("PATH")}
	output, err := script.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "quillway v1.2.3-rc1 ")
	require.Contains(t, string(output), "\n250\n")
}
