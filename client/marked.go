package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// maxRechecks is how often the status of a payment that may be final is read, before it is left pending. A base node or a
// gateway that is only slow must not end a call that has time left. One that fails does.
const maxRechecks = 3

// restoreStatuses gives repeated payments the status that an earlier run may have shown. Those that the signers have marked
// final, and that the base chain does not bear out, are left pending, and never called merely confirmed. A new payment lies
// above the mark, so it waits for no base node.
func (c *Client) restoreStatuses(ctx context.Context, repeated []*Outcome, began time.Time) {
	for tries := 1; len(repeated) > 0; tries++ {
		doubted, err := c.recheck(ctx, repeated)
		c.keepFinal(ctx, repeated...)
		var reason string
		if repeated, reason = c.mayBeFinal(ctx, doubted, began); tries == maxRechecks || ctx.Err() != nil || err != nil && !errors.As(err, new(silenceError)) {
			for _, o := range repeated {
				*o = Outcome{Transfer: o.Transfer, ID: o.ID, Status: Pending, Reason: reason}
			}
			return
		}
	}
}

// mayBeFinal returns those of some paid outcomes that an earlier run may have shown as final, and why they cannot be now.
func (c *Client) mayBeFinal(ctx context.Context, doubted []*Outcome, began time.Time) (_ []*Outcome, reason string) {
	doubted = slices.DeleteFunc(doubted, func(o *Outcome) bool { return !o.Paid() || o.Status == Final })
	if len(doubted) == 0 {
		return nil, ""
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Patience)
	defer cancel()
	mark, err := c.newestMark(ctx)
	if err != nil {
		// Where no head has a mark, only a block's date shows that it is too young: final takes six base blocks.
		youngFrom := began.Add(-c.Genesis().BaseInterval())
		isOld := func(o *Outcome) bool { return c.predatesRefs() && !o.Time.IsZero() && o.Time.Before(youngFrom) }
		return slices.DeleteFunc(doubted, func(o *Outcome) bool { return !c.mayHaveShownFinal(o.Height) && !isOld(o) }), "it is paid, and may be final, but " + err.Error()
	}
	return slices.DeleteFunc(doubted, func(o *Outcome) bool { return o.Height > mark.Final }),
		"it is paid, and the signers call it final, but the base node has not borne that out; try again"
}

// newestMark returns the mark of a proven head that is no older than the token. It fails before ledger.SignedStatus.
func (c *Client) newestMark(ctx context.Context) (mark ledger.Mark, _ error) {
	status, _, err := c.LastKnownStatus(ctx)
	if err != nil {
		return mark, err
	} else if !ledger.SignedStatus.In(status.RuleVersion) {
		return mark, errors.New("neither a gateway nor the base node has shown its status; try again")
	}
	r := request{path: fmt.Sprintf("/v1/blocks/%d?proof=true", status.Height), goal: decision.Fetch, tokenless: true}.allowingStale()
	_, err = call(ctx, c, c.proving(r), func(reply *api.Block) error {
		header, err := c.checkHeader(reply.Proof)
		if err != nil {
			return err
		}
		heads, err := ledger.ParseSwitches([]string{reply.Signed})
		if err != nil || header.Height != status.Height || heads[0].Header != *header {
			return errors.New("its head is not the one that it has proven")
		}
		mark = heads[0].Mark
		return nil
	})
	return mark, err
}
