package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

const (
	// transfersPerReceipt is about how many of a block's transfers cost as much to fetch and check
	// as one receipt does.
	transfersPerReceipt = 100
	maxReceiptsAtOnce   = 4
)

// proveConfirmed confirms transfers that are said to share a block. The first one's receipt proves
// the header; the rest are proven by the block's transfers, or by receipts if that is cheaper. Those transfers also
// confirm any others that they have, so that a payout in many batches fetches each block once.
func (c *Client) proveConfirmed(ctx context.Context, claimed []*Outcome, others ...*Outcome) error {
	receipt, err := c.receipt(ctx, claimed[0].ID, "", c.about(claimed[0].Transfer, request{tokenless: true, goal: decision.Search}))
	if err != nil {
		return err
	}
	claimed[0].confirm(receipt)
	header, rest := &receipt.Proof.Header, claimed[1:]
	if len(rest) == 0 || len(rest)*transfersPerReceipt < int(header.Count) || c.passes != nil && len(rest) <= maxReceiptsAtOnce {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxReceiptsAtOnce)
		for i := range rest {
			group.Go(func() error { return c.proveConfirmed(ctx, rest[i:i+1]) })
		}
		return group.Wait()
	}
	return c.confirmByBlock(ctx, receipt, slices.Concat(rest, others))
}

// confirmByBlock confirms those of some transfers that are in a receipt's block.
func (c *Client) confirmByBlock(ctx context.Context, receipt *Receipt, outcomes []*Outcome) error {
	var transfers []ledger.Transfer
	var err error
	if c.passes == nil {
		transfers, err = c.blockTransfers(ctx, &receipt.Proof.Header)
	} else {
		transfers, err = c.sentInBlock(ctx, receipt, outcomes)
	}
	if err != nil {
		return err
	}
	included := make(map[ledger.Hash]bool, len(transfers))
	for _, t := range transfers {
		included[t.ID(c.config.Genesis.ChainID())] = true
	}
	for _, o := range outcomes {
		if included[o.ID] && !o.Transfer.IsBulk() {
			o.confirm(receipt)
		}
	}
	return nil
}

// proveRejected gathers evidence about a sender's transfers that have no receipts of their own, the cheapest first, until each is
// decided. A used nonce alone proves nothing, since this very transfer may have used it.
func (c *Client) proveRejected(ctx context.Context, sender ledger.Key, claimed []*Outcome) error {
	account, err := c.proveSender(ctx, sender, claimed)
	if errors.Is(err, ErrUnknownAccount) {
		return nil // which decides nothing
	} else if err != nil {
		return err
	}
	all := make([]*inquiry, len(claimed))
	for i, o := range claimed {
		all[i] = inquiryInto(o)
		all[i].takeSender(account)
	}
	if err := c.askForRefUsers(ctx, sender, account.Account, all); err != nil {
		return err
	} else if err := c.readSinceClaims(ctx, sender, account.Account, all); err != nil {
		return err
	} else if err := c.readSinceNonces(ctx, sender, account.Account, all); err != nil {
		return err
	}
	return c.askForNonceUsers(ctx, sender, all)
}

// lacksNonceUser reports whether it would decide the inquiry to know what has used its nonce.
func (q *inquiry) lacksNonceUser() bool {
	return q.evidence.NonceIsUsed && !q.Transfer.Ref().IsNamed()
}

// askForNonceUsers looks in the sender's history for the transfers that name the nonces of some inquiries, and proves those.
func (c *Client) askForNonceUsers(ctx context.Context, sender ledger.Key, all []*inquiry) (err error) {
	waiting, nonces := map[uint64][]*inquiry{}, map[uint64][]*Outcome{}
	for _, q := range undecided(all, (*inquiry).lacksNonceUser) {
		nonce := q.Transfer.SignedNonce()
		waiting[nonce], nonces[nonce] = append(waiting[nonce], q), []*Outcome{}
	}
	blocks, unfinished := c.findUsers(ctx, sender, nonces)
	for _, users := range blocks {
		if err == nil {
			err = c.proveConfirmed(ctx, users)
		}
		for _, user := range users {
			for _, q := range waiting[user.Transfer.SignedNonce()] {
				if first := users[0]; user.Paid() {
					q.nonceUser = &use{user.entry(user.Transfer.Ref()), user.Receipt}
					q.precedesRefs = user.Height == first.Height && !first.Receipt.Proof.Header.Epoch.Has(ledger.RefTransfers)
					q.settle()
				}
			}
		}
	}
	return cmp.Or(err, unfinished)
}

// findUsers returns the transfers that are said to have used some of a sender's nonces, by the
// height of their block. None is proven yet. With an error it returns those that it had found.
func (c *Client) findUsers(ctx context.Context, sender ledger.Key, nonces map[uint64][]*Outcome) (map[uint64][]*Outcome, error) {
	blocks := map[uint64][]*Outcome{}
	lowest, reached := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for nonce := range nonces {
		lowest = min(lowest, nonce)
	}
	missing := len(nonces)
	if missing == 0 {
		return blocks, nil
	}
	skipped, err := c.searchHistory(ctx, sender, true, func(entries []api.Transfer) bool {
		for _, entry := range entries {
			t, err := fromHex(entry.Raw, ledger.ParseTransfer)
			if err != nil || t.From() != sender || !isExact(t) || t.SignedNonce() >= reached {
				continue
			}
			reached = t.SignedNonce()
			if nonces[reached] != nil {
				blocks[entry.Height] = append(blocks[entry.Height], new(c.newOutcome(t)))
				missing--
			}
		}
		return reached <= lowest
	})
	if err != nil && !errors.Is(err, errSearchTooLong) { // after that the outcomes stay pending
		return blocks, err
	}
	if missing == 0 {
		return blocks, nil
	}
	return blocks, skipped
}
