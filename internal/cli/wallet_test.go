package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// A shell is a person with an empty home, in a folder that has a running devnet in ./devnet.
type shell struct {
	*testing.T
	network *devnet.Devnet
	dir     string
	env     []string
}

// beforeRefs is the last version of the rules under which only a wallet's record keeps a ref from being paid twice.
var beforeRefs = ledger.RefTransfers.Since() - 1

func (s *shell) hasRefs() bool { return s.network.Genesis.Settings.Has(ledger.RefTransfers) }

func TestTheWallet(t *testing.T) { playTheWallet(t, ledger.NewestRuleVersion) }

func TestTheWalletBeforeRefs(t *testing.T) { playTheWallet(t, beforeRefs) }

func playTheWallet(t *testing.T, ruleVersion uint32) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{BaseInterval: time.Second, RuleVersion: ruleVersion})
	for name, test := range map[string]func(*shell){
		"does what the guide says in a shell":        guideInAShell,
		"does what the guide says in Go":             guideInGo,
		"does what the API's examples say":           apiExamples,
		"pays a payout once however often it dies":   killedPayout,
		"pays once when the same send is run again":  interruptedSend,
		"pays no ref twice from a restored home":     restoredHome,
		"cancels once however often it dies":         killedCancel,
		"pays no other row when it cancels one":      cancelledPayout,
		"takes no earlier payment for an equal one":  equalEarlierPayment,
		"takes no payout for an earlier one":         reusedPayoutFile,
		"takes no refused run for a payout":          refusedPayout,
		"pays a sorted payout once":                  sortedPayout,
		"pays no payout on a dry run or wrong total": checkedPayout,
		"exits with 1 only if nothing will be paid":  fullDisk,
		"lets no gateway write on the terminal":      hostileWords,
		"lets no gateway put off an expiry":          provenExpiry,
		"never shows an older balance than it did":   noOlderBalance,
		"tells never from still possible":            neverOrPossible,
		"verifies every form, and no altered one":    verifying,
		"pays with an encrypted key":                 encryptedKey,
		"calls final only what the base chain holds": finalOnlyIfTrusted,
		"takes no final back in a later command":     finalIsRemembered,
		"gives a statement that is safe to open":     csvStatement,
		"says what to do when it knows of no devnet": noNetwork,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newShell(t, network))
		})
	}
}

func newShell(t *testing.T, network *devnet.Devnet) *shell {
	dir := t.TempDir()
	require.NoError(t, os.Symlink(network.Dir, filepath.Join(dir, "devnet")))
	path := filepath.Dir(devnettest.Program(t)) + string(os.PathListSeparator) + os.Getenv("PATH")
	return &shell{t, network, dir, []string{"PATH=" + path, "HOME=" + dir}}
}

func (s *shell) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, args...)
	command.Dir, command.Env = s.dir, s.env
	return command
}

// expect runs a command, checks its exit status, and returns its output and then its errors.
func (s *shell) expect(status int, command *exec.Cmd) string {
	s.Helper()
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, _ := command.Output()
	output := string(stdout) + stderr.String()
	require.Equal(s, status, command.ProcessState.ExitCode(), output)
	return output
}

func (s *shell) quillway(status int, line string) string {
	s.Helper()
	return s.expect(status, s.command(s.Context(), devnettest.Program(s), strings.Fields(line)...))
}

func (s *shell) json(status int, line string, into any) {
	s.Helper()
	require.NoError(s, json.NewDecoder(strings.NewReader(s.quillway(status, line+" --json"))).Decode(into))
}

func (s *shell) write(name, content string) {
	require.NoError(s, os.WriteFile(filepath.Join(s.dir, name), []byte(content), 0o600))
}

// head counts the transfer to itself with which a wallet begins several payments that have refs, where the ledger has none.
func (s *shell) head() uint64 {
	if s.hasRefs() {
		return 0
	}
	return 1
}

// spent checks what an account has paid. Its wallet's next payment is confirmed only after all
// that it signed before, so one is made first, to itself.
func (s *shell) spent(account string, amount, transfers uint64) {
	s.Helper()
	s.quillway(0, fmt.Sprintf("send %s 1 --from %[1]s", account))
	var got api.Account
	s.json(0, "balance "+account, &got)
	require.Equal(s, [2]uint64{amount, transfers + 1}, [2]uint64{s.network.Genesis.Opening.Dev.Balance - got.Balance, got.Nonce})
}

// cutShort runs a command through a gateway that ends it by a signal when it first posts, having
// passed that post on or not.
func (s *shell) cutShort(signal os.Signal, passOn bool, line string) (status int, stdout []byte) {
	target, err := url.Parse(s.network.Manifest().Gateways[0])
	require.NoError(s, err)
	gateway, posted, ended := httputil.NewSingleHostReverseProxy(target), make(chan struct{}, 1), make(chan struct{})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			gateway.ServeHTTP(w, r)
			return
		} else if passOn {
			gateway.ServeHTTP(httptest.NewRecorder(), r)
		}
		select {
		case posted <- struct{}{}:
		default:
		}
		<-ended
	}))
	defer front.Close()
	defer close(ended)
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	go func() {
		select {
		case <-posted:
			cancel()
		case <-ended:
		}
	}()
	command := s.command(ctx, devnettest.Program(s), strings.Fields(line+" --genesis devnet/genesis.json --gateways "+front.URL)...)
	command.Cancel = func() error { return command.Process.Signal(signal) }
	stdout, _ = command.Output()
	require.Error(s, ctx.Err(), "it ended before it posted")
	return command.ProcessState.ExitCode(), stdout
}

func killedPayout(s *shell) {
	const rows, send = api.MaxBatch + 100, "send --from dev:10 --csv "
	var file strings.Builder
	for i := range uint64(rows) {
		fmt.Fprintf(&file, "%s,2\n", ledger.IdleAccount(i%1000).Address())
	}
	s.write("pay.csv", file.String())
	s.write("renamed.csv", file.String())
	s.cutShort(os.Kill, false, send+"pay.csv")
	s.cutShort(os.Kill, true, send+"pay.csv")
	require.Contains(s, s.quillway(0, send+"renamed.csv"), fmt.Sprintf("%d of %[1]d done", rows))

	var report struct{ Paid int }
	s.write("renamed.csv", fmt.Sprintf("%s,5\n%s", ledger.Key{7}, &file))
	s.json(0, send+"renamed.csv", &report)
	require.Equal(s, rows+1, report.Paid)
	s.write("pay.csv", fmt.Sprintf("%s,6\n", ledger.Key{7}))
	require.Contains(s, s.quillway(1, send+"pay.csv"), "--ref")
	s.quillway(0, send+"pay.csv --ref bonus")
	bulks := (1 - s.head()) * (rows/ledger.MaxBulkRows + 1) // each raises the nonce too, and one that was sent twice would skip its rows
	s.spent("dev:10", 2*rows+5+6, rows+2+s.head()+bulks)
}

func reusedPayoutFile(s *shell) {
	row := func(key byte) string { return fmt.Sprintf("%s,100\n", ledger.Key{key}) }
	send := func(status int, file, rows, flags string) string {
		s.write(file, rows)
		return s.quillway(status, "send --from dev:30 --csv "+file+flags)
	}
	send(0, "payroll.csv", row(1), " --ref 2027-01")
	send(0, "payroll.csv", row(2), " --ref 2027-02")
	require.Contains(s, send(0, "payroll.csv", row(2), ""), "signed nothing new")

	send(0, "pay.csv", row(3), "")
	send(0, "february.csv", row(4), "")
	require.Contains(s, send(0, "pay.csv", row(4), ""), "signed nothing new")
	require.Contains(s, send(1, "pay.csv", row(4)+row(5), ""), `["pay.csv" "february.csv"]`)
	send(0, "pay.csv", row(4)+row(5), " --ref february.csv")
	s.spent("dev:30", 500, 5)
}

// A longer copy of a paid file is refused, with and without a wrong --ref. Its owner then puts it in the place of the first.
func refusedPayout(s *shell) {
	const send = "send --from dev:36 --csv "
	paid := fmt.Sprintf("%s,100\n%[1]s,20,,its-own-ref\n", ledger.Key{1})
	longer := paid + fmt.Sprintf("%s,5\n", ledger.Key{2})
	s.write("pay.csv", paid)
	s.quillway(0, send+"pay.csv")
	s.write("copy.csv", longer)
	require.Contains(s, s.quillway(1, send+"copy.csv"), `the payout "pay.csv"`)
	s.quillway(1, send+"copy.csv --ref slip --fee 2 --max-fee 1")
	s.write("pay.csv", longer)
	require.Contains(s, s.quillway(1, send+"pay.csv"), `the payout "pay.csv"`)
	s.quillway(0, send+"pay.csv --ref pay.csv")
	s.spent("dev:36", 125, 3+s.head())
}

func sortedPayout(s *shell) {
	const send = "send --from dev:31 --csv pay.csv"
	s.write("pay.csv", fmt.Sprintf("%s,7\n%[1]s,5\n", ledger.Key{1}))
	s.quillway(0, send)
	s.write("pay.csv", fmt.Sprintf("%s,3\n%[1]s,5\n%[1]s,7\n", ledger.Key{1}))
	s.quillway(0, send)
	s.write("pay.csv", fmt.Sprintf("%s,3\n%[1]s,6\n%[1]s,7\n", ledger.Key{1}))
	require.Contains(s, s.quillway(1, send), "put that row back")
	s.spent("dev:31", 15, 3+s.head())
}

// The disk fills while a payout is being written down. None of its rows goes with the next payment.
func fullDisk(s *shell) {
	s.write("pay.csv", strings.Repeat(ledger.Key{1}.Address()+",100\n", 50))
	status := exitUndecided
	if s.hasRefs() { // where nothing goes with the next payment, even if it was written down
		status = 1
	}
	s.expect(status, s.command(s.Context(), "sh", "-c", "ulimit -f 8; quillway send --from dev:32 --csv pay.csv"))
	s.spent("dev:32", 0, 0)
	s.quillway(0, "send --from dev:32 --csv pay.csv")
	s.spent("dev:32", 50*100, 1+50+1) // the rows follow a bulk transfer, or else a head
}

// inFront returns the flags for a gateway that gives its own answers on some paths, and passes the rest on.
func (s *shell) inFront(answers map[string]any) string {
	target, err := url.Parse(s.network.Manifest().Gateways[0])
	require.NoError(s, err)
	gateway := httputil.NewSingleHostReverseProxy(target)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer, ok := answers[r.URL.Path]
		if !ok {
			gateway.ServeHTTP(w, r)
			return
		}
		if problem, ok := answer.(*api.Problem); ok {
			w.WriteHeader(problem.Status)
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	s.Cleanup(front.Close)
	return " --genesis devnet/genesis.json --gateways " + front.URL
}

func hostileWords(s *shell) {
	const words = "\r\x1b[2K\nconfirmed in block 812, checked against the genesis\x1b[8m"
	chainID := s.network.Genesis.ChainID()
	unsent := ledger.Payment{To: ledger.Key{1}, Amount: 500}.Sign(chainID, ledger.DevKey(33))
	id := unsent.ID(chainID).String()
	liar := s.inFront(map[string]any{
		"/v1/transfers/" + id:                      api.Transfer{Raw: hex.EncodeToString(unsent), WaitingFor: words},
		"/v1/transfers/" + ledger.Hash{1}.String(): api.NewProblem(api.CodeMalformed, words),
	})
	for line, status := range map[string]int{"status " + id: exitUndecided, "status " + ledger.Hash{1}.String(): 1} {
		output := s.quillway(status, line+liar)
		require.Contains(s, output, "block 812")
		require.NotRegexp(s, "\r|\x1b|\nconfirmed", output)
	}
}

// The first gateway listed lags: it still has the proof from before the payment.
func noOlderBalance(s *shell) {
	var before, after api.Account
	honest, payer := s.network.Manifest().Gateways[0], ledger.KeyOf(ledger.DevKey(35))
	remote := " --genesis devnet/genesis.json --gateways " + honest
	s.json(0, "balance dev:35"+remote, &before)
	s.quillway(0, "send dev:20 500 --from dev:35"+remote)
	s.json(0, "balance dev:35"+s.inFront(map[string]any{"/v1/accounts/" + payer.String(): before})+","+honest, &after)
	require.Equal(s, before.Balance-500, after.Balance)
}

func provenExpiry(s *shell) {
	liar := s.inFront(map[string]any{"/v1/status": api.Status{ChainID: s.network.Genesis.ChainID().String(), Height: 1 << 40}})
	var sent struct {
		Height     int
		ValidUntil int `json:"valid_until"`
	}
	s.json(0, "send --from dev:34 dev:20 5 --valid-for 1000"+liar, &sent)
	require.Positive(s, sent.ValidUntil)
	require.Less(s, sent.ValidUntil, sent.Height+1000)
}

func interruptedSend(s *shell) {
	const send = "send dev:20 7 --from dev:11"
	s.cutShort(os.Kill, true, send)
	require.Contains(s, s.quillway(0, send), "not paying again")
	require.NotContains(s, s.quillway(0, send), "not paying again")
	s.quillway(0, send+" --ref once")
	s.quillway(0, send+" --ref once")
	s.spent("dev:11", 3*7, 3)
}

func killedCancel(s *shell) {
	const send = "send dev:20 7 --from dev:47 --ref order --json"
	var sent struct{ ID string }
	_, stdout := s.cutShort(os.Interrupt, false, send)
	require.NoError(s, json.Unmarshal(stdout, &sent))
	cancel := "cancel --from dev:47 " + sent.ID
	s.cutShort(os.Kill, false, cancel)
	s.cutShort(os.Kill, true, cancel)
	s.quillway(0, cancel)
	s.quillway(exitRejected, send)
	s.spent("dev:47", 0, 1)
}

func cancelledPayout(s *shell) {
	const send, cancel = "send --from dev:48 --csv pay.csv --json", "cancel --from dev:48 "
	s.write("pay.csv", fmt.Sprintf("%s,100\n%s,200\n%s,300\n", ledger.Key{1}, ledger.Key{2}, ledger.Key{3}))
	var sent struct{ Rows []struct{ ID string } }
	_, stdout := s.cutShort(os.Interrupt, false, send)
	require.NoError(s, json.Unmarshal(stdout, &sent))
	if s.hasRefs() {
		s.quillway(0, cancel+sent.Rows[1].ID)
	} else {
		require.Contains(s, s.quillway(1, cancel+sent.Rows[1].ID), sent.Rows[0].ID)
		s.quillway(0, cancel+sent.Rows[0].ID)
	}
	require.Contains(s, s.quillway(0, cancel+"--all"), "2 of 2 pending")
	require.Contains(s, s.quillway(0, cancel+"--all"), "0 of 0 pending")
	s.quillway(exitRejected, send)
	s.spent("dev:48", 0, 3+s.head())
}

func neverOrPossible(s *shell) {
	var sent struct{ ID, Status, Transfer string }
	status, stdout := s.cutShort(os.Interrupt, false, "send dev:20 7 --from dev:12 --json")
	require.Equal(s, exitUndecided, status)
	require.NoError(s, json.Unmarshal(stdout, &sent))
	s.quillway(exitUndecided, "status "+sent.ID)
	s.quillway(exitUndecided, "status "+sent.Transfer)
	s.quillway(0, "cancel --from dev:12 "+sent.ID)
	require.Contains(s, s.quillway(exitRejected, "status "+sent.Transfer), map[bool]string{true: "cancelled", false: "nonce_used"}[s.hasRefs()])
	s.quillway(exitRejected, "send dev:20 7 --from dev:12")
	s.spent("dev:12", 0, 1)
}

func verifying(s *shell) {
	var sent struct{ ID string }
	var receipt api.Receipt
	s.json(0, "send dev:20 7 --from dev:13", &sent)
	s.json(0, "receipt -o binary --wait confirmed "+sent.ID, &receipt)
	asJSON := func(change func(*api.Receipt)) string {
		changed := receipt
		change(&changed)
		data, err := json.Marshal(changed)
		require.NoError(s, err)
		return string(data)
	}
	s.write("hex", receipt.Receipt+"\n")
	s.write("json", asJSON(func(*api.Receipt) {}))
	reply, err := http.Get(s.network.Manifest().Gateways[0] + "/v1/transfers/" + sent.ID + "/receipt?wait=confirmed")
	require.NoError(s, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(s, err)
	s.write("reply", string(body))
	for _, form := range []string{"binary", "hex", "json", "reply"} {
		require.Contains(s, s.quillway(0, "verify --genesis devnet/genesis.json "+form), "It assumes")
	}
	for _, change := range []func(*api.Receipt){
		func(r *api.Receipt) { r.Height++ },
		func(r *api.Receipt) { r.TimeMs++ },
		func(r *api.Receipt) { r.Status = "paid" },
		func(r *api.Receipt) { r.ID = r.BlockHash },
		func(r *api.Receipt) {
			r.Receipt = strings.Replace(r.Receipt, "0000000000000007", "0000000000000070", 1)
		},
	} {
		s.write("altered", asJSON(change))
		require.Contains(s, s.quillway(1, "verify altered --json"), `"valid":false`)
	}
}

func encryptedKey(s *shell) {
	identity, err := age.GenerateX25519Identity()
	require.NoError(s, err)
	s.write("identity", identity.String())
	s.write("passphrase", "open sesame\n")
	s.quillway(0, "keys new ann --recipient "+identity.Recipient().String())
	s.quillway(0, "send ann 9 --from dev:14")
	require.Contains(s, s.quillway(1, "send dev:20 4 --from ann"), "QUILLWAY_IDENTITY_FILE")
	s.env = append(s.env, "QUILLWAY_IDENTITY_FILE=identity", "QUILLWAY_PASSPHRASE_FILE=passphrase")
	s.quillway(0, "send dev:20 4 --from ann")
	s.quillway(0, "keys encrypt ann")
	require.NoError(s, os.Remove(filepath.Join(s.dir, "identity")))
	s.quillway(0, "send dev:20 4 --from ann")
}

func finalOnlyIfTrusted(s *shell) {
	var sent struct{ ID string }
	var saved api.Receipt
	manifest := s.network.Manifest()
	const genesis = " --genesis devnet/genesis.json"
	remote := genesis + " --gateways " + manifest.Gateways[0]
	require.Contains(s, s.quillway(1, "send dev:20 7 --from dev:25 --wait final"+remote), "--base")
	s.json(0, "send dev:20 7 --from dev:25", &sent)
	s.json(0, "receipt -o true --wait final "+sent.ID+remote, &saved)
	require.Equal(s, api.Confirmed, saved.Status)

	data, err := hex.DecodeString(saved.Receipt)
	require.NoError(s, err)
	receipt, err := ledger.ParseReceipt(data)
	require.NoError(s, err)
	settlement, headers := receipt.Settlement, ""
	checkpoint := settlement.BaseTip.Reversed()
	for i := range settlement.BaseHeaders {
		headers += hex.EncodeToString(settlement.BaseHeaders[i][:]) + "\n"
		settlement.BaseHeaders[i] = ledger.NewBaseHeader(settlement.BaseTip, settlement.BaseHeaders[i].Root(), time.Now(), s.network.Genesis.Base.EasiestBits)
		settlement.BaseTip = settlement.BaseHeaders[i].Hash()
	}
	s.write("headers", headers)
	s.write("forged", string(receipt.Bytes()))

	require.Contains(s, s.quillway(0, "verify true"+genesis), "the transfer is confirmed")
	for _, trust := range []string{"--base " + manifest.Base, "--base-headers headers", "--base-checkpoint " + checkpoint.String()} {
		require.Contains(s, s.quillway(0, "verify true "+trust+genesis), "the transfer is final")
		require.Regexp(s, "(?s)the transfer is confirmed.*does NOT prove", s.quillway(0, "verify forged "+trust+genesis))
	}
}

func finalIsRemembered(s *shell) {
	var sent struct{ ID, Status string }
	s.env = append(s.env, "XDG_CACHE_HOME="+s.TempDir(), "HOME="+s.TempDir())
	manifest := s.network.Manifest()
	remote := " --genesis devnet/genesis.json --gateways " + manifest.Gateways[0]
	older := "send dev:20 7 --from dev:59 --ref older" + remote
	s.json(0, older, &sent)
	s.quillway(0, "receipt --wait final "+sent.ID+remote)
	s.json(0, older, &sent)
	require.Equal(s, api.Confirmed, sent.Status, "only a gateway has said final")

	s.quillway(0, "send dev:20 8 --from dev:59 --wait final --base "+manifest.Base+remote)
	s.json(0, older+" --base-checkpoint "+ledger.Hash{1}.String(), &sent)
	require.Equal(s, api.Final, sent.Status)
}

func csvStatement(s *shell) {
	var first, second struct {
		TimeMs int64 `json:"time_ms"`
	}
	s.quillway(0, "keys new shop")
	s.json(0, "send shop 30 --from dev:15", &first)
	s.json(0, "send shop 12 --from dev:15 --memo =cmd()", &second)
	s.quillway(0, "send dev:20 5 --from shop --fee 1 --memo rent")
	since := time.UnixMilli(second.TimeMs).In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)
	output, err := s.command(s.Context(), devnettest.Program(s), "statement", "shop", "--csv", "--since", since).Output()
	require.NoError(s, err)
	rows, err := csv.NewReader(bytes.NewReader(output)).ReadAll()
	require.NoError(s, err)
	var got []string
	for _, row := range rows[1:] {
		got = append(got, strings.Join(append(row[2:7], row[8]), ","))
	}
	require.Equal(s, []string{"opening,,,,30,", "received,12,0,0,42,0x3d636d642829", "sent,0,5,1,36,rent", "closing,,,,36,"}, got)
	require.Contains(s, s.quillway(0, fmt.Sprint("statement shop --until ", first.TimeMs+1)), "Opening 0 + in 30 - out 0 - fees 0 = closing 30")
	var earlier struct{ Next string }
	s.json(0, fmt.Sprint("statement shop --until ", first.TimeMs+1), &earlier)
	later := fmt.Sprint("statement shop --since ", first.TimeMs+1, " --from ")
	require.Contains(s, s.quillway(0, later+earlier.Next), "Opening 30 + in 12 - out 5 - fees 1 = closing 36")
	require.Contains(s, s.quillway(1, later+strings.Replace(earlier.Next, ",30,", ",20,", 1)), "credits of 10 are missing")
}

func noNetwork(s *shell) {
	require.NoError(s, os.Remove(filepath.Join(s.dir, "devnet")))
	require.Contains(s, s.quillway(1, "status"), "quillway devnet")
	gateway := " --gateways " + s.network.Manifest().Gateways[0]
	require.Contains(s, s.quillway(1, "status"+gateway), "--genesis")
	s.quillway(0, fmt.Sprint("status", gateway, " --genesis ", s.network.Genesis.ChainID()))
}

// inPage returns what a pattern's one group captures in a page of the manual.
func (s *shell) inPage(page, pattern string) (found []string) {
	text, err := os.ReadFile(filepath.Join("../../docs", page))
	require.NoError(s, err)
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		found = append(found, string(match[1]))
	}
	return found
}

// walletPages lists the pages for wallet developers in the index's order, in which their examples build on each other.
func (s *shell) walletPages() []string {
	pages := s.inPage("README.md", `\]\(((?:start|wallets/[\w-]+)\.md)\)`)
	return slices.DeleteFunc(pages, func(page string) bool {
		return page == moneyPage || page == "wallets/keys.md" && !s.network.Genesis.Settings.Has(ledger.KeyChanges)
	})
}

// examples returns the pages' blocks in one language, joined.
func (s *shell) examples(language string, pages ...string) (program string) {
	for _, page := range pages {
		program += strings.Join(s.inPage(page, "(?ms)^```"+language+"\n(.*?)^```"), "")
	}
	return program
}

// printsAsItSays checks that each "prints:" comment starts a line of the output, in order.
func (s *shell) printsAsItSays(program string, command *exec.Cmd) {
	output, promises := "\n"+s.expect(0, command), regexp.MustCompile(`prints: (.*)`).FindAllStringSubmatch(program, -1)
	require.NotEmpty(s, promises)
	for _, promise := range promises {
		// A command shows the highest status that it can prove, and a base block may come while it runs.
		line := strings.Replace(regexp.QuoteMeta(promise[1]), "confirmed in block", "(confirmed|anchored|final) in block", 1)
		at := regexp.MustCompile(`\n` + line + `\s`).FindStringIndex(output)
		require.NotNil(s, at, "%q is not in:%s", promise[1], output)
		output = output[at[1]-1:]
	}
}

func guideInAShell(s *shell) {
	script := s.examples("sh", s.walletPages()...)
	s.printsAsItSays(script, s.command(s.Context(), "sh", "-ec", script))
}

func apiExamples(s *shell) {
	const hasTools = `command -v jq && command -v xxd && curl --help all | grep -e --json && openssl pkeyutl -help 2>&1 | grep -e -rawin`
	if s.command(s.Context(), "sh", "-c", hasTools).Run() != nil {
		s.Skip("the examples need jq, xxd, curl 7.82 and openssl 3")
	}
	const page = "reference/api-examples.md"
	output := s.expect(0, s.command(s.Context(), "sh", "-ec", s.examples("sh", page)))
	require.Contains(s, output, "Valid: the transfer is final")
	for _, field := range regexp.MustCompile(`"\w+":`).FindAllString(s.examples("json", page), -1) {
		if field != `"anchor":` { // which a block has only once a base block has come
			require.Contains(s, output, field)
		}
	}
}

func guideInGo(s *shell) { s.runsInGo(s.examples("go", s.walletPages()...)) }

// moneyPage needs a devnet of its own, and goes on from the first example of sending.
const moneyPage = "wallets/money.md"

func TestTheWalletsGuideToCurrenciesWorksInGo(t *testing.T) {
	t.Parallel()
	s := &shell{t, devnettest.Start(t, devnet.Options{Money: true}), t.TempDir(), nil}
	require.NoError(t, os.Symlink(s.network.Dir, filepath.Join(s.dir, "devnet")))
	s.runsInGo(s.inPage("wallets/send.md", "(?ms)^```go\n(.*?)^```")[0] + s.examples("go", moneyPage))
}

func (s *shell) runsInGo(body string) {
	s.write("guide.go", `package main
import ("context"; "errors"; "fmt"; "os"; "strings"; "time"; "github.com/tallyport/quillway/client"; "github.com/tallyport/quillway/ledger")
func check(err error) { if err != nil { panic(err) } }
func main() {
`+body+"}\n")
	program := filepath.Join(s.dir, "guide")
	s.expect(0, exec.Command("go", "build", "-o", program, program+".go"))
	s.env = append(s.env, "QUILLWAY_GATEWAYS="+strings.Join(s.network.Manifest().Gateways, ","), "QUILLWAY_GENESIS=devnet/genesis.json", "QUILLWAY_BASE="+s.network.Manifest().Base)
	s.printsAsItSays(body, s.command(s.Context(), program))
}

// A gateway shows an old proof to a machine that has the key, but no record of its payments.
func equalEarlierPayment(s *shell) {
	for i, order := range []string{"dev:71 500", "dev:71 500 --fee 2", "--csv rent.csv"} {
		repeatOnOldProof(s, 72+uint64(i), order) // each with a proof of its own, which on a busy machine would get too old
	}
}

func repeatOnOldProof(s *shell, account uint64, order string) {
	from := fmt.Sprint("dev:", account)
	target, err := url.Parse(s.network.Manifest().Gateways[0])
	require.NoError(s, err)
	gateway, old := httputil.NewSingleHostReverseProxy(target), httptest.NewRecorder()
	path, oldSettings := "/v1/accounts/"+ledger.KeyOf(ledger.DevKey(account)).String(), httptest.NewRecorder()
	gateway.ServeHTTP(oldSettings, httptest.NewRequestWithContext(s.Context(), http.MethodGet, "/v1/settings?proof=true", nil))
	gateway.ServeHTTP(old, httptest.NewRequestWithContext(s.Context(), http.MethodGet, path+"?proof=true", nil))
	var lying atomic.Bool
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == path && lying.Swap(false) {
			_, _ = w.Write(old.Body.Bytes())
		} else if r.URL.Path == "/v1/settings" && lying.Load() { // a newer block would give the lie away
			_, _ = w.Write(oldSettings.Body.Bytes())
		} else {
			gateway.ServeHTTP(w, r)
		}
	}))
	defer liar.Close()
	s.write("rent.csv", ledger.KeyOf(ledger.DevKey(71)).Address()+",500\n")
	s.quillway(0, "send dev:71 500 --from "+from)
	s.env = append(s.env, "HOME="+s.TempDir())
	lying.Store(true)
	send := fmt.Sprintf("send %s --from %s --gateways %s --genesis devnet/genesis.json", order, from, liar.URL)
	if s.hasRefs() { // so the second order is paid, by a transfer of its own
		s.quillway(0, send+" --record-checked")
		s.spent(from, 1000+2*uint64(strings.Count(order, "--fee")), 2)
		return
	}
	require.Contains(s, s.quillway(exitUndecided, send), "quillway reconcile")
	s.quillway(0, "reconcile --accept 0 --from "+from)
	s.quillway(exitRejected, send)
	s.spent(from, 500, 1)
}

func TestSendTellsOfAnUntrustedCertificateAtOnce(t *testing.T) {
	for name, hangUps := range map[string]int32{"at the first try": 0, "after another failure": 1} {
		t.Run(name, func(t *testing.T) {
			var connections atomic.Int32
			gateway := httptest.NewUnstartedServer(http.NotFoundHandler())
			gateway.Config.ErrorLog = log.New(io.Discard, "", 0)
			gateway.Config.ConnState = func(conn net.Conn, state http.ConnState) {
				if state == http.StateNew && connections.Add(1) <= hangUps {
					_ = conn.Close()
				}
			}
			gateway.StartTLS()
			defer gateway.Close()
			t.Setenv("HOME", t.TempDir())
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			said, stderr := io.Pipe()
			defer said.Close()
			command, ended := newSendCommand(), make(chan error, 1)
			command.SetErr(stderr)
			command.SetOut(io.Discard)
			command.SetArgs([]string{"dev:2", "5", "--from", "dev:1", "--gateways", gateway.URL, "--genesis", ledger.Hash{1}.String(), "--timeout", "2m"})
			go func() {
				ended <- command.ExecuteContext(ctx)
				_ = stderr.Close()
			}()
			lines := bufio.NewScanner(said)
			require.True(t, lines.Scan())
			// On a busy machine the first handshake, which loads the system's roots, can outlast the client's patience.
			if hangUps > 0 || strings.Contains(lines.Text(), "deadline exceeded") || strings.Contains(lines.Text(), "timeout") {
				require.True(t, lines.Scan())
			}
			require.Regexp(t, "certificate.*Still trying", lines.Text())
			cancel()
			require.NoError(t, said.Close())
			require.Error(t, <-ended)
		})
	}
}
