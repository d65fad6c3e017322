package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/history"
	"github.com/tallyport/quillway/internal/sys/wait"
)

const (
	// watchEvery is how often each gateway is asked for its status, and so how
	// exactly gaps between blocks are known.
	watchEvery = 25 * time.Millisecond
	checkEvery = 100 * time.Millisecond
	// maxSamples bounds the transfers that the checker follows to finality.
	maxSamples  = 4096
	checkerName = "checker"
)

// watch starts the clients that only look on.
func (r *run) watch(ctx context.Context, first []op) {
	for _, g := range r.gateways {
		r.extras.Go(func() { r.watchGateway(ctx, g) })
	}
	r.extras.Go(func() { r.check(ctx) })
	r.extras.Go(func() { r.followSettings(ctx) })
	for i := range r.Subscribers {
		s := r.newSubscriber(i, first)
		r.extras.Go(func() { s.run(ctx) })
	}
}

// watchGateway records each change of a gateway's status, and notices when a
// failed gateway answers again.
func (r *run) watchGateway(ctx context.Context, g *gateway) {
	var last history.Answer
	for {
		try := r.askStatus(ctx, g, nil)
		if ctx.Err() != nil {
			return
		}
		if try.Code == "" && (!try.CutOff || r.ShippedRetries) {
			g.failed.Store(false)
		}
		r.signer.claims.saw(try.Height)
		if try.Answer != last {
			r.recordTry(&history.Record{Op: history.OpStatus}, try)
		}
		last = try.Answer
		wait.For(ctx, watchEvery)
	}
}

// followSettings keeps the load to the pace and the fee in force. What it has signed already it does not replace,
// so a run through a rise needs a Fee that covers it.
func (r *run) followSettings(ctx context.Context) {
	for via := 0; wait.For(ctx, time.Second); via++ {
		var settings api.Settings
		answer := r.try(ctx, r.gateways.pick(via), request{lane: laneWatch, client: r.caller("setup"), path: "/v1/settings"}, &settings)
		if answer.Code == "" {
			r.follow(settings)
		}
	}
}

func (r *run) follow(settings api.Settings) {
	r.signer.fee.Store(max(r.Fee, settings.MinFee))
	r.interval.Store(int64(settings.BlockIntervalMs) * 1000)
}

func (r *run) askStatus(ctx context.Context, g *gateway, c *caller) history.Try {
	path := "/v1/status"
	if c == nil { // it only watches the gateway, which still takes payments in an outage
		path += "?allow_stale=true"
	}
	var status api.Status
	try := r.try(ctx, g, request{lane: laneWatch, client: c, path: path}, &status)
	if try.Code == "" {
		try.Answer = history.Answer{
			Height: status.Height, Hash: status.Hash, CutOff: status.CutOff,
			AnchoredHeight: status.AnchoredHeight, FinalHeight: status.FinalHeight,
			BaseHeight: status.Base.Height, BaseHash: status.Base.Hash,
		}
	}
	return try
}

// recordTry records a request that was sent when due, and only once.
func (r *run) recordTry(record *history.Record, try history.Try) {
	record.DueUs, record.Tries = try.SentUs, []history.Try{try}
	r.finish(record, try.AtUs)
}

// awaitRivals waits by id for each transfer that will race another, before it has been sent, as a
// receiver who was told the id would. The audit checks that the loser's wait hears of its rejection.
func (r *run) awaitRivals(ctx context.Context, ops []op) {
	const waitMs = 4800
	for i := range ops {
		if !ops[i].rival {
			continue
		}
		record, g := &history.Record{Op: history.OpLookup, ID: ops[i].id, WaitMs: waitMs}, r.gateways.pick(ops[i].via)
		r.extras.Go(func() {
			path := fmt.Sprintf("/v1/transfers/%s?wait=confirmed&timeout=%dms", record.ID, waitMs)
			r.recordTry(record, r.lookUp(ctx, g, request{lane: laneSubmit, path: path}))
		})
	}
}

func (r *run) lookUp(ctx context.Context, g *gateway, q request) history.Try {
	var t api.Transfer
	try := r.try(ctx, g, q, &t)
	if try.Code == "" {
		try.Answer = history.Answer{Status: t.Status, Height: t.Height, Hash: t.BlockHash, Depth: t.Depth}
	}
	return try
}

// A checker is the client most likely to catch a gateway out. It moves to the
// next gateway for every request, and asks about the transfers on either side
// of finality: the newest that it was told is final, and the oldest that is not.
type checker struct {
	height atomic.Uint64 // of the newest sample

	mu        sync.Mutex
	sampledAt time.Time
	samples   []string // ids, at most one for each height, oldest first
	final     string
}

func (c *checker) offer(id string, height uint64) {
	if last := c.height.Load(); height <= last || !c.height.CompareAndSwap(last, height) {
		return // all of a block's wallets come here at once, and only one may take the lock
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.samples) < maxSamples && time.Since(c.sampledAt) >= checkEvery { // or quick blocks would leave it ever further behind finality
		c.samples, c.sampledAt = append(c.samples, id), time.Now()
	}
}

// questions returns the ids to ask about next.
func (c *checker) questions() (ids []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.final != "" {
		ids = append(ids, c.final)
	}
	if n := len(c.samples); n > 0 {
		ids = append(ids, c.samples[0], c.samples[n-1])
	}
	return ids
}

func (c *checker) toldFinal(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.samples) > 0 && c.samples[0] == id {
		c.final, c.samples = id, c.samples[1:]
	}
}

// check follows each round of lookups with a status, which names the base tip
// that the audit needs in order to judge any "final" among them.
func (r *run) check(ctx context.Context) {
	c, via := r.caller(checkerName), 0
	next := func() *gateway {
		g := r.gateways.pick(via)
		via = g.index + 1
		return g
	}
	for wait.For(ctx, checkEvery) {
		for _, id := range r.checker.questions() {
			try := r.lookUp(ctx, next(), request{lane: laneWatch, client: c, path: "/v1/transfers/" + id})
			r.recordTry(&history.Record{Op: history.OpLookup, Client: checkerName, ID: id}, try)
			if try.Status == api.Final {
				r.checker.toldFinal(id)
			}
		}
		r.recordTry(&history.Record{Op: history.OpStatus, Client: checkerName}, r.askStatus(ctx, next(), c))
		via++ // so that no question is always put to the same gateway
	}
}
