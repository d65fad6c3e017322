package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// neverFinal asks for a status that no base chain will bear out.
var neverFinal = " --wait final --base-checkpoint " + ledger.Hash{1}.String()

func TestAFirmsCommands(t *testing.T) { playAFirm(t, ledger.NewestRuleVersion) }

func TestAFirmsCommandsBeforeRefs(t *testing.T) { playAFirm(t, beforeRefs) }

func playAFirm(t *testing.T, ruleVersion uint32) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{RuleVersion: ruleVersion, Money: true, Accounts: 300, Signers: 1, BlockInterval: 200 * time.Millisecond})
	for name, test := range map[string]func(*shell){
		"total a file with no funds or no network":          dryRunAlone,
		"pay a ref once from two accounts at once":          racingAccounts,
		"name the currency that is to be reconciled":        reconcilingPesos,
		"go on while another waits to be final":             besideAWait,
		"take no second payment for a retry":                secondOrRetry,
		"take no second payment for a killed run's retry":   secondAfterAKill,
		"take no second payment for an old release's retry": secondAfterAnUpgrade,
		"pay no signed row that has left its file":          droppedRow,
		"pay no such row from a renamed copy":               droppedFromACopy,
		"pay no such row under the file's former name":      droppedUnderAFormerName,
		"go on with a list beside an unrelated payment":     besideAnUnrelatedPayment,
		"say that a note was paid as a row":                 paidNote,
		"pay a new payout while another is pending":         besideAPendingPayout,
		"draft no order again that may be paid":             redraftedOrder,
		"take no second payment for a killed wait's retry":  secondAfterAKilledWait,
		"give no statement of a period yet to begin":        earlyStatement,
		"call no order safe to pay for its transfer's sake": rejectedStatus,
	} {
		t.Run(name, func(t *testing.T) { test(newShell(t, network)) })
	}
}

// start begins a command. Its result waits for the command's end, after an interrupt if asked, and gives its exit status and all its output.
func (s *shell) start(line string) func(interrupt bool) (int, string) {
	var output strings.Builder
	command := s.command(s.Context(), devnettest.Program(s), strings.Fields(line)...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(s, command.Start())
	return func(interrupt bool) (int, string) {
		if interrupt {
			require.NoError(s, command.Process.Signal(os.Interrupt))
		}
		_ = command.Wait()
		return command.ProcessState.ExitCode(), output.String()
	}
}

// holding returns the flags for a gateway that holds some requests until release is called. Reached is closed once the first is held.
func (s *shell) holding(holds func(*http.Request) bool) (flags string, reached chan struct{}, release func()) {
	target, err := url.Parse(s.network.Manifest().Gateways[0])
	require.NoError(s, err)
	released, release := context.WithCancel(s.Context())
	gateway, reached := httputil.NewSingleHostReverseProxy(target), make(chan struct{})
	gateway.ErrorLog = log.New(io.Discard, "", 0)
	reach := sync.OnceFunc(func() { close(reached) })
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if holds(r) {
			reach()
			<-released.Done()
		}
		gateway.ServeHTTP(w, r)
	}))
	s.Cleanup(front.Close)
	return " --genesis devnet/genesis.json --gateways " + front.URL, reached, release
}

// startHeld is start through such a gateway. It returns once the first request is held.
func (s *shell) startHeld(line string, holds func(*http.Request) bool) (release func(), end func(interrupt bool) (int, string)) {
	flags, reached, release := s.holding(holds)
	end = s.start(line + flags)
	select {
	case <-reached:
	case <-time.After(5 * time.Minute):
		_, output := end(false)
		s.Fatal("it made no such request: ", output)
	}
	return release, end
}

func waitsForFinal(r *http.Request) bool { return r.URL.Query().Get("wait") == api.Final }

func dryRunAlone(s *shell) {
	s.quillway(0, "keys new payroll")
	s.write("pay.csv", s.address("dev:1")+",512.34\n")
	require.Contains(s, s.quillway(0, "send --csv pay.csv --dry-run --from payroll"), "a total of 512.34 USD")
	var report map[string]any
	away := s.inFront(map[string]any{"/v1/accounts/" + ledger.KeyOf(ledger.DevKey(2)).String(): api.NewProblem(api.CodeUnavailable, "no quorum")})
	s.json(0, "send --csv pay.csv --dry-run --from dev:2 --timeout 1s"+away, &report)
	require.Equal(s, "51234", report["total"])
	require.NotContains(s, report, "total_to_sign")
}

// The first run has compared its file with every store by the time that it reads its account.
func racingAccounts(s *shell) {
	const send = "send --csv pay.csv --ref friday --from "
	s.write("pay.csv", s.address("dev:1")+",1.00,,invoice-1\n")
	release, end := s.startHeld(send+"dev:3", func(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/v1/accounts/") })
	s.quillway(0, send+"dev:4")
	release()
	status, output := end(false)
	require.Equal(s, 1, status, output)
	require.Contains(s, output, "line 1: this wallet has signed the ref")
	require.Contains(s, s.quillway(1, "send dev:1 1.00 --ref invoice-1 --from dev:3"), "this wallet has signed the ref")
	s.quillway(0, send+"dev:3 --separate-refs")
	require.EqualValues(s, 1, s.account("dev:3").Nonce)
}

func reconcilingPesos(s *shell) {
	const send = "send --csv pay.csv --ref friday --from dev:30"
	s.write("pay.csv", s.address("dev:31@MXN")+",1.00\n")
	s.quillway(0, send)
	s.env = append(s.env, "HOME="+s.TempDir())
	if !s.hasRefs() {
		require.Contains(s, s.quillway(1, send), "`quillway reconcile --from dev:30@MXN`")
		s.quillway(0, "reconcile --from dev:30 --accept 0 --csv pay.csv --ref friday --nonces 0")
	}
	require.Contains(s, s.quillway(0, send), "signed nothing new")
}

func besideAWait(s *shell) {
	const keys = " --key dev:104 --key dev:204"
	s.quillway(0, "keys policy dollars --needed 1 dev:104 dev:105")
	s.quillway(0, "keys policy pesos --needed 1 dev:204 dev:205")
	s.write("suspects.csv", s.address("dev:40")+"\n"+s.address("dev:40@MXN")+"\n")
	s.write("pay.csv", s.address("dev:1")+",1.00\n")
	for waiting, next := range map[string]string{
		"freeze --csv suspects.csv" + keys:            "freeze dev:41" + keys,
		"send dev:1 1.00 --from dev:5 --ref rent":     "send dev:1 2.00 --from dev:5",
		"send --csv pay.csv --from dev:6 --ref march": "send dev:1 2.00 --from dev:6",
	} {
		_, end := s.startHeld(waiting+neverFinal, waitsForFinal)
		s.quillway(0, next+" --timeout 1m")
		status, output := end(true)
		require.Equal(s, exitUndecided, status, output)
	}
	require.True(s, s.account("dev:40@MXN").Frozen, "one currency waited for the other to be final")
}

func secondOrRetry(s *shell) {
	const send = "send dev:1 1.00 --from dev:7"
	for range 2 {
		_, end := s.startHeld(send+neverFinal, waitsForFinal)
		status, output := end(true)
		require.Equal(s, exitUndecided, status, output)
	}
	follow := regexp.MustCompile(` --ref \w+-[-\w]+`).FindString(s.quillway(1, send))
	s.quillway(0, send+" --ref second")
	require.Contains(s, s.quillway(1, send+neverFinal), "a retry or a second payment")
	require.Contains(s, s.quillway(0, send+follow), "not paying again")
	require.NotContains(s, s.quillway(0, send), "not paying again")
	require.EqualValues(s, 3, s.account("dev:7").Nonce)
}

func secondAfterAKill(s *shell) {
	const send = "send dev:1 1.00 --from dev:50"
	s.cutShort(os.Kill, true, send+neverFinal)
	s.quillway(0, "send dev:1 2.00 --from dev:50") // which follows the first
	require.Contains(s, s.quillway(1, send), "a retry or a second payment")
}

func secondAfterAnUpgrade(s *shell) {
	const send = "send dev:1 1.00 --from dev:94"
	home := s.TempDir()
	s.env = append(s.env, "QUILLWAY_HOME="+home)
	s.cutShort(os.Kill, true, send)
	endings, _ := filepath.Glob(home + "/chains/*/*.refs/*.ending") // which earlier releases did not write
	require.Len(s, endings, 1)
	require.NoError(s, os.Remove(endings[0]))
	s.quillway(0, "send dev:1 2.00 --from dev:94") // which follows the first
	follow := regexp.MustCompile(` --ref \w+-[-\w]+`).FindString(s.quillway(1, send))
	require.Contains(s, s.quillway(0, send+follow), "not paying again")
}

func droppedRow(s *shell) {
	const send = "send --csv pay.csv --from dev:51 --ref january"
	wrong, right := s.address("dev:52")+",50.00\n", s.address("dev:53")+",1.00\n"
	s.write("pay.csv", wrong)
	s.cutShort(os.Kill, false, send+" --valid-for 0")
	s.write("pay.csv", right)
	require.Contains(s, s.quillway(1, send), "is still pending and")
	s.quillway(0, "cancel --all --from dev:51")
	s.quillway(0, send)
	require.Equal(s, s.account("dev:52").Balance+100, s.account("dev:53").Balance)
}

func droppedFromACopy(s *shell) {
	const send = "send --from dev:60 --valid-for 0 --csv "
	right, wrong := s.address("dev:61")+",1.00,,inv-1\n", s.address("dev:62")+",50.00,,inv-2\n"
	before := s.account("dev:62").Balance
	s.write("pay.csv", right+wrong)
	s.cutShort(os.Kill, false, send+"pay.csv")
	for _, mended := range []string{right, right, s.address("dev:62") + ",5.00,,inv-3\n"} {
		s.write("mended.csv", mended)
		require.Contains(s, s.quillway(1, send+"mended.csv"), "is still pending and")
	}
	s.write("mended.csv", right+"# "+wrong)
	refusal := s.quillway(1, send+"mended.csv")
	require.Contains(s, refusal, "line 2: an earlier run signed 50.00 USD")
	s.quillway(0, regexp.MustCompile("`quillway (cancel.*?)`").FindStringSubmatch(refusal)[1])
	status := exitRejected
	if s.hasRefs() { // where the wrong row alone can be cancelled
		status = 0
	}
	require.Contains(s, s.quillway(status, send+"mended.csv"), "line 2 is a note, and is not paid")
	require.Equal(s, before, s.account("dev:62").Balance)
}

func droppedUnderAFormerName(s *shell) {
	const send = "send --from dev:79 --valid-for 0 --csv "
	right := s.address("dev:1") + ",1.00,,inv-1\n"
	s.write("pay.csv", right)
	s.quillway(0, send+"pay.csv")
	s.write("new.csv", right+s.address("dev:2")+",50.00,,inv-2\n")
	s.cutShort(os.Kill, false, send+"new.csv")
	require.Contains(s, s.quillway(1, send+"pay.csv"), "is still pending and")
	s.quillway(0, send+"new.csv")
	s.quillway(0, send+"pay.csv")
}

func besideAnUnrelatedPayment(s *shell) {
	const send = "send --from dev:90 --valid-for 0 "
	monday := s.address("dev:1") + ",1.00,,inv-1\n"
	tuesday := monday + s.address("dev:91") + ",2.00,,inv-2\n"
	s.write("monday.csv", monday)
	s.write("tuesday.csv", tuesday)
	s.quillway(0, send+"--csv monday.csv")
	s.cutShort(os.Kill, false, send+"--csv tuesday.csv")
	s.cutShort(os.Kill, false, send+"dev:92 7.00 --ref rent")
	require.Contains(s, s.quillway(0, send+"--csv tuesday.csv"), "2 paid")
	s.quillway(0, send+"dev:92 7.00 --ref rent")
	require.Equal(s, s.account("dev:91").Balance+500, s.account("dev:92").Balance)

	s.write("copy.csv", tuesday+s.address("dev:93")+",50.00,,\n")
	s.cutShort(os.Kill, false, send+"--csv copy.csv")
	require.Contains(s, s.quillway(1, send+"--csv tuesday.csv"), "is still pending and", "a copy's row with no ref")
}

func paidNote(s *shell) {
	const send = "send --from dev:63 --csv pay.csv --ref "
	rows := []string{s.address("dev:1") + ",50.00,,\n", s.address("dev:1") + ",60.00,,inv-1\n", s.address("dev:64") + ",1.00,,\n"}
	s.write("pay.csv", strings.Join(rows, ""))
	s.quillway(0, send+"january")
	s.write("pay.csv", "# "+strings.Join(rows, ""))
	require.Contains(s, s.quillway(0, send+"january"), "line 1 is a note, but an earlier run signed a row for its receiver. 50.00 USD HAS been paid")
	s.write("pay.csv", "# "+rows[0]+"# "+strings.TrimSpace(rows[1])+": disputed\n"+rows[2])
	require.Regexp(s, "line 1 is a note, and is not paid.\nline 2 .* 60.00 USD HAS been paid", s.quillway(0, send+"february"))
}

func besideAPendingPayout(s *shell) {
	const send = "send --from dev:65 --valid-for 0 --csv "
	s.write("rent.csv", s.address("dev:69")+",1.00\n")
	s.write("wages.csv", s.address("dev:66")+",2.00\n")
	s.cutShort(os.Kill, false, send+"rent.csv")
	s.quillway(0, send+"wages.csv")
	if s.hasRefs() { // where no payment goes along with another
		s.quillway(0, send+"rent.csv")
	}
	require.Equal(s, s.account("dev:69").Balance+100, s.account("dev:66").Balance)
}

func redraftedOrder(s *shell) {
	const draft = "send dev:1 1.00 --from dev:67 --order "
	sign := func(file, flags string) {
		var drafted struct{ ID string }
		s.json(0, draft+file+flags, &drafted)
		s.quillway(0, fmt.Sprintf("order sign %s --key dev:67 --id %s --out %[1]s.signed", file, drafted.ID))
	}
	sign("lost", "")
	sign("first", "")
	_, end := s.startHeld("order submit first.signed"+neverFinal, waitsForFinal)
	status, output := end(true)
	require.Equal(s, exitUndecided, status, output)
	require.Contains(s, s.quillway(1, draft+"second"), "add --nonce 1")
	s.quillway(0, "order submit first.signed")
	sign("second", "")

	own := s.env
	s.env = append(slices.Clip(own), "HOME="+s.TempDir())
	s.quillway(0, "order submit second.signed")
	s.env = own
	require.Contains(s, s.quillway(1, draft+"third"), "add --nonce 2")
	s.quillway(0, draft+"other --memo other")
	sign("third", " --nonce 2")
	s.quillway(0, "order submit third.signed")
	s.quillway(0, draft+"fourth")
}

func secondAfterAKilledWait(s *shell) {
	const send = "send dev:1 1.00 --from dev:68"
	home, left := s.TempDir(), s.TempDir()
	s.env = append(s.env, "QUILLWAY_HOME="+home)
	_, end := s.startHeld(send+neverFinal, waitsForFinal)
	require.NoError(s, os.CopyFS(left, os.DirFS(home))) // as a kill would leave it
	end(true)
	s.env = append(s.env, "QUILLWAY_HOME="+left)
	s.quillway(0, "send dev:1 2.00 --from dev:68")
	require.Contains(s, s.quillway(1, send+neverFinal+" --timeout 1m"), "a retry or a second payment")
}

func TestASendWithNoRefKeepsNoOtherOutWhileItWaits(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a devnet")
	}
	s := newShell(t, devnettest.Start(t, devnet.Options{Accounts: 10, Signers: 1, BlockInterval: 200 * time.Millisecond}))
	_, end := s.startHeld("send dev:1 1 --from dev:5"+neverFinal, waitsForFinal)
	defer end(true)
	s.quillway(0, "send dev:1 2 --from dev:5 --timeout 1m")
	s.quillway(0, "send dev:1 1 --from dev:5 --ref second --timeout 1m")
	s.quillway(1, "send dev:1 1 --from dev:5 --timeout 3s") // which would pass for the first one's retry
	require.EqualValues(t, 3, s.account("dev:5").Nonce)
}

func TestTheSameCommandOnAnotherDayIsNoSureRetry(t *testing.T) {
	c := newClerk(t, 0)
	c.pays(1, "any", "ANN,5,,invented")
	for age, want := range map[time.Duration]bool{time.Minute: true, 24 * time.Hour: false} {
		last := &keyring.Ending{Ref: "invented", Wait: api.Final, At: time.Now().Add(-age), IsPaid: true, Refs: 1}
		require.Equal(t, want, c.payer.isRetry(t.Context(), last, client.Final), age)
	}
}

func earlyStatement(s *shell) {
	require.Contains(s, s.quillway(1, fmt.Sprint("statement dev:8 --since ", time.Now().Add(24*time.Hour).UnixMilli())), "has not begun")
}

// Another machine pays the order, and so uses the nonce of the transfer that this one signed for it.
func rejectedStatus(s *shell) {
	var sent struct{ Transfer string }
	_, stdout := s.cutShort(os.Interrupt, false, "send dev:1 1.00 --from dev:9 --ref rent --json --valid-for 0")
	require.NoError(s, json.Unmarshal(stdout, &sent))
	s.env = append(s.env, "HOME="+s.TempDir())
	s.quillway(0, "send dev:1 1.00 --from dev:9 --ref rent")
	if s.hasRefs() {
		s.quillway(0, "status "+sent.Transfer)
		return
	}
	require.Contains(s, s.quillway(exitRejected, "status "+sent.Transfer), "another may have paid the same order")
}
