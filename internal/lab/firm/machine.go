package firm

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/sys/wait"
)

// A Machine pays the firm's orders through the Go client, with a store in a file.
type Machine struct {
	Name   string
	Books  *Books
	Key    ed25519.PrivateKey
	Folder string
	// Connect returns a client that remembers nothing, as after a restart.
	Connect func() (*client.Client, error)
	// Interval is that of the blocks, and sets the machine's pace.
	Interval time.Duration
	Random   *rand.Rand

	disk disk
}

// Run lives one short life after another, until the context ends. An error is one that no fault explains.
func (m *Machine) Run(ctx context.Context) error {
	m.disk.folder = m.Folder
	for ctx.Err() == nil {
		err := m.boot(ctx, func(c *client.Client, w *client.Wallet) error {
			life, crash := context.WithTimeout(ctx, m.intervals(m.Random, 8))
			defer crash()
			return m.work(life, c, w)
		})
		if err != nil {
			return err
		}
		if err := m.disk.befall(m.Random, m.Books); err != nil {
			return err
		}
	}
	return nil
}

// Settle orders everything again, and returns once each order has a definite end.
func (m *Machine) Settle(ctx context.Context) error {
	for open := slices.Clone(m.Books.Orders()); len(open) > 0; {
		err := m.boot(ctx, func(_ *client.Client, w *client.Wallet) (err error) {
			open, err = m.pay(ctx, w, open, 0)
			return err
		})
		if err != nil || ctx.Err() != nil {
			return fmt.Errorf("%s left %d orders open: %w", m.Name, len(open), errors.Join(err, ctx.Err()))
		}
	}
	return nil
}

// boot opens a wallet for one life. If that ends with a store that is behind, the operator mends it.
func (m *Machine) boot(ctx context.Context, live func(*client.Client, *client.Wallet) error) error {
	c, err := m.Connect()
	if err = errors.Join(err, os.MkdirAll(m.Folder, 0o700)); err != nil {
		return err
	}
	store, err := client.OpenFileStore(context.WithoutCancel(ctx), filepath.Join(m.Folder, "store"))
	if err != nil {
		return err
	}
	w := c.NewWallet(m.Key, store)
	err = live(c, w)
	if behind, ok := errors.AsType[*client.StoreBehindError](err); ok {
		err = m.reconcile(ctx, w, behind)
	}
	if err = errors.Join(unexplained(err), store.Close()); err != nil {
		return fmt.Errorf("%s: %w", m.Name, err)
	}
	return nil
}

// unexplained drops an error that a crash or a stale store accounts for.
func unexplained(err error) error {
	if _, behind := errors.AsType[*client.StoreBehindError](err); behind || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return nil
	}
	return err
}

// reconcile does as the guide says: it finds each missing payment in the books, by its memo.
func (m *Machine) reconcile(ctx context.Context, w *client.Wallet, behind *client.StoreBehindError) error {
	missing, err := w.Missing(ctx, behind)
	if err != nil {
		return nil //nolint:nilerr // a fault may have taken the history away, so the next life tries again
	}
	var paid []client.Record
	orders := m.Books.Orders()
	for _, outcome := range missing {
		if i := slices.IndexFunc(orders, func(o Order) bool { return o.Memo == string(outcome.Transfer.Memo()) }); i >= 0 {
			paid = append(paid, client.Record{Ref: orders[i].Ref, Transfer: outcome.Transfer})
		}
	}
	m.Books.count(Reconciled)
	if err := w.Reconcile(ctx, behind, paid); ctx.Err() == nil {
		return err
	}
	return nil // it was cut short, and the next life tries again
}

// work makes overlapping calls until the machine crashes.
func (m *Machine) work(ctx context.Context, c *client.Client, w *client.Wallet) error {
	failures := make([]error, 1+m.Random.IntN(3))
	var callers sync.WaitGroup
	for i := range failures {
		random := rand.New(rand.NewPCG(m.Random.Uint64(), 0))
		callers.Go(func() {
			for failures[i] == nil && wait.For(ctx, m.intervals(random, 1)) {
				failures[i] = m.call(ctx, c, w, random)
			}
		})
	}
	callers.Wait()
	if i := slices.IndexFunc(failures, func(err error) bool { return unexplained(err) != nil }); i >= 0 {
		return failures[i]
	}
	return errors.Join(failures...)
}

// call pays some orders. If the ledger keeps all their refs, it may withdraw them or give them a deadline instead.
func (m *Machine) call(ctx context.Context, c *client.Client, w *client.Wallet, random *rand.Rand) (err error) {
	orders := m.Books.draw(random, 1+random.IntN(2)*random.IntN(8))
	var expires time.Duration
	switch draw := random.IntN(8); {
	case slices.ContainsFunc(orders, func(o Order) bool { return !o.onTheChain }):
	case draw == 0:
		m.Books.count(Cancelled)
		var refs []string
		for _, order := range orders {
			refs = append(refs, order.Ref)
		}
		outcomes, err := w.CloseRefs(ctx, client.ReasonCancelled, refs...)
		m.record(orders, outcomes)
		return err
	case draw == 1:
		m.Books.count(Cancelled)
		expires = time.Second + m.intervals(random, 2)
	case draw == 2:
		ref, err := w.NewRef(ctx)
		if err != nil {
			return err
		}
		orders = append(orders, m.Books.add(ref))
	}
	_, err = m.pay(ctx, w, orders, expires)
	return err
}

// pay returns the orders that are still open.
func (m *Machine) pay(ctx context.Context, w *client.Wallet, orders []Order, expires time.Duration) (open []Order, err error) {
	payments := make([]client.Payment, len(orders))
	for i, order := range orders {
		payments[i] = client.Payment{Ref: order.Ref, To: order.To, Amount: order.Amount, Memo: []byte(order.Memo), Expires: expires}
	}
	outcomes, err := w.SendAll(ctx, payments, client.Options{})
	return m.record(orders, outcomes), err
}

func (m *Machine) record(orders []Order, outcomes []client.Outcome) (open []Order) {
	for i, order := range orders {
		if i >= len(outcomes) || !m.Books.told(m.Name, order, outcomes[i].Status, outcomes[i].ID) {
			open = append(open, order)
		}
	}
	return open
}

// intervals draws a time of up to so many blocks.
func (m *Machine) intervals(random *rand.Rand, most int) time.Duration {
	return time.Duration(1 + random.Int64N(int64(most)*int64(m.Interval)))
}
