package keyring

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

// LockOrder waits until no other process runs the order with this mark. The lock guards its invented ref and its Ending.
// Take it before the store's, so that other orders can use the store meanwhile.
func (a Account) LockOrder(ctx context.Context, order []byte) (unlock func(), _ error) {
	path := filepath.Join(string(a)+".locks", filepath.Base(a.refPath(order)))
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	for {
		lock := flock.New(path)
		_, _ = lock.TryLock() // one that is free is taken even if the context has ended
		if _, err := lock.TryLockContext(ctx, 20*time.Millisecond); err != nil && !lock.Locked() {
			return nil, fmt.Errorf("another process is paying the same amount to this receiver with no --ref, and holds %s: %w", path, err)
		}
		held, err := lock.Stat()
		if err != nil {
			_ = lock.Close()
			return nil, err
		}
		// Each holder removes the file, so that none is left for every payment. A lock on a removed file keeps nobody out.
		if present, err := os.Stat(path); err == nil && os.SameFile(held, present) {
			return func() { _, _ = os.Remove(path), lock.Close() }, nil
		}
		_ = lock.Close()
	}
}
