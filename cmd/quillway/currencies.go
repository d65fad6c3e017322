package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// currencies tell a command each currency's code and decimals, which never change. So the genesis serves for those
// that it lists, and only one that was added later needs a proof. No gateway's word is ever taken for them.
type currencies struct {
	founding *ledger.Settings
	later    func() (*ledger.Settings, error)
}

func currenciesOf(ctx context.Context, c *client.Client) currencies {
	return currencies{&c.Genesis().Settings, sync.OnceValues(func() (*ledger.Settings, error) { return c.Settings(ctx) })}
}

func (l currencies) numbered(number uint8) (ledger.Currency, error) {
	if int(number) < len(l.founding.Currencies) {
		return l.founding.Currencies[number], nil
	}
	settings, err := l.later()
	if err == nil && int(number) >= len(settings.Currencies) {
		err = errors.New("the network lists no such currency")
	}
	if err != nil {
		return ledger.Currency{}, fmt.Errorf("currency %d: %w", number, err)
	}
	return settings.Currencies[number], nil
}

// shown is numbered, for a command that must go on. If the currency is not known, its amounts say so.
func (l currencies) shown(number uint8) currencyReport {
	currency, err := l.numbered(number)
	if err != nil {
		return currencyReport{Number: number}
	}
	return currencyReport{number, currency.Code, currency.Decimals}
}

// named returns the number of the currency with a code.
func (l currencies) named(code string) (uint8, error) {
	if number, listed := l.founding.CurrencyNamed(code); listed {
		return number, nil
	}
	settings, err := l.later()
	if err != nil {
		return 0, fmt.Errorf("the currency %s: %w", code, err)
	}
	number, listed := settings.CurrencyNamed(code)
	if !listed {
		return 0, fmt.Errorf("the network has no currency %s; `quillway settings show` lists them", code)
	}
	return number, nil
}

// A currencyReport goes beside amounts in JSON, which count the smallest unit. It has no code if that is not proven.
type currencyReport struct {
	Number   uint8  `json:"currency"`
	Code     string `json:"code,omitempty"`
	Decimals uint8  `json:"decimals"`
}

func (r currencyReport) format(amount uint64) string {
	if r.Code == "" {
		return fmt.Sprintf("%d of the smallest unit of currency %d", amount, r.Number)
	}
	return ledger.Currency{Code: r.Code, Decimals: r.Decimals}.Format(amount)
}

// figure is format without the code, for a column that has it in its heading.
func (r currencyReport) figure(amount uint64) string {
	return ledger.Currency{Decimals: r.Decimals}.Format(amount)
}

// An account is what a person means by an address, or by NAME or NAME@CURRENCY.
type account struct {
	name    string // without the currency
	address ledger.Key
	policy  ledger.Policy // zero for a plain key, and for a bare address
}

var inCurrency = regexp.MustCompile(`^(.+)@([A-Z0-9]+)$`)

// resolveAccount reads an account. A name that gives no currency means the usual one. The function is called only
// for a currency's code, since a number needs no network.
func resolveAccount(text string, usual uint8, named func(code string) (uint8, error)) (a account, err error) {
	a.name = text
	if a.address, err = ledger.ParseAddress(text); err == nil {
		return a, nil // even for one who has no home folder
	}
	currency := usual
	if parts := inCurrency.FindStringSubmatch(text); parts != nil {
		a.name = parts[1]
		if _, err := ledger.ParseAddress(a.name); err == nil {
			return a, errors.New("an address holds one currency, and nothing says that its owner has another; ask for the address in that currency")
		}
		number, err := strconv.ParseUint(parts[2], 10, 6)
		if currency = uint8(number); err != nil {
			if currency, err = named(parts[2]); err != nil {
				return a, err
			}
		}
	}
	ring, err := keyring.Default()
	if err != nil {
		return a, err
	}
	a.address, a.policy, err = ring.Resolve(a.name, currency)
	return a, err
}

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
	signers, err := readSigners(f.signers)
	if err != nil {
		return o, err
	}
	if o.verifier, err = (client.Config{Genesis: o.genesis, TrustedSigners: signers, SignerCache: signerCache(o.local.dir, o.genesis)}).NewVerifier(); err != nil {
		return o, err
	}
	o.verifier.Save = nil // a stranger's file must not teach the other commands a forged switch, or stop them
	settings := &o.genesis.Settings
	if file := cmp.Or(f.settings, os.Getenv("QUILLWAY_SETTINGS")); file != "" {
		settings, err = readDocument(file, func(data []byte) (*ledger.Settings, error) { return checkSettingsProof(data, o.verifier) })
	}
	o.currencies = currencies{&o.genesis.Settings, func() (*ledger.Settings, error) { return settings, nil }}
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

func checkSettingsProof(data []byte, verifier *ledger.Verifier) (*ledger.Settings, error) {
	var proof settingsProof
	if err := json.Unmarshal(data, &proof); err != nil {
		return nil, err
	}
	switches, err := ledger.ParseSwitches(proof.Switches)
	if err != nil {
		return nil, err
	}
	tip, _, err := verifier.Follow(switches)
	if err != nil {
		return nil, fmt.Errorf("%w; get a new file from `quillway settings show --out`", err)
	}
	return tip.Settings, nil
}
