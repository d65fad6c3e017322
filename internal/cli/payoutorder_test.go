package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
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
			s.follows("approvals.md")
		})
	}
}

// The account has changed its keys, the clerk has none of them, and each approver has one and no network.
func TestTwoPeopleApproveOnePayoutOffline(t *testing.T) {
	t.Parallel()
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
	const rows, piece = 1980, 990
	writeWages := func(name string, from, to int) {
		file := new(strings.Builder)
		for i := from; i < to; i++ {
			fmt.Fprintf(file, "%s,0.07,%c\n", ledger.KeyOf(ledger.DevKey(uint64(30+i%30))).Address(), 'a'+i/piece)
		}
		s.write(name, "to,amount,memo\n"+file.String())
	}
	writeWages("wages.csv", 0, rows)
	writeWages("a.csv", 0, piece)
	writeWages("b.csv", piece, rows)
	writeWages("early.csv", piece, piece+10)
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
	const payFirst, paySecond = "send --csv a.csv --ref january-a", "send --csv b.csv --ref january-b"
	require.Contains(t, s.quillway(1, "send --csv wages.csv --ref january --from firm --order first"), "only the first 990 of the 1980 unpaid rows fit. Split the file")
	count, submit := approve("first", payFirst)
	require.Equal(t, piece, count)

	signed, err := os.ReadFile(filepath.Join(approvers[0].dir, "first"))
	require.NoError(t, err)
	s.write("edited", strings.Replace(string(signed), ledger.KeyOf(ledger.DevKey(59)).String(), ledger.KeyOf(ledger.DevKey(2)).String(), 1))
	require.Contains(t, approvers[1].quillway(1, "order show "+s.dir+"/edited"+genesis), "the rows are not those that were signed")
	require.Contains(t, s.quillway(1, "order submit "+approvers[0].dir+"/first"), "1 of the 2 signatures")

	killWhen := func(isTime func() bool) {
		submitting := s.command(t.Context(), "sh", "-c", "exec quillway "+submit)
		require.NoError(t, submitting.Start())
		for !isTime() {
			time.Sleep(10 * time.Millisecond)
		}
		_, _ = submitting.Process.Kill(), submitting.Wait() // it may have ended
	}
	began := time.Now()
	killWhen(func() bool { return time.Since(began) > 150*time.Millisecond })
	killWhen(func() bool { return s.account("firm").Nonce > funded.Nonce })
	require.Contains(t, s.quillway(0, submit), "990 paid, 0 skipped")

	_, overtaken := approve("second", paySecond)
	s.write("urgent.csv", "to,amount\n"+s.address("dev:21")+",0.50\n")
	_, submit = approve("urgent", "send --csv urgent.csv --ref urgent")
	s.quillway(0, submit)
	var stopped struct{ Paid, Rejected int }
	s.json(exitRejected, overtaken, &stopped)
	require.Equal(t, []int{0, piece}, []int{stopped.Paid, stopped.Rejected})

	_, submit = approve("early", "send --csv early.csv --ref january-b")
	s.quillway(0, submit)
	count, submit = approve("rest", paySecond)
	require.Equal(t, piece-10, count)

	var parts []json.RawMessage
	for _, name := range []string{"first", "rest"} {
		data, err := os.ReadFile(filepath.Join(s.dir, name))
		require.NoError(t, err)
		var file struct{ Bulk json.RawMessage }
		require.NoError(t, json.Unmarshal(data, &file))
		parts = append(parts, file.Bulk)
	}
	for field, refusal := range map[string]string{"parts": `unknown field "parts"`, "bulk": `"bulk" is one transfer`} {
		s.write("several", fmt.Sprintf(`{%q: [%s, %s]}`, field, parts[0], parts[1]))
		require.Contains(t, approvers[0].quillway(1, "order sign "+s.dir+"/several --out several"+genesis), refusal)
		require.NoFileExists(t, filepath.Join(approvers[0].dir, "several"))
		require.Contains(t, s.quillway(1, "order submit several"), refusal)
	}

	s.quillway(0, submit)
	s.quillway(0, submit)
	require.EqualValues(t, 8*rows+51, funded.Balance-s.account("firm").Balance, "each row was paid once, with its fee")
	for _, draft := range []string{payFirst, paySecond} {
		require.Contains(t, s.quillway(0, draft+" --from firm --order last"), "Every row is paid already")
	}
	s.quillway(0, "audit --dir devnet")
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
	require.Contains(t, s.quillway(0, "order submit signed"), "2 paid")
	s.write("b.csv", "to,amount\n"+s.address("dev:22")+",3.00\n")
	require.Contains(t, s.quillway(1, "send --csv b.csv --from firm --order b.order"), "--ref", "it may be the same payout")
	require.Contains(t, s.quillway(1, "send --csv a.csv --ref again --from firm --order b.order"), "insufficient funds")
}
