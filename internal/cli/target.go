package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/dial"
	"github.com/tallyport/quillway/ledger"
)

// targetFlags name a network to load or audit: a devnet on this machine, or gateways anywhere.
type targetFlags struct {
	dir, genesis string
	gateways     []string
}

func (f *targetFlags) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.dir, "dir", "", "the folder of a running devnet, in place of --gateways")
	cmd.Flags().StringSliceVar(&f.gateways, "gateways", nil, "gateways' URLs")
	cmd.Flags().StringVar(&f.genesis, "genesis", "", "with --gateways: the genesis file or chain id (default: ask a gateway for it)")
	cmd.Flag("dir").Hidden = !hasLab
	cmd.MarkFlagsOneRequired("dir", "gateways")
	cmd.MarkFlagsMutuallyExclusive("dir", "gateways")
}

// fillFromEnvironment lets the wallet commands' variables stand in for flags. Only the audit uses it: load must never reach a network by accident.
func (f *targetFlags) fillFromEnvironment(cmd *cobra.Command, _ []string) error {
	if f.dir != "" {
		return nil
	}
	f.genesis = cmp.Or(f.genesis, os.Getenv("QUILLWAY_GENESIS"))
	if listed := gatewaysFromEnvironment(); f.gateways == nil && listed != nil {
		return cmd.Flags().Set("gateways", strings.Join(listed, ","))
	}
	return nil
}

func (f *targetFlags) readGenesis(ctx context.Context) (*ledger.Genesis, error) {
	if f.genesis != "" {
		return namedGenesis(ctx, client.Config{Gateways: f.gateways}, f.genesis)
	}
	failures := errors.New("no gateway gave the genesis; check --gateways, or give --genesis")
	for _, url := range f.gateways {
		genesis, err := downloadGenesis(ctx, strings.TrimRight(url, "/")+"/v1/genesis")
		if err == nil {
			return genesis, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func downloadGenesis(ctx context.Context, url string) (*ledger.Genesis, error) {
	const maxGenesisBytes = 16 << 20
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	transport := dial.Transport(1, time.Second)
	transport.Proxy = http.ProxyFromEnvironment
	response, err := (&http.Client{Transport: transport, Timeout: 10 * time.Second}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, maxGenesisBytes))
	if err != nil {
		return nil, err
	}
	return ledger.ParseGenesis(data)
}
