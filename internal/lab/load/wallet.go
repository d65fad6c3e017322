package load

import (
	"context"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
)

// startTransfers submits one client's transfers together. It never blocks, so
// the plan ends on time whatever the gateways do.
func (r *run) startTransfers(ctx context.Context, ops []*op) {
	open, count := make([]*history.Record, len(ops)), int64(len(ops))
	for i, o := range ops {
		open[i] = r.newRecord(o)
		open[i].Transfer, open[i].Group, open[i].Rival = o.payload, o.group, o.rival
		if count += int64(o.rows / rowsPerOpenTransfer); o.resendAfterUs != 0 {
			r.startResend(ctx, o)
		}
	}
	r.tally.open.Add(int64(len(open) - 1 + max(ops[0].rows, 1))) // a bulk transfer goes alone
	sender := owner{ops[0].client, ops[0].from, ops[0].via}
	if ops[0].batched {
		sender.account = ops[0].submitter
	}
	if !r.openTransfers.take(count) {
		for _, record := range open {
			r.shed(record)
		}
		return
	}
	r.startErrand(ctx, &submission{run: r, open: open, waits: true, sender: sender}, sender, count)
}

// startErrand pursues an errand that counts as so many open transfers, as soon as there is room for one more.
func (r *run) startErrand(ctx context.Context, e errand, o owner, transfers int64) {
	ended := func() {
		r.openTransfers.give(transfers)
		r.submissions.end()
		r.requests.Done()
	}
	r.requests.Add(1)
	r.submissions.run(func() {
		if ctx.Err() == nil {
			r.pursue(ctx, e, r.routeOf(o), ended)
			return
		}
		e.giveUp()
		ended()
	})
}

// A submission is the errand of sending one client's transfers until each is settled.
type submission struct {
	*run
	sender owner
	open   []*history.Record
	waits  bool // for a confirmation
	misses int  // waits that came to nothing

	single singleReply
	batch  batchReply
}

func (s *submission) next(p proof) (request, any) {
	q, query := request{client: s.caller(s.open[0].Client)}, ""
	if s.waits {
		query, q.extra = s.waitQuery(s.misses)
	}
	if s.waits && s.Proofs.On {
		query += "&proof=true"
	}
	if len(s.open) == 1 {
		q.lane, q.path, q.body = s.personsLane(laneSubmit), "/v1/transfers"+query, singleBody(s.open[0].Transfer)
		s.single = singleReply{Receipt: p, sent: s.open[0]}
		return q, &s.single
	}
	q.lane, q.path, q.body = laneSubmit, "/v1/transfers/batch"+query, batchBody(s.open)
	s.batch = batchReply{api.BatchReply{Results: make([]api.Result, 0, len(s.open))}, p}
	return q, &s.batch
}

// answers returns one for each open transfer, or none if the whole try failed.
func (s *submission) answers(try *history.Try) []history.Answer {
	results := s.batch.Results
	if len(s.open) == 1 {
		results = []api.Result{s.single.Result}
	}
	if try.Code == "" && !areAbout(results, s.open) {
		try.Answer = history.Answer{Code: history.CodeBroken, Retry: true}
	}
	if try.Code != "" {
		return nil
	}
	answers := make([]history.Answer, len(results))
	for i, result := range results {
		answers[i] = answerOf(result)
	}
	switch {
	case !s.waits || !s.Proofs.On:
	case len(s.open) > 1:
		s.judgeBundle(&s.batch.Bundle, s.open, answers)
	case answers[0].Saved():
		answers[0].Proof = s.judgeReceipt(&s.single.Receipt, s.open[0].ID, answers[0])
	}
	return answers
}

func (s *submission) hear(ctx context.Context, try *history.Try) bool {
	answers, still, settled := s.answers(try), s.open[:0], make([]*history.Record, 0, len(s.open))
	var tries sharedTries
	for i, record := range s.open {
		if answers != nil {
			try.Answer = answers[i]
			s.noteCutOff(s.gateways[try.Via], try.Answer)
		}
		tries.add(record, try)
		switch {
		case try.Paid() || try.Never():
			if record.DoneUs, settled = try.AtUs, append(settled, record); record.Rows > 0 && try.Paid() {
				record.Transfer = "" // the chain has it, and it would be nearly all of the history
			}
		case !try.Saved():
			still = append(still, record)
		case s.openTransfers.take(1):
			s.startErrand(ctx, &receiptFetch{run: s.run, transfer: record, told: try.Answer}, owner{s.sender.client, s.sender.account, try.Via}, 1)
		default:
			s.shed(record)
		}
		if i == 0 && try.Saved() {
			s.checker.offer(record.ID, try.Height)
		}
	}
	s.recorder.record(settled...)
	if try.Status == api.Pending && !try.CutOff {
		s.misses++
	}
	s.open = still
	return len(still) == 0
}

func (s *submission) giveUp() {
	for _, record := range s.open {
		s.finish(record, s.nowUs())
	}
}

// personsLane is the lane of a single payment or a read.
func (r *run) personsLane(shared lane) lane {
	if r.Connections > 0 {
		return laneOwn
	}
	return shared
}

// areAbout reports whether the results are about these transfers, in order.
func areAbout(results []api.Result, transfers []*history.Record) bool {
	if len(results) != len(transfers) {
		return false
	}
	for i, result := range results {
		if result.Code == "" && result.ID != transfers[i].ID {
			return false
		}
	}
	return true
}

func answerOf(result api.Result) history.Answer {
	return history.Answer{
		Code: result.Code, Retry: result.Retryable(), Status: result.Status, CutOff: result.Reason == api.ReasonCutOff,
		Height: result.Height, Hash: result.BlockHash, Skipped: result.Skipped,
	}
}

// The bodies are put together by hand, since hex needs no escaping.

func singleBody(transfer string) []byte { return []byte(`{"transfer":"` + transfer + `"}`) }

func batchBody(transfers []*history.Record) []byte {
	body := make([]byte, 0, 32+len(transfers)*(len(transfers[0].Transfer)+3))
	body = append(body, `{"transfers":[`...)
	for _, t := range transfers {
		body = append(append(append(body, '"'), t.Transfer...), '"', ',')
	}
	return append(body[:len(body)-1], "]}"...)
}

// startResend plays a nervous wallet, which sends its transfer once more to
// another gateway. What it hears is audited, but never shortens the wait.
func (r *run) startResend(ctx context.Context, o *op) {
	record, via := r.newRecord(o), o.via+1
	record.Op, record.Transfer = history.OpResend, o.payload
	record.DueUs += o.resendAfterUs
	r.extras.Go(func() {
		if !r.sleepUntil(ctx, record.DueUs) {
			return
		}
		s := &submission{run: r, open: []*history.Record{record}}
		q, reply := s.next(proof{})
		try := r.try(ctx, r.gateways.pick(via), q, reply)
		if answers := s.answers(&try); answers != nil {
			try.Answer = answers[0]
		}
		addTry(record, try)
		r.finish(record, try.AtUs)
	})
}

func (r *run) shed(record *history.Record) {
	nowUs := r.nowUs()
	addTry(record, history.Try{SentUs: nowUs, AtUs: nowUs, Answer: history.Answer{Code: history.CodeShed, Retry: true}})
	r.finish(record, nowUs)
}
