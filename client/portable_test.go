package client_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// withoutCgo runs the go command as a wallet's author with no C compiler would.
func withoutCgo(t *testing.T, env string, args ...string) string {
	if testing.Short() {
		t.Skip("it compiles the standard library again")
	}
	command := exec.CommandContext(t.Context(), "go", args...)
	command.Env = append(os.Environ(), strings.Fields("CGO_ENABLED=0 "+env)...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

func TestTheClientBuildsForPhonesWindowsAndBrowsers(t *testing.T) {
	for _, target := range []string{"GOOS=android GOARCH=arm64", "GOOS=windows GOARCH=amd64", "GOOS=js GOARCH=wasm"} {
		withoutCgo(t, target, "build", ".")
	}
}

// The vectors are named by file, because this package's other tests need sockets and files.
func TestTheSharedVectorsPassWithoutCgo(t *testing.T) {
	files := []string{"vectors_test.go", "vectors_make_test.go"}
	require.NotContains(t, withoutCgo(t, "", "list", "-deps", "."), "blst")
	withoutCgo(t, "", append([]string{"test", "-count=1"}, files...)...)

	_, err := exec.LookPath("node")
	if err != nil && os.Getenv("QUILLWAY_REQUIRE_TOOLS") == "" {
		t.Skip("WebAssembly was not tested, because node is not installed")
	}
	runner := filepath.Join(withoutCgo(t, "", "env", "GOROOT"), "lib", "wasm", "go_js_wasm_exec")
	// A WebAssembly program has only 8 KiB for its arguments and environment.
	withoutCgo(t, "GOOS=js GOARCH=wasm", append([]string{"test", "-count=1", "-exec", "env -i PATH=" + os.Getenv("PATH") + " " + runner}, files...)...)
}

// A wallet's `go mod tidy` fetches what this package's tests import, too.
func TestNeitherTheClientNorItsTestsImportANode(t *testing.T) {
	imported, err := exec.CommandContext(t.Context(), "go", "list", "-test", "-deps", "./...").Output()
	require.NoError(t, err)
	require.NotContains(t, string(imported), "quillway/internal/")
}
