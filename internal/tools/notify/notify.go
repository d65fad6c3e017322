// Package notify tells a firm's servers, by signed webhooks, what each block did to the accounts that it watches.
//
// A block's webhooks and the cursor after it go into a queue on disk in one write, and a webhook leaves the queue once its
// endpoint has taken it. So a crash repeats some and loses none. Memory grows with the accounts, and never with the backlog.
package notify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// DefaultConcurrency carries 5,000 webhooks a second to an endpoint that takes 50 ms.
	DefaultConcurrency = 256
	retryHoleEvery     = 5 * time.Second
	reportEvery        = time.Minute
	// maxUnsynced is how many blocks are read on while the disk syncs earlier ones.
	maxUnsynced = 32
)

// Config says what to watch, and whom to tell.
type Config struct {
	Client  *client.Client
	URL     string // for the accounts that name none
	Secrets []Secret
	Dir     string // of the accounts, the cursor and the queue
	// From is the block to go on from, if it differs from the last that was given. It cannot be beyond the next to be made.
	// Without one, a new folder begins just before its first accounts were added.
	From        uint64
	Wait        client.Status
	Types       []client.ActivityType // nil for all
	Concurrency int                   // of requests to one endpoint
	Log         *slog.Logger
	// CarryOver is the short id of an earlier network. A folder of that one goes on from this one's first block.
	CarryOver string
	Monitor   *Monitor // may be nil

	tuning
}

// A notifier is one call of Run.
type notifier struct {
	Config
	queue    *queue
	courier  *courier
	accounts *accounts
	unsynced chan writtenBlock

	// listing is held to change the accounts, and to read them freely.
	listing sync.Mutex
}

// A writtenBlock is in the queue, and perhaps not yet on the disk.
type writtenBlock struct {
	ledger.Header
	webhooks []webhook
}

// Run delivers webhooks until the context ends, or something fails that no waiting could mend.
func Run(ctx context.Context, config Config) (err error) {
	if config.Monitor == nil {
		config.Monitor = NewMonitor()
	}
	n := &notifier{Config: config, accounts: newAccounts(config.URL), unsynced: make(chan writtenBlock, maxUnsynced)}
	if n.queue, err = openQueue(n.Dir, n.Client.Genesis().ChainID(), n.disk); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.queue.close()) }()
	if err := n.joinChain(); err != nil {
		return err
	}
	n.queue.onLeftOut = func(account ledger.Key) {
		n.Log.Warn("an account stays removed, since its last holder is not known; to watch it again, add it without --same-holder", "account", account.Address())
	}
	if err := n.queue.load(n.accounts); err != nil {
		return err
	}
	if err := n.begin(ctx); err != nil {
		return err
	}
	if err := n.takeChanges(); err != nil {
		return err
	}
	if len(n.accounts.rows) == 0 {
		return fmt.Errorf("%s has no accounts to watch; first run: quillway notify add ACCOUNTS --state %[1]s --create", n.Dir)
	}
	if err := n.inbox().noteNetwork(n.Client.Config()); err != nil {
		return err
	}
	n.courier = newCourier(n.queue, n.accounts, config)
	if err := n.queue.scan(n.courier.restore); err != nil {
		return err
	}
	n.Monitor.running.Store(n)
	n.Log.Info("watching", "accounts", len(n.accounts.rows), "from_block", n.queue.state.Next.Height, "waiting", n.courier.waiting.Load())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.courier.run(ctx, n.takeChanges) })
	group.Go(func() error { return n.follow(ctx) })
	group.Go(func() error { return n.releaseSynced(ctx) })
	return group.Wait()
}

// follow queues each block's webhooks. It never passes a block that it has not got.
func (n *notifier) follow(ctx context.Context) error {
	for reportedAt := time.Now(); ; {
		for block, err := range n.Client.Blocks(ctx, n.queue.state.Next, n.Wait) {
			if hole, ok := errors.AsType[*client.HoleError](err); ok {
				n.Log.Error(fmt.Sprintf("no gateway has block %d, so webhooks stop there; add a gateway that has it, or give it up with --from %d",
					hole.FirstHeight, hole.Next().Height))
				wait.For(ctx, retryHoleEvery)
				break
			} else if err != nil {
				return err
			}
			if err := n.take(ctx, block); err != nil {
				return err
			}
			if time.Since(reportedAt) >= reportEvery {
				reportedAt = time.Now()
				n.listing.Lock()
				n.accounts.forgetRemoved(block.Time())
				n.listing.Unlock()
				n.Log.Info("progress", "block", block.Height, "behind", time.Since(block.Time()).Round(time.Second), "waiting", n.courier.waiting.Load())
			}
		}
	}
}

// take empties the inbox after the block has come, so it watches every account that was added before the block was made.
func (n *notifier) take(ctx context.Context, block *client.Block) error {
	if err := n.takeChanges(); err != nil {
		return err
	}
	n.listing.Lock()
	webhooks, err := n.compose(block)
	n.listing.Unlock()
	if err != nil {
		return err
	}
	state := n.queue.state
	state.Next = block.Next()
	n.courier.number(webhooks)
	if err := n.queue.write(webhooks, state); err != nil {
		return err
	}
	select {
	case n.unsynced <- writtenBlock{block.Header, webhooks}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// releaseSynced lets webhooks go once the disk has them. One sync serves all the blocks that came during the last.
func (n *notifier) releaseSynced(ctx context.Context) error {
	for {
		var blocks []writtenBlock
		select {
		case first := <-n.unsynced:
			blocks = append(blocks, first)
		case <-ctx.Done():
			return ctx.Err()
		}
		for len(n.unsynced) > 0 {
			blocks = append(blocks, <-n.unsynced)
		}
		if err := n.queue.sync(); err != nil {
			return err
		}
		for _, block := range blocks {
			n.courier.release(block.webhooks)
			n.Monitor.queued(&block.Header)
		}
	}
}

func (n *notifier) inbox() inbox { return inbox{cmp.Or(n.disk, vfs.Default), n.Dir} }

func (n *notifier) takeChanges() error {
	n.listing.Lock()
	defer n.listing.Unlock()
	changes, err := n.inbox().empty(func(change []byte, putAt time.Time) error { return n.queue.apply(change, putAt, n.accounts) })
	n.Monitor.accounts.Store(int64(len(n.accounts.rows)))
	if changes > 0 {
		n.Log.Info("the accounts have changed", "accounts", len(n.accounts.rows))
	}
	return err
}
