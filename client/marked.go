package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/internal/decision"
	"github.com/tallyport/quillway/ledger"
)

// withholdFinal takes repeated payments that an earlier run may have shown as final, and that the base chain has not borne out
// in this one. Those that the signers have marked final are left pending, and never called merely confirmed. A new payment lies
// above the mark, so it waits for no base node.
func (c *Client) withholdFinal(ctx context.Context, doubted []*Outcome) {
	doubted = slices.DeleteFunc(doubted, func(o *Outcome) bool { return !o.Paid() || o.Status == Final })
	if len(doubted) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Patience)
	defer cancel()
	mark, err := c.newestMark(ctx)
	for _, o := range doubted {
		switch {
		case err == nil && o.Height <= mark.Final:
			*o = Outcome{Transfer: o.Transfer, ID: o.ID, Status: Pending, Reason: "it is paid, and the signers call it final, but the base node has not borne that out; try again"}
		case err != nil && c.mayHaveShownFinal(o.Height):
			*o = Outcome{Transfer: o.Transfer, ID: o.ID, Status: Pending, Reason: "it is paid, and may be final, but " + err.Error()}
		}
	}
}

// newestMark returns the mark of a proven head that is no older than the token. It is zero before ledger.SignedStatus.
func (c *Client) newestMark(ctx context.Context) (mark ledger.Mark, _ error) {
	status, _, err := c.LastKnownStatus(ctx)
	if err != nil || !ledger.SignedStatus.In(status.RuleVersion) {
		return mark, err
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
