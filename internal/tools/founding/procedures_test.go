package founding_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// running founds a network, starts it, and makes a payment.
func running(t *testing.T) *network {
	n := found(t)
	for _, m := range n.nodes() {
		send(t, n.founder.path("network", "balances.bin"), m.file("balances.bin"))
	}
	n.start()
	n.gateways[0].hears(true, "Nobody is missing")
	require.Regexp(t, `\b257\b`, n.pay(n.gateways[0]))
	n.founder.vars["QUILLWAY_GENESIS"] = "network/genesis.json"
	n.turnTo(n.gateways...)
	return n
}

// turnTo names the gateways that the founder's commands ask.
func (n *network) turnTo(gateways ...*machine) {
	var urls []string
	for _, m := range gateways {
		urls = append(urls, "http://"+m.vars["API"])
	}
	n.founder.vars["QUILLWAY_GATEWAYS"] = strings.Join(urls, ",")
}

// change takes a proposal through the steps of docs/operate/change-signers.md. The command is "signers" or "settings".
// For a change of signers, the first approver sends its file, as one that signs offline would. No other file is sent.
func (n *network) change(t *testing.T, command, flags string, approvers ...*machine) {
	n.founder.run("rm -f proposal.json *.approval\nquillway " + command + " propose " + flags + " --out proposal.json")
	files := "proposal.json"
	for i, m := range approvers {
		send(t, n.founder.path("proposal.json"), m.path("proposal.json"))
		m.run("rm -f *.approval\necho yes | quillway " + command + " approve proposal.json --config signer/config.toml")
		approvals, err := filepath.Glob(m.path("*.approval"))
		require.NoError(t, err)
		require.Len(t, approvals, 1)
		if i == 0 && command == "signers" {
			m.run("rm signer/data/approval")
			send(t, approvals[0], n.founder.path(filepath.Base(approvals[0])))
			files += " *.approval"
		}
	}
	n.founder.run("quillway " + command + " show " + files + "\nquillway " + command + " submit " + files)
}

func (m *machine) key(descriptor string) string {
	return regexp.MustCompile(`[0-9a-f]{64}`).FindString(contents(m.t, m.file(descriptor)))
}

// join makes a node for a network that is running, and starts it.
func (n *network) join(t *testing.T, role, name string) *machine {
	m := newMachine(t, role, name, n.signers[0].vars["BASE_URL"])
	m.follow("On each " + role + "'s machine.")
	send(t, n.founder.path("network", "genesis.json"), m.file("genesis.json"))
	send(t, m.file(role+".json"), n.founder.path(name+".json"))
	m.start()
	m.hears(true)
	return m
}

// audit replays every block from the opening balances, and so fails if any is lost.
func (n *network) audit(flags string) {
	n.founder.run(`quillway audit --gateways "$QUILLWAY_GATEWAYS" --genesis network/genesis.json --balances balances.csv ` + flags)
}

func TestANetworkFoundedByHandLosesNothingWhenEveryDiskIsReplacedAsTheGuideSays(t *testing.T) {
	t.Parallel()
	n := running(t)
	for i, m := range slices.Concat(n.gateways, n.signers, n.producers) {
		m.signal(syscall.SIGKILL)
		m.run(`mv "$DIR" lost; mkdir "$DIR"; cp -p lost/node.key lost/config.toml lost/genesis.json "$DIR"; rm -rf lost history`)
		if slices.Contains(n.gateways, m) { // its bucket is lost too, so the guide has it made again
			m.run(`mkdir history; touch history/quillway-history`)
		}
		m.start()
		if slices.Contains(n.gateways, m) {
			n.giveMissedBalances(m)
		}
		m.hears(true)
		require.Regexp(t, fmt.Sprintf(`\b%d\b`, 507+250*i), n.pay(n.gateways[i%2]))
	}
	n.audit("")
}

func TestANetworkFoundedByHandChangesItsMembersWhileOthersArePausedOrDead(t *testing.T) {
	t.Parallel()
	n := running(t)
	ana, bo, cy, di := n.signers[0], n.signers[1], n.signers[2], n.signers[3]
	kept, dead := n.gateways[0], n.gateways[1]

	t.Log("A signer is replaced while another is paused, and a gateway is dead.")
	dead.signal(syscall.SIGKILL)
	ed := n.join(t, "signer", "ed")
	di.signal(syscall.SIGSTOP)
	n.change(t, "signers", "--replace ana=ed.json", ana, bo, cy)
	ed.hears(true)
	ana.signal(syscall.SIGTERM)

	t.Log("The dead gateway is unlisted, and the quorum then needs the signer that slept through both changes.")
	n.change(t, "settings", "--min-fee 5 --remove-gateway "+dead.key("gateway.toml"), bo, cy, ed)
	bo.signal(syscall.SIGKILL)
	di.signal(syscall.SIGCONT)
	require.Regexp(t, `\b507\b`, n.pay(kept))
	bo.start()
	kept.hears(true, "Nobody is missing")

	t.Log("A new producer takes the place of both founders, which then stop.")
	bolt := n.join(t, "producer", "bolt")
	n.base.signal(syscall.SIGTERM)
	n.base.run(`printf 'funded = ["%s"]\n' ` + bolt.key("producer.json") + ` | cat - "$DIR/config.toml" >new; mv new "$DIR/config.toml"`)
	n.base.start()
	flags := "--add-standing bolt=bolt.json"
	for _, m := range n.producers {
		flags += " --remove-standing " + m.key("producer.json")
	}
	n.change(t, "settings", flags, bo, di, ed)
	for _, m := range n.producers {
		m.signal(syscall.SIGTERM)
	}
	kept.awaitRise("quillway_chain_height", 3)
	n.founder.run("quillway signers export --out tallyport.signers")

	t.Log("Every node stops, and the signers give up their votes, as for a locked block that is lost.")
	all := []*machine{bo, cy, di, ed, kept, bolt}
	for _, m := range all {
		m.signal(syscall.SIGTERM)
	}
	for i, m := range all[:4] {
		m.run(`rm -r "$DIR/votes"`)
		if i > 0 {
			m.follow("With the signer stopped, and the other operators agreed.")
		}
	}
	for _, m := range all {
		m.start()
	}
	kept.hears(true, "Nobody is missing")
	require.Regexp(t, `\b757\b`, n.pay(kept))

	t.Log("Three of four keys are gone for good, and the last balances found a new network.")
	for _, m := range all[:3] {
		m.signal(syscall.SIGKILL)
	}
	kept.hears(false, "There is no quorum")
	n.turnTo(kept)
	n.audit("--write-balances last.csv")
	require.Contains(t, contents(t, n.founder.path("last.csv")), ",757\n")
	n.founder.run("mv last.csv balances.csv; rm -r network")
	n.founder.follow("On the founder's machine.")
}

func TestAfterAPowerCutThatKillsAMemberTheDoctorNamesItAndEachWayOutInTheGuideWorks(t *testing.T) {
	t.Parallel()
	const stopWaiting = "With the signer running, and no disk rolled back."
	n := running(t)
	ana, bo, di, gateway := n.signers[0], n.signers[1], n.signers[3], n.gateways[0]
	rest := slices.Concat(n.signers[:3], n.gateways, n.producers)
	cutPower := func() {
		for _, m := range append(slices.Clone(rest), di) {
			m.signal(syscall.SIGKILL)
		}
		output, err := ana.try(step(t, stopWaiting))
		require.Error(t, err)
		require.Contains(t, output, "is not running")
		for _, m := range rest {
			m.start()
		}
	}

	t.Log("Operators end the wait.")
	cutPower()
	gateway.hears(false, `Waiting for: signer di\.`, "quillway signer stop-waiting", `These would be enough: \w+, \w+\.`)
	for _, m := range []*machine{ana, bo} {
		require.Contains(t, m.follow(stopWaiting), "no longer waits for signer di")
	}
	gateway.hears(true)
	require.Regexp(t, `\b507\b`, n.pay(gateway))
	di.start()

	t.Log("The next cold start waits again, until the signer is back on an empty disk.")
	cutPower()
	gateway.hears(false, `Waiting for: signer di\.`)
	di.run(`rm -r "$DIR/data" "$DIR/votes"`)
	di.start()
	gateway.hears(true, "Nobody is missing")

	t.Log("A signer whose config has the retired setting starts, and waits as the others do.")
	for _, m := range []*machine{ana, bo} {
		m.run(`echo 'stop_waiting_after = "1ms"' | cat - "$DIR/config.toml" >new; mv new "$DIR/config.toml"`)
	}
	cutPower()
	gateway.hears(false, `Waiting for: signer di\.`, `These would be enough: \w+, \w+\.`)
	di.start()
	gateway.hears(true)
	require.Regexp(t, `\b757\b`, n.pay(gateway))
	n.audit("")
}
