package cli

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
)

// A paperFreezer is the first account of a network in simulated time, and its store.
type paperFreezer struct {
	*testing.T
	*clienttest.Network
	path string
}

func asFreezer(t *testing.T, test func(*paperFreezer)) {
	asFreezerUnder(t, ledger.FirstRuleVersion, test)
}

func asFreezerUnder(t *testing.T, version uint32, test func(*paperFreezer)) {
	synctest.Test(t, func(t *testing.T) {
		f := &paperFreezer{t, clienttest.NewUnder(version, nil), filepath.Join(t.TempDir(), "store")}
		f.SetCurrencies(func(list ledger.Currencies) ledger.Currencies {
			list[0].Code, list[0].Freezer = "USD", ledger.KeyOf(ledger.DevKey(0))
			return list
		})
		test(f)
	})
}

func (f *paperFreezer) minute() context.Context {
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	f.Cleanup(cancel)
	return ctx
}

func (f *paperFreezer) connect(trick clienttest.Trick) *client.Client {
	c, err := client.New(client.Config{Gateways: []string{f.Gateway(trick).URL}, Genesis: f.Genesis, HTTP: f.HTTP(), Base: ledger.Checkpoints{}})
	require.NoError(f, err)
	return c
}

func (f *paperFreezer) open(trick clienttest.Trick) *payer {
	c := f.connect(trick)
	store, err := client.OpenFileStore(f.Context(), f.path)
	require.NoError(f, err)
	return &payer{Wallet: c.NewWallet(ledger.DevKey(0), store), client: c, store: store}
}

// leavePending stores payments that no gateway gets.
func (f *paperFreezer) leavePending(payments []client.Payment) {
	p := f.open(func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodPost {
			w.WriteHeader(http.StatusBadGateway)
		}
		return request.Method == http.MethodPost
	})
	_, err := p.SendAll(f.minute(), payments, client.Options{})
	require.NoError(f, err)
	require.NoError(f, p.store.Close())
}

func (f *paperFreezer) lists(trick clienttest.Trick) []freezeList {
	return []freezeList{{payer: f.open(trick), payments: []client.Payment{{Kind: ledger.Freeze, To: ledger.KeyOf(ledger.DevKey(1))}}}}
}

// freezes returns how many payments the freeze cancelled.
func (f *paperFreezer) freezes(trick clienttest.Trick) int {
	lists := f.lists(trick)
	confirmFreezes(f.minute(), lists, client.Confirmed)
	require.NoError(f, lists[0].refusal)
	require.Equal(f, client.Confirmed, lists[0].outcomes[0].Status, lists[0].outcomes[0].Reason)
	return lists[0].cancelled
}

func TestAFreezeSendsOnlyThosePaymentsAlongThatCannotHaveBeenPaid(t *testing.T) {
	wages := []client.Payment{{Ref: "ann", To: ledger.Key{1, 1}, Amount: 500}, {Ref: "bob", To: ledger.Key{1, 2}, Amount: 100}}
	for lostPayment, want := range map[string][3]int{"has won": {500, 0, 2}, "wins meanwhile": {500, 0, 2}, "loses": {500, 100, 0}} {
		asFreezer(t, func(f *paperFreezer) {
			lost := ledger.Payment{To: wages[0].To, Amount: 500}.Sign(f.Genesis.ChainID(), ledger.DevKey(0))
			f.leavePending(wages)
			if lostPayment == "has won" {
				f.Seal(lost)
			}
			cancelled := f.freezes(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
				if lostPayment == "wins meanwhile" && request.Method == http.MethodPost {
					f.Seal(lost)
				}
				return false
			})
			require.Zero(f, f.freezes(nil))
			ann, _ := f.Account(wages[0].To)
			bob, _ := f.Account(wages[1].To)
			require.Equal(f, want, [3]int{int(ann), int(bob), cancelled}, lostPayment)

			p := f.open(nil)
			defer p.store.Close()
			if cancelled > 0 {
				var behind *client.StoreBehindError
				require.ErrorAs(f, p.CheckStore(f.minute()), &behind)
				require.NoError(f, p.Reconcile(f.minute(), behind, []client.Record{{Ref: "ann", Transfer: lost}}))
			}
			outcome, err := p.Send(f.minute(), wages[0], client.Options{})
			require.NoError(f, err)
			require.Equal(f, client.Confirmed, outcome.Status, lostPayment)
		})
	}
}

func quietCommand() *cobra.Command {
	cmd := new(cobra.Command)
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	return cmd
}

func (f *paperFreezer) isUndecided(err error, advice string) {
	var exit exitError
	require.ErrorAs(f, err, &exit)
	require.Equal(f, exitUndecided, exit.status)
	require.ErrorContains(f, err, advice)
	require.NotContains(f, err.Error(), "same command")
}

func TestAdmitWaitsForTheStatusOfThoseWhoCanSendAlready(t *testing.T) {
	t.Setenv("QUILLWAY_HOME", t.TempDir())
	asFreezer(t, func(f *paperFreezer) {
		admit := func(wait client.Status) error {
			flags := sendFlags{networkFlags: networkFlags{timeout: time.Minute}, wait: wait}
			return flags.setFreezes(f.minute(), quietCommand(), f.connect(nil), ledger.Admit, []string{"dev:1"})
		}
		require.NoError(f, admit(client.Confirmed))
		f.isUndecided(admit(client.Final), "not final yet")
	})
}

func TestAFreezeThatIsNotFinalYetSaysHowToFollowIt(t *testing.T) {
	asFreezer(t, func(f *paperFreezer) {
		flags, lists := sendFlags{wait: client.Final}, f.lists(nil)
		err := flags.sendFreezes(f.minute(), quietCommand(), lists[0].payer.client, ledger.Freeze, lists, 1)
		f.isUndecided(err, "`quillway receipt "+lists[0].outcomes[0].ID.String()+" --wait final`")
	})
}

func TestAFreezeCancelsNoPaymentOfASharedKey(t *testing.T) {
	for variable, args := range map[string][]string{"1": nil, "": {"--shared-key"}} {
		home := t.TempDir()
		t.Setenv("QUILLWAY_HOME", home)
		t.Setenv("QUILLWAY_SHARED_KEY", variable)
		require.NoError(t, newFreezeCommands()[0].ParseFlags(args))
		asFreezer(t, func(f *paperFreezer) {
			f.path = keyring.Keyring(home).Account(f.Genesis.ChainID(), ledger.KeyOf(ledger.DevKey(0))).StorePath()
			wages := []client.Payment{{Ref: "ann", To: ledger.Key{1, 1}, Amount: 500}, {Ref: "bob", To: ledger.Key{1, 2}, Amount: 100}}
			f.leavePending(wages)
			f.Seal(ledger.Payment{To: ledger.Key{1, 3}, Amount: 7}.Sign(f.Genesis.ChainID(), ledger.DevKey(0))) // from another machine
			flags, cmd := sendFlags{networkFlags: networkFlags{timeout: time.Minute}, payerFlags: payerFlags{from: "dev:0"}, wait: client.Confirmed}, quietCommand()
			flags.bindSharedKey(cmd)
			require.NoError(f, cmd.ParseFlags(args))
			require.NoError(f, flags.setFreezes(f.minute(), cmd, f.connect(nil), ledger.Freeze, []string{"dev:1"}))
			for _, wage := range wages {
				balance, _ := f.Account(wage.To)
				require.Equal(f, wage.Amount, balance)
			}
		})
	}
}

func TestARepeatedFreezeEndsOnceTheFirstIsFinal(t *testing.T) {
	asFreezer(t, func(f *paperFreezer) {
		first := f.lists(nil)
		confirmFreezes(f.minute(), first, client.Confirmed)
		gateway := f.Gateway(clienttest.Editing(first[0].outcomes[0].ID.String()+"/receipt", f.bury))
		c, err := client.New(client.Config{Gateways: []string{gateway.URL}, Genesis: f.Genesis, HTTP: f.HTTP(), Base: anyBaseBlock{}})
		require.NoError(f, err)
		_, err = c.Receipt(f.minute(), first[0].outcomes[0].ID, client.Final)
		require.NoError(f, err)
		flags := sendFlags{wait: client.Final}
		require.NoError(f, flags.sendFreezes(f.minute(), quietCommand(), c, ledger.Freeze, f.lists(nil), 1))
	})
}
