package audit

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tallyport/quillway/ledger"
)

// A BaseChain is where the audit reads the base chain. Every block's hash and
// work are checked, so it is trusted only to name the heaviest fork.
type BaseChain interface {
	Tip(ctx context.Context) (ledger.Hash, error)
	// Block returns a block of any fork, serialised as Bitcoin does.
	Block(ctx context.Context, hash ledger.Hash) ([]byte, error)
}

// persistent asks again when a connection fails, since one lost request should not end a long audit.
type persistent struct{ BaseChain }

func (p persistent) Tip(ctx context.Context) (ledger.Hash, error) {
	return persist(ctx, func() (ledger.Hash, error) { return p.BaseChain.Tip(ctx) })
}

func (p persistent) Block(ctx context.Context, hash ledger.Hash) ([]byte, error) {
	return persist(ctx, func() ([]byte, error) { return p.BaseChain.Block(ctx, hash) })
}

func persist[T any](ctx context.Context, ask func() (T, error)) (T, error) {
	const maxTries = 3
	for try := 1; ; try++ {
		reply, err := ask()
		if !errors.As(err, new(*url.Error)) || try == maxTries || !sleep(ctx, pollEvery) {
			return reply, err
		}
	}
}

// Simulator is the URL of a base chain that a devnet serves.
type Simulator string

// Tip implements BaseChain.
func (s Simulator) Tip(ctx context.Context) (ledger.Hash, error) {
	var tip struct{ Hash ledger.Hash }
	err := get(ctx, strings.TrimRight(string(s), "/")+"/v1/tip", &tip)
	return tip.Hash, err
}

// Block implements BaseChain.
func (s Simulator) Block(ctx context.Context, hash ledger.Hash) ([]byte, error) {
	var text string
	if err := get(ctx, strings.TrimRight(string(s), "/")+"/v1/blocks/"+hash.String(), &text); err != nil {
		return nil, err
	}
	return hex.DecodeString(text)
}

// Bitcoin is the JSON-RPC URL of a Bitcoin node, with any user and password in it.
type Bitcoin string

// Tip implements BaseChain.
func (b Bitcoin) Tip(ctx context.Context) (hash ledger.Hash, err error) {
	text, err := b.call(ctx, "getbestblockhash")
	if err == nil {
		err = hash.UnmarshalText([]byte(text))
	}
	slices.Reverse(hash[:])
	return hash, err
}

// Block implements BaseChain.
func (b Bitcoin) Block(ctx context.Context, hash ledger.Hash) ([]byte, error) {
	slices.Reverse(hash[:])
	text, err := b.call(ctx, "getblock", hash.String(), 0)
	if err != nil {
		return nil, err
	}
	return hex.DecodeString(text)
}

// call makes a call whose result is a string.
func (b Bitcoin) call(ctx context.Context, method string, params ...any) (string, error) {
	const codeNoSuchBlock = -5
	body, err := json.Marshal(map[string]any{"jsonrpc": "1.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	if err != nil {
		return "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, string(b), bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var reply struct {
		Result string
		Error  *struct {
			Code    int
			Message string
		}
	}
	switch err := json.NewDecoder(io.LimitReader(response.Body, maxReplyBytes)).Decode(&reply); {
	case err != nil:
		return "", fmt.Errorf("%s: %s: %w", method, response.Status, err)
	case reply.Error == nil:
		return reply.Result, nil
	case reply.Error.Code == codeNoSuchBlock:
		return "", errNotFound
	default:
		return "", fmt.Errorf("%s: %s", method, reply.Error.Message)
	}
}
