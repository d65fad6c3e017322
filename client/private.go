package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// On a private network a payer may read neither whole blocks nor other accounts. This file has what she does instead.

// Payable says whether an account is open, and whether it is frozen. It is one gateway's word, since a proof would show the
// balance. On a private network it needs a pass or key of any account that has been paid: the payer's, unless that is zero.
// For a pocket it needs that of a party, an opener or the freezer.
func (c *Client) Payable(ctx context.Context, payer, account ledger.Key) (api.Payable, error) {
	return c.payable(ctx, payer, account, request{})
}

func payableRequest(payer, account ledger.Key, r request) request {
	r.path, r.reads, r.goal, r.tokenless, r.skipsSilent = "/v1/accounts/"+account.String()+"/payable", []ledger.Key{payer}, decision.ProveAbsent, true, true
	return r
}

// payable takes "not open" only as the word of every gateway that can answer, as Account does.
func (c *Client) payable(ctx context.Context, payer, account ledger.Key, r request) (answer api.Payable, _ error) {
	if r = payableRequest(payer, account, r); r.oldProofWillDo {
		r = r.allowingStale()
	}
	floor := c.prove(0)
	_, err := callChecking(ctx, c, r, func(reply *api.Payable, s stamp) error {
		switch answer = *reply; {
		case reply.Open && r.oldProofWillDo: // no account is ever closed
			return nil
		case reply.Height < floor || s.stale != nil:
			return errLagging(floor)
		case !reply.Open && !reply.Frozen:
			return errNoAccount
		}
		return nil
	})
	if errors.Is(err, ErrUnknownAccount) {
		return api.Payable{Height: floor}, nil
	}
	return answer, err
}

// Header returns the proven header of a block. Anyone may read those, on a private network too.
func (c *Client) Header(ctx context.Context, height uint64) (*ledger.Header, error) {
	if height == 0 {
		return &c.Genesis().Tip().Header, nil
	}
	return c.header(ctx, height)
}

// askAfterReceiver is readReceiver on a private network.
func (w *Wallet) askAfterReceiver(ctx context.Context, to ledger.Key, question receiverQuestion, currency ledger.Currency) (receiverState, error) {
	r, err := w.client.payable(ctx, w.key, to, request{oldProofWillDo: question == isOpen})
	if err == nil && r.Frozen && question == isFrozen {
		err = w.client.checkAllSayFrozen(ctx, w.key, to, currency)
	}
	return receiverState{open: r.Open, frozen: r.Frozen || !r.Open && currency.BornFrozen(to)}, err
}

// checkAllSayFrozen fails if any gateway that answers says that an account is free. No proof shows who is right, and a refusal may be for
// good, so the error is none.
func (c *Client) checkAllSayFrozen(ctx context.Context, payer, account ledger.Key, currency ledger.Currency) error {
	if len(c.config.Gateways) == 1 {
		return nil
	}
	asking, brief := errgroup.WithContext(ctx)
	for _, gateway := range c.config.Gateways {
		asking.Go(func() error {
			var reply api.Payable
			r, began := payableRequest(payer, account, request{}), time.Now()
			if c.silent.has(gateway) { // it may be back, but must not cost every refusal a whole wait
				r.extra = c.config.Patience/32 - c.config.Patience
			}
			s, err := c.exchange(brief, gateway, r, &reply)
			c.silent.note(gateway, err, time.Since(began) >= c.config.Patience/4)
			if err == nil && s.stale == nil && !reply.Frozen && (reply.Open || !currency.BornFrozen(account)) {
				return fmt.Errorf("cannot tell whether %s is frozen, since %s denies what another gateway says; try again, and if that lasts, take the wrong one off your list", account.Address(), gateway)
			}
			return nil
		})
	}
	return cmp.Or(asking.Wait(), ctx.Err())
}

// sentInBlock takes the place of blockTransfers. It returns what the senders of some outcomes sent in a receipt's block.
func (c *Client) sentInBlock(ctx context.Context, in *Receipt, outcomes []*Outcome) (sent []ledger.Transfer, _ error) {
	read := map[ledger.Key]bool{}
	for _, o := range outcomes {
		sender := o.Transfer.From()
		if read[sender] || o.Status != Pending {
			continue
		}
		read[sender] = true
		c.meet(o.Transfer)
		f := c.newFeed(sender, Cursor{}, Confirmed, false)
		f.sent = true
		f.rewind(Cursor{Height: in.Height})
		for reached := in.Height; reached <= in.Height; {
			receipts, next, err := f.read(ctx)
			if hole, ok := errors.AsType[*HoleError](err); ok {
				return nil, &api.Problem{Code: api.CodeUnavailable, Detail: hole.Error(), Retry: true, Hole: &hole.Hole}
			} else if err != nil {
				return nil, err
			}
			for _, r := range receipts {
				if r.BlockHash == in.BlockHash {
					sent = append(sent, r.Transfer)
				}
			}
			reached = next.Height
		}
	}
	return sent, nil
}

// awaitReturn takes the place of Submit. Nobody signs a return, so a stranger could learn a pocket's balance by submitting
// guesses. The gateways of a private network take none, and send it themselves.
func (c *Client) awaitReturn(ctx context.Context, t ledger.Transfer, options Options) ([]Outcome, error) {
	for misses := 0; ; misses++ {
		began := time.Now()
		_, _ = c.receipt(ctx, c.newOutcome(t).ID, Confirmed, c.about(t, request{tokenless: true, goal: decision.Try})) // only for its wait
		outcome, err := c.check(ctx, t, true)
		if isDenied(err) {
			return nil, err
		} else if outcome.Status != Pending || ctx.Err() != nil {
			c.settle(ctx, []*Outcome{&outcome}, options.Wait)
			return []Outcome{outcome}, nil
		}
		c.pauseIfQuick(ctx, began, misses)
	}
}
