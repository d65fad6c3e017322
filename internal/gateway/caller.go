package gateway

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/gateway/front"
)

// What is older than the gateway's disk comes from its archive. A request that waits for the bucket holds
// no slot, and no more than a share of the permits that bound such waits.
const (
	archiveCalls          = 128
	archiveCallsPerClient = 8
	// archiveCharge is what a client is charged for each read, since the asking and searching are done outside
	// any slot. Unpacking a page of transfers costs far more, and has a fair queue of its own.
	archiveCharge = 500 * time.Microsecond
)

var errArchiveSlow = api.NewProblem(api.CodeUnavailable, "this gateway's archive is slow or busy; try again, or ask another")

type archiveLimits struct {
	all     *semaphore.Weighted
	clients [256]*semaphore.Weighted // by a hash of the client, so some clients share one
}

func newArchiveLimits() *archiveLimits {
	l := &archiveLimits{all: semaphore.NewWeighted(archiveCalls)}
	for i := range l.clients {
		l.clients[i] = semaphore.NewWeighted(archiveCallsPerClient)
	}
	return l
}

// A caller is a request as its history.Reader sees it.
type caller request

// Await implements history.Caller.
func (c *caller) Await(grown <-chan struct{}) bool { return (*request)(c).pause(grown) }

// Yield implements history.Caller.
func (c *caller) Yield() { (*request)(c).yieldIfDue() }

// Reserve implements history.Caller. If the client's other requests have taken the room, it waits a while for them.
func (c *caller) Reserve(bytes int) error {
	const retryEvery, tries = 100 * time.Millisecond, 50
	req := (*request)(c)
	for try := 1; req.hold(bytes) != nil; try++ {
		if try == tries || req.ctx.Err() != nil {
			return errOverloaded
		}
		req.sleep(nil, retryEvery)
	}
	return nil
}

// AskBucket implements history.Caller.
func (c *caller) AskBucket(longest time.Duration, read func(context.Context) error) (err error) {
	req := (*request)(c)
	if longest <= 0 || req.inline {
		return errArchiveSlow
	}
	ctx, cancel := context.WithTimeout(req.ctx, longest)
	defer cancel()
	ctx = archive.WithTurns(ctx, func(work func()) { req.front.InTurn(req.raw.Client, front.Unpacking, work) })
	req.front.Penalize(req.raw.Client, front.Reads, archiveCharge)
	req.blocked(func() {
		limits := req.archiveLimits
		for _, permits := range []*semaphore.Weighted{limits.clients[req.raw.Client.ID%uint64(len(limits.clients))], limits.all} {
			err = permits.Acquire(ctx, 1)
			if err != nil {
				return
			}
			defer permits.Release(1)
		}
		err = read(ctx)
	})
	switch _, isMissing := errors.AsType[*chain.Missing](err); {
	case err == nil, isMissing, errors.Is(err, archive.ErrDamaged):
		return err
	case ctx.Err() != nil:
		return errArchiveSlow
	}
	req.config.Log.Debug("cannot read the archive", "error", err) // it may name the bucket, which is no client's business
	return api.NewProblem(api.CodeUnavailable, "this gateway cannot read its archive now; try again, or ask another")
}
