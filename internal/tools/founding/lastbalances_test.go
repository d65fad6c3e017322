package founding_test

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func (m *machine) hasSnapshotAboveFirstFile() bool {
	snapshots, err := filepath.Glob(m.file("data/chain/snapshots/0*.accounts"))
	require.NoError(m.t, err)
	return len(snapshots) > 0 && filepath.Base(slices.Max(snapshots)) > "000000000032"
}

func TestANetworkIsFoundedFromTheDisksOfOneThatLostItsKeysAndItsHistory(t *testing.T) {
	t.Parallel()
	n, suspect := running(t), ledger.IdleAccount(5).Address()
	behind, survivors := n.gateways[1], slices.Concat(n.gateways, n.producers, n.signers[2:])
	n.change(t, "settings", "--currency USD,decimals=0,freezer=treasury", n.signers...)
	n.founder.run("quillway freeze " + suspect + " --key treasury")
	for _, m := range survivors {
		for !m.hasSnapshotAboveFirstFile() {
			m.awaitRise("quillway_chain_height", 4)
		}
	}

	t.Log("One gateway misses a payment. Then the power goes, two signers are lost, and so are all copies of the first blocks.")
	behind.signal(syscall.SIGKILL)
	require.Regexp(t, `\b507\b`, n.pay(n.gateways[0]))
	for _, m := range n.nodes() {
		m.signal(syscall.SIGKILL)
	}
	for _, m := range survivors {
		m.run(`rm -rf history "$DIR/balances.bin" "$DIR/data/chain/bodies/000000000000.log"`)
		m.follow("On each node that still has its disk, once all are stopped.")
		for _, other := range survivors {
			send(t, m.path(m.vars["NAME"]+".tip"), other.path("tips", m.vars["NAME"]+".tip"))
		}
	}
	var last string
	for _, m := range survivors {
		m.vars["LOST"] = "ana,bo"
		if output, err := m.try(step(t, "On the node with the highest block, with every tip in the folder tips.")); err != nil || m == behind {
			require.Contains(t, output, "this disk is behind")
			require.NoFileExists(t, m.path("last.csv"))
		} else {
			last = m.path("last.csv")
		}
	}
	require.NotEmpty(t, last, "some disk is the newest")

	next := found(t)
	send(t, last, next.founder.path("balances.csv"))
	next.founder.vars["HOME"], next.founder.vars["QUILLWAY_GENESIS"] = n.founder.home, "network/genesis.json" // which has the old keys
	require.Contains(t, next.founder.run(`rm -r network; quillway genesis --name next --balances balances.csv --out network \
		--currency USD,decimals=0,min-fee=1,reserve=100,freezer=treasury --block-interval 250ms --base-interval 2s descriptors/*`), "which hold 494000 USD")
	for _, m := range append(next.nodes(), next.base) {
		send(t, next.founder.path("network", "genesis.json"), m.file("genesis.json"))
		send(t, next.founder.path("network", "balances.bin"), m.file("balances.bin"))
	}
	next.start()
	next.gateways[0].hears(true, "Nobody is missing")
	next.turnTo(next.gateways...)
	isFrozen := func() bool {
		account := next.founder.run("quillway balance " + suspect + " --json")
		require.Regexp(t, `"balance": ?"7"`, account)
		return strings.Contains(strings.ReplaceAll(account, " ", ""), `"frozen":true`)
	}
	require.True(t, isFrozen())
	next.founder.run("quillway send " + ledger.IdleAccount(6).Address() + " 100USD --from treasury")
	require.Regexp(t, `\b757\b`, next.pay(next.gateways[0]))
	next.founder.run("quillway unfreeze " + suspect + " --key treasury")
	require.False(t, isFrozen())
	next.founder.run("quillway statement " + suspect)
	next.audit("")
}
