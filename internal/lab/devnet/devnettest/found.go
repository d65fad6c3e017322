package devnettest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/ledger"
)

// A Founded network has one node for each role, and is no devnet.
type Founded struct {
	Dir, GenesisFile string
	Gateway          string   // its URL
	NodeDirs         []string // of all but the base chain
	// StopNodes leaves the base chain running.
	StopNodes func()
}

// Found starts a network from a file of balances, with the commands that its operators would use, and runs it until the test ends.
// The flags are added to those of `quillway genesis`. The first block may be yet to come.
func Found(t testing.TB, balances, flags string) *Founded {
	t.Helper()
	claim, err := ports.Find(8)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, claim.Close()) })
	dir := Folder(t)
	f := &Founded{Dir: dir, GenesisFile: filepath.Join(dir, "genesis.json"), Gateway: "http://" + claim.Address(1)}

	operate(t, dir, "init base --api "+claim.Address(0))
	roles, own := []string{"signer", "producer", "gateway"}, []string{"--name only", "", "--history data --api " + claim.Address(1)}
	for i, role := range roles {
		operate(t, dir, fmt.Sprintf("init %s %s --address %s --listen %[3]s --admin %s --base-url http://%s", role, own[i], claim.Address(2+2*i), claim.Address(3+2*i), claim.Address(0)))
		f.NodeDirs = append(f.NodeDirs, filepath.Join(dir, role))
	}
	operate(t, dir, fmt.Sprintf("genesis --name test --block-interval 250ms --base-interval 2s --rule-version %d --balances %s %s "+
		"base/base.json signer/signer.json producer/producer.json gateway/gateway.toml", ledger.NewestRuleVersion, balances, flags))

	startNode(t, dir, "base")
	var stops []func()
	for _, role := range roles {
		stops = append(stops, startNode(t, dir, role))
	}
	f.StopNodes = func() {
		for _, stop := range stops {
			stop()
		}
	}
	return f
}

func startNode(t testing.TB, dir, role string) (stop func()) {
	for _, file := range []string{"genesis.json", "balances.bin"} {
		data, err := os.ReadFile(filepath.Join(dir, file))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, role, file), data, 0o600))
	}
	log, err := os.Create(filepath.Join(dir, role+".log"))
	require.NoError(t, err)
	defer log.Close()
	command := exec.Command(Program(t), role, "--config", filepath.Join(dir, role, "config.toml"))
	command.Stderr = log
	require.NoError(t, child.Start(command))
	stop = sync.OnceFunc(func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
	})
	t.Cleanup(stop)
	return stop
}

// LastBalances has the operators of some stopped nodes write the last balances, on the first of those, and returns the file.
// The flags are added to those of `quillway last-balances write`.
func LastBalances(t testing.TB, nodeDirs []string, flags string) string {
	t.Helper()
	dir, tips := t.TempDir(), ""
	for i, node := range nodeDirs {
		operate(t, dir, fmt.Sprintf("last-balances tip --config %s/config.toml --out %d.tip", node, i))
		tips += fmt.Sprintf(" %d.tip", i)
	}
	operate(t, dir, fmt.Sprintf("last-balances write --config %s/config.toml --out last.csv %s%s", nodeDirs[0], flags, tips))
	return filepath.Join(dir, "last.csv")
}

// operate runs a command that must succeed.
func operate(t testing.TB, dir, line string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), Program(t), strings.Fields(line)...)
	command.Dir, command.Env = dir, []string{"HOME=" + dir}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", line, output)
}
