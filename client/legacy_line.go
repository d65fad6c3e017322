package client

import (
	"container/list"
	"context"
	"time"
)

// The end of an outage wakes all the calls that were waiting to sign, in no order. Nonces are confirmed in order, and a
// busy sender's backlog takes many blocks. So a call that waited a minute would wait for all those blocks too, if it happened to sign last.

// A spot is a call's place in the line of those that have yet to sign.
type spot struct {
	wallet   *legacyWallet
	element  *list.Element
	joinedAt time.Time
	left     chan struct{}
}

// joinLine is for a call that may sign. It must leave when it has.
func (w *legacyWallet) joinLine() *spot {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := &spot{wallet: w, joinedAt: time.Now(), left: make(chan struct{})}
	s.element = w.line.PushBack(s)
	return s
}

func (s *spot) leave() {
	s.wallet.mu.Lock()
	defer s.wallet.mu.Unlock()
	s.wallet.line.Remove(s.element)
	close(s.left)
}

// awaitTurn has a call that was held up let the earlier ones sign first. One of those may be stuck for a reason of its own,
// so it waits only a little over one Patience: the other may be pausing before it asks again.
func (s *spot) awaitTurn(ctx context.Context) {
	patience := s.wallet.client.config.Patience
	if time.Since(s.joinedAt) <= patience {
		return
	}
	patience += patience / 5
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for before := s.before(); before != nil && ctx.Err() == nil; before = s.before() {
		select {
		case <-before.left:
		case <-ctx.Done():
		}
	}
}

func (s *spot) before() *spot {
	s.wallet.mu.Lock()
	defer s.wallet.mu.Unlock()
	if e := s.element.Prev(); e != nil {
		return e.Value.(*spot)
	}
	return nil
}
