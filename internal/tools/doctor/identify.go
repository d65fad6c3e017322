package doctor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tallyport/quillway/internal/node/service"
)

// Identify fails if a checkup comes from another node than a config describes, as when two nodes on one machine have
// the same admin address. Whoever runs the doctor may not be allowed to read the node's key, and then the report says so.
func (r *Report) Identify(c *service.Checkup, config *service.Config) error {
	genesis, genesisErr := service.LoadGenesis(config.Genesis)
	key, keyErr := service.ReadPublicKey(config.Key)
	switch {
	case c.Role != config.Role:
		return fmt.Errorf("it is a %s, not a %s", printable(string(c.Role)), config.Role)
	case genesisErr == nil && c.ChainID != genesis.ChainID():
		return fmt.Errorf("it is on chain %s, not %s", c.ChainID.Short(), genesis.ChainID().Short())
	case keyErr == nil && c.Key != key:
		return fmt.Errorf("its key is %s, not %s", c.Key.Short(), key.Short())
	case keyErr != nil && isAnotherFolder(c.Data, config.Data):
		return fmt.Errorf("its data is in %s, not %s", printable(c.Data), config.Data)
	}
	if err := cmp.Or(genesisErr, keyErr); err != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("The node that answered has the key %s. The doctor cannot tell whether that is the config's node: %v", c.Key.Short(), err))
	}
	return nil
}

// isAnotherFolder allows for links, and for a node in a container, whose path means nothing here.
func isAnotherFolder(reported, configured string) bool {
	its, err := os.Stat(reported)
	if err != nil {
		return errors.Is(err, fs.ErrPermission) && reported != configured
	}
	ours, err := os.Stat(configured)
	return err != nil || !os.SameFile(its, ours)
}
