package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/tools/founding"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func newSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "settings",
		Short: "Show the network's settings, or change them without stopping it",
		Long: `Show or change the network's settings: the currencies with their prices, the largest block,
the promised rate, the block interval, the slack, the rule version, the standing producers,
the listed gateways, which of those are keepers and how many copies are enough, stand-ins,
a private network's followers, self-upgrade, and the key of the simulated base chain.

They change as signers do, and one proposal may change both. Anyone may propose.
Each signer approves on its own machine, and once 70% of the weight has, anyone
may submit. docs/operate/change-settings.md is the guide.`,
		Example: `  quillway settings propose --min-fee 5 --remove-standing acme --out proposal.json
  quillway settings approve proposal.json --config signer.toml --out alice.approval
  quillway settings submit proposal.json`,
	}
	propose := newProposeCommand(`  quillway settings propose --min-fee 5 --reserve 1000
  quillway settings propose --add-standing bolt=producer.json --remove-standing acme --add-gateway gateway.toml
  quillway settings propose --keepers east,west
  quillway settings propose --currency USD,decimals=2,issuer=qw1...,freezer=qw1...
  quillway settings propose --currency MXN,decimals=2,min-fee=0.20,reserve=20.00,supply=1000000.00,issuer=qw1...
  quillway settings propose --currency MXN,supply=2000000.00,seizer=qw1...,closed=yes
  quillway settings propose --block-interval 250ms
  quillway settings propose --rule-version 2 --keepers east,west --simulator base.json`)
	command.AddCommand(newShowSettingsCommand(), propose, newApproveCommand(), newSubmitCommand())
	return command
}

func newShowSettingsCommand() *cobra.Command {
	var network epochFlags
	var out string
	command := &cobra.Command{
		Use:   "show [PROPOSAL [APPROVAL...]]",
		Short: "Show the settings in force, or how far a proposal has got and who is ready for it",
		Example: `  quillway settings show
  quillway settings show proposal.json`,
		RunE: network.run(func(ctx context.Context, cmd *cobra.Command, c *client.Client, files []string) error {
			if len(files) > 0 {
				return showProposal(ctx, cmd, c, network.asJSON, files)
			}
			switches, err := network.switches(ctx, c)
			if err == nil && out != "" {
				err = writeDocument(out, proveSettings(switches))
			}
			if err != nil {
				return err
			}
			settings := tipAfter(c.Genesis(), switches).Settings
			return show(cmd, network.asJSON, spelledOut(settings, c.Genesis()), "The settings, with hash %s:\n\n%s\n%s%s",
				settings.Hash(), succession.ListSettings(settings, c.Genesis()), succession.DescribeBounds(c.Genesis().Opening, settings), succession.DescribeKeepers(settings))
		}),
	}
	command.Flags().StringVarP(&out, "out", "o", "", "also write their proof to this `file`, which tells an offline machine the currencies")
	network.bind(command, time.Minute)
	return command
}

// spelledOut adds, for a reader of JSON, what the settings hold only as hex.
func spelledOut(s *ledger.Settings, genesis *ledger.Genesis) any {
	return struct {
		*ledger.Settings
		IntervalMs    int64                `json:"block_interval_ms"`
		SlackMs       int64                `json:"slack_ms"`
		Keepers       ledger.Members       `json:"keepers"`
		Copies        int                  `json:"copies,omitempty"`
		StandIns      bool                 `json:"stand_ins"`
		SelfUpgradeMs int64                `json:"self_upgrade_ms,omitempty"`
		Simulator     ledger.Key           `json:"simulator_key,omitzero"`
		Rates         []ledger.GatewayRate `json:"own_rates,omitempty"`
		Currencies    ledger.Currencies    `json:"currencies"`
		Private       bool                 `json:"private,omitempty"`
		Followers     []ledger.Key         `json:"followers,omitempty"`
	}{s, s.BlockInterval(genesis).Milliseconds(), s.Slack().Milliseconds(), append(ledger.Members{}, s.Keepers()...), s.Copies(), s.StandIns(), s.SelfUpgrade().Milliseconds(), s.Additions().Simulator, s.Additions().Rates, s.CurrenciesOn(genesis.Opening),
		s.Private(), s.Additions().Privacy.Followers}
}

// checkSimulator refuses a new key that the simulator does not sign with, since every node would then lose the base chain.
func checkSimulator(ctx context.Context, c *client.Client, proposal *succession.Proposal) error {
	key := proposal.Settings.Additions().Simulator
	if key == (ledger.Key{}) || key == proposal.CurrentSettings.Additions().Simulator {
		return nil
	}
	node, named := c.Config().Base.(client.BaseNode)
	if !named {
		return errors.New("the proposal names a new key for the simulator; give the simulator's URL with --base, to check that it has that key")
	}
	_, _, err := simchain.NewClient(node.URL, "").SignedBy(c.Genesis().ChainID(), func() ledger.Key { return key }).Tip(ctx, ledger.Hash{})
	return err
}

// settingsFlags are a succession.SettingsEdits as the command line gives it.
type settingsFlags struct {
	set                                                      *pflag.FlagSet
	numbers                                                  ledger.Settings
	addStanding, removeStanding, addGateways, removeGateways []string
	addFollowers, removeFollowers                            []string
	keepers, currencies                                      []string
	simulator                                                string
	interval, slack                                          time.Duration
	promises                                                 succession.Promises
	buckets                                                  bucketFlags
	selfUpgrade                                              time.Duration
}

// bucketFlags are a succession.BucketEdits as the command line gives it.
type bucketFlags struct {
	set      *pflag.FlagSet
	copies   uint8
	standIns bool
}

const copiesUsage = "`N` keepers must have a block in separate buckets, and the rest are spares; 0 needs them all (a new network needs more than half)"

const standInsUsage = "a cold start goes on without dead members once most keepers have read their buckets; if signers' disks were rolled back, that can lose the last seconds' blocks"

const selfUpgradeUsage = "signers approve the next rule version unasked once 90% of the weight has known it for this `long`, such as 336h; with 0 they never do"

func (f *bucketFlags) bind(set *pflag.FlagSet) {
	f.set = set
	set.Uint8Var(&f.copies, "copies", 0, copiesUsage)
	set.BoolVar(&f.standIns, "stand-ins", false, standInsUsage)
}

func (f *bucketFlags) read() succession.BucketEdits {
	return succession.BucketEdits{Copies: given(f.set, "copies", &f.copies), StandIns: given(f.set, "stand-ins", &f.standIns)}
}

const peakUsage = "the whole network's peak `RATE`, in transfers a second, from which the promises and the size of blocks are worked out"

func bindPromises(set *pflag.FlagSet, p *succession.Promises) {
	set.Uint32Var(&p.Peak, "peak", 0, peakUsage)
	set.StringArrayVar(&p.Rates, "gateway-rate", nil, "`GATEWAY=RATE` promises one listed gateway a rate of its own; 0 gives it the others' again")
}

func (f *settingsFlags) bind(set *pflag.FlagSet) {
	f.set = set
	bindPromises(set, &f.promises)
	f.buckets.bind(set)
	set.Uint64Var(&f.numbers.MinFee, "min-fee", 0, "the new least fee of a transfer")
	set.Uint64Var(&f.numbers.Reserve, "reserve", 0, "what a new account must receive, and a sender keep, from then on")
	set.StringArrayVar(&f.currencies, "currency", nil, "`CODE,TERM=VALUE,...` adds or changes a currency; the terms are "+succession.CurrencyTerms)
	set.Uint64Var(&f.numbers.MaxBlockBytes, "max-block-bytes", 0, "the new limit on the bytes of transfers in a block")
	set.Uint32Var(&f.numbers.PromisedRate, "promised-rate", 0, "the transfers a second that are promised to each listed gateway from then on")
	bindPace(set, &f.interval, &f.slack)
	set.Uint32Var(&f.numbers.RuleVersion, "rule-version", 0, "the new version of the rules; nodes that do not know it stop")
	set.DurationVar(&f.selfUpgrade, "self-upgrade", 0, selfUpgradeUsage)
	set.StringArrayVar(&f.addStanding, "add-standing", nil, "`[NAME=]DESCRIPTOR` of a producer that is to stand")
	set.StringArrayVar(&f.removeStanding, "remove-standing", nil, "the name or key of a standing `PRODUCER` that leaves")
	set.StringArrayVar(&f.addGateways, "add-gateway", nil, "`[NAME=]DESCRIPTOR` of a gateway to list")
	set.StringArrayVar(&f.removeGateways, "remove-gateway", nil, "the name or key of a listed `GATEWAY` that leaves")
	set.StringArrayVar(&f.addFollowers, "add-follower", nil, "on a private network: a node's descriptor, or a `KEY`, that may read everything from then on")
	set.StringArrayVar(&f.removeFollowers, "remove-follower", nil, "the descriptor or `KEY` of a follower that may read no more")
	set.StringSliceVar(&f.keepers, "keepers", nil, "the names or keys of all the `GATEWAYS` that are to keep history: at least two with separate buckets, or none")
	set.StringVar(&f.simulator, "simulator", "", "the `DESCRIPTOR` of the base simulator whose key nodes are to demand, or none")
}

func (f *settingsFlags) read() (edits succession.SettingsEdits, err error) {
	edits = succession.SettingsEdits{
		MinFee: given(f.set, "min-fee", &f.numbers.MinFee), Reserve: given(f.set, "reserve", &f.numbers.Reserve),
		MaxBlockBytes: given(f.set, "max-block-bytes", &f.numbers.MaxBlockBytes), RuleVersion: given(f.set, "rule-version", &f.numbers.RuleVersion),
		PromisedRate: given(f.set, "promised-rate", &f.numbers.PromisedRate),
		Pace:         succession.PaceEdits{Interval: given(f.set, "block-interval", &f.interval), Slack: given(f.set, "slack", &f.slack)},
		Standing:     succession.MemberEdits{Remove: f.removeStanding}, Gateways: succession.MemberEdits{Remove: f.removeGateways},
	}
	if edits.Promises = f.promises; f.promises.Peak > 0 && edits.PromisedRate != nil {
		return edits, errors.New("--peak works out the promised rate; give only one of the two")
	}
	edits.Currencies, edits.Buckets = currencyEdits(f.currencies), f.buckets.read()
	edits.SelfUpgrade = given(f.set, "self-upgrade", &f.selfUpgrade)
	edits.Keepers, edits.NoBucket = f.keepers, founding.WithoutBuckets(f.addGateways)
	if edits.Simulator = given(f.set, "simulator", new(ledger.Key)); edits.Simulator != nil && f.simulator != succession.None {
		*edits.Simulator, err = founding.ReadSimulator(f.simulator)
		if err != nil {
			return edits, err
		}
	}
	if edits.Followers.Add, err = followerKeys(f.addFollowers); err != nil {
		return edits, err
	} else if edits.Followers.Remove, err = followerKeys(f.removeFollowers); err != nil {
		return edits, err
	}
	edits.Standing.Add, err = founding.ReadMembers("producer", f.addStanding)
	if err != nil {
		return edits, err
	}
	edits.Gateways.Add, err = founding.ReadMembers("gateway", f.addGateways)
	return edits, err
}

func currencyEdits(texts []string) succession.CurrencyEdits {
	return succession.CurrencyEdits{Texts: texts, Account: func(name string, currency uint8) (ledger.Key, error) {
		holder, err := resolveAccount(name, currency, func(string) (uint8, error) { return 0, errors.New("leave out the @ and the code") })
		return holder.address, err
	}}
}

// given returns a flag's value, or nil if the command line does not have the flag.
func given[T any](set *pflag.FlagSet, name string, value *T) *T {
	if !set.Changed(name) {
		return nil
	}
	return value
}
