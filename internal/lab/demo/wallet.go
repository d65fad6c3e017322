package demo

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const pollInterval = 50 * time.Millisecond

// A person of the cast owns a devnet key, and so an account in each currency. Nobody pays twice.
type person struct {
	name string
	key  uint64
}

var alice, bob, carol, desk = person{"Alice", 0}, person{"Bob", 1}, person{"Carol", 2}, person{"the exchange desk", 3}

// A payment is in dollars or in pesos, and its amount is in hundredths.
type payment struct {
	from, to person
	currency uint8
	amount   uint64
	memo     string
}

// A wallet talks to one gateway.
type wallet struct {
	gateway string
	genesis *ledger.Genesis
}

func (w *wallet) currency(p payment) *ledger.Currency {
	return w.genesis.Settings.Currencies().Of(p.currency)
}

func (w *wallet) sign(p payment) (ledger.Transfer, error) {
	order := ledger.Payment{Amount: p.amount, Fee: w.currency(p).MinFee, Memo: []byte(p.memo)}
	if p.currency == ledger.DevMXN {
		order.To = ledger.DevPesos(p.to.key).Address()
		return ledger.DevPesos(p.from.key).Sign(w.genesis.ChainID(), order)
	}
	order.To = ledger.KeyOf(ledger.DevKey(p.to.key))
	return order.Sign(w.genesis.ChainID(), ledger.DevKey(p.from.key)), nil
}

// pay returns once the payment is confirmed.
func (w *wallet) pay(ctx context.Context, p payment) (api.Result, error) {
	transfer, err := w.sign(p)
	if err != nil {
		return api.Result{}, err
	}
	for {
		var result api.Result
		err := web.Call(ctx, w.gateway+"/v1/transfers?wait=confirmed&timeout=2m", api.SubmitRequest{Transfer: hex.EncodeToString(transfer)}, &result)
		if err != nil || result.Height > 0 {
			return result, err
		}
		// A gateway that is cut off for a moment ends the wait early. Sending the same bytes again is safe.
		if result.Status != api.Pending || !wait.For(ctx, pollInterval) {
			return result, fmt.Errorf("%s's payment is %s", p.from.name, result.Status)
		}
	}
}

func (w *wallet) block(ctx context.Context, height uint64) (api.Block, error) {
	return w.awaitBlock(ctx, height, func(api.Block) bool { return true })
}

func (w *wallet) awaitBlock(ctx context.Context, height uint64, done func(api.Block) bool) (api.Block, error) {
	return await(ctx, w, fmt.Sprintf("/v1/blocks/%d", height), done)
}

// await polls until the reply meets a condition.
func await[Reply any](ctx context.Context, w *wallet, path string, done func(Reply) bool) (Reply, error) {
	for {
		reply, err := get[Reply](ctx, w, path)
		if !web.IsBehind(err) && (err != nil || done(reply)) {
			return reply, err
		}
		if !wait.For(ctx, pollInterval) {
			return reply, ctx.Err()
		}
	}
}

func get[Reply any](ctx context.Context, w *wallet, path string) (reply Reply, err error) {
	err = web.Call(ctx, w.gateway+path, nil, &reply)
	return reply, err
}
