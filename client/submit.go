package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// Submit sends signed transfers, and sends the same bytes again as often as it takes, until each has
// the status waited for or is rejected, or the context ends. Calling it again is always safe.
//
// An error means that this call sent nothing. A timeout is not an error: it leaves outcomes Pending.
func (c *Client) Submit(ctx context.Context, transfers []ledger.Transfer, options Options) ([]Outcome, error) {
	if err := c.checkGoal(options.Wait); err != nil {
		return nil, err
	}
	for i, t := range transfers {
		if err := c.checkSigned(t); err != nil {
			return nil, fmt.Errorf("transfer %d: %w", i, err)
		}
	}
	return c.pursue(ctx, transfers, options, func(context.Context, []*Outcome) {}), nil
}

// Check says what has become of a transfer, without sending it or waiting for it.
func (c *Client) Check(ctx context.Context, t ledger.Transfer) (Outcome, error) {
	if err := c.checkSigned(t); err != nil {
		return Outcome{}, err
	}
	outcome := c.newOutcome(t)
	err := c.proveConfirmed(ctx, []*Outcome{&outcome})
	if isRefusal(err) {
		err = c.proveRejected(ctx, t.From(), []*Outcome{&outcome})
	}
	return outcome, err
}

// Lookup is Check for one who has only the id. If no gateway has the transfer's bytes either, the
// outcome is Pending, with no Transfer: nothing can be proven about an id alone.
func (c *Client) Lookup(ctx context.Context, id ledger.Hash) (Outcome, error) {
	var t ledger.Transfer
	reply, err := call(ctx, c, request{path: "/v1/transfers/" + id.String()}, func(reply *api.Transfer) (err error) {
		t, err = fromHex(reply.Raw, ledger.ParseTransfer)
		if err == nil && t.ID(c.config.Genesis.ChainID()) != id {
			return errors.New("it gave another transfer")
		}
		return cmp.Or(err, c.checkSigned(t))
	})
	if IsNotFound(err) {
		return Outcome{ID: id, Status: Pending, Reason: "no gateway that answered knows it"}, nil
	} else if err != nil {
		return Outcome{}, err
	}
	outcome, err := c.Check(ctx, t)
	if outcome.Status == Pending && reply.WaitingFor != "" {
		outcome.Reason = fmt.Sprintf("waiting for %.80s", reply.WaitingFor)
	}
	return outcome, err
}

func (c *Client) checkSigned(t ledger.Transfer) error {
	if _, err := ledger.ParseTransfer(t); err != nil {
		return err
	}
	if !t.Verify(c.config.Genesis.ChainID()) {
		return errors.New("its sender did not sign it for this chain")
	}
	return nil
}

func (c *Client) newOutcome(t ledger.Transfer) Outcome {
	return Outcome{Transfer: t, ID: t.ID(c.config.Genesis.ChainID()), Status: Pending}
}

// pursue sends the transfers until each is proven confirmed or rejected, and then waits for the confirmed
// to reach options.Wait. After a pass that decided nothing it calls stuck, which may point outcomes at
// replacements.
func (c *Client) pursue(ctx context.Context, transfers []ledger.Transfer, options Options, stuck func(context.Context, []*Outcome)) []Outcome {
	outcomes, all := make([]Outcome, len(transfers)), make([]*Outcome, len(transfers))
	for i, t := range transfers {
		outcomes[i], all[i] = c.newOutcome(t), &outcomes[i]
	}
	// Send in nonce order, so that no batch waits for a later one.
	slices.SortStableFunc(all, func(a, b *Outcome) int { return cmp.Compare(a.Transfer.Nonce(), b.Transfer.Nonce()) })
	for pending, misses := pendingOf(all), 0; len(pending) > 0 && ctx.Err() == nil; pending = pendingOf(pending) {
		began, left := time.Now(), len(pending)
		for batch := range slices.Chunk(pending, api.MaxBatch) {
			c.decide(ctx, batch, misses)
			left -= len(batch) - len(pendingOf(batch))
			if options.Progress != nil {
				options.Progress(len(all)-left, len(all))
			}
		}
		if left < len(pending) {
			misses = 0
			continue
		}
		c.moveOn(ctx, began, misses)
		misses++
		stuck(ctx, pending)
	}
	c.settle(ctx, all, options.Wait)
	return outcomes
}

// decide sends a batch once. The gateway's results decide nothing: they only say which proofs to ask for.
func (c *Client) decide(ctx context.Context, batch []*Outcome, misses int) {
	transfers := make([]ledger.Transfer, len(batch))
	for i, o := range batch {
		transfers[i] = o.Transfer
	}
	results, err := c.post(ctx, transfers, Confirmed, misses)
	if err != nil {
		explain(batch, err)
		return
	}
	blocks, senders := map[uint64][]*Outcome{}, map[ledger.Key][]*Outcome{}
	for i, result := range results {
		o := batch[i]
		switch status := Status(result.Status); {
		case status.Reached(Confirmed):
			o.Reason, blocks[result.Height] = "", append(blocks[result.Height], o)
		case status == Rejected || result.Code == api.CodeExpired || result.Code == api.CodeNonceUsed:
			o.Reason = fmt.Sprintf("a gateway says %.40s, which is not proven", cmp.Or(result.Reason, result.Code))
			senders[o.Transfer.From()] = append(senders[o.Transfer.From()], o)
		case status == Pending:
			o.Reason = fmt.Sprintf("waiting for %.80s", result.WaitingFor)
		default:
			o.Reason = fmt.Sprintf("refused for now: %.300s", cmp.Or(result.Detail, result.Code))
		}
	}
	for _, claimed := range blocks {
		if err := c.proveConfirmed(ctx, claimed); err != nil {
			explain(claimed, err)
			break // a liar could name a block for each transfer
		}
	}
	for sender, claimed := range senders {
		explain(claimed, c.proveRejected(ctx, sender, claimed))
	}
}

// explain gives an error as the reason for those still pending, unless they have a better one.
func explain(outcomes []*Outcome, err error) {
	for _, o := range pendingOf(outcomes) {
		if err != nil && o.Reason == "" {
			o.Reason = err.Error()
		}
	}
}

var errCutOff = errors.New("it holds the transfer, but is cut off from the chain")

// post sends a batch as a long poll. Misses counts the polls in a row that brought nothing, and every
// second one doubles the wait, up to four times. A gateway answers as soon as there is news, so in an
// outage this costs no time and spares the gateways most of the retries.
func (c *Client) post(ctx context.Context, transfers []ledger.Transfer, wait Status, misses int) ([]api.Result, error) {
	var batch api.BatchRequest
	for _, t := range transfers {
		batch.Transfers = append(batch.Transfers, hex.EncodeToString(t))
	}
	body, err := json.Marshal(batch)
	if err != nil {
		return nil, err
	}
	r := request{path: "/v1/transfers/batch", body: body, extra: time.Duration(len(transfers)) * timePerTransfer, paying: true}
	reply, err := call(ctx, c, r.waiting(wait, c.config.Patience<<min(misses/2, 2)), func(reply *api.BatchReply) error {
		if len(reply.Results) != len(transfers) {
			return fmt.Errorf("it gave %d results for %d transfers", len(reply.Results), len(transfers))
		}
		if wait != "" && !slices.ContainsFunc(reply.Results, func(r api.Result) bool { return r.Reason != api.ReasonCutOff }) {
			return errCutOff // so the same bytes go to the next gateway at once, and after the last there is a pause
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return reply.Results, nil
}

// settle waits for the confirmed transfers to reach a status. It fetches one receipt for each block, since
// all of a block's transfers have the same status.
func (c *Client) settle(ctx context.Context, outcomes []*Outcome, goal Status) {
	blocks := map[uint64][]*Outcome{}
	for _, o := range outcomes {
		if o.Paid() && !o.Status.Reached(goal) {
			blocks[o.Height] = append(blocks[o.Height], o)
		}
	}
	for _, block := range blocks {
		for misses := 0; ctx.Err() == nil && !block[0].Status.Reached(goal); misses++ {
			began := time.Now()
			if receipt, err := c.receipt(ctx, block[0].ID, goal, true); err == nil {
				for _, o := range block {
					o.confirm(receipt)
				}
			}
			if !block[0].Status.Reached(goal) {
				c.moveOn(ctx, began, misses)
			}
		}
	}
}
