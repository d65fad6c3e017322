package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyport/quillway/internal/base/bitcoin"
	"github.com/tallyport/quillway/internal/base/simchain"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/founding"
	"github.com/tallyport/quillway/internal/tools/sheet"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Make a new node's keys, config and public descriptor",
		Long: `Make a new node's folder: its keys, vote journal, config and public descriptor.

Run it on the machine and disk that will run the node, since a vote journal that
has been copied counts as lost. Only the descriptor need ever leave the machine.`,
	}
	command.AddCommand(
		newInitRoleCommand(service.Signer, "--name acme --weight 100 --address signer.acme.example:7100 --base-url http://base.example:7000"),
		newInitRoleCommand(service.Producer, "--address producer.acme.example:7200 --base-url http://base.example:7000"),
		newInitRoleCommand(service.Gateway, "--history s3://acme-history/main --address gateway.acme.example:7300 --base-url http://base.example:7000"),
		newInitRoleCommand(service.Base, "--api :7000"),
	)
	return command
}

func newInitRoleCommand(role service.Role, example string) *cobra.Command {
	node := founding.Node{Role: role}
	var encryption encryptionFlags
	command := &cobra.Command{
		Use:     string(role),
		Short:   fmt.Sprintf("Make the folder of a new %s node", role),
		Example: fmt.Sprintf("  quillway init %s %s", role, example),
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			node.Recipients, err = encryption.recipients()
			if err != nil {
				return err
			}
			if old, err := service.LoadConfig(filepath.Join(node.Dir, founding.ConfigFile)); err == nil { // a base role may get a new key
				if err := checkOwner(old); err != nil {
					return err
				}
			}
			made, err := founding.Init(node)
			if err == nil {
				printNextSteps(cmd.OutOrStdout(), node, made)
			}
			return err
		},
	}
	addNodeFlags(command.Flags(), &node)
	if role == service.Gateway {
		command.Long = command.Short + ".\n\n" + founding.HistoryChoices
	}
	encryption.bind(command)
	return command
}

func addNodeFlags(flags *pflag.FlagSet, n *founding.Node) {
	flags.StringVar(&n.Dir, "dir", string(n.Role), "the `folder` to make")
	switch n.Role {
	case service.Base:
		flags.StringVar(&n.API, "api", ":7000", "the `host:port` on which to serve nodes")
		return
	case service.Signer:
		flags.StringVar(&n.Name, "name", "", "what other operators will call it")
		flags.Uint64Var(&n.Weight, "weight", 100, "its weight, as the operators have agreed")
	case service.Producer:
		flags.Uint64Var(&n.Burn, "burn", 10_000, "what it burns in each commitment")
		flags.Uint64Var(&n.Base.FundedHeight, "funded-height", 0, "on Bitcoin: the present height, since its new key has no coins below that")
	case service.Gateway:
		flags.StringVar(&n.API, "api", ":8080", "the `host:port` on which to serve wallets")
		flags.StringVar(&n.History, "history", "", "`where` to keep old transfers: an S3 URL, a folder, data or none (required)")
	}
	// Each role has a port of its own, so that one machine can run all three.
	admin := map[service.Role]string{service.Signer: "127.0.0.1:7101", service.Producer: "127.0.0.1:7201", service.Gateway: "127.0.0.1:7301"}
	flags.StringVar(&n.Address, "address", "", "the `host:port` at which other machines reach it")
	flags.StringVar(&n.Listen, "listen", "", "the `host:port` on which to listen for them (default: that port, on every interface)")
	flags.StringVar(&n.Admin, "admin", admin[n.Role], "the private `host:port` for metrics and the doctor")
	flags.StringVar(&n.Base.Source, "base", service.Simchain, "the base chain: simchain or bitcoin")
	flags.StringVar(&n.Base.URL, "base-url", "", "the `URL` of its node")
}

func printNextSteps(w io.Writer, node founding.Node, made founding.Made) {
	fmt.Fprintf(w, "Made a %s node in %s.\n\n", node.Role, node.Dir)
	switch node.Role {
	case service.Base:
		fmt.Fprintf(w, "- Its key is %s. Back up node.key: once the settings name it, nodes refuse a simulator without it.\n", made.Key.Short())
		fmt.Fprintf(w, "- Send %s to the founder or a proposer. It holds no secret.\n", made.Descriptor)
	case service.Signer, service.Producer:
		fmt.Fprintf(w, "- Its key is %s. Back up node.key, but never the folder votes.\n", made.Key.Short())
		if node.Role == service.Signer {
			fmt.Fprintf(w, "- Its vote key, which alone signs blocks, is %x.\n", made.VoteKey[:])
		}
		fmt.Fprintf(w, "- Send %s to the other operators. It holds no secret.\n", made.Descriptor)
	case service.Gateway:
		fmt.Fprintf(w, "- %s\n", node.HistorySurvives())
		if made.Unmarked != nil {
			fmt.Fprintf(w, "- It archives nothing until the folder for its history is made: %v\n", made.Unmarked)
		}
		fmt.Fprintf(w, "- To have it listed, send %s to the founder or a proposer. Other gateways can append it to their config.\n", made.Descriptor)
	}
	if made.Wallet != nil {
		fmt.Fprintf(w, "- Back up bitcoin.key, and pay two coins to %s.\n", made.Wallet.Addresses())
	}
	fmt.Fprintf(w, "- Put the network's %s in the folder, and run: quillway %s --config %s\n",
		founding.GenesisFile, node.Role, filepath.Join(node.Dir, founding.ConfigFile))
}

type genesisFlags struct {
	genesis                     ledger.Genesis
	standing, keepers           []string
	promises                    succession.Promises
	buckets                     bucketFlags
	selfUpgrade                 time.Duration
	anySimulator, private       bool
	followers                   []string
	balances, out               string
	blockInterval, baseInterval time.Duration
	slack                       time.Duration
	bitcoinURL                  string
	currencies, totals          []string
	unit                        sheet.Unit
}

func newGenesisCommand() *cobra.Command {
	var f genesisFlags
	command := &cobra.Command{
		Use:   "genesis DESCRIPTOR...",
		Short: "Found a network from its operators' descriptors and a CSV of balances",
		Long: `Found a network from the descriptors that "quillway init" made for its signers,
first producers, listed gateways and base simulator, and a CSV of opening balances
in rows of address,amount. NAME=DESCRIPTOR gives a producer or a gateway a name.

The gateways that have buckets become the keepers, if there are at least two.
Signers drop an old block only once more than half of the keepers have archived it,
or all of them before rule version 4. So have three, and one may be dead. With no
keepers, signers keep every block.

With --min-fee and --reserve the network has one unnamed currency, which nobody can
issue or freeze. Otherwise give --currency for each, which numbers them from 0. An
address says which currency it holds, and the rows of each add up to its supply.
A file whose last row has no line end, or that has an address in a note, may lack
money. It is taken only with --expect-total. A third cell, frozen or unadmitted,
opens an account in that state, and the word opened opens one that has no money.

You must choose two prices for each. The reserve is what a new account must receive and a
sender keep, so there can be at most supply/reserve new accounts, each of which
takes 64 bytes of every node's memory for good. The least fee goes to an account
that nobody can spend, and is all that history costs. With 0, either is free to
an attacker. Signers can change both later, with "quillway settings".

With a chain's last balances, each setting stays as it was unless a flag changes it: the
currencies and their roles, the prices, the pace, privacy and the followers.

It writes genesis.json, which every node and wallet needs, and balances.bin. A
node that is not given balances.bin fetches the accounts from one that was.
With --private, balances.bin is for members and followers alone: docs/operate/private.md.`,
		Example: "  quillway genesis --name tallyport --balances balances.csv --min-fee 1 --reserve 10000 --out network descriptors/*",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, descriptors []string) error {
			if f.bitcoinURL != "" && !cmd.Flags().Changed("base-interval") { // nodes would take such a base chain for stalled, for good
				return errors.New("give the time between that chain's blocks too, such as --base-interval 10m; it can never be changed")
			}
			if err := f.inherit(cmd.Flags()); err != nil {
				return err
			}
			if err := f.settle(cmd.Context()); err != nil {
				return err
			}
			nodes := founding.Descriptors{
				Nodes: descriptors, Standing: f.standing, Keepers: f.keepers, Promises: f.promises, NeedsSimulator: f.bitcoinURL == "" && !f.anySimulator,
				Currencies: currencyEdits(f.currencies), Buckets: f.buckets.read(), SelfUpgrade: f.selfUpgrade,
			}
			balances := withProgress(cmd, f.balances, f.unit)
			balances.Totals, balances.IsPrivacyChosen = f.totals, cmd.Flags().Changed("private")
			if err := founding.Found(cmd.Context(), &f.genesis, nodes, balances, f.out); err != nil {
				return err
			}
			printGenesis(cmd.OutOrStdout(), &f.genesis)
			fmt.Fprintf(cmd.OutOrStdout(), "\nWrote %s and %s in %s.\n", founding.GenesisFile, founding.BalancesFile, f.out)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.genesis.Name, "name", "", "the network's name")
	flags.StringVar(&f.balances, "balances", "", "the CSV `file` of opening balances")
	flags.StringArrayVar(&f.totals, "expect-total", nil, "found nothing unless the rows add up to this `amount`; give one for each currency, in order")
	flags.StringVar(&f.out, "out", ".", "the `folder` to write into")
	flags.Uint64Var(&f.genesis.Settings.MinFee, "min-fee", 0, "the least fee of a transfer")
	flags.Uint64Var(&f.genesis.Settings.Reserve, "reserve", 0, "what a new account must receive, and a sender keep")
	flags.StringArrayVar(&f.standing, "standing", nil, "`[NAME=]DESCRIPTOR` of a standing producer (default: the first four producers)")
	flags.StringSliceVar(&f.keepers, "keepers", nil, "the names or keys of at least two `GATEWAYS` with separate buckets, or none (default: all that have buckets)")
	flags.Uint32Var(&f.genesis.Settings.RuleVersion, "rule-version", ledger.DefaultRuleVersion, "the version of the rules; 1 names neither keepers nor the simulator's key")
	// This lets a simulator that cannot sign stand in for the base role; it saves no time. It is off because a stranger's
	// simulator is then believed too. Turn it on for a test that mines its own base chain. See journal/signing-the-simulator.md.
	flags.BoolVar(&f.anySimulator, "any-simulator", false, "name no key for the simulated base chain, so that nodes believe any simulator")
	flags.Uint32Var(&f.genesis.Settings.PromisedRate, "promised-rate", ledger.DefaultPromisedRate, "the transfers a second that are promised to each listed gateway")
	flags.BoolVar(&f.private, "private", false, "only members and followers may read the ledger, and each customer her own account; this can never be changed")
	flags.StringArrayVar(&f.followers, "follower", nil, "with --private: a node's descriptor, or a `KEY`, that may read everything too")
	f.buckets.bind(flags)
	flags.DurationVar(&f.selfUpgrade, "self-upgrade", 0, selfUpgradeUsage)
	bindPromises(flags, &f.promises)
	command.MarkFlagsMutuallyExclusive("peak", "promised-rate")
	flags.Uint64Var(&f.genesis.Settings.MaxBlockBytes, "max-block-bytes", 32<<20, "the most bytes of transfers in a block")
	f.blockInterval, f.slack = 2*time.Second, ledger.DefaultSlack
	bindPace(flags, &f.blockInterval, &f.slack)
	flags.DurationVar(&f.baseInterval, "base-interval", 20*time.Second, "the time between base blocks")
	flags.StringVar(&f.bitcoinURL, "bitcoin-url", "", "settle on the chain of the Bitcoin node at this `URL`, and not on the simulator")
	flags.Uint32Var(&f.genesis.Base.EasiestBits, "easiest-bits", 0, "on a Bitcoin test network whose difficulty can drop at any block: its easiest target, such as 0x1d00ffff")
	flags.StringArrayVar(&f.currencies, "currency", nil, "`CODE,TERM=VALUE,...` of a currency, with the terms of \"quillway settings propose\" but for the supply")
	bindUnit(command, &f.unit)
	_ = errors.Join(command.MarkFlagRequired("name"), command.MarkFlagRequired("balances")) // they exist
	for _, price := range []string{"min-fee", "reserve"} {
		command.MarkFlagsMutuallyExclusive(price, "currency")
	}
	command.AddCommand(newGenesisCheckCommand())
	return command
}

// settle fills in the genesis's times and its base chain.
func (f *genesisFlags) settle(ctx context.Context) error {
	g := &f.genesis
	g.TimeMillis, g.BlockIntervalMillis = uint64(time.Now().UnixMilli()), uint64(f.blockInterval.Milliseconds())
	if err := (succession.PaceEdits{Slack: &f.slack}).Apply(&g.Settings, g); err != nil {
		return err
	}
	if err := f.settlePrivacy(); err != nil {
		return err
	}
	if f.bitcoinURL == "" {
		g.Base = simchain.NewGenesis(f.baseInterval)
		return nil
	}
	source, err := bitcoin.New(bitcoin.Config{URL: f.bitcoinURL})
	if err != nil {
		return err
	}
	g.Base.IntervalMillis = uint64(f.baseInterval.Milliseconds())
	return founding.StartOn(ctx, source, &g.Base)
}

func (f *genesisFlags) settlePrivacy() error {
	settings := &f.genesis.Settings
	if f.private && !settings.Has(ledger.PrivateReads) {
		return fmt.Errorf("--private needs --rule-version %d or later", ledger.PrivateReads.Since())
	} else if !f.private && f.followers != nil {
		return errors.New("anyone may follow an open network; add --private, or leave out --follower")
	}
	settings.SetPrivacy(ledger.Privacy{Private: f.private})
	followers, err := followerKeys(f.followers)
	return cmp.Or(err, succession.FollowerEdits{Add: followers}.Apply(settings))
}

func newGenesisCheckCommand() *cobra.Command {
	var balances string
	var unit sheet.Unit
	var mayBeOpen bool
	command := &cobra.Command{
		Use:   "check GENESIS",
		Short: "Show what a genesis says, and check it against the agreed balances",
		Long: `Show what a genesis says. Find your own key, vote key and weight in it, and compare
the chain id with the other operators: it is the hash of all the rest. It fails if the
genesis lacks either of the two keys of the signer.json beside it, or is dated ahead.

With --balances it also checks the opening balances against that CSV, and writes
balances.bin beside the genesis. If those are a chain's last balances, it shows which of
that chain's settings have changed, and fails if a private network has become open.`,
		Example: "  quillway genesis check signer/genesis.json --balances balances.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			genesis, err := service.LoadGenesis(args[0])
			if err != nil {
				return err
			}
			printGenesis(cmd.OutOrStdout(), genesis)
			if err := founding.CheckDates(genesis, time.Now()); err != nil {
				return err
			}
			if err := founding.CheckOwnEntry(genesis, filepath.Dir(args[0])); err != nil {
				return err
			}
			if balances == "" {
				return nil
			}
			if err := compareWithLast(cmd.OutOrStdout(), genesis, balances, mayBeOpen); err != nil {
				return err
			}
			if err := founding.Check(cmd.Context(), genesis, withProgress(cmd, balances, unit), filepath.Dir(args[0])); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "\nThe balances match. Wrote %s beside the genesis.\n", founding.BalancesFile)
			return nil
		},
	}
	command.Flags().StringVar(&balances, "balances", "", "the CSV `file` of opening balances")
	command.Flags().BoolVar(&mayBeOpen, "now-open", false, "the operators have agreed that a private network goes on as an open one")
	bindUnit(command, &unit)
	return command
}

func printGenesis(out io.Writer, g *ledger.Genesis) {
	fmt.Fprintf(out, "Network   %q\nChain id  %s\n", g.Name, g.ChainID())
	fmt.Fprintf(out, "Dated     %s, on a base block of %s\n", time.UnixMilli(int64(g.TimeMillis)).UTC().Format(time.RFC3339), g.Base.Header.Time().UTC().Format(time.RFC3339))
	fmt.Fprintf(out, "Opening   %d accounts, which hold %s\n", g.Opening.Accounts, supplies(g))
	fmt.Fprintf(out, "Blocks    every %s\n", g.BlockInterval())
	fmt.Fprintf(out, "Base      every %s, from block %d; the easiest bits are %#x\n\n", g.BaseInterval(), g.Base.Height, g.Base.EasiestBits)
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, s := range g.Signers.Signers {
		fmt.Fprintf(w, "signer\t%s\t%s\t%q, weight %d (%.1f%%)\n", s.Key, succession.Printable(s.Address), s.Name, s.Weight,
			100*float64(s.Weight)/float64(g.Signers.Total()))
	}
	for _, p := range g.Ranking {
		fmt.Fprintf(w, "producer\t%s\t%s\t\n", p.Key, succession.Printable(p.Address))
	}
	_ = w.Flush() // there is nowhere to report a failure to print
	fmt.Fprintln(out, "\nVote keys, which alone sign blocks")
	for _, s := range g.Signers.Signers {
		fmt.Fprintf(out, "  %q %x\n", s.Name, s.VoteKey[:])
	}
	fmt.Fprintf(out, "\nSettings\n%s\n%s", succession.ListSettings(&g.Settings, g), succession.DescribeBounds(g.Opening, &g.Settings))
	fmt.Fprint(out, succession.DescribePromises(&g.Settings, g.BlockInterval()), succession.DescribeKeepers(&g.Settings))
	fmt.Fprint(out, succession.DescribeUplink(g.Tip().Signers, &g.Settings, g.BlockInterval()), describeMachines(g))
}

func supplies(g *ledger.Genesis) string {
	var each []string
	for _, c := range g.Settings.CurrenciesOn(g.Opening) {
		each = append(each, c.Format(c.Supply))
	}
	return strings.Join(each, " and ")
}

func describeMachines(g *ledger.Genesis) string {
	return succession.DescribeMachines(g.Tip().Signers, &g.Settings, g.BlockInterval(), g.Opening.Accounts)
}
