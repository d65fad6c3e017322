package load

import (
	"context"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
)

// startTransfers submits one client's transfers together. It never blocks, so
// the plan ends on time whatever the gateways do.
func (r *run) startTransfers(ctx context.Context, ops []*op) {
	open := make([]*history.Record, len(ops))
	for i, o := range ops {
		open[i] = r.newRecord(o)
		open[i].Transfer, open[i].Group, open[i].Rival = o.payload, o.group, o.rival
		if o.resendAfterUs != 0 {
			r.startResend(ctx, o)
		}
	}
	r.tally.open.Add(int64(len(open)))
	count, via := int64(len(open)), ops[0].via
	if !r.openTransfers.take(count) {
		for _, record := range open {
			r.shed(record)
		}
		return
	}
	r.submissions.run(&r.requests, func() {
		defer r.openTransfers.give(count)
		r.submitUntilSettled(ctx, open, via)
	})
}

// submitUntilSettled sends what is still open to one gateway after another.
func (r *run) submitUntilSettled(ctx context.Context, open []*history.Record, via int) {
	c := r.caller(open[0].Client)
	for tries, misses := 1, 0; ctx.Err() == nil; tries++ {
		g := r.gateways.pick(via)
		query, extra := r.waitQuery(misses)
		try, results := r.submit(ctx, g, request{client: c, path: query, extra: extra}, open)
		still := open[:0]
		for i, record := range open {
			if results != nil {
				try.Answer = answerOf(results[i])
				r.noteCutOff(g, results[i])
			}
			addTry(record, try)
			if !try.Saved() && !try.Never() {
				still = append(still, record)
				continue
			}
			r.finish(record, try.AtUs)
			if i == 0 && try.Saved() {
				r.checker.offer(record.ID, try.Height)
			}
		}
		open, via = still, g.index+1
		if len(open) == 0 {
			return
		}
		if try.Status == api.Pending && !try.CutOff {
			misses++
		}
		r.pause(ctx, try, tries)
	}
	for _, record := range open {
		r.finish(record, r.nowUs())
	}
}

// submit completes a request whose path is only a query. It returns a result for each transfer, or
// none if the whole request failed.
func (r *run) submit(ctx context.Context, g *gateway, q request, transfers []*history.Record) (history.Try, []api.Result) {
	var try history.Try
	var reply api.BatchReply
	if len(transfers) == 1 {
		reply.Results = make([]api.Result, 1)
		q.lane, q.path, q.body = laneSubmit, "/v1/transfers"+q.path, singleBody(transfers[0].Transfer)
		try = r.try(ctx, g, q, &reply.Results[0])
	} else {
		q.lane, q.path, q.body = laneSubmit, "/v1/transfers/batch"+q.path, batchBody(transfers)
		try = r.try(ctx, g, q, &reply)
	}
	if try.Code == "" && !answers(reply.Results, transfers) {
		try.Answer = history.Answer{Code: history.CodeBroken, Retry: true}
	}
	if try.Code != "" {
		return try, nil
	}
	return try, reply.Results
}

// answers reports whether the results are about these transfers, in order.
func answers(results []api.Result, transfers []*history.Record) bool {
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
		Height: result.Height, Hash: result.BlockHash,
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
		try, results := r.submit(ctx, r.gateways.pick(via), request{client: r.caller(record.Client)}, []*history.Record{record})
		if results != nil {
			try.Answer = answerOf(results[0])
		}
		addTry(record, try)
		r.finish(record, try.AtUs)
	})
}

func (r *run) startRead(ctx context.Context, o *op) {
	record, account, via := r.newRecord(o), o.from, o.via
	record.Account = o.payload
	if !r.openReads.take(1) {
		r.shed(record)
		return
	}
	r.requests.Go(func() {
		defer r.openReads.give(1)
		if r.devices != nil && !r.Shipped.UnprovenReads {
			r.devices.read(ctx, record, account, via)
		} else {
			r.readUntilAnswered(ctx, record, via)
		}
		r.finish(record, r.nowUs())
	})
}

func (r *run) readUntilAnswered(ctx context.Context, record *history.Record, via int) {
	q := request{lane: laneRead, client: r.caller(record.Client), path: "/v1/accounts/" + record.Account}
	for tries := 1; ; tries++ {
		var account api.Account
		try := r.try(ctx, r.gateways.pick(via), q, &account)
		if try.Code == "" {
			try.Answer = history.Answer{Height: account.Height, Balance: account.Balance, Nonce: account.Nonce}
		}
		addTry(record, try)
		if !try.Retry || !r.pause(ctx, try, tries) {
			return
		}
		via = try.Via + 1
	}
}

func (r *run) shed(record *history.Record) {
	nowUs := r.nowUs()
	addTry(record, history.Try{SentUs: nowUs, AtUs: nowUs, Answer: history.Answer{Code: history.CodeShed, Retry: true}})
	r.finish(record, nowUs)
}
