package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/founding"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func newSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "settings",
		Short: "Show the network's settings, or change them without stopping it",
		Long: `Show or change the network's settings: the currencies, the largest block,
the promised rate, the rule version, the standing producers and the listed gateways.

They change as signers do, and one proposal may change both. Anyone may propose.
Each signer approves on its own machine, and once 70% of the weight has, anyone
may submit. docs/operate/changing-settings.md is the guide.`,
		Example: `  quillway settings propose --min-fee 5 --remove-standing acme --out proposal.json
  quillway settings approve proposal.json --config signer.toml --out alice.approval
  quillway settings submit proposal.json *.approval`,
	}
	propose := newProposeCommand(`  quillway settings propose --min-fee 5 --reserve 1000
  quillway settings propose --currency MXN,decimals=2,min-fee=0.20MXN,reserve=20MXN,supply=1000000MXN,issuer=qw1...,freezer=qw1...
  quillway settings propose --currency MXN,supply=2000000MXN --currency USD,freezer=qw1...
  quillway settings propose --add-standing bolt=producer.json --remove-standing acme --add-gateway gateway.toml
  quillway settings propose --rule-version 2`)
	command.AddCommand(newShowSettingsCommand(), propose, newApproveCommand(), newSubmitCommand())
	return command
}

func newShowSettingsCommand() *cobra.Command {
	var network networkFlags
	var out string
	command := &cobra.Command{
		Use:   "show [PROPOSAL [APPROVAL...]]",
		Short: "Show the settings in force, or how far a proposal has got and who is ready for it",
		Example: `  quillway settings show
  quillway settings show --out tallyport.settings
  quillway settings show proposal.json *.approval`,
		RunE: network.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, files []string) error {
			if len(files) > 0 {
				return showProposal(ctx, cmd, c, network.asJSON, files)
			}
			switches, err := c.NewestSwitches(ctx)
			if err == nil && out != "" {
				err = writeDocument("--out", out, proveSettings(switches))
			}
			if err != nil {
				return err
			}
			settings := tipAfter(c.Genesis(), switches).Settings
			return show(cmd, network.asJSON, settings, "The settings, with hash %s:\n\n%s\n%s",
				settings.Hash(), succession.ListSettings(settings), succession.DescribeBounds(c.Genesis().Opening, settings))
		}),
	}
	command.Flags().StringVarP(&out, "out", "o", "", "also write their proof to this `file`, which tells an offline machine the currencies")
	network.bind(command, time.Minute)
	return command
}

// settingsFlags are a succession.SettingsEdits as the command line gives it.
type settingsFlags struct {
	set                                                      *pflag.FlagSet
	numbers                                                  ledger.Settings
	prices                                                   ledger.Currency
	currencies                                               []string
	addStanding, removeStanding, addGateways, removeGateways []string
}

func (f *settingsFlags) bind(set *pflag.FlagSet) {
	f.set = set
	set.Uint64Var(&f.prices.MinFee, "min-fee", 0, "the new least fee of a transfer in the first currency")
	set.Uint64Var(&f.prices.Reserve, "reserve", 0, "what a new account must receive, and a sender keep, in the first currency")
	set.StringArrayVar(&f.currencies, "currency", nil, "`CODE,TERM=VALUE,...` adds or changes a currency; "+currencyTerms)
	set.Uint64Var(&f.numbers.MaxBlockBytes, "max-block-bytes", 0, "the new limit on the bytes of transfers in a block")
	set.Uint32Var(&f.numbers.PromisedRate, "promised-rate", 0, "the transfers a second that are promised to each listed gateway from then on")
	set.Uint32Var(&f.numbers.RuleVersion, "rule-version", 0, "the new version of the rules; nodes that do not know it stop")
	set.StringArrayVar(&f.addStanding, "add-standing", nil, "`[NAME=]DESCRIPTOR` of a producer that is to stand")
	set.StringArrayVar(&f.removeStanding, "remove-standing", nil, "the name or key of a standing `PRODUCER` that leaves")
	set.StringArrayVar(&f.addGateways, "add-gateway", nil, "`[NAME=]DESCRIPTOR` of a gateway to list")
	set.StringArrayVar(&f.removeGateways, "remove-gateway", nil, "the name or key of a listed `GATEWAY` that leaves")
}

func (f *settingsFlags) read(current *ledger.Settings) (edits succession.SettingsEdits, err error) {
	edits = succession.SettingsEdits{
		MinFee: given(f.set, "min-fee", &f.prices.MinFee), Reserve: given(f.set, "reserve", &f.prices.Reserve),
		MaxBlockBytes: given(f.set, "max-block-bytes", &f.numbers.MaxBlockBytes), RuleVersion: given(f.set, "rule-version", &f.numbers.RuleVersion),
		PromisedRate: given(f.set, "promised-rate", &f.numbers.PromisedRate),
		Standing:     succession.MemberEdits{Remove: f.removeStanding}, Gateways: succession.MemberEdits{Remove: f.removeGateways},
	}
	edits.Currencies, err = editCurrencies(current.Currencies, f.currencies, "decimals", "min-fee", "reserve", "supply", "issuer")
	if err != nil {
		return edits, err
	}
	edits.Standing.Add, err = founding.ReadMembers("producer", f.addStanding)
	if err != nil {
		return edits, err
	}
	edits.Gateways.Add, err = founding.ReadMembers("gateway", f.addGateways)
	return edits, err
}

const currencyTerms = "the terms are decimals, min-fee, reserve, supply, issuer and freezer"

// editCurrencies returns a list with the values of --currency applied. A code that is not in the list is added, and must
// have the required terms, so a mistyped code is an error and not a new currency.
func editCurrencies(list []ledger.Currency, edits []string, required ...string) ([]ledger.Currency, error) {
	settings := ledger.Settings{Currencies: slices.Clone(list)}
	for _, edit := range edits {
		fields, terms := strings.Split(edit, ","), map[string]string{}
		for _, field := range fields[1:] {
			name, value, _ := strings.Cut(field, "=")
			if _, repeated := terms[name]; repeated {
				return nil, fmt.Errorf("--currency %s: %s is given twice", fields[0], name)
			}
			terms[name] = value
		}
		number, listed := settings.CurrencyNamed(fields[0])
		if !listed {
			if slices.ContainsFunc(required, func(name string) bool { return terms[name] == "" }) {
				return nil, fmt.Errorf("--currency %s: there is no such currency yet, and a new one needs all of %s", fields[0], strings.Join(required, ", "))
			}
			number, settings.Currencies = uint8(len(settings.Currencies)), append(settings.Currencies, ledger.Currency{Code: fields[0]})
		}
		for _, name := range slices.Sorted(maps.Keys(terms)) { // decimals comes before the amounts that need it
			if err := setTerm(settings.Currency(number), number, name, terms[name]); err != nil {
				return nil, fmt.Errorf("--currency %s: %s: %w", fields[0], name, err)
			}
		}
	}
	return settings.Currencies, nil
}

func setTerm(c *ledger.Currency, number uint8, name, value string) (err error) {
	amount := map[string]*uint64{"min-fee": &c.MinFee, "reserve": &c.Reserve, "supply": &c.Supply}[name]
	role := map[string]*ledger.Key{"issuer": &c.Issuer, "freezer": &c.Freezer}[name]
	switch {
	case amount != nil:
		*amount, err = c.ParseTyped(value)
	case role != nil && value == "none":
		*role = ledger.Key{}
	case role != nil:
		var holder account
		holder, err = resolveAccount(value, number, func(string) (uint8, error) { return 0, errors.New("leave out the @ and the code") })
		*role = holder.address
	case name == "decimals":
		var decimals uint64
		decimals, err = strconv.ParseUint(value, 10, 8)
		c.Decimals = uint8(decimals)
	default:
		err = errors.New(currencyTerms)
	}
	return err
}

// given returns a flag's value, or nil if the command line does not have the flag.
func given[T any](set *pflag.FlagSet, name string, value *T) *T {
	if !set.Changed(name) {
		return nil
	}
	return value
}
