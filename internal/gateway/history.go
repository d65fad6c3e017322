package gateway

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/gateway/index"
	"github.com/tallyport/quillway/ledger"
)

// An entry is a transfer in its block.
type entry struct {
	transfer   ledger.Transfer
	place      index.Place
	blockHash  ledger.Hash
	timeMillis uint64
}

// find looks for a transfer in the blocks above a height. It returns nil only if it is in none.
func (c *call) find(s *state, id ledger.Hash, above uint64) (*entry, error) {
	for height := s.tip.Height; height > max(above, s.beforeRecent()); height-- {
		b := s.block(height)
		if position, ok := b.positions[id]; ok {
			return &entry{b.Transfers[position], index.At(height, int(position)), b.hash, b.TimeMillis}, nil
		}
	}
	if above >= s.beforeRecent() {
		return nil, nil
	}
	var found *entry
	var floor uint64
	err := c.consult(func() error {
		floor = c.index.Floor()
		places, partial := c.index.Candidates(id, max(above, floor), s.beforeRecent())
		for _, place := range places {
			e, err := c.entryAt(s, place)
			if err != nil || e.transfer.ID(c.chainID) == id {
				found = e
				return err
			}
		}
		return partial
	})
	if err != nil {
		return nil, err
	}
	if found == nil && above < floor {
		return nil, prunedThrough(floor)
	}
	return found, nil
}

// gapTop is the highest block that the node is still fetching, or 0.
func (g *Gateway) gapTop() uint64 {
	if gap := g.node.Gap(); gap.Len() > 0 {
		return gap.Last
	}
	return 0
}

func (g *Gateway) errGap() *api.Problem {
	gap := g.node.Gap()
	return api.NewProblem(api.CodeUnavailable, fmt.Sprintf("this gateway is still fetching blocks %d to %d; try again, or ask another", gap.First, gap.Last))
}

// signed returns the head of a committed block.
func (c *call) signed(height uint64) (signed *ledger.Signed, err error) {
	if c.lastHead == nil || c.lastHead.Height != height {
		c.lastHead, err = c.chain.Signed(height)
	}
	return c.lastHead, err
}

func prunedThrough(height uint64) error {
	return fmt.Errorf("blocks up to %d: %w", height, chain.ErrPruned)
}

// history returns a page of an account's transfers and, unless it was the last, the query for the rest.
func (c *call) history(s *state, q index.Query) (entries []*entry, rest *index.Query, err error) {
	var places []index.Place
	var floor uint64
	err = c.consult(func() (err error) {
		floor = c.index.Floor()
		local := q
		local.Low = max(q.Low, index.At(floor+1, 0))
		places, rest, err = c.index.History(local)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	for _, place := range places {
		e, err := c.entryAt(s, place)
		if err != nil {
			return nil, nil, err
		}
		if q.Matches(e.transfer) {
			entries = append(entries, e)
		}
	}
	// A page that spans pruned blocks could have a hole in it.
	if q.Backward && rest != nil {
		q.Low = rest.High
	}
	if floor > 0 && q.Low < q.High && q.Low.Height() <= floor {
		return nil, nil, prunedThrough(floor)
	}
	return entries, rest, nil
}

func (c *call) entryAt(s *state, place index.Place) (*entry, error) {
	page, err := c.pageAt(s, place)
	if err != nil {
		return nil, err
	}
	transfer := bytes.Clone(page[place.Position()%index.PageTransfers]) // so as not to keep the page
	if b := s.block(place.Height()); b != nil {
		return &entry{transfer, place, b.hash, b.TimeMillis}, nil
	}
	signed, err := c.signed(place.Height())
	if err != nil {
		return nil, err
	}
	return &entry{transfer, place, signed.Hash(), signed.TimeMillis}, nil
}

// pageAt returns the page of transfers that holds a place.
func (c *call) pageAt(s *state, place index.Place) ([]ledger.Transfer, error) {
	if b := s.block(place.Height()); b != nil {
		return pageOf(b.Block, place)
	}
	var page index.Page
	err := c.consult(func() (err error) {
		page, err = c.index.Page(place)
		return err
	})
	if err != nil {
		return nil, err
	}
	if data, err := c.chain.TransferBytes(place.Height(), page.FromEnd, page.Bytes); err == nil && page.Matches(data) {
		if transfers, err := ledger.SplitTransfers(nil, data); err == nil && place.Position()%index.PageTransfers < len(transfers) {
			return transfers, nil
		}
	}
	// Reading the whole block finds a good copy, or has the chain fetch one.
	block, err := c.wholeBlock(s, place.Height())
	if err != nil {
		return nil, err
	}
	return pageOf(block, place)
}

func pageOf(block *ledger.Block, place index.Place) ([]ledger.Transfer, error) {
	if place.Position() >= len(block.Transfers) {
		return nil, fmt.Errorf("block %d has no transfer %d", block.Height, place.Position())
	}
	first := place.Position() - place.Position()%index.PageTransfers
	return block.Transfers[first:min(first+index.PageTransfers, len(block.Transfers))], nil
}

// blockTransferBytes is about what a transfer takes in a block that has been read.
const blockTransferBytes = 256

// wholeBlock charges a call's client for a block, which can be many megabytes. If the client's other
// requests have taken the room, it waits a while for them.
func (c *call) wholeBlock(s *state, height uint64) (*ledger.Block, error) {
	const retryEvery, tries = 100 * time.Millisecond, 50
	signed, err := c.chain.Signed(height)
	if err != nil {
		return nil, err
	}
	for try := 1; c.hold(int(signed.Count)*blockTransferBytes) != nil; try++ {
		if try == tries || c.ctx.Err() != nil {
			return nil, errOverloaded
		}
		c.sleep(nil, retryEvery)
	}
	if b := s.block(height); b != nil {
		return b.Block, nil
	}
	return c.chain.Block(height)
}
