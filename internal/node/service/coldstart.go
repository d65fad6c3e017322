package service

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/node"
)

// StopWaiting has a running signer finish its cold start without the members that are missing, and names them.
func StopWaiting(ctx context.Context, config *Config) (missing string, err error) {
	if _, err := os.ReadDir(config.Votes); err != nil {
		return "", fmt.Errorf("%w; run this on the signer's machine, as the user that runs the signer", err)
	}
	if lock, err := LockFolder(vfs.Default, config.Votes); err == nil {
		return "", errors.Join(errors.New("this signer is not running; start it, and then run this again"), lock.Close())
	}
	return node.StopWaiting(ctx, vfs.Default, config.Votes)
}

// stopWaitingAfter is 0 if the setting is absent.
func (c *Config) stopWaitingAfter() (time.Duration, error) {
	if c.StopWaitingAfter == "" {
		return 0, nil
	}
	after, err := time.ParseDuration(c.StopWaitingAfter)
	if err != nil || after <= 0 {
		return 0, fmt.Errorf(`set stop_waiting_after to a time such as "10m" or "2h", not %q; or remove it, to wait for operators`, c.StopWaitingAfter)
	}
	return after, nil
}
