package founding_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/ledger"
)

// A network is founded by running the guide's own commands.
type network struct {
	founder, base                *machine
	signers, producers, gateways []*machine
}

func (n *network) nodes() []*machine { return slices.Concat(n.signers, n.producers, n.gateways) }

// found stops short of starting anything, and gives nobody the balances.
func found(t *testing.T) *network { return foundBy(t, usualGenesis) }

const usualGenesis = "On the founder's machine."

func foundBy(t *testing.T, genesisStep string) *network {
	n := &network{founder: newMachine(t, "", "founder", ""), base: newMachine(t, "base", "base", "")}
	n.base.follow("On the machine that simulates the base chain.")
	send(t, n.base.file("base.json"), n.founder.path("descriptors", "base.json"))
	join := func(role string, names ...string) (machines []*machine) {
		for _, name := range names {
			m := newMachine(t, role, name, "http://"+n.base.vars["API"])
			m.follow("On each " + role + "'s machine.")
			machines = append(machines, m)
			extension := ".json"
			if role == "gateway" {
				extension = ".toml"
			}
			send(t, m.file(role+extension), n.founder.path("descriptors", name+extension))
		}
		return machines
	}
	n.signers, n.producers, n.gateways = join("signer", "ana", "bo", "cy", "di"), join("producer", "p", "q"), join("gateway", "g", "h")
	for i, gateway := range n.gateways {
		send(t, n.gateways[1-i].file("gateway.toml"), gateway.path("other-gateways", "other.toml"))
		gateway.follow("On each gateway's machine, with the others' gateway.toml files.")
	}

	var treasury struct{ Address string }
	require.NoError(t, json.Unmarshal([]byte(n.founder.run("quillway keys new treasury --json")), &treasury))
	funds := map[bool]string{true: "4000", false: "9000000000"}[genesisStep == usualGenesis]
	rows := []byte("address,amount\n" + treasury.Address + "," + funds + "\n")
	for i := range uint64(70_000) { // more than one piece of a snapshot
		rows = fmt.Appendf(rows, "%s,7\n", ledger.IdleAccount(i))
	}
	require.NoError(t, os.WriteFile(n.founder.path("balances.csv"), rows, 0o644))
	n.founder.vars["BLOCK_INTERVAL"], n.founder.vars["BASE_INTERVAL"] = "250ms", "2s"
	n.founder.vars["MIN_FEE"], n.founder.vars["RESERVE"] = "1", "100"
	if shown := n.founder.follow(genesisStep); genesisStep == usualGenesis {
		require.Contains(t, shown, "allows at most 74941 accounts")
	}
	for _, m := range append(n.nodes(), n.base) {
		send(t, n.founder.path("network", "genesis.json"), m.file("genesis.json"))
	}
	return n
}

func (n *network) start() {
	for _, m := range append(n.nodes(), n.base) {
		m.start()
	}
}

// pay sends 250 to an account that opened with 7, and returns its balance.
func (n *network) pay(gateway *machine) string {
	n.founder.vars["GATEWAY_URL"], n.founder.vars["PAYEE"] = "http://"+gateway.vars["API"], ledger.IdleAccount(69_999).Address()
	n.founder.vars["AMOUNT"] = "250"
	return n.founder.follow("Pay, with the key of an account in the CSV.")
}

func TestOperatorsWhoFollowTheGuideFoundANetworkThatConfirms(t *testing.T) {
	t.Parallel()
	n := found(t)
	ana, gateway := n.signers[0], n.gateways[0]
	n.start()

	t.Log("A whole quorum that has no balances must neither sign nor answer.")
	gateway.hears(false, "This node does not have the opening balances", `(?s)(25.0% [^\n]*does not have the opening balances.*){4}`)
	gateway.awaitRise("quillway_base_height", 2)
	status, body := gateway.get("API", "/v1/accounts/"+ledger.IdleAccount(0).String())
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	for _, m := range n.nodes() {
		status, _ := m.get("ADMIN", "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, status)
	}

	t.Log("One operator makes them from the CSV, and the rest fetch them from it.")
	send(t, n.founder.path("balances.csv"), ana.path("balances.csv"))
	var descriptor ledger.Signer
	require.NoError(t, json.Unmarshal([]byte(contents(t, ana.file("signer.json"))), &descriptor))
	require.Contains(t, ana.follow("On every machine that has the CSV."), descriptor.Key.String())
	ana.signal(syscall.SIGTERM)
	ana.start()
	for _, m := range n.gateways {
		n.giveMissedBalances(m)
	}
	for _, m := range n.nodes() {
		m.hears(true, "Nobody is missing")
	}
	require.Regexp(t, `\b257\b`, n.pay(gateway))

	requireQuiet(t, ana)
	requireMetricsNamedIn(t, n, guide, "../../../deploy/alerts.yml", "../../../deploy/dashboard.json")

	t.Log("A folder serves one process and one chain.")
	refused, err := ana.try(step(t, "Start the node."))
	require.Error(t, err)
	require.Contains(t, refused, "stop that one first")
	ana.signal(syscall.SIGTERM)
	refused, err = ana.try(`sed -i.old 's/tallyport/other/' "$DIR/genesis.json"` + "\n" + step(t, "Start the node."))
	require.Error(t, err)
	require.Contains(t, refused, "check the setting genesis")
}

// giveMissedBalances waits until a running gateway lacks nothing but balances.bin, and gives it that file.
func (n *network) giveMissedBalances(gateway *machine) {
	gateway.hears(false, "Blocks are flowing, but this gateway cannot prove the opening balances")
	send(gateway.t, n.founder.path("network", "balances.bin"), gateway.file("balances.bin"))
}

// requireQuiet lets the log say only what a test machine that is too busy would make true.
func requireQuiet(t *testing.T, m *machine) {
	before := contents(t, m.path("log"))
	m.awaitRise("quillway_final_height", 1)
	m.awaitRise("quillway_chain_height", 10)
	for line := range strings.Lines(strings.TrimPrefix(contents(t, m.path("log")), before)) {
		require.Regexp(t, "hand-off|no new block|flowing again|fetched whole", line)
	}
}

func requireMetricsNamedIn(t *testing.T, n *network, files ...string) {
	reply, err := http.Post("http://"+n.gateways[0].vars["API"]+"/v1/transfers/batch", "application/json", strings.NewReader(`{"transfers":["00"]}`))
	require.NoError(t, err) // there is no count of refusals before the first
	require.NoError(t, reply.Body.Close())
	var served string
	for _, m := range n.nodes() {
		_, text := m.get("ADMIN", "/metrics")
		served += text
	}
	for _, file := range files {
		for _, name := range regexp.MustCompile(`quillway_\w+`).FindAllString(contents(t, file), -1) {
			if strings.HasPrefix(name, "quillway_notify_") { // no node's; the notifier's tests look for these
				continue
			}
			isCount := strings.Contains(served, "# TYPE "+strings.TrimSuffix(strings.TrimSuffix(name, "_count"), "_bucket")+" histogram")
			require.True(t, isCount || strings.Contains(served, "# TYPE "+name+" "), "%s names %s, which no node serves", file, name)
		}
	}
}

func TestTheDoctorNamesEachCauseAndTheGuideMendsIt(t *testing.T) {
	t.Parallel()
	n := found(t)
	for _, m := range n.nodes() {
		send(t, n.founder.path("network", "balances.bin"), m.file("balances.bin"))
	}
	ana, bo, cy, gateway := n.signers[0], n.signers[1], n.signers[2], n.gateways[0]
	ana.hears(false, "the node does not answer")
	ana.start()
	ana.hears(false, "reaches no signer and no producer", "has not yet read the base chain")
	ana.signal(syscall.SIGKILL)
	n.start()
	gateway.hears(true, "100.0% of the weight", "Nobody is missing")
	require.Regexp(t, `\b257\b`, n.pay(gateway))

	t.Log("One signer is killed, and then another is frozen.")
	bo.signal(syscall.SIGKILL)
	gateway.hears(true, "75.0% of the weight", `bo +\S+ +cannot be reached`)
	require.Eventually(t, func() bool { return math.Abs(ana.metric("quillway_quorum_margin_ratio")-0.05) < 1e-9 }, devnettest.Timeout, 100*time.Millisecond)
	cy.signal(syscall.SIGSTOP)
	for _, m := range []*machine{gateway, ana, n.producers[0]} {
		m.hears(false, "Blocks are not flowing", "There is no quorum", "50.0% of the weight", `25.0% +bo `, `25.0% +cy `)
	}

	t.Log("Both come back without their disks, so the others cannot sign a block without them.")
	cy.signal(syscall.SIGKILL)
	for _, m := range []*machine{bo, cy} {
		m.run(`rm -r "$DIR/votes" "$DIR/data" "$DIR/balances.bin"`)
		m.start()
	}
	gateway.hears(false, "accept-lost-votes", `bo +\S+ +has lost its vote journal`, `cy +\S+ +has lost its vote journal`)
	bo.hears(false, "This signer's vote journal was missing")
	bo.signal(syscall.SIGTERM)
	bo.follow("With the signer stopped, and the other operators agreed.")
	bo.start()
	gateway.hears(true, "Nobody is missing")

	t.Log("Every signer loses power, and a signer and a gateway stay away.")
	away := []*machine{n.signers[3], n.gateways[1]}
	for _, m := range append(away, ana, bo, cy) {
		m.signal(syscall.SIGKILL)
	}
	for _, m := range []*machine{ana, bo, cy} {
		m.start()
	}
	ana.hears(false, "cannot tell whether their disks are old", "Waiting for: signer di, gateway ", "stop-waiting")
	for _, m := range []*machine{ana, bo} {
		m.signal(syscall.SIGTERM)
		m.run(strings.TrimSpace(step(t, "With the signer stopped, and the other operators agreed.")) + " --without-witness")
		m.start()
	}
	cy.hears(true, "75.0% of the weight")
	for _, m := range away {
		m.start()
	}
	n.gateways[1].hears(true, "Nobody is missing")

	t.Log("The base chain's node is lost, and then every producer.")
	n.base.signal(syscall.SIGKILL)
	gateway.hears(true, "Warning: This node cannot follow the base chain")
	n.base.start()
	for _, m := range n.producers {
		m.signal(syscall.SIGKILL)
	}
	gateway.hears(false, "No producer can make a block", n.producers[1].vars["ADDRESS"]+" cannot be reached", "Nobody is missing")
	n.producers[0].start()
	gateway.hears(true, "fewer producers to fall back on")
	require.Regexp(t, `\b507\b`, n.pay(n.gateways[1]))
}

func TestTheGuideExplainsEverySetting(t *testing.T) {
	text := contents(t, guide)
	var check func(prefix string, section reflect.Type)
	check = func(prefix string, section reflect.Type) {
		for field := range section.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if field.Type.Kind() == reflect.Struct {
				check(name+".", field.Type)
			} else {
				assert.True(t, strings.Contains(text, "`"+prefix+name+"`"), "the guide lacks %s%s", prefix, name)
			}
		}
	}
	check("", reflect.TypeFor[service.Config]())
}
