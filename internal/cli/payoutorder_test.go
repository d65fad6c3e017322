package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/tools/payout"
	"github.com/tallyport/quillway/ledger"
)

func TestTheGuideToApprovalsWorks(t *testing.T) {
	t.Parallel()
	for name, isPrivate := range map[string]bool{"open": false, "private": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := withMoney(t, func(o *devnet.Options) { o.Private = isPrivate })
			if isPrivate { // where even a clerk needs a key or a pass to read the account
				s.env = append(s.env, "QUILLWAY_AS="+fmt.Sprint("dev:", ledger.DevFollower))
			}
			if s.follows("approvals.md"); isPrivate {
				s.env = s.env[:len(s.env)-1]
				require.Contains(t, s.quillway(1, "order submit first.order second.order"), "--pass", "it cannot check the balance")
			}
		})
	}
}

// The account has changed its keys, the clerk has none of them, and each approver has one and no network.
func TestTwoPeopleApproveOnePayoutOffline(t *testing.T) {
	t.Parallel()
	const rows = 50_000
	s := withMoney(t, func(o *devnet.Options) { o.BlockInterval = 500 * time.Millisecond })
	approvers, policy := [2]*shell{newShell(t, s.network), newShell(t, s.network)}, "keys policy board --needed 2"
	for _, approver := range approvers {
		require.NoError(t, os.Remove(filepath.Join(approver.dir, "devnet")))
		approver.quillway(0, "keys new mine")
		policy += " " + approver.address("mine")
	}
	s.quillway(0, policy)
	s.quillway(0, "keys new cold")
	s.quillway(0, "rekey cold --spender board --keep-master --from dev:20")
	s.quillway(0, "keys link firm "+s.address("cold")+" --spender board")
	writeWages := func(name string, count int) {
		file := new(strings.Builder)
		for i := range count {
			fmt.Fprintf(file, "%s,0.07,%d\n", ledger.KeyOf(ledger.DevKey(uint64(30+i%30))).Address(), i%30) // a receiver's rows are equal, so they need no turns
		}
		s.write(name, "to,amount,memo\n"+file.String())
	}
	writeWages("wages.csv", rows)
	writeWages("early.csv", 10)
	s.quillway(0, fmt.Sprintf("send firm %dUSD --from dev:20", rows/10))
	funded := s.account("firm")

	genesis := " --genesis " + filepath.Join(s.network.Dir, "genesis.json")
	approve := func(name, draft string) (count int, submit string) {
		var drafted struct {
			ID    string
			Count int
		}
		s.json(0, draft+" --from firm --order "+name, &drafted)
		for _, approver := range approvers {
			approver.quillway(0, fmt.Sprintf("order sign %s/%s --id %s --out %[2]s%[4]s", s.dir, name, drafted.ID, genesis))
			submit += " " + filepath.Join(approver.dir, name)
		}
		return drafted.Count, "order submit" + submit
	}
	const payAll = "send --csv wages.csv --ref january"
	count, overtaken := approve("first", payAll)
	require.Equal(t, rows, count)

	signed, err := os.ReadFile(filepath.Join(approvers[0].dir, "first"))
	require.NoError(t, err)
	var file struct {
		Parts []json.RawMessage `json:"parts"`
	}
	require.NoError(t, json.Unmarshal(signed, &file))
	file.Parts = slices.Delete(file.Parts, 7, 8)
	shortened, err := json.Marshal(file)
	require.NoError(t, err)
	payee := ledger.KeyOf(ledger.DevKey(59)).String()
	at := strings.LastIndex(string(signed), payee)
	for refusal, edited := range map[string]string{
		"the rows are not those that were signed": string(signed[:at]) + ledger.KeyOf(ledger.DevKey(2)).String() + string(signed[at+len(payee):]),
		"one is missing": string(shortened),
	} {
		s.write("edited", edited)
		require.Contains(t, approvers[1].quillway(1, "order sign "+s.dir+"/edited --out edited"+genesis), refusal)
		require.NoFileExists(t, filepath.Join(approvers[1].dir, "edited"))
	}
	require.Contains(t, s.quillway(1, "order submit "+approvers[0].dir+"/first"), "1 of the 2 signatures")

	// A payment that comes before the first part ends the whole order.
	_, submit := approve("early", "send --csv early.csv --ref january")
	s.quillway(0, submit)
	var stopped struct{ Paid, Rejected int }
	s.json(exitRejected, overtaken, &stopped)
	require.Equal(t, []int{0, rows}, []int{stopped.Paid, stopped.Rejected})
	count, submit = approve("rest", payAll)
	require.Equal(t, rows-10, count)

	// One that comes after it ends nothing. A run that is to be killed gets only so many bytes through, so it is sure to be unfinished.
	killAfter := func(bytes int64) (nonce uint64) {
		var sent atomic.Int64
		flags, reached, _ := s.holding(func(r *http.Request) bool {
			return r.URL.Path == "/v1/transfers/batch" && sent.Add(r.ContentLength)-r.ContentLength >= bytes
		})
		before, submitting := s.account("firm").Nonce, s.command(t.Context(), "sh", "-c", "exec quillway "+submit+flags)
		require.NoError(t, submitting.Start())
		for <-reached; s.account("firm").Nonce == before; {
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, submitting.Process.Kill())
		require.Error(t, submitting.Wait())
		return s.account("firm").Nonce
	}
	began := time.Now()
	require.Less(t, killAfter(1), uint64(2*ledger.MaxBulkRows))
	s.write("urgent.csv", "to,amount\n"+s.address("dev:21")+",0.50\n")
	_, urgent := approve("urgent", "send --csv urgent.csv --ref urgent")
	s.quillway(0, urgent)
	require.Less(t, killAfter(1<<20), uint64(rows))
	for range 2 {
		require.Contains(t, s.quillway(0, submit), fmt.Sprint(rows-10, " paid, 0 skipped, 0 pending, 0 rejected"))
		t.Logf("all were paid %v after the first run began", time.Since(began))
	}

	require.Contains(t, s.quillway(0, payAll+" --from firm --order last"), "Every row is paid already")
	withKeys := payAll + " --from firm"
	for _, approver := range approvers {
		withKeys += " --key " + filepath.Join(approver.dir, ".config", "quillway", "keys", "mine.key")
	}
	t.Log(s.quillway(0, withKeys))
	require.EqualValues(t, 8*rows+51, funded.Balance-s.account("firm").Balance, "each row was paid once, with its fee")
	s.quillway(0, "audit --dir devnet")
}

// Each of 30 people has 36 different rows. Another machine has the file upside down, so the order's last rows have its first numbers.
func TestALargeOrderOfUnequalRowsWithNoRefsPaysEachOnce(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(o *devnet.Options) { o.BlockInterval = 500 * time.Millisecond })
	var rows []string
	for i := range 1080 {
		rows = append(rows, fmt.Sprintf("%s,0.07,item %d\n", ledger.KeyOf(ledger.DevKey(uint64(30+i%30))).Address(), i))
	}
	s.write("may.csv", "to,amount,memo\n"+strings.Join(rows, ""))
	funded := s.account("dev:22")
	const draft = "send --csv may.csv --ref may --from dev:22 --order "
	require.Contains(t, s.quillway(0, draft+"may.order"), "blocks to send")
	s.expect(0, s.command(t.Context(), "sh", "-c", "echo yes | quillway order sign may.order --key dev:22 --out signed"))

	signed, err := os.ReadFile(filepath.Join(s.dir, "signed"))
	require.NoError(t, err)
	var order ledger.Payout
	require.NoError(t, json.Unmarshal(signed, &order))
	parts, err := order.Finish()
	require.NoError(t, err)
	c := s.connect()
	led, err := c.Submit(t.Context(), parts[:1], client.Options{})
	require.NoError(t, err)
	require.True(t, led[0].Paid())

	// It pays the first person's last row, under the lowest number that is free.
	first, number := ledger.KeyOf(ledger.DevKey(30)), 1
	for _, row := range parts[0].Rows() {
		if row.To == first {
			number++
		}
	}
	rival := client.Payment{Ref: payout.NumberedRef("may", first, number), To: first, Amount: 7, Memo: []byte("item 1050")}
	paid, err := c.NewWallet(ledger.DevKey(22), nil).Send(t.Context(), rival, client.Options{})
	require.NoError(t, err)
	require.True(t, paid.Paid())
	require.Contains(t, s.quillway(exitUndecided, "order submit signed"), "with a new --order")

	s.quillway(0, draft+"rest.order")
	s.expect(0, s.command(t.Context(), "sh", "-c", "echo yes | quillway order sign rest.order --key dev:22 --out rest"))
	s.quillway(0, "order submit rest")
	s.quillway(exitUndecided, "order submit signed")
	require.Contains(t, s.quillway(0, draft+"last.order"), "Every row is paid already")
	require.EqualValues(t, 8*len(rows)+1, funded.Balance-s.account("dev:22").Balance, "each row was paid once, and one was skipped")
}

func TestALargeOrderOpensAReceiverByARowWithARefBeforeItsRowsWithNone(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(*devnet.Options) {})
	newcomer := ledger.KeyOf(ledger.DevKey(1 << 40)).Address()
	text := fmt.Sprintf("to,amount,ref\n%s,5.00,bonus\n%[1]s,0.01,\n%[1]s,0.02,\n%[1]s,0.03,\n", newcomer)
	for i := range 1100 {
		text += fmt.Sprintf("%s,0.07,item-%d\n", ledger.KeyOf(ledger.DevKey(30)).Address(), i)
	}
	s.write("may.csv", text)
	s.quillway(0, "send --csv may.csv --ref may --from dev:22 --order may.order")
	s.expect(0, s.command(t.Context(), "sh", "-c", "echo yes | quillway order sign may.order --key dev:22 --out signed"))
	require.Contains(t, s.quillway(0, "order submit signed"), "1104 paid")
}

func TestAnApprovedPayoutWaitsOutAFreeze(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(*devnet.Options) {})
	s.quillway(0, "keys new firm")
	s.quillway(0, "send firm 10USD --from dev:20")
	s.write("a.csv", fmt.Sprintf("to,amount,memo\n%s,3.00,=cmd\n%s,3.00,\n", s.address("dev:21"), s.address("dev:22")))
	require.Contains(t, s.quillway(1, "send dev:21 1USD --from firm --ref x --order one"), "no --ref")
	s.quillway(0, "send --csv a.csv --from firm --order a.order")
	require.Contains(t, s.quillway(0, "order show a.order --rows"), `3.00 USD,"""=cmd"""`)
	s.expect(0, s.command(t.Context(), "sh", "-c", "echo yes | quillway order sign a.order --out signed"))

	freezer := " --from " + ledger.DevFreezer(ledger.DevUSD).Policy.String() + " --key dev:104"
	s.quillway(0, "freeze firm"+freezer)
	require.Contains(t, s.quillway(exitUndecided, "order submit signed --timeout 2s"), "2 pending")
	s.quillway(0, "unfreeze firm"+freezer)
	s.quillway(0, "freeze dev:22"+freezer)
	require.Contains(t, s.quillway(1, "order submit signed"), "row 2: "+s.address("dev:22"), "its receiver was frozen after the draft")
	s.quillway(0, "unfreeze dev:22"+freezer)
	require.Contains(t, s.quillway(0, "order submit signed"), "2 paid")
	s.write("b.csv", "to,amount\n"+s.address("dev:22")+",3.00\n")
	require.Contains(t, s.quillway(1, "send --csv b.csv --from firm --order b.order"), "--ref", "it may be the same payout")
	require.Contains(t, s.quillway(1, "send --csv a.csv --ref again --from firm --order b.order"), "insufficient funds")
}
