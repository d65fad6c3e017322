package load

import (
	"context"

	"github.com/tallyport/quillway/internal/lab/history"
)

func (r *run) startRead(ctx context.Context, o *op) {
	record, account, via := r.newRecord(o), o.from, o.via
	record.Account = o.payload
	if !r.openReads.take(1) {
		r.shed(record)
		return
	}
	ended := func() {
		r.finish(record, r.nowUs())
		r.openReads.give(1)
		r.requests.Done()
	}
	r.requests.Add(1)
	if r.devices == nil || r.Shipped.UnprovenReads {
		r.pursue(ctx, &reading{run: r, read: record, account: account}, r.routeOf(owner{o.client, account, via}), ended)
		return
	}
	go func() {
		r.devices.read(ctx, record, account, via)
		ended()
	}()
}

// A reading is the errand of asking for a balance until there is an answer.
type reading struct {
	*run
	read    *history.Record
	account uint64
	reply   accountReply
}

func (e *reading) next(p proof) (request, any) {
	var query string
	if e.reply = (accountReply{Proof: p}); e.Proofs.On {
		query = "?proof=true"
		e.reply.held, e.reply.offer = e.recall(e.account, p.drawn)
	}
	return request{lane: e.personsLane(laneRead), client: e.caller(e.read.Client), path: "/v1/accounts/" + e.read.Account + query, offer: e.reply.offer, pass: e.passOf(e.account)}, &e.reply
}

func (e *reading) hear(_ context.Context, try *history.Try) bool {
	if try.Code == "" {
		try.Answer = history.Answer{Height: e.reply.Height, Balance: e.reply.Balance, Nonce: e.reply.Nonce}
		if e.Proofs.On {
			try.Proof = e.judgeBalance(&e.reply.Proof, e.account, try.Answer)
		}
		if try.Proof == history.ProofChecked {
			e.held.Store(e.reply.fresh)
		}
	}
	addTry(e.read, *try)
	return !try.Retry && !try.Unproven()
}

// giveUp has nothing to do, since a read is recorded in the same way however it ends.
func (*reading) giveUp() {}
