package client

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/tallyport/quillway/client/internal/once"
	"github.com/tallyport/quillway/ledger"
)

// A payment with no ref that is open at the switch to rule version 4 is ordered anew, once the fence has ended its transfer. Its new
// ref follows from that transfer's tag. So whoever cancels the old transfer can close that ref, and the ledger decides between the two.

const heirDomain = "quillway/heir-ref/v1"

// An heir is the ref under which such a payment is ordered anew.
type heir struct {
	ref ledger.Ref
	// clear is from before the fence, and so before any transfer could have the ref.
	clear once.Checkpoint
}

// heirRefOf is unnamed, so that no text has it.
func heirRefOf(t ledger.Transfer) ledger.Ref {
	return hashedRef(append([]byte(heirDomain), t.Tag()...))
}

func (w *Wallet) heirOf(t ledger.Transfer) *heir {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &heir{heirRefOf(t), w.unfenced}
}

func hashedRef(preimage []byte) ledger.Ref {
	sum := sha256.Sum256(preimage)
	sum[0] &= 0x7f
	return ledger.Ref(sum[:])
}

// closeHeirs decides the payments of those transfers that the fence has ended, and that had no ref.
func (w *Wallet) closeHeirs(ctx context.Context, outcomes []*Outcome) error {
	fenced := slices.DeleteFunc(slices.Clone(outcomes), func(o *Outcome) bool {
		return !w.client.predatesRefs() || o.Status != Rejected || o.Reason != once.Fenced
	})
	for _, o := range fenced {
		o.Status, o.Reason = Pending, ReasonFenced
	}
	return w.closeRefsOf(ctx, fenced, func(i int) *order {
		return &order{ref: heirRefOf(fenced[i].Transfer), Order: once.Order{Naming: once.Named}}
	})
}
