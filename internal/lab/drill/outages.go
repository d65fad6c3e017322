package drill

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

func init() {
	register(
		&Drill{
			Name: "cut-off", About: "A gateway loses the chain: first altogether, and then all but through another gateway",
			Script: cutOff, Tune: realWallets,
		},
		&Drill{
			Name: "long-outage", About: "No side of a partition has a quorum for 30 intervals, while every wallet waits and tries again",
			Script: longOutage, Tune: realWallets, Weights: quarters, MinSigners: 4,
		},
	)
}

// realWallets is a Tune for peak load from people alone, of whom many are nervous.
func realWallets(config *Config) {
	atPeak(config)
	config.Load.Traffic.SingleShare, config.Load.Traffic.NervousShare = 1, 0.2
}

func cutOff(r *Run) {
	r.Prove(r.Network.Gateways > 1, "wallets need another gateway to turn to; give --gateways 2")
	targets, gateway := Targets{Gap: Unnoticed.Gap, P99: 4500 * time.Millisecond}, r.Net.Manifest().Gateways[0]
	r.Scene("cut off from everyone", targets, func() {
		partition, began := r.Inject("partition nodes=gateway-0"), time.Now()
		answer := r.pay(gateway, 0)
		r.Time("wait_ended", time.Since(began), 1500*time.Millisecond)
		r.Require(answer.Status == api.Pending && answer.Reason == api.ReasonCutOff, "a wait at the cut-off gateway ended with %+v", answer)
		r.Require(!r.ready(gateway), "the cut-off gateway passes /readyz")
		r.AwaitBlocks(5)
		r.requireOnlyThePast(gateway)

		began = time.Now()
		r.SleepUntil(began.Add(4 * time.Second))
		r.pay(gateway, 0)
		r.Require(time.Since(began) > 4500*time.Millisecond, "a wallet that keeps coming back is still answered at once")
		r.Heal(partition)
		r.Await("the gateway to be ready", func() bool { return r.ready(gateway) })
		r.Await("the transfer that it kept to be confirmed", func() bool {
			var kept api.Transfer
			return call(r.ctx, gateway+"/v1/transfers/"+answer.ID, nil, &kept) == nil && kept.Height > 0
		})
	})
	r.Scene("cut off from all but another gateway", targets, func() {
		partition := r.Inject("partition nodes=gateway-0 bridge=gateway-1")
		r.AwaitBlocks(3)
		r.Await("a transfer to be confirmed by way of the other", func() bool { return r.pay(gateway, 1).Height > 0 })
		r.AwaitBlocks(3)
		r.Heal(partition)
	})
}

// pay sends an account's first transfer to one gateway, and waits there for longer than any test would.
func (r *Run) pay(gateway string, account uint64) (answer api.Result) {
	key := ledger.DevKey(account)
	transfer := ledger.Payment{To: ledger.KeyOf(key), Amount: 1, Fee: r.Net.Genesis.Settings.MinFee}.Sign(r.Net.Genesis.ChainID(), key)
	ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
	defer cancel()
	r.Must(web.Call(ctx, gateway+"/v1/transfers?wait=confirmed&timeout=10m", api.SubmitRequest{Transfer: hex.EncodeToString(transfer)}, &answer))
	return answer
}

func (r *Run) ready(gateway string) bool {
	ctx, cancel := context.WithTimeout(r.ctx, askTimeout)
	defer cancel()
	_, err := web.Fetch(ctx, gateway+"/readyz", nil)
	return err == nil
}

func longOutage(r *Run) {
	const intervals, allowance = 30, 6 * time.Second
	r.Scene("no quorum on either side", Outage, func() {
		partition, began := r.Inject("partition split=0.5,0.5"), time.Now()
		r.Sleep(intervals)
		r.Stopped(partition)
		for _, gateway := range r.Net.Manifest().Gateways {
			r.Require(r.ready(gateway), "%s sends wallets elsewhere, although the whole chain is stalled", gateway)
			r.requireOnlyThePast(gateway)
		}
		healed := time.Now()
		r.Resume(partition, afterPartition)

		longest, refused := r.Time("longest_wait", 0, healed.Sub(began)+allowance), r.Figure("overloaded", 0, "", 0.5)
		r.later = append(r.later, func(result *load.Result) {
			longest.Value, refused.Value = result.MaxMs, float64(result.Refusals[api.CodeOverloaded])
		})
	})
}
