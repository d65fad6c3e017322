package client

import (
	"context"
	"fmt"

	"github.com/tallyport/quillway/ledger"
)

// An EarlierOpenError says that nothing was cancelled, because payments with lower nonces are still open. Nonces are used in
// order, so those must be paid first, or be cancelled too.
type EarlierOpenError struct {
	Transfers []ledger.Transfer // by nonce
}

func (e *EarlierOpenError) Error() string {
	return fmt.Sprintf("nothing was cancelled, since earlier payments are still open (%d, from nonce %d); cancel those too, or send them first",
		len(e.Transfers), e.Transfers[0].SignedNonce())
}

// Cancel races a pending transfer with a payment of 1 to the wallet itself, under the same nonce, and returns what became of
// the transfer: Rejected, or confirmed after all. It sends no other payment, so if earlier ones are open the error is
// an *EarlierOpenError. While the store is behind, a transfer that has lost stays Pending, as it does in Send.
func (w *Wallet) Cancel(ctx context.Context, t ledger.Transfer) (Outcome, error) {
	outcomes, err := w.CancelAll(ctx, []ledger.Transfer{t})
	if len(outcomes) == 0 {
		return Outcome{}, err
	}
	return outcomes[0], err
}

// CancelAll is Cancel for many transfers at once, with outcomes in their order.
func (w *Wallet) CancelAll(ctx context.Context, transfers []ledger.Transfer) ([]Outcome, error) {
	return w.legacy.cancelAll(ctx, transfers)
}
