package doctor

import (
	"cmp"
	"fmt"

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
	}
	if err := cmp.Or(genesisErr, keyErr); err != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("The node that answered has the key %s. The doctor cannot tell whether that is the config's node: %v", c.Key.Short(), err))
	}
	return nil
}
