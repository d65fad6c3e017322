package notify

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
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
	blameAfter time.Duration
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
	failsAtUsualURL   bool
	refusals
	gone *gone
}

// refusals are those of a line's first message, in a row.
type refusals struct {
	count   uint8  // up to patience
	probes  uint64 // the later messages that have been tried in its place
	crashes crashes
}

// gone says that an endpoint has answered a line with 410, which asks a sender to stop.
type gone struct {
	url      string // of the account then
	saved    uint64
	restsFor int // ticks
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
	blameAfter  time.Duration
	endpoints   sync.Map // url -> *endpoint
	accounts    *accounts
	waiting     atomic.Int64 // webhooks

	mu      sync.Mutex
	lines   map[holder]*line
	later   map[ledger.Key][]*line // those of the lines that are not of an account's first holder
	aside   map[ledger.Key][]*line // those that were set aside
	lanes   map[laneID]*lane
	resting []*line
	failing int // lines whose last visit failed at the usual url
	// nextAside is above the since of every line that was set aside.
	nextAside uint32
	start     func(laneID) // starts a worker; nil unless run is running
}

func newCourier(queue *queue, accounts *accounts, config Config) *courier {
	c := &courier{
		nextAside: firstAside, queue: queue, accounts: accounts, concurrency: cmp.Or(config.Concurrency, DefaultConcurrency), tick: cmp.Or(config.firstRetry, firstRetry),
		slowAfter: cmp.Or(config.slowAfter, slowAfter), blameAfter: cmp.Or(config.blameAfter, blameAfter),
		lines: map[holder]*line{}, later: map[ledger.Key][]*line{}, aside: map[ledger.Key][]*line{}, lanes: map[laneID]*lane{},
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
	l.saved, l.end, c.nextAside = number+1, number+1, max(c.nextAside, h.since+1)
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
	if id.url == "" {
		c.noteFailing(l, false)
	}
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
		l.restsFor -= min(l.restsFor, 1)
		if g := l.gone; g != nil {
			if g.restsFor--; g.restsFor > 0 && g.saved == l.saved && g.url == c.accounts.urlOf(l.account) {
				return false
			}
			l.gone = nil
		}
		if l.restsFor == 0 {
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
		l, v := c.next(id)
		if l == nil {
			break
		}
		if err := c.deliver(ctx, l.holder, &v); err != nil {
			return err
		}
		if c.finish(l, v); v.replaced {
			break
		}
		if !v.progressed && id.retries {
			wait.For(ctx, c.tick/10) // or millions of accounts would keep a core busy with an endpoint that is down
		}
	}
	return nil
}

// next gives a worker a line, and begins its visit. If there is none, the worker must end.
func (c *courier) next(id laneID) (*line, visit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lane := c.lanes[id]
	if len(lane.lines) == 0 {
		if lane.workers--; lane.workers == 0 {
			delete(c.lanes, id)
		}
		return nil, visit{}
	}
	l := lane.lines[0]
	lane.lines[0], lane.lines = nil, lane.lines[1:]
	return l, visit{lane: id, first: l.first, saved: l.saved, refusals: l.refusals}
}

// A visit is a worker's turn with a line, and what came of it.
type visit struct {
	lane         laneID
	first, saved uint64 // of the line, when it began
	refusals

	delivered   uint64
	progressed  bool // some message has left the line, if only a piece
	failed      bool
	url         string        // of its last message, or empty if the account is removed
	isSearching bool          // for the entry on which the endpoint crashes
	gaveWay     bool          // to another holder's older webhook
	isGone      bool          // see gone
	rest        time.Duration // that the endpoint then asked for
	replaced    bool          // another worker has this one's place, so it must end
}

// noteFailure reports whether the endpoint has now refused the message too often for a slip.
func (v *visit) noteFailure(r reply) (isStubborn bool) {
	if v.count = min(v.count+1, patience); !isRefusal(r.status) {
		v.count = 0
	}
	isStubborn = v.count == patience
	v.failed, v.rest, v.isGone = true, r.rest, isStubborn && r.status == http.StatusGone
	return isStubborn
}

// noteProgress keeps the count of refusals, so that the search for a refused entry does not wait anew for each of a webhook's pieces.
func (v *visit) noteProgress() { v.progressed, v.failed, v.isGone, v.probes = true, false, false, 0 }

// deliver sends an account's webhooks until one is slow, or is not taken.
func (c *courier) deliver(ctx context.Context, h holder, v *visit) error {
	for number := v.first; number < min(v.saved, v.first+maxInARow) && !v.replaced; number++ {
		message, err := c.queue.message(h, number)
		if err != nil {
			return err
		}
		url, err := c.urlFor(h.account, refIn(message))
		if v.url, v.failed = url, url == ""; v.failed {
			return err
		}
		if v.gaveWay, err = c.wouldOvertake(h, message, url); v.gaveWay || err != nil {
			return err
		}
		if done, err := c.deliverPieces(ctx, v, place{h, number}, url, message); !done || err != nil {
			return err
		}
		v.delivered, v.refusals = v.delivered+1, refusals{}
	}
	return nil
}

// send has another worker take this one's place if the request is slow.
func (c *courier) send(ctx context.Context, v *visit, url string, account ledger.Key, message []byte) reply {
	if !v.replaced {
		lane := v.lane
		slow := time.AfterFunc(c.slowAfter, func() { c.replaceWorker(lane) })
		defer func() { v.replaced = !slow.Stop() }()
	}
	return c.sender.send(ctx, url, account, message)
}

func (c *courier) replaceWorker(id laneID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.start != nil {
		c.start(id)
	}
}

// noteFailing ends the usual url's failure once no line fails there, as when their urls are mended. The caller holds c.mu.
func (c *courier) noteFailing(l *line, fails bool) {
	switch {
	case fails == l.failsAtUsualURL:
	case fails:
		c.failing++
	default:
		if c.failing--; c.failing == 0 && c.sender.monitor != nil {
			c.sender.monitor.failingSince.Store(nil)
		}
	}
	l.failsAtUsualURL = fails
}

func (c *courier) finish(l *line, v visit) {
	c.waiting.Add(-int64(v.delivered))
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.first, l.refusals = l.first+v.delivered, v.refusals; v.progressed {
		l.failures = 0
	}
	c.noteFailing(l, v.failed && v.url == c.accounts.usualURL)
	if v.isGone {
		l.gone = &gone{c.accounts.urlOf(l.account), v.saved, goneRest}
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
