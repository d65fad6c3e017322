//go:build !release

package cli

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/peer"
)

const hasLab = true

// addLab adds the commands that run and attack test networks.
func addLab(root *cobra.Command) {
	root.Example = `  quillway demo                    watch a small network survive a crash and a reorg
  quillway devnet --dir devnet     run a network of your own on this machine
  quillway load --dir devnet --rate 1000 --duration 30s`
	addGroup(root, labGroup,
		newDemoCommand(), newDevnetCommand(), newFaultCommand(), newLoadCommand(), newAbuseCommand(), newFloodCommand(), newIntrudeCommand(),
		newAuditCommand(), newDrillCommand(), newSimulateCommand(),
	)
}

// openDevnet gives the folder and the genesis file even with the error that the devnet has stopped.
func openDevnet(ctx context.Context, given string) (localDevnet, error) {
	dir, err := findDevnet(ctx, given)
	if err != nil {
		return localDevnet{}, err
	}
	local := localDevnet{dir: dir, genesisFile: devnet.GenesisFile(dir)}
	manifest, err := devnet.ReadManifest(dir)
	if err != nil {
		return local, err
	}
	local.gateways, local.base = manifest.Gateways, manifest.Base
	local.http = client.NewHTTP(web.Client().Transport.(*http.Transport)) // which now trusts the devnet's certificate
	return local, nil
}

// peerSockets reach a network in simulated time too.
func peerSockets() peer.Sockets { return wan.Loopback() }

func devnetAuditConfig(dir string) (audit.Config, error) { return devnet.AuditConfig(dir) }

// fetchedVotes is the lab's record of signers on other machines, from copies of their lab folders.
func fetchedVotes(folders []string) (*audit.LabRecord, error) {
	record := &audit.LabRecord{Missing: []string{"the chains of signers and producers: they are on other machines"}}
	for _, folder := range folders {
		if err := devnet.AddSignatures(record, folder, folder); err != nil {
			return nil, err
		}
	}
	return record, nil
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
