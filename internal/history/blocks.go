package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/history/index"
	"github.com/tallyport/quillway/ledger"
)

// An Entry is a transfer in its block. It shares no memory with the block.
type Entry struct {
	Transfer   ledger.Transfer
	Place      chain.Place
	BlockHash  ledger.Hash
	TimeMillis uint64
}

const (
	// EntryBytes is about the most that an Entry takes.
	EntryBytes = 384
	// BlockTransferBytes is about what a transfer takes in a block that has been read.
	BlockTransferBytes = 256
)

// Signed returns the head of a committed block.
func (r *Reader) Signed(height uint64) (signed *ledger.Signed, err error) {
	if r.lastHead != nil && r.lastHead.Height == height {
		return r.lastHead, nil
	}
	if b := r.recent(height); b != nil {
		if signed, err := b.signed(); err == nil {
			return signed, nil
		}
	}
	r.lastHead, err = r.chain.Signed(height)
	if r.inArchive(height, err) {
		r.lastHead, err = fromArchive(r, height, func(ctx context.Context) (*ledger.Signed, error) { return r.older.Signed(ctx, height) })
	}
	return r.lastHead, err
}

// inArchive reports whether the archive has a block that a read of the disk failed to give.
func (s *Store) inArchive(height uint64, readErr error) bool {
	return readErr != nil && height > 0 && height <= s.archivedThrough()
}

// Block returns a committed block with all its transfers.
func (r *Reader) Block(height uint64) (*ledger.Block, error) {
	signed, err := r.Signed(height)
	if err != nil {
		return nil, err
	}
	if err := r.caller.Reserve(int(signed.Count) * BlockTransferBytes); err != nil {
		return nil, err
	}
	if b := r.recent(height); b != nil {
		return b.Block, nil
	}
	block, err := r.chain.Block(height)
	if r.inArchive(height, err) {
		return fromArchive(r, height, func(ctx context.Context) (*ledger.Block, error) { return r.older.Block(ctx, height) })
	}
	if r.older == nil && errors.Is(err, chain.ErrPruned) && r.gap().Len() == 0 {
		return nil, dropped(chain.Span{First: 1, Last: max(height, r.chain.FirstBody()-1)})
	}
	return block, err
}

// At returns the transfer at a place.
func (r *Reader) At(place chain.Place) (*Entry, error) { return (&cursor{Reader: r}).at(place) }

// Cursor returns At for places in order, which reads what they share only once.
func (r *Reader) Cursor() func(chain.Place) (*Entry, error) { return (&cursor{Reader: r}).at }

// A cursor reads a page, or a block's head, once for all the places in a row that share it.
type cursor struct {
	*Reader
	page []ledger.Transfer // the page that holds last
	last Entry
}

func (c *cursor) at(place chain.Place) (*Entry, error) {
	if b := c.recent(place.Height()); b != nil && place.Position() < len(b.Transfers) {
		return b.entry(place.Position()), nil
	}
	e, sameBlock := c.last, c.page != nil && place.Height() == c.last.Place.Height()
	if !sameBlock || place.Position()/index.PageTransfers != e.Place.Position()/index.PageTransfers || place.Position()%index.PageTransfers >= len(c.page) {
		page, err := c.pageAt(place)
		if err != nil {
			return nil, err
		}
		c.page = page
	}
	e.Transfer, e.Place = slices.Clone(c.page[place.Position()%index.PageTransfers]), place
	if !sameBlock {
		signed, err := c.Signed(place.Height())
		if err != nil {
			c.page = nil
			return nil, err
		}
		e.BlockHash, e.TimeMillis = signed.Hash(), signed.TimeMillis
	}
	c.last = e
	return &e, nil
}

// pageAt reads the page of transfers that holds a place.
func (r *Reader) pageAt(place chain.Place) ([]ledger.Transfer, error) {
	archived, err := r.archivedPage(place)
	if err != nil {
		return nil, err
	}
	if archived != nil {
		first := place.Position() % archive.PageTransfers / index.PageTransfers * index.PageTransfers
		return archived.Transfers[first:min(first+index.PageTransfers, len(archived.Transfers))], nil
	}
	if place.Height() <= r.index.Floor() {
		if r.older == nil {
			return nil, dropped(chain.Span{First: 1, Last: max(place.Height(), r.index.Floor())})
		}
		return nil, &chain.Missing{Span: chain.Span{First: place.Height(), Last: r.index.Floor()}, Cause: chain.NotRead}
	}
	if transfers, err := r.pageOnDisk(place); err != nil || place.Position()%index.PageTransfers < len(transfers) {
		return transfers, err
	}
	// Reading the whole block finds a good copy, or has the chain fetch one.
	if r.lastBlock == nil || r.lastBlock.Height != place.Height() {
		r.lastBlock, err = r.Block(place.Height())
	}
	if err != nil {
		return nil, err
	}
	return pageOf(r.lastBlock, place)
}

// pageOnDisk returns nothing, and no error, if the block's record does not give the page that the index describes.
func (r *Reader) pageOnDisk(place chain.Place) ([]ledger.Transfer, error) {
	signed, isSound, err := r.signedOnPage(place)
	if !isSound || len(signed) == index.PageTransfers && !signed[len(signed)-1].IsBulk() {
		return signed, err
	}
	var bulk chain.Place
	if err := r.fromIndex(func() (err error) {
		bulk, err = r.index.BulkBefore(place)
		return err
	}); err != nil {
		return nil, err
	}
	if bulk != 0 && bulk != r.lastBulk {
		home, _, err := r.signedOnPage(bulk)
		if len(home) == 0 || !home[len(home)-1].IsBulk() {
			return nil, err
		}
		r.lastBulk, r.lastRows = bulk, home[len(home)-1].AppendRows(nil)
	}
	var transfers []ledger.Transfer
	if bulk != 0 {
		rest := r.lastRows[min(int(place-place%index.PageTransfers-bulk-1), len(r.lastRows)):]
		transfers = slices.Clip(rest[:min(len(rest), index.PageTransfers)])
	}
	transfers = append(transfers, ledger.WithRows(signed)...)
	return transfers[:min(len(transfers), index.PageTransfers)], nil
}

// signedOnPage returns the transfers of a place's page, but for rows.
func (r *Reader) signedOnPage(place chain.Place) (signed []ledger.Transfer, isSound bool, err error) {
	var page index.Page
	if err := r.fromIndex(func() (err error) {
		page, err = r.index.Page(place)
		return err
	}); err != nil || page.Bytes == 0 {
		return nil, err == nil, err
	}
	if data, err := r.chain.TransferBytes(place.Height(), page.FromEnd, page.Bytes); err == nil && page.Matches(data) {
		signed, err = ledger.SplitTransfers(nil, data)
		return signed, err == nil, nil
	}
	return nil, false, nil
}

func pageOf(block *ledger.Block, place chain.Place) ([]ledger.Transfer, error) {
	if place.Position() >= len(block.Transfers) {
		return nil, fmt.Errorf("block %d has no transfer %d", block.Height, place.Position())
	}
	first := place.Position() - place.Position()%index.PageTransfers
	return block.Transfers[first:min(first+index.PageTransfers, len(block.Transfers))], nil
}

// archivedPage returns the archive's page for a place that the disk no longer has, or nil.
func (r *Reader) archivedPage(place chain.Place) (*archive.Page, error) {
	if height := place.Height(); height > r.archivedThrough() || height >= r.chain.FirstBody() && height > r.floor() {
		return nil, nil
	}
	if p := r.lastPage; p != nil && p.Height == place.Height() && p.Holds(place.Position()) {
		return p, nil
	}
	var err error
	r.lastPage, err = fromArchive(r, place.Height(), func(ctx context.Context) (*archive.Page, error) { return r.older.Page(ctx, place) })
	if err == nil {
		r.lastHead = r.lastPage.Signed
	}
	return r.lastPage, err
}
