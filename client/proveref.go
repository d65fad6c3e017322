package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// winner returns the receipt of the transfer that has used a ref. It is nil if no gateway gives one, which proves nothing.
func (c *Client) winner(ctx context.Context, sender ledger.Key, ref ledger.Ref, goal decision.Goal) (receipt *Receipt, err error) {
	r := request{path: "/v1/accounts/" + sender.String() + "/refs/" + ref.String(), tokenless: true, goal: goal}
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

// A use is the confirmed transfer that decides a ref.
type use struct {
	Entry
	receipt *Receipt // nil if it is not at hand
}

func useOf(r *Receipt) use { return use{entryOf(r), r} }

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

// judgedBy gives a use the form that the rules take, given whether a payment has the order's terms.
func (u use) judgedBy(hasTerms func(ledger.Transfer) bool) once.Use {
	if u.Transfer == nil {
		return once.Use{SameTerms: true}
	}
	return once.Use{SameTerms: hasTerms(u.Transfer), IsClose: u.Transfer.IsClose(), Memo: string(u.Transfer.Memo())}
}

// settleBy decides an outcome by the use of its ref.
func (o *Outcome) settleBy(u use, hasTerms func(ledger.Transfer) bool) {
	if verdict := u.judgedBy(hasTerms).Verdict(); verdict.Do == once.Rejected {
		o.Status, o.Reason, o.Rival = Rejected, verdict.Reason, u.ID
		return
	}
	if o.ID = u.ID; u.Transfer != nil {
		o.Transfer = u.Transfer
	}
	if o.Status, o.Reason, o.Height, o.BlockHash, o.Time = Confirmed, "", u.Height, u.BlockHash, u.Time; u.receipt != nil {
		o.confirm(u.receipt)
	}
}

// haveSameTerms compares what a ref stands for. The rest may change each time that its transfer is signed.
func haveSameTerms(a, b ledger.Transfer) bool {
	return a.Kind() == b.Kind() && a.To() == b.To() && a.Amount() == b.Amount() && a.HoldSeconds() == b.HoldSeconds() && bytes.Equal(a.Memo(), b.Memo()) &&
		isSameChange(a.Approval(), b.Approval()) && a.SameRows(b)
}

func (c *Client) yieldToUse(ctx context.Context, o *Outcome, u use) {
	mine := o.Transfer
	if u.ID == o.ID { // even if it is a close
		o.Status, o.Reason, o.Height, o.BlockHash, o.Time, o.Receipt = Confirmed, "", u.Height, u.BlockHash, u.Time, u.receipt
		if mine.IsBulk() {
			o.Transfer = u.Transfer // which says what became of its rows
		}
	} else if mine.IsClose() {
		o.Status, o.Reason, o.Rival = Rejected, api.CodeRefUsed, u.ID
	} else if u = c.behindClose(ctx, u); u.Transfer == nil {
		o.withholdForTerms(u)
	} else {
		o.settleBy(u, func(t ledger.Transfer) bool { return haveSameTerms(t, mine) })
	}
}

// proveRefs decides what it can of a sender's ref transfers that have no receipts of their own. A named ref is decided only by
// the transfer that has used it, since any machine may order it again. An unnamed one is also rejected if it is in no block up
// to its expiry, or to a change of its keys.
func (c *Client) proveRefs(ctx context.Context, account senderProof, sender ledger.Key, claimed []*Outcome) error {
	asking, within := errgroup.WithContext(ctx)
	asking.SetLimit(maxProofsAtOnce)
	for _, o := range claimed {
		if t := o.Transfer; t.SignedNonce() < account.Nonce || t.Ref().IsNamed() {
			asking.Go(func() error {
				receipt, err := c.winner(within, sender, t.Ref(), decision.Search)
				if receipt != nil {
					c.yieldToUse(within, o, useOf(receipt))
				}
				return err
			})
		}
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	expired := slices.DeleteFunc(pendingOf(claimed), func(o *Outcome) bool {
		return o.Transfer.Ref().IsNamed() || isExact(o.Transfer) || account.ends(o.Transfer) == ""
	})
	if len(expired) == 0 {
		return nil
	}
	oldest := slices.MinFunc(expired, func(a, b *Outcome) int { return cmp.Compare(a.Transfer.Since(), b.Transfer.Since()) })
	s := c.newSpan(sender, claimOf(oldest.Transfer), account.Account)
	if _, err := s.complete(ctx); err != nil {
		return unlessUnreadable(err)
	}
	found := s.byRef()
	for _, o := range expired {
		if e, isUsed := found[o.Transfer.Ref()]; isUsed {
			c.yieldToUse(ctx, o, use{Entry: e})
		} else {
			o.reject(account.ends(o.Transfer))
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

// proveByCount decides transfers with exact nonces that an account with refs has used. A ref transfer does not say which nonce
// it used, so that takes a whole span. It leaves in used the nonces below that span.
func (c *Client) proveByCount(ctx context.Context, account Account, sender ledger.Key, used map[uint64][]*Outcome) error {
	from, err := c.claimBelow(ctx, sender, slices.Min(slices.Collect(maps.Keys(used))))
	if from == nil || from.Height > account.Height {
		return unlessUnreadable(err)
	}
	s := c.newSpan(sender, *from, account)
	if _, err := s.complete(ctx); err != nil {
		return unlessUnreadable(err)
	}
	users, byRef := map[uint64]Entry{}, s.byRef()
	for _, e := range s.entries {
		if isExact(e.Transfer) {
			users[e.Transfer.SignedNonce()] = e
		}
	}
	for nonce, outcomes := range used {
		if nonce < from.Nonce {
			continue
		}
		for _, o := range outcomes {
			if e, isUsed := byRef[o.Transfer.Ref()]; isUsed {
				c.yieldToUse(ctx, o, use{Entry: e})
			} else if e, isNamed := users[nonce]; isNamed {
				o.yieldTo(new(e.outcome()))
			} else {
				o.lostToRef()
			}
		}
		delete(used, nonce)
	}
	return nil
}

func (e Entry) outcome() Outcome {
	return Outcome{Transfer: e.Transfer, ID: e.ID, Status: Confirmed, Height: e.Height, BlockHash: e.BlockHash, Time: e.Time}
}

// isFencedOff reports whether a transfer is one that its sender's fence refuses.
func isFencedOff(t ledger.Transfer) bool { return len(t.Tag()) > 0 && t.Kind().MayHaveRef() }

// lostToRef rejects a transfer whose nonce a ref transfer has used.
func (o *Outcome) lostToRef() {
	if o.reject(api.CodeNonceUsed); isFencedOff(o.Transfer) {
		o.Reason = api.CodeFenced
	}
}

// ReasonFenced is the Reason of a pending transfer that was signed below rule version 4, and that its sender's first ref
// transfer has ended. It is not Rejected, since its payment may have been made anew under its ref.
const ReasonFenced = "this transfer can no longer be confirmed, but its ref may be paid by another; order or cancel the ref to find out"

// withholdIfFenced keeps a transfer's end from passing for its payment's.
func (c *Client) withholdIfFenced(o *Outcome) {
	if o.Status == Rejected && o.Reason == api.CodeFenced && c.predatesRefs() {
		o.Status, o.Reason = Pending, ReasonFenced
	}
}
