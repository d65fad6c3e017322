package cli

import (
	"flag"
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

var approvedRows = flag.Int("approved-rows", 8000, "the size of the payout that two people approve")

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
	rows, file := *approvedRows, new(strings.Builder)
	for i := range rows {
		fmt.Fprintf(file, "%s,0.07\n", ledger.KeyOf(ledger.DevKey(uint64(30+i%30))).Address())
	}
	s.write("wages.csv", "to,amount\n"+file.String())
	s.quillway(0, fmt.Sprintf("send firm %dUSD --from dev:20", rows/10))
	funds := s.account("firm").Balance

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
	const payWages = "send --csv wages.csv --ref january --in-parts"
	require.Contains(t, s.quillway(1, "send --csv wages.csv --ref january --from firm --order first"), "Add --in-parts")
	count, submit := approve("first", payWages)
	require.Equal(t, rows, count)

	signed, err := os.ReadFile(filepath.Join(approvers[0].dir, "first"))
	require.NoError(t, err)
	s.write("edited", strings.Replace(string(signed), ledger.KeyOf(ledger.DevKey(59)).String(), ledger.KeyOf(ledger.DevKey(2)).String(), 1))
	require.Contains(t, approvers[1].quillway(1, "order show "+s.dir+"/edited"+genesis), "the rows are not those that were signed")
	require.Contains(t, s.quillway(1, "order submit "+approvers[0].dir+"/first"), "1 of the 2 signatures")

	for range 2 {
		before, submitting := s.account("firm").Nonce, s.command(t.Context(), "sh", "-c", "exec quillway "+submit)
		require.NoError(t, submitting.Start())
		for s.account("firm").Nonce == before && before < uint64(rows) {
			time.Sleep(10 * time.Millisecond)
		}
		_, _ = submitting.Process.Kill(), submitting.Wait() // on a slow machine it may have ended
	}
	// A part that a killed run had sent may take the urgent payment's nonce, so the clerk drafts until one is paid.
	for i := 0; ; i++ {
		s.write("urgent.csv", "to,amount\n"+s.address("dev:21")+",0.50\n")
		_, urgent := approve(fmt.Sprint("urgent", i), "send --csv urgent.csv --ref urgent")
		if s.command(t.Context(), "sh", "-c", "quillway "+urgent).Run() == nil {
			break
		}
		require.Less(t, i, 3)
	}

	var stopped struct{ Paid, Rejected int }
	if unpaid := rows - int(funds-51-s.account("firm").Balance)/8; unpaid > 0 {
		s.json(exitRejected, submit, &stopped)
		require.Equal(t, []int{rows - unpaid, unpaid}, []int{stopped.Paid, stopped.Rejected})
		count, submit = approve("rest", payWages)
		require.Equal(t, unpaid, count)
	}
	began := time.Now()
	s.quillway(0, submit)
	t.Logf("the last %d rows took %s", count, time.Since(began))
	s.quillway(0, submit)
	require.EqualValues(t, 8*rows+51, funds-s.account("firm").Balance, "each row was paid once, with its fee")
	require.Contains(t, s.quillway(0, payWages+" --from firm --order last"), "Every row is paid already")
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
