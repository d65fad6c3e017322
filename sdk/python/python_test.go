// Package python_test runs the Python client, which shows that docs/formats.md is enough to write one from.
package python_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

func run(t *testing.T, program string, args ...string) string {
	output, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

// python returns an interpreter that has PyNaCl, and builds for it the blst that this module depends on.
func python(t *testing.T) string {
	if testing.Short() {
		t.Skip("it compiles a library and runs a devnet")
	}
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(python, "-c", "import nacl").Run() != nil {
			continue
		}
		source, library := run(t, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/supranational/blst"), filepath.Join(t.TempDir(), "libblst.so")
		run(t, "cc", "-O1", "-shared", "-fPIC", "-fno-builtin", "-D__BLST_PORTABLE__", "-o", library, source+"/src/server.c", source+"/build/assembly.S")
		t.Setenv("LIBBLST", library)
		t.Setenv("PYTHONDONTWRITEBYTECODE", "1")
		return python
	}
	require.Empty(t, os.Getenv("QUILLWAY_REQUIRE_TOOLS"), "install python3-nacl")
	t.Skip("the Python client was not tested, because PyNaCl is not installed")
	return ""
}

func TestThePythonClientPassesTheVectorsAndPays(t *testing.T) {
	python := python(t)
	run(t, python, "test_vectors.py")

	network := devnettest.Start(t, devnet.Options{MinFee: 2})
	gateways, to := network.Manifest().Gateways, ledger.Key{7}
	output := run(t, python, "quillway.py", devnet.GenesisFile(network.Dir), gateways[0], hex.EncodeToString(ledger.DevKey(1).Seed()), to.Address(), "250")
	var proven struct {
		ID     ledger.Hash
		TimeMs int64 `json:"time_ms"`
	}
	require.NoError(t, json.Unmarshal([]byte(output), &proven), output)
	c, err := client.New(client.Config{Gateways: gateways, Genesis: network.Genesis})
	require.NoError(t, err)
	receipt, err := c.Receipt(t.Context(), proven.ID, "")
	require.NoError(t, err)
	require.Equal(t, []any{to, uint64(250), proven.TimeMs}, []any{receipt.Transfer.To(), receipt.Transfer.Amount(), receipt.Time.UnixMilli()})
}

func TestThePagesExampleIsOneOfTheVectors(t *testing.T) {
	page, err := os.ReadFile("../../docs/formats.md")
	require.NoError(t, err)
	vectors, err := os.ReadFile("../../client/testdata/vectors.json")
	require.NoError(t, err)
	example := regexp.MustCompile(`(?s)For example, on the chain.*?\n## `).Find(page)
	values := regexp.MustCompile(`[0-9a-f]{16,}|qw1\w+`).FindAllString(string(example), -1)
	require.NotEmpty(t, values)
	for _, value := range values {
		require.True(t, strings.Contains(string(vectors), value), "%s is out of date", value)
	}
}
