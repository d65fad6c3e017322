package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

var networkHelp = forLab(`
With no --gateways or --dir, it uses the devnet that runs on this machine, or in QUILLWAY_DIR.`, "") + `
QUILLWAY_GATEWAYS, QUILLWAY_GENESIS and QUILLWAY_SIGNERS stand in for those flags.
It remembers the genesis, the changes of signers, the highest block and the highest final block that it has checked, in your cache folder.`

// A localDevnet is what a wallet command needs to know of a devnet on this machine. The zero value is none.
type localDevnet struct {
	dir, genesisFile string
	gateways         []string
	base             string
	http             *http.Client
}

// networkFlags say which network a wallet command uses, and how it answers.
type networkFlags struct {
	gateways []string
	genesis  string
	signers  string
	dir      string
	base     baseFlags
	readers  readerFlags
	timeout  time.Duration
	asJSON   bool
}

func (f *networkFlags) bind(cmd *cobra.Command, timeout time.Duration) {
	flags := cmd.Flags()
	flags.StringSliceVar(&f.gateways, "gateways", nil, "the `URLs` of gateways, tried in turn from the nearest")
	flags.StringVar(&f.genesis, "genesis", "", "the network's genesis `file`, or its chain id; every proof is checked against it")
	bindSigners(cmd, &f.signers)
	flags.StringVar(&f.dir, "dir", "", "a devnet's `folder`, in place of --gateways and --genesis")
	flags.DurationVar(&f.timeout, "timeout", timeout, "how long to keep trying")
	flags.BoolVar(&f.asJSON, "json", false, "print one JSON object")
	cmd.Flag("dir").Hidden = !hasLab
	cmd.MarkFlagsMutuallyExclusive("gateways", "dir")
	f.base.bind(cmd)
	f.readers.bind(cmd)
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
		if errors.Is(err, client.ErrMayBeStored) {
			return exitError{err, exitUndecided}
		}
		if errors.Is(err, client.ErrReceiverFrozen) {
			return fmt.Errorf("%w; add --even-if-frozen to pay a frozen account all the same", err)
		}
		if errors.Is(err, client.ErrNeedsPass) {
			return fmt.Errorf("%w. Name a key of yours with --as, or a pass that you were given with --pass", err)
		}
		if errors.Is(err, client.ErrNoBase) {
			return errors.New("a gateway's word cannot prove anchored or final; " + baseAdvice)
		}
		return err
	}
}

func (f *networkFlags) config(ctx context.Context, cmd *cobra.Command) (config client.Config, err error) {
	config.OnError = tellFirstErrors(cmd)
	gateways, genesis := f.gateways, f.genesis
	if gateways == nil && f.dir == "" {
		gateways = gatewaysFromEnvironment()
	}
	var local localDevnet
	if gateways == nil {
		local, err = openDevnet(ctx, f.dir)
		if err != nil {
			return config, err
		}
		config.HTTP, gateways, genesis = local.http, local.gateways, cmp.Or(genesis, local.genesisFile)
	}
	config.Base, err = f.base.trusted(local)
	if err != nil {
		return config, err
	}
	config.Gateways = gateways
	genesis = cmp.Or(genesis, os.Getenv("QUILLWAY_GENESIS"))
	if genesis == "" {
		return config, errors.New("add --genesis, with the network's genesis file or chain id from a source that you trust")
	}
	config.Genesis, err = namedGenesis(ctx, config, genesis)
	if err != nil {
		return config, err
	}
	if !writesPaperwork(cmd) {
		keepOutputAsPrivateAs(config.Genesis)
	}
	config.SignerCache = signerCache(local.dir, config.Genesis)
	config.TrustedSigners, err = readSigners(f.signers)
	if err != nil {
		return config, err
	}
	if err := f.readers.apply(cmd, &config); err != nil {
		return config, err
	}
	return rememberingHeights(config)
}

// rememberingHeights keeps the highest proven block beside the cache of signers, so that no command shows an older state
// than an earlier one did. The height counts only under the signers that proved it. A change of signers is a floor of its
// own, and a list from the operators must undo a height that retired keys have forged.
func rememberingHeights(config client.Config) (client.Config, error) {
	signers, ok := config.SignerCache.(client.SignerFile)
	if !ok {
		return config, nil
	}
	verifier, err := config.NewVerifier()
	if err != nil {
		return config, err
	}
	file := signers + ".height"
	load := func() (height uint64) {
		data, _ := file.Load() // a command carries on without its cache
		if text, ok := strings.CutSuffix(string(data), " "+verifier.KnownSigners()); ok {
			_, _ = fmt.Sscan(text, &height)
		}
		return height
	}
	// Another command may since have learnt a change of signers, and saved a height under them.
	fromCache := config.NewVerifier
	isOvertaken := func() bool {
		cached, err := fromCache()
		return err == nil && len(cached.Lineage()) > len(verifier.Lineage())
	}
	config.Verifier, config.Height = verifier, load()
	config.OnProof = func(height uint64) {
		defer file.Lock()()
		if height > load() && !isOvertaken() {
			_ = file.Save(fmt.Appendf(nil, "%d %s", height, verifier.KnownSigners()))
		}
	}
	return config, nil
}

// tellFirstErrors prints each gateway's first failure at once, since the command keeps trying until its timeout.
// An untrusted certificate is told even after another failure, since trying again will not mend it.
func tellFirstErrors(cmd *cobra.Command) func(string, error) {
	var mu sync.Mutex
	told, distrusted := map[string]bool{}, map[string]bool{}
	return func(gateway string, err error) {
		mu.Lock()
		defer mu.Unlock()
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		if !told[gateway] || isUntrusted && !distrusted[gateway] {
			told[gateway], distrusted[gateway] = true, isUntrusted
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
	if file, hasCache := cacheFile(name); hasCache {
		return file
	}
	return nil
}

// cacheFile reports false if the user has no cache folder.
func cacheFile(name string) (client.SignerFile, bool) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", false
	}
	return client.SignerFile(filepath.Join(cache, "quillway", name)), true
}

// show prints a value as JSON if that was asked for, and otherwise the text.
func show(cmd *cobra.Command, asJSON bool, value any, format string, args ...any) error {
	if asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), printable(fmt.Sprintf(format, args...)))
	return err
}

// printable replaces what a terminal would act on, since some of what is shown is a gateway's words.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) || r == '\n' || r == '\t' {
			return r
		}
		return unicode.ReplacementChar
	}, text)
}

// oneLine keeps a gateway's words from beginning a line that would pass for the command's own.
func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }

// gatewaysFromEnvironment returns nil if QUILLWAY_GATEWAYS is not set.
func gatewaysFromEnvironment() []string {
	if list := os.Getenv("QUILLWAY_GATEWAYS"); list != "" {
		return strings.Split(list, ",")
	}
	return nil
}

// namedGenesis takes a file, or a chain id whose genesis the gateways supply. That is kept, so that later commands do not begin
// with a request to the first gateway. The chain id is its hash, so the cache need not be trusted.
func namedGenesis(ctx context.Context, config client.Config, name string) (*ledger.Genesis, error) {
	var chainID ledger.Hash
	if chainID.UnmarshalText([]byte(name)) != nil {
		return service.LoadGenesis(name)
	}
	file, hasCache := cacheFile(chainID.String() + ".genesis")
	if data, err := file.Load(); err == nil {
		if genesis, err := ledger.ParseGenesis(data); err == nil && genesis.ChainID() == chainID {
			return genesis, nil
		}
	}
	genesis, err := config.FetchGenesis(ctx, chainID)
	if err != nil {
		return nil, err
	}
	if data, err := json.Marshal(genesis); err == nil && hasCache {
		_ = file.Save(data) // the next command would only ask again
	}
	return genesis, nil
}
