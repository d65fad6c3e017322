//go:build !release

package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyport/quillway/internal/lab/load"
)

// loadConfig fills in what the load needs to know of the network.
func (f *targetFlags) loadConfig(ctx context.Context) (load.Config, error) {
	if f.dir != "" {
		return load.OnDevnet(f.dir)
	}
	genesis, err := f.readGenesis(ctx)
	return load.Config{Gateways: f.gateways, Genesis: genesis}, err
}

// bindTraffic adds the flags that shape generated traffic, with t's values as defaults.
func bindTraffic(flags *pflag.FlagSet, t *load.Traffic) {
	flags.IntVar(&t.Rate, "rate", t.Rate, "transfers a second")
	flags.DurationVar(&t.Duration, "duration", t.Duration, "how long to send, after any warm-up")
	flags.Uint64Var(&t.Seed, "seed", t.Seed, "of the traffic (default: a new one)")
	flags.IntVar(&t.ReadRate, "reads", t.ReadRate, "balance reads a second; -1 is 4 for each transfer")
	flags.IntVar(&t.JunkRate, "junk", t.JunkRate, "junk requests a second")
	flags.Uint64Var(&t.Accounts, "active", t.Accounts, "how many devnet accounts take part (default: all)")
	flags.Uint64Var(&t.FirstAccount, "first-account", t.FirstAccount, "the first of them; loads that share a network need separate ranges")
	flags.IntVar(&t.Clients, "clients", t.Clients, "how many clients there are, each with its own token")
	flags.Float64Var(&t.SingleShare, "singles", t.SingleShare, "share of transfers sent one at a time; the rest are bulk senders' batches")
	flags.IntVar(&t.Bulk, "bulk", t.Bulk, "bulk senders put `n` payments under one signature; --rate and the figures count payments")
	flags.Float64Var(&t.NervousShare, "nervous", t.NervousShare, "share of single transfers that are sent twice")
	flags.Float64Var(&t.RivalShare, "rivals", t.RivalShare, "share of single transfers that race another for one nonce")
	flags.IntVar(&t.HotSenderRate, "hot-sender", t.HotSenderRate, "transfers a second, of --rate, from one sender, out of order and across gateways")
	flags.Float64Var(&t.HotReceiverShare, "hot-receiver", t.HotReceiverShare, "share of transfers that go to one account")
	flags.Float64Var(&t.NewAccountShare, "new-accounts", t.NewAccountShare, "share of transfers that create an account")
}

func bindShipped(flags *pflag.FlagSet, s *load.Shipped) {
	flags.BoolVar(&s.On, "shipped-clients", s.On, "pay and read through the Go client, so that a wait ends at a checked proof")
	flags.Float64Var(&s.NewShare, "new-wallets", cmp.Or(s.NewShare, 0.1), "with --shipped-clients: share of single payments whose wallet has not proven its account beforehand")
	flags.BoolVar(&s.NewConnections, "new-connections", false, "with --shipped-clients: each new wallet opens its own connection, in its wait")
	flags.BoolVar(&s.OwnKeys, "own-keys", s.OwnKeys, "with --shipped-clients: wallets check their stores, as real ones do; no earlier load may have used their accounts")
	flags.BoolVar(&s.UnprovenReads, "unproven-reads", false, "with --shipped-clients: read bare balances, with no proof")
}

// mixFlags choose whole mixes of traffic.
type mixFlags struct{ country, distinct, refs bool }

func (f *mixFlags) bind(flags *pflag.FlagSet, c *load.Config) {
	flags.BoolVar(&f.country, "country", false, "a country's mix, with its surge, as described above")
	flags.BoolVar(&f.distinct, "distinct-senders", false, "every account pays once before any pays again, in batches too, and receivers are spread evenly")
	flags.BoolVar(&f.refs, "refs", false, "give generated payments refs in place of nonces, as wallets do, if the network has rule version 4 and a whole window of refs")
	flags.Float64Var(&c.Traffic.HotGatewayShare, "hot-gateway", 0, "share of clients that use the first gateway (default: an even share)")
	flags.Float64Var(&c.Traffic.Surge.Factor, "surge", 1, "multiply the transfers by this within 3 s, for a minute")
	flags.DurationVar(&c.Traffic.Surge.At, "surge-at", load.CountryTraffic(0).Surge.At, "how long after the warm-up the surge begins")
	flags.BoolVar(&c.Proofs.On, "proofs", false, "ask for a proof with each payment and read; a wait ends only when one has come")
	flags.BoolVar(&c.Proofs.Hex, "hex-proofs", false, "with --proofs: take them in hex, inside the JSON, and not as bytes")
	flags.Float64Var(&c.Proofs.RepeatShare, "repeat-reads", load.DefaultRepeatShare, "with --proofs: the `share` of reads whose wallet holds an earlier proof of its account")
	flags.IntVar(&c.Proofs.CheckEvery, "check-every", load.DefaultCheckEvery, "with --proofs: check the proof of one reply in `n`")
	flags.IntVar(&c.Connections, "connections", 0, "open this many to each gateway first, for single payments and reads to take in turn (default: share a few)")
}

// apply sets what the mixes imply, except where a flag has been given.
func (f *mixFlags) apply(flags *pflag.FlagSet, c *load.Config) (err error) {
	if f.country {
		given := map[*pflag.Flag]string{}
		flags.Visit(func(flag *pflag.Flag) { given[flag] = flag.Value.String() })
		c.Traffic, c.Proofs.On = load.CountryTraffic(cmp.Or(c.Traffic.Rate, load.CountryRate)), !c.Shipped.On
		for flag, value := range given {
			if flag.Value.String() != value {
				err = errors.Join(err, flag.Value.Set(value))
			}
		}
	}
	c.PlainTransfers = !f.refs // so that a script which reads the load's transfers need know no other form
	if f.distinct {
		c.Traffic.Senders = load.AllDiffer
	}
	if !flags.Changed("cheap-signatures") {
		c.CheapSignatures = c.Trace == "" // a trace's transfers are byte for byte what any other program would sign
	}
	return err
}

// figureFlags say where the load's figures go.
type figureFlags struct {
	series string
	asJSON bool
}

func (f *figureFlags) bind(flags *pflag.FlagSet) {
	flags.StringVar(&f.series, "series", "", "write each second's waits to this file, as JSON Lines")
	flags.BoolVar(&f.asJSON, "json", false, "print the figures as one line of JSON")
}

// checkFiles fails, before a run, if its series or its history would replace another kind of file.
func (f *figureFlags) checkFiles(history string) error {
	const compressed = "\x28\xb5\x2f\xfd"
	return cmp.Or(mayReplace(f.series, `{"second":`), mayReplace(history, `{"op":`, compressed))
}

func (f *figureFlags) show(w io.Writer, result *load.Result) error {
	if !f.asJSON {
		result.Print(w)
	} else if err := json.NewEncoder(w).Encode(result); err != nil {
		return err
	}
	return f.writeSeries(result)
}

func (f *figureFlags) writeSeries(result *load.Result) error {
	if f.series == "" {
		return nil
	}
	var lines bytes.Buffer
	for _, second := range result.Series {
		if err := json.NewEncoder(&lines).Encode(second); err != nil {
			return err
		}
	}
	return os.WriteFile(f.series, lines.Bytes(), 0o644)
}

// tuneRuntime fits Go's runtime to a load, unless the environment says otherwise.
//
// Where each waiting wallet has a goroutine, a collection walks all their stacks, and the reads that are due meanwhile would
// be blamed on the gateway. So there is room for some ten seconds of garbage: the ballast is never touched, and only makes
// the heap look larger. Any other load needs few threads, and spare ones would cost more to wake than they save.
func tuneRuntime(c *load.Config) (ballast []byte) {
	const ballastBytesPerRate, maxBallastBytes = 128 << 10, 512 << 20
	hasGoroutines := c.Shipped.On || c.HTTP1
	if os.Getenv("GOMAXPROCS") == "" && !hasGoroutines && c.Trace == "" {
		c.Started = func(time.Time) { runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), c.CoresNeeded())) }
	}
	if os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetGCPercent(300)
	if !hasGoroutines {
		return nil
	}
	singles := int(float64(c.Traffic.Rate) * c.Traffic.SingleShare)
	return make([]byte, min(max(singles, 0), maxBallastBytes/ballastBytesPerRate)*ballastBytesPerRate)
}

func newLoadCommand() *cobra.Command {
	var (
		target  targetFlags
		figures figureFlags
		mix     mixFlags
		chosen  = load.Config{Traffic: load.DefaultTraffic(0, 0)}
	)
	cmd := &cobra.Command{
		Use:   "load (--dir D | --gateways URL,...) (--rate N --duration T | --country | --trace FILE)",
		Short: "Send transfers and reads, and measure how long wallets wait",
		Long: `Load plays wallets against a network, open loop. A wait runs from when a transfer
was due until its wallet knows that it is confirmed, refusals and retries included.

Generated traffic is uneven: bulk senders with batches, a few busy people among
many, bursts, nervous retries and some rivals for one nonce. It begins at the
accounts' present nonces, so it can be run again on the same chain.

With --shipped-clients each sender is a wallet of the Go client, which signs when
the payment is due and checks its proof. Use that for what people wait, and the
bare requests, which cost far less, to find a network's ceiling. With --proofs
and --connections, bare requests give a gateway the work that real wallets do.

--country is a country's traffic: 30,000 transfers a second for 90 s, which double
for a minute after 10 s, and 120,000 reads, all with proofs. Three quarters are
single payments, each from another person but for one payer's 5,000. One payee
gets a tenth, and one gateway at least a quarter. Other flags override any part.`,
		Example: `  quillway load --dir devnet --rate 5000 --duration 1m --history run.jsonl
  quillway load --dir devnet --trace trace.jsonl --json
  quillway load --gateways http://a:8080,http://b:8080 --rate 25000 --duration 3m \
      --reads 0 --singles 0.05 --first-account 1500000 --active 1500000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := figures.checkFiles(chosen.History); err != nil {
				return err
			}
			if err := mix.apply(cmd.Flags(), &chosen); err != nil {
				return err
			}
			network, err := target.loadConfig(cmd.Context())
			if err != nil {
				return err
			}
			chosen.Gateways, chosen.Genesis = network.Gateways, network.Genesis
			chosen.Fault, chosen.SignerPIDs, chosen.Progress = network.Fault, network.SignerPIDs, cmd.ErrOrStderr()
			defer runtime.KeepAlive(tuneRuntime(&chosen))
			result, err := load.Run(cmd.Context(), chosen)
			if result != nil {
				err = errors.Join(err, figures.show(cmd.OutOrStdout(), result))
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	target.bind(cmd)
	bindTraffic(flags, &chosen.Traffic)
	mix.bind(flags, &chosen)
	flags.StringVar(&chosen.Trace, "trace", "", "play this file in place of generated traffic")
	flags.Uint64Var(&chosen.Fee, "fee", 0, "the fee to pay, if it is above the least in force")
	flags.IntVar(&chosen.Subscribers, "subscribers", 2, "clients that follow the event stream, moving between gateways")
	flags.BoolVar(&chosen.HTTP1, "http1", false, "speak HTTP/1.1, with a connection for each open request")
	flags.BoolVar(&chosen.Regions, "regions", false, "put wallets in all five regions, and add each one's round trip to its gateway")
	flags.BoolVar(&chosen.Near, "near", false, "put each wallet in its gateway's region, and add the round trip only if it moves to another")
	flags.IntVar(&chosen.Homes, "homes", 0, "only the first `n` gateways are near this machine; wallets try the others only when those fail (default: all)")
	flags.BoolVar(&chosen.ShippedRetries, "shipped-retries", false, "try again as the Go and TypeScript clients do: at once after cut_off, at a second gateway too if the first is late, and ever more seldom in an outage")
	bindShipped(flags, &chosen.Shipped)
	flags.BoolVar(&chosen.CheapSignatures, "cheap-signatures", false, "sign from a table, far more quickly; nodes find them no cheaper to check (default: true, but for a trace)")
	flags.DurationVar(&chosen.WarmUp, "warm-up", 0, "leave this much of the beginning out of the figures")
	flags.DurationVar(&chosen.Traffic.Ramp, "ramp", 0, "rise evenly to the full rate over this long, which should be within the warm-up")
	flags.TimeVar(&chosen.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "begin at this time (RFC 3339), together with other machines")
	flags.StringVar(&chosen.History, "history", "", "record every request and answer in this file; a name ending in .zst compresses it")
	figures.bind(flags)
	cmd.MarkFlagsMutuallyExclusive("shipped-clients", "cheap-signatures")
	cmd.MarkFlagsMutuallyExclusive("shipped-clients", "proofs")
	cmd.MarkFlagsMutuallyExclusive("near", "regions", "homes")
	cmd.MarkFlagsOneRequired("rate", "country", "trace")
	for _, generated := range []string{"rate", "duration", "country", "distinct-senders", "surge", "bulk"} {
		cmd.MarkFlagsMutuallyExclusive(generated, "trace")
	}
	cmd.AddCommand(newLoadSummaryCommand())
	return cmd
}

func newLoadSummaryCommand() *cobra.Command {
	var (
		figures      figureFlags
		skip, length time.Duration
	)
	cmd := &cobra.Command{
		Use:     "summary HISTORY...",
		Short:   "Work out the figures of several loads together, or of part of a run",
		Example: `  quillway load summary east.jsonl west.jsonl --from 60s --for 30s --json`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, histories []string) error {
			result, err := load.Summarise(cmd.Context(), histories, skip, length)
			if err != nil {
				return err
			}
			return figures.show(cmd.OutOrStdout(), result)
		},
	}
	cmd.Flags().DurationVar(&skip, "from", 0, "count only what was due this long after the warm-up, or later")
	cmd.Flags().DurationVar(&length, "for", 0, "and only for this long (default: to the end)")
	figures.bind(cmd.Flags())
	return cmd
}
