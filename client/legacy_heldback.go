package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyport/quillway/ledger"
)

// ResolveHeldBack deals with the stored payments that wait for the head of their round, and that ShareKey would let go unchecked.
// It sends the heads, so that those payments may leave with the next one. If the store proves to be behind, a missing transfer may
// have paid their refs. It then stores a filler to leave in the place of each, and returns how many it has cancelled so.
func (w *Wallet) ResolveHeldBack(ctx context.Context) (cancelled int, _ error) {
	if !w.usesRefs(ctx) {
		if cancelled, err := w.legacy.resolveHeldBack(ctx); !w.usesRefs(ctx) {
			return cancelled, err
		}
	}
	return 0, nil // the fence ends them
}

func (w *legacyWallet) resolveHeldBack(ctx context.Context) (cancelled int, _ error) {
	if w.badKey != nil {
		return 0, w.badKey
	}
	began := time.Now()
	if err := w.refreshIfVouched(ctx, began); err != nil {
		return 0, w.asRefusal(err)
	}
	for !w.usesRefs(ctx) {
		w.mu.Lock()
		held, err := w.heldBack()
		w.mu.Unlock()
		if err != nil || len(held) == 0 {
			return 0, err
		}
		_, first := w.client.newOutcomes(held[:1])
		_, err = w.awaitRound(ctx, began, first)
		w.abandon()
		if isStoreBehind(err) {
			return w.cancelHeldBack()
		} else if err != nil {
			return 0, fmt.Errorf("the account's earlier payments come first, and cannot leave yet: %w", err)
		}
	}
	return 0, errSwitched
}

// heldBack returns the open payments and holds that may not leave yet. The caller holds w.mu.
func (w *legacyWallet) heldBack() (held []ledger.Transfer, _ error) {
	w.resumeTally()
	if err := w.review(); err != nil {
		return nil, err
	}
	for nonce := w.sendable(); nonce < w.end; nonce++ {
		if t := w.newest(nonce); t != nil && !isFiller(t) && !t.Kind().ByFreezer() {
			held = append(held, t)
		}
	}
	return held, nil
}

func (w *legacyWallet) cancelHeldBack() (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	held, err := w.heldBack()
	if err != nil {
		return 0, err
	}
	fillers := make([]Record, len(held))
	for i, t := range held {
		if fillers[i].Transfer, err = w.filler(t.SignedNonce()); err != nil {
			return 0, err
		}
	}
	if err := w.save(fillers); err != nil {
		return 0, err
	}
	return len(fillers), nil
}
