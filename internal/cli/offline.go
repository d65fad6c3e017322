package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// offlineFlags say what a command that asks no gateway trusts.
type offlineFlags struct{ genesis, signers, settings string }

func (f *offlineFlags) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.genesis, "genesis", "", "the network's genesis `file` (default: $QUILLWAY_GENESIS"+forLab(", or the running devnet's)", ")"))
	cmd.Flags().StringVar(&f.settings, "settings", "", "a `file` from \"quillway settings show --out\", which proves the currencies that the genesis lacks (default: $QUILLWAY_SETTINGS)")
	bindSigners(cmd, &f.signers)
}

// An offline is all that can be known of a network without asking it.
type offline struct {
	currencies
	genesis  *ledger.Genesis
	verifier *ledger.Verifier
	local    localDevnet // if the genesis is a devnet's by default
}

func (f *offlineFlags) open(ctx context.Context) (o offline, err error) {
	if o.genesis, o.local, err = genesisToVerifyWith(ctx, f.genesis); err != nil {
		return o, err
	}
	keepOutputAsPrivateAs(o.genesis)
	signers, err := readSigners(f.signers)
	if err != nil {
		return o, err
	}
	if o.verifier, err = (client.Config{Genesis: o.genesis, TrustedSigners: signers, SignerCache: signerCache(o.local.dir, o.genesis)}).NewVerifier(); err != nil {
		return o, err
	}
	o.verifier.Save = nil // a stranger's file must not teach the other commands a forged switch, or stop them
	listed := knownCurrencies(o.genesis)
	if file := cmp.Or(f.settings, os.Getenv("QUILLWAY_SETTINGS")); file != "" {
		listed, err = readDocument(file, func(data []byte) (ledger.Currencies, error) { return checkSettingsProof(data, o.verifier) })
	}
	o.currencies = currencies{listed, func(time.Duration) (ledger.Currencies, error) { return listed, nil }}
	return o, err
}

// A settingsProof is the switch blocks that lead from a genesis to some settings.
type settingsProof struct {
	Switches []string `json:"switches"`
}

func proveSettings(switches []ledger.Signed) []byte {
	proof := settingsProof{Switches: []string{}}
	for i := range switches {
		proof.Switches = append(proof.Switches, hex.EncodeToString(codec.Encode(&switches[i])))
	}
	data, _ := json.Marshal(proof) // it holds only text
	return data
}

func checkSettingsProof(data []byte, verifier *ledger.Verifier) (ledger.Currencies, error) {
	var proof settingsProof
	if err := codec.DecodeJSON(data, &proof); err != nil {
		return nil, err
	}
	switches, err := ledger.ParseSwitches(proof.Switches)
	if err != nil {
		return nil, err
	}
	tip, err := verifier.Follow(switches)
	if err != nil {
		return nil, fmt.Errorf("%w; get a new file from `quillway settings show --out`", err)
	}
	return tip.Settings.Currencies(), nil
}
