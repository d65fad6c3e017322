package cli

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
)

// Its blocks have their usual interval, since the guide's exchange must be signed within 15 of them.
func TestARemittanceIsPickedUpAndAnotherRefundedAsTheGuideSays(t *testing.T) {
	t.Parallel()
	s := newShell(t, devnettest.Start(t, devnet.Options{Money: true, Accounts: 300, Signers: 1, BlockInterval: 2 * time.Second}))
	changes := map[string]int64{"dev:50": -104_01, "dev:51": 100_00, "dev:51@MXN": -1705_20 - 40_40, "dev:52@MXN": 1500_00}
	for name := range changes {
		changes[name] += int64(s.account(name).Balance)
	}
	script := s.examples("sh", "remittance.md")
	s.printsAsItSays(script, s.command(s.Context(), "sh", "-ec", script))
	changes["maria"], changes["maria@MXN"] = 104_00-100_01-2_02, 205_00-20-2*40_40
	for name, balance := range changes {
		require.EqualValues(t, balance, s.account(name).Balance, name)
	}
}

// newParty has a home folder and a funded key of its own, and shares only files with s.
func (s *shell) newParty() *shell {
	party := newShell(s.T, s.network)
	party.dir = s.dir
	party.quillway(0, "keys new")
	s.quillway(0, "send --from dev:54 "+party.address("default")+" 500USD")
	s.quillway(0, "send --from dev:54 "+party.address("default@MXN")+" 5000MXN")
	return party
}

func pocketsBetweenMachines(s *shell) {
	maria, desk := s.newParty(), s.newParty()
	for _, party := range []*shell{maria, desk} {
		party.quillway(0, fmt.Sprintf("keys policy both --needed 2 %s %s", maria.address("default"), desk.address("default")))
	}
	var dollars, pesos, again, order struct{ ID, To, Pocket string }
	cosign := func(file, command, flags string) (shown string) {
		s.json(0, command+" --order "+file, &order)
		for i, party := range []*shell{maria, desk} {
			shown = party.quillway(0, fmt.Sprintf("order sign %s --id %s --out %[1]s%[3]d %s", file, order.ID, i, flags))
		}
		return shown
	}
	hold := "pocket hold " + desk.address("default") + " 200USD --takers both --ref one --for "
	require.Contains(s, maria.quillway(1, hold+"721h"), "30 days")
	maria.json(0, hold+"1h", &dollars)
	maria.json(0, hold+"1h", &again)
	require.Equal(s, dollars, again)
	require.Contains(s, maria.quillway(1, hold+"2h"), "already names another")
	require.Contains(s, maria.quillway(1, "send "+dollars.To+" 5USD"), "is a pocket")
	require.Contains(s, maria.quillway(1, "pocket refund "+dollars.To), "not due")
	require.Contains(s, desk.quillway(0, "pocket show "+dollars.Pocket), "holds 200.00 USD, and is open")

	desk.json(0, "pocket hold "+maria.address("default@MXN")+" 3000MXN --takers both --for 1h --order held", &pesos)
	require.Contains(s, desk.quillway(0, "order sign held --out held0 --id "+pesos.ID), "payee   "+maria.address("default@MXN"))
	s.quillway(0, "order submit held0")

	shown := cosign("trade", fmt.Sprintf("pocket exchange %s 100USD %s 1705MXN --valid-for 5000", dollars.To, pesos.To), "--until 999999")
	require.Regexp(s, `(?s)100.00 USD.*both or neither.*1705.00 MXN`, shown)
	require.Contains(s, maria.quillway(1, "order sign trade --id "+order.ID), "for the rate to move")
	require.Contains(s, maria.quillway(1, "order sign trade --until 5 --id "+order.ID), "after --until")
	require.Contains(s, s.quillway(1, "order submit trade0"), "1 of the 2 signatures")
	require.Contains(s, s.quillway(1, "order submit trade0 held0"), "different orders")
	for range 2 {
		s.quillway(0, "order submit trade0 trade1")
	}
	require.EqualValues(s, 6705_00, maria.account("default@MXN").Balance)

	cosign("part", "pocket take "+dollars.To+" 30USD", "")
	cosign("late", "pocket cancel "+dollars.To, "")
	s.quillway(0, "order submit part0 part1")
	s.quillway(exitRejected, "order submit late0 late1")
	require.Contains(s, cosign("rest", "pocket cancel "+dollars.To, ""), "refund: ")
	s.quillway(0, "order submit rest0 rest1")
	require.Regexp(s, `(?s) hold .* refund +69.97`, maria.quillway(0, "statement"))
	require.Contains(s, maria.quillway(0, "pocket list"), "no money in any pocket")

	s.quillway(0, "keys policy freezer --needed 1 dev:204 dev:205")
	s.quillway(0, "keys policy seizer --needed 2 dev:206 dev:207 dev:208")
	require.Contains(s, s.quillway(0, "freeze --key dev:204 "+desk.address("default@MXN")), "NOT FROZEN: the pocket "+pesos.To+" holds 1294.80 MXN")
	s.quillway(0, "freeze --key dev:204 "+pesos.To)
	require.Contains(s, s.quillway(1, "pocket take --order frozen "+pesos.To), "frozen")
	s.json(0, "seize "+pesos.To+" dev:54 --order seizure", &order)
	s.quillway(0, "order sign seizure --key dev:206 --key dev:207 --out seized --id "+order.ID)
	s.quillway(0, "order submit seized")
	require.Zero(s, s.account(pesos.To).Balance)
}
