package upgrade_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/child"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

// releaseBefore is the one beside which today's must run, and to which it must be able to go back.
const releaseBefore = "792f9efc"

func TestARunningNetworkRollsForwardAndBackAndThenSwitches(t *testing.T) {
	skipWithoutHistory(t, releaseBefore)
	next, old := today(t), released(t, releaseBefore)
	t.Parallel()
	u := &upgrade{books: &books{network: found(t, old)}, old: old, next: next, amount: "250", orders: map[string][2]string{}}
	f := u.takeOver(old)

	u.underLoad(func() {
		u.Log("Each node in turn goes to today's release, which then runs until a signer has dropped blocks that its buckets have.")
		u.order(old, "first")
		f.roll(next, syscall.SIGTERM)
		u.order(old, "at new gateways")
		u.awaitDropped(u.status(u.Gateways[0]).Height)

		u.Log("Each is killed, and goes back to the old release on what today's has left.")
		f.roll(old, syscall.SIGKILL)
		u.order(old, "after the rollback")
	})
	u.requireAllServed()

	u.underLoad(func() {
		u.Log("They go forward again, and the rules switch.")
		f.roll(next, syscall.SIGTERM)
		u.order(next, "before the switch")
		u.awaitFinal(u.submit(next, u.approved(next, "--rule-version", fmt.Sprint(ledger.NewestRuleVersion))) + 1)

		u.Log("Now the old release refuses, and harms nothing.")
		signer := f.nodes["signer-0"]
		f.halt(signer, syscall.SIGTERM)
		_, err := u.try(old.quillway, signer.Role, "--config", u.path(signer.Name, "config.toml"))
		require.ErrorContains(u, err, "run the release that wrote it")
		f.launch(signer, next)
		f.awaitReady(signer)
		f.halt(f.nodes["signer-1"], syscall.SIGTERM) // so that its votes are needed
		u.order(next, "after the switch")
	})
	for ref := range u.orders {
		u.order(next, ref)
	}
	var shop api.Account
	u.get(u.Gateways[0]+"/v1/accounts/"+ledger.KeyOf(ledger.DevKey(0)).String(), &shop)
	require.EqualValues(u, openingBalance+2*250*len(u.orders), shop.Balance, "each wallet must have paid each ref once")
	u.requireAllServed()
	u.run(next.quillway, "audit", "--base", u.Base)
	f.requireQuietLogs()
}

// A fleet is a network whose nodes the test runs itself, as their operators would, so that each can have its own release.
type fleet struct {
	*network
	nodes map[string]*member
}

type member struct {
	devnet.Node
	process *exec.Cmd // nil while it is down
}

// takeOver stops the devnet, and starts each of its nodes by the command of its role.
func (n *network) takeOver(r release) *fleet {
	n.keepPorts()
	n.stop()
	f := &fleet{network: n, nodes: map[string]*member{}}
	for _, node := range n.Nodes {
		m := &member{Node: node}
		f.nodes[node.Name] = m
		config, err := os.ReadFile(n.path(m.Name, "config.toml"))
		require.NoError(n, err)
		n.write(filepath.Join(m.Name, "config.toml"), "log_level = 'debug'\n"+string(config)) // which says why each link ended
		f.launch(m, r)
		n.Cleanup(func() { f.halt(m, syscall.SIGKILL) })
	}
	for _, m := range f.nodes {
		f.awaitReady(m)
	}
	return f
}

func (f *fleet) logOf(m *member) string { return f.path(m.Name + ".rolling.log") }

func (f *fleet) launch(m *member, r release) {
	log, err := os.OpenFile(f.logOf(m), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(f, err)
	defer log.Close()
	m.process = exec.Command(r.quillway, m.Role, "--config", f.path(m.Name, "config.toml"))
	m.process.Stderr = log
	require.NoError(f, child.Start(m.process))
}

func (f *fleet) halt(m *member, how syscall.Signal) {
	if process := m.process; process != nil {
		m.process = nil
		require.NoError(f, process.Process.Signal(how))
		if err := process.Wait(); how == syscall.SIGTERM {
			require.NoError(f, err, "%s did not stop cleanly; see %s", m.Name, f.logOf(m))
		}
	}
}

func (f *fleet) awaitReady(m *member) {
	url := m.URL + "/readyz"
	if m.Role == string(service.Base) {
		url = f.Base + "/v1/tip"
	}
	f.await(func(ctx context.Context) error {
		if _, err := web.Fetch(ctx, url, nil); err != nil {
			return fmt.Errorf("%s is not ready; see %s: %w", m.Name, f.logOf(m), err)
		}
		return nil
	})
}

// roll restarts one node after another, and waits only until each says that it is ready. Of four signers, the other three are
// then all needed, so each release must vote with the other on what the other wrote.
func (f *fleet) roll(to release, how syscall.Signal) {
	for _, node := range f.Nodes {
		m := f.nodes[node.Name]
		f.halt(m, how)
		f.awaitBlocksWithout(m)
		f.launch(m, to)
		f.awaitReady(m)
	}
}

func (f *fleet) awaitBlocksWithout(m *member) {
	gateway := f.Gateways[0]
	if m.URL == gateway {
		gateway = f.Gateways[1]
	}
	from := f.status(gateway).Height
	f.await(func(context.Context) error {
		if f.status(gateway).Height < from+2 {
			return fmt.Errorf("no blocks come after %d without %s", from, m.Name)
		}
		return nil
	})
}

// signsOfARift are what a node logs when it cannot read its disk or its bucket, or a peer's frame. It would then mend itself, or
// link again, and payments would go on.
var signsOfARift = regexp.MustCompile(`(?im)^.*(damaged|invalid|could not be read|malformed|convicted|guard refused|report this bug|panic|` +
	`shunned|the peer (sent|named|began)|carries no message).*$`)

func (f *fleet) requireQuietLogs() {
	for _, m := range f.nodes {
		log, err := os.ReadFile(f.logOf(m))
		require.NoError(f, err)
		require.Empty(f, signsOfARift.FindAllString(string(log), 5), m.Name)
	}
}
