package gateway

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/ledger"
)

type submitInput struct {
	SeenParam
	WaitParams
	Body api.SubmitRequest
}

func (c *call) submit(in *submitInput) (api.Result, error) {
	tracks, goal, err := c.accept([]string{in.Body.Transfer}, in.WaitParams)
	if err != nil {
		return api.Result{}, err
	}
	return await(c, goal, tracks, func() (api.Result, error) {
		v, refusal := c.conclude(tracks[0])
		if refusal != nil {
			c.metrics.refusals.WithLabelValues(refusal.Code).Inc()
			return api.Result{}, refusal
		}
		return v.Result, nil
	})
}

type batchInput struct {
	SeenParam
	WaitParams
	Body api.BatchRequest
}

func (c *call) submitBatch(in *batchInput) (api.BatchReply, error) {
	texts := in.Body.Transfers
	switch {
	case texts == nil:
		return api.BatchReply{}, malformed(`the body needs "transfers", a list`)
	case len(texts) > api.MaxBatch:
		return api.BatchReply{}, errTooMany
	}
	tracks, goal, err := c.accept(texts, in.WaitParams)
	if err != nil {
		return api.BatchReply{}, err
	}
	return await(c, goal, tracks, func() (api.BatchReply, error) { return api.BatchReply{Results: c.results(tracks)}, nil })
}

func (c *call) results(tracks []*track) []api.Result {
	results := make([]api.Result, len(tracks))
	for i, t := range tracks {
		v, refusal := c.conclude(t)
		if results[i] = v.Result; refusal != nil {
			c.metrics.refusals.WithLabelValues(refusal.Code).Inc()
			results[i] = api.Result{Code: refusal.Code, Retry: &refusal.Retry, Detail: refusal.Detail, Needed: refusal.Needed}
			if t.transfer != nil {
				results[i].ID = v.ID
			}
		}
	}
	return results
}

// accept hands the transfers that are new to the outbox.
func (c *call) accept(texts []string, params WaitParams) ([]*track, goal, error) {
	g, err := params.goal()
	if err != nil {
		return nil, g, err
	}
	s, err := c.reach(token{height: c.seen.height})
	if err != nil {
		return nil, g, err
	}
	tracks := make([]*track, len(texts))
	var fresh []*track
	for i, text := range texts {
		t := c.parse(text)
		if c.advance(t); t.open() {
			fresh = append(fresh, t)
		} else {
			c.vouch(t)
		}
		tracks[i] = t
	}
	clear(texts) // not to be kept through the wait
	if !s.view.Halted {
		c.toOutbox(fresh)
	}
	return tracks, g, nil
}

func (c *call) parse(text string) *track {
	if len(text) > 2*ledger.MaxTransferBytes {
		return &track{refusal: errTooLarge}
	}
	data, err := hex.DecodeString(text)
	if err != nil {
		return &track{refusal: errNotHex}
	}
	transfer, err := ledger.ParseTransfer(data)
	if err != nil {
		return &track{refusal: malformed("%v", err)}
	}
	return &track{id: transfer.ID(c.chainID), transfer: transfer}
}

var (
	errTooLarge     = api.NewProblem(api.CodeTooLarge, fmt.Sprintf("a transfer has at most %d bytes", ledger.MaxTransferBytes))
	errTooMany      = api.NewProblem(api.CodeTooLarge, fmt.Sprintf("a batch holds at most %d transfers; split it", api.MaxBatch))
	errNotHex       = malformed("the transfer is not hex")
	errBadSignature = api.NewProblem(api.CodeBadSignature, pool.ErrBadSignature.Error())
	errRuledOut     = map[string]*api.Problem{
		api.CodeExpired:   api.NewProblem(api.CodeExpired, "the chain is past valid_until; sign a new transfer"),
		api.CodeNonceUsed: api.NewProblem(api.CodeNonceUsed, "another transfer has used this nonce; read the account for its next"),
	}
	outboxCodes = map[error]string{
		pool.ErrBadSignature: api.CodeBadSignature, pool.ErrInsufficientFunds: api.CodeInsufficientFunds,
		pool.ErrNonceTooFar: api.CodeNonceTooFar, pool.ErrOverloaded: api.CodeOverloaded,
	}
)

// vouch finishes with a submission whose fate was sealed before it came. A forged copy shares the
// id of the real one, but not its status; and only a transfer that this gateway once accepted is
// rejected rather than refused.
func (c *call) vouch(t *track) {
	switch {
	case t.refusal != nil || t.entry != nil && bytes.Equal(t.entry.transfer, t.transfer):
	case !t.transfer.Verify(c.chainID):
		t.refusal = errBadSignature
	case t.rejected != "" && c.held(t.id) == nil:
		t.refusal = errRuledOut[t.rejected]
	}
}

// held returns a transfer that the outbox holds or has lately given up on, or nil.
func (c *call) held(id ledger.Hash) ledger.Transfer {
	if pending, ok := c.node.Outbox().Lookup(id); ok {
		return pending.Transfer
	}
	return c.node.Outbox().Rejected(id)
}

func (c *call) toOutbox(fresh []*track) {
	if len(fresh) == 0 {
		return
	}
	transfers := make([]ledger.Transfer, len(fresh))
	for i, t := range fresh {
		transfers[i] = t.transfer
	}
	errs := c.node.Outbox().Submit(c.ctx, transfers)
	c.renew()
	for i, err := range errs {
		if err == nil {
			continue
		}
		// A block may have come meanwhile, and it may hold this very transfer.
		t := fresh[i]
		if c.advance(t); t.open() {
			t.refusal = outboxRefusal(err, c.chain.Tip().Settings)
		} else {
			c.vouch(t)
		}
	}
}

func outboxRefusal(err error, settings *ledger.Settings) *api.Problem {
	switch {
	case errors.Is(err, pool.ErrFeeTooLow):
		return api.Needs(api.CodeFeeTooLow, settings.MinFee, fmt.Sprintf(
			"the least fee is now %d; sign the same nonce again with that fee, and never a new nonce, since this transfer may still confirm if the fee falls", settings.MinFee))
	case errors.Is(err, pool.ErrSpendsReserve), errors.Is(err, pool.ErrOpensBelowReserve):
		return api.Needs(api.CodeBelowReserve, settings.Reserve, fmt.Sprintf(
			"%v, which is now %d; replace the transfer only at the same nonce, since it may still confirm", err, settings.Reserve))
	}
	for cause, code := range outboxCodes {
		if errors.Is(err, cause) {
			return api.NewProblem(code, err.Error())
		}
	}
	return problem(err)
}

type transferInput struct {
	SeenParam
	WaitParams
	ID string `path:"id" doc:"In hex."`
}

func (c *call) transfer(in *transferInput) (api.Transfer, error) {
	return lookUp(c, in, func(t *track, v verdict) (api.Transfer, error) {
		if t.entry != nil {
			return c.describeEntry(v.state, t.entry), nil
		}
		described := describeTransfer(t.id, t.transfer)
		described.Status, described.WaitingFor, described.Reason = v.Status, v.WaitingFor, v.Reason
		return described, nil
	})
}

// lookUp finds a transfer by its id. It waits for an unknown one too, which another gateway may hold.
func lookUp[Out any](c *call, in *transferInput, reply func(*track, verdict) (Out, error)) (none Out, err error) {
	t := new(track)
	if err := t.id.UnmarshalText([]byte(in.ID)); err != nil {
		return none, malformed("the id: %v", err)
	}
	goal, err := in.goal()
	if err != nil {
		return none, err
	}
	if _, err := c.reach(token{height: c.seen.height}); err != nil {
		return none, err
	}
	return await(c, goal, []*track{t}, func() (none Out, err error) {
		v, refusal := c.conclude(t)
		if refusal != nil {
			return none, refusal
		}
		return reply(t, v)
	})
}

func describeTransfer(id ledger.Hash, t ledger.Transfer) api.Transfer {
	from, to := t.From(), t.To()
	return api.Transfer{
		ID: id.String(), From: from.String(), To: to.String(), FromAddress: from.Address(), ToAddress: to.Address(),
		Amount: t.Amount(), Fee: t.Fee(), Nonce: t.Nonce(), ValidUntil: t.ValidUntil(),
		Memo: hex.EncodeToString(t.Memo()), Raw: hex.EncodeToString(t),
	}
}

func (g *Gateway) describeEntry(s *state, e *entry) api.Transfer {
	d := describeTransfer(e.transfer.ID(g.chainID), e.transfer)
	d.Height, d.Index, d.BlockHash = e.place.Height(), uint32(e.place.Position()), e.blockHash.String()
	d.Status = s.status(d.Height)
	if cover, ok := s.view.Cover(d.Height); ok {
		d.Depth = cover.Depth
	}
	return d
}
