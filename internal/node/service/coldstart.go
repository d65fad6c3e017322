package service

import (
	"context"
	"errors"
	"fmt"
	"os"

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
