package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// winner returns the receipt of the transfer that has used a ref. It is nil if no gateway gives one, which proves nothing.
func (c *Client) winner(ctx context.Context, sender ledger.Key, ref ledger.Ref, goal decision.Goal) (*Receipt, error) {
	return c.winnerBy(ctx, sender, ref, refRequest(sender, ref, goal))
}

func refRequest(sender ledger.Key, ref ledger.Ref, goal decision.Goal) request {
	return request{path: "/v1/accounts/" + sender.String() + "/refs/" + ref.String(), tokenless: true, goal: goal}
}

func (c *Client) winnerBy(ctx context.Context, sender ledger.Key, ref ledger.Ref, r request) (receipt *Receipt, err error) {
	_, err = call(ctx, c, c.proving(r), func(reply *api.Receipt) (err error) {
		receipt, err = c.checkReceipt(reply.Receipt)
		if err == nil && (receipt.Transfer.From() != sender || receipt.Transfer.Ref() != ref) {
			return errors.New("its receipt is for another ref")
		}
		return err
	})
	if isRefusal(err) || isUnavailable(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	c.prove(receipt.Height)
	return receipt, nil
}

// PaidEarlier returns the id in one of Publish's closes, which says that a transfer from before rule version 4 has paid its ref.
func PaidEarlier(t ledger.Transfer) (id ledger.Hash, says bool) {
	rest, says := strings.CutPrefix(string(t.Memo()), once.PaidEarlier)
	if !says || !t.IsClose() || len(rest) != len(id) {
		return id, false
	}
	return ledger.Hash([]byte(rest)), true
}

// behindClose returns the payment that a use stands for, if it is a close that names one. If no gateway has that payment,
// the use has its id and no Transfer.
func (c *Client) behindClose(ctx context.Context, u use) use {
	id, says := PaidEarlier(u.Transfer)
	if !says {
		return u
	}
	if u.Height > 0 {
		if receipt, err := c.receipt(ctx, id, "", c.about(u.Transfer, request{tokenless: true, goal: decision.Search})); err == nil {
			return useOf(receipt)
		}
	}
	return use{Entry: Entry{Ref: u.Ref, ID: id, Height: u.Height, BlockHash: u.BlockHash, Time: u.Time}}
}

// takeRefUser settles an inquiry by the transfer that has used its ref.
func (c *Client) takeRefUser(ctx context.Context, q *inquiry, u use) {
	if !q.subject.IsClose {
		u = c.behindClose(ctx, u)
	}
	q.refUser = &u
	q.settle()
}

// askForRefUsers settles each inquiry by the sender's proof, and by the user of its ref if a gateway gives one.
func (c *Client) askForRefUsers(ctx context.Context, sender ledger.Key, account Account, all []*inquiry) error {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(maxProofsAtOnce)
	for _, q := range all {
		if t := q.Transfer; !t.HasRef() || t.SignedNonce() >= account.Nonce && !t.Ref().IsNamed() {
			q.settle()
			continue
		}
		asking.Go(func() error {
			receipt, err := c.winner(ctx, sender, q.Transfer.Ref(), decision.Search)
			if receipt != nil {
				c.takeRefUser(ctx, q, useOf(receipt))
			} else if err == nil {
				q.settle()
			}
			return err
		})
	}
	return asking.Wait()
}

// readSinceClaims reads all that the sender has sent since the claims of unnamed transfers that no later block can have.
func (c *Client) readSinceClaims(ctx context.Context, sender ledger.Key, account Account, all []*inquiry) error {
	ended := undecided(all, func(q *inquiry) bool {
		return q.subject.Naming == once.Unnamed && q.Transfer.Since() > 0 && q.evidence.Ends != ""
	})
	if len(ended) == 0 {
		return nil
	}
	oldest := slices.MinFunc(ended, func(a, b *inquiry) int { return cmp.Compare(a.Transfer.Since(), b.Transfer.Since()) })
	s := c.newSpan(sender, claimOf(oldest.Transfer), account)
	if _, err := s.complete(ctx); err != nil {
		return unlessUnreadable(err)
	}
	isWhole := map[once.Checkpoint]bool{} // a false claim must vouch for no other transfer
	byRef := s.byRef()
	for _, q := range ended {
		claim := claimOf(q.Transfer)
		if _, isKnown := isWhole[claim]; !isKnown {
			isWhole[claim] = s.isWholeFrom(claim)
		}
		if e, isUsed := byRef[q.Transfer.Ref()]; isUsed {
			c.takeRefUser(ctx, q, use{Entry: e})
		} else {
			q.evidence.IsWhole = isWhole[claim]
			q.settle()
		}
	}
	return nil
}

// unlessUnreadable drops the failure of a span that no waiting would mend. What it would have decided stays pending.
func unlessUnreadable(err error) error {
	if errors.As(err, new(*HoleError)) || errors.Is(err, ErrOmission) || errors.Is(err, errFalseCheckpoint) {
		return nil
	}
	return err
}

// readSinceNonces is for transfers with exact nonces that an account with refs has used. A ref transfer does not say which nonce
// it used, so that takes a whole span. The nonces below that span stay undecided.
func (c *Client) readSinceNonces(ctx context.Context, sender ledger.Key, account Account, all []*inquiry) error {
	lost := undecided(all, (*inquiry).lacksNonceUser)
	if !account.Fenced || len(lost) == 0 {
		return nil
	}
	lowest := slices.MinFunc(lost, func(a, b *inquiry) int { return cmp.Compare(a.Transfer.SignedNonce(), b.Transfer.SignedNonce()) })
	from, err := c.claimBelow(ctx, sender, lowest.Transfer.SignedNonce())
	if from == nil || from.Height > account.Height {
		return unlessUnreadable(err)
	}
	s := c.newSpan(sender, *from, account)
	if _, err := s.complete(ctx); err != nil {
		return unlessUnreadable(err)
	}
	byNonce, byRef := map[uint64]*use{}, s.byRef()
	for _, e := range s.entries {
		if isExact(e.Transfer) {
			byNonce[e.Transfer.SignedNonce()] = &use{Entry: e}
		}
	}
	for _, q := range lost {
		if e, isUsed := byRef[q.Transfer.Ref()]; isUsed {
			c.takeRefUser(ctx, q, use{Entry: e})
		} else if nonce := q.Transfer.SignedNonce(); nonce >= from.Nonce {
			q.nonceUser, q.evidence.IsWhole = byNonce[nonce], true
			q.settle()
		}
	}
	return nil
}

func (e Entry) outcome() Outcome {
	return Outcome{Transfer: e.Transfer, ID: e.ID, Status: Confirmed, Height: e.Height, BlockHash: e.BlockHash, Time: e.Time}
}
