package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/notify"
)

func newNotifyCommand() *cobra.Command {
	var f networkFlags
	var config notify.Config
	var secretFile, status, admin string
	var types []string
	command := &cobra.Command{
		Use:   "notify",
		Short: "Send a signed webhook for all that happens to your accounts",
		Long: `Follow the chain, prove each block whole, and post what it did to your accounts, in the
Standard Webhooks form. Each webhook is sent until the endpoint answers 2xx, and waits in
--state meanwhile. It keeps its id and its account's order, unless the endpoint refuses it.

First name the accounts, with quillway notify add.

Only payment.received is a deposit. The other types are payment.sent, seizure.received,
account.seized, account.frozen, account.unfrozen, account.admitted, supply.raised,
hold.sent, hold.received, refund.sent, refund.received, freezer.acted, keys.changed,
rekey.sent, and fee.paid for a payment to the account itself. A pocket's payee also gets
hold.offered and hold.cancelled, its home hold.taken, and both hold.seized. A payment from a
pocket to its payee has the kind take or exchange in its entry.
The fees that a producer earns are only in its statement.`,
		Example: `  echo "whsec_$(openssl rand -base64 32)" > secret
  quillway notify add customers.csv --state notify --create
  quillway notify --url https://shop.example/hooks --secret secret --state notify`,
		Args: cobra.NoArgs,
		RunE: f.run(func(_ context.Context, cmd *cobra.Command, c *client.Client, _ []string) error {
			if err := notify.CheckURL(config.URL); err != nil {
				return fmt.Errorf("--url: %w", err)
			}
			var err error
			if config.Secrets, err = readWebhookSecrets(secretFile); err != nil {
				return err
			}
			for _, name := range types {
				if !slices.Contains(client.ActivityTypes, client.ActivityType(name)) {
					return fmt.Errorf("%q is not one of the types %v", name, client.ActivityTypes)
				}
				config.Types = append(config.Types, client.ActivityType(name))
			}
			config.Wait, config.Log = client.Status(status), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if !config.Wait.Reached(client.Confirmed) || config.Concurrency < 1 {
				return errors.New("--wait is confirmed, anchored or final, and --concurrency is at least 1")
			}
			if config.Client, err = client.New(forService(c.Config(), config.Log)); err != nil {
				return err
			}
			if admin != "" {
				listener, err := service.Listen(admin)
				if err != nil {
					return fmt.Errorf("--admin: %w", err)
				}
				config.Monitor = notify.NewMonitor()
				server := &http.Server{Handler: config.Monitor, ReadHeaderTimeout: 10 * time.Second}
				defer server.Close()
				go server.Serve(listener) //nolint:errcheck // it ends only when it is closed
				config.Log.Info("serving metrics and health", "address", listener.Addr())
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
	flags.StringVar(&config.Dir, "state", "", "a `folder` for the accounts, the cursor, and webhooks that wait")
	flags.Uint64Var(&config.From, "from", 0, "go on from this `block`; each new value counts once (default: the cursor, or at first a minute before accounts were added)")
	// It is off because a folder that met another network by mistake would lose its cursor. See journal/bugs/bug-72e50e95-apps-9.md.
	flags.StringVar(&config.CarryOver, "carry-over", "", "after a refounding, move the folder from the earlier `chain` to this network's first block")
	flags.StringVar(&status, "wait", string(client.Confirmed), "the `status` to wait for: confirmed, anchored or final")
	flags.StringSliceVar(&types, "types", nil, "send only these `types` (default: all)")
	flags.IntVar(&config.Concurrency, "concurrency", notify.DefaultConcurrency, "the most new webhooks under way to one endpoint, besides any that have taken over 2 s")
	flags.StringVar(&admin, "admin", "", "serve /metrics, /healthz and /readyz at this `address`, such as 127.0.0.1:7401")
	command.Flag("timeout").Usage, command.Flag("json").Hidden = "how long to try for the genesis", true
	_ = cmp.Or(command.MarkFlagRequired("url"), command.MarkFlagRequired("secret"), command.MarkFlagRequired("state")) // all exist
	command.AddCommand(
		newNotifyChange("add", "Added", notify.List.AddTo, "Watch more accounts, or change their refs and urls",
			"Add an account before you hand it out: no block that is made after this command has\nreturned is passed without it. A new ref is for those blocks only: earlier ones keep the\nref that they had, and go to the last url that was given with it."),
		newNotifyChange("remove", "Removed", notify.List.RemoveFrom, "Stop watching accounts",
			"An account is owed webhooks for all blocks up to a minute after this command, even those\nthat the notifier has yet to read. What it is still owed waits until it is added again."),
		newNotifySecret(),
	)
	return command
}

func readWebhookSecrets(file string) ([]notify.Secret, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	secrets, err := notify.ParseSecrets(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return secrets, nil
}

func newNotifySecret() *cobra.Command {
	var file string
	command := &cobra.Command{
		Use:   "secret URL",
		Short: "Print the secret for a url that a row names",
		Long: `Whoever can check a webhook's signature can also forge one. So only --url gets webhooks that
are signed with --secret itself, and every other url has a secret that is derived from it.
Give URL exactly as the rows have it. One secret is printed for each line of --secret.`,
		Example: "  quillway notify secret https://partner.example/hooks --secret secret",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			secrets, err := readWebhookSecrets(file)
			if err := cmp.Or(notify.CheckURL(args[0]), err); err != nil {
				return err
			}
			for _, secret := range secrets {
				if _, err := fmt.Fprintln(cmd.OutOrStdout(), secret.For(args[0]).Text()); err != nil {
					return err
				}
			}
			return nil
		},
	}
	command.Flags().StringVar(&file, "secret", "", "the notifier's `file` of secrets")
	_ = command.MarkFlagRequired("secret") // it exists
	return command
}

func newNotifyChange(verb, done string, change func(notify.List, string) error, short, long string) *cobra.Command {
	var dir string
	var create, sameHolder bool
	command := &cobra.Command{
		Use:   verb + " ACCOUNTS",
		Short: short,
		Long: long + `

ACCOUNTS is a CSV file, or - for standard input. A row is an address, then perhaps your own
ref for it, and after a ref perhaps a url in place of --url. Run this as the notifier's user,
whether or not the notifier is running.`,
		Example: "  quillway notify " + verb + " customers.csv --state notify",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !create && !notify.HasFolder(dir) { // or a mistyped folder would take accounts that nobody watches
				return fmt.Errorf("%s is no notifier's folder; mend --state, or give --create to begin one", dir)
			}
			text := cmd.InOrStdin()
			if args[0] != "-" {
				file, err := os.Open(args[0])
				if err != nil {
					return err
				}
				defer file.Close()
				text = file
			}
			list, err := notify.ReadList(text)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			if sameHolder {
				list = list.ForSameHolders()
			}
			var unasked error
			if !notify.HasNetwork(dir) { // the first change's date says where the notifier begins, so even a new account needs the chain's
				if config, unknown := usualNetwork(cmd); unknown == nil {
					list, unasked = list.Asking(dir, config, gatewaysFromEnvironment() != nil || os.Getenv("QUILLWAY_DIR") != "")
				}
			}
			if err = change(list, dir); errors.Is(err, notify.ErrNoNetwork) {
				return fmt.Errorf("%w. Start the notifier first, or name its network in QUILLWAY_GATEWAYS and QUILLWAY_GENESIS", cmp.Or(unasked, err))
			}
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s accounts: %d\n", done, list.Len())
			return err
		},
	}
	command.Flags().StringVar(&dir, "state", "", "the notifier's `folder`")
	command.Flags().BoolVar(&create, "create", false, "begin the folder, if there is none")
	if verb == "add" {
		command.Flags().BoolVar(&sameHolder, "same-holder", false, "only mend urls: of accounts with no ref, or of earlier holders, who do not get their accounts back")
	}
	_ = command.MarkFlagRequired("state") // it exists
	return command
}

// usualNetwork returns the network that a wallet command with no flags would use.
func usualNetwork(cmd *cobra.Command) (client.Config, error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), 5*time.Second)
	defer cancel()
	return new(networkFlags).config(ctx, cmd)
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
