//go:build !release

package cli

import (
	"context"
	"encoding/json"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/flood"
	"github.com/tallyport/quillway/internal/sys/wait"
)

const (
	// floodSettles is left out of a flood's rates, since the producer's window and the outboxes take that long to fill.
	floodSettles = 6 * time.Second
	// afterFlood is how long honest clients go on paying, and floodPatience how long they may then take.
	afterFlood    = 12 * time.Second
	floodPatience = 45 * time.Second
	slowWait      = 3500 * time.Millisecond
)

type floodFlags struct {
	dir             string
	gateways        []string
	length          time.Duration
	flood           flood.Flood
	wallets, spread int
}

func newFloodCommand() *cobra.Command {
	var f floodFlags
	cmd := &cobra.Command{
		Use:   "flood",
		Short: "Offer a devnet more valid transfers than it can confirm, and print what it did",
		Long: `Offer a devnet's gateways valid transfers at a steady rate, whatever they refuse. Print one line of JSON:
what was offered, accepted and put in blocks, the hand-offs, and how honest clients fared if any were asked for.

On one machine the flood and each honest client have loopback addresses of their own. From another machine
they would share one, so there leave out --wallets and --spread, and run the load from a third.`,
		Example: "  quillway flood --dir devnet --rate 80000 --wallets 200",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			figures, err := f.run(cmd.Context())
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(figures)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", "devnet", "the `folder` of a running devnet")
	flags.StringSliceVar(&f.gateways, "gateways", nil, "gateways' URLs, in place of --dir")
	flags.DurationVar(&f.length, "duration", 30*time.Second, "how long to go on")
	flags.IntVar(&f.flood.Rate, "rate", 50_000, "transfers a second")
	flags.IntVar(&f.flood.Batch, "batch", 500, "transfers in each request")
	flags.IntVar(&f.flood.Addresses, "addresses", 5, "how many loopback addresses the flood comes from")
	flags.Uint64Var(&f.flood.Accounts.First, "first-account", 0, "the first devnet account to use; a load on the same network needs other ones")
	flags.Uint64Var(&f.flood.Accounts.Count, "senders", 256, "how many accounts the flood spends from")
	flags.IntVar(&f.wallets, "wallets", 0, "honest single payments a second, from the next 250 accounts")
	flags.IntVar(&f.spread, "spread", 0, "honest transfers a second, in ten batches that one more account spreads over the gateways")
	return cmd
}

func (f *floodFlags) run(ctx context.Context) (map[string]float64, error) {
	if len(f.gateways) == 0 {
		manifest, err := devnet.ReadManifest(f.dir)
		if err != nil {
			return nil, err
		}
		f.gateways = manifest.Gateways
	}
	target, err := flood.Scout(ctx, f.gateways)
	if err != nil {
		return nil, err
	}
	paying, giveUp := context.WithCancel(ctx)
	defer giveUp()
	sending, stopSending := context.WithCancel(paying)
	defer stopSending()
	honest, err := f.startHonest(paying, sending, target)
	if err != nil {
		return nil, err
	}
	flooding, stopFlood := context.WithCancel(ctx)
	defer stopFlood()
	ended, err := f.flood.Start(flooding, target)
	if err != nil {
		return nil, err
	}
	began, settles := time.Now(), min(floodSettles, f.length/4)
	wait.For(ctx, f.length)
	stopFlood()
	ended()
	end := began.Add(f.length)
	figures := map[string]float64{
		"offered_per_s":  math.Round(float64(f.flood.Accepted.Load()+f.flood.Refused.Load()) / f.length.Seconds()),
		"accepted_per_s": math.Round(float64(f.flood.Accepted.Load()) / f.length.Seconds()),
		"refused":        float64(f.flood.Refused.Load()),
	}
	wait.For(ctx, afterFlood)
	stopSending()
	defer time.AfterFunc(floodPatience, giveUp).Stop()
	for name, payers := range honest {
		payers.Wait()
		waits := payers.Waits(end, slowWait)
		figures[name+"_p50_ms"], figures[name+"_p99_ms"] = float64(waits.P50.Milliseconds()), float64(waits.P99.Milliseconds())
		figures[name+"_unpaid"], figures[name+"_refusals"] = float64(waits.Unpaid), float64(waits.Refusals)
		figures[name+"_calm_after_ms"] = float64(max(waits.LastSlowAt.Sub(end), 0).Milliseconds())
	}
	steady, err := target.BlocksBetween(ctx, began.Add(settles), end)
	if err != nil {
		return nil, err
	}
	all, err := target.BlocksBetween(ctx, began, time.Now())
	figures["in_blocks_per_s"], figures["hand_offs"] = math.Round(steady.PerSecond), float64(all.HandOffs)
	return figures, err
}

func (f *floodFlags) startHonest(paying, sending context.Context, target flood.Target) (map[string]*flood.Payers, error) {
	const walletAccounts, batchesPerSecond = 250, 10
	next, honest := f.flood.Accounts.First+f.flood.Accounts.Count, map[string]*flood.Payers{}
	if f.wallets > 0 {
		honest["wallets"] = &flood.Payers{Rate: f.wallets, Accounts: flood.Accounts{First: next, Count: walletAccounts}}
	}
	if f.spread > 0 {
		honest["spread"] = &flood.Payers{Rate: batchesPerSecond, Accounts: flood.Accounts{First: next + walletAccounts, Count: 1}, Spread: max(f.spread/batchesPerSecond, 1)}
	}
	for _, payers := range honest {
		if err := payers.Start(paying, sending, target); err != nil {
			return nil, err
		}
	}
	return honest, nil
}
