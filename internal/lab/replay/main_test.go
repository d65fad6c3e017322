package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each release of Go may move a text that an edit replaces.
func TestTheEditsFitThisReleaseOfGo(t *testing.T) {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	overlay, err := writeOverlay(filepath.Join(strings.TrimSpace(string(root)), "src"), t.TempDir())
	require.NoError(t, err)
	require.FileExists(t, overlay)
}
