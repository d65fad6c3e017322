package service

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/internal/finality"
	"github.com/tallyport/quillway/internal/node"
	"github.com/tallyport/quillway/ledger"
)

// checkLoserIsSetAside fails for a gateway whose chain has been deleted, while its bucket may still have that chain. After a rival
// chain it would fetch the loser back, and halt the other nodes again. One that never saw the rival has no alarm to go by.
func (c *Config) checkLoserIsSetAside(ctx context.Context) error {
	options, err := c.ArchiveOptions()
	if _, noChain := os.Stat(filepath.Join(c.Data, "chain")); options == nil || !errors.Is(noChain, fs.ErrNotExist) {
		return err
	}
	dispute, err := finality.ReadDispute(vfs.Default, filepath.Join(c.Data, node.FinalityDir))
	if err != nil {
		return err
	}
	from := `with --from at the block where the chains fork, or else at the one after the gateways' final_height. ` +
		`If no rival chain is why its chain was deleted, start it instead, and run this once it has the chain again`
	if dispute == nil {
		dispute = new(finality.Dispute)
	} else {
		from = fmt.Sprint("with --from at the block where the chains fork, or else at ", dispute.Final+1)
	}
	genesis, err := LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	var key ledger.Key
	if keys, err := LoadKeys(c.Role, c.Key); err == nil { // it matters only to a guest
		key = keys.Key()
	}
	switch holds, err := archive.MayHoldLoser(ctx, options.Bucket, key, genesis, dispute.Final, dispute.Rivals); {
	case err != nil:
		return fmt.Errorf("this gateway's bucket may still have the chain that it gave up, and cannot be read; mend it, or give the gateway an empty one: %w", err)
	case holds:
		return fmt.Errorf("this gateway's bucket may still have the chain that it gave up, and it would fetch that back. "+
			"First run `quillway bucket set-aside` with its config, and %s", from)
	}
	return nil
}
