package postgres_test

import (
	"cmp"
	"context"
	"crypto"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/postgres"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

var customers = flag.Int("customers", 100, "how many new customers send a remittance")

const (
	desk, agent, tallyport, employer = 51, 52, 53, 20
	firstCustomer                    = 1 << 20 // past the devnet's own accounts
)

// A firm's replicas send from both openers, and from the desk's account in pesos.
type firm struct {
	*service
	ctx context.Context
}

func newFirm(t *testing.T) *firm {
	devnettest.Program(t)
	s := &service{database: newDatabase(t), dueAt: map[string]time.Time{}, answers: map[string]string{}}
	s.programs = [][]string{programOf(t, "Go"), programOf(t, "TypeScript")}
	s.network = devnettest.Start(t, devnet.Options{Openers: true, BlockInterval: 250 * time.Millisecond})
	gateways := s.network.Manifest().Gateways
	s.client = must(client.New(client.Config{Gateways: gateways, Genesis: s.network.Genesis}))
	s.env = []string{
		"DATABASE_URL=" + s.URL("postgres"), "GATEWAYS=" + strings.Join(gateways, ","), "GENESIS=" + filepath.Join(s.network.Dir, "genesis.json"),
		fmt.Sprint("PAYER=", ledger.DevOpener), fmt.Sprint("SHOP=", shop), "KEYLESS=1",
		fmt.Sprintf("ALSO_PAYS=%d:0 %[1]d:1 %d:1", ledger.DevOpener, desk),
	}
	s.logs = must(os.Create(filepath.Join(s.network.Dir, "replicas.log")))
	t.Cleanup(func() { require.NoError(t, s.logs.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return &firm{s, ctx}
}

func pesos(i uint64) ledger.Key { return ledger.DevPesos(i).Address() }

func (f *firm) open(address ledger.Key) *postgres.Account {
	return must(postgres.Open(f.ctx, f.pool, f.client, address))
}

func (f *firm) approval(master uint64, spender ledger.Key) ledger.Approval {
	order := must(f.client.NewKeyOrder(f.ctx, ledger.KeyChange{Account: dev(master), Spender: ledger.SoleKey(spender)}, ledger.SoleKey(dev(master))))
	require.NoError(f, order.Sign(ledger.DevKey(master)))
	return must(order.Finish())
}

// Each order is placed by one language and paid by the other, and then both find it.
func TestReplicasTakeOrdersOfEveryKind(t *testing.T) {
	t.Parallel()
	f := newFirm(t)
	account, answers := f.open(dev(ledger.DevOpener)), make(chan string, 1)
	twin := startReplica(t, f.programs[1], append(f.env, "ALSO_PAYS=2:1"), f.logs, func(_, status, _ string) { answers <- status })
	inGo := func(o postgres.Order) string {
		o.Memo = []byte(o.Ref)
		if result, err := account.Send(f.ctx, o); err == nil {
			return string(result.Status)
		}
		return "error"
	}
	inTypeScript := func(o postgres.Order) string {
		fields := map[string]any{"kind": cmp.Or(o.Kind, ledger.Pay), "to": o.To.Address()}
		if o.Pocket != nil {
			fields["pocket"], fields["holdSeconds"] = o.Pocket, o.HoldFor.Seconds()
		} else if o.Kind == ledger.Rekey {
			fields["approval"] = hex.EncodeToString(o.Approval.Bytes())
		}
		if !o.ExpiresAt.IsZero() {
			fields["expiresAt"] = o.ExpiresAt.UnixMilli()
		}
		twin.orders <- fmt.Sprintf("%s %d %s\n", o.Ref, o.Amount, must(json.Marshal(fields)))
		select {
		case status := <-answers:
			return status
		case <-f.ctx.Done():
			return "no answer"
		}
	}

	for i, places := range []func(postgres.Order) string{inTypeScript, inGo} {
		f.start(i)
		number := uint64(firstCustomer + i)
		customer, pocket := dev(number), &ledger.Pocket{Home: dev(ledger.DevOpener), Payee: dev(number), Takers: ledger.SoleKey(dev(number))}
		first, overtaken := f.approval(number, dev(3)), f.approval(number, dev(4))
		for j, step := range []struct {
			postgres.Order
			status string
		}{
			{postgres.Order{Kind: ledger.Admit, To: customer}, "confirmed"},
			{postgres.Order{Kind: ledger.Admit, To: pocket.Address()}, "confirmed"},
			{postgres.Order{Kind: ledger.Hold, To: pocket.Address(), Pocket: pocket, Amount: 9, HoldFor: time.Hour}, "confirmed"},
			{postgres.Order{Kind: ledger.Rekey, To: customer, Approval: first}, "confirmed"},
			{postgres.Order{Kind: ledger.Rekey, To: customer, Approval: overtaken}, "rejected"},
			{postgres.Order{Kind: ledger.Freeze, To: customer}, "rejected"},
			{postgres.Order{To: customer, Amount: 5, ExpiresAt: time.Now().Add(time.Hour)}, "confirmed"},
			{postgres.Order{To: customer, Amount: 6, ExpiresAt: time.Now()}, "rejected"},
		} {
			o := step.Order
			o.Ref = fmt.Sprintf("%d-%d", i, j)
			require.Equal(t, step.status, places(o), o.Ref)
			o.ExpiresAt = time.Now().Add(time.Minute) // a ref keeps its first
			require.Equal(t, []string{step.status, step.status}, []string{inGo(o), inTypeScript(o)}, o.Ref)
			switch o.Kind {
			case ledger.Hold:
				o.HoldFor += time.Second
			case ledger.Rekey:
				o.Approval = []ledger.Approval{overtaken, first}[j-3]
			case ledger.Admit:
				o.Kind = ledger.Unfreeze
			default:
				o.Kind, o.Amount = ledger.Admit, 0
			}
			require.Equal(t, []string{"error", "error"}, []string{inGo(o), inTypeScript(o)}, "%s names another order", o.Ref)
		}
		late := must(account.Send(f.ctx, postgres.Order{Ref: fmt.Sprint(i, "-7"), To: customer, Amount: 6, Memo: fmt.Append(nil, i, "-7")}))
		require.Contains(t, late.Reason, client.ReasonExpired)
		require.EqualValues(t, 5, must(f.client.Account(f.ctx, customer)).Balance)
		require.EqualValues(t, 9, must(f.client.Account(f.ctx, pocket.Address())).Balance)

		// The desk is no opener.
		closed := &ledger.Pocket{Home: pesos(desk), Payee: pesos(number), Takers: ledger.SoleKey(customer)}
		hold := postgres.Order{Ref: fmt.Sprint(i), Kind: ledger.Hold, Pocket: closed, Amount: 9, HoldFor: time.Hour, EvenIfFrozen: true}
		require.Equal(t, client.Rejected, must(f.open(pesos(desk)).Send(f.ctx, hold)).Status)
		f.replicas[i].kill()
	}
}

// listen runs a notifier, and returns a function that counts its entries by ref and type.
func (f *firm) listen(accounts string) (heard func() map[string]int) {
	var mu sync.Mutex
	seen, counts := map[string]bool{}, map[string]int{}
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var body struct {
			Type string
			Data struct {
				Ref     string
				Entries []struct{ ID string }
			}
		}
		assert.NoError(f, json.NewDecoder(r.Body).Decode(&body))
		mu.Lock()
		defer mu.Unlock()
		for _, entry := range body.Data.Entries {
			if what := body.Data.Ref + " " + body.Type; !seen[what+entry.ID] {
				seen[what+entry.ID] = true
				counts[what]++
			}
		}
	}))
	f.Cleanup(endpoint.Close)
	state, secret := filepath.Join(f.network.Dir, "notify"), filepath.Join(f.network.Dir, "secret")
	require.NoError(f, os.WriteFile(secret, []byte("whsec_"+strings.Repeat("A", 32)), 0o600))
	add := exec.Command(devnettest.Program(f), "notify", "add", "-", "--state", state, "--create")
	add.Stdin, add.Env = strings.NewReader(accounts), []string{"HOME=" + f.network.Dir, "QUILLWAY_DIR=" + f.network.Dir}
	output, err := add.CombinedOutput()
	require.NoError(f, err, "%s", output)
	notifier := exec.Command(devnettest.Program(f), "notify", "--url", endpoint.URL, "--secret", secret, "--state", state, "--from", "1")
	notifier.Env, notifier.Stderr = add.Env, f.logs
	require.NoError(f, child.Start(notifier))
	f.Cleanup(func() { _, _ = notifier.Process.Kill(), notifier.Wait() }) // it ends by that signal
	return func() map[string]int {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(counts)
	}
}

// A remittance is docs/openers.md for one customer.
type remittance struct {
	*firm
	number                uint64
	opens                 [2]*postgres.Account // by currency
	desk                  *postgres.Account
	dollars, bought, cash *ledger.Pocket
}

func (r *remittance) order(account *postgres.Account, step string, o postgres.Order) {
	o.Ref = fmt.Sprint(step, r.number)
	if result := must(account.Send(r.ctx, o)); result.Status != client.Confirmed {
		panic(fmt.Sprint(o.Ref, result))
	}
}

func (r *remittance) hold(pocket *ledger.Pocket, amount uint64, lasts time.Duration) {
	wallet := r.client.NewAccountWallet(pocket.Home, ledger.SoleKey(dev(r.number)), nil, ledger.DevKey(r.number))
	paid(must(wallet.Send(r.ctx, client.Payment{Kind: ledger.Hold, Pocket: pocket, Amount: amount, HoldFor: lasts}, client.Options{})))
}

func paid(outcomes ...client.Outcome) {
	for _, o := range outcomes {
		if !o.Paid() {
			panic(fmt.Sprint(o.Status, o.Reason))
		}
	}
}

func signed[T interface{ Sign(crypto.Signer) error }](order T, keys ...uint64) T {
	for _, key := range keys {
		must(0, order.Sign(ledger.DevKey(key)))
	}
	return order
}

// run turns the first panic of a step into its error.
func (r *remittance) run(employer *client.Wallet, isPickedUp bool) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("customer %d: %v", r.number, failure)
		}
	}()
	both, counter := must(ledger.NewPolicy(2, dev(r.number), dev(desk))), must(ledger.NewPolicy(2, dev(r.number), dev(agent), dev(tallyport)))
	r.dollars = &ledger.Pocket{Home: dev(r.number), Payee: dev(desk), Takers: both}
	r.bought = &ledger.Pocket{Home: pesos(desk), Payee: pesos(r.number), Takers: both}
	r.cash = &ledger.Pocket{Home: pesos(r.number), Payee: pesos(agent), Takers: counter}
	for i, address := range []ledger.Key{dev(r.number), pesos(r.number), r.dollars.Address(), r.bought.Address(), r.cash.Address()} {
		r.order(r.opens[address.Currency()], fmt.Sprint("sign-up ", i, " of "), postgres.Order{Kind: ledger.Admit, To: address})
	}

	paid(must(employer.Send(r.ctx, client.Payment{To: dev(r.number), Amount: 1_03}, client.Options{})))
	r.hold(r.dollars, 1_01, time.Hour)
	r.order(r.desk, "quote ", postgres.Order{Kind: ledger.Hold, Pocket: r.bought, Amount: 17_20, HoldFor: time.Hour, ExpiresAt: time.Now().Add(patience)})
	trade := must(r.client.NewTrade(r.ctx, client.Leg{Pocket: r.dollars, Amount: 1_00}, client.Leg{Pocket: r.bought, Amount: 17_00}, 1000))
	legs := must(signed(trade, desk, r.number).Finish())
	paid(must(r.client.Submit(r.ctx, legs[:], client.Options{}))...)

	if !isPickedUp {
		r.hold(r.cash, 16_60, time.Second)
		paid(must(r.client.Refund(r.ctx, r.cash, client.Options{})))
		return nil
	}
	r.hold(r.cash, 16_60, time.Hour)
	take := must(r.client.NewOrder(r.ctx, client.Draft{Payment: client.Payment{Kind: ledger.Take, Pocket: r.cash}}))
	paid(must(r.client.Submit(r.ctx, []ledger.Transfer{must(signed(take, agent, tallyport).Finish())}, client.Options{}))...)
	return nil
}

func TestReplicasThatAreKilledTakeNewCustomersThroughARemittanceForCents(t *testing.T) {
	t.Parallel()
	f := newFirm(t)
	rows := fmt.Sprintf("%s,desk\n%s,desk\n%s,agent\n", dev(desk).Address(), pesos(desk).Address(), pesos(agent).Address())
	for i := range uint64(*customers) {
		rows += fmt.Sprintf("%s,customer\n%s,customer\n", dev(firstCustomer+i).Address(), pesos(firstCustomer+i).Address())
	}
	heard := f.listen(rows)
	const replicas = 3
	for i := range replicas {
		f.start(i)
	}

	var all errgroup.Group
	shared := remittance{firm: f, opens: [2]*postgres.Account{f.open(dev(ledger.DevOpener)), f.open(pesos(ledger.DevOpener))}, desk: f.open(pesos(desk))}
	wages, done := f.client.NewWallet(ledger.DevKey(employer), nil), make(chan error)
	deskHad := must(f.client.Account(f.ctx, pesos(desk))).Balance
	for i := range uint64(*customers) {
		r := shared
		r.number = firstCustomer + i
		all.Go(func() error { return r.run(wages, i%10 != 0) })
	}
	go func() { done <- all.Wait() }()
	for isDone := false; !isDone; {
		select {
		case err := <-done:
			require.NoError(t, err)
			isDone = true
		case <-time.After(rand.N(2 * time.Second)):
			i := rand.N(replicas)
			f.replicas[i].kill()
			f.start(i)
		}
	}

	// Each has paid 0.03 USD and at most 0.60 MXN, and keeps only what nobody picked up.
	for i := range uint64(*customers) {
		var back uint64
		if i%10 == 0 {
			back = 16_60
		}
		require.Zero(t, must(f.client.Account(f.ctx, dev(firstCustomer+i))).Balance)
		require.Equal(t, back, must(f.client.Account(f.ctx, pesos(firstCustomer+i))).Balance)
	}
	n, left := *customers, (*customers+9)/10
	require.EqualValues(t, n*17_60, deskHad-must(f.client.Account(f.ctx, pesos(desk))).Balance, "each quote was held once")
	want := map[string]int{
		"customer account.admitted": 2 * n, "customer payment.received": 2 * n, "customer hold.sent": 2 * n, "customer hold.offered": n,
		"customer hold.taken": 2*n - left, "customer refund.received": left,
		"desk hold.offered": n, "desk hold.sent": n, "desk hold.taken": n, "desk payment.received": n,
		"agent hold.offered": n, "agent payment.received": n - left,
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Equal(t, want, heard()) }, patience, tick)
}
