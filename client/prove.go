package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

// proveRejected looks for proof that a sender's transfers can never be confirmed. There are two
// kinds: a balance proof that shows the nonce still unused when the transfer had expired, and proof
// that another transfer with that nonce is confirmed. A used nonce alone proves nothing, since this
// very transfer may have used it. A transfer with a ref may need others: see proveRefs.
func (c *Client) proveRejected(ctx context.Context, sender ledger.Key, claimed []*Outcome) error {
	account, err := c.proveSender(ctx, sender, claimed)
	if errors.Is(err, ErrUnknownAccount) {
		return nil // which decides nothing
	} else if err != nil {
		return err
	}
	withRefs := slices.DeleteFunc(slices.Clone(claimed), func(o *Outcome) bool { return !o.Transfer.HasRef() })
	if err := c.proveRefs(ctx, account, sender, withRefs); err != nil {
		return err
	}
	used := map[uint64][]*Outcome{}
	for _, o := range pendingOf(claimed) {
		switch t, nonce := o.Transfer, o.Transfer.SignedNonce(); {
		case t.Ref().IsNamed() && account.ends(t) == api.CodeKeysChanged:
			o.Reason = ReasonKeysChanged
		case !isExact(t) || t.Ref().IsNamed():
		case nonce < account.Nonce:
			used[nonce] = append(used[nonce], o)
		case (account.Fenced || account.Rekeyed) && isFencedOff(t):
			o.reject(api.CodeFenced)
		case account.ends(t) != "":
			o.reject(account.ends(t))
		}
	}
	if account.Fenced && len(used) > 0 {
		if err := c.proveByCount(ctx, account.Account, sender, used); err != nil {
			return err
		}
	}
	blocks, unfinished := c.findUsers(ctx, sender, used)
	for _, users := range blocks {
		if err == nil {
			err = c.proveConfirmed(ctx, users)
		}
		for _, user := range users {
			for _, o := range used[user.Transfer.SignedNonce()] {
				o.yieldTo(user)
			}
		}
	}
	return cmp.Or(err, unfinished)
}

// yieldTo decides an outcome from another transfer with the same sender and nonce. If that one is
// confirmed, this one is either the same payment at another fee, and so paid, or else rejected.
func (o *Outcome) yieldTo(user *Outcome) {
	switch {
	case !user.Paid():
	case user.ID == o.ID || samePayment(user.Transfer, o.Transfer): // calling it rejected would have it paid again
		*o = *user
	case user.Transfer.HasRef():
		o.lostToRef()
	case equalButForFee(user.Transfer, o.Transfer):
		o.Reason = fmt.Sprintf("its nonce was used by %s, which differs only in its fee; neither has a tag, so only the sender knows whether they are one payment", user.ID)
	default:
		o.reject(api.CodeNonceUsed)
	}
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
