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
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

const (
	// DefaultConcurrency carries 5,000 webhooks a second to an endpoint that takes 50 ms.
	DefaultConcurrency = 256
	retryInputEvery    = 5 * time.Second
	settleFor          = 10 * time.Second
	reportEvery        = time.Minute
)

// Config says what to watch, and whom to tell.
type Config struct {
	Client   *client.Client
	Accounts string // the path of a sheet: address, and perhaps ref and url
	URL      string // for the accounts that name none
	Secrets  []Secret
	Dir      string // of the cursor and the queue
	// From is the block to go on from, if it differs from the last that was given. Without one, a new folder begins at the tip.
	From        uint64
	Wait        client.Status
	Types       []client.ActivityType // nil for all
	Concurrency int                   // of requests to one endpoint
	Log         *slog.Logger

	tuning
}

// A notifier is one call of Run.
type notifier struct {
	Config
	queue   *queue
	courier *courier
	// accounts has all that the file had when the blocks before coversBelow were made.
	accounts    *accounts
	coversBelow uint64
	settled     *accounts // the last reading that was seen to lie still
}

// Run delivers webhooks until the context ends, or something fails that no waiting could mend.
func Run(ctx context.Context, config Config) (err error) {
	n := &notifier{Config: config}
	if n.accounts, err = readAccounts(n.Accounts, n.URL); err != nil {
		return err
	}
	if n.queue, err = openQueue(n.Dir, n.Client.Genesis().ChainID(), n.disk); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.queue.close()) }()
	n.courier = newCourier(n.queue, n.accounts, config)
	if err := n.queue.scan(n.courier.restore); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.courier.run(ctx) })
	group.Go(func() error { return n.follow(ctx) })
	return group.Wait()
}

// follow queues each block's webhooks. It never passes a block that it has not got.
func (n *notifier) follow(ctx context.Context) error {
	if err := n.begin(ctx); err != nil {
		return err
	}
	n.Log.Info("watching", "accounts", len(n.accounts.rows), "from_block", n.queue.state.Next.Height, "waiting", n.courier.waiting.Load())
	for reportedAt := time.Now(); ; {
		for block, err := range n.Client.Blocks(ctx, n.queue.state.Next, n.Wait) {
			if hole, ok := errors.AsType[*client.HoleError](err); ok {
				n.Log.Error(fmt.Sprintf("no gateway has block %d, so webhooks stop there; add a gateway that has it, or give it up with --from %d",
					hole.FirstHeight, hole.Next().Height))
				wait.For(ctx, retryInputEvery)
				break
			} else if err != nil {
				return err
			}
			if err := n.take(ctx, block); err != nil {
				return err
			}
			if time.Since(reportedAt) >= reportEvery {
				reportedAt = time.Now()
				n.Log.Info("progress", "block", block.Height, "behind", time.Since(block.Time()).Round(time.Second), "waiting", n.courier.waiting.Load())
			}
		}
	}
}

// begin moves the cursor only for a From that is new, so a service may keep the flag through its restarts.
func (n *notifier) begin(ctx context.Context) (err error) {
	state := n.queue.state
	switch {
	case n.From != 0 && n.From != state.From:
		state.From, state.Next = n.From, client.BlockCursor{Height: n.From}
	case state.Next.Height == 0:
		if state.Next, err = n.Client.Tip(ctx); err != nil {
			return err
		}
	}
	return n.queue.add(nil, state)
}

func (n *notifier) take(ctx context.Context, block *client.Block) error {
	if err := n.refresh(ctx, block.Height); err != nil {
		return err
	}
	for n.needsUnendedRow(block) && !n.settles(ctx, n.accounts) {
		n.coversBelow = 0
		if err := cmp.Or(ctx.Err(), n.refresh(ctx, block.Height)); err != nil {
			return err
		}
	}
	webhooks, state := compose(block, n.accounts, n.Config), n.queue.state
	state.Next = block.Next()
	n.courier.number(webhooks)
	if err := n.queue.add(webhooks, state); err != nil {
		return err
	}
	n.courier.release(webhooks)
	return nil
}

// refresh sees to it that every account which was in the file when a block was made is watched. A file that cannot be read
// holds the block up, since it may have new accounts. One reading serves all blocks so far, so a large file that keeps
// changing cannot leave the feed ever further behind.
func (n *notifier) refresh(ctx context.Context, height uint64) error {
	for height >= n.coversBelow && !n.accounts.isCurrent(n.Accounts) {
		brief, cancel := context.WithTimeout(ctx, retryInputEvery)
		tip, _ := n.Client.Tip(brief) // even if it fails, that is a height which the chain has reached
		cancel()
		accounts, err := readAccounts(n.Accounts, n.URL)
		if err == nil && !n.isWhole(ctx, accounts) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			continue
		} else if err == nil {
			n.accounts, n.coversBelow = accounts, max(tip.Height, height+1)
			n.courier.accounts.Store(accounts)
			n.Log.Info("read the accounts again", "accounts", len(accounts.rows))
			break
		}
		n.Log.Error("new webhooks wait until the accounts can be read", "error", err)
		if !wait.For(ctx, cmp.Or(n.firstRetry, retryInputEvery)) {
			return ctx.Err()
		}
	}
	return nil
}

// isWhole waits to see whether a file that was written over, and has lost or changed a row, is still being written. Half
// of it would drop the other accounts' webhooks, and could end in half a ref.
func (n *notifier) isWhole(ctx context.Context, read *accounts) bool {
	if !os.SameFile(read.file, n.accounts.file) || read.keepsAll(n.accounts) {
		return true
	}
	return n.settles(ctx, read)
}

// needsUnendedRow reports whether a block concerns a last row that may still be growing, and could give half a ref.
func (n *notifier) needsUnendedRow(block *client.Block) bool {
	a := n.accounts
	if !a.unended || a == n.settled || time.Since(a.file.ModTime()) > cmp.Or(n.settleFor, settleFor) && a.isCurrent(n.Accounts) {
		return false
	}
	for range block.Activity(func(account ledger.Key) bool { return account == a.last }) {
		return true
	}
	return false
}

// settles waits, and reports whether the file has stayed as it was read.
func (n *notifier) settles(ctx context.Context, read *accounts) bool {
	n.Log.Warn("the accounts may be half written, so new webhooks wait until the file has settled; to avoid the wait, end its last line, and rename a new file over it")
	for began := time.Now(); time.Since(began) < cmp.Or(n.settleFor, settleFor); {
		if !wait.For(ctx, cmp.Or(n.firstRetry, firstRetry)) || !read.isCurrent(n.Accounts) {
			return false
		}
	}
	n.settled = read
	return true
}
