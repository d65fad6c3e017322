package gateway

import (
	"fmt"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// maxOrphanRun bounds the search for the newest tenure that is on the heaviest fork.
const maxOrphanRun = 1000

func (c *call) listTenures(in *PageParams) (reply api.Tenures, err error) {
	s, err := c.anchors()
	if err != nil {
		return reply, err
	}
	starts, err := c.tenureStarts(in.top(s), in.Limit+1)
	if err != nil {
		return reply, err
	}
	if len(starts) > in.Limit {
		starts, reply.Next = starts[:in.Limit], starts[in.Limit-1]
	}
	adopter, err := c.newestOnFork(s)
	if err != nil {
		return reply, err
	}
	var last uint64
	err = c.consult(func() error {
		next, err := c.index.NextTenure(in.top(s), s.shownHeight())
		last = next - 1
		return err
	})
	if err != nil {
		return reply, err
	}
	reply.Tenures = make([]api.Tenure, len(starts))
	for i, first := range starts {
		mandate, err := c.mandateIn(first)
		if err != nil {
			return reply, err
		}
		tenure := c.describeTenure(s, mandate, first, last)
		tenure.Adopted = tenure.Orphaned && first < adopter
		reply.Tenures[i], last = tenure, first-1
	}
	return reply, nil
}

func (c *call) tenureStarts(through uint64, limit int) (heights []uint64, err error) {
	err = c.consult(func() (err error) {
		heights, err = c.index.Tenures(max(c.index.Floor(), c.gapTop()), through, limit)
		return err
	})
	return heights, err
}

// newestOnFork returns the first height of the last tenure that the heaviest fork elected. It has
// adopted every orphaned block below it.
func (c *call) newestOnFork(s *state) (uint64, error) {
	starts, err := c.tenureStarts(s.shownHeight(), maxOrphanRun)
	for _, first := range starts {
		mandate, err := c.mandateIn(first)
		if err != nil || s.view.Fork.Contains(mandate.Turn.Base) {
			return first, err
		}
	}
	return 0, err
}

func (g *Gateway) mandateIn(height uint64) (*ledger.Mandate, error) {
	signed, err := g.chain.Signed(height)
	if err != nil {
		return nil, err
	}
	if signed.Mandate == nil {
		return nil, fmt.Errorf("block %d starts no tenure, though the index says so; stop this gateway and delete its index", height)
	}
	return signed.Mandate, nil
}

func (g *Gateway) describeTenure(s *state, mandate *ledger.Mandate, first, last uint64) api.Tenure {
	tenure := api.Tenure{
		Turn: describeTurn(mandate.Turn), Producer: mandate.Producer().Key.String(), Cause: mandate.Cause.String(),
		Ranking: describeRanking(mandate.Ranking), FirstHeight: first, LastHeight: last, Blocks: last - first + 1,
		Orphaned: s.view.Orphaned(mandate.Turn),
	}
	if block := g.node.Base().Lookup(mandate.Turn.Base); block != nil {
		tenure.BaseHeight = &block.Height
	}
	return tenure
}
