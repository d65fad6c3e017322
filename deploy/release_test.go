package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReleaseHoldsNothingOfTheLabButTheAudit(t *testing.T) {
	var ofTheLab []string
	for _, pkg := range strings.Fields(run(t, "the release was", "go", "list", "-deps", "-tags", "release", "../cmd/quillway")) {
		if _, name, found := strings.Cut(pkg, "/internal/lab/"); found {
			ofTheLab = append(ofTheLab, name)
		}
	}
	require.ElementsMatch(t, []string{"audit", "history"}, ofTheLab)
}

// The package is unpacked, not installed, so that the test leaves the machine as it was.
func TestTheReleasedPackagePays(t *testing.T) {
	if testing.Short() || os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		t.Skip("the release was not tested, because it compiles everything again and QUILLWAY_REQUIRE_TOOLS is not set")
	}
	out := t.TempDir()
	t.Setenv("ARCHES", runtime.GOARCH)
	run(t, "the release was", "./release", "v1.2.3-rc1", out)
	run(t, "the release was", "go", "build", "-o", filepath.Join(out, "lab"), "../cmd/quillway")

	script := exec.CommandContext(t.Context(), "bash", "-ec", `
		sha256sum --check SHA256SUMS
		tar -xzf quillway_v1.2.3-rc1_linux_*.tar.gz
		dpkg-deb --extract quillway_1.2.3~rc1_*.deb root
		cmp quillway_*/quillway "root$(sed -n 's/^ExecStart=\([^ ]*\).*/\1/p' root/lib/systemd/system/quillway@.service)"
		quillway version
		if quillway devnet; then exit 1; fi
		./lab devnet --dir devnet --signers 4 --accounts 10 --block-interval 250ms >devnet.log 2>&1 &
		trap 'kill $!; wait' EXIT
		until [ -e devnet/devnet.json ]; do kill -0 $!; sleep 0.1; done
		quillway keys new ann
		if quillway balance ann; then exit 1; fi # it must not believe a devnet that it finds
		export QUILLWAY_GATEWAYS=$(tr -d ' \n' <devnet/devnet.json | sed 's/.*"gateways":\["\([^"]*\)".*/\1/') QUILLWAY_GENESIS=devnet/genesis.json
		quillway send ann 250 --from dev:1
		quillway balance ann
		quillway audit --gateways $QUILLWAY_GATEWAYS --json`)
	script.Dir, script.Env = out, []string{"HOME=" + out, "PATH=" + filepath.Join(out, "root/usr/bin") + ":" + os.Getenv("PATH")}
	output, err := script.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "quillway v1.2.3-rc1 ")
	require.Contains(t, string(output), "\n250\n")
	require.Contains(t, string(output), `"violations":[]`)

	t.Run("on an old processor", func(t *testing.T) {
		run(t, "the release was", emulator(t), "-cpu", "qemu64", filepath.Join(out, "root/usr/bin/quillway"), // this signs with a new vote key
			"init", "signer", "--dir", filepath.Join(out, "signer"), "--name", "old", "--address", "127.0.0.1:7100", "--base-url", "http://127.0.0.1:7000")
	})
}

// Git is told that the module's URL means a repository made of this tree, and the other modules come from this
// machine's cache. So the test needs neither the network nor git's history.
func TestTheProgramPaysOnceItIsReleasedAtAGitURL(t *testing.T) {
	if testing.Short() || os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		t.Skip("go install was not tested, because it compiles everything again and QUILLWAY_REQUIRE_TOOLS is not set")
	}
	out := t.TempDir()
	script := exec.CommandContext(t.Context(), "bash", "-ec", `
		module=$(go list -m) cache=$(go env GOMODCACHE)
		git init --quiet --bare "$OUT/origin"
		origin() { git -C .. --git-dir "$OUT/origin" --work-tree . -c user.name=test -c user.email=test@example.com "$@"; }
		origin add --all
		origin commit --quiet --message release
		origin tag v1.2.3

		cd "$OUT"
		GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$OUT/origin.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
			GOPROXY="file://$cache/cache/download" GONOPROXY="$module" GOSUMDB=off GOMODCACHE="$OUT/modules" GOBIN="$OUT/bin" \
			go install -trimpath -modcacherw "$module/cmd/quillway@v1.2.3"

		export HOME="$OUT" PATH="$OUT/bin:$PATH"
		quillway version
		quillway devnet --dir devnet --signers 4 --accounts 10 --block-interval 250ms >devnet.log 2>&1 &
		trap 'kill $!; wait' EXIT
		until [ -e devnet/devnet.json ]; do kill -0 $!; sleep 0.1; done
		quillway keys new ann
		quillway send ann 250 --from dev:1
		quillway balance ann`)
	script.Env = append(os.Environ(), "OUT="+out, "QUILLWAY_HOME="+filepath.Join(out, "wallet"))
	output, err := script.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "quillway v1.2.3 ")
	require.Contains(t, string(output), "\n250\n")
}
