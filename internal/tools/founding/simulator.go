package founding

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// simulatorDescriptor is the public file of the base role.
type simulatorDescriptor struct {
	Key ledger.Key `json:"simulator_key"`
}

// ReadSimulator returns the key in the descriptor that Init made for the base role.
func ReadSimulator(path string) (ledger.Key, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return ledger.Key{}, err
	}
	var d simulatorDescriptor
	if codec.DecodeJSON(data, &d) != nil || d.Key == (ledger.Key{}) { // the decoder's error could quote a secret from the wrong file
		return ledger.Key{}, fmt.Errorf("%s is not the base.json that `quillway init base` made", path)
	}
	return d.Key, nil
}

// addSimulatorKey gives a key to a simulator that was set up without one, and leaves the rest of its config as it is.
func (n Node) addSimulatorKey(configPath string) (Made, error) {
	text, err := os.ReadFile(configPath)
	if err != nil {
		return Made{}, err
	}
	made, err := n.makeKeys(n.config())
	if errors.Is(err, fs.ErrExist) {
		return made, fmt.Errorf("%s has a %s that its config does not name; add the line key = '%[2]s' at the top of %s", n.Dir, keyFile, configPath)
	} else if err != nil {
		return made, err
	}
	return made, durable.Overwrite(configPath, fmt.Appendf(nil, "key = '%s'\n%s", keyFile, text), 0o600)
}
