package founding_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/nosy"
	"github.com/tallyport/quillway/ledger"
)

func TestAPrivateNetworkThatHasPaidAThousandSalariesShowsEachEmployeeOnlyHerOwn(t *testing.T) {
	t.Parallel()
	n := foundBy(t, "On the founder's machine, for a private network.")
	ana, gateway := n.signers[0], n.gateways[0]
	send(t, n.founder.path("balances.csv"), ana.path("balances.csv"))
	refused, err := ana.try(step(t, "On every machine that has the CSV."))
	require.Error(t, err)
	require.Contains(t, refused, "put that beside the genesis")
	for _, m := range n.nodes() {
		send(t, n.founder.path("network", "balances.bin"), m.file("balances.bin"))
	}
	require.Contains(t, ana.follow("On every machine that has the CSV."), "private: the members")
	n.start()
	gateway.hears(true, "Nobody is missing")

	alice, accountant := newMachine(t, "", "alice", ""), newMachine(t, "", "accountant", "")
	var hers struct{ Address string }
	require.NoError(t, json.Unmarshal([]byte(alice.run("quillway keys new alice --json")), &hers))
	n.turnTo(n.gateways...)
	for _, m := range []*machine{alice, accountant, n.founder} {
		m.vars["QUILLWAY_GATEWAYS"], m.vars["QUILLWAY_GENESIS"] = n.founder.vars["QUILLWAY_GATEWAYS"], n.founder.path("network", "genesis.json")
		m.vars["ALICE"], m.vars["GATEWAY_URL"] = hers.Address, "http://"+gateway.vars["API"]
	}

	t.Log("The treasury pays 1,000 salaries. Alice's record is opened between those of two colleagues.")
	colleague := func(i int) ledger.Key { return ledger.IdleAccount(100_000 + uint64(i)) }
	rows, secrets := "address,amount,memo\n", []string{}
	for i := range 1000 {
		address, amount, memo := colleague(i).Address(), 7_000_000+1009*uint64(i), fmt.Sprint("salary of employee ", i)
		if i == 500 {
			address, memo = hers.Address, "alice's salary"
		} else {
			secrets = append(secrets, colleague(i).String(), address, fmt.Sprintf("%016x", amount), fmt.Sprintf(`"%d"`, amount), hex.EncodeToString([]byte(memo)))
		}
		rows += fmt.Sprintf("%s,%d,%s\n", address, amount, memo)
	}
	require.NoError(t, os.WriteFile(n.founder.path("salaries.csv"), []byte(rows), 0o600))
	for range 2 { // the second run pays nothing more
		n.founder.run("quillway send --csv salaries.csv --from treasury")
	}

	t.Log("Her statement is complete, and her receipt holds offline.")
	alice.follow("On the customer's machine.")
	send(t, alice.path("alice.pass"), accountant.path("alice.pass"))
	require.Contains(t, accountant.follow("On her accountant's machine, which has no key."), "Opening 0 + in 7504500 - out 0 - fees 0 = closing 7504500")
	var books struct {
		Complete  bool
		Movements []struct {
			ID     string
			Height uint64
		}
	}
	require.NoError(t, json.Unmarshal([]byte(alice.run("quillway statement alice --json")), &books))
	require.True(t, books.Complete)
	wage := books.Movements[0]
	alice.run("quillway receipt " + wage.ID + " --as alice -o wage.receipt")
	require.Contains(t, alice.run("env -u QUILLWAY_GATEWAYS quillway verify wage.receipt"), "Valid")
	require.Contains(t, n.founder.run("quillway statement treasury"), "Opening 9000000000", "which takes a proof of the genesis")

	t.Log("No route shows her, or a stranger, anything of a colleague.")
	auditor := strings.TrimSpace(n.founder.run("quillway pass auditor --wide"))
	var his api.History
	status, body := gateway.get("API", "/v1/accounts/"+colleague(501).String()+"/transfers?allow_stale=true&pass="+auditor)
	require.Equal(t, http.StatusOK, status, body)
	require.NoError(t, json.Unmarshal([]byte(body), &his))
	treasury, opener := his.Transfers[0].From, ledger.IdleAccount(0).String()
	walk := nosy.Walk{
		Gateway: "http://" + gateway.vars["API"], Secrets: append(secrets, opener), Timeout: devnettest.Timeout,
		Accounts: []string{colleague(501).String(), treasury, hers.Address, opener}, IDs: []string{his.Transfers[0].ID, wage.ID}, Ref: his.Transfers[0].Ref, Height: his.Transfers[0].Height,
	}
	for _, pass := range []string{"", strings.TrimSpace(contents(t, alice.path("alice.pass")))} {
		leaks, err := walk.With(t.Context(), pass)
		require.NoError(t, err)
		require.Empty(t, leaks)
	}
	shown, err := walk.With(t.Context(), auditor)
	require.NoError(t, err)
	require.Contains(t, shown, "getOpening", "the walk must be able to see a leak")
	for _, command := range []string{"balance " + colleague(501).Address(), "statement " + colleague(501).Address(), "status " + his.Transfers[0].ID + " --as alice"} {
		refused, err := alice.try("quillway " + command)
		require.Error(t, err)
		require.Contains(t, refused, "the read was refused")
	}

	t.Log("A gateway whose key is not listed stays at block 0, even with the opening balances.")
	partner := newMachine(t, "gateway", "partner", "http://"+n.base.vars["API"])
	for _, name := range []string{"genesis.json", "balances.bin"} {
		send(t, n.founder.path("network", name), partner.path("network", name))
	}
	for _, g := range n.gateways {
		send(t, g.file("gateway.toml"), partner.path("network", g.vars["NAME"]+".toml"))
	}
	partner.follow("On the partner's machine, with the network's files in the folder network.")
	partner.start()
	partner.hears(false, "not among its followers")
	gateway.awaitRise("quillway_chain_height", 12)
	require.Zero(t, partner.metric("quillway_chain_height"))

	t.Log("Once it is listed it catches up, and the audit passes through it.")
	send(t, partner.file("gateway.toml"), n.founder.path("partner.toml"))
	n.founder.follow("On the proposer's machine, with the partner's descriptor.")
	n.change(t, "settings", "--add-follower partner.toml", n.signers[:3]...)
	partner.hears(true, "Blocks are flowing")
	n.turnTo(partner)
	alice.vars["QUILLWAY_GATEWAYS"] = n.founder.vars["QUILLWAY_GATEWAYS"]
	alice.run("quillway send " + colleague(1).Address() + " 5 --from alice")
	require.NotContains(t, n.founder.follow("With the follower's key, the opening balances and the founder's balances.bin."), "no balance or state root")

	t.Log("Once it is removed it gets no further.")
	n.turnTo(n.gateways...)
	n.change(t, "settings", "--remove-follower partner.toml", n.signers[:3]...)
	gateway.awaitRise("quillway_chain_height", 4)
	removedBy := gateway.metric("quillway_chain_height")
	gateway.awaitRise("quillway_chain_height", 12)
	require.LessOrEqual(t, partner.metric("quillway_chain_height"), removedBy)
}
