package chain

import (
	"fmt"
	"syscall"

	"github.com/dustin/go-humanize"
)

// memoryPerAccountBytes is 48 for an account, 8 for its share of the tree and 8 of the index, and 8 for the rest of the node.
const memoryPerAccountBytes = 72

// checkMemory refuses what the kernel would grant, only to kill the process without a word once the pages were used.
func (c *Chain) checkMemory(accounts uint64) error {
	if need, have := accounts*memoryPerAccountBytes, c.config.MemoryBytes; have > 0 && need > have {
		return fmt.Errorf("%w: this network's %s accounts need at least %s, and this node's machine or container has %s; give it more",
			syscall.ENOMEM, humanize.Comma(int64(accounts)), humanize.IBytes(need), humanize.IBytes(have))
	}
	return nil
}
