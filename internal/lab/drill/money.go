package drill

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(&Drill{
		Name: "money", About: "Pesos are issued to a shared treasury, a freeze races a thief, money is seized, the supply rises and a closed currency opens, through hand-offs, a reorg and a power loss",
		Script: money, Tune: func(c *Config) { c.Network.Money = true },
	})
}

// A bank plays everyone in the drill money. Its accounts are among the ownAccounts, or new, so the load touches none.
type bank struct {
	*Run
	client *client.Client

	issuer, freezer, seizer ledger.DevOwner // of pesos
	treasury                ledger.DevOwner
	victim, heir            ledger.DevOwner // a thief has the victim's key; the heir is the victim's new account
	hostage, trustee        ledger.DevOwner // a rogue freezer freezes both, and the trustee is to succeed it

	loot    []ledger.Transfer // the thief's payments, by nonce
	settled []client.Outcome  // what must outlast the reorg
}

func money(r *Run) {
	r.Prove(r.Network.Money, "it needs dollars and pesos; leave --money on")
	b := &bank{
		Run: r, client: r.newClient(), issuer: ledger.DevIssuer(ledger.DevMXN), freezer: ledger.DevFreezer(ledger.DevMXN), seizer: ledger.DevSeizer(ledger.DevMXN),
		treasury: ledger.NewDevOwner(ledger.DevMXN, 3, ledger.DevKey(0), ledger.DevKey(1), ledger.DevKey(2), ledger.DevKey(3), ledger.DevKey(4)),
		victim:   ledger.DevPesos(1), heir: ledger.NewDevOwner(ledger.DevMXN, 1, ledger.DevKey(5), ledger.DevKey(6)),
		hostage: ledger.DevPesos(2), trustee: ledger.DevPesos(3),
	}
	endCrowd := b.crowd()
	r.Scene("pesos are issued to a shared treasury", Unnoticed, b.issue)
	r.Scene("a freeze races a thief, and the producer dies", HandOff, b.race)

	r.Await("enough base blocks to reorg", func() bool { return r.Status().Base.Height >= r.Net.Genesis.Base.Height+reorgDepth })
	halt := r.steadyWithAnchor() // so that the next two scenes are in the tenure that the reorg orphans
	r.Scene("frozen accounts are seized", Unnoticed, func() { b.seizePesos(); b.seizeDollars() })
	r.Scene("a switch, and the producer is silent", HandOff, b.raise)
	r.Scene("a reorg orphans all that", Unnoticed, func() {
		r.Inject("reorg depth=%d", reorgDepth)
		r.Heal(halt)
		b.requireAdopted()
	})
	r.Scene("every node loses power", Outage, func() {
		r.Resume(r.Inject("kill role=all"), afterRestart)
		b.Require(b.account(b.victim.Address()).Frozen && !b.account(b.hostage.Address()).Frozen, "the flags did not outlast a restart")
		b.paid(b.transfer(b.trustee, ledger.Freeze, b.hostage.Address(), 0))
	})
	endCrowd()
}

// issue has co-signers sign copies side by side, and the treasury pay once though two quorums send its order.
func (b *bank) issue() {
	const issued, redeemed = 5_000_000, 1_000_000
	before := b.circulation()
	order := b.order(b.issuer, b.issuer.Address(), ledger.Payment{To: b.treasury.Address(), Amount: issued})
	b.paid(b.cosign(order, b.issuer.Signers[1:]...))

	keys := b.treasury.Signers
	order = b.order(b.treasury, b.treasury.Address(), ledger.Payment{To: b.issuer.Address(), Amount: redeemed})
	one, other := b.cosign(order, keys[:3]...), b.cosign(order, keys[2:]...)
	short := append(ledger.Transfer(nil), one...)
	copy(short[len(short)-len(ledger.Signature{}):], short[len(short)-2*len(ledger.Signature{}):])
	b.Require(b.answer(0, short).Code == api.CodeBadSignature, "two of the treasury's three signatures were enough")
	b.answer(0, one)
	b.answer(1, other)
	b.paid(one)
	b.paid(other)

	held, fee := b.account(b.treasury.Address()), b.pesos().MinFee
	b.Require(held.Nonce == 1 && held.Balance == issued-redeemed-fee, "the treasury has %d, after %d payments", held.Balance, held.Nonce)
	after := b.circulation()
	b.Require(after.Unissued == before.Unissued-issued-fee+redeemed && after.Supply == before.Supply, "the issuer's books went from %+v to %+v", before, after)
}

// race freezes an account that a thief is draining. His payments may get into the freeze's own block, and into no later one.
func (b *bank) race() {
	const take = 1000
	halt, interval := b.Steady(), b.settings().BlockInterval(b.Net.Genesis)
	stop := b.steal(take, interval/8)
	b.Await("the thief's first payment", func() bool { return b.account(b.victim.Address()).Nonce > 0 })
	freeze := b.transfer(b.freezer, ledger.Freeze, b.victim.Address(), 0)
	b.SleepUntil(time.Now().Add(time.Duration(b.Random.Int64N(int64(interval)))))
	b.answer(0, freeze)
	ordered := time.Now()
	kill := b.Inject("kill role=producer pick=current")
	frozenAt := b.paid(freeze)[0].Height
	b.Time("frozen", time.Since(ordered), HandOff.P99)
	b.AwaitHandOff(kill.Victims[0])
	b.Restart(kill)
	b.requireBlameless()
	b.Must(stop())
	b.Heal(halt)

	held := b.account(b.victim.Address())
	b.Figure("payments_of_the_thief", float64(held.Nonce), "", 0)
	b.Prove(held.Nonce < uint64(len(b.loot)), "the thief had no payment left to stop")
	last := b.paid(b.loot[held.Nonce-1])[0]
	b.Require(held.Frozen && last.Height <= frozenAt, "the account was frozen in block %d, and the thief paid in block %d", frozenAt, last.Height)
	b.Require(held.Balance == b.Network.Balance-held.Nonce*last.Transfer.Cost(), "after %d payments the victim has %d", held.Nonce, held.Balance)
	b.requireHeldUp(b.loot[held.Nonce], api.CodeFrozen)
}

// steal pays from the victim's account through each gateway in turn, until it is stopped.
func (b *bank) steal(amount uint64, every time.Duration) (stop func() error) {
	ctx, cancel := context.WithCancel(b.ctx)
	gateways, payment := b.Net.Manifest().Gateways, ledger.Payment{To: ledger.DevPesos(4).Address(), Amount: amount, Fee: b.pesos().MinFee}
	var thief sync.WaitGroup
	var err error
	thief.Go(func() {
		for ; err == nil && wait.For(ctx, every); payment.Nonce++ {
			var t ledger.Transfer
			var reply api.BatchReply
			t, err = b.victim.Sign(b.Net.Genesis.ChainID(), payment)
			b.loot = append(b.loot, t)
			failed := call(ctx, gateways[payment.Nonce%uint64(len(gateways))]+"/v1/transfers/batch", batchOf(t), &reply)
			if failed == nil && (reply.Results[0].Status == api.Rejected || reply.Results[0].Code != "" && !reply.Results[0].Retryable()) {
				err = fmt.Errorf("a payment that an unfreeze would let through was refused for good: %+v", reply.Results[0])
			}
		}
	})
	stop = func() error {
		cancel()
		thief.Wait()
		return err
	}
	b.atEnd(stop)
	return stop
}

// requireBlameless lets a frozen account's payments wait for longer than a producer may leave others out. No base block
// comes meanwhile, so only blame could end the turn, or on real processes a busy machine.
func (b *bank) requireBlameless() {
	const blocks = 5
	b.AwaitBlocks(1)
	before := b.Status().Turn
	b.AwaitBlocks(blocks)
	b.Figure("turns_lost_to_frozen_payments", float64(b.Status().Turn.Attempt-before.Attempt), "", 0.5)
}

// seizePesos moves what the thief left to the victim's new account, at the nonce of the thief's next payment.
func (b *bank) seizePesos() {
	held, pesos := b.account(b.victim.Address()), b.pesos()
	all := ledger.Payment{Kind: ledger.Seize, To: b.heir.Address(), Amount: held.Balance - pesos.MinFee - pesos.Reserve}
	b.requireHeldUp(b.cosign(b.order(b.freezer, b.victim.Address(), all), b.freezer.Signers[0]), api.CodeNotAllowed)
	b.requireHeldUp(b.cosign(b.order(b.issuer, b.victim.Address(), all), b.issuer.Signers[:2]...), api.CodeNotAllowed)
	some := ledger.Payment{Kind: ledger.Seize, To: b.heir.Address(), Amount: pesos.Reserve}
	b.requireHeldUp(b.cosign(b.order(b.seizer, b.treasury.Address(), some), b.seizer.Signers[:2]...), api.CodeNotFrozen)

	b.settled = append(b.settled, b.paid(b.cosign(b.order(b.seizer, b.victim.Address(), all), b.seizer.Signers[:2]...))...)
	b.Require(b.account(b.heir.Address()).Balance == all.Amount && b.account(b.victim.Address()).Balance == pesos.Reserve, "the seizure did not move all but the reserve")
	stopped := b.pursue(b.loot[held.Nonce])[0]
	b.Require(stopped.Status == client.Rejected, "the seizure took its nonce, and yet the thief's payment is %s", stopped.Status)
}

// seizeDollars seizes from a plain key, whose owner has parked better-paying rivals at that nonce in every pool.
func (b *bank) seizeDollars() {
	const rivals = 4
	issuer, key, court := ledger.DevIssuer(ledger.DevUSD), ledger.DevKey(2), ledger.KeyOf(ledger.DevKey(3))
	for gateway := range b.Network.Gateways {
		for i := range rivals {
			parked := ledger.Payment{To: ledger.KeyOf(key), Amount: 1, Fee: uint64(1000 + gateway*rivals + i), Nonce: 1}
			b.Prove(b.answer(gateway, parked.Sign(b.Net.Genesis.ChainID(), key)).Status == api.Pending, "a gateway did not keep the owner's payment")
		}
	}
	b.paid(b.transfer(ledger.DevFreezer(ledger.DevUSD), ledger.Freeze, ledger.KeyOf(key), 0))
	for nonce := range 2 {
		seizure := b.cosign(b.order(issuer, ledger.KeyOf(key), ledger.Payment{Kind: ledger.Seize, To: court, Amount: 500}), issuer.Signers[:2]...)
		began := time.Now()
		b.settled = append(b.settled, b.paid(seizure)...)
		b.Time(fmt.Sprint("seized_at_nonce_", nonce), time.Since(began), Unnoticed.P99)
	}
	b.requireBlameless()
	b.Require(b.account(court).Balance == b.Network.Balance+1000 && b.account(ledger.KeyOf(key)).Nonce == 2, "the court did not get just the two seizures")
}

// raise has the signers undo a freezer that has frozen its own successor, and let the issuer pay more than it had.
func (b *bank) raise() {
	b.paid(b.transfer(b.freezer, ledger.Freeze, b.hostage.Address(), 0))
	b.paid(b.transfer(b.freezer, ledger.Freeze, b.trustee.Address(), 0))
	before := b.circulation()
	ransom := b.transfer(b.hostage, ledger.Pay, b.heir.Address(), 1)
	beyond := b.transfer(b.issuer, ledger.Pay, b.treasury.Address(), before.Unissued+1)
	b.requireHeldUp(ransom, api.CodeFrozen)
	b.requireHeldUp(beyond, api.CodeInsufficientFunds)

	euros, warden := ledger.DevIssuer(ledger.DevMXN+1), ledger.DevFreezer(ledger.DevMXN+1)
	pesos := b.pesos()
	silence := b.Inject("silence_producer")
	b.change(succession.Edits{Settings: succession.SettingsEdits{Currencies: succession.CurrencyEdits{
		Texts: []string{
			fmt.Sprintf("MXN,supply=%s,freezer=%s", pesos.Number(pesos.Supply+b.Network.Balance), b.trustee.Address()),
			fmt.Sprintf("EUR,decimals=2,min-fee=0.01,reserve=1.00,supply=10000.00,closed=yes,issuer=%s,freezer=%s", euros.Address(), warden.Address()),
		},
		Account: func(text string, _ uint8) (ledger.Key, error) { return ledger.ParseAddress(text) },
	}}})()
	b.Heal(b.replaced(silence))

	after := b.circulation()
	b.Require(after.Supply == before.Supply+b.Network.Balance && after.Unissued == before.Unissued+b.Network.Balance, "the rise took the books from %+v to %+v", before, after)
	b.requireHeldUp(b.transfer(b.freezer, ledger.Freeze, b.heir.Address(), 0), api.CodeNotAllowed)
	b.settled = append(b.settled, b.paid(
		beyond, b.transfer(b.trustee, ledger.Unfreeze, b.hostage.Address(), 0), b.transfer(euros, ledger.Pay, warden.Address(), 5000),
	)...)
	b.paid(ransom)
	b.admit(euros, warden)
}

// admit shows that in a closed currency money can reach a new address, and cannot leave it until the freezer says so.
func (b *bank) admit(issuer, freezer ledger.DevOwner) {
	customer := ledger.NewDevOwner(issuer.Currency, 1, ledger.DevKey(7))
	b.paid(b.transfer(issuer, ledger.Pay, customer.Address(), 5000))
	payment := b.transfer(customer, ledger.Pay, issuer.Address(), 1)
	b.requireHeldUp(payment, api.CodeFrozen)
	b.settled = append(b.settled, b.paid(b.transfer(freezer, ledger.Admit, customer.Address(), 0))...)
	b.paid(payment)
	suspect := ledger.NewDevOwner(issuer.Currency, 1, ledger.DevKey(8)).Address()
	b.paid(b.transfer(issuer, ledger.Pay, suspect, 5000))
	b.paid(b.transfer(freezer, ledger.Freeze, suspect, 0))
	b.paid(b.transfer(freezer, ledger.Admit, suspect, 0))
	b.Require(b.account(suspect).Frozen, "an admission undid a freeze")
}

// requireAdopted waits until the seizures and the rise have lost their tenures and have an anchor again, unchanged.
func (b *bank) requireAdopted() {
	for i, o := range b.settled {
		whole := []ledger.Transfer{o.Transfer}
		if o.Transfer.Kind() == ledger.Exchange && o.Transfer.IsSecondLeg() {
			continue
		} else if o.Transfer.Kind() == ledger.Exchange { // a client takes a leg only with its partner
			whole = append(whole, b.settled[i+1].Transfer)
		}
		b.Await(fmt.Sprintf("block %d to be orphaned, adopted and anchored", o.Height), func() bool {
			for _, tenure := range b.Tenures() { // a hand-off names no base block, so it goes with the election before it
				if tenure.FirstHeight <= o.Height && tenure.BaseHeight != nil {
					return tenure.Orphaned && tenure.Adopted && b.Status().AnchoredHeight >= o.Height
				}
			}
			return false
		})
		now := b.paid(whole...)[0]
		b.Require(now.BlockHash == o.BlockHash, "a transfer of kind %s moved from block %d to %d", o.Transfer.Kind(), o.Height, now.Height)
	}
}
