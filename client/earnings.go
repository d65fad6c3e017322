package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// Two things add to a balance with no transfer, both at the end of a block: a producer's share of the fees, and a rise of a
// currency's supply. Only a plain key can earn the first, and only a policy's account can be the issuer that gets the second.

// supplyRises returns what an account got as an issuer, from one height to another, both at or below a checked header. It walks
// back through the changes of settings. No gateway can hide a rise by skipping a change: each step must land on a header
// that brought in the settings which the step set out from, and a supply never falls.
func (c *Client) supplyRises(ctx context.Context, account ledger.Key, first, last uint64, top *ledger.Header) (rises []Movement, _ error) {
	after, err := c.settings(ctx, top)
	if err != nil {
		return nil, err
	}
	founding := currencyOf(&c.Genesis().Settings, account).Supply
	for height := top.Height + 1; height > first && currencyOf(after, account).Supply != founding; {
		change, err := c.lastChange(ctx, height, after.Hash())
		if err != nil || change.Height < first {
			return rises, err
		}
		before, err := c.settingsAt(ctx, change.Height, change.Epoch.Settings)
		if err != nil {
			return nil, err
		}
		for _, rise := range before.Rises(after) {
			if rise.Issuer == account && change.Height <= last {
				rises = append(rises, Movement{Kind: SupplyRise, Time: change.Time(), Height: change.Height, In: rise.Amount, next: Cursor{Height: change.Height + 1}})
			}
		}
		height, after = change.Height, before
	}
	return rises, nil
}

// lastChange returns the checked header of a block below a height that brought in the settings with this hash.
func (c *Client) lastChange(ctx context.Context, height uint64, hash ledger.Hash) (change *ledger.Header, err error) {
	_, err = call(ctx, c, request{path: fmt.Sprintf("/v1/settings?height=%d", height), tokenless: true, goal: decision.Fetch}, func(reply *api.Settings) (err error) {
		if reply.SinceHeight < 2 || reply.SinceHeight > height {
			return fmt.Errorf("the settings of block %d cannot have begun at block %d", height, reply.SinceHeight)
		}
		change, err = c.header(ctx, reply.SinceHeight-1)
		if err == nil && (change.NextSettings != hash || change.Epoch.Settings == hash) {
			return fmt.Errorf("the settings of block %d did not begin at block %d", height, reply.SinceHeight)
		}
		return err
	})
	return change, err
}

// feesEarned returns what an account earned as a producer, from one height to another.
func (c *Client) feesEarned(ctx context.Context, account ledger.Key, first, last uint64) (fees []Movement, err error) {
	settings := map[ledger.Hash]*ledger.Settings{}
	var listing time.Duration // at this gateway
	for before := last + 1; before > first; {
		asked := time.Now()
		page, err := call[api.Tenures](ctx, c, request{path: fmt.Sprintf("/v1/tenures?producer=%s&from_height=%d&before=%d&limit=1000", account, first, before), goal: decision.Fetch},
			func(page *api.Tenures) error {
				if page.Next >= before {
					return errors.New("its pages of tenures do not go back")
				}
				return nil
			})
		if err != nil {
			return nil, err
		}
		if listing += time.Since(asked); listing > turnLength { // a liar's pages could each go back by one block
			listing = 0
			c.preferred.Add(1)
		}
		// Each tenure takes the heights below the last, so no block can be counted twice.
		for _, tenure := range page.Tenures {
			low := max(min(tenure.FirstHeight, before), first)
			for before = min(before-1, tenure.LastHeight) + 1; tenure.Producer == account.String() && before > low; before-- {
				fees, err = c.appendFees(ctx, fees, account, before-1, settings)
				if err != nil {
					return nil, err
				}
			}
			before = min(before, low)
		}
		before = min(before, page.Next)
	}
	return fees, nil
}

// appendFees fetches a whole block, since nothing less proves the sum of its fees. It adds the settings that
// the block was made under to those that are known.
func (c *Client) appendFees(ctx context.Context, fees []Movement, account ledger.Key, height uint64, known map[ledger.Hash]*ledger.Settings) ([]Movement, error) {
	block, err := c.header(ctx, height)
	switch {
	case err != nil:
		return nil, err
	case block.Producer != account: // to go on would let a liar have every header of the chain fetched
		return nil, fmt.Errorf("the list of tenures is false at block %d: %w", height, ErrOmission)
	case block.Count == 0:
		return fees, nil
	}
	settings := known[block.Epoch.Settings]
	if settings == nil {
		if settings, err = c.settingsAt(ctx, height, block.Epoch.Settings); err != nil {
			return nil, err
		}
		known[block.Epoch.Settings] = settings
	}
	transfers, err := c.blockTransfers(ctx, block)
	var share uint64
	for _, t := range transfers {
		if t.Currency() == 0 && !t.IsBulk() && !t.Kind().BurnsFee() {
			share += t.Fee() - settings.MinFee
		}
	}
	if err != nil || share == 0 {
		return fees, err
	}
	cannotOpen := share < settings.Reserve || len(settings.Openers().Of(0)) > 0
	return append(fees, Movement{Kind: FeesEarned, Time: block.Time(), Height: height, In: share, belowReserve: cannotOpen, next: Cursor{Height: height + 1}}), nil
}
