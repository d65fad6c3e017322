package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

const networkHelp = `
With no --gateways or --dir, it uses the devnet that runs on this machine.
QUILLWAY_GATEWAYS, QUILLWAY_GENESIS, QUILLWAY_SIGNERS and QUILLWAY_DIR stand in for
those flags. It remembers the changes of signers that it has checked, in your cache folder.`

// networkFlags say which network a wallet command uses, and how it answers.
type networkFlags struct {
	gateways []string
	genesis  string
	signers  string
	dir      string
	base     baseFlags
	timeout  time.Duration
	asJSON   bool
}

func (f *networkFlags) bind(cmd *cobra.Command, timeout time.Duration) {
	flags := cmd.Flags()
	flags.StringSliceVar(&f.gateways, "gateways", nil, "the `URLs` of gateways, tried in turn")
	flags.StringVar(&f.genesis, "genesis", "", "the network's genesis `file`, or its chain id; every proof is checked against it")
	bindSigners(cmd, &f.signers)
	flags.StringVar(&f.dir, "dir", "", "a devnet's `folder`, in place of --gateways and --genesis")
	flags.DurationVar(&f.timeout, "timeout", timeout, "how long to keep trying")
	flags.BoolVar(&f.asJSON, "json", false, "print one JSON object")
	cmd.MarkFlagsMutuallyExclusive("gateways", "dir")
	f.base.bind(cmd)
	cmd.Long = cmp.Or(cmd.Long, cmd.Short+".") + "\n" + networkHelp
}

// run makes a command's RunE from a function that needs a client, and ends at the timeout.
func (f *networkFlags) run(do func(context.Context, *cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
		defer cancel()
		config, err := f.config(ctx, cmd)
		if err != nil {
			return err
		}
		c, err := client.New(config)
		if err != nil {
			return err
		}
		err = do(ctx, cmd, c, args)
		if errors.Is(err, ledger.ErrConflict) {
			return fmt.Errorf("%w. They make it with `quillway signers export`; name it with --signers", err)
		}
		if errors.Is(err, client.ErrNoBase) {
			return errors.New("a gateway's word cannot prove anchored or final; " + baseAdvice)
		}
		return err
	}
}

func (f *networkFlags) config(ctx context.Context, cmd *cobra.Command) (config client.Config, err error) {
	config.OnError = tellFirstErrors(cmd)
	gateways, dir, genesis := f.gateways, f.dir, f.genesis
	if list := os.Getenv("QUILLWAY_GATEWAYS"); gateways == nil && dir == "" && list != "" {
		gateways = strings.Split(list, ",")
	}
	if gateways == nil {
		dir, err = findDevnet(ctx, dir)
		if err != nil {
			return config, err
		}
		manifest, err := devnet.ReadManifest(dir)
		if err != nil {
			return config, err
		}
		config.HTTP = client.NewHTTP(web.Client().Transport.(*http.Transport)) // which now trusts the devnet's certificate
		gateways, genesis = manifest.Gateways, cmp.Or(genesis, devnet.GenesisFile(dir))
	}
	config.Base, err = f.base.trusted(dir)
	if err != nil {
		return config, err
	}
	config.Gateways = gateways
	var chainID ledger.Hash
	genesis = cmp.Or(genesis, os.Getenv("QUILLWAY_GENESIS"))
	switch {
	case genesis == "":
		err = errors.New("add --genesis, with the network's genesis file or chain id from a source that you trust")
	case chainID.UnmarshalText([]byte(genesis)) == nil:
		config.Genesis, err = config.FetchGenesis(ctx, chainID)
	default:
		config.Genesis, err = service.LoadGenesis(genesis)
	}
	if err != nil {
		return config, err
	}
	config.SignerCache = signerCache(dir, config.Genesis)
	config.TrustedSigners, err = readSigners(f.signers)
	return config, err
}

// tellFirstErrors prints each gateway's first failure at once, since the command keeps trying until its timeout.
func tellFirstErrors(cmd *cobra.Command) func(string, error) {
	var mu sync.Mutex
	told := map[string]bool{}
	return func(gateway string, err error) {
		mu.Lock()
		defer mu.Unlock()
		if !told[gateway] {
			told[gateway] = true
			cmd.PrintErrf("%s failed: %.400q. Still trying.\n", gateway, err)
		}
	}
}

func bindSigners(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "signers", "", "a `file` from \"quillway signers export\", to trust as you do the genesis")
}

// readSigners returns nil if no file is named.
func readSigners(file string) ([]byte, error) {
	if file = cmp.Or(file, os.Getenv("QUILLWAY_SIGNERS")); file == "" {
		return nil, nil
	}
	return os.ReadFile(file)
}

// signerCache lies in a devnet's own folder, so that it goes when the devnet does.
func signerCache(devnetDir string, genesis *ledger.Genesis) client.SignerCache {
	name := genesis.ChainID().String() + ".signers"
	if devnetDir != "" {
		return client.SignerFile(filepath.Join(devnetDir, name))
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return nil
	}
	return client.SignerFile(filepath.Join(cache, "quillway", name))
}

// show prints a value as JSON if that was asked for, and otherwise the text.
func show(cmd *cobra.Command, asJSON bool, value any, format string, args ...any) error {
	if asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format, args...)
	return err
}

// findDevnet returns the folder given, or else that of a running devnet: the one here, in ./devnet,
// or the last that this user started.
func findDevnet(ctx context.Context, given string) (string, error) {
	given = cmp.Or(given, os.Getenv("QUILLWAY_DIR"))
	if given != "" {
		return given, nil
	}
	last, _ := os.ReadFile(lastDevnetFile()) // there may never have been one
	for _, dir := range []string{".", "devnet", string(last)} {
		if manifest, err := devnet.ReadManifest(dir); err == nil && answers(ctx, manifest.Gateways) {
			return dir, nil
		}
	}
	return "", errors.New("no devnet is running; start one with `quillway devnet`, or name a network with --gateways and --genesis")
}

// answers tells a running devnet from one that was killed and left its devnet.json behind.
func answers(ctx context.Context, gateways []string) bool {
	for _, gateway := range gateways {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway+"/healthz", nil)
		if err != nil {
			return false
		}
		if response, err := (&http.Client{Timeout: 2 * time.Second, Transport: web.Client().Transport}).Do(request); err == nil {
			return response.Body.Close() == nil
		}
	}
	return false
}

func lastDevnetFile() string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(cache, "quillway", "last-devnet")
}

// rememberDevnet lets wallet commands find a devnet. If it fails they only need --dir.
func rememberDevnet(dir string) {
	if path := lastDevnetFile(); path != "" && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		_ = os.WriteFile(path, []byte(dir), 0o600)
	}
}
