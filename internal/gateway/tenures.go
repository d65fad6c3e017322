package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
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
	starts, err := req.tenureStarts(in.FromHeight, in.top(s), in.Limit+1)
	if err != nil && req.isAnothersBeyond(err, min(in.FromHeight, in.top(s)), producer) {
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
	wanted, err := req.mayBeOf(producer, starts)
	if err != nil {
		return reply, err
	}
	if len(wanted) == 0 { // what follows may need blocks that have been dropped
		reply.Tenures = []api.Tenure{}
		return reply, nil
	}
	covered, err := req.prefetchHeads(wanted)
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
	end, err := req.nextTenure(in.top(s), s.shownHeight())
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

// isAnothersBeyond reports whether the search for tenures has failed only for the start of one that is not wanted. On a
// gateway with no archive, the oldest blocks are of a tenure whose start it has dropped.
func (req *request) isAnothersBeyond(failure error, from uint64, producer *ledger.Key) bool {
	if _, isHole := errors.AsType[*archive.Hole](failure); !isHole || producer == nil || from <= req.floor() {
		return false
	}
	signed, err := req.signed(from)
	return err == nil && signed.Producer != *producer
}

// mayBeOf leaves out the starts of tenures that the archive's index shows not to be a producer's, so that their
// heads need not be read from the bucket.
func (req *request) mayBeOf(producer *ledger.Key, starts []uint64) ([]uint64, error) {
	if producer == nil || len(starts) == 0 {
		return starts, nil
	}
	archived := chain.Span{First: starts[len(starts)-1], Last: min(starts[0], req.floor())}
	own, err := req.archivedTenures(archived, producer, true, len(starts))
	return slices.DeleteFunc(slices.Clone(starts), func(height uint64) bool { return height <= archived.Last && !slices.Contains(own, height) }), err
}

// tenureStarts returns the last heights up to one that begin a tenure, newest first, as far back as the tenure
// that holds the block at from. With an error it returns those that it got before that.
func (req *request) tenureStarts(from, through uint64, limit int) (heights []uint64, err error) {
	floor := req.floor()
	reaches := func(height uint64) bool { return height <= from }
	err = req.consult(func() (err error) {
		heights, err = req.index.Tenures(floor, through, limit)
		return err
	})
	if err == nil && !slices.ContainsFunc(heights, reaches) {
		var older []uint64
		older, err = req.archivedTenures(chain.Span{First: 1, Last: min(floor, through)}, nil, true, limit-len(heights))
		heights = append(heights, older...)
	}
	if oldest := slices.IndexFunc(heights, reaches); oldest >= 0 {
		heights = heights[:oldest+1]
	}
	return heights, err
}

// nextTenure returns the first height above one, and up to another, that begins a tenure. If there is none it
// returns through+1.
func (req *request) nextTenure(above, through uint64) (height uint64, err error) {
	floor := req.floor()
	older, err := req.archivedTenures(chain.Span{First: above + 1, Last: min(floor, through)}, nil, false, 1)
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
		starts, err := req.tenureStarts(0, through, 1)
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

func (g *Gateway) describeTenure(s *state, mandate *ledger.Mandate, first, last uint64) (api.Tenure, error) {
	tenure := api.Tenure{
		Turn: describeTurn(mandate.Turn), Producer: mandate.Producer().Key.String(), Cause: mandate.Cause.String(),
		Ranking: describeRanking(mandate.Ranking), FirstHeight: first, LastHeight: last, Blocks: last - first + 1,
		Orphaned: s.view.Orphaned(mandate.Turn),
	}
	if tenure.Orphaned && s.view.Fork.MayHide(mandate.Turn.Work) {
		return api.Tenure{}, errBaseUnread
	}
	if block := g.node.Base().Lookup(mandate.Turn.Base); block != nil {
		tenure.BaseHeight = &block.Height
	}
	return tenure, nil
}
