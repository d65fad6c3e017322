// Package once_test shows on real processes that the ledger pays a ref once, from any machine, and that each payment has an end.
// Each test counts the payments in the blocks.
package once_test

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// windowBlocks is so few that claims lapse in every test.
const windowBlocks = 12

// A rig is one test's network, as its users reach it.
type rig struct {
	*testing.T
	ctx         context.Context
	dir         string
	genesisFile string
	gateways    []string
}

func newRig(t *testing.T, options devnet.Options) *rig {
	t.Parallel()
	options.RuleVersion, options.RefWindow = ledger.NewestRuleVersion, ledger.RefWindow{Blocks: windowBlocks}
	options.MinFee, options.Reserve = 1, 1
	network := devnettest.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), 3*devnettest.Timeout)
	t.Cleanup(cancel)
	return &rig{t, ctx, network.Dir, devnet.GenesisFile(network.Dir), network.Manifest().Gateways}
}

// must unwraps a call that has no reason to fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func dev(i uint64) ledger.Key { return ledger.KeyOf(ledger.DevKey(i)) }

// wallet is a new one for the first account, which knows nothing.
func (r *rig) wallet(gateways ...string) *client.Wallet {
	if gateways == nil {
		gateways = r.gateways
	}
	config := client.Config{Gateways: gateways, Genesis: must(service.LoadGenesis(r.genesisFile)), Patience: 2 * time.Second}
	return must(client.New(config)).NewWallet(ledger.DevKey(0), nil)
}

func (r *rig) inject(line string) {
	words := strings.Fields(line)
	_, err := fault.Inject(r.ctx, r.dir, must(fault.Parse(words[0], words[1:]...)))
	require.NoError(r, err)
}

// command is the program, for a user whose home is a folder.
func (r *rig) command(ctx context.Context, home, line string) *exec.Cmd {
	command := exec.CommandContext(ctx, devnettest.Program(r), strings.Fields(line)...)
	command.Dir, command.Env = home, []string{"HOME=" + home, "QUILLWAY_GENESIS=" + r.genesisFile, "QUILLWAY_GATEWAYS=" + strings.Join(r.gateways, ",")}
	return command
}

// run checks a command's exit status, and returns its output and then its errors.
func (r *rig) run(status int, home, line string) string {
	r.Helper()
	command, complaints := r.command(r.ctx, home, line), new(strings.Builder)
	command.Stderr = complaints
	output, _ := command.Output()
	text := string(output) + complaints.String()
	require.Equal(r, status, command.ProcessState.ExitCode(), "%s: %.2000s", line, text)
	return text
}

// An outcome is what a command says of a transfer.
type outcome struct{ ID, Status, Reason, Rival, Transfer string }

func (r *rig) outcome(status int, home, line string) (o outcome) {
	r.Helper()
	require.NoError(r, json.NewDecoder(strings.NewReader(r.run(status, home, line+" --json"))).Decode(&o))
	return o
}

func (r *rig) write(dir, name, text string) {
	require.NoError(r, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
}

// get outwaits any failure.
func (r *rig) get(path string, reply any) {
	r.Helper()
	err := web.Call(r.ctx, r.gateways[0]+path, nil, reply)
	for err != nil && wait.For(r.ctx, 100*time.Millisecond) {
		err = web.Call(r.ctx, r.gateways[0]+path, nil, reply)
	}
	require.NoError(r, err)
}

func (r *rig) height() uint64 {
	var status api.Status
	r.get("/v1/status", &status)
	return status.Height
}

// awaitBlocks returns the height once so many more have come.
func (r *rig) awaitBlocks(count uint64) uint64 {
	end := r.height() + count
	for r.height() < end {
		require.True(r, wait.For(r.ctx, 100*time.Millisecond))
	}
	return end
}

// confirmed returns the transfers of all blocks, up to some that are yet to come, by their refs.
func (r *rig) confirmed() map[ledger.Ref][]ledger.Transfer {
	byRef := map[ledger.Ref][]ledger.Transfer{}
	for height, end := uint64(1), r.awaitBlocks(3); height <= end; height++ {
		var block api.Block
		r.get(fmt.Sprintf("/v1/blocks/%d?transfers=true", height), &block)
		for _, text := range block.Transfers {
			t := ledger.Transfer(must(hex.DecodeString(text)))
			byRef[t.Ref()] = append(byRef[t.Ref()], t)
		}
	}
	return byRef
}

// front returns the URL of a proxy for the first gateway. The trick answers a request in its place, or reports false.
func (r *rig) front(trick func(http.ResponseWriter, *http.Request) bool) string {
	gateway := httputil.NewSingleHostReverseProxy(must(url.Parse(r.gateways[0])))
	gateway.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !trick(w, request) {
			gateway.ServeHTTP(w, request)
		}
	}))
	r.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

// replay posts transfers straight to every gateway, which may refuse them.
func (r *rig) replay(transfers []string) {
	for _, gateway := range r.gateways {
		_ = web.Call(r.ctx, gateway+"/v1/transfers/batch", api.BatchRequest{Transfers: transfers}, new(api.BatchReply))
	}
}
