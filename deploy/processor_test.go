package deploy

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
)

// emulator returns a program that can stand in for an x86-64 processor without ADX.
func emulator(t *testing.T) string {
	for _, name := range []string{"qemu-x86_64", "qemu-x86_64-static"} {
		if path, err := exec.LookPath(name); err == nil && runtime.GOARCH == "amd64" && !testing.Short() {
			return path
		}
	}
	t.Skip("old processors were not tested, because that takes a long test, on x86-64, with QEMU's user mode")
	return ""
}

func TestAPlainGoBuildRunsOnAnOldProcessor(t *testing.T) {
	qemu := emulator(t)
	t.Setenv("CGO_CFLAGS", "")
	program := filepath.Join(t.TempDir(), "quillway")
	run(t, "the program was", "go", "build", "-o", program, "../cmd/quillway")
	run(t, "the program was", qemu, "-cpu", "qemu64", program, "version")
	// These make keys, sign, add up and check.
	run(t, "the client was", "go", "test", "-count=1", "-exec", qemu+" -cpu qemu64", "../client/vectors_test.go", "../client/vectors_make_test.go")
}
