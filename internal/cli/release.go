//go:build release

package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/peer"
)

// A release holds nothing of the lab but the audit. So none of its nodes can be told to lie, and its wallet never takes
// a genesis from a devnet that it happens to find.
// No other gain was measured. The build tag is off because the tests and the demo need the lab. Turn it on, as `make
// release` does, for every program that holds real keys. The journal has no entry for it.
const hasLab = false

var errNoDevnets = errors.New("name a network with --gateways and --genesis; a release knows no devnets, but the program from `make build` does")

func addLab(root *cobra.Command) { addGroup(root, "Check a network:", newAuditCommand()) }

func peerSockets() peer.Sockets { return peer.TCP{} }

func openDevnet(context.Context, string) (localDevnet, error) { return localDevnet{}, errNoDevnets }
func devnetAuditConfig(string) (audit.Config, error)          { return audit.Config{}, errNoDevnets }
func fetchedVotes([]string) (*audit.LabRecord, error)         { return nil, errNoDevnets }
