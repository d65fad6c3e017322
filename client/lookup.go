package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tallyport/quillway/client/internal/decision"
)

const (
	// maxCheckedByReceipt is the most transfers that are looked up one by one. For more, the account's history is quicker.
	maxCheckedByReceipt = 8
	// maxProofsAtOnce is how many of its past transfers a wallet proves side by side.
	maxProofsAtOnce = 16
)

// confirmByReceipts proves transfers that are likely to be confirmed, oldest first, so that its time does not depend on what
// else the account's history holds. It leaves those that have no receipt pending, and stops where many in a row have none.
func (c *Client) confirmByReceipts(ctx context.Context, byNonce []*Outcome) error {
	found := map[uint64]int{} // by height
	for rest := byNonce; len(rest) > 0; {
		wave := rest[:min(len(rest), maxProofsAtOnce)]
		rest = rest[len(wave):]
		if wave = pendingOf(wave); len(wave) == 0 {
			continue
		}
		errs := make([]error, len(wave))
		var asking sync.WaitGroup
		for i, o := range wave {
			asking.Go(func() {
				if receipt, err := c.receipt(ctx, o.ID, "", c.about(o.Transfer, request{tokenless: true, goal: decision.Search})); err == nil {
					o.confirm(receipt)
				} else if !isRefusal(err) && !isUnavailable(err) {
					errs[i] = err
				}
			})
		}
		asking.Wait()
		paid := slices.DeleteFunc(wave, func(o *Outcome) bool { return !o.Paid() })
		if err := cmp.Or(errs...); err != nil || len(paid) == 0 {
			return err
		}
		last := paid[len(paid)-1]
		receipt := last.Receipt
		for _, o := range paid {
			found[o.Height]++
			o.Receipt = nil // each takes a kilobyte
		}
		// Once a block's receipts have cost as much as its transfers would, those prove the rest.
		count := int(receipt.Proof.Header.Count)
		if n := found[last.Height]; len(rest) > 0 && n >= maxProofsAtOnce && n*transfersPerReceipt >= count {
			if err := c.confirmByBlock(ctx, receipt, rest[:min(len(rest), count)]); err != nil && !isUnavailable(err) {
				return err
			}
		}
	}
	return nil
}

// lookUp decides what it can of transfers whose nonces are used. It waits for gateways that are unavailable, but not at a hole.
func (w *Wallet) lookUp(ctx context.Context, outcomes []*Outcome) (err error) {
	for misses := 0; ctx.Err() == nil; misses++ {
		err = nil
		if outcomes = pendingOf(outcomes); len(outcomes) > maxCheckedByReceipt {
			err = w.client.proveRejected(ctx, w.Key(), outcomes)
		} else {
			for _, o := range outcomes {
				var failure error
				if *o, failure = w.client.checkOnce(ctx, o.Transfer, o.mayHideRef, true); failure != nil && (err == nil || holeAt(err, Cursor{}) != nil) {
					err = failure
				}
			}
		}
		if !isUnavailable(err) || holeAt(err, Cursor{}) != nil {
			return err
		}
		w.client.pause(ctx, misses)
	}
	return unanswered(ctx, err)
}
