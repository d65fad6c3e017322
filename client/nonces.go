package client

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// refresh reads the account. A wallet's view of it never goes back.
func (w *Wallet) refresh(ctx context.Context) error {
	account, err := w.client.account(ctx, w.Key(), true)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if account.Proof != nil && account.Height >= w.account.Height {
		w.account = account
	}
	return nil
}

// review brings the open transfers up to date with the store and the account. A nonce is freed only
// by proof that its transfer expired. The caller holds w.mu.
func (w *Wallet) review() error {
	if !w.loaded {
		stored, err := w.store.Since(w.account.Nonce)
		if err != nil {
			return err
		}
		for _, t := range stored {
			w.hold(t)
		}
		w.loaded = true
		w.leftOver.Store(len(stored) > 0)
	}
	for nonce, rivals := range w.open {
		w.open[nonce] = slices.DeleteFunc(rivals, func(t ledger.Transfer) bool { return t.ExpiredAt(w.account.Height + 1) })
		if nonce < w.account.Nonce || len(w.open[nonce]) == 0 {
			delete(w.open, nonce)
		}
	}
	return nil
}

func (w *Wallet) hold(t ledger.Transfer) {
	rivals := w.open[t.Nonce()]
	if !slices.ContainsFunc(rivals, func(held ledger.Transfer) bool { return bytes.Equal(held, t) }) {
		w.open[t.Nonce()] = append(rivals, t)
	}
}

// spendable is the balance less what open transfers may take. The caller holds w.mu.
func (w *Wallet) spendable() uint64 {
	free := w.account.Balance
	for _, rivals := range w.open {
		var most uint64
		for _, t := range rivals {
			most = max(most, t.Cost())
		}
		free -= min(free, most)
	}
	return free
}

// save must succeed before a transfer may leave. The caller holds w.mu.
func (w *Wallet) save(records []Record) error {
	if len(records) == 0 {
		return nil
	}
	if err := w.store.Save(records); err != nil {
		w.loaded = false // it may have kept some, whose nonces are then taken
		return fmt.Errorf("the payment may have been stored, so try again only with the same ref: %w", err)
	}
	for _, r := range records {
		w.hold(r.Transfer)
	}
	return nil
}

// filler uses up a nonce and moves no money, but for the least fee. The caller holds w.mu.
func (w *Wallet) filler(nonce uint64) (ledger.Transfer, error) {
	genesis := w.client.Genesis()
	return ledger.Payment{To: w.Key(), Amount: 1, Fee: genesis.Settings.MinFee, Nonce: nonce}.SignWith(genesis.ChainID(), w.signer)
}

// unblock sends what a payment may be queued behind: earlier transfers that nobody waits for any
// more, and that a gateway may have lost. Failing costs only time, since it is called again.
func (w *Wallet) unblock(ctx context.Context) {
	if !w.unblocking.TryLock() {
		return
	}
	defer w.unblocking.Unlock()
	if w.refresh(ctx) != nil {
		return
	}
	if queue, err := w.queue(); err == nil && len(queue) > 0 {
		_, _ = w.client.post(ctx, queue, "", 0)
	}
}

// queue returns the first batch of open transfers, having filled the gaps that expired ones left.
func (w *Wallet) queue() (queue []ledger.Transfer, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.review(); err != nil || len(w.open) == 0 {
		return nil, err
	}
	var fillers []Record
	last := slices.Max(slices.Collect(maps.Keys(w.open)))
	for nonce := w.account.Nonce; nonce <= last && len(queue) < api.MaxBatch; nonce++ {
		if rivals := w.open[nonce]; rivals != nil {
			queue = append(queue, rivals[len(rivals)-1])
		} else {
			filler, err := w.filler(nonce)
			if err != nil {
				return nil, err
			}
			queue, fillers = append(queue, filler), append(fillers, Record{Transfer: filler})
		}
	}
	return queue, w.save(fillers)
}
