package gateway

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/gateway/index"
	"github.com/tallyport/quillway/ledger"
)

// An entry is a transfer in its block.
type entry struct {
	transfer  ledger.Transfer
	place     index.Place
	blockHash ledger.Hash
}

// find looks for a transfer in the blocks above a height. It returns nil only if it is in none.
func (c *call) find(s *state, id ledger.Hash, above uint64) (*entry, error) {
	for height := s.tip.Height; height > max(above, s.beforeRecent()); height-- {
		b := s.block(height)
		if position, ok := b.positions[id]; ok {
			return &entry{b.Transfers[position], index.At(height, int(position)), b.hash}, nil
		}
	}
	if above >= s.beforeRecent() {
		return nil, nil
	}
	var places []index.Place
	err := c.consult(func() (err error) {
		places, err = c.index.Candidates(id, s.beforeRecent())
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, place := range places {
		if e, err := c.entryAt(s, place); err != nil || e.transfer.ID(c.chainID) == id {
			return e, err
		}
	}
	if floor := c.index.Reach().Floor; above < floor {
		return nil, prunedThrough(floor)
	}
	return nil, nil
}

func prunedThrough(height uint64) error {
	return fmt.Errorf("blocks up to %d: %w", height, chain.ErrPruned)
}

// history returns a page of an account's transfers and, unless it was the last, the query for the rest.
func (c *call) history(s *state, q index.Query) (entries []*entry, rest *index.Query, err error) {
	var places []index.Place
	err = c.consult(func() (err error) {
		places, rest, err = c.index.History(q)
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
	if floor := c.index.Reach().Floor; floor > 0 && q.Low < q.High && q.Low.Height() <= floor {
		return nil, nil, prunedThrough(floor)
	}
	return entries, rest, nil
}

func (c *call) entryAt(s *state, place index.Place) (*entry, error) {
	page, err := c.pageAt(s, place)
	if err != nil {
		return nil, err
	}
	hash, err := c.chain.HashAt(place.Height())
	return &entry{bytes.Clone(page[place.Position()%index.PageTransfers]), place, hash}, err // a copy, so as not to keep the page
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
