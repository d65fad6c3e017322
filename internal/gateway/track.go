package gateway

import (
	"bytes"
	"cmp"
	"fmt"
	"net/url"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/ledger"
)

// A track is what one call has found out about one transfer. With none of its last three fields
// set, the transfer is open: in no block, and still possible.
type track struct {
	id       ledger.Hash
	transfer ledger.Transfer // nil while only the id is known
	absent   uint64          // it is in no block up to this height
	// unsearched is why old blocks could not be searched for an id. New ones still are, for a while, so
	// that a bucket that is down delays no confirmation.
	unsearched *api.Problem
	givesUpAt  uint64 // a height

	entry    *entry       // it is confirmed
	rejected string       // it never will be, for this reason
	refusal  *api.Problem // the call cannot, or will not, say more
}

func (t *track) open() bool { return t.entry == nil && t.rejected == "" && t.refusal == nil }

// advance brings an open track up to the chain's tip.
func (c *call) advance(t *track) {
	if !t.open() {
		return
	}
	if err := c.search(t); err != nil {
		t.refusal = problem(err)
	}
}

func (c *call) search(t *track) error {
	if t.transfer == nil {
		// Its bytes may come at any time during a wait, and only they can show that it is rejected.
		t.transfer = c.held(t.id)
	}
	var through uint64
	if t.transfer == nil {
		through = c.chain.Tip().Height
	} else {
		// An unused nonce shows that no block has the transfer, so a fresh one costs no search.
		account, height := c.chain.Account(t.transfer.From())
		if through = height; account.Nonce <= t.transfer.Nonce() {
			if t.absent = height; t.transfer.ExpiredAt(height + 1) {
				t.rejected = api.CodeExpired
			}
			return nil
		}
	}
	s, err := c.reach(token{height: through})
	if err != nil {
		return err
	}
	switch e, err := c.find(s, t.id, t.absent); {
	case err != nil && t.transfer == nil && t.unsearched == nil:
		t.unsearched, t.absent, t.givesUpAt = problem(err), s.tip.Height, s.tip.Height+promptBlocks
	case err != nil:
		return err
	case e != nil:
		e.transfer = bytes.Clone(e.transfer) // a long wait must not keep the whole block in memory
		t.entry = e
	case t.transfer != nil:
		t.rejected = api.CodeNonceUsed
	case t.unsearched != nil && s.tip.Height >= t.givesUpAt:
		return t.unsearched
	default:
		t.absent = s.tip.Height
	}
	return nil
}

// WaitParams describe the query of every call about transfers.
type WaitParams struct {
	Wait    string `query:"wait" enum:"confirmed,anchored,final" doc:"Reply once this status, or rejected, is reached."`
	Timeout string `query:"timeout" default:"30s" doc:"How long to wait before replying with the present status, such as 500ms or 2m. More than 10m counts as 10m."`
}

// A goal is a status to wait for, and until when. The zero goal is not to wait.
type goal struct {
	status    string
	deadline  time.Time
	shortened bool // because the gateway was cut off when the wait began
}

func parseGoal(query url.Values) (goal, error) {
	status, text := query.Get("wait"), cmp.Or(query.Get("timeout"), "30s")
	timeout, err := time.ParseDuration(text)
	switch {
	case err != nil || timeout < 0:
		return goal{}, malformed("the timeout %.40q is not a duration such as 30s", text)
	case status == "":
		return goal{}, nil
	}
	for _, known := range [...]string{api.Confirmed, api.Anchored, api.Final} {
		if status == known {
			return goal{status: known, deadline: time.Now().Add(min(timeout, maxWait))}, nil
		}
	}
	return goal{}, malformed("wait must be confirmed, anchored or final, not %.40q", status)
}

// met reports whether there is nothing more to wait for.
func (g goal) met(s *state, t *track) bool {
	if t.entry == nil {
		return !t.open()
	}
	status := s.status(t.entry.place.Height())
	return g.status == api.Confirmed || status == g.status || status == api.Final
}

// A verdict is a track as a client is told it.
type verdict struct {
	api.Result
	state *state
}

// conclude says what has become of a transfer, or why the gateway cannot.
func (c *call) conclude(t *track) (verdict, *api.Problem) {
	v := verdict{Result: api.Result{ID: t.id.String()}}
	pending, held := pool.Pending{}, false
	if t.open() {
		// In this order: the outbox lets go of a transfer only after its block is on disk.
		pending, held = c.node.Outbox().Lookup(t.id)
		c.advance(t)
	}
	v.state = c.now()
	switch {
	case t.refusal != nil:
		return v, t.refusal
	case t.entry != nil:
		return c.concludeConfirmed(v, t.entry)
	case v.state.view.Halted:
		return v, errHalted
	case t.rejected != "":
		v.Status, v.Reason = api.Rejected, t.rejected
	case held:
		v.Status, v.WaitingFor, t.transfer = api.Pending, waitingFor(pending), pending.Transfer
		if v.state.cutOff {
			v.Reason = api.ReasonCutOff
		}
	case t.transfer != nil:
		return v, errOverloaded // the outbox needed its room
	case t.unsearched != nil:
		return v, t.unsearched
	default:
		return v, notFound("no block up to %d has this transfer, and this gateway does not hold it; sending it again is safe", t.absent)
	}
	return v, nil
}

func (c *call) concludeConfirmed(v verdict, e *entry) (verdict, *api.Problem) {
	v.Height, v.BlockHash, v.TimeMs = e.place.Height(), e.blockHash.String(), e.timeMillis
	// The client may have seen an anchor of this block. One that is news to it waits for no base block.
	if v.Height <= c.seen.height {
		var err error
		if v.state, err = c.reach(c.seen); err != nil {
			return v, problem(err)
		}
	}
	if v.Height > v.state.shownHeight() {
		return v, errHalted
	}
	v.Status = v.state.status(v.Height)
	return v, nil
}

func waitingFor(p pool.Pending) string {
	switch p.Wait {
	case pool.WaitNonce:
		return fmt.Sprintf("nonce %d", p.Nonce)
	case pool.WaitFunds:
		return fmt.Sprintf("funds for nonce %d", p.Nonce)
	case pool.WaitFee:
		return fmt.Sprintf("a higher fee for nonce %d", p.Nonce)
	case pool.WaitReserve:
		return fmt.Sprintf("the receiver's reserve for nonce %d", p.Nonce)
	}
	return "block"
}
