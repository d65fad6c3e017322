package gateway

import (
	"fmt"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/history"
	"github.com/tallyport/quillway/ledger"
)

// maxOrphanRun bounds the search for the newest tenure that is on the heaviest fork.
const maxOrphanRun = 1000

type tenuresInput struct {
	PageParams
	FromHeight uint64 `query:"from_height" doc:"Only those with a block at or above this height."`
	Producer   string `query:"producer" doc:"Only this producer's. A page may then be empty, and still have a next one."`
}

func (req *request) listTenures(in *tenuresInput) (reply api.Tenures, err error) {
	s, err := req.page(&in.PageParams)
	if err != nil {
		return reply, err
	}
	var producer *ledger.Key
	if in.Producer != "" {
		key, err := ledger.ParseAddress(in.Producer)
		if err != nil {
			return reply, malformed("%v", err)
		}
		producer = &key
	}
	starts, err := req.history.TenureStarts(in.FromHeight, in.top(s), in.Limit+1)
	if err != nil && req.history.IsAnothersBeyond(err, min(in.FromHeight, in.top(s)), producer) {
		err = nil
	}
	switch {
	case len(starts) > in.Limit:
		starts, reply.Next = starts[:in.Limit], starts[in.Limit-1]
	case err != nil && len(starts) == 0:
		return reply, err
	case err != nil: // the page ends early, and the next one says why
		reply.Next = starts[len(starts)-1]
	}
	wanted, err := req.history.MayBeOf(producer, starts)
	if err != nil {
		return reply, err
	}
	if len(wanted) == 0 { // what follows may need blocks that have been dropped
		reply.Tenures = []api.Tenure{}
		return reply, nil
	}
	covered, err := req.history.PrefetchHeads(wanted)
	if err != nil {
		return reply, err
	}
	if covered < len(wanted) {
		wanted, reply.Next = wanted[:covered], wanted[covered-1]
	}
	adopter, err := req.newestOnFork(s)
	if err != nil {
		return reply, err
	}
	end, err := req.history.NextTenure(in.top(s), s.shownHeight())
	if err != nil {
		return reply, err
	}
	reply.Tenures = make([]api.Tenure, 0, len(wanted))
	for _, first := range starts {
		last := end - 1
		if end = first; len(wanted) == 0 || wanted[0] != first || last < in.FromHeight {
			continue
		}
		wanted = wanted[1:]
		mandate, err := req.mandateIn(first)
		if err != nil {
			return reply, err
		}
		if producer == nil || mandate.Producer().Key == *producer {
			tenure, err := req.describeTenure(s, mandate, first, last)
			if err != nil {
				return reply, err
			}
			tenure.Adopted = tenure.Orphaned && first < adopter
			reply.Tenures = append(reply.Tenures, tenure)
		}
		req.yieldIfDue()
	}
	return reply, nil
}

// newestOnFork returns the first height of the last tenure that the heaviest fork elected, or that no fork did. It has
// adopted every orphaned block below it.
func (req *request) newestOnFork(s *state) (uint64, error) {
	through := s.shownHeight()
	for range maxOrphanRun {
		starts, err := req.history.TenureStarts(0, through, 1)
		if len(starts) == 0 {
			return 0, err
		}
		mandate, err := req.mandateIn(starts[0])
		if err != nil || !mandate.Turn.NamesBase() || s.view.Fork.Contains(mandate.Turn.Base) {
			return starts[0], err
		}
		through = starts[0] - 1
	}
	return 0, nil
}

func (req *request) mandateIn(height uint64) (*ledger.Mandate, error) {
	signed, err := req.history.Signed(height)
	if err != nil {
		return nil, err
	}
	if signed.Mandate == nil {
		return nil, fmt.Errorf("block %d starts no tenure, though the index says so; stop this gateway and delete its index", height)
	}
	return signed.Mandate, nil
}

func (g *Gateway) describeTenure(s *state, mandate *ledger.Mandate, first, last uint64) (api.Tenure, error) {
	tenure := api.Tenure{
		Turn: describeTurn(mandate.Turn), Producer: mandate.Producer().Key.String(), Cause: mandate.Cause.String(),
		Ranking: describeRanking(mandate.Ranking), FirstHeight: first, LastHeight: last, Blocks: last - first + 1,
		Orphaned: s.view.Orphaned(mandate.Turn),
	}
	if tenure.Orphaned && s.view.Fork.MayHide(mandate.Turn.Work) {
		return api.Tenure{}, history.ErrBaseUnread
	}
	if block := g.node.Base().Lookup(mandate.Turn.Base); block != nil {
		tenure.BaseHeight = &block.Height
	}
	return tenure, nil
}
