package gateway

import (
	"cmp"
	"fmt"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// maxOrphanRun bounds the search for the newest tenure that is on the heaviest fork.
const maxOrphanRun = 1000

func (req *request) listTenures(in *PageParams) (reply api.Tenures, err error) {
	s, err := req.anchors()
	if err != nil {
		return reply, err
	}
	starts, err := req.tenureStarts(in.top(s), in.Limit+1)
	switch {
	case len(starts) > in.Limit:
		starts, reply.Next = starts[:in.Limit], starts[in.Limit-1]
	case err != nil && len(starts) == 0:
		return reply, err
	case err != nil: // the page ends early, and the next one says why
		reply.Next = starts[len(starts)-1]
	}
	adopter, err := req.newestOnFork(s)
	if err != nil {
		return reply, err
	}
	next, err := req.nextTenure(in.top(s), s.shownHeight())
	if err != nil {
		return reply, err
	}
	last := next - 1
	reply.Tenures = make([]api.Tenure, len(starts))
	for i, first := range starts {
		mandate, err := req.mandateIn(first)
		if err != nil {
			return reply, err
		}
		tenure := req.describeTenure(s, mandate, first, last)
		tenure.Adopted = tenure.Orphaned && first < adopter
		reply.Tenures[i], last = tenure, first-1
	}
	return reply, nil
}

// tenureStarts returns the last heights up to one that begin a tenure, newest first. With an error it
// returns those that it got before that.
func (req *request) tenureStarts(through uint64, limit int) (heights []uint64, err error) {
	floor := req.floor()
	err = req.consult(func() (err error) {
		heights, err = req.index.Tenures(floor, through, limit)
		return err
	})
	if err != nil {
		return heights, err
	}
	older, err := req.archivedTenures(chain.Span{First: 1, Last: min(floor, through)}, true, limit-len(heights))
	return append(heights, older...), err
}

// nextTenure returns the first height above one, and up to another, that begins a tenure. If there is none it
// returns through+1.
func (req *request) nextTenure(above, through uint64) (height uint64, err error) {
	floor := req.floor()
	older, err := req.archivedTenures(chain.Span{First: above + 1, Last: min(floor, through)}, false, 1)
	if err != nil || len(older) > 0 {
		return cmp.Or(older...), err
	}
	err = req.consult(func() (err error) {
		height, err = req.index.NextTenure(max(above, floor), through)
		return err
	})
	return height, err
}

// newestOnFork returns the first height of the last tenure that the heaviest fork elected. It has
// adopted every orphaned block below it.
func (req *request) newestOnFork(s *state) (uint64, error) {
	through := s.shownHeight()
	for range maxOrphanRun {
		starts, err := req.tenureStarts(through, 1)
		if len(starts) == 0 {
			return 0, err
		}
		mandate, err := req.mandateIn(starts[0])
		if err != nil || s.view.Fork.Contains(mandate.Turn.Base) {
			return starts[0], err
		}
		through = starts[0] - 1
	}
	return 0, nil
}

func (req *request) mandateIn(height uint64) (*ledger.Mandate, error) {
	signed, err := req.signed(height)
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
