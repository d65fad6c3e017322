package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/gateway/front"
	"github.com/tallyport/quillway/internal/pool"
	"github.com/tallyport/quillway/ledger"
)

// This file is a payment's path, in the order in which a payment takes it:
//
//	submit or submitBatch, then start, which may refuse it at sight (screen.go)
//	acceptLone or acceptAll   to the outbox; body.go parses, and gather.go makes batches of lone transfers
//	settle                    the outbox's answer
//	awaitFunds                if they may be on their way (funds.go)
//	wait                      for the block (waiter.go)
//	answer                    with any proof (attach.go)
//
// A transfer that may have been sent before leaves the path for lookup.go and resent.go.

type submitInput struct {
	SeenParam
	WaitParams
	ProofParams
	Body api.SubmitRequest
}

type batchInput struct {
	SeenParam
	WaitParams
	ProofParams
	Body api.BatchRequest
}

// A submission is a POST of one transfer or of a batch.
type submission struct {
	*request
	batch        bool
	goal         goal
	proof        bool
	takesShort   bool // api.ShortReceiptType
	knownSigners string
	height       uint64 // of the chain when the request came
	old          uint64 // no higher block had been confirmed by then, but for the last moments
}

func (req *request) submit(_ string, query url.Values) front.Result {
	return (&submission{request: req}).start(query, loneText(req.raw.Body, false))
}

// submitBatch gives a batch of one the hot path, since that is how the shipped clients send a single payment.
func (req *request) submitBatch(_ string, query url.Values) front.Result {
	return (&submission{request: req, batch: true}).start(query, loneText(req.raw.Body, true))
}

// start chooses the way to the outbox. A plain body with one fresh transfer, whose text is lone, is parsed on the goroutine
// that read it, without waiting for a slot. Anything else takes a slot.
func (s *submission) start(query url.Values, lone []byte) front.Result {
	var err error
	s.goal, err = parseGoal(query)
	if err == nil {
		s.knownSigners, s.takesShort = knownSigners(query), shortForm(s.raw.Get("accept")) == api.ShortReceiptType
		s.proof, err = parseFlag(query, "proof")
	}
	if err != nil {
		return s.refuse(err)
	}
	var order uint64
	if lone == nil || s.node.Outbox().Shedding() {
		var refused bool
		if order, refused = s.screen(s.raw, s.raw.Body); refused {
			return s.refuse(errOverloaded)
		}
	}
	if !s.hasToken {
		s.node.AskSignersSoon()
	}
	current := s.standing().Current(s.raw.Began)
	if current && api.NamesOtherPrices(s.raw.Get("accept"), s.now().tip.NextSettings) {
		return s.refuse(api.ErrOtherPrices)
	}
	if s.height, s.old = s.chain.Tip().Height, chain.MaxHeight; current {
		s.old = s.height
	}
	switch l := s.parse(lone); {
	case !l.open() || l.isLeg() || !s.resolveInMemory(l):
	case l.open():
		return s.acceptLone(l)
	case !s.proof && !s.mayHaveShownMore(l) && (s.goal.status == "" || s.goal.met(s.now(), l)): // confirmed already
		return s.reply(s.answer([]*lookup{l}))
	}
	result := s.inSlot(front.Submissions, s.acceptAll)
	result.Pending.Order = order
	return result
}

// resolveInMemory tries to resolve a lookup with no disk read and no wait, and reports whether it could. If so
// the transfer is either open, and needs only the outbox, or is byte for byte the one in a recent block.
func (req *request) resolveInMemory(l *lookup) bool {
	s := req.now()
	if s.view.Halted || s.tip.Height < req.seen.height || s.token.work.Compare(req.seen.work) < 0 {
		return false
	}
	if r := pool.ReadOne(req.chain, l.transfer); r.Spent(l.transfer) == nil {
		l.absent = r.Height
		return r.Ended(l.transfer) == nil && !req.isSuspect()
	}
	l.entry = req.history.FindInMemory(l.id, chain.Span{First: 1, Last: s.tip.Height})
	return l.entry != nil && bytes.Equal(l.entry.Transfer, l.transfer)
}

// acceptLone is the hot path: the transfer joins those of other requests for the signature check.
func (s *submission) acceptLone(l *lookup) front.Result {
	linger := s.now().linger
	if s.goal.status == "" {
		linger = promptLinger
	}
	batch, place := s.gatherer.add(l.transfer, s.raw.Client, linger)
	s.inline = false
	return front.Result{Pending: front.Pending{Class: front.Replies, Event: &batch.checked, KeptBytes: waiterBytes + lookupBytes, Resume: func() front.Result {
		s.settle(l, batch.errs[place])
		s.metrics.accepted.Observe(time.Since(s.raw.Began).Seconds())
		return s.awaitFunds([]*lookup{l})
	}}}
}

// acceptAll takes any body.
func (s *submission) acceptAll() front.Result {
	if s.node.Outbox().Shedding() && s.now().tip.BlockInterval() < sweepEvery { // a short queue may have filled while it waited for a slot
		if _, refused := s.screen(s.raw, s.raw.Body); refused {
			return s.refuse(errOverloaded)
		}
	}
	texts, err := s.texts()
	if err != nil {
		return s.refuse(err)
	}
	lookups, err := s.accept(texts)
	if err != nil {
		return s.refuse(err)
	}
	return s.awaitFunds(lookups)
}

const pieceTransfers, suspectPieceTransfers = 1024, 128

// accept hands the transfers that are new to the outbox, a piece at a time so that other clients need
// not wait for them all. A forger's pieces are smaller, since each of its transfers costs ten times as much.
func (req *request) accept(texts [][]byte) ([]*lookup, error) {
	s, err := req.reach(token{height: req.seen.height})
	if err != nil {
		return nil, err
	}
	lookups := make([]*lookup, 0, len(texts))
	for len(lookups) < len(texts) {
		if len(lookups) > 0 {
			req.yield()
			if req.ctx.Err() != nil {
				return nil, errOverloaded
			}
		}
		piece := texts[len(lookups):]
		piece = piece[:min(len(piece), pieceTransfers)]
		if req.isSuspect() {
			piece = piece[:min(len(piece), suspectPieceTransfers)]
		}
		for _, text := range piece {
			lookups = append(lookups, req.parse(text))
		}
		begin := len(lookups) - len(piece)
		if last := lookups[len(lookups)-1]; last.isLeg() && !last.transfer.IsSecondLeg() && len(lookups) < len(texts) {
			if next := req.parse(texts[len(lookups)]); next.isLeg() && next.transfer.IsSecondLeg() {
				lookups = append(lookups, next) // a piece does not end inside an exchange
			}
		}
		req.refuseLoneLegs(lookups[begin:])
		fresh, err := req.stillOpen(lookups[begin:], len(texts)-len(lookups))
		if err != nil {
			return nil, err
		} else if !s.view.Halted {
			req.toOutbox(fresh)
		}
	}
	return lookups, nil
}

// stillOpen brings lookups that have just been parsed up to the chain's tip, and returns those that are open. Their accounts
// are read together, and for nearly all that is enough. So many later ones have yet to be parsed.
func (req *request) stillOpen(parsed []*lookup, later int) ([]*lookup, error) {
	open := slices.DeleteFunc(slices.Clone(parsed), func(l *lookup) bool { return !l.open() })
	transfers := make([]ledger.Transfer, len(open))
	for i, l := range open {
		transfers[i] = l.transfer
	}
	readings := pool.Read(req.chain, transfers)
	for i, l := range open {
		if r := &readings[i]; r.RuledOut(l.transfer) == nil {
			l.absent = r.Height
		} else if req.advance(l); !l.open() {
			req.checkDecided(l)
			if !req.raw.HasHadItsTurn() { // it may have been looked for on the disk
				continue
			} else if req.raw.YieldToFinish(len(open) - i + later); req.ctx.Err() != nil {
				return nil, errOverloaded
			}
		}
	}
	return slices.DeleteFunc(open, func(l *lookup) bool { return !l.open() }), nil
}

func (req *request) toOutbox(fresh []*lookup) {
	if len(fresh) == 0 {
		return
	}
	transfers, from := make([]ledger.Transfer, len(fresh)), make([]pool.Client, len(fresh))
	for i, l := range fresh {
		transfers[i], from[i] = l.transfer, pool.Client(req.raw.Client)
	}
	errs := req.node.Outbox().SubmitFrom(req.ctx, transfers, from)
	req.renew()
	for i, err := range errs {
		req.settle(fresh[i], err)
	}
}

// settle records the outbox's answer for a transfer in its lookup.
func (req *request) settle(l *lookup, err error) {
	if err == nil {
		l.signed = true
		return
	}
	if errors.Is(err, pool.ErrBadSignature) {
		req.refuseSignature(l)
		return
	}
	// A block may have come meanwhile, and it may hold this very transfer.
	req.advance(l)
	if l.open() {
		l.refusal = cmp.Or(req.pocketFeeRefusal(err, l.transfer), outboxRefusal(err, req.chain.Tip().Settings, l.transfer))
	} else {
		req.checkDecided(l)
	}
}

var (
	errBadSignature = api.NewProblem(api.CodeBadSignature, pool.ErrBadSignature.Error())
	ruledOutDetails = map[string]string{
		api.CodeExpired:     "the chain is past valid_until or the deadline; sign a new transfer",
		api.CodeNonceUsed:   "another transfer has used this nonce; read the account for its next",
		api.CodeRefUsed:     "another transfer has paid or closed this ref; get that transfer's receipt, and do not pay again",
		api.CodeLapsed:      "the claim is too old to show that the ref is unused; read what the account has sent since, and sign a newer claim if the ref is not there",
		api.CodeFenced:      "the account has begun to use refs, so it can send no transfer with a tag; upgrade this wallet",
		api.CodeKeysChanged: "the account's keys have changed since this was signed, so it can never be confirmed; sign with the present keys, and keep any ref",
		api.CodeWrongKeys:   "the policy that signed is not the account's spender or, in a rekey's approval, its master",
	}
	outboxCodes = map[error]string{
		pool.ErrInsufficientFunds: api.CodeInsufficientFunds,
		pool.ErrNonceTooFar:       api.CodeNonceTooFar, pool.ErrOverloaded: api.CodeOverloaded,
		pool.ErrFrozen: api.CodeFrozen, pool.ErrNotFrozen: api.CodeNotFrozen, pool.ErrNotAllowed: api.CodeNotAllowed,
		ledger.ErrFirstRules: api.CodeNotAllowed, ledger.ErrNeedsVersion4: api.CodeNotAllowed, ledger.ErrMalformed: api.CodeMalformed,
		accounts.ErrNotOpen: api.CodeNotOpen, accounts.ErrDue: api.CodePocketDue, accounts.ErrNotDue: api.CodeNotDue, accounts.ErrWornOut: api.CodeNotAllowed,
		accounts.ErrBulkTooLarge: api.CodeNotAllowed,
		accounts.ErrNotOpened:    api.CodeNotOpened, pool.ErrKeysAhead: api.CodeNotAllowed,
	}
)

// checkDecided finishes with a submission that was confirmed or ruled out before it came, and so never reaches
// the outbox's signature check. A forged copy has the id of the real transfer, and must not be told its
// status. One that is ruled out gets the status rejected only if this gateway once accepted it, and otherwise
// a refusal.
func (req *request) checkDecided(l *lookup) {
	switch {
	case l.refusal != nil || l.entry != nil && bytes.Equal(l.entry.Transfer, l.transfer):
	case !req.isSigned(l):
		req.refuseSignature(l)
	case l.rejected != "" && req.held(l.id) == nil:
		l.refusal = api.NewProblem(l.rejected, ruledOutDetails[l.rejected])
		l.refusal.Winner = l.winner
	}
}

func outboxRefusal(err error, settings *ledger.Settings, t ledger.Transfer) *api.Problem {
	currency := func() *ledger.Currency { return settings.Currencies().Of(t.Currency()) } // only where it is needed, since a flood is refused here
	switch {
	case errors.Is(err, pool.ErrFeeTooLow) && t.Kind() == ledger.Rekey:
		fee := currency().RekeyFee(t.Approval().Change())
		return api.Needs(api.CodeFeeTooLow, fee, fmt.Sprintf("this change's least fee is now %s; %s", currency().Format(fee), raiseFeeAdvice(t)))
	case errors.Is(err, pool.ErrFeeTooLow):
		return api.Needs(api.CodeFeeTooLow, currency().MinFee, fmt.Sprintf(
			"the least fee is now %s; %s", currency().Format(currency().MinFee), raiseFeeAdvice(t)))
	case errors.Is(err, pool.ErrSpendsReserve), errors.Is(err, pool.ErrOpensBelowReserve):
		return api.Needs(api.CodeBelowReserve, currency().Reserve, fmt.Sprintf(
			"%v, which is now %s; replace the transfer only with the same %s, since it may still confirm", err, currency().Format(currency().Reserve), usedOnce(t)))
	}
	for cause, code := range outboxCodes {
		if errors.Is(err, cause) {
			return api.NewProblem(code, err.Error())
		}
	}
	return problem(err)
}

// usedOnce names what a replacement must share with a transfer, so that only one of them is paid.
func usedOnce(t ledger.Transfer) string {
	if t.HasRef() {
		return "ref"
	}
	return "nonce"
}

func raiseFeeAdvice(t ledger.Transfer) string {
	return fmt.Sprintf("sign the same %[1]s again with that fee, and never a new %[1]s, since this transfer may still confirm if the fee falls", usedOnce(t))
}

// wait replies once the transfers have met the goal, or time is up.
func (s *submission) wait(lookups []*lookup) front.Result {
	s.reconsider(lookups, s.height)
	return s.await(s.goal, lookups, func() (any, error) {
		s.awaitSettledTransfers(lookups, s.old)
		if len(lookups) > 0 {
			s.countWallet(lookups[0])
			defer s.timeAnswer(lookups[len(lookups)-1])
		}
		return s.answer(lookups)
	})
}

func (s *submission) answer(lookups []*lookup) (any, error) {
	if s.privacy != nil {
		s.concealRefusals(lookups)
	}
	if s.batch {
		results, now := s.results(lookups)
		answer := proven{reply: &api.BatchReply{Results: results}, member: "bundle", optional: true}
		if s.proof && len(lookups) == 1 {
			answer.proof, answer.short = s.shortReceipt(lookups[0], verdict{Result: results[0], state: now})
		}
		if s.proof && !answer.short {
			answer.proof = s.attachedBundle(lookups, results, now)
		}
		return answer, nil
	}
	v, refusal := s.conclude(lookups[0])
	if refusal != nil {
		s.metrics.refusals.WithLabelValues(refusal.Code).Inc()
		return nil, refusal
	}
	answer := proven{reply: &v.Result, member: "receipt", optional: true}
	if s.proof {
		answer.proof, answer.short = s.shortReceipt(lookups[0], v)
	}
	if s.proof && !answer.short {
		answer.proof = s.attachedReceipt(lookups[0], v, s.knownSigners)
	}
	return answer, nil
}

// results also returns the one state that all their statuses are from. Others may come and go while a batch is concluded.
func (req *request) results(lookups []*lookup) ([]api.Result, *state) {
	results := make([]api.Result, len(lookups))
	for i, l := range lookups {
		v, refusal := req.conclude(l)
		results[i] = v.Result
		if refusal != nil {
			req.metrics.refusals.WithLabelValues(refusal.Code).Inc()
			results[i] = api.Result{Code: refusal.Code, Retry: &refusal.Retry, Detail: refusal.Detail, Needed: refusal.Needed, Winner: refusal.Winner}
			if l.transfer != nil {
				results[i].ID = v.ID
			}
			if req.explain(refusal).CutOff {
				results[i].Reason = api.ReasonCutOff
			}
		}
	}
	now := req.now()
	for i := range results {
		if r := &results[i]; r.Height > 0 && r.Height <= now.shownHeight() {
			r.Status = now.status(r.Height)
		}
	}
	return results, now
}
