package seeded_test

import (
	"crypto"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

// A firm has one account, whose keys are on all its machines. It takes one step at a time, in which two machines may act at once.
type firm struct {
	*world
	dir, program string
	random       *rand.Rand // only the firm's own goroutine draws, and never because of an outcome
	log          func(format string, args ...any)

	number   uint64
	owner    owner
	from     string // as --from names it, with no currency
	machines []*machine
	hoard    *hoard

	steps      int
	errands    []*errand
	lastAmount uint64
}

// An owner is an account, and the numbers of the devnet keys that sign for it.
type owner struct {
	policy   ledger.Policy
	currency uint8
	keys     []uint64
}

func soleOwner(key uint64, currency uint8) owner {
	return owner{ledger.SoleKey(ledger.KeyOf(ledger.DevKey(key))), currency, []uint64{key}}
}

func (o owner) address() ledger.Key {
	if len(o.keys) == 1 && o.currency == ledger.DevUSD {
		return o.policy.Keys[0]
	}
	return o.policy.Address(o.currency)
}

func walletOf(c *client.Client, o owner, store client.Store) *client.Wallet {
	if !o.address().HasPolicy() {
		return c.NewWallet(ledger.DevKey(o.keys[0]), store)
	}
	var signers []crypto.Signer
	for _, key := range o.keys {
		signers = append(signers, ledger.DevKey(key))
	}
	return c.NewPolicyWallet(o.policy, o.currency, store, signers...)
}

// newFirm gives firms, by turns, a key's dollars, a key's pesos, and dollars that two keys must sign for.
func (w *world) newFirm(seed, number uint64) *firm {
	f := &firm{
		world: w, dir: filepath.Join(w.dir, fmt.Sprint("firm-", number)), program: devnettest.Program(w.t), random: rand.New(rand.NewPCG(seed, number)),
		number: number, owner: soleOwner(number, uint8(number%3%2)), from: fmt.Sprint("dev:", number),
		hoard: &hoard{replies: map[string][]*httptest.ResponseRecorder{}}, lastAmount: 10_000,
	}
	require.NoError(w.t, os.Mkdir(f.dir, 0o700))
	logFile := must(os.Create(filepath.Join(f.dir, "log")))
	w.t.Cleanup(func() { require.NoError(w.t, logFile.Close()) })
	f.log = log.New(logFile, "--- ", log.Lmicroseconds).Printf

	isCosigned, second := number%3 == 2, number+fundedAccounts
	if isCosigned {
		f.owner.policy = must(ledger.NewPolicy(2, f.owner.policy.Keys[0], ledger.KeyOf(ledger.DevKey(second))))
		f.owner.keys, f.from = []uint64{number, second}, fmt.Sprintf("firm --key dev:%d --key dev:%d", number, second)
		f.receive(1_000_000_000)
	}
	for _, name := range []string{"office", "laptop", "server"} {
		m := &machine{firm: f, name: name, home: filepath.Join(f.dir, name), memory: new(memory)}
		require.NoError(w.t, os.Mkdir(m.home, 0o700))
		if isCosigned {
			r := attempt{machine: m}.execute(w.ctx, fmt.Sprintf("keys policy firm --needed 2 dev:%d dev:%d", number, second))
			require.Zero(w.t, r.exit, r.complaints)
		}
		m.backUp()
		f.machines = append(f.machines, m)
	}
	return f
}

func (f *firm) customer() owner { return soleOwner(firmCount+f.number, f.owner.currency) }

// receive has the firm's customer pay it, and returns the payment's id.
func (f *firm) receive(amount uint64) ledger.Hash {
	wallet := walletOf(f.network.client(f.network.gateway), f.customer(), nil)
	outcome, err := wallet.Send(f.ctx, client.Payment{To: f.owner.address(), Amount: amount}, client.Options{})
	require.NoError(f.t, err)
	require.True(f.t, outcome.Paid(), outcome.Reason)
	f.oracle.allow(terms{f.customer().address(), f.owner.address(), amount})
	return outcome.ID
}

// newTerms has an amount that the firm has never paid, and one of a few receivers. Some of those have no account yet.
func (f *firm) newTerms(receivers int) terms {
	f.lastAmount++
	return terms{f.owner.address(), soleOwner(fundedAccounts-2+f.random.Uint64N(uint64(receivers)), f.owner.currency).address(), f.lastAmount}
}

// money is an amount as the commands take it.
func money(amount uint64) string { return fmt.Sprintf("%d.%02d", amount/100, amount%100) }

func chance(random *rand.Rand, percent int) bool { return random.IntN(100) < percent }

func pick[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

// fork gives a source whose draws shift none of the firm's.
func (f *firm) fork() *rand.Rand { return rand.New(rand.NewPCG(f.random.Uint64(), 0)) }

func (f *firm) play(steps int) {
	for range steps {
		f.steps++
		switch roll, m := f.random.IntN(100), pick(f.random, f.machines); {
		case roll < 32 || len(f.errands) == 0:
			f.order(f.newErrand())
		case roll < 62:
			e := f.recentErrand()
			if e.edit != nil && chance(f.random, 40) {
				e.edit()
			}
			f.order(e)
		case roll < 68:
			f.cancel(f.recentErrand())
		case roll < 73:
			e := f.newErrand()
			if chance(f.random, 60) {
				e.order(attempt{e.usual, mishap{trick: withholds}, f.fork()})
			}
			f.cancel(e)
		case roll < 76:
			f.attempt(f.errands[len(f.errands)-1]).cancelAll()
		case roll < 84:
			f.log("the gateways post some of what they have kept")
			f.hoard.release(f.world, f.fork(), 0.5)
		case roll < 90:
			m.backUp()
		case roll < 96:
			m.restore(f.random)
		default:
			m.loseBooks(f.random)
		}
	}
}

// recentErrand is mostly the last, since that is the likeliest to be half done.
func (f *firm) recentErrand() *errand {
	if chance(f.random, 65) {
		return f.errands[len(f.errands)-1]
	}
	return pick(f.random, f.errands)
}

// attempt is mostly by the errand's usual machine.
func (f *firm) attempt(e *errand) attempt {
	return attempt{pick(f.random, append([]*machine{e.usual, e.usual}, f.machines...)), drawMishap(f.random), f.fork()}
}

func (f *firm) order(e *errand) {
	var acting sync.WaitGroup
	for range pick(f.random, []int{1, 1, 2}) {
		a := f.attempt(e)
		acting.Go(func() { e.order(a) })
	}
	acting.Wait()
}

func (f *firm) cancel(e *errand) {
	var acting sync.WaitGroup
	if a := f.attempt(e); chance(f.random, 25) {
		acting.Go(func() { e.order(a) })
	}
	a := f.attempt(e)
	if chance(f.random, 60) {
		a = a.calm()
	}
	e.cancel(a)
	acting.Wait()
	if chance(f.random, 50) { // a machine that may not have heard of it, and whose gateway would rather not tell
		e.order(attempt{pick(f.random, f.machines), mishap{trick: stale, lasts: f.random.Int32N(8), age: f.random.Float64()}, f.fork()})
	}
}

// finishErrands orders every errand again with no mishap, on one machine after another until one has an answer. Whatever the gateways
// have kept is posted before and after, so all that can still be paid is paid.
func (f *firm) finishErrands() {
	f.steps++
	f.hoard.release(f.world, f.fork(), 1)
	for _, e := range f.errands {
		first, random := f.random.IntN(len(f.machines)), f.fork()
		_ = slices.ContainsFunc(slices.Concat(f.machines[first:], f.machines[:first]), func(m *machine) bool { return e.order(attempt{m, mishap{}, random}) })
	}
	f.hoard.release(f.world, f.fork(), 1)
}

// closeForTheRefounding gives one machine a whole book, by a last payment, and then leaves some errands signed and unpaid.
func (f *firm) closeForTheRefounding() {
	f.steps++
	last := f.newTerms(1)
	f.oracle.intend(last)
	attempt{machine: f.machines[0]}.send(last, "--ref last")
	for range 2 {
		e := f.newErrand()
		e.order(attempt{e.usual, mishap{trick: withholds}, f.fork()})
	}
}

// mayPublish has most firms put the old network's refs on the new one, which lets their other machines go on.
func (f *firm) mayPublish() {
	if chance(f.random, 75) {
		attempt{machine: f.machines[0]}.run("reconcile --publish --from %s", f.fromInCurrency())
	}
}

// fromInCurrency is for commands that have no receiver to tell them the currency.
func (f *firm) fromInCurrency() string {
	if f.owner.currency == ledger.DevMXN {
		return f.from + "@MXN"
	}
	return f.from
}
