package postgres

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
)

const (
	// hangsAfter is how long the server lets a credit's transaction be idle. A credit that fails later than this has hung.
	hangsAfter = 5 * time.Second
	// restPerHang is how many times as long as such credits have held the cursor they then leave it to others.
	restPerHang = 5
)

// hangs has the deposits whose last credits hung. To try one again holds all replicas up, and may take the transaction with it.
type hangs struct {
	mu   sync.Mutex
	byID map[ledger.Hash]hang
}

type hang struct {
	cause   error
	restEnd time.Time
}

// watching returns a credit that notes each hang.
func (h *hangs) watching(credit Credit) Credit {
	return func(ctx context.Context, tx pgx.Tx, receipt *client.Receipt) error {
		began := time.Now()
		err := credit(ctx, tx, receipt)
		took := time.Since(began)
		if err == nil && took >= hangsAfter { // it may have been idle for too long
			_, err = tx.Exec(ctx, "SELECT")
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if delete(h.byID, receipt.ID); err != nil && took >= hangsAfter {
			h.byID[receipt.ID] = hang{err, time.Now().Add(restPerHang * took * time.Duration(len(h.byID)+1))}
		}
		return err
	}
}

// resting returns the failure of a deposit's credit, if that hung and is not to be tried yet.
func (h *hangs) resting(id ledger.Hash) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last := h.byID[id]; time.Now().Before(last.restEnd) {
		return last.cause
	}
	return nil
}
