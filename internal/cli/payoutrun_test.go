package cli

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// annWasPaid counts Ann's payments by their amounts.
func (o *office) annWasPaid() map[uint64]int {
	counts := map[uint64]int{}
	for _, t := range o.Sent(ledger.KeyOf(ledger.DevKey(0))) {
		if t.Kind() == ledger.Pay && t.To() == (ledger.Key{1}) {
			counts[t.Amount()]++
		}
	}
	return counts
}

// rowsToAnn returns a file's rows with the amounts 1 and up, the same backwards, and what both pay.
func rowsToAnn(count uint64) (rising, falling string, once map[uint64]int) {
	once = map[uint64]int{}
	for amount := uint64(1); amount <= count; amount++ {
		row := fmt.Sprintf("ANN,%d,\n", amount)
		rising, falling, once[amount] = rising+row, row+falling, 1
	}
	return rising, falling, once
}

func TestASortedCopyOnAnotherMachinePaysNoRowTwiceAndRejectsNone(t *testing.T) {
	for _, count := range []uint64{2, 3, 20} {
		for _, arrivesFirst := range []bool{false, true} {
			o := newOffice(t)
			rising, falling, once := rowsToAnn(count)
			first := os.Getenv("QUILLWAY_HOME")
			deliverFirst := o.strand(rising, "--ref may")
			o.loseRecord()
			deliverSecond := o.strand(falling, "--ref may")
			if arrivesFirst {
				deliverFirst()
			}
			deliverSecond()
			deliverFirst()
			for _, home := range []string{first, os.Getenv("QUILLWAY_HOME"), first} {
				t.Setenv("QUILLWAY_HOME", home)
				require.NoError(t, o.pay(map[bool]string{true: rising, false: falling}[home == first], "--ref may"))
			}
			require.Equal(t, once, o.annWasPaid())
		}
	}
}

func TestARunThatLosesANumberToAnotherRowGoesOn(t *testing.T) {
	for _, count := range []uint64{2, 20} {
		o := newOffice(t)
		rising, falling, once := rowsToAnn(count)
		overtake := o.strand(falling, "--ref may")
		o.loseRecord()
		overtaken := o.overtakenBy(overtake)
		require.NoError(t, overtaken.pay(rising, "--ref may"))
		require.Equal(t, once, o.annWasPaid())
	}
}

func TestManyRowsForOneReceiverTakeFewBlocks(t *testing.T) {
	o := newOffice(t)
	rows, _, once := rowsToAnn(1100)
	require.NoError(t, o.pay(rows+"BOB,1,\n", "--ref may"))
	require.Equal(t, once, o.annWasPaid())
	require.Len(t, o.Sent(ledger.KeyOf(ledger.DevKey(0))), 1100+1+2, "two rows go singly, and the rest in two bulk transfers")
}

func TestAPayoutWhoseRowsWaitIsRefusedWholeForWantOfFunds(t *testing.T) {
	o := newOffice(t)
	require.ErrorContains(t, o.pay("ANN,5,\nANN,99999999999999,\n", "--ref may"), "insufficient funds")
	o.annHas(0)
}

func TestRowsThatWaitedAreNotTakenForACopyOfLastMonths(t *testing.T) {
	o := newOffice(t)
	const rows = "ANN,5,\nANN,7,\n"
	require.NoError(t, o.pay(rows, "--ref april"))
	o.strand(rows, "--ref may")()
	require.ErrorContains(t, o.pay(rows+"ANN,7,\n", "--ref may"), "is new to the payout")
	require.NoError(t, o.pay(rows, "--ref may"))
	o.annHas(24)
}

func TestAnOrderPutsTheRowsThatNeedTheirTurnInItsFirstPartOrInSteps(t *testing.T) {
	o := newOffice(t)
	var others strings.Builder
	for i := range 1100 {
		fmt.Fprintf(&others, "BOB,1,inv-%d\n", i)
	}
	require.NoError(t, o.pay(others.String()+"ANN,5,\nANN,7,\n", "--ref may --order may.order"))
	order, err := readOrder(o.Genesis, []string{"may.order"})
	require.NoError(t, err)
	require.Len(t, order.preview(), 2)
	for _, row := range order.preview()[1].Rows() {
		require.Equal(t, ledger.Key{2}, row.To)
	}
	rows, _, _ := rowsToAnn(1100)
	require.NoError(t, o.pay(rows, "--ref june --order june.order"))
	order, err = readOrder(o.Genesis, []string{"june.order"})
	require.NoError(t, err)
	parts := order.preview()
	require.Len(t, parts, 1+1100-parts[0].RowCount(), "each later row has a part of its own")
	for i := 1; i < len(parts); i++ {
		require.True(t, parts[i].BeginsStep(parts[i-1]))
	}
}

func TestARowThatWasDraftedIsNotPaidFromAnotherAccount(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,004471\nBOB,7,\n", "--ref may --order may.order"))
	o.flags = strings.Replace(o.flags, "dev:0", "dev:1", 1)
	require.ErrorContains(t, o.pay("ANN,5,004471\n", "--ref june"), "from its account")
	require.ErrorContains(t, o.pay("BOB,7,\n", "--ref may"), "from its account")
	require.ErrorContains(t, o.pay("ANN,5,4471\n", "--ref june"), "as a spreadsheet changes it")
	o.annHas(0)
}

func TestADryRunCountsPendingRowsAsLeftToPay(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,inv-1\n", "--ref may"))
	const rows = "ANN,5,inv-1\nANN,70,inv-2\nANN,900,inv-3\n"
	o.strand(rows, "--ref may")
	require.NoError(t, o.run("cancel --ref inv-2"))
	require.NoError(t, o.pay(rows, "--ref may --dry-run"))
	require.Regexp(t, "leaves 900 to pay.* 1 signed rows .* 1 rows that are rejected", o.said.String())
}

func TestANoteNamesItsPaymentOnAnyMachine(t *testing.T) {
	for _, ref := range []string{"", "inv-2"} {
		o := newOffice(t)
		require.NoError(t, o.pay("ANN,5,\nBOB,7,"+ref+"\n", "--ref may"))
		o.loseRecord()
		require.NoError(t, o.pay("ANN,5,\n# BOB,7,"+ref+"\n", "--ref may"))
		require.Contains(t, o.said.String(), "7 HAS been paid")
	}
}

func TestANewPaymentIsNotTakenForOneWhoseRefABackupHas(t *testing.T) {
	o := newOffice(t)
	send := "send " + ledger.Key{1}.Address() + " 5"
	require.NoError(t, o.run("send "+ledger.Key{2}.Address()+" 1"))
	folder := keyring.Keyring(os.Getenv("QUILLWAY_HOME")).Account(o.Genesis.ChainID(), ledger.KeyOf(ledger.DevKey(0)))
	_, err := folder.InventRef(markOf(client.Payment{To: ledger.Key{1}, Amount: 5}), nil) // as a run leaves it that was refused, or is about to sign
	require.NoError(t, err)
	backup := o.backUp()
	require.NoError(t, o.run(send))
	t.Setenv("QUILLWAY_HOME", backup)
	require.ErrorContains(t, o.run(send), "a retry or a second payment")
	o.annHas(5)
}

// backUp copies the wallet's folder.
func (o *office) backUp() string {
	backup := o.TempDir()
	require.NoError(o, os.CopyFS(backup, os.DirFS(os.Getenv("QUILLWAY_HOME"))))
	return backup
}

// Random commands are played on one machine. The last is then repeated with each earlier backup of its folder, of which the first is
// empty. It must do the same, or stop and pay nothing.
func TestKnowingLessNeverAddsAPaymentOrAPaid(t *testing.T) {
	seeds := uint64(40)
	if testing.Short() {
		seeds = 5
	}
	rows := []string{"ANN,5", "ANN,5,,004471", "ANN,5,,4471", "ANN,5,Rent, flat 4", "BOB,7", "BOB,7,,inv-1", "BOB,7,,INV 1", "# BOB,7"}
	restsOnNames := regexp.MustCompile("could be any of the payouts|could belong to the payout|is new to the payout|give the row that ref, since")
	hasNoRef := regexp.MustCompile(`(?m)^\w+,\d$`)
	for seed := range seeds {
		o, random := newOffice(t), rand.New(rand.NewPCG(seed, 0))
		var backups, diary []string
		var last func() error
		height, text := uint64(0), ""
		for range 4 {
			name := []string{"", " --ref april", " --ref may"}[random.IntN(3)]
			text = "to,amount,memo,ref\n"
			for _, i := range random.Perm(len(rows))[:1+random.IntN(2)] {
				text += rows[i] + "\n"
			}
			line := "send --csv pay.csv" + name
			if name != "" && random.IntN(6) == 0 && len(diary) < 3 {
				line = "cancel" + name
			}
			last = func() error {
				require.NoError(t, os.WriteFile("pay.csv", []byte(payees.Replace(text)), 0o600))
				return o.run(line)
			}
			backups, diary, height = append(backups, o.backUp()), append(diary, line+"\n"+text), o.Seal()
			if len(diary) < 4 {
				_ = last() // it may well stop
			}
		}
		chain := o.Network
		play := func(home string) (paid map[ledger.Key]uint64, err error) {
			t.Setenv("QUILLWAY_HOME", home)
			t.Setenv("XDG_CACHE_HOME", t.TempDir())
			fork := chain.Fork(height)
			fork.Stalled = false
			o.moveTo(fork)
			err, paid = last(), map[ledger.Key]uint64{}
			for _, to := range []ledger.Key{{1}, {2}} {
				before, _ := chain.Account(to)
				after, _ := fork.Account(to)
				paid[to] = after - before
			}
			maps.DeleteFunc(paid, func(_ ledger.Key, amount uint64) bool { return amount == 0 })
			return paid, err
		}
		want, refusal := play(backups[len(backups)-1])
		for age, backup := range backups[:len(backups)-1] {
			paid, err := play(backup)
			// The chain cannot say which names a file has had, or in which payout a row with its own ref stood. A stop that rests on
			// those may be lost. An empty folder must then still take no row without a ref for paid.
			if refusal != nil && restsOnNames.MatchString(refusal.Error()) && (age > 0 || !hasNoRef.MatchString(text) || len(paid) > 0) {
				continue
			} else if err == nil || len(paid) > 0 {
				require.NoError(t, refusal, "seed %d, backup %d: %s", seed, age, diary)
				require.Equal(t, want, paid, "seed %d, backup %d: %s", seed, age, diary)
			}
		}
	}
}

func TestAGatewayThatIsCutOffLetsNoNewRowBeSigned(t *testing.T) {
	o := newOffice(t)
	past := o.Fork(o.Seal())
	require.NoError(t, o.run("cancel --ref may"))
	o.loseRecord()
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	var refusals atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch {
		case isPost(request), refusals.Load() >= 3: // it has caught up
			o.ServeHTTP(w, request)
		case strings.HasPrefix(request.URL.Path, "/v1/accounts/") && !request.URL.Query().Has(api.AllowStale):
			refusals.Add(1)
			http.Error(w, "no signer vouches for it", http.StatusServiceUnavailable)
		default:
			past.ServeHTTP(w, request)
		}
	}))
	defer gateway.Close()
	require.ErrorContains(t, o.through(t.Context(), gateway).pay("ANN,5,\n", "--ref may"), "was cancelled")
	o.annHas(0)
}

func TestAPayoutThatAnotherMachineBeganIsNotJoinedUnasked(t *testing.T) {
	for _, north := range []string{"ANN,5,\n", "ANN,5,inv-1\n"} {
		o := newOffice(t)
		require.NoError(t, o.pay(north, "--ref north"))
		o.loseRecord()
		require.NoError(t, o.pay("BOB,7,\n", "--ref south"))
		require.ErrorContains(t, o.pay(north+"BOB,7,\n", "--ref north"), "line 3 is new to the payout")
		require.NoError(t, o.pay(north+"BOB,7,\n", "--ref north --record-checked"))
	}
}

func TestANewExportMustBeNamedAfterARestore(t *testing.T) {
	for _, leaves := range []string{"BOB,7,\n", "BOB,7,inv-1\n"} {
		o := newOffice(t)
		require.NoError(t, o.pay("ANN,5,\n"+leaves, ""))
		o.loseRecord()
		require.ErrorContains(t, o.pay("ANN,5,\n", ""), "Say with --ref which payout")
	}
}

func TestALinkWhoseBillIsANumberIsNoRowOfAPayout(t *testing.T) {
	o := newOffice(t)
	link, err := client.Link{To: ledger.Key{1}, Amount: 5, Memo: "1"}.Text(o.Genesis.ChainID())
	require.NoError(t, err)
	require.NoError(t, o.run("send "+link))
	require.NoError(t, o.pay("ANN,80,\n", ""))
	require.ErrorContains(t, o.pay("BOB,5,\n", "--ref link"), "kept for the refs of links")
	o.annHas(85)
}

func TestRowsWhoseTimeIsUpBeforeTheyAreSignedAreClosed(t *testing.T) {
	many, _, _ := rowsToAnn(20)
	for _, rows := range []string{"ANN,5,inv-1\nBOB,7,\n", many} {
		o := newOffice(t)
		o.exits(exitRejected, o.pay(rows, "--ref may --expires 1ns"))
		o.exits(exitRejected, o.pay(rows, "--ref may"))
		o.annHas(0)
	}
}

func TestAReceiversSecondRowIsNotSignedWhileItsFirstIsPending(t *testing.T) {
	o := newOffice(t)
	deliver := o.strand("ANN,5,\nANN,7,\nBOB,1,\n", "--ref may")
	require.Contains(t, o.said.String(), "line 3: pending (it waits for its turn among its receiver's rows)\n")
	deliver()
	require.LessOrEqual(t, len(o.annWasPaid()), 1)
}

func TestARowThatHasLostItsNumberToAStrangerIsNotCalledRejected(t *testing.T) {
	o := newOffice(t)
	first := os.Getenv("QUILLWAY_HOME")
	o.strand("ANN,5,\n", "--ref may")
	o.loseRecord()
	overtake := o.strand("ANN,7,\nANN,5,\n", "--ref may")
	overtaken := o.overtakenBy(overtake)
	t.Setenv("QUILLWAY_HOME", first)
	o.exits(exitUndecided, overtaken.pay("ANN,5,\n", "--ref may"))
	require.Contains(t, o.said.String(), "0 paid, 1 pending, 0 rejected", "the other machine's next number may pay it")
}

func TestAReceiversRowsGoTogetherIfTheyHaveOnlyABlockOrTwo(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,\nANN,7,\nANN,9,\n", "--ref may --valid-for 2"))
	o.annHas(21)
}
