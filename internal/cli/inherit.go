package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/pflag"

	"github.com/tallyport/quillway/internal/tools/closing"
	"github.com/tallyport/quillway/internal/tools/founding"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

// inherit makes the settings of an earlier chain the defaults, if the balances are that chain's last.
func (f *genesisFlags) inherit(flags *pflag.FlagSet) error {
	last, isLast, err := founding.Balances{CSV: f.balances}.LastSettings()
	settings := &f.genesis.Settings
	switch {
	case err != nil:
		return err
	case isLast && !settings.Has(ledger.RefTransfers):
		return nil // founding refuses that, and says why
	case isLast && last == nil && !flags.Changed("private"):
		return fmt.Errorf("%s does not say whether its network was private, or what its other settings were, and an open network can never be made private; "+
			"write the file again with this release, or give every setting, with --private or --private=false", f.balances)
	case last == nil && !flags.Changed("currency") && (!flags.Changed("min-fee") || !flags.Changed("reserve")):
		return errors.New("choose the prices: give both --min-fee and --reserve, or else a --currency for each currency")
	case last == nil:
		return nil
	}
	added := last.Additions()
	keep(flags, "min-fee", &settings.MinFee, last.MinFee)
	keep(flags, "reserve", &settings.Reserve, last.Reserve)
	keep(flags, "max-block-bytes", &settings.MaxBlockBytes, last.MaxBlockBytes)
	keep(flags, "promised-rate", &settings.PromisedRate, last.PromisedRate)
	keep(flags, "block-interval", &f.blockInterval, last.BlockInterval(&f.genesis))
	keep(flags, "slack", &f.slack, last.Slack())
	keep(flags, "self-upgrade", &f.selfUpgrade, last.SelfUpgrade())
	keep(flags, "private", &f.private, last.Private())
	if f.private && !flags.Changed("follower") {
		for _, key := range added.Privacy.Followers {
			f.followers = append(f.followers, key.String())
		}
	}
	// These have flags that edit the settings, or have none.
	settings.More = ledger.Additions{Currencies: added.Currencies, Openers: added.Openers, RefWindow: added.RefWindow, StandIns: added.StandIns}.More()
	return nil
}

// compareWithLast shows an operator what the founder has changed, if the CSV has a chain's last balances.
func compareWithLast(out io.Writer, genesis *ledger.Genesis, csv string, mayBeOpen bool) error {
	last, _, err := founding.Balances{CSV: csv}.LastSettings()
	if last == nil {
		return err
	}
	fmt.Fprint(out, "\n", succession.DescribeRefounding(last, closing.KeptSettings(&genesis.Settings, genesis), genesis))
	if last.Private() && !genesis.Settings.Private() && !mayBeOpen {
		return fmt.Errorf("%s is of a private network, and this genesis would show every account to anyone, for good; do not start on it, or if that was agreed, add --now-open", csv)
	}
	return nil
}

func keep[T any](flags *pflag.FlagSet, name string, setting *T, earlier T) {
	if !flags.Changed(name) {
		*setting = earlier
	}
}
