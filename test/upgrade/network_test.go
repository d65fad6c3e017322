package upgrade_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A network is a devnet that one release after another runs, through its own commands.
type network struct {
	*testing.T
	*devnet.Manifest
	dir     string
	genesis *ledger.Genesis
	stop    func()
}

func found(t *testing.T, r release, flags ...string) *network {
	n := &network{T: t, dir: devnettest.Folder(t)}
	n.start(r, append(flags, "--signers", "4", "--producers", "2", "--accounts", "100", "--balance", fmt.Sprint(openingBalance),
		"--block-interval", "250ms", "--base-interval", "2s", "--history-window", "10KB")...)
	var err error
	n.Manifest, err = devnet.ReadManifest(n.dir)
	require.NoError(t, err)
	n.genesis, err = service.LoadGenesis(devnet.GenesisFile(n.dir))
	require.NoError(t, err)
	return n
}

func (n *network) path(parts ...string) string { return filepath.Join(n.dir, filepath.Join(parts...)) }

func (n *network) start(r release, flags ...string) {
	command := exec.Command(r.quillway, append([]string{"devnet", "--dir", n.dir}, flags...)...)
	command.Stderr = n.Output()
	require.NoError(n, child.Start(command))
	n.stop = sync.OnceFunc(func() {
		require.NoError(n, command.Process.Signal(syscall.SIGTERM))
		require.NoError(n, command.Wait())
	})
	n.Cleanup(n.stop)
	n.await(func(context.Context) error { _, err := devnet.ReadManifest(n.dir); return err })
}

// keepPorts keeps other tests off the devnet's ports while it is stopped.
func (n *network) keepPorts() {
	var layout struct {
		First int   `json:"first_port"`
		Count int   `json:"ports"`
		Added []int `json:"added_ports"`
	}
	data, err := os.ReadFile(n.path("layout.json"))
	require.NoError(n, err)
	require.NoError(n, json.Unmarshal(data, &layout))
	counts := map[int]int{layout.First: layout.Count}
	for _, first := range layout.Added {
		counts[first] = 2
	}
	for first, count := range counts {
		kept, err := ports.Keep(first, count)
		require.NoError(n, err)
		n.Cleanup(func() { require.NoError(n, kept.Close()) })
	}
}

// command prepares a program to run as a user of this network.
func (n *network) command(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command, home := exec.CommandContext(ctx, program, arguments...), n.path("home")
	command.Env = append(os.Environ(), "HOME="+home, "QUILLWAY_HOME="+home, "XDG_CACHE_HOME="+home,
		"QUILLWAY_GATEWAYS="+strings.Join(n.Gateways, ","), "QUILLWAY_GENESIS="+devnet.GenesisFile(n.dir), "QUILLWAY_BASE="+n.Base)
	return command
}

// try runs a program, and returns its output.
func (n *network) try(program string, arguments ...string) ([]byte, error) {
	command, complaints := n.command(n.Context(), program, arguments...), new(strings.Builder)
	command.Stderr = complaints
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s%s", command, err, output, complaints)
	}
	return output, err
}

func (n *network) run(program string, arguments ...string) []byte {
	n.Helper()
	output, err := n.try(program, arguments...)
	require.NoError(n, err)
	return output
}

// await tries until there is no error.
func (n *network) await(try func(context.Context) error) {
	n.Helper()
	ctx, cancel := context.WithTimeout(n.Context(), 2*devnettest.Timeout)
	defer cancel()
	err := try(ctx)
	for err != nil && wait.For(ctx, 100*time.Millisecond) {
		err = try(ctx)
	}
	require.NoError(n, err)
}

// get outwaits any failure but a refusal for good, such as not_found, which would be a wrong answer.
func (n *network) get(url string, reply any) {
	n.Helper()
	n.await(func(ctx context.Context) error {
		err := web.Call(ctx, url, nil, reply)
		require.False(n, isForGood(err), "%v", err)
		return err
	})
}

func (n *network) status(gateway string) (status api.Status) {
	n.get(gateway+"/v1/status", &status)
	return status
}

// awaitFinal waits until every gateway calls a block final.
func (n *network) awaitFinal(height uint64) {
	for _, gateway := range n.Gateways {
		n.await(func(context.Context) error {
			if final := n.status(gateway).FinalHeight; final < height {
				return fmt.Errorf("block %d is not final at %s, only block %d", height, gateway, final)
			}
			return nil
		})
	}
}

// awaitDropped waits until a signer and some gateways have dropped a block, which then is in the buckets alone.
func (n *network) awaitDropped(height uint64, gateways ...string) {
	metric := regexp.MustCompile(`(?m)^quillway_chain_first_body_height .*`)
	signer := n.Nodes[slices.IndexFunc(n.Nodes, func(node devnet.Node) bool { return node.Name == "signer-1" })]
	for _, url := range append([]string{signer.URL}, gateways...) {
		n.await(func(ctx context.Context) error {
			metrics, err := web.Fetch(ctx, url+"/metrics", nil)
			var first uint64
			if err == nil {
				_, err = fmt.Sscan(string(metric.Find(metrics)), new(string), &first)
			}
			if err == nil && first <= height {
				err = fmt.Errorf("%s still has block %d", url, height)
			}
			return err
		})
	}
}

// approved proposes a change, has three signers approve it, and returns the files.
func (n *network) approved(r release, flags ...string) []string {
	dir := n.TempDir()
	files := []string{filepath.Join(dir, "proposal.json")}
	var proposal struct{ Hash string }
	require.NoError(n, json.Unmarshal(n.run(r.quillway, append([]string{"settings", "propose", "--json", "--out", files[0]}, flags...)...), &proposal))
	for _, signer := range []string{"signer-1", "signer-2", "signer-3"} {
		approval := filepath.Join(dir, signer+".approval")
		n.await(func(context.Context) error { // a signer refuses until it has caught up
			_, err := n.try(r.quillway, "settings", "approve", files[0], "--config", n.path(signer, "config.toml"), "--hash", proposal.Hash, "--out", approval)
			return err
		})
		files = append(files, approval)
	}
	return files
}

// submit returns the height of the switch block. The command refuses until the nodes are ready, and is safe to repeat.
func (n *network) submit(r release, files []string) uint64 {
	var done struct{ Height uint64 }
	n.await(func(context.Context) error {
		output, err := n.try(r.quillway, append([]string{"settings", "submit", "--json"}, files...)...)
		if err != nil {
			return err
		}
		return json.Unmarshal(output, &done)
	})
	return done.Height
}
