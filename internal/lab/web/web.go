// Package web makes the lab's plain requests to gateways, with no token or proof. Only Read asks more than once.
package web

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/sys/wait"
)

const maxReplyBytes = 16 << 20

// ErrOverloaded is in the error for a request that was turned away whole, to be sent again later.
var ErrOverloaded = errors.New(http.StatusText(http.StatusTooManyRequests))

// IsBehind reports whether a gateway refused a request because it could not be sure, for now, that it is current.
func IsBehind(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Code == api.CodeBehind
}

// Call is Fetch for a reply in JSON.
func Call(ctx context.Context, url string, body, reply any) error {
	data, err := Fetch(ctx, url, body)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, reply)
}

// Read makes a GET, and again for as long as the gateway is overloaded or behind, as it may rightly be on a busy machine.
func Read(ctx context.Context, url string, reply any) error {
	for {
		err := Call(ctx, url, nil, reply)
		if !errors.Is(err, ErrOverloaded) && !IsBehind(err) || !wait.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// Fetch makes a POST of body in JSON, or a GET if that is nil, with a read token if one is given. A refusal is an error.
func Fetch(ctx context.Context, url string, body any, token ...string) ([]byte, error) {
	method, content := http.MethodGet, new(bytes.Buffer)
	if body != nil {
		method = http.MethodPost
		if err := json.NewEncoder(content).Encode(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, content)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header[api.SeenHeader] = token
	ShowPass(request)
	response, err := Client().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusTooManyRequests {
		return nil, fmt.Errorf("%s %s: %w: %.200s", method, url, ErrOverloaded, data)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		problem := new(api.Problem)
		if json.Unmarshal(data, problem) == nil && problem.Code != "" {
			return nil, fmt.Errorf("%s %s: %s: %w", method, url, response.Status, problem)
		}
		return nil, fmt.Errorf("%s %s: %s: %.200s", method, url, response.Status, data)
	}
	return data, nil
}
