package gateway

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/ledger"
)

type submitInput struct {
	SeenParam
	WaitParams
	Body api.SubmitRequest
}

// submit does all that it can as the request is read, since this is the main job.
func (c *call) submit(_ string, query url.Values) front.Result {
	g, err := parseGoal(query)
	if err != nil {
		return c.refuse(err)
	}
	t := c.parsePlain(c.request.Body)
	if t == nil || !c.glance(t) || !t.open() && g.status != "" && !g.met(c.now(), t) {
		return c.inSlot(front.Submissions, func() front.Result { return c.submitAlone(g) })
	}
	if !t.open() {
		return c.reply(c.answerOne(t))
	}
	linger := waitingLinger
	if g.status == "" {
		linger = promptLinger
	}
	batch, place := c.gatherer.add(t.transfer, c.request.Client, linger)
	c.inline = false
	return front.Result{Pending: front.Pending{Class: front.Replies, Event: &batch.checked, KeptBytes: waiterBytes + trackBytes, Resume: func() front.Result {
		c.settle(t, batch.errs[place])
		return c.awaitOne(g, t)
	}}}
}

// plainValue returns what lies between the first and the last byte of the one value in a body, if the body
// is written as every client writes it. That is many times quicker than decoding it.
func plainValue(body []byte, name string, first, last byte) ([]byte, bool) {
	value, opens := bytes.CutPrefix(body, []byte(`{"`+name+`":`))
	value, closes := bytes.CutSuffix(bytes.TrimSuffix(value, []byte("\n")), []byte("}"))
	value = bytes.TrimPrefix(value, []byte(" "))
	if !opens || !closes || len(value) < 2 || value[0] != first || value[len(value)-1] != last {
		return nil, false
	}
	return value[1 : len(value)-1], true
}

// parsePlain returns nil for a body that is not plain, or is no transfer.
func (c *call) parsePlain(body []byte) *track {
	text, ok := plainValue(body, "transfer", '"', '"')
	if t := c.parse(text); ok && t.open() {
		return t
	}
	return nil
}

// plainTexts returns nil for a batch that is not plain.
func plainTexts(body []byte) (texts [][]byte) {
	list, ok := plainValue(body, "transfers", '[', ']')
	if !ok || bytes.IndexByte(list, '\\') >= 0 {
		return nil
	}
	for item := range bytes.SplitSeq(list, []byte(",")) {
		text, quoted := bytes.CutPrefix(bytes.TrimPrefix(item, []byte(" ")), []byte(`"`))
		if !quoted || len(text) == 0 || bytes.IndexByte(text, '"') != len(text)-1 || len(texts) == api.MaxBatch {
			return nil
		}
		texts = append(texts, text[:len(text)-1])
	}
	return texts
}

// glance reports whether a transfer can be dealt with from memory, and with no wait. If so it is either
// open, and needs only the outbox, or is the very one that a recent block has.
func (c *call) glance(t *track) bool {
	s := c.now()
	if s.view.Halted || s.tip.Height < c.seen.height || s.token.work.Compare(c.seen.work) < 0 {
		return false
	}
	account, height := c.chain.Account(t.transfer.From())
	if account.Nonce <= t.transfer.Nonce() {
		t.absent = height
		return !t.transfer.ExpiredAt(height+1) && !c.isSuspect()
	}
	t.entry, _ = c.find(s, t.id, s.beforeRecent()) // which reads no disk, and so cannot fail
	return t.entry != nil && bytes.Equal(t.entry.transfer, t.transfer)
}

func (c *call) submitAlone(g goal) front.Result {
	var body api.SubmitRequest
	err := c.decodeBody(&body)
	if err != nil {
		return c.refuse(err)
	}
	tracks, err := c.accept([][]byte{[]byte(body.Transfer)})
	if err != nil {
		return c.refuse(err)
	}
	return c.awaitOne(g, tracks[0])
}

func (c *call) awaitOne(g goal, t *track) front.Result {
	return c.await(g, []*track{t}, func() (any, error) { return c.answerOne(t) })
}

func (c *call) answerOne(t *track) (any, error) {
	v, refusal := c.conclude(t)
	if refusal != nil {
		c.metrics.refusals.WithLabelValues(refusal.Code).Inc()
		return nil, refusal
	}
	return &v.Result, nil
}

func (c *call) decodeBody(body any) error {
	err := decode(c.request.Body, body)
	if err != nil && !errors.Is(err, errTooMany) {
		return malformed("the body is not the JSON that this call takes: %.200v", err)
	}
	return err
}

type batchInput struct {
	SeenParam
	WaitParams
	Body api.BatchRequest
}

func (c *call) submitBatch(_ string, query url.Values) front.Result {
	g, err := parseGoal(query)
	if err != nil {
		return c.refuse(err)
	}
	return c.inSlot(front.Submissions, func() front.Result {
		tracks, err := c.acceptBatch()
		if err != nil {
			return c.refuse(err)
		}
		return c.await(g, tracks, func() (any, error) { return api.BatchReply{Results: c.results(tracks)}, nil })
	})
}

func (c *call) acceptBatch() (_ []*track, err error) {
	texts := plainTexts(c.request.Body)
	if texts == nil {
		texts, err = c.decodeBatch()
	}
	if err == nil {
		err = c.hold(trackBytes * len(texts))
	}
	if err != nil {
		return nil, err
	}
	return c.accept(texts)
}

func (c *call) decodeBatch() (texts [][]byte, err error) {
	var body api.BatchRequest
	err = c.hold(2 * len(c.request.Body))
	if err == nil {
		err = c.decodeBody(&body)
	}
	switch {
	case err != nil:
		return nil, err
	case body.Transfers == nil:
		return nil, malformed(`the body needs "transfers", a list`)
	case len(body.Transfers) > api.MaxBatch:
		return nil, errTooMany
	}
	for _, text := range body.Transfers {
		texts = append(texts, []byte(text))
	}
	return texts, nil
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

// accept hands the transfers that are new to the outbox, a piece at a time so that other clients need
// not wait for them all. A forger's pieces are smaller, since each of its transfers costs ten times as much.
func (c *call) accept(texts [][]byte) ([]*track, error) {
	const pieceTransfers, suspectPieceTransfers = 1024, 128
	s, err := c.reach(token{height: c.seen.height})
	if err != nil {
		return nil, err
	}
	tracks := make([]*track, 0, len(texts))
	for len(tracks) < len(texts) {
		if len(tracks) > 0 {
			c.yield()
			if c.ctx.Err() != nil {
				return nil, errOverloaded
			}
		}
		piece := texts[len(tracks):]
		piece = piece[:min(len(piece), pieceTransfers)]
		if c.isSuspect() {
			piece = piece[:min(len(piece), suspectPieceTransfers)]
		}
		var fresh []*track
		for _, text := range piece {
			t := c.parse(text)
			c.advance(t)
			if t.open() {
				fresh = append(fresh, t)
			} else {
				c.vouch(t)
			}
			tracks = append(tracks, t)
		}
		if !s.view.Halted {
			c.toOutbox(fresh)
		}
	}
	return tracks, nil
}

func (c *call) parse(text []byte) *track {
	if len(text) > 2*ledger.MaxTransferBytes {
		return &track{refusal: errTooLarge}
	}
	data, err := hex.AppendDecode(make([]byte, 0, len(text)/2), text)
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
		pool.ErrInsufficientFunds: api.CodeInsufficientFunds,
		pool.ErrNonceTooFar:       api.CodeNonceTooFar, pool.ErrOverloaded: api.CodeOverloaded,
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
		c.punishForgery()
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
	transfers, from := make([]ledger.Transfer, len(fresh)), make([]pool.Client, len(fresh))
	for i, t := range fresh {
		transfers[i], from[i] = t.transfer, pool.Client(c.request.Client)
	}
	errs := c.node.Outbox().SubmitFrom(c.ctx, transfers, from)
	c.renew()
	for i, err := range errs {
		c.settle(fresh[i], err)
	}
}

// settle takes the outbox's answer for a transfer.
func (c *call) settle(t *track, err error) {
	if err == nil {
		return
	}
	if errors.Is(err, pool.ErrBadSignature) {
		t.refusal = errBadSignature
		c.punishForgery()
		return
	}
	// A block may have come meanwhile, and it may hold this very transfer.
	c.advance(t)
	if t.open() {
		t.refusal = outboxRefusal(err, c.chain.Tip().Settings)
	} else {
		c.vouch(t)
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

func (c *call) transfer(id string, query url.Values) front.Result {
	return c.lookUp(id, query, func(t *track, v verdict) (any, error) {
		if t.entry != nil {
			return c.describeEntry(v.state, t.entry), nil
		}
		described := describeTransfer(t.id, t.transfer)
		described.Status, described.WaitingFor, described.Reason = v.Status, v.WaitingFor, v.Reason
		return described, nil
	})
}

// lookUp finds a transfer by its id. It waits for an unknown one too, which another gateway may hold.
func (c *call) lookUp(id string, query url.Values, describe func(*track, verdict) (any, error)) front.Result {
	t := new(track)
	err := t.id.UnmarshalText([]byte(id))
	if err != nil {
		return c.refuse(malformed("the id: %v", err))
	}
	g, err := parseGoal(query)
	if err != nil {
		return c.refuse(err)
	}
	return c.inSlot(front.Reads, func() front.Result {
		_, err := c.reach(token{height: c.seen.height})
		if err != nil {
			return c.refuse(err)
		}
		return c.await(g, []*track{t}, func() (any, error) {
			v, refusal := c.conclude(t)
			if refusal != nil {
				return nil, refusal
			}
			return describe(t, v)
		})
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
	d.Status, d.TimeMs = s.status(d.Height), e.timeMillis
	if cover, ok := s.view.Cover(d.Height); ok {
		d.Depth = cover.Depth
	}
	return d
}
