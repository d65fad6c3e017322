package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

func isPost(request *http.Request) bool {
	return request.Method == http.MethodPost && strings.Contains(request.URL.Path, "/transfers")
}

// through returns the office with another gateway.
func (o *office) through(ctx context.Context, gateway *httptest.Server) *office {
	other := *o
	other.flags, other.ctx = regexp.MustCompile(`http://\S+`).ReplaceAllString(o.flags, gateway.URL), ctx
	return &other
}

// overtakenBy returns the office with a gateway at which something else comes just before the first post.
func (o *office) overtakenBy(overtake func()) *office {
	var once sync.Once
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if isPost(request) {
			once.Do(overtake)
		}
		o.ServeHTTP(w, request)
	}))
	o.Cleanup(gateway.Close)
	return o.through(o.Context(), gateway)
}

// lose runs a command through a gateway that keeps what is posted to it, and stops the command once that has happened. The gateway
// passes it on at the call of deliver.
func (o *office) lose(command func(lossy *office) error) (deliver func()) {
	o.Helper()
	ctx, stop := context.WithCancel(o.Context())
	defer stop()
	var posts sync.Map
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !isPost(request) {
			o.ServeHTTP(w, request)
			return
		}
		body, _ := io.ReadAll(request.Body) // one that is cut short is refused
		posts.Store(string(body), request.URL.Path)
		stop()
		http.Error(w, "lost", http.StatusServiceUnavailable)
	}))
	defer gateway.Close()
	o.exits(exitUndecided, command(o.through(ctx, gateway)))
	return func() {
		for body, path := range posts.Range {
			o.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(o.Context(), http.MethodPost, path.(string), strings.NewReader(body.(string))))
		}
		o.Seal()
	}
}

func (o *office) strand(rows, flags string) (deliver func()) {
	o.Helper()
	return o.lose(func(lossy *office) error { return lossy.pay(rows, flags) })
}

// approve drafts an order, signs it, and returns the command that submits it.
func (o *office) approve(draft func() error) (submit func(*office) error) {
	require.NoError(o, draft())
	order, err := readOrder(o.Genesis, []string{"draft.order"})
	require.NoError(o, err)
	require.NoError(o, order.Sign(ledger.DevKey(0)))
	require.NoError(o, os.WriteFile("signed.order", encodeOrder(order), 0o600))
	return func(o *office) error {
		anyone := *o
		anyone.flags = strings.Replace(o.flags, " --from dev:0", "", 1)
		return anyone.run("order submit signed.order")
	}
}

// After a cancellation that succeeds, every signed byte is posted and the command is repeated.
func TestNothingIsPaidAfterACancellationSucceeds(t *testing.T) {
	ann := ledger.Key{1}.Address()
	line := func(text string) func(*office) error { return func(o *office) error { return o.run(text) } }
	file := func(rows string) func(*office) func(*office) error {
		return func(*office) func(*office) error { return func(o *office) error { return o.pay(rows, "--ref may") } }
	}
	many, _, _ := rowsToAnn(20)
	for name, order := range map[string]struct {
		prepare func(*office) func(*office) error
		ways    string
	}{
		"a payment":             {func(*office) func(*office) error { return line("send " + ann + " 5 --ref may") }, "before name all"},
		"a payout":              {file("ANN,5,inv-1\nBOB,7,\n"), "before name all"},
		"rows that wait":        {file("ANN,5,\nANN,7,\n"), "before name all"},
		"rows that go together": {file(many), "before name all"},
		"a link": {func(o *office) func(*office) error {
			link, err := client.Link{To: ledger.Key{1}, Amount: 5, Memo: "may"}.Text(o.Genesis.ChainID())
			require.NoError(t, err)
			return line("send " + link)
		}, "before name all"},
		"a pain.001": {func(*office) func(*office) error { return line(writePain(t, "may")) }, "before name all"},
		"a pain.001 that is sent again": {func(o *office) func(*office) error {
			o.lose(line(writePain(t, "april")))
			return line(writePain(t, "may") + " --resent")
		}, "name all"},
		"a refund": {func(o *office) func(*office) error { return line("refund " + o.deposit(50) + " 5 --ref may") }, "before name all"},
		"an approved payout": {func(o *office) func(*office) error {
			return o.approve(func() error { return o.pay("ANN,5,\nANN,7,\n", "--ref may --order draft.order") })
		}, "before name all"},
		"an order": {func(o *office) func(*office) error {
			return o.approve(func() error { return o.run("send " + ann + " 5 --order draft.order") })
		}, "all"},
		"an order for a later nonce": {func(o *office) func(*office) error {
			return o.approve(func() error { return o.run("send " + ann + " 5 --nonce 2 --order draft.order") })
		}, "all"},
	} {
		for way := range strings.FieldsSeq(order.ways) {
			t.Run(name+", "+way, func(t *testing.T) {
				o, deliver := newOffice(t), func() {}
				o.SetCurrencies(func(list ledger.Currencies) ledger.Currencies { return list }) // which names the currency
				o.Seal()
				command := order.prepare(o)
				if way != "before" {
					deliver = o.lose(command)
				}
				require.NoError(t, o.run(map[bool]string{true: "cancel --all", false: "cancel --ref may"}[way == "all"]))
				deliver()
				repeated, stop := context.WithTimeout(t.Context(), 20*time.Second) // an order for a later nonce may only wait
				defer stop()
				o.ctx = repeated
				err := command(o)
				require.Error(t, err)
				exit, _ := errors.AsType[exitError](err)
				require.NotEqual(t, exitUndecided, exit.status, err)
				for _, sent := range o.Sent(ledger.KeyOf(ledger.DevKey(0))) {
					require.True(t, sent.IsClose(), "%d was paid", sent.Amount())
				}
			})
		}
	}
}

// writePain writes an order that pays Ann, and returns the command that sends it.
func writePain(t *testing.T, messageID string) string {
	require.NoError(t, os.WriteFile("order.xml", fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
		<GrpHdr><MsgId>%s</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><PmtInf><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>1999-01-01</Dt></ReqdExctnDt>
		<DbtrAcct><Prxy><Id>%s</Id></Prxy></DbtrAcct><CdtTrfTxInf><PmtId><EndToEndId>inv-1</EndToEndId></PmtId><Amt><InstdAmt Ccy="UNIT">5</InstdAmt></Amt>
		<CdtrAcct><Prxy><Id>%s</Id></Prxy></CdtrAcct></CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>`,
		messageID, ledger.KeyOf(ledger.DevKey(0)).Address(), ledger.Key{1}.Address()), 0o600))
	return "send --pain001 order.xml"
}

// deposit pays the office's account, and returns the payment's id.
func (o *office) deposit(amount uint64) string {
	chainID := o.Genesis.ChainID()
	t := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(0)), Amount: amount}.Sign(chainID, ledger.DevKey(1))
	o.Seal(t)
	return t.ID(chainID).String()
}

func TestCancelEndsAPayoutThatHasBegunOrSaysThatItCannot(t *testing.T) {
	var rows strings.Builder
	for i := range ledger.MaxBulkRows + 3 {
		fmt.Fprintf(&rows, "ANN,1,inv-%d\n", i)
	}
	for _, way := range []string{"--all", "--ref may"} {
		o := newOffice(t)
		clerks := os.Getenv("QUILLWAY_HOME")
		submit := o.approve(func() error { return o.pay(rows.String(), "--ref may --order draft.order") })
		o.loseRecord()
		o.lose(submit)()
		paid, _ := o.Account(ledger.Key{1})
		require.NotZero(t, paid)
		require.ErrorContains(t, o.run("cancel --all"), "has begun", "this machine has only submitted it")

		t.Setenv("QUILLWAY_HOME", clerks)
		if err := o.run("cancel " + way); way == "--all" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "too late")
		}
		o.exits(exitRejected, submit(o))
		o.annHas(paid)
	}
}

func TestAPayoutThatAnotherMachineHasCancelledSendsNoPendingRowAgain(t *testing.T) {
	o := newOffice(t)
	const rows = "ANN,5,inv-1\nANN,7,\n"
	payers := os.Getenv("QUILLWAY_HOME")
	o.strand(rows, "--ref may")
	o.loseRecord()
	require.NoError(t, o.run("cancel --ref may"))
	require.Contains(t, o.said.String(), "are NOT cancelled")
	t.Setenv("QUILLWAY_HOME", payers)
	o.exits(exitRejected, o.pay(rows, "--ref may"))
	o.annHas(0)
}

func TestANameIsCancelledInEveryCurrencyOfItsKey(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(*devnet.Options) {})
	s.quillway(0, "keys new firm")
	s.quillway(0, "send firm 10USD --from dev:20")
	s.write("pesos.csv", "to,amount\n"+s.address("dev:4@MXN")+",1.00\n")
	require.Contains(t, s.quillway(0, "cancel --ref april --from firm"), "firm@MXN has never been paid")
	s.quillway(0, "send firm@MXN 100MXN --from dev:3")
	require.Contains(t, s.quillway(1, "send --csv pesos.csv --ref april --from firm"), "was cancelled")
	s.quillway(0, "cancel --ref may --from dev:3")
	require.Contains(t, newShell(t, s.network).quillway(1, "send --csv "+s.dir+"/pesos.csv --ref may --from dev:3"), "was cancelled")

	s.cutShort(os.Kill, false, "send dev:5 1USD --ref july --from firm")
	s.quillway(0, "cancel --ref july --from firm")
	require.Contains(t, s.quillway(1, "send --csv pesos.csv --ref july --from firm"), "was cancelled")

	s.cutShort(os.Kill, false, "send --csv pesos.csv --ref june --from firm")
	require.Contains(t, s.quillway(1, "cancel --ref june --from firm@USD"), "name that with --from")
	require.Contains(t, s.quillway(0, "cancel --all --from firm"), "1 of 1 pending")
	s.quillway(exitRejected, "send --csv pesos.csv --ref june --from firm")

	s.quillway(0, "keys policy freezer --needed 1 dev:204 dev:205")
	s.quillway(0, "freeze firm@MXN --key dev:204")
	require.Contains(t, s.quillway(0, "cancel --ref august --from firm"), "firm@MXN is frozen")
	s.quillway(0, "unfreeze firm@MXN --key dev:204")
	require.Contains(t, s.quillway(1, "send --csv pesos.csv --ref august --from firm"), "was cancelled")
}

func (o *office) exits(status int, err error) {
	o.Helper()
	exit, _ := errors.AsType[exitError](err)
	require.Equal(o, status, exit.status, "%v", err)
}

func TestCancellingAPayoutByItsNameEndsEachOfItsRowsAndNoOthers(t *testing.T) {
	for _, rows := range []string{"ANN,5,inv-1\nANN,7,inv-2\n", "ANN,5,\nANN,7,\n", "ANN,5,inv-1\nANN,7,\n"} {
		o := newOffice(t)
		deliver := o.strand(rows, "--ref january")
		o.strand("BOB,100,inv-3\n", "--ref february")
		for range 2 {
			require.NoError(t, o.run("cancel --ref january"))
			deliver()
			o.exits(exitRejected, o.pay(rows, "--ref january"))
		}
		require.ErrorContains(t, o.pay(rows+"ANN,9,inv-4\n", "--ref january"), "was cancelled")
		require.NoError(t, o.pay("BOB,100,inv-3\n", "--ref february"))
		o.annHas(0)
	}
}

func TestCancellingAPayoutSaysWhichRowsWerePaid(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,inv-1\n", "--ref january"))
	o.strand("ANN,5,inv-1\nANN,7,inv-2\n", "--ref january")
	require.ErrorContains(t, o.run("cancel --ref january"), "too late")
	o.exits(exitRejected, o.pay("ANN,5,inv-1\nANN,7,inv-2\n", "--ref january"))

	require.NoError(t, o.pay("ANN,9,\n", "--ref february"))
	o.loseRecord()
	require.ErrorContains(t, o.run("cancel --ref february"), "too late")
	require.ErrorContains(t, o.pay("ANN,9,\nBOB,3,\n", "--ref february"), "was cancelled", "the name is closed, though all its rows were paid")
	o.annHas(5 + 9)
}

func TestAPayoutThatWasCancelledBeforeItWasRunPaysNoRow(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.run("cancel --ref january"))
	for _, rows := range []string{"ANN,5,inv-1\n", "ANN,5,\n"} {
		require.ErrorContains(t, o.pay(rows, "--ref january"), "was cancelled")
		o.loseRecord()
	}
	o.annHas(0)
}

func TestCancelRefusesANameWhoseRowsItCannotEnd(t *testing.T) {
	o := newOffice(t)
	o.strand("ANN,5,inv-1\n", "--ref january")
	o.strand("BOB,6,\n", "--ref february")
	require.NoError(t, o.run("send "+ledger.Key{2}.Address()+" 1 --ref february"))
	require.ErrorContains(t, o.run("cancel --ref february"), "and also the payment")

	own := o.flags
	o.flags = strings.Replace(own, "dev:0", "dev:1", 1)
	require.ErrorContains(t, o.run("cancel --ref january"), "name that with --from")
	require.NoError(t, o.run("cancel --ref january --separate-refs"))

	o.flags = own
	rosters, _ := filepath.Glob(filepath.Join(os.Getenv("QUILLWAY_HOME"), "chains", "*", "*.payouts"))
	require.NoError(t, os.RemoveAll(rosters[0]))
	require.ErrorContains(t, o.run("cancel --ref january"), "use --all")
}

func TestCancelDoesNotRejectWhatAnotherNetworkMayHavePaid(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,inv-1\n", "--ref january"))
	earlier := o.Network
	o.moveTo(clienttest.New(nil, ledger.Key{9}))
	for _, name := range []string{"inv-1", "january"} {
		require.ErrorContains(t, o.run("cancel --ref "+name), "may have paid it there")
	}
	require.NoError(t, o.run("cancel --ref inv-1 --separate-network"))

	o.moveTo(earlier.Refound(earlier.Seal()))
	for _, name := range []string{"inv-1", "january"} {
		require.ErrorContains(t, o.run("cancel --ref "+name), "too late")
	}
}

func TestARowThatHasOnlyLostItsNumberIsNotCalledCancelled(t *testing.T) {
	o := newOffice(t)
	first := os.Getenv("QUILLWAY_HOME")
	o.strand("ANN,5,\n", "--ref may")
	id := regexp.MustCompile(`id (\w{64})`).FindStringSubmatch(o.said.String())[1]
	o.loseRecord()
	o.strand("ANN,7,\nANN,5,\n", "--ref may")()
	t.Setenv("QUILLWAY_HOME", first)
	o.exits(exitUndecided, o.run("cancel "+id))
	require.ErrorContains(t, o.run("cancel --ref may"), "too late")
}

func TestARefundThatLosesItsNumberTakesTheNext(t *testing.T) {
	o := newOffice(t)
	refund, first := "refund "+o.deposit(50)+" 5 --ref ", os.Getenv("QUILLWAY_HOME")
	overtake := o.lose(func(lossy *office) error { return lossy.run(refund + "cup") })
	o.loseRecord()
	overtaken := o.overtakenBy(overtake)
	require.NoError(t, overtaken.run(refund+"saucer"))
	for range 2 {
		require.NoError(t, o.run(refund+"cup"))
		require.NoError(t, o.run(refund+"saucer"))
		t.Setenv("QUILLWAY_HOME", first)
	}
	require.Len(t, o.Sent(ledger.KeyOf(ledger.DevKey(0))), 2)
}

func TestARefundThatWaitsForAnUnsentOneSaysHowToGoOn(t *testing.T) {
	o := newOffice(t)
	refund := "refund " + o.deposit(50) + " 5 --ref "
	o.lose(func(lossy *office) error { return lossy.run(refund + "cup") })
	err := o.run(refund + "saucer")
	require.ErrorContains(t, err, "one at a time")
	require.NoError(t, o.run(strings.Split(strings.Split(err.Error(), "`quillway ")[1], "`")[0]))
	require.NoError(t, o.run(refund+"saucer"))
}

func TestCancelAllEndsARefundOrARowThatHasLostItsNumber(t *testing.T) {
	for _, isRefund := range []bool{true, false} {
		o := newOffice(t)
		refund, first := "refund "+o.deposit(50)+" 5 --ref ", os.Getenv("QUILLWAY_HOME")
		mine, rival := func(o *office) error { return o.run(refund + "cup") }, func() error { return o.run(refund + "plate") }
		if !isRefund {
			mine, rival = func(o *office) error { return o.pay("ANN,5,\n", "--ref may") }, func() error { return o.pay("ANN,7,\n", "--ref may") }
		}
		o.lose(mine)
		o.loseRecord()
		require.NoError(t, rival())
		t.Setenv("QUILLWAY_HOME", first)
		for _, count := range []string{"1 of 1", "0 of 0"} {
			require.NoError(t, o.run("cancel --all"))
			require.Contains(t, o.said.String(), count)
		}
		if isRefund {
			o.exits(exitRejected, mine(o))
		} else {
			o.exits(exitRejected, o.pay("ANN,5,\nANN,7,\n", "--ref may"))
		}
	}
}

func TestCancelCallsNoRowCancelledThatAnotherNumberHasPaid(t *testing.T) {
	o := newOffice(t)
	rising, falling, _ := rowsToAnn(4)
	first := os.Getenv("QUILLWAY_HOME")
	o.strand(rising, "--ref may")
	o.loseRecord()
	require.NoError(t, o.pay(falling, "--ref may"))
	t.Setenv("QUILLWAY_HOME", first)
	require.ErrorContains(t, o.run("cancel --ref may"), "too late")
	require.Contains(t, o.said.String(), "0 of the 4 payments")
}

// Each case pays some rows, strands a file, lets another machine pay one, and cancels. The merged file must then pay nothing.
func TestCancelAllCountsEqualAndWaitingRows(t *testing.T) {
	for name, c := range map[string]struct{ paid, mine, theirs, left string }{
		"a waiting row":            {"", "5 6", "5 7", "6"},
		"an equal row is paid":     {"5", "5 5", "5 7", "5"},
		"a later equal row":        {"", "5 5", "7 5", "5"},
		"equal rows sent together": {"", "5 5 5 5", "7 5 5 5", "5"},
		"all are paid":             {"", "5 6", "6 5", ""},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t)
			first := os.Getenv("QUILLWAY_HOME")
			file := func(amounts string) (rows string) {
				for amount := range strings.FieldsSeq(amounts) {
					rows += "ANN," + amount + ",\n"
				}
				return rows
			}
			if c.paid != "" {
				require.NoError(t, o.pay(file(c.paid), "--ref may"))
			}
			o.strand(file(c.mine), "--ref may")
			o.loseRecord()
			require.NoError(t, o.pay(file(c.theirs), "--ref may"))
			t.Setenv("QUILLWAY_HOME", first)
			require.NoError(t, o.run("cancel --all"))
			require.Contains(t, o.said.String(), fmt.Sprintf("%d of %[1]d pending", len(c.left)))
			if c.left != "" {
				before, _ := o.Account(ledger.Key{1})
				o.exits(exitRejected, o.pay(file(c.theirs+" "+c.left), "--ref may"))
				o.annHas(before)
			}
		})
	}
}

func TestCancelCallsNothingCancelledThatThisMachineHasPaidUnderTheNextNumber(t *testing.T) {
	for _, amount := range []string{" 5", "", "a row"} {
		o := newOffice(t)
		refund, first := "refund "+o.deposit(50), os.Getenv("QUILLWAY_HOME")
		mine, rival := func(o *office) error { return o.run(refund + amount + " --ref cup") }, func() error { return o.run(refund + " 7 --ref plate") }
		retry := mine
		if amount == "a row" {
			mine, rival = func(o *office) error { return o.pay("ANN,5,\n", "--ref cup") }, func() error { return o.pay("ANN,7,\n", "--ref cup") }
			retry = func(o *office) error { return o.pay("ANN,7,\nANN,5,\n", "--ref cup") }
		}
		o.lose(mine)
		o.loseRecord()
		require.NoError(t, rival())
		t.Setenv("QUILLWAY_HOME", first)
		require.NoError(t, retry(o))
		require.NoError(t, o.run("cancel --all"))
		require.Contains(t, o.said.String(), "0 of 0", amount)
		require.ErrorContains(t, o.run("cancel --ref cup"), "too late")
		require.Contains(t, o.said.String(), "0 of the", amount)
	}
}

func TestCancelAllEndsWhatWasPendingAtARefounding(t *testing.T) {
	for _, version := range []uint32{3, 4} {
		o := newOffice(t)
		o.moveTo(clienttest.NewUnder(version, nil))
		send := "send " + ledger.Key{1}.Address() + " 5 --ref "
		rent := "send " + ledger.Key{1}.Address() + " 9 --ref rent"
		require.NoError(t, o.run(send+"paid"))
		o.strand("ANN,5,\nANN,6,\n", "--ref may")
		o.lose(func(lossy *office) error { return lossy.run(rent) })
		o.moveTo(o.Refound(o.Seal()))
		// A transfer with no ref takes one of their nonces here, which ends nothing that was signed there.
		o.Seal(ledger.Payment{To: ledger.Key{2}, Amount: 1, Nonce: 1}.Sign(o.Genesis.ChainID(), ledger.DevKey(0)))
		for _, count := range []string{"3 of 3", "0 of 0"} {
			require.NoError(t, o.run("cancel --all"))
			require.Contains(t, o.said.String(), count, "version %d", version)
		}
		o.exits(exitRejected, o.run(rent))
		o.exits(exitRejected, o.pay("ANN,5,\nANN,6,\n", "--ref may"))
		require.NoError(t, o.run(send+"paid"))
		o.annHas(5)
	}
}

func TestARefundOfAPaymentFromBeforeARefoundingIsReportedOrSaysWhatToDo(t *testing.T) {
	o := newOffice(t)
	refund := "refund " + o.deposit(50) + " 10 --ref "
	require.NoError(t, o.run(refund+"cup"))
	o.lose(func(lossy *office) error { return lossy.run(refund + "plate") })
	o.moveTo(o.Refound(o.Seal()))
	require.NoError(t, o.run(refund+"cup"), "it was paid")
	require.ErrorIs(t, o.run(strings.Replace(refund, " 10 ", " 11 ", 1)+"cup"), client.ErrRefReused)
	require.ErrorContains(t, o.run(refund+"plate"), "from before the refounding")
	require.ErrorContains(t, o.run(refund+"plate"), "may have paid this one", "the book may lack a refund that was paid")
	require.Empty(t, o.Sent(ledger.KeyOf(ledger.DevKey(0))))
}

func TestCancelAllRejectsNothingThatALostBookHadAsPaid(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.run("send "+ledger.Key{1}.Address()+" 5 --ref paid"))
	folder := keyring.Keyring(os.Getenv("QUILLWAY_HOME")).Account(o.Genesis.ChainID(), ledger.KeyOf(ledger.DevKey(0)))
	require.NoError(t, errors.Join(os.RemoveAll(folder.StorePath()+".book"), os.RemoveAll(folder.StorePath()+".checkpoint")))
	o.moveTo(o.Refound(o.Seal()))
	require.Error(t, o.run("cancel --all"))
	require.Empty(t, o.Sent(ledger.KeyOf(ledger.DevKey(0))))
}

func TestALinkIsRefusedOnlyIfItsMemoWasCancelledByName(t *testing.T) {
	for way, paid := range map[string]uint64{"--ref bill": 0, "--all": 5} {
		o := newOffice(t)
		link, err := client.Link{To: ledger.Key{1}, Amount: 5, Memo: "bill"}.Text(o.Genesis.ChainID())
		require.NoError(t, err)
		o.lose(func(lossy *office) error { return lossy.run("send " + ledger.Key{1}.Address() + " 5 --ref bill") })
		require.NoError(t, o.run("cancel "+way))
		require.Equal(t, paid == 0, o.run("send "+link) != nil)
		o.annHas(paid)
	}
}

func TestADraftThatWasCorrectedLeavesNoTrace(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, o.pay("ANN,5,rent-1\nBOB,7,inv-1\nBOB,3,\n", "--ref april --order typo.order"))
	require.NoError(t, o.approve(func() error { return o.pay("ANN,50,rent-1\n", "--ref april --order draft.order") })(o))
	require.NoError(t, o.run("cancel --all"))
	require.NoError(t, o.pay("BOB,3,\n", "--ref april"))
	require.NoError(t, o.pay("ANN,50,rent-2\nBOB,7,inv-1\n", "--ref may"))
	o.annHas(100)
}

func TestCancelAllEndsAPayoutThatAnEarlierReleaseDrafted(t *testing.T) {
	o := newOffice(t)
	submit := o.approve(func() error { return o.pay("ANN,5,inv-1\n", "--ref may --order draft.order") })
	folder := keyring.Keyring(os.Getenv("QUILLWAY_HOME")).Account(o.Genesis.ChainID(), ledger.KeyOf(ledger.DevKey(0)))
	require.NoError(t, errors.Join(os.Remove(folder.PlannedPath()), os.RemoveAll(string(folder)+".orders")))
	rosters, _ := filepath.Glob(string(folder) + ".payouts/*")
	require.NoError(t, os.Link(rosters[0], string(folder)+".drafted")) // which lists the same refs
	require.NoError(t, o.run("cancel --all"))
	o.exits(exitRejected, submit(o))
	require.NoError(t, o.pay("ANN,5,inv-1\n", "--ref june"), "its rows can still be paid")
}
