package notify

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// An account whose webhook has failed rests for a second, and then twice as long each time, up to 64 s. It never gives up.
	firstRetry   = time.Second
	maxDoublings = 6
	// maxInARow is how many of an account's webhooks are sent before others get their turn.
	maxInARow = 64
	// A request that has taken slowAfter gives up its place among the concurrent ones, so that those which hang hold up few others.
	// With the timeout of 15 s, at most eight times as many are then under way.
	slowAfter = 2 * time.Second
)

// tuning is what tests change.
type tuning struct {
	firstRetry time.Duration
	slowAfter  time.Duration
	disk       vfs.FS
}

// A line is a holder that has webhooks in the queue. Only its first is ever being sent, which keeps them in order.
type line struct {
	holder
	// The numbers from first up to saved are in the queue, and those from there up to end are being written. While first is
	// below saved, the line is with a worker, in a lane, or resting.
	first, saved, end uint64
	failures          uint8
	restsFor          uint8 // ticks
}

// A lane is lines that wait for one endpoint, with workers of its own. So a slow endpoint holds up no other. And each endpoint
// has a second lane for retries, so that accounts which keep failing hold up none that do not.
type lane struct {
	lines   []*line
	workers int
}

type laneID struct {
	url     string
	retries bool
}

// A courier empties the queue.
type courier struct {
	queue       *queue
	sender      *sender
	concurrency int
	tick        time.Duration
	slowAfter   time.Duration
	accounts    *accounts
	waiting     atomic.Int64 // webhooks

	mu      sync.Mutex
	lines   map[holder]*line
	later   map[ledger.Key][]*line // those of the lines that are not of an account's first holder
	lanes   map[laneID]*lane
	resting []*line
	start   func(laneID) // starts a worker; nil unless run is running
}

func newCourier(queue *queue, accounts *accounts, config Config) *courier {
	c := &courier{
		queue: queue, accounts: accounts, concurrency: cmp.Or(config.Concurrency, DefaultConcurrency), tick: cmp.Or(config.firstRetry, firstRetry),
		slowAfter: cmp.Or(config.slowAfter, slowAfter), lines: map[holder]*line{}, later: map[ledger.Key][]*line{}, lanes: map[laneID]*lane{},
	}
	c.sender = newSender(config, c.concurrency)
	return c
}

// restore takes a webhook that an earlier run has left. It is called before run.
func (c *courier) restore(h holder, number uint64) {
	l := c.lines[h]
	if l == nil {
		l = c.openLine(h, number)
		c.resting = append(c.resting, l)
	}
	l.saved, l.end = number+1, number+1
	c.waiting.Add(1)
}

// number gives webhooks their places in their accounts' lines.
func (c *courier) number(webhooks []webhook) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, w := range webhooks {
		l := c.lines[w.holder]
		if l == nil {
			l = c.openLine(w.holder, 0)
		}
		webhooks[i].number, l.end = l.end, l.end+1
	}
}

// release lets webhooks be sent, once they are in the queue.
func (c *courier) release(webhooks []webhook) {
	c.waiting.Add(int64(len(webhooks)))
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range webhooks {
		l := c.lines[w.holder]
		if l.saved++; l.saved == l.first+1 {
			c.schedule(l)
		}
	}
}

// schedule looks up the endpoint each time, so a url that is mended gets what waits. The webhooks of an account
// that has been removed are kept until it comes back. The caller holds c.mu.
func (c *courier) schedule(l *line) {
	id, most := laneID{c.accounts.urlOf(l.account), l.failures > 0}, c.concurrency
	if id.url == "" || c.start == nil {
		c.resting = append(c.resting, l)
		return
	}
	if id.retries {
		most = max(most/4, 1)
	}
	if c.lanes[id] == nil {
		c.lanes[id] = new(lane)
	}
	lane := c.lanes[id]
	if lane.lines = append(lane.lines, l); lane.workers < most {
		lane.workers++
		c.start(id)
	}
}

// run wakes the lines that have rested, once it has taken any changes of their urls. It fails only if the folder does.
func (c *courier) run(ctx context.Context, takeChanges func() error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var workers sync.WaitGroup
	c.mu.Lock()
	c.start = func(id laneID) {
		workers.Go(func() {
			if err := c.work(ctx, id); err != nil {
				fail(err)
			}
		})
	}
	c.mu.Unlock()
	for c.wake(); wait.For(ctx, c.tick); {
		if err := takeChanges(); err != nil {
			fail(err)
			break
		}
		c.wake()
	}
	c.mu.Lock()
	c.start = nil
	c.mu.Unlock()
	workers.Wait()
	c.sender.http.CloseIdleConnections()
	return context.Cause(ctx)
}

func (c *courier) wake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var due []*line
	c.resting = slices.DeleteFunc(c.resting, func(l *line) bool {
		if l.restsFor -= min(l.restsFor, 1); l.restsFor == 0 {
			due = append(due, l)
		}
		return l.restsFor == 0
	})
	for _, l := range due {
		c.schedule(l)
	}
}

func (c *courier) work(ctx context.Context, id laneID) error {
	for ctx.Err() == nil {
		l, first, end := c.next(id)
		if l == nil {
			break
		}
		v, err := c.deliver(ctx, id, l.holder, first, end)
		if err != nil {
			return err
		}
		if c.finish(l, v); v.replaced {
			break
		}
		if v.delivered == 0 && id.retries {
			wait.For(ctx, c.tick/10) // or millions of accounts would keep a core busy with an endpoint that is down
		}
	}
	return nil
}

// next gives a worker a line, and the numbers to send. If there is none, the worker must end.
func (c *courier) next(id laneID) (_ *line, first, end uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lane := c.lanes[id]
	if len(lane.lines) == 0 {
		if lane.workers--; lane.workers == 0 {
			delete(c.lanes, id)
		}
		return nil, 0, 0
	}
	l := lane.lines[0]
	lane.lines[0], lane.lines = nil, lane.lines[1:]
	return l, l.first, min(l.saved, l.first+maxInARow)
}

// A visit is what came of a worker's turn with a line.
type visit struct {
	delivered uint64
	failed    bool
	gaveWay   bool          // to another holder's older webhook
	rest      time.Duration // that the endpoint then asked for
	replaced  bool          // another worker has this one's place, so it must end
}

// deliver sends an account's webhooks until one is slow, or is not taken.
func (c *courier) deliver(ctx context.Context, id laneID, h holder, first, end uint64) (v visit, _ error) {
	for number := first; number < end && !v.replaced; number++ {
		message, err := c.queue.message(h, number)
		if err != nil {
			return v, err
		}
		url, err := c.urlFor(h.account, refIn(message))
		if v.failed = url == ""; v.failed {
			return v, err
		}
		if v.gaveWay, err = c.wouldOvertake(h, message, url); v.gaveWay || err != nil {
			return v, err
		}
		slow := time.AfterFunc(c.slowAfter, func() { c.replaceWorker(id) })
		taken, rest := c.sender.send(ctx, url, h.account, message)
		if v.failed, v.rest, v.replaced = !taken, rest, !slow.Stop(); v.failed {
			break
		}
		if err := c.queue.remove(h, number); err != nil {
			return v, err
		}
		v.delivered++
	}
	return v, nil
}

func (c *courier) replaceWorker(id laneID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.start != nil {
		c.start(id)
	}
}

func (c *courier) finish(l *line, v visit) {
	c.waiting.Add(-int64(v.delivered))
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.first += v.delivered; v.delivered > 0 {
		l.failures = 0
	}
	switch {
	case v.failed:
		longest := uint8(1) << l.failures
		asked := uint8(min((v.rest+c.tick-1)/c.tick+1, 1<<maxDoublings)) // the first tick may come at once
		l.failures, l.restsFor = min(l.failures+1, maxDoublings), max(asked, longest-rand.N(longest/4+1))
		c.resting = append(c.resting, l)
	case v.gaveWay:
		c.resting = append(c.resting, l)
	case l.first < l.saved:
		c.schedule(l)
	case l.first == l.end:
		c.closeLine(l)
	}
}
