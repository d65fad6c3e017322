package python_test

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

func TestThePythonClientRefusesOldProofsAndFrozenReceivers(t *testing.T) {
	python, network, genesis := python(t), clienttest.New(nil), filepath.Join(t.TempDir(), "genesis.json")
	text, err := json.Marshal(network.Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(genesis, text, 0o600))
	var replayed atomic.Pointer[[]byte] // in place of every account
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if key, err := ledger.ParseAddress(path.Base(r.URL.Path)); err == nil { // this network reads only hex
			if old := replayed.Load(); old != nil {
				_, _ = w.Write(*old)
				return
			}
			r.URL.Path = path.Join(path.Dir(r.URL.Path), key.String())
		}
		network.ServeHTTP(w, r)
	}))
	defer front.Close()
	// pay returns what the client says, once the blocks are so much older.
	pay := func(to ledger.Key, later time.Duration, flags ...string) string {
		const program = "import quillway, sys, time; now = time.time; time.time = lambda: now() + float(sys.argv[1][:-1]); quillway.main(sys.argv[2:])"
		args := append([]string{"-c", program, later.String(), genesis, front.URL, hex.EncodeToString(ledger.DevKey(1).Seed()), to.Address(), "250"}, flags...)
		output, _ := exec.CommandContext(t.Context(), python, args...).CombinedOutput()
		return string(output)
	}
	freezer, frozen, free, newcomer := ledger.DevFreezer(0), ledger.KeyOf(ledger.DevKey(2)), ledger.KeyOf(ledger.DevKey(3)), ledger.Key{7}
	network.Seal(ledger.Payment{To: freezer.Address(), Amount: 100}.Sign(network.Genesis.ChainID(), ledger.DevKey(0)))
	network.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
		list[0].Issuer, list[0].Freezer, list[0].Closed = ledger.DevIssuer(0).Address(), freezer.Address(), true
		return list
	})
	freeze, err := freezer.Sign(network.Genesis.ChainID(), ledger.Payment{Kind: ledger.Freeze, To: frozen})
	require.NoError(t, err)
	old := httptest.NewRecorder()
	network.ServeHTTP(old, httptest.NewRequest(http.MethodGet, "/v1/accounts/"+ledger.KeyOf(ledger.DevKey(1)).String()+"?proof=true", nil))
	network.Seal(freeze)

	require.Contains(t, pay(frozen, 0), "--even-if-frozen")
	require.Contains(t, pay(newcomer, 0), "--even-if-frozen")
	replayed.Store(new(old.Body.Bytes()))
	require.Contains(t, pay(free, 59*time.Second), "out of date")
	replayed.Store(nil)
	require.Contains(t, pay(ledger.Key{}, 0), "nobody's")
	network.SetPrices(0, 300)
	require.Contains(t, pay(newcomer, 0, "--even-if-frozen"), "at least the reserve of 300")
	network.SetPrices(0, clienttest.Opening-249)
	require.Contains(t, pay(free, 0), "does not cover")
	network.SetPrices(0, 0)
	_, nonce := network.Account(ledger.KeyOf(ledger.DevKey(1)))
	require.Zero(t, nonce)

	require.Contains(t, pay(free, 0), "confirmed")
	require.Contains(t, pay(free, 59*time.Second), "confirmed", "the signers prove that the block is the newest")
	require.Contains(t, pay(frozen, 0, "--even-if-frozen"), "confirmed")
}

func TestThePythonClientsPaymentExpiresOnlyWhereItCouldBeFrozen(t *testing.T) {
	python, network, home := python(t), clienttest.NewUnder(ledger.DatedDeadlines.Since()-1, nil), t.TempDir()
	pay := func(replies map[string]any, wantStatus int, wantPaid uint64) (validUntil uint64, output string) {
		status, output := payAt(t, home, python, network, "pass", clienttest.Saying(replies))
		paid, _ := network.Account(ledger.Key{7})
		require.Equal(t, []any{wantStatus, wantPaid}, []any{status, paid}, output)
		sent, err := hex.DecodeString(regexp.MustCompile(`Its bytes: (\w+)`).FindStringSubmatch(output)[1])
		require.NoError(t, err)
		return ledger.Transfer(sent).ValidUntil(), output
	}
	until, _ := pay(nil, 0, 250)
	require.Zero(t, until)

	network.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
		list[0].Freezer = ledger.DevFreezer(0).Address()
		return list
	})
	lost := map[string]any{"/v1/transfers": api.NewProblem(api.CodeNotFound, "no")}
	before, lifetime := network.Seal(), uint64(client.DefaultLifetime/network.Genesis.BlockInterval())
	until, _ = pay(lost, 2, 250)
	require.GreaterOrEqual(t, until, before+lifetime)
	require.Less(t, until, network.Seal()+lifetime)
	pay(lost, 2, 250)
	pass := func() {
		for range lifetime {
			network.Seal()
		}
	}
	pass()
	_, output := pay(nil, 1, 250)
	require.Contains(t, output, "expired unpaid")

	pay(map[string]any{"/receipt": api.NewProblem(api.CodeNotFound, "no")}, 2, 500)
	pass()
	pay(nil, 0, 500)
}

func TestThePythonClientDropsNoFieldOfAGenesis(t *testing.T) {
	python, file := python(t), filepath.Join(t.TempDir(), "genesis.json")
	text, err := json.Marshal(clienttest.New(nil).Genesis)
	require.NoError(t, err)
	for field, want := range map[string]string{`"max_fee":"1"`: "'max_fee' is not one of", `"min_fee":"1"`: "repeated"} {
		require.NoError(t, os.WriteFile(file, regexp.MustCompile(`"settings":\{`).ReplaceAll(text, []byte("${0}"+field+",")), 0o600))
		output, _ := exec.CommandContext(t.Context(), python, "quillway.py", file, "", "00", "00", "1").CombinedOutput()
		require.Contains(t, string(output), want)
	}
}

func TestThePythonClientLeavesAConnectionThatHasFallenSilent(t *testing.T) {
	var posts atomic.Int64
	status, output := payThrough(t, python(t), clienttest.New(nil), "quillway.SILENCE_SECONDS = 2", func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if r.Method != http.MethodPost || posts.Add(1) > 1 {
			return false
		}
		_, _ = io.Copy(io.Discard, r.Body) // so that the server sees the client go
		<-r.Context().Done()
		return true
	})
	require.Zero(t, status, output)
}
