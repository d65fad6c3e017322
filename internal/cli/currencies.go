package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/keyring"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/ledger"
)

// currencies tell a command each currency's code and decimals, which never change once they are given. So the genesis
// or an earlier proof serves for those that it lists. No gateway's word is ever taken for them.
type currencies struct {
	known ledger.Currencies
	later func(patience time.Duration) (ledger.Currencies, error)
}

// showPatience is how long a command waits for the currencies if it can do without them.
const showPatience = 3 * time.Second

func knownCurrencies(genesis *ledger.Genesis) ledger.Currencies {
	known := genesis.Settings.Currencies()
	if ring, err := keyring.Default(); err == nil {
		if noted := ring.Currencies(genesis.ChainID()); noted.Listed() && len(noted) >= len(known) {
			return noted
		}
	}
	return known
}

func currenciesOf(ctx context.Context, c *client.Client) currencies {
	var proven ledger.Currencies
	return currencies{knownCurrencies(c.Genesis()), func(patience time.Duration) (ledger.Currencies, error) {
		if proven != nil {
			return proven, nil
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		settings, err := c.Settings(ctx)
		if err != nil {
			return nil, err
		}
		proven = settings.Currencies()
		if ring, err := keyring.Default(); err == nil && proven.Listed() {
			_ = ring.NoteCurrencies(c.Genesis().ChainID(), settings) // the next command would only ask again
		}
		return proven, nil
	}}
}

// within limits every wait for the network.
func (l currencies) within(most time.Duration) currencies {
	return currencies{l.known, func(patience time.Duration) (ledger.Currencies, error) { return l.later(min(patience, most)) }}
}

// numbered returns a currency. That has no code if it is the only one, and the signers have not named it.
func (l currencies) numbered(number uint8) (ledger.Currency, error) {
	return l.numberedWithin(number, math.MaxInt64)
}

func (l currencies) numberedWithin(number uint8, patience time.Duration) (ledger.Currency, error) {
	if known := l.known.Of(number); known.Code != "" {
		return *known, nil
	}
	list, err := l.later(patience)
	if err == nil && int(number) >= len(list) {
		err = fmt.Errorf("the address is in currency %d, and the network lists no such currency", number)
	}
	return *list.Of(number), err
}

// shown is numbered, for a command that must go on. If the currency is not known, its amounts say so.
func (l currencies) shown(number uint8) currencyReport {
	currency, err := l.numberedWithin(number, showPatience)
	report := reportCurrency(number, currency)
	report.unproven = err != nil
	return report
}

// named returns the number of the currency with a code.
func (l currencies) named(code string) (uint8, error) {
	if number, listed := l.known.Named(code); listed {
		return number, nil
	}
	list, err := l.later(math.MaxInt64)
	if err != nil {
		return 0, fmt.Errorf("the currency %s: %w. With no network, name a currency by its number, as in issuer@1", code, err)
	}
	number, listed := list.Named(code)
	if !listed {
		return 0, fmt.Errorf("the network has no currency %s; `quillway settings show` lists them", code)
	}
	return number, nil
}

// A currencyReport goes beside amounts in JSON, which count the smallest unit. It has no code if none is proven.
type currencyReport struct {
	Number   uint8  `json:"currency"`
	Code     string `json:"code,omitempty"`
	Decimals uint8  `json:"decimals"`
	unproven bool   // it may have decimals
}

func reportCurrency(number uint8, c ledger.Currency) currencyReport {
	return currencyReport{Number: number, Code: c.Code, Decimals: c.Decimals}
}

func (r currencyReport) format(amount uint64) string {
	if r.unproven && r.Number == 0 {
		return fmt.Sprint(amount, " of the smallest unit")
	} else if r.Code == "" {
		return ledger.Currencies{}.Format(r.Number, amount)
	}
	return ledger.Currency{Code: r.Code, Decimals: r.Decimals}.Format(amount)
}

func bindUnit(cmd *cobra.Command, unit *sheet.Unit) {
	cmd.Flags().Var(unit, "amounts", "in a currency with decimals, whether digits alone count `whole` or smallest units (default: they are refused)")
}

// An account is what a person means by an address, or by NAME or NAME@CURRENCY.
type account struct {
	name    string // without the currency
	address ledger.Key
	policy  ledger.Policy // zero for a plain key, and for a bare address
}

var inCurrency = regexp.MustCompile(`^(.+)@([A-Za-z0-9]{1,12})$`)

// resolveAccount reads an account. A name that gives no currency means the usual one. The function is called only
// for a currency's code, since a number needs no network.
func resolveAccount(text string, usual uint8, named func(code string) (uint8, error)) (a account, err error) {
	a.name = text
	if a.address, err = ledger.ParseAddress(text); err == nil {
		return a, nil // even for one who has no home folder
	}
	currency := usual
	if _, notFile := os.Stat(text); notFile != nil && inCurrency.MatchString(text) {
		parts := inCurrency.FindStringSubmatch(text)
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
