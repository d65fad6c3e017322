package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tallyport/quillway/client/api"
)

const (
	askTimeout    = 10 * time.Second
	maxReplyBytes = 16 << 20
)

// call makes one request: a POST of body, or a GET if that is nil.
func call(ctx context.Context, url string, body, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	method, content := http.MethodGet, new(bytes.Buffer)
	if body != nil {
		method = http.MethodPost
		if err := json.NewEncoder(content).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, content)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s: %.200s", method, url, response.Status, data)
	}
	return json.Unmarshal(data, reply)
}

// Get decodes the answer of the first gateway that gives one.
func (r *Run) Get(path string, reply any) {
	r.Await("a gateway to serve "+path, func() bool {
		for _, gateway := range r.Net.Manifest().Gateways {
			if call(r.ctx, gateway+path, nil, reply) == nil {
				return true
			}
		}
		return false
	})
}

// Block returns a block, without its transfers.
func (r *Run) Block(height uint64) (block api.Block) {
	r.Get(fmt.Sprintf("/v1/blocks/%d", height), &block)
	return block
}

// Tenures returns the latest turns that made blocks, newest first.
func (r *Run) Tenures() []api.Tenure {
	var page api.Tenures
	r.Get("/v1/tenures", &page)
	return page.Tenures
}

// baseBlocks returns the recent base blocks of every fork.
func (r *Run) baseBlocks() []api.BaseBlock {
	var base api.Base
	r.Get("/v1/base", &base)
	return base.Blocks
}
