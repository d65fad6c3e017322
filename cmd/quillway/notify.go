package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/tools/notify"
)

func newNotifyCommand() *cobra.Command {
	var f networkFlags
	var config notify.Config
	var secretFile, status string
	var types []string
	command := &cobra.Command{
		Use:   "notify ACCOUNTS",
		Short: "Send a signed webhook for all that happens to a file of accounts",
		Long: `Follow the chain, prove each block whole, and post what it did to your accounts, in the
Standard Webhooks form. Each webhook comes at least once, in its account's order, and keeps
its id. It is sent until the endpoint answers 2xx, and waits in --state meanwhile.

ACCOUNTS is a CSV file. A row is an address, then perhaps your own ref for it, and then
perhaps a url in place of --url. The file is read again whenever it changes.

Only payment.received is a deposit. The other types are payment.sent, seizure.received,
account.seized, account.frozen, account.unfrozen, account.admitted and supply.raised.`,
		Example: `  echo "whsec_$(openssl rand -base64 32)" > secret
  quillway notify customers.csv --url https://shop.example/hooks --secret secret --state notify`,
		Args: cobra.ExactArgs(1),
		RunE: f.run(func(_ context.Context, cmd *cobra.Command, c *client.Client, args []string) error {
			text, err := os.ReadFile(secretFile)
			if err != nil {
				return err
			}
			if config.Secrets, err = notify.ParseSecrets(string(text)); err != nil {
				return fmt.Errorf("%s: %w", secretFile, err)
			}
			for _, name := range types {
				if !slices.Contains(client.ActivityTypes, client.ActivityType(name)) {
					return fmt.Errorf("%q is not one of the types %v", name, client.ActivityTypes)
				}
				config.Types = append(config.Types, client.ActivityType(name))
			}
			config.Accounts, config.Wait, config.Log = args[0], client.Status(status), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if !config.Wait.Reached(client.Confirmed) || config.Concurrency < 1 {
				return errors.New("--wait is confirmed, anchored or final, and --concurrency is at least 1")
			}
			if config.Client, err = client.New(forService(c.Config(), config.Log)); err != nil {
				return err
			}
			if err := notify.Run(cmd.Context(), config); cmd.Context().Err() == nil {
				return err
			}
			return nil
		}),
	}
	f.bind(command, time.Minute)
	flags := command.Flags()
	flags.StringVar(&config.URL, "url", "", "the endpoint's `URL`, for rows that name none")
	flags.StringVar(&secretFile, "secret", "", "a `file` with the secret that signs, or one on each line")
	flags.StringVar(&config.Dir, "state", "", "a `folder` for the cursor, and for webhooks that wait")
	flags.Uint64Var(&config.From, "from", 0, "go on from this `block`; each new value counts once (default: the cursor, or at first the next block)")
	flags.StringVar(&status, "wait", string(client.Confirmed), "the `status` to wait for: confirmed, anchored or final")
	flags.StringSliceVar(&types, "types", nil, "send only these `types` (default: all)")
	flags.IntVar(&config.Concurrency, "concurrency", notify.DefaultConcurrency, "the most new webhooks under way to one endpoint")
	command.Flag("timeout").Usage, command.Flag("json").Hidden = "how long to try for the genesis", true
	_ = cmp.Or(command.MarkFlagRequired("secret"), command.MarkFlagRequired("state")) // both exist
	return command
}

// forService goes on telling of gateways' failures, and spares a sync of the commands' cache for every block.
func forService(config client.Config, log *slog.Logger) client.Config {
	warnings := &rate.Sometimes{Interval: 10 * time.Second}
	config.OnProof = nil
	config.OnError = func(gateway string, err error) {
		warnings.Do(func() { log.Warn("a gateway failed", "gateway", gateway, "error", fmt.Sprintf("%.400s", err)) })
	}
	return config
}
