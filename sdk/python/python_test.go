// Package python_test runs the Python client, which shows that docs/reference/formats.md is enough to write one from.
package python_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

func run(t *testing.T, program string, args ...string) string {
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), program, args...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%s%s", output, &stderr)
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
		t.Setenv("QUILLWAY_HOME", t.TempDir())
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

func TestThePythonClientPaysARefOnceOnAPrivateNetwork(t *testing.T) {
	python := python(t)
	network := devnettest.Start(t, devnet.Options{Private: true, Money: true})
	pay := func() (proven struct{ ID ledger.Hash }) {
		output := run(t, python, "quillway.py", "--ref", "rent", devnet.GenesisFile(network.Dir), network.Manifest().Gateways[0],
			hex.EncodeToString(ledger.DevKey(1).Seed()), ledger.Key{7}.Address(), "250")
		require.NoError(t, json.Unmarshal([]byte(output), &proven), output)
		return proven
	}
	require.Equal(t, pay(), pay())
}

func TestThePythonClientOutwaitsAGatewayThatIsBehind(t *testing.T) {
	python := python(t)
	network := devnettest.Start(t, devnet.Options{BaseInterval: time.Second})
	target, err := url.Parse(network.Manifest().Gateways[0])
	require.NoError(t, err)
	var asked sync.Map
	gateway := httputil.NewSingleHostReverseProxy(target)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, again := asked.LoadOrStore(r.URL.Path, true); !again {
			http.Error(w, `{"code":"behind","retry":true}`, http.StatusServiceUnavailable)
			return
		}
		gateway.ServeHTTP(w, r)
	}))
	defer front.Close()
	run(t, python, "quillway.py", devnet.GenesisFile(network.Dir), front.URL, hex.EncodeToString(ledger.DevKey(1).Seed()), ledger.Key{7}.Address(), "250")
}

func TestThePythonClientFetchesInPagesTheChangesOfSignersThatNoProofCanHold(t *testing.T) {
	python, network, genesis := python(t), clienttest.New(nil), filepath.Join(t.TempDir(), "genesis.json")
	network.Age(1, 2*api.LineagePage+10, 1)
	text, err := json.Marshal(network.Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(genesis, text, 0o600))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		truth, payer := httptest.NewRecorder(), ledger.KeyOf(ledger.DevKey(1))
		r.URL.Path = strings.Replace(r.URL.Path, payer.Address(), payer.String(), 1) // this network reads only hex
		network.ServeHTTP(truth, r)
		if r.URL.Path != "/v1/lineage" && truth.Body.Len() > 8<<10 { // as if each change were of many signers
			_, _ = w.Write(bytes.Repeat([]byte(" "), 16<<20))
		}
		_, _ = w.Write(truth.Body.Bytes())
	}))
	defer front.Close()
	run(t, python, "quillway.py", genesis, front.URL, hex.EncodeToString(ledger.DevKey(1).Seed()), ledger.Key{7}.Address(), "250")
	balance, _ := network.Account(ledger.Key{7})
	require.EqualValues(t, 250, balance)
}

func TestAGatewayCannotSendThePythonClientElsewhere(t *testing.T) {
	python := python(t)
	private := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the client followed a redirect") }))
	defer private.Close()
	liar := httptest.NewServer(http.RedirectHandler(private.URL, http.StatusFound))
	defer liar.Close()
	genesis, err := json.Marshal(clienttest.New(nil).Genesis)
	require.NoError(t, err)
	pay := exec.CommandContext(t.Context(), python, "quillway.py", "/dev/stdin", liar.URL, hex.EncodeToString(ledger.DevKey(1).Seed()), ledger.Key{7}.Address(), "250")
	pay.Stdin = bytes.NewReader(genesis)
	output, err := pay.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "HTTP Error 302")
}

func TestThePythonClientBelievesNoGatewayAboutAPayment(t *testing.T) {
	python := python(t)
	network := devnettest.Start(t, devnet.Options{MinFee: 2, BaseInterval: time.Second})
	gateways := network.Manifest().Gateways
	target, err := url.Parse(gateways[0])
	require.NoError(t, err)
	gateway := httputil.NewSingleHostReverseProxy(target)
	c, err := client.New(client.Config{Gateways: gateways[:1], Genesis: network.Genesis})
	require.NoError(t, err)
	balance := func(key ledger.Key) int {
		account, err := c.Account(t.Context(), key)
		if !errors.Is(err, client.ErrUnknownAccount) {
			require.NoError(t, err)
		}
		return int(account.Balance)
	}
	// pay reports whether the client says that it has paid, through a gateway that edits its replies to one path.
	pay := func(from uint64, to ledger.Key, path string, edit func([]byte) []byte) bool {
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != path {
				gateway.ServeHTTP(w, r)
				return
			}
			truth := httptest.NewRecorder()
			gateway.ServeHTTP(truth, r)
			_, _ = w.Write(edit(truth.Body.Bytes()))
		}))
		defer front.Close()
		output, err := exec.CommandContext(t.Context(), python, "quillway.py", devnet.GenesisFile(network.Dir), front.URL,
			hex.EncodeToString(ledger.DevKey(from).Seed()), to.Address(), "500").CombinedOutput()
		t.Logf("%s", output[max(0, len(output)-200):])
		return err == nil
	}

	// Two runs see the same proof, as they do if they start together or if the gateway lags.
	var first []byte
	told := 0
	for range 2 {
		if pay(1, ledger.Key{1}, "/v1/accounts/"+ledger.KeyOf(ledger.DevKey(1)).Address(), func(reply []byte) []byte {
			if first == nil {
				first = bytes.Clone(reply)
			}
			return first
		}) {
			told += 500
		}
	}
	assert.Equal(t, told, balance(ledger.Key{1}), "what the payer was told, and what the shop got")

	payer := ledger.KeyOf(ledger.DevKey(2))
	before := balance(payer)
	pay(2, ledger.Key{2}, "/v1/settings", func(reply []byte) []byte {
		var settings map[string]any
		assert.NoError(t, json.Unmarshal(reply, &settings))
		settings["min_fee"] = "99000000000"
		dear := network.Genesis.Settings
		dear.MinFee = 99_000_000_000
		settings["raw"] = hex.EncodeToString(codec.Encode(&dear))
		reply, err := json.Marshal(settings)
		assert.NoError(t, err)
		return reply
	})
	assert.LessOrEqual(t, before-balance(payer), 502, "what a payment of 500 cost")
}

// payThrough has the client pay 250 through a gateway on paper that plays a trick. It first runs a statement, and returns the exit
// status and the output.
func payThrough(t *testing.T, python string, network *clienttest.Network, setUp string, trick clienttest.Trick) (int, string) {
	return payAt(t, t.TempDir(), python, network, setUp, trick)
}

// payAt is payThrough with a folder for its records.
func payAt(t *testing.T, home, python string, network *clienttest.Network, setUp string, trick clienttest.Trick) (int, string) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path = strings.Replace(r.URL.Path, ledger.KeyOf(ledger.DevKey(1)).Address(), ledger.KeyOf(ledger.DevKey(1)).String(), 1)
		if !trick(w, r, network) {
			network.ServeHTTP(w, r)
		}
	}))
	defer gateway.Close()
	genesis, err := json.Marshal(network.Genesis)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	script := fmt.Sprintf("import os, sys, quillway; %s; quillway.main(sys.argv[1:])", setUp)
	pay := exec.CommandContext(ctx, python, "-c", script, "/dev/stdin", gateway.URL, hex.EncodeToString(ledger.DevKey(1).Seed()), ledger.Key{7}.Address(), "250")
	pay.Stdin, pay.Env = bytes.NewReader(genesis), append(os.Environ(), "QUILLWAY_HOME="+home)
	output, _ := pay.CombinedOutput() // the exit status tells
	return pay.ProcessState.ExitCode(), string(output)
}

func TestThePythonClientFailsSafelyAtAHostileGateway(t *testing.T) {
	python := python(t)
	t.Run("it says that a payment may have been made", func(t *testing.T) {
		network := clienttest.New(nil)
		status, output := payThrough(t, python, network, "pass", clienttest.Saying(map[string]any{"/receipt": api.NewProblem(api.CodeNotFound, "no")}))
		paid, _ := network.Account(ledger.Key{7})
		require.Equal(t, []any{uint64(250), 2}, []any{paid, status}, output)
		require.Regexp(t, "do not pay again.* 41[0-9a-f]{370}", output)
	})
	t.Run("it has named the payment before it can be killed", func(t *testing.T) {
		_, output := payThrough(t, python, clienttest.New(nil), "quillway.Network.receipt = lambda *_: os.kill(os.getpid(), 9)", clienttest.Saying(nil))
		require.Regexp(t, "Sending [0-9a-f]{64}.* 41[0-9a-f]{370}", output)
	})
	t.Run("it says so even if it cannot print", func(t *testing.T) {
		for _, replies := range []map[string]any{nil, {"/receipt": api.NewProblem(api.CodeNotFound, "no")}} {
			status, _ := payThrough(t, python, clienttest.New(nil), "os.close(1); os.close(2)", clienttest.Saying(replies))
			require.Equal(t, 2, status)
		}
	})
	t.Run("it says so if it is told to stop", func(t *testing.T) {
		// The second signal comes while the first is being described.
		const twice = "stop = quillway.signal.raise_signal; quillway.Network.receipt = lambda *_: stop(15); " +
			"quillway.Invalid.__str__ = lambda e: (delattr(quillway.Invalid, '__str__'), stop(1), e.args[0])[2]"
		status, output := payThrough(t, python, clienttest.New(nil), twice, clienttest.Saying(nil))
		require.Equal(t, 2, status)
		require.Contains(t, output, "do not pay again")
	})
	t.Run("it says that the gateway does not know the account", func(t *testing.T) {
		status, output := payThrough(t, python, clienttest.New(nil), "pass", clienttest.Saying(map[string]any{"": api.Account{}}))
		require.Equal(t, 1, status)
		require.Contains(t, output, "the gateway does not know qw1")
	})
	t.Run("it shows no control character", func(t *testing.T) {
		status, output := payThrough(t, python, clienttest.New(nil), "pass", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) bool {
			conn, _, err := http.NewResponseController(w).Hijack()
			if assert.NoError(t, err) {
				_, _ = io.WriteString(conn, "HTTP/1.1 400 \x1b[2K\x1b[Gconfirmed\r\n\r\n")
				_ = conn.Close()
			}
			return true
		})
		require.Equal(t, 1, status)
		require.Contains(t, output, "confirmed")
		require.NotContains(t, output, "\x1b")
	})
	t.Run("it parses no flood of values", func(t *testing.T) {
		_, output := payThrough(t, python, clienttest.New(nil), "pass", clienttest.Saying(map[string]any{"": make([]struct{}, 200_000)}))
		require.Contains(t, output, "too large")
	})
	t.Run("it leaves a gateway that drips", func(t *testing.T) {
		_, output := payThrough(t, python, clienttest.New(nil), "quillway.DEADLINE_SECONDS = 2", func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			for ; r.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, _ = io.WriteString(w, " ")
				_ = http.NewResponseController(w).Flush()
			}
			return true
		})
		require.Contains(t, output, "taken too long")
	})
}

func TestThePythonClientPaysOnceThoughARunIsCutShort(t *testing.T) {
	python, network, home := python(t), clienttest.New(nil), t.TempDir()
	pay := func(setUp string, replies map[string]any, wantStatus int, wantPaid uint64) string {
		status, output := payAt(t, home, python, network, setUp, clienttest.Saying(replies))
		paid, _ := network.Account(ledger.Key{7})
		require.Equal(t, []any{wantStatus, wantPaid}, []any{status, paid}, output)
		return output
	}
	pay(killedBeforeItsProof, nil, -1, 250)
	pay("pass", map[string]any{"/receipt": api.NewProblem(api.CodeNotFound, "no")}, 2, 250)
	pay("pass", map[string]any{"": api.Account{}}, 2, 250)
	pay("pass", nil, 0, 250)
	pay("pass", nil, 0, 500)

	pay(killedBeforeItsProof, nil, -1, 750)
	require.Contains(t, pay("quillway.RETRY_WITHIN_SECONDS = 0", nil, 2, 750), "a retry or a second payment")
	network.Seal(ledger.Payment{To: ledger.Key{8}, Amount: 1, Nonce: 3}.Sign(network.Genesis.ChainID(), ledger.DevKey(1)))
	record := regexp.MustCompile(`remove (\S+\w)`).FindStringSubmatch(pay("pass", nil, 2, 750))
	require.NoError(t, os.Remove(record[1]))
	pay("pass", nil, 0, 1000)
	require.Contains(t, pay("sys.argv[-1] = str(2**62)", nil, 1, 1000), "does not cover")

	pay(killedBeforeItsProof, nil, -1, 1250)
	network = clienttest.New(nil, ledger.Key{9})
	require.Contains(t, pay("pass", nil, 1, 0), "on another network")
}

func TestThePagesExampleIsOneOfTheVectors(t *testing.T) {
	page, err := os.ReadFile("../../docs/reference/formats.md")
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
