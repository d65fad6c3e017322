package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// If most signers come back with old disks, new blocks may take the place of some that Incoming has read. No balance shows that, if
// the new ones have brought as much as the old.

const ifReplaced = "earlier blocks have been replaced, so payments that you have credited may be gone, and others may have come. " +
	"Compare your credits with a statement, and go on from its Next"

// A replacedError has the height of a cursor's block.
type replacedError uint64

func (e replacedError) Error() string {
	return fmt.Sprintf("block %d is not the one that the cursor followed: %s", uint64(e), ifReplaced)
}

func (replacedError) Unwrap() error { return ErrFalseCursor }

// checkNotReplaced is called whenever the chain has grown. Blocks can be replaced only while it stands still, so it asks nothing
// while they flow.
func (r *receiver) checkNotReplaced(ctx context.Context) error {
	c, at, isFirst := r.feed.client, r.last, r.advancedAt.IsZero()
	hasPaused := time.Since(r.advancedAt) > c.config.Patience
	defer func() { r.advancedAt = time.Now() }()
	if !hasPaused || at.Index == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(2*len(c.config.Gateways)+1)*c.config.Patience)
	defer cancel()
	if at.Block != (ledger.Hash{}) {
		switch header, err := c.header(ctx, at.Height); {
		case err == nil && header.Hash() != at.Block:
			return replacedError(at.Height)
		case mustStop(err):
			return err
		}
	} else if isFirst && at.Known && r.followsNoTransfer(ctx) {
		return fmt.Errorf("the transfer before the cursor, in block %d, is missing: %w. If none has it, %s", at.Height, ErrOmission, ifReplaced)
	}
	return nil
}

// followsNoTransfer is for a cursor that names no block. It reports whether every gateway denies the transfer after which that was
// given. While some are down, the others may all be liars, and must prove it.
func (r *receiver) followsNoTransfer(ctx context.Context) bool {
	c, place := r.feed.client, Cursor{Height: r.from.Height, Index: r.from.Index - 1}
	f := c.newFeed(r.feed.account, place, Confirmed, false)
	denials := 0
	for i := range f.passed {
		brief, cancel := context.WithTimeout(ctx, c.config.Patience)
		receipts, next, _, err := f.fetchFrom(brief, (f.gateway+i)%len(f.passed), place, 1)
		isSlow := brief.Err() != nil
		if cancel(); err != nil && !isSlow && !errors.As(err, new(*api.Problem)) { // one that is down may stay so, and must not turn the check off
			continue
		} else if err != nil || next.compare(r.from) < 0 || len(receipts) > 0 && receipts[0].Next().compare(r.from) == 0 {
			return false
		}
		denials++
	}
	return denials == len(f.passed) || denials > 0 && c.provesNoTransferAt(ctx, r.feed.account, place)
}

func (c *Client) provesNoTransferAt(ctx context.Context, account ledger.Key, place Cursor) bool {
	header, err := c.header(ctx, place.Height)
	if err != nil || header.Count <= place.Index {
		return err == nil
	}
	transfers, err := c.blockTransfers(ctx, header)
	return err == nil && transfers[place.Index].From() != account && transfers[place.Index].To() != account
}
