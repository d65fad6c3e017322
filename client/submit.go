package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// Submit sends signed transfers, and sends the same bytes again as often as it takes, until each has
// the status waited for or is rejected, or the context ends. Calling it again is always safe.
// With Config.Base it then reads their status, since an earlier run may have shown a higher one.
// The two legs of an exchange need a call of their own, and both get the same status.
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
		c.meet(t)
	}
	if c.passes != nil && len(transfers) == 1 && transfers[0].Kind() == ledger.Return {
		return c.awaitReturn(ctx, transfers[0], options)
	}
	if err := checkLegs(transfers); err != nil {
		return nil, err
	}
	return c.pursue(ctx, transfers, options.Wait, func(all []*Outcome) {
		ctx, giveUp := context.WithCancel(ctx)
		defer giveUp()
		denials := 0
		c.decideAll(ctx, time.Now(), all, options, watch{stuck: func(_ context.Context, pending []*Outcome) {
			if slices.ContainsFunc(pending, func(o *Outcome) bool { return !o.isUnprovable }) {
				denials = 0
			} else if denials++; denials >= len(c.config.Gateways) { // each has had its chance to take them
				giveUp()
			}
		}})
		for _, o := range all { // unlike a wallet, it cannot know that a transfer is new
			o.mayBeAnchored = true
		}
	}), nil
}

// Check says what has become of a transfer, without sending it or waiting for it.
func (c *Client) Check(ctx context.Context, t ledger.Transfer) (Outcome, error) {
	return c.check(ctx, t, false)
}

// check goes without the read token if a payment depends on it. It may then say confirmed of what was shown as anchored.
func (c *Client) check(ctx context.Context, t ledger.Transfer, paying bool) (Outcome, error) {
	if err := c.checkSigned(t); err != nil {
		return Outcome{}, err
	}
	for misses := 0; ; misses++ {
		outcome, err := c.checkOnce(ctx, t, c.predatesRefs(), paying)
		if outcome.mayHideRef = false; !isUnavailable(err) {
			c.keepFinal(ctx, &outcome)
			return outcome, err
		}
		// Its nonce was used in blocks that cannot be read now.
		if c.pause(ctx, misses); ctx.Err() != nil {
			return outcome, unanswered(ctx, err)
		}
	}
}

func (c *Client) checkOnce(ctx context.Context, t ledger.Transfer, mayHideRef, paying bool) (Outcome, error) {
	outcome := c.newOutcome(t)
	outcome.mayHideRef = mayHideRef
	receipt, err := c.receipt(ctx, outcome.ID, "", c.about(t, request{tokenless: paying, goal: decision.Search}))
	if err == nil {
		outcome.confirm(receipt)
	} else if isRefusal(err) || isUnavailable(err) {
		err = c.proveRejected(ctx, t.From(), []*Outcome{&outcome})
		if err == nil && outcome.Paid() && !paying { // at another fee, and that one's receipt was fetched with no token
			if receipt, err = c.receipt(ctx, outcome.ID, "", c.about(t, request{})); err != nil {
				return c.newOutcome(t), err
			}
			outcome.confirm(receipt)
		}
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
	if !t.IsSignedFor(c.config.Genesis.ChainID()) {
		return errors.New("its sender did not sign it for this chain")
	}
	return nil
}

func (c *Client) newOutcome(t ledger.Transfer) Outcome {
	return Outcome{Transfer: t, ID: t.ID(c.config.Genesis.ChainID()), Status: Pending}
}

// newOutcomes returns a pending outcome for each transfer, and pointers to them.
func (c *Client) newOutcomes(transfers []ledger.Transfer) ([]Outcome, []*Outcome) {
	outcomes, all := make([]Outcome, len(transfers)), make([]*Outcome, len(transfers))
	for i, t := range transfers {
		outcomes[i], all[i] = c.newOutcome(t), &outcomes[i]
	}
	return outcomes, all
}

// pursue has send decide the transfers, which it gets in the order for sending, and then waits for the confirmed to reach a status.
func (c *Client) pursue(ctx context.Context, transfers []ledger.Transfer, goal Status, send func([]*Outcome)) []Outcome {
	outcomes, all := c.newOutcomes(transfers)
	began, proven := time.Now(), max(c.prove(0), c.provenFinal().Height)
	slices.SortStableFunc(all, sendingOrder)
	send(all)
	c.conclude(ctx, all, began, proven, goal)
	return outcomes
}

// conclude gives decided transfers their present status, and waits for the confirmed to reach a goal. Proven is the height that had
// been proven when their call began.
func (c *Client) conclude(ctx context.Context, all []*Outcome, began time.Time, proven uint64, goal Status) {
	// A new payment never waits for these two: its block is above all that had been proven when the call began, and has
	// no anchor. After a restart, send must mark a payment that may be old, since a saved token is unproven.
	repeated := slices.DeleteFunc(slices.Clone(all), func(o *Outcome) bool { return o.Height > proven && !o.mayBeAnchored })
	c.restoreStatuses(ctx, repeated, began)
	for _, o := range all {
		o.mayBeAnchored = false // callers may compare outcomes
	}
	joinLegs(all)
	c.settle(ctx, all, goal)
}

// A watch is what a wallet does about transfers that are not confirmed. Either function may point outcomes at replacements.
type watch struct {
	// stuck is called after a pass that decided nothing.
	stuck func(context.Context, []*Outcome)
	// disputed, if set, takes the place of the search for proof that transfers are rejected. It gets the gateway's code for each.
	disputed func(_ context.Context, _ []*Outcome, codes []string)
	// prices is as in terms. Only the first pass has it, so that a gateway cannot hold the transfers up with it.
	prices string
}

// decideAll sends transfers until each is proven confirmed or rejected. The transfers were ordered at since:
// calls that an outage kept from signing must not count as equally old.
func (c *Client) decideAll(ctx context.Context, since time.Time, all []*Outcome, options Options, w watch) {
	if len(all) == 0 {
		return
	}
	route, release := c.routeFor(transfersOf(all))
	defer release()
	p := posting{since: since, terms: terms{wait: true, prices: w.prices}}
	stayed := false // after the last wait that decided nothing
	idle := 0       // such waits in a row
	for pending := all; len(pending) > 0 && ctx.Err() == nil; pending = pendingOf(pending) {
		began := time.Now()
		last := c.makePass(ctx, route, p, all, pending, options.Progress, w)
		if last == nil {
			return
		}
		at := last.from
		p.prices = ""
		if len(pendingOf(pending)) < len(pending) {
			if p.misses, idle = 0, 0; slices.ContainsFunc(pending, isBulkGivenUp) { // a liar could have it signed anew for ever
				route.noteMiss(at)
			}
			continue
		}
		// A gateway that is stopping ends its waits early. Nothing is wrong with the transfers, so they go on at once.
		isCutShort := time.Since(began) < c.config.Patience/2 && !last.unvouched && !slices.ContainsFunc(last.results, needsMoreThanABlock)
		if idle++; isCutShort && idle == 1 && len(c.queues) > 1 {
			route.noteMiss(at)
			continue
		}
		stays := last.unvouched && route.sitsOutStall(ctx, at)
		if !stays {
			route.noteMiss(at)
		}
		c.pauseIfQuick(ctx, began, idle-1)
		p.misses = min(p.misses+1, maxMisses)
		// When a stall ends, every sender would read its account at once, with no wait open to hear of its block.
		if !stays && !stayed || slices.ContainsFunc(last.results, needsMoreThanABlock) {
			w.stuck(ctx, pending)
		}
		stayed = stays
	}
}

// makePass sends the pending among a call's transfers once, and returns the last batch. That is nil if the call must end.
func (c *Client) makePass(ctx context.Context, route *route, p posting, all, pending []*Outcome, progress func(decided, total int), w watch) (last *openBatch) {
	pass, posts := route.newPass(ctx, p, pending)
	defer pass.end()
	for b := pass.next(posts); b != nil; last, b = b, pass.next(posts) {
		if b.err != nil {
			explain(b.outcomes, b.err)
			return nil
		}
		c.decide(ctx, b.outcomes, pass.unsent, b.answer, len(all) <= transfersPerReceipt, w)
		if err := c.verifier.Err(); err != nil {
			for _, o := range pendingOf(all) {
				o.Reason = err.Error()
			}
			return nil
		}
		if slices.ContainsFunc(b.outcomes, (*Outcome).Paid) {
			route.noteServed(p.since)
		}
		if progress != nil {
			progress(len(all)-len(pendingOf(pending)), len(all))
		}
	}
	return last
}

func transfersOf(outcomes []*Outcome) []ledger.Transfer {
	transfers := make([]ledger.Transfer, len(outcomes))
	for i, o := range outcomes {
		transfers[i] = o.Transfer
	}
	return transfers
}

// finalCodes are those with which a gateway says that a well-formed transfer can never be confirmed.
var finalCodes = []string{api.CodeExpired, api.CodeNonceUsed, api.CodeRefUsed, api.CodeLapsed, api.CodeFenced, api.CodeKeysChanged, api.CodeWrongKeys}

// decide takes the proofs in an answer. The gateway's results decide nothing: they only say which other proofs to
// ask for. A large payout keeps no receipts, which would take a kilobyte each.
func (c *Client) decide(ctx context.Context, batch, unsent []*Outcome, a answer, keepReceipts bool, w watch) {
	blocks, senders := map[uint64][]*Outcome{}, map[ledger.Key][]*Outcome{}
	codes := map[*Outcome]string{}
	for i, result := range a.results {
		o := batch[i]
		o.mayBeAnchored, o.isUnprovable = Status(result.Status).Reached(Anchored), false
		switch status := Status(result.Status); {
		case a.receipts[o.ID] != nil:
			o.confirm(a.receipts[o.ID])
			if !keepReceipts {
				o.Receipt = nil
			}
		case status.Reached(Confirmed) && o.Transfer.IsBulk(): // only its own receipt says which rows were paid
			explain(batch[i:i+1], c.proveConfirmed(ctx, batch[i:i+1]))
		case status.Reached(Confirmed):
			o.Reason, blocks[result.Height] = "", append(blocks[result.Height], o)
		case status == Rejected || slices.Contains(finalCodes, result.Code):
			codes[o] = cmp.Or(result.Reason, result.Code)
			o.Reason = fmt.Sprintf("a gateway says %.40s, which is not proven", cmp.Or(result.Reason, result.Code))
			senders[o.Transfer.From()] = append(senders[o.Transfer.From()], o)
		case status == Pending:
			o.Reason = fmt.Sprintf("waiting for %.80s", result.WaitingFor)
		default:
			o.Reason = fmt.Sprintf("refused for now: %.300s", cmp.Or(result.Detail, result.Code))
			if result.Code == api.CodeUnavailable { // a gateway with a hole says so of every used nonce that it cannot explain
				senders[o.Transfer.From()] = append(senders[o.Transfer.From()], o)
			}
		}
	}
	for _, claimed := range blocks {
		if err := c.proveConfirmed(ctx, claimed, unsent...); err != nil {
			explain(claimed, err)
			break // a liar could name a block for each transfer
		}
	}
	for sender, claimed := range senders {
		if w.disputed == nil {
			err := c.proveRejected(ctx, sender, claimed)
			explain(claimed, err)
			for _, o := range pendingOf(claimed) {
				if o.isUnprovable = isDenied(err) && codes[o] != ""; o.isUnprovable {
					o.Reason += ReasonNeedsPass
				}
			}
			continue
		}
		said := make([]string, len(claimed))
		for i, o := range claimed {
			said[i] = cmp.Or(codes[o], api.CodeLapsed) // a gateway with a hole cannot say whether the ref is used too
		}
		w.disputed(ctx, claimed, said)
	}
	joinLegs(batch)
}

// ReasonNeedsPass ends the Reason of a transfer that Submit has left pending, since on a private network it could never prove it rejected.
const ReasonNeedsPass = "; the proof needs a pass or key of its sender"

// explain gives an error as the reason for those still pending, unless they have a better one.
func explain(outcomes []*Outcome, err error) {
	for _, o := range pendingOf(outcomes) {
		if mustStop(err) || err != nil && o.Reason == "" {
			o.Reason = err.Error()
		}
	}
}

// settle waits for the confirmed transfers to reach a status. It fetches one receipt for each block, since
// all of a block's transfers have the same status.
func (c *Client) settle(ctx context.Context, outcomes []*Outcome, goal Status) {
	blocks := map[ledger.Hash][]*Outcome{}
	for _, o := range outcomes {
		if o.Paid() && !o.Status.Reached(goal) {
			blocks[o.BlockHash] = append(blocks[o.BlockHash], o)
		}
	}
	var strays []*Outcome
	for _, block := range blocks {
		for misses := 0; ctx.Err() == nil && c.verifier.Err() == nil && !block[0].Status.Reached(goal); misses++ {
			began := time.Now()
			if receipt, err := c.receipt(ctx, block[0].ID, goal, c.about(block[0].Transfer, request{tokenless: true})); err == nil {
				if receipt.BlockHash != block[0].BlockHash { // signers have signed two chains, and this block may lack the rest
					block, strays = block[:1], append(strays, block[1:]...)
				}
				for _, o := range block {
					o.confirm(receipt)
				}
			}
			if !block[0].Status.Reached(goal) {
				c.moveOn(ctx, began, misses)
			}
		}
	}
	if len(strays) > 0 {
		c.settle(ctx, strays, goal)
	}
}

// recheck reads the status of transfers that were sent again after they may have been shown as anchored, since the reply to a post
// proves no anchor. It waits no longer than Config.Patience for a node that is down. It returns those that no gateway has shown
// to be less than final, and why it stopped reading, if it did.
func (c *Client) recheck(ctx context.Context, outcomes []*Outcome) (doubted []*Outcome, failure error) {
	type group struct {
		height  uint64
		receipt *Receipt // an outcome that has one needs a new one of its own
	}
	blocks := map[group][]*Outcome{}
	var order []group // of sending, so that what a failure leaves unread does not depend on chance
	for _, o := range outcomes {
		if c.config.Base != nil && o.Paid() && o.Status != Final && (o.mayBeAnchored || c.mayHaveShownAnchored(o.Height)) {
			g := group{o.Height, o.Receipt}
			if blocks[g] == nil {
				order = append(order, g)
			}
			blocks[g] = append(blocks[g], o)
		}
	}
	read := map[ledger.Hash]*Receipt{}
	for _, g := range order {
		block := blocks[g]
		if other := read[block[0].BlockHash]; other != nil && other.Status() == api.Confirmed {
			continue
		}
		brief, cancel := context.WithTimeout(ctx, c.config.Patience)
		receipt, err := c.receipt(brief, block[0].ID, "", c.about(block[0].Transfer, request{}))
		cancel()
		if failure = err; err != nil {
			break
		}
		for _, o := range block {
			o.raise(receipt)
		}
		if best := read[receipt.BlockHash]; best == nil || !Status(best.Status()).Reached(Status(receipt.Status())) {
			read[receipt.BlockHash] = receipt
		}
		if receipt.underFinal { // the base node is of no help, and may be slow to show it
			delete(read, receipt.BlockHash) // keepFinal raises the rest, and leaves them their receipts
			break
		}
	}
	for _, o := range outcomes { // a block's transfers have one status, even if only one receipt could be read
		if receipt := read[o.BlockHash]; receipt != nil {
			o.raise(receipt)
		}
	}
	for _, g := range order {
		if receipt := read[blocks[g][0].BlockHash]; receipt == nil || receipt.Claimed() == api.Final {
			doubted = append(doubted, blocks[g]...)
		}
	}
	return doubted, failure
}

func needsMoreThanABlock(r api.Result) bool { return r.WaitingFor != "block" }
