package postgres

import (
	"context"
	"sync"

	"github.com/tallyport/quillway/client"
)

// signedOrders says when a refusal may reject an order. A restore may have lost that order's transfer, which no proof shows while it
// is pending. The wallet then sets funds aside for open transfers that the lost one can still beat. So a refusal counts only if none
// was open, or once a transfer that this term has signed is confirmed, since that has taken the nonce of any lost one.
type signedOrders struct {
	mu       sync.Mutex
	open     map[string]bool // by ref, and true for those that this term has signed
	added    int
	hasNonce bool
}

func (s *signedOrders) add(ref string, inThisTerm bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, isOpen := s.open[ref]; !isOpen && ref != "" { // a higher fee takes no other nonce
		s.open[ref] = inThisTerm
		s.added++
	}
}

func (s *signedOrders) remove(ref string, isPaid bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasNonce = s.hasNonce || isPaid && s.open[ref]
	delete(s.open, ref)
}

// watch comes before a call of the wallet. Its result comes after, and says whether that call's refusal counts.
func (s *signedOrders) watch() (counts func() bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hadNonce, wereOpen, added := s.hasNonce, len(s.open) > 0, s.added
	return func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return hadNonce || !wereOpen && added == s.added
	}
}

// await reports whether a refusal could count, before the context has ended. The refused order does not wait for itself.
func (s *signedOrders) await(ctx context.Context, refused client.Payment) bool {
	for s.remove(refused.Ref, false); !s.watch()(); {
		if !sleep(ctx, pollEvery) {
			return false
		}
	}
	return ctx.Err() == nil
}
