//go:build !release

package cli

import (
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/succession"
	"github.com/tallyport/quillway/ledger"
)

// addDevnetFlags adds the flags that shape a network. Their defaults are the
// options' values, or else a plain devnet's.
func addDevnetFlags(flags *pflag.FlagSet, o *devnet.Options) {
	d := o.WithDefaults()
	flags.StringVar(&o.Dir, "dir", d.Dir, "the network's `folder` (default: a new temporary one)")
	flags.IntVar(&o.Signers, "signers", d.Signers, "how many signers")
	flags.IntVar(&o.Producers, "producers", d.Producers, "how many producers")
	flags.IntVar(&o.Outsiders, "outsiders", d.Outsiders, "how many more producers, which are not standing ones and outbid the rest")
	flags.IntVar(&o.Gateways, "gateways", d.Gateways, "how many gateways")
	flags.Uint64Var(&o.Accounts, "accounts", d.Accounts, "how many funded accounts, with keys that everyone knows")
	flags.Uint64Var(&o.IdleAccounts, "idle-accounts", d.IdleAccounts, "how many more accounts, that only take up room")
	flags.BoolVar(&o.Scatter, "scatter", d.Scatter, "deal the funded accounts evenly among the idle ones")
	flags.Uint64Var(&o.Balance, "balance", d.Balance, "the opening balance of each account")
	flags.StringVar(&o.Base, "base", d.Base, "the base chain: simchain, or bitcoin for a btcd node in regtest mode, which the go command builds")
	flags.DurationVar(&o.BaseInterval, "base-interval", d.BaseInterval, "the time between base blocks")
	o.BlockInterval, o.Slack = d.BlockInterval, d.Slack
	bindPace(flags, &o.BlockInterval, &o.Slack)
	flags.IntVar(&o.LibraryEvery, "library-every", d.LibraryEvery, "every `n`th signer checks signatures with the library alone; a drill's default is 2")
	flags.Uint32Var(&o.PromisedRate, "promised-rate", d.PromisedRate, "the transfers a second that are promised to each listed gateway")
	flags.Uint64Var(&o.MaxBlockBytes, "max-block-bytes", d.MaxBlockBytes, "the most bytes of transfers in a block")
	flags.Uint64Var(&o.MinFee, "min-fee", d.MinFee, "the least fee of a transfer, which goes to the network's account")
	flags.Uint64Var(&o.Reserve, "reserve", d.Reserve, "what a new account must receive, and a sender keep")
	flags.BoolVar(&o.Private, "private", d.Private, fmt.Sprintf("only followers and the holders of passes may read; the key dev:%d is a follower", ledger.DevFollower))
	flags.BoolVar(&o.Money, "money", d.Money, "have dollars and pesos, with fees, reserves, and roles whose keys everyone knows")
	flags.BoolVar(&o.Openers, "openers", d.Openers, fmt.Sprintf("as --money, but with no reserves; only dev:%d and the faucet can open accounts", ledger.DevOpener))
	flags.Uint32Var(&o.RuleVersion, "rule-version", d.RuleVersion, "the version of the rules on which the network is founded")
	flags.Uint32Var(&o.RefWindow.Blocks, "ref-window-blocks", 0, "shrink the window of refs to so many blocks, so that claims lapse sooner (default 4096)")
	flags.Uint32Var(&o.RefWindow.Stubs, "ref-window-stubs", 0, "shrink the window of refs to so many refs (default 16777216)")
	flags.BoolVar(&o.AnySimulator, "any-simulator", d.AnySimulator, "name no key for the simulated base chain, so that a simulator of your own can stand in for it")
	flags.Func("keepers", "the first `n` gateways are keepers; with 0, signers keep every block (default: all, if they have two buckets)", func(text string) error {
		n, err := strconv.Atoi(text)
		o.Keepers = &n
		return err
	})
	flags.Func("copies", copiesUsage, func(text string) error {
		n, err := strconv.ParseUint(text, 10, 8)
		o.Copies = new(uint8(n))
		return err
	})
	flags.BoolVar(&o.StandIns, "stand-ins", d.StandIns, standInsUsage)
	flags.StringVar(&o.Bucket, "bucket", d.Bucket, "an S3 URL or an absolute folder for all the gateways' history (default: a folder for each in buckets)")
	flags.BoolVar(&o.BucketsInData, "buckets-in-data", d.BucketsInData, "keep each gateway's bucket in its data, so that faults of its disk reach it")
	flags.StringVar(&o.Window, "history-window", d.Window, "how much of the newest blocks a gateway also keeps on its own disk (default 32GiB)")
	flags.BoolVar(&o.TLS, "tls", d.TLS, "gateways serve TLS and HTTP/2, with the certificate tls.crt in the network's folder")
	flags.IntVar(&o.MaxConnections, "max-connections", d.MaxConnections, "the most that clients may have to each gateway (default: the gateway's own)")
	flags.BoolVar(&o.Regions, "regions", d.Regions, "spread the nodes over five regions, with their delays and skewed weights")
	flags.Var(weightsFlag{o}, "weights", "each signer's weight, such as 29,29,21,21, or skewed (default: equal)")
}

type weightsFlag struct{ *devnet.Options }

func (weightsFlag) Type() string   { return "list" }
func (weightsFlag) String() string { return "" }

func (w weightsFlag) Set(text string) error {
	w.Weights, w.Skewed = nil, text == "skewed"
	if w.Skewed || text == "equal" {
		return nil
	}
	for field := range strings.SplitSeq(text, ",") {
		weight, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return fmt.Errorf("%q is not a whole number", field)
		}
		w.Weights = append(w.Weights, weight)
	}
	w.Signers = len(w.Weights)
	return nil
}

func newDevnetCommand() *cobra.Command {
	var options devnet.Options
	var peak uint32
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a whole network on this machine",
		Long: `Run a whole network on this machine, each node in a process of its own, until
SIGINT or SIGTERM. Once transfers can be confirmed, devnet.json in its folder
lists the gateways and nodes.

Run again on the same folder, it carries on with the same chain, and the flags
that shape a network no longer matter.`,
		Example: `  quillway devnet --dir devnet
  quillway devnet --signers 50 --regions --base-interval 5s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			options.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if err := fitDevnet(&options, peak); err != nil {
				return err
			}
			fmt.Fprintln(out, "Starting the nodes...")
			network, err := devnet.Start(cmd.Context(), options)
			if err != nil {
				return err
			}
			rememberDevnet(network.Dir)
			describeDevnet(out, network)
			if g := network.Genesis; peak > 0 {
				fmt.Fprint(out, "\n", succession.DescribePromises(&g.Settings, g.BlockInterval()), describeMachines(g))
			}
			<-cmd.Context().Done()
			fmt.Fprintln(out, "Stopping the nodes...")
			_ = network.Stop() // each death was logged when it happened
			return nil
		},
	}
	addDevnetFlags(command.Flags(), &options)
	command.Flags().Uint32Var(&peak, "peak", 0, peakUsage)
	command.MarkFlagsMutuallyExclusive("peak", "promised-rate")
	command.AddCommand(newAddCommand(), newRetireCommand(), newLayoutCommand(), newNodeCommand())
	return command
}

func fitDevnet(o *devnet.Options, peak uint32) error {
	gateways := make(ledger.Members, min(max(o.Gateways, 0), ledger.MaxListedGateways)) // the devnet refuses any other number
	settings := ledger.Settings{MaxBlockBytes: o.MaxBlockBytes, PromisedRate: o.PromisedRate, Gateways: gateways}
	err := succession.Promises{Peak: peak}.Apply(&settings, o.BlockInterval)
	o.MaxBlockBytes, o.PromisedRate = settings.MaxBlockBytes, settings.PromisedRate
	return err
}

func describeDevnet(out io.Writer, network *devnet.Devnet) {
	manifest, genesis := network.Manifest(), network.Genesis
	fmt.Fprintf(out, `Chain %s is confirming transfers, with %d signers and a block every %s.

  gateways  %s
  folder    %s

Open a gateway in a browser to watch, or try:

  quillway faucet
  quillway send dev:1 250
  quillway load --dir %[5]s --rate 1000 --duration 30s
  quillway fault --dir %[5]s kill role=producer pick=current for_ms=10000

Ctrl-C stops it.
`, genesis.ChainID().Short(), len(genesis.Signers.Signers), genesis.BlockInterval(), strings.Join(manifest.Gateways, "  "), network.Dir)
}

func newAddCommand() *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:   "add signer|gateway",
		Short: "Start one more node in a running devnet",
		Long: `Start one more node in a running devnet, with new keys and an empty disk.

A signer follows the chain, and votes once a change of the signer set includes it.
Its descriptor, for ` + "`quillway signers propose --add`" + `, is in its folder.`,
		Example:   "  quillway devnet add signer --dir devnet",
		ValidArgs: []string{"signer", "gateway"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			dir, err = findDevnet(cmd.Context(), dir)
			if err != nil {
				return err
			}
			node, err := devnet.Add(cmd.Context(), dir, service.Role(args[0]))
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s has started, at %s.\n", node.Name, node.URL)
			if node.Role == "signer" {
				fmt.Fprintf(cmd.OutOrStdout(), "Its descriptor is %s\n", node.DescriptorFile())
			}
			return nil
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the devnet's `folder` (default: that of the one that is running)")
	return command
}

func newRetireCommand() *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:     "retire NAME...",
		Short:   "Stop, for good, signers of a running devnet that have left the set",
		Example: "  quillway devnet retire signer-0 --dir devnet",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) (err error) {
			dir, err = findDevnet(cmd.Context(), dir)
			if err != nil {
				return err
			}
			for _, name := range names {
				node, err := devnet.Retire(cmd.Context(), dir, name)
				if err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "%s has stopped. Its keys are still in %s\n", name, node.Dir)
			}
			return nil
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the devnet's `folder` (default: that of the one that is running)")
	return command
}

func newLayoutCommand() *cobra.Command {
	// Whoever runs a layout starts the nodes, and may well bring a simulator of their own. Its accounts' keys are public anyway.
	options := devnet.Options{AnySimulator: true}
	placement := devnet.Placement{Hosts: map[string][]string{}}
	hosts := map[string]*[]string{}
	command := &cobra.Command{
		Use:   "layout",
		Short: "Write a test network's genesis, configs and keys, for several machines",
		Long: `Write a test network's genesis, and a folder with the config and keys of each
node. Nothing is started. Nodes are dealt round the hosts of their role; there is
one for each host unless a count is given. layout.json lists them.

Copy each folder to its machine, and run its role there:

  quillway signer accept-lost-votes --config signer-0/config.toml   (once)
  quillway signer --config signer-0/config.toml

The first step is for signers only: a vote journal that has been copied counts
as lost. Do not repeat it when a machine is replaced. For a real network, each
operator makes its own keys.`,
		Example: "  quillway devnet layout --dir net --base-host a --producer-hosts a,b --signer-hosts c,d,e,f --gateway-hosts g",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for role, count := range map[string]*int{"signer": &options.Signers, "producer": &options.Producers, "gateway": &options.Gateways} {
				if !cmd.Flags().Changed(role+"s") && (role != "signer" || options.Weights == nil) {
					*count = len(*hosts[role])
				}
			}
			for role, list := range hosts {
				placement.Hosts[role] = *list
			}
			manifest, err := devnet.Layout(cmd.Context(), options, placement)
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, node := range manifest.Nodes {
				fmt.Fprintf(table, "%s\t%s\t%s\n", filepath.Join(options.Dir, node.Dir), node.Role, node.URL)
			}
			return table.Flush()
		},
	}
	flags := command.Flags()
	addDevnetFlags(flags, &options)
	flags.IntVar(&placement.FirstPort, "first-port", 7000, "the first port that each machine uses")
	for role, flag := range map[string]string{"base": "base-host", "signer": "signer-hosts", "producer": "producer-hosts", "gateway": "gateway-hosts"} {
		hosts[role] = flags.StringSlice(flag, nil, "the machines for the "+role+" role")
		cobra.CheckErr(command.MarkFlagRequired(flag))
	}
	flags.Lookup("dir").Usage = "the `folder` to write"
	flags.Lookup("regions").Usage = "skew the weights, and name a region for each node in layout.json"
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

func newNodeCommand() *cobra.Command {
	var config string
	var supervised bool
	command := &cobra.Command{
		Use:    "node",
		Short:  "Run one node of a test network, open to faults",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return devnet.RunNode(cmd.Context(), service.ThisRelease(version()), config, supervised)
		},
	}
	command.Flags().StringVarP(&config, "config", "c", "config.toml", "the config `file`")
	// This keeps a node from outliving the devnet that started it; there is no figure to measure. It is off because a node
	// that is started by hand may have no standard input. A devnet turns it on for its own nodes. The journal has no entry
	// for it.
	command.Flags().BoolVar(&supervised, "supervised", false, "die when standard input ends")
	return command
}
