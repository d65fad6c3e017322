package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/web"
)

const askTimeout = 10 * time.Second

// call makes one request: a POST of body, or a GET if that is nil.
func call(ctx context.Context, url string, body, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return web.Call(ctx, url, body, reply)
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

// named returns the nodes of a role.
func (r *Run) named(role string) (names []string) {
	for _, node := range r.Net.Manifest().Nodes {
		if node.Role == role {
			names = append(names, node.Name)
		}
	}
	return names
}

func (r *Run) node(name string) devnet.Node {
	nodes := r.Net.Manifest().Nodes
	return nodes[slices.IndexFunc(nodes, func(node devnet.Node) bool { return node.Name == name })]
}

func (r *Run) key(name string) string { return r.node(name).Key }
