package drill

import (
	"context"
	"encoding/hex"
	"regexp"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/budget"
	"github.com/tallyport/quillway/internal/lab/load"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/ledger"
)

// junkPerTransfer is the junk rate that a negative one stands for.
const junkPerTransfer = 2

func init() {
	register(&Drill{
		Name: "junk-flood", About: "Junk at twice the honest rate, and then more future nonces than a gateway has room for",
		Script: junkFlood, Tune: func(config *Config) { config.Load.Traffic.JunkRate = -1 },
		RealTime: true, // nothing but a processor paces its flood, which would just fill a simulated link
	})
}

func junkFlood(r *Run) {
	honest := Targets{Gap: HandOff.Gap, P99: 4 * time.Second}
	r.Prove(r.Load.Traffic.JunkRate > 0, "--junk is 0")
	r.Scene("junk of every kind", honest, func() { r.AwaitBlocks(10) })
	r.later = append(r.later, func(result *load.Result) {
		for _, code := range []string{api.CodeBadSignature, api.CodeMalformed, api.CodeInsufficientFunds} {
			r.Require(result.Junk[code] > 0, "no junk was refused as %s; it got %v", code, result.Junk)
		}
	})
	r.Scene("a gateway is filled with future nonces", honest, func() {
		gateway := r.Net.Manifest().Gateways[0]
		answers, err := r.flood(gateway)
		r.Must(err)
		r.Figure("held", float64(answers[api.Pending]), "", 0)
		r.Figure("overloaded", float64(answers[api.CodeOverloaded]), "", 0)
		r.Require(answers[api.Pending]+answers[api.CodeOverloaded] == floodSenders*floodNonces, "the flood was answered with %v", answers)
		r.Require(answers[api.CodeOverloaded] > 0 || r.counter(gateway, `quillway_outbox_left_total{fate="evicted"}`) > 0,
			"the gateway kept more than it has room for")
		r.AwaitBlocks(3)
	})
}

// counter reads one series of a gateway's metrics. One that is not there yet is 0.
func (r *Run) counter(gateway, series string) float64 {
	ctx, cancel := context.WithTimeout(r.ctx, askTimeout)
	defer cancel()
	metrics, err := web.Fetch(ctx, gateway+"/metrics", nil)
	r.Must(err)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (\S+)$`).FindSubmatch(metrics)
	if match == nil {
		return 0
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	r.Must(err)
	return value
}

// The flood is over twice what a gateway keeps of transfers that wait for a
// nonce. If it takes long, the gateway drops the oldest instead of refusing.
const (
	floodNonces  = pool.MaxNonceAhead - 1
	floodSenders = budget.LeastPool / 2 / pool.MaxNonceAhead * 5 / 4
)

// flood sends every nonce but the first of some funded accounts, as fast as the
// gateway takes them, and counts its answers.
func (r *Run) flood(gateway string) (map[string]int, error) {
	const batchSize = 2048
	var mu sync.Mutex
	answers, genesis := map[string]int{}, r.Net.Genesis
	var senders errgroup.Group
	for sender := range uint64(floodSenders) {
		senders.Go(func() error {
			key, chainID := ledger.DevKey(sender), genesis.ChainID()
			payment := ledger.Payment{To: ledger.KeyOf(key), Amount: 1, Fee: genesis.Settings.MinFee}
			for payment.Nonce < floodNonces {
				var batch api.BatchRequest
				for len(batch.Transfers) < batchSize && payment.Nonce < floodNonces {
					payment.Nonce++
					batch.Transfers = append(batch.Transfers, hex.EncodeToString(payment.Sign(chainID, key)))
				}
				var reply api.BatchReply
				ctx, cancel := context.WithTimeout(r.ctx, waitTimeout)
				err := web.Call(ctx, gateway+"/v1/transfers/batch", batch, &reply) // no batch may be turned away whole
				cancel()
				if err != nil {
					return err
				}
				mu.Lock()
				for _, result := range reply.Results {
					answers[result.Status+result.Code]++
				}
				mu.Unlock()
			}
			return nil
		})
	}
	err := senders.Wait()
	return answers, err
}
