package load

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
)

const (
	// answerTimeout is how long a wallet waits before it tries the next gateway.
	answerTimeout = 5 * time.Second
	// retryGapUs is the least time between two tries of one request.
	retryGapUs = secondUs
	// maxTries bounds the tries that one record keeps. Past it, each replaces the last.
	maxTries      = 32
	maxReplyBytes = 16 << 20
)

// A caller is a named client, which keeps the newest token it was given. The nil caller keeps none.
type caller struct {
	region string

	mu    sync.Mutex
	token string
}

func (r *run) caller(name string) *caller {
	if name == "" {
		return nil
	}
	c, ok := r.clients.Load(name)
	if !ok {
		c, _ = r.clients.LoadOrStore(name, &caller{region: regionOf(name)})
	}
	return c.(*caller)
}

// see keeps the newer of token and its own, and returns it.
func (c *caller) see(token string) string {
	if c == nil {
		return ""
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.token = api.Newer(c.token, token)
	return c.token
}

// A request is a POST if it has a body.
type request struct {
	lane   lane
	client *caller
	path   string
	body   []byte
	extra  time.Duration // that the answer may take, beyond answerTimeout
}

// try makes one request. If the try has no Code, reply has been filled in.
func (r *run) try(ctx context.Context, g *gateway, q request, reply any) history.Try {
	try := history.Try{Via: g.index, SentUs: r.nowUs()}
	r.travel(q.client, g)
	try.Answer = g.call(ctx, q, reply)
	r.travel(q.client, g)
	try.AtUs = r.nowUs()
	if q.lane != laneJunk && ctx.Err() == nil && isDown(try.Code) {
		g.failed.Store(true) // until its watcher gets an answer
	}
	return try
}

func isDown(code string) bool {
	return code == history.CodeBroken || code == history.CodeTimeout || code == api.CodeCatchingUp
}

func (g *gateway) call(ctx context.Context, q request, reply any) history.Answer {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout+q.extra)
	defer cancel()
	status, body, err := g.exchange(ctx, q)
	var problem api.Problem
	switch {
	case err != nil && ctx.Err() != nil:
		return history.Answer{Code: history.CodeTimeout, Retry: true}
	case err == nil && status/100 == 2 && json.Unmarshal(body, reply) == nil:
		return history.Answer{}
	case err == nil && json.Unmarshal(body, &problem) == nil && problem.Code != "":
		return history.Answer{Code: problem.Code, Retry: problem.Retry}
	}
	return history.Answer{Code: history.CodeBroken, Retry: true}
}

func (g *gateway) exchange(ctx context.Context, q request) (status int, body []byte, err error) {
	method, content := http.MethodGet, io.Reader(nil)
	if q.body != nil {
		method, content = http.MethodPost, bytes.NewReader(q.body)
	}
	request, err := http.NewRequestWithContext(ctx, method, g.url+q.path, content)
	if err != nil {
		return 0, nil, err
	}
	if q.body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if token := q.client.see(""); token != "" {
		request.Header.Set(api.SeenHeader, token)
	}
	response, err := g.roundTrip(q.lane, request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	q.client.see(response.Header.Get(api.SeenHeader))
	body, err = io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	return response.StatusCode, body, err
}

func addTry(record *history.Record, try history.Try) {
	record.Tries = append(record.Tries[:min(len(record.Tries), maxTries-1)], try)
}

// finish records a request whose client has stopped waiting.
func (r *run) finish(record *history.Record, doneUs int64) {
	record.DoneUs = doneUs
	r.record(record)
}
