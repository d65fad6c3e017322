package devnet_test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/node/service"
)

// It follows docs/operate/change-signers.md, with the slips that an operator might make.
func TestOperatorsChangeTheSignersAndTheDevnetCarriesOn(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{Signers: 3, Producers: 1, Gateways: 1})
	dir := network.Dir
	try := func(input, line string) (string, error) {
		command := exec.CommandContext(t.Context(), network.Program(), strings.Fields(line)...)
		command.Dir, command.Stdin = dir, strings.NewReader(input)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	run := func(line string) string {
		output, err := try("yes\n", line)
		require.NoError(t, err, output)
		return output
	}
	refused := func(input, line, advice string) {
		output, err := try(input, line)
		require.Error(t, err, output)
		require.Contains(t, output, advice)
	}
	approve := func(proposal string) (files string) {
		for _, name := range []string{"signer-0", "signer-1", "signer-2"} {
			run("signers approve " + proposal + " --config " + name + "/config.toml --out " + proposal + name)
			files += " " + proposal + name
		}
		return proposal + files
	}

	run("devnet add signer --dir .")
	require.Contains(t, run("signers propose --dir . --replace signer-0=signer-3/signer.json --out swap"), "+ signer-3 joins")
	run("signers propose --dir . --remove signer-1 --out rival")
	refused("no\n", "signers approve swap --config signer-0/config.toml", "nothing was approved")
	refused("", "signers approve swap --config signer-0/config.toml --hash 00", "nothing was approved")
	refused("yes\n", "signers approve swap --config signer-0/config.toml --out signer-0/node.key", "choose another --out")
	swap, rival := approve("swap"), approve("rival")
	refused("", "signers submit --dir . swap swapsigner-0", "still missing are signer-1")
	refused("", "devnet retire signer-0 --dir .", "is in the signer set")

	down, err := network.Inject(t.Context(), fault.Spec{Kind: "pause", Nodes: []string{"signer-3"}})
	require.NoError(t, err)
	refused("", "signers submit --dir . "+swap, "not ready are signer-3")
	_, err = network.Inject(t.Context(), fault.Spec{Kind: "heal", ID: down.ID})
	require.NoError(t, err)
	require.NoError(t, network.AwaitReady(t.Context()))

	require.Contains(t, run("signers show --dir . "+swap), "ready to submit")
	_, err = network.Inject(t.Context(), fault.Spec{Kind: "pause", Nodes: []string{"signer-3"}, ForMs: 7000}) // slow is not absent
	require.NoError(t, err)
	require.Equal(t, run("signers submit --dir . "+swap), run("signers submit --dir . "+swap))
	refused("", "signers submit --dir . "+rival, "propose this one again")
	require.Contains(t, run("signers show --dir ."), "Signer set 1")
	require.NoError(t, network.AwaitReady(t.Context()))
	run("devnet retire signer-0 --dir .")

	devnettest.Suspend(t, network)
	for _, node := range devnettest.Start(t, devnet.Options{Dir: dir}).Manifest().Nodes {
		retired := node.Name == "signer-0"
		require.Equal(t, []bool{retired, retired}, []bool{node.Retired, node.PID == 0}, node.Name)
		require.Equal(t, node.Role == "signer" && !retired, node.Weight > 0, node.Name)
	}
}

func TestADevnetOnBitcoinCarriesOnAfterARestart(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{Base: service.Bitcoin, Signers: 1, Producers: 1, Gateways: 1})
	awaitAnchor := func(network *devnet.Devnet) {
		c, err := client.New(client.Config{Gateways: network.Manifest().Gateways, Genesis: network.Genesis})
		require.NoError(t, err)
		now, err := c.Status(t.Context())
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			status, err := c.Status(t.Context())
			return err == nil && status.AnchoredHeight > now.Height
		}, devnettest.Timeout, 50*time.Millisecond)
	}
	awaitAnchor(network)
	require.Eventually(t, func() bool {
		_, funds, found := strings.Cut(bench{network, t, t.Context()}.get("producer-0", "/metrics"), `quillway_bitcoin_satoshis{use="bids"} `)
		return found && !strings.HasPrefix(funds, "NaN")
	}, devnettest.Timeout, 50*time.Millisecond)
	devnettest.Suspend(t, network)
	awaitAnchor(devnettest.Start(t, devnet.Options{Dir: network.Dir}))
}
