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

// A person of the cast owns a devnet account, and pays once.
type person struct {
	name    string
	account uint64
}

var alice, bob, carol = person{"Alice", 0}, person{"Bob", 1}, person{"Carol", 2}

// A wallet talks to one gateway.
type wallet struct {
	gateway string
	chainID ledger.Hash
}

// pay returns once the payment is confirmed.
func (w *wallet) pay(ctx context.Context, from, to person, amount uint64) (api.Result, error) {
	transfer := ledger.Payment{To: ledger.KeyOf(ledger.DevKey(to.account)), Amount: amount}.Sign(w.chainID, ledger.DevKey(from.account))
	for {
		var result api.Result
		err := web.Call(ctx, w.gateway+"/v1/transfers?wait=confirmed&timeout=2m", api.SubmitRequest{Transfer: hex.EncodeToString(transfer)}, &result)
		if err != nil || result.Height > 0 {
			return result, err
		}
		// A gateway that is cut off for a moment ends the wait early. Sending the same bytes again is safe.
		if result.Status != api.Pending || !wait.For(ctx, pollInterval) {
			return result, fmt.Errorf("%s's payment is %s", from.name, result.Status)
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
