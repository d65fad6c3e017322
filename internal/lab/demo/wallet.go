package demo

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	pollInterval  = 50 * time.Millisecond
	maxReplyBytes = 1 << 20
)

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
	body, err := json.Marshal(api.SubmitRequest{Transfer: hex.EncodeToString(transfer)})
	if err != nil {
		return api.Result{}, err
	}
	result, err := call[api.Result](ctx, http.MethodPost, w.gateway+"/v1/transfers?wait=confirmed&timeout=2m", body)
	if err == nil && result.Height == 0 {
		err = fmt.Errorf("%s's payment is %s", from.name, result.Status)
	}
	return result, err
}

func (w *wallet) block(ctx context.Context, height uint64) (api.Block, error) {
	return w.awaitBlock(ctx, height, func(api.Block) bool { return true })
}

func (w *wallet) awaitBlock(ctx context.Context, height uint64, done func(api.Block) bool) (api.Block, error) {
	return await(ctx, w, fmt.Sprintf("/v1/blocks/%d", height), done)
}

// await asks again and again until it likes the reply.
func await[Reply any](ctx context.Context, w *wallet, path string, done func(Reply) bool) (Reply, error) {
	for {
		reply, err := get[Reply](ctx, w, path)
		if err != nil || done(reply) {
			return reply, err
		}
		if !wait.For(ctx, pollInterval) {
			return reply, ctx.Err()
		}
	}
}

func get[Reply any](ctx context.Context, w *wallet, path string) (Reply, error) {
	return call[Reply](ctx, http.MethodGet, w.gateway+path, nil)
}

func call[Reply any](ctx context.Context, method, url string, body []byte) (reply Reply, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return reply, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxReplyBytes)); err != nil {
		return reply, err
	}
	if response.StatusCode/100 != 2 {
		return reply, fmt.Errorf("%s %s: %s", method, url, body)
	}
	return reply, json.Unmarshal(body, &reply)
}
