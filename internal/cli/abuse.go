//go:build !release

package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyport/quillway/internal/lab/abuse"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/node/service"
)

func newAbuseCommand() *cobra.Command {
	var dir, from string
	var length time.Duration
	var target abuse.Target
	var names []string
	for _, attack := range abuse.Attacks {
		names = append(names, attack.Name)
	}
	cmd := &cobra.Command{
		Use:   "abuse [ATTACK...]",
		Short: "Attack a devnet's gateway through its API, from other addresses",
		Long: "Attack a devnet's gateway while a load runs. `quillway drill abuse` does so and judges the result.\n\n" +
			"With no attack named, it plays them all together: " + strings.Join(names, ", ") + ".",
		Example: "  quillway abuse parked-waits --addresses 1000\n" +
			"  quillway abuse falling-nonces --dir layout --url http://gateway-host:8080 --duration 1m",
		ValidArgs: names, Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, chosen []string) (err error) {
			if target.URL == "" {
				manifest, err := devnet.ReadManifest(dir)
				if err != nil {
					return err
				}
				target.URL = manifest.Gateways[0]
			}
			if from != "" {
				target.From, err = netip.ParsePrefix(from)
				if err != nil {
					return fmt.Errorf("write --from like 10.1.0.1/16: %w", err)
				}
			}
			devnet.TrustCertificate(dir)
			target.Genesis, err = service.LoadGenesis(devnet.GenesisFile(dir))
			if err != nil {
				return err
			}
			err = target.Scout(cmd.Context())
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), length)
			defer cancel()
			var attackers errgroup.Group
			var beginning sync.WaitGroup
			began := time.Now()
			for _, attack := range abuse.Attacks {
				if len(chosen) > 0 && !slices.Contains(chosen, attack.Name) {
					continue
				}
				beginning.Add(1)
				attackers.Go(func() error {
					return attack.Run(ctx, target, func() {
						cmd.PrintErrf("after %.1f s: %s\n", time.Since(began).Seconds(), attack.Name)
						beginning.Done()
					})
				})
			}
			// A drill times its scene from this line, and a starved attacker may be slow to get going.
			giveUp := time.AfterFunc(3*time.Minute, cancel)
			beginning.Wait()
			if !giveUp.Stop() {
				return errors.Join(errors.New("not every attack reached the target in three minutes"), attackers.Wait())
			}
			_, _ = fmt.Fprintln(cmd.OutOrStdout(), "attacking", target.URL)
			return attackers.Wait()
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "devnet", "the `folder` of a running devnet, or of a layout")
	flags.StringVar(&target.URL, "url", "", "a gateway or a proxy (default: the devnet's first gateway)")
	flags.StringVar(&from, "from", "", "a `prefix` of this machine's addresses to attack from (default: its own, or unused ones of loopback)")
	flags.IntVar(&target.Addresses, "addresses", 2, "how many of them each attack uses")
	flags.Uint64Var(&target.Account, "account", 0, "the attacker owns this devnet account and the next, which no load may use")
	flags.DurationVar(&length, "duration", 30*time.Second, "how long to go on")
	flags.IntVar(&target.MaxConnections, "max-connections", 2000, "how many connections the target takes; it opens half as many again")
	flags.Float64Var(&target.Size, "size", 1, "of each attack, where 1 fills a gateway that has its default memory")
	return cmd
}
