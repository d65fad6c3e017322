package founding_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPartnerWhoFollowsTheGuidePaysAndReadsThroughAnUnlistedGateway(t *testing.T) {
	t.Parallel()
	n := found(t)
	for _, m := range n.nodes() {
		send(t, n.founder.path("network", "balances.bin"), m.file("balances.bin"))
	}
	n.start()
	n.gateways[0].hears(true)
	n.pay(n.gateways[0])

	partner := newMachine(t, "gateway", "partner", "http://"+n.base.vars["API"])
	for _, name := range []string{"genesis.json", "balances.bin"} {
		send(t, n.founder.path("network", name), partner.path("network", name))
	}
	for _, gateway := range n.gateways {
		send(t, gateway.file("gateway.toml"), partner.path("network", gateway.vars["NAME"]+".toml"))
	}
	partner.follow("On the partner's machine, with the network's files in the folder network.")
	partner.start()
	partner.hears(true, "Blocks are flowing")
	require.Regexp(t, `\b507\b`, n.pay(partner))

	// The first of the two payments was made before the partner's gateway existed.
	statement := n.founder.run(`quillway statement "$PAYEE" --gateways "$GATEWAY_URL" --genesis network/genesis.json`)
	require.Contains(t, statement, "Opening 7 + in 500 - out 0 - fees 0 = closing 507")
}
