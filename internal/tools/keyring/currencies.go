package keyring

import (
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyport/quillway/internal/sys/durable"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

func (k Keyring) currenciesPath(chainID ledger.Hash) string {
	return filepath.Join(string(k), "chains", chainID.String(), "currencies")
}

// Currencies returns those that were last noted, or none. Only their codes and decimals are sure to be current.
func (k Keyring) Currencies(chainID ledger.Hash) ledger.Currencies {
	const hashBytes = len(ledger.Hash{})
	if data, _ := os.ReadFile(k.currenciesPath(chainID)); len(data) > hashBytes {
		if settings, err := ledger.ParseSettings(data[hashBytes:], ledger.Hash(data)); err == nil {
			return settings.Currencies()
		}
	}
	return nil
}

// NoteCurrencies keeps proven settings, so that a command can read and write amounts while no gateway answers.
func (k Keyring) NoteCurrencies(chainID ledger.Hash, settings *ledger.Settings) error {
	if err := durable.MakeDir(vfs.Default, filepath.Dir(k.currenciesPath(chainID))); err != nil {
		return err
	}
	hash := settings.Hash()
	return durable.Overwrite(k.currenciesPath(chainID), codec.Append(hash[:], settings), 0o600)
}
