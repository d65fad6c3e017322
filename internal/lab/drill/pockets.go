package drill

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func init() {
	register(&Drill{
		Name: "pockets", About: "Takes and exchanges race deadlines and cancellations, through a hand-off, a reorg and a change of the interval; a wiped gateway sends the refunds",
		Script: pockets, Tune: func(c *Config) { c.Network.Money = true },
	})
}

const (
	deals      = 12 // each has a pocket of dollars and one of pesos
	held       = 10_000
	raceBlocks = 6
)

// A remitter plays everyone in the drill pockets. It never sends a valid return, so every refund is a gateway's doing.
type remitter struct {
	*bank
	market ledgertest.Market
	purses []ledgertest.Purse    // two for each deal
	books  map[ledger.Key]uint64 // what the homes and payees must have, once every pocket is empty
	wins   map[string]int
	// leadBlocks is how long before the deadlines a race begins. It must leave the early bids time to be confirmed, one after another.
	leadBlocks uint64
}

// A bid is a take, a cancellation or an exchange. All of a deal's bids use one nonce of its pesos.
type bid struct {
	name      string
	transfers []ledger.Transfer
	gateway   string
	sendAt    uint64 // a height
}

func pockets(r *Run) {
	r.Prove(r.Network.Money, "it needs dollars and pesos; leave --money on")
	m := newRemitter(r)
	halt := r.Steady()
	r.Scene("takes race deadlines and cancellations", Unnoticed, func() {
		before := r.Status().Turn
		m.race(m.cheat)
		r.Figure("turns_lost_to_pockets", float64(r.Status().Turn.Attempt-before.Attempt), "", 0.5)
	})
	r.Scene("they race, and the producer dies", HandOff, func() {
		m.race(func() {
			r.AwaitBlocks(1)
			kill := r.Inject("kill role=producer pick=current")
			r.AwaitHandOff(kill.Victims[0])
			r.Restart(kill)
		})
	})
	r.Heal(halt)

	r.Await("enough base blocks to reorg", func() bool { return r.Status().Base.Height >= r.Net.Genesis.Base.Height+reorgDepth })
	halt, m.settled = r.steadyWithAnchor(), nil
	r.Scene("they race in a tenure that a reorg orphans, and through that reorg", Unnoticed, func() {
		m.race(func() {})
		orphaned := m.settled
		m.race(func() { r.Inject("reorg depth=%d", reorgDepth) })
		r.Heal(halt)
		m.settled = orphaned
		m.requireAdopted()
	})
	r.Scene("blocks quicken while the pockets are open", HandOff, m.quicken)
	r.Scene("the only gateway has lost its disk, and refunds what was held before", Outage, m.refundAfterAWipe)
	m.proveEachWon()
}

func (m *remitter) proveEachWon() {
	for _, name := range []string{"takes", "cancellations", "exchanges", "deadlines"} {
		m.Figure("races_won_by_"+name, float64(m.wins[name]), "", 0)
		m.Prove(m.wins[name] > 0, "no race was won by one of the %s", name)
	}
}

func newRemitter(r *Run) *remitter {
	m := &remitter{bank: &bank{Run: r, client: r.newClient()}, books: map[ledger.Key]uint64{}, wins: map[string]int{}, leadBlocks: raceBlocks}
	m.market = ledgertest.Market{ChainID: r.Net.Genesis.ChainID(), Currencies: r.settings().Currencies(), Read: func(key ledger.Key) (ledger.Account, uint64) {
		var a api.Account
		r.Get("/v1/accounts/"+key.String(), &a)
		return asRead(&a)
	}}
	for i := range uint8(2 * deals) {
		m.purses = append(m.purses, ledgertest.NewPurse(i%2, i))
	}
	for _, p := range m.purses[:2] {
		m.books[p.Home], m.books[p.Payee] = m.account(p.Home).Balance, m.account(p.Payee).Balance
	}
	return m
}

// glance returns a market that has read every pocket at once. Across regions each read takes a round trip, and one after
// another they would outlast a hold.
func (m *remitter) glance() ledgertest.Market {
	pockets := map[ledger.Key]*api.Account{}
	m.Await("a gateway to show every pocket", func() bool {
		var reads errgroup.Group
		for _, p := range m.purses {
			pocket := new(api.Account)
			pockets[p.Address()] = pocket
			reads.Go(func() error {
				return call(m.ctx, m.Net.Manifest().Gateways[0]+"/v1/accounts/"+p.Address().String(), nil, pocket)
			})
		}
		return reads.Wait() == nil
	})
	market := m.market
	market.Read = func(key ledger.Key) (ledger.Account, uint64) { return asRead(pockets[key]) }
	return market
}

func asRead(a *api.Account) (ledger.Account, uint64) {
	return ledger.Account{Balance: a.Balance, Nonce: a.Nonce, Deadline: a.Deadline}, a.Height + 1
}

// fill holds money in every pocket for some blocks, or as few as a hold can have, and returns the height of the first hold.
func (m *remitter) fill(blocks time.Duration) (height uint64, lasts time.Duration) {
	lasts = max((blocks*m.settings().BlockInterval(m.Net.Genesis) - ledger.MaxHeadStart).Round(time.Second), time.Second)
	m.awaitGateways()
	var holds []ledger.Transfer
	for i, p := range m.purses {
		holds = append(holds, m.market.Hold(p, held, uint32(lasts.Seconds()), func(p *ledger.Payment) { p.Nonce, p.ValidUntil = p.Nonce+uint64(i/2), p.ValidUntil+300 }))
		m.books[p.Home] -= holds[i].Fee()
	}
	return m.paid(holds...)[0].Height, lasts
}

// race has bids sent in the blocks around their deadlines, while something else happens.
func (m *remitter) race(meanwhile func()) {
	m.fill(raceBlocks)
	m.awaitGateways()
	market := m.glance()
	var bids [deals][]bid
	var deadlines [deals]uint64
	for deal := range deals {
		bids[deal], deadlines[deal] = m.bidsFor(market, deal)
	}
	m.Await("the deadlines to come near", func() bool {
		pocket, height := m.market.Read(m.purses[0].Address())
		return pocket.Deadline > 0 && height+m.leadBlocks > pocket.Deadline
	})
	stop := m.inBackground(func(ctx context.Context) { sendOnTime(ctx, slices.Concat(bids[:]...)) })
	meanwhile()
	m.awaitRefunds()
	stop()
	m.Await("every bid to expire", func() bool { return m.Status().Height > slices.Max(deadlines[:])+lateBlocks })
	for deal := range deals {
		m.judge(bids[deal], deadlines[deal])
	}
	m.requireBooks()
}

// lateBlocks is how long a bid outlives its deadline, so that only the deadline keeps it out.
const lateBlocks = 2

// bidsFor gives each of the first three deals one bid that is early, and the fourth only late ones. The rest are close.
func (m *remitter) bidsFor(market ledgertest.Market, deal int) (bids []bid, deadline uint64) {
	dollars, pesos, gateways := m.purses[2*deal], m.purses[2*deal+1], m.Net.Manifest().Gateways
	pocket, _ := market.Read(pesos.Address())
	expiry := func(p *ledger.Payment) { p.ValidUntil, p.Tag = pocket.Deadline+lateBlocks, ledger.NewTag() }
	bids = []bid{
		{name: "takes", transfers: []ledger.Transfer{market.Take(pesos, held/3, expiry)}},
		{name: "cancellations", transfers: []ledger.Transfer{market.Take(pesos, held-market.Currencies[ledger.DevMXN].MinFee, expiry, func(p *ledger.Payment) { p.To = pesos.Home })}},
		{name: "exchanges", transfers: market.Exchange(market.Leg(dollars, 100, expiry), market.Leg(pesos, 1705, expiry))},
	}
	for i := range bids {
		b := &bids[i]
		b.gateway, b.sendAt = gateways[m.Random.IntN(len(gateways))], pocket.Deadline-m.Random.Uint64N(4)
		if deal == i {
			b.sendAt = 0
		} else if deal <= len(bids) {
			b.sendAt = pocket.Deadline
		}
	}
	return bids, pocket.Deadline
}

// sendOnTime sends each bid once, when its gateway shows its height. What became of it is asked later.
func sendOnTime(ctx context.Context, bids []bid) {
	for len(bids) > 0 && wait.For(ctx, 50*time.Millisecond) {
		heights := map[string]*api.Status{}
		bids = slices.DeleteFunc(bids, func(b bid) bool {
			if heights[b.gateway] == nil {
				heights[b.gateway] = new(api.Status)
				_ = call(ctx, b.gateway+"/v1/status", nil, heights[b.gateway]) // on failure the bid waits
			}
			return heights[b.gateway].Height >= b.sendAt && call(ctx, b.gateway+"/v1/transfers/batch", batchOf(b.transfers...), new(api.BatchReply)) == nil
		})
	}
}

func (m *remitter) awaitRefunds() {
	for _, p := range m.purses {
		m.Await("a gateway to refund a pocket", func() bool {
			pocket, height := m.market.Read(p.Address())
			return pocket.PocketAt(height) == ledger.PocketIdle
		})
	}
}

// judge requires that at most one of a deal's bids was paid, whole and in time, and enters it in the books.
func (m *remitter) judge(bids []bid, deadline uint64) {
	winner := "deadlines"
	for _, b := range bids {
		outcomes := m.pursue(b.transfers...)
		first, last := outcomes[0], outcomes[len(outcomes)-1]
		m.Require(first.Paid() == last.Paid(), "one leg of an exchange is %s, and the other %s", first.Status, last.Status)
		if !first.Paid() {
			continue
		}
		m.Require(winner == "deadlines", "one of the %s and one of the %s were both paid", winner, b.name)
		m.Require(first.Height == last.Height && last.Height <= deadline, "one of the %s is in blocks %d and %d, and its deadline was %d", b.name, first.Height, last.Height, deadline)
		winner, m.settled = b.name, append(m.settled, outcomes...)
		for _, t := range b.transfers {
			m.books[t.Pocket().Home] -= t.Cost()
			m.books[t.To()] += t.Amount()
		}
	}
	m.wins[winner]++
}

func (m *remitter) requireBooks() {
	for key, want := range m.books {
		got := m.account(key).Balance
		m.Require(got == want, "with every pocket empty, %s has %d, and should have %d", key.Address(), got, want)
	}
}

// cheat tries what must be refused, on pockets that are open or past their deadlines.
func (m *remitter) cheat() {
	dollars, pesos := m.purses[0], m.purses[1]
	later := func(p *ledger.Payment) { p.Nonce, p.ValidUntil = p.Nonce+9, ledger.MaxDeadline }
	lone := m.market.Exchange(m.market.Leg(dollars, 1, later), m.market.Leg(pesos, 1, later))[1]
	m.Require(m.answer(0, lone).Code == api.CodeMalformed, "a gateway took one leg of an exchange")
	cent := ledger.Payment{To: dollars.Address(), Amount: 1, Fee: 1}.Sign(m.market.ChainID, ledger.DevKey(2))
	m.Require(m.answer(0, cent).Code == api.CodeMalformed, "a gateway took a payment to a pocket")
	m.requireHeldUp(ledger.NewReturn(pesos.Address(), pesos.Payee, ledger.Account{Balance: held, Nonce: 9}), api.CodeNotDue)
}

// quicken halves the interval, which would halve what is left of a deadline that only counted blocks.
func (m *remitter) quicken() {
	pocket, interval := m.purses[0].Address(), m.settings().BlockInterval(m.Net.Genesis)
	heldAt, lasts := m.fill(24)
	m.change(succession.Edits{Settings: succession.SettingsEdits{Pace: succession.PaceEdits{Interval: new(interval / 2)}}})()
	deadline := m.account(pocket).Proof.Account.Claim().Deadline
	switches, err := m.client.NewestSwitches(m.ctx)
	m.Must(err)
	switchedAt := min(switches[len(switches)-1].Height, deadline)
	open := time.Duration(switchedAt-heldAt)*interval + time.Duration(deadline-switchedAt)*interval/2
	given := time.Duration(ledger.HoldDeadline(0, lasts, interval)) * interval
	m.Require(open >= lasts+ledger.MaxHeadStart && open == given, "a hold of %v was given blocks for %v", lasts, open)
	m.awaitRefunds()
	m.requireBooks()
}

func (m *remitter) refundAfterAWipe() {
	gateways := m.named("gateway")
	m.fill(40)
	m.Heal(m.Inject("wipe nodes=%s", gateways[0]))
	m.Await("the wiped gateway", func() bool { return m.page(gateways[0], "/readyz") != "" })
	others := m.Inject("stop nodes=%s", strings.Join(gateways[1:], ","))
	pocket, height := m.market.Read(m.purses[0].Address())
	m.Figure("blocks_left_to_the_wiped_gateway", float64(pocket.Deadline)-float64(height), "", 0)
	m.awaitRefunds()
	m.Heal(others)
	m.requireBooks()
}
