package gateway

import (
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/gateway/front"
)

// A wallet reads its account with no token before it pays, so each such read waits for a round of questions to the signers.
// Reads that come together wait for that as one cohort, with one goroutine between them.

const (
	// cohortOpenFor is small beside the 20 ms between two rounds, since a cohort waits for the round after its last member came.
	cohortOpenFor = 2 * time.Millisecond
	// longestCohort is longer than any round that is answered. Whoever must wait longer does so in awaitSigners.
	longestCohort = 500 * time.Millisecond
)

type cohorts struct {
	mu   sync.Mutex
	open *cohort
}

type cohort struct {
	first, last time.Time // when its members came
	over        front.Event
}

// awaitsVouching reports whether all that a read of the present lacks is the signers' answer to a round since it came.
func (req *request) awaitsVouching() bool {
	view := req.standing()
	return !req.hasToken && !req.allowStale && view.VouchedAt.Before(req.raw.Began) && view.Current(time.Now())
}

// afterVouching puts such a read off until that answer has probably come. It decides nothing: the read must still call awaitPresent.
func (req *request) afterVouching(read func() front.Result) front.Result {
	now := time.Now()
	c := req.joinCohort(now, req.raw.Began)
	req.node.AskSigners()
	req.inline, req.askedAt = false, now
	return front.Result{Pending: front.Pending{Resume: read, Class: front.Reads, Event: &c.over, KeptBytes: waiterBytes}}
}

func (g *Gateway) joinCohort(now, came time.Time) *cohort {
	g.cohorts.mu.Lock()
	defer g.cohorts.mu.Unlock()
	c := g.cohorts.open
	if c == nil || now.Sub(c.first) > cohortOpenFor {
		c = &cohort{first: now}
		g.cohorts.open = c
		go g.awaitRound(c)
	}
	if came.After(c.last) {
		c.last = came
	}
	return c
}

func (g *Gateway) awaitRound(c *cohort) {
	defer c.over.Fire()
	for {
		view, news := g.node.Standing()
		if g.closeCohort(c, view.VouchedAt, view.Lapsed || view.CutOff) {
			return
		}
		select {
		case <-news:
		case <-time.After(lookEvery):
		}
	}
}

// closeCohort reports whether a cohort has waited long enough. If so, nobody else can join it.
func (g *Gateway) closeCohort(c *cohort, vouchedAt time.Time, inVain bool) bool {
	g.cohorts.mu.Lock()
	defer g.cohorts.mu.Unlock()
	over := !vouchedAt.Before(c.last) || inVain || time.Since(c.first) >= longestCohort || g.hasStopped()
	if over && g.cohorts.open == c {
		g.cohorts.open = nil
	}
	return over
}
