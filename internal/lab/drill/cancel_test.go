package drill

import (
	"context"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

func TestInSimulatedTimeRefTransfersKeepTheirPromises(t *testing.T) {
	for _, d := range []*Drill{cancelsInOutages(false), cancelsInOutages(true), drainAndRefill()} {
		for seed, last := seeds(t, d); seed <= last; seed++ {
			t.Run(fmt.Sprintf("%s/%d", d.Name, seed), func(t *testing.T) {
				devnettest.Simulate(t, func(t *testing.T) {
					require.Empty(t, keepsThePromises(t, d, simulated(t, d, seed)).Missed)
				})
			})
		}
	}
}

// A refPayer is an account that the load leaves alone.
type refPayer struct {
	*Run
	account      uint64
	since, nonce uint64
}

func withRefPayers(config *Config) {
	config.Network.RuleVersion, config.Load.Traffic.FirstAccount = ledger.NewestRuleVersion, 10
}

// claim reads the account's present state.
func (p *refPayer) claim() api.Account {
	var account api.Account
	p.Get("/v1/accounts/"+p.address().String(), &account)
	p.since, p.nonce = account.Height, account.Nonce
	return account
}

func (p *refPayer) address() ledger.Key { return ledger.KeyOf(ledger.DevKey(p.account)) }

// order signs a close if the amount is 0.
func (p *refPayer) order(name string, to ledger.Key, amount uint64, deadline time.Time) ledger.Transfer {
	payment := ledger.Payment{To: to, Amount: amount, Ref: ledger.NamedRef(p.address(), name), Since: p.since, Nonce: p.nonce}
	if !deadline.IsZero() {
		payment.DeadlineMillis = uint64(deadline.UnixMilli())
	}
	return payment.Sign(p.Net.Genesis.ChainID(), ledger.DevKey(p.account))
}

func (r *Run) submitTo(gateway int, t ledger.Transfer, query string) (result api.Result, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	err = web.Call(ctx, r.Net.Manifest().Gateways[gateway]+"/v1/transfers"+query, api.SubmitRequest{Transfer: hex.EncodeToString(t)}, &result)
	return result, err
}

// hand gives a gateway a transfer, and does not wait for the reply, which an outage may hold up.
func (r *Run) hand(gateway int, t ledger.Transfer) {
	go func() { _, _ = r.submitTo(gateway, t, "") }()
}

func (r *Run) endOf(gateway int, t ledger.Transfer) (result api.Result) {
	r.Await("a transfer's end", func() bool {
		result, _ = r.submitTo(gateway, t, "?wait=confirmed")
		return result.Status != "" && result.Status != api.Pending
	})
	return result
}

// Payments are made throughout the first seconds of each outage. So some are in the block that is proposed, some in the one that is being
// filled, and some in none. Each is cancelled through the other gateway, or has a deadline that passes before the outage ends.
func cancelsInOutages(quick bool) *Drill {
	outages := []string{
		"kill role=signer count=2", "pause role=signer count=2", "pause role=signer count=4", "partition split=0.5,0.5 producer_side=0",
		"kill role=producer count=3", "pause role=producer count=3",
	}
	return &Drill{
		Name: map[bool]string{false: "cancels-in-outages", true: "cancels-in-outages-of-quick-blocks"}[quick], Weights: quarters, MinSigners: 4,
		InSimulation: func(config *Config) {
			withRefPayers(config)
			config.Load.Traffic.Rate, config.Load.Traffic.ReadRate = 5, 1
			if quick {
				config.Network.BlockInterval = 250 * time.Millisecond
			}
		},
		Script: func(r *Run) {
			payer := &refPayer{Run: r, account: 1}
			for _, outage := range outages {
				r.Scene(outage, Targets{}, func() { payer.playOutage(outage, false) })
			}
			for _, outage := range outages[:2] {
				r.Scene(outage+", with deadlines", Targets{}, func() { payer.playOutage(outage, true) })
			}
		},
	}
}

func (p *refPayer) playOutage(outage string, withDeadlines bool) {
	const count, every, lasts = 10, 300 * time.Millisecond, 7 * time.Second
	p.AwaitBlocks(1)
	p.pause(p.upTo(p.Net.Genesis.BlockInterval() / 2))
	p.claim()
	f := p.Inject("%s", outage)
	var payments, closes []ledger.Transfer
	for i := range count {
		p.pause(every)
		name, deadline := fmt.Sprint(p.scene, i), time.Now().Add(lasts)
		if !withDeadlines {
			closes, deadline = append(closes, p.order(name, p.address(), 0, time.Time{})), time.Time{}
		}
		payments = append(payments, p.order(name, ledger.Key{1}, 1, deadline))
		p.hand(0, payments[i])
	}
	p.pause(lasts)
	for _, t := range closes {
		p.hand(1, t)
	}
	p.pause(time.Second + p.upTo(4*time.Second))
	p.endOutage(f)
	for i, t := range payments {
		want := api.Result{ID: t.ID(p.Net.Genesis.ChainID()).String(), Status: api.Rejected, Reason: api.CodeExpired}
		if !withDeadlines {
			want.Reason, want.Winner = api.CodeRefUsed, closes[i].ID(p.Net.Genesis.ChainID()).String()
		}
		end := p.endOf(0, t)
		p.Require(end == want, "payment %d should have ended with %s, and ended with %+v", i, want.Reason, end)
	}
}

func (r *Run) endOutage(f fault.Report) {
	healed := time.Now()
	r.Heal(f)
	r.AwaitBlocks(1)
	r.Time("resumed", r.watch.firstAfter(healed).Sub(healed), 2*time.Second)
}

// A sender keeps a payment of all it has waiting at one gateway. Through two others it moves that money out as each block is begun,
// and back in before it is sealed. So the payment is covered after every block, and never when the producer tries it.
func drainAndRefill() *Drill {
	return &Drill{
		Name: "drain-and-refill",
		InSimulation: func(config *Config) {
			withRefPayers(config)
			config.Network.Gateways = 3
		},
		Script: func(r *Run) {
			halt, slow := r.Steady(), r.Inject("slow role=signer count=4 delay_ms=150") // so a block is begun well before its parent is signed
			sender, helper := &refPayer{Run: r, account: 1}, &refPayer{Run: r, account: 2}
			all, turns := sender.claim().Balance, len(r.Tenures())
			helper.claim()
			bait := sender.order("bait", helper.address(), all, time.Time{})
			r.Scene("drained and refilled in every block", Targets{}, func() {
				for round := range 8 {
					begun := time.UnixMilli(int64(r.Status().TimeMs)).Add(r.Net.Genesis.BlockInterval())
					r.SleepUntil(begun.Add(100 * time.Millisecond))
					r.hand(1+round%2, sender.order(fmt.Sprint("out", round), helper.address(), all, time.Time{}))
					r.pause(100 * time.Millisecond)
					if round == 0 {
						r.hand(0, bait)
					}
					r.SleepUntil(begun.Add(1500 * time.Millisecond))
					r.hand(1, helper.order(fmt.Sprint("in", round), sender.address(), all, time.Time{}))
				}
				result, err := r.submitTo(0, bait, "")
				r.Require(len(r.Tenures()) == turns, "a producer lost its turn")
				r.Prove(err == nil && result.Status == api.Pending && result.WaitingFor == "block", "the waiting payment is %+v: %v", result, err)
			})
			r.Heal(slow)
			r.Heal(halt)
		},
	}
}
