package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// A SharedStore is a Store that several wallets of one account use at once, such as the replicas of a service.
// Package postgres has one. Its methods are safe for concurrent use.
//
// A wallet chooses nonces, signs and saves under one Lock. So a nonce is never taken without its signed transfer
// being in the store, where every other wallet finds it and can send it.
type SharedStore interface {
	Store
	// FindAll returns the transfers saved under any of these refs.
	FindAll(ctx context.Context, refs []string) (map[string]ledger.Transfer, error)
	// Lock waits until no other wallet holds the account. The caller gives the account's proven next nonce, and the
	// last transfer that it has seen in the store, or nil. Lock returns the transfers that were saved after that one,
	// in order, leaving out those with lower nonces. The context bounds the lock's methods too.
	Lock(ctx context.Context, nonce uint64, last ledger.Transfer) (Lock, []ledger.Transfer, error)
}

// A Lock is one wallet's turn at a SharedStore. The store may end the turn of a wallet that stalls. Save must then fail.
type Lock interface {
	FindAll(refs []string) (map[string]ledger.Transfer, error)
	// Renew says that the wallet is still at work. It comes before each signature, so it must usually cost nothing.
	Renew() error
	// Save is Store.Save, of all the records or none. Only Unlock may follow it.
	Save([]Record) error
	Unlock()
}

// soleStore lets a wallet treat an ordinary Store as a shared one that nobody else uses.
type soleStore struct {
	Store
	mu     sync.Mutex // a Store takes one call at a time
	loaded bool       // the wallet has been given all that the store holds
}

func share(store Store) SharedStore {
	if shared, ok := store.(SharedStore); ok {
		return shared
	}
	return &soleStore{Store: store}
}

func (s *soleStore) FindAll(_ context.Context, refs []string) (map[string]ledger.Transfer, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return soleLock{s}.FindAll(refs)
}

func (s *soleStore) Lock(_ context.Context, nonce uint64, _ ledger.Transfer) (_ Lock, stored []ledger.Transfer, err error) {
	s.mu.Lock()
	if !s.loaded {
		stored, err = s.Since(nonce)
	}
	if err != nil {
		s.mu.Unlock()
		return nil, nil, err
	}
	s.loaded = true
	return soleLock{s}, stored, nil
}

type soleLock struct{ *soleStore }

func (l soleLock) FindAll(refs []string) (map[string]ledger.Transfer, error) {
	found := map[string]ledger.Transfer{}
	for _, ref := range refs {
		t, err := l.Find(ref)
		if err != nil {
			return nil, err
		}
		found[ref] = t
	}
	return found, nil
}

func (l soleLock) Save(records []Record) error {
	err := l.Store.Save(records)
	l.loaded = err == nil // one that failed may have kept some, whose nonces are then taken
	return err
}

func (soleLock) Renew() error { return nil }
func (l soleLock) Unlock()    { l.mu.Unlock() }

// inTurn runs work that may sign and save. The work holds w.mu and the store's lock, and w.open, w.funds and w.next
// take in all that any wallet has saved.
func (w *Wallet) inTurn(ctx context.Context, work func() error) error {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return fmt.Errorf("earlier payments are still waiting for the store: %w", ctx.Err())
	}
	w.mu.Lock()
	nonce := w.account.Nonce
	w.mu.Unlock()
	lock, saved, err := w.store.Lock(ctx, nonce, w.last)
	if err != nil {
		return err
	}
	defer lock.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, t := range saved {
		w.hold(t)
		delete(w.unpriced, t.Nonce())
		w.last = t
	}
	w.lock, w.inherited = lock, append(w.inherited, saved...)
	w.review()
	return work()
}

// sendInherited sends the open transfers that another process signed, since that process may have died before it sent
// them, and this wallet's nonces come after theirs. It also gives this wallet's gateway an unbroken run of nonces, which
// a gateway needs while blocks are full, so replicas need not agree on a gateway. If it fails, unblock sends them later.
func (w *Wallet) sendInherited(ctx context.Context) {
	w.mu.Lock()
	transfers := w.inherited
	w.inherited = nil
	w.mu.Unlock()
	if len(transfers) == 0 {
		return
	}
	// A recent proof spares the gateway most of those that are confirmed already.
	_ = w.refresh(ctx, time.Now().Add(-w.client.config.Patience))
	w.mu.Lock()
	transfers = slices.DeleteFunc(transfers, w.isSettled)
	w.mu.Unlock()
	for batch := range slices.Chunk(transfers, api.MaxBatch) {
		route, release := w.client.routeFor(batch)
		_, _, _ = route.post(ctx, posting{transfers: batch, since: time.Now()})
		release()
	}
}
