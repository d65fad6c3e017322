package founding_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each officer, customer and signer has a home of their own, and officers are told of no gateway.
func TestStaffWhoFollowTheGuideToMoneyGetWhatItSays(t *testing.T) {
	t.Parallel()
	n, shared, safe := enrol(t), t.TempDir(), t.TempDir()
	person := func(name string) *machine { return newMachine(t, "", name, "") }
	office, maria, newPhone, luis := n.founder, person("maria"), person("new phone"), person("luis")
	ana, bo, cy, di, ed := person("ana"), person("bo"), person("cy"), person("di"), person("ed")
	online, officers := []*machine{office, maria, newPhone, luis}, []*machine{ana, bo, cy, di, ed}
	const founding = "the office's machine, with the nodes' descriptors"
	places := map[string][]*machine{
		"the office's machine": {office}, founding: {office}, "each signer's machine": n.signers,
		"Maria's phone": {maria}, "Maria's new phone": {newPhone}, "Luis's phone": {luis},
		"each officer's machine": officers, "the machines of Bo, Di and Ed": {bo, di, ed}, "the machine of Ed": {ed},
		"the machines of Ana and Cy": {ana, cy}, "the machines of Ana and Bo": {ana, bo},
	}
	for _, m := range append(append(online, officers...), n.signers...) {
		require.NoError(t, os.Symlink(shared, m.path("shared")))
		m.vars["QUILLWAY_GENESIS"] = office.path("network", "genesis.json")
	}
	for _, m := range online {
		m.vars["QUILLWAY_GATEWAYS"] = "http://" + n.gateways[0].vars["API"] + ",http://" + n.gateways[1].vars["API"]
	}
	for _, m := range []*machine{maria, newPhone} {
		require.NoError(t, os.Symlink(safe, m.path("safe")))
	}

	page := contents(t, "../../../docs/money.md")
	blocks := regexp.MustCompile("(?s)```sh\n# On ([^\n]*)\\.\n(.*?)```").FindAllStringSubmatch(page, -1)
	require.Len(t, blocks, strings.Count(page, "```sh"))
	for _, block := range blocks {
		require.NotEmpty(t, places[block[1]], block[1])
		for _, m := range places[block[1]] {
			output := m.run("yes yes | {\n" + block[2] + "}")
			for _, promise := range regexp.MustCompile(`prints: (.*)`).FindAllStringSubmatch(block[2], -1) {
				require.Contains(t, output, promise[1])
			}
		}
		if block[1] == founding {
			for _, m := range append(n.nodes(), n.base) {
				send(t, office.path("network", "genesis.json"), m.file("genesis.json"))
				send(t, office.path("network", "balances.bin"), m.file("balances.bin"))
			}
			n.start()
			n.gateways[0].hears(true, "Nobody is missing")
		}
	}

	t.Log("An order is paid once, and an officer signs none that was altered, is for another chain or is not the one expected.")
	require.Contains(t, office.run("quillway order submit shared/topup-*.json && quillway balance treasury"), "949899.99 USD")
	require.Contains(t, ed.run("quillway order show shared/issue.json"), "WARNING: this machine does not know the currency")
	for refusal, script := range map[string]string{
		"the file was changed":      fmt.Sprintf("sed s/%016x/%016x/ shared/topup-bo.json > o.json; yes yes | quillway order sign o.json", 5_000_000, 9_000_000),
		"it is for chain":           `sed 's/"chain_id": "[0-9a-f]*"/"chain_id": "` + strings.Repeat("1", 64) + `"/' shared/topup.json > o.json; yes yes | quillway order sign o.json`,
		"not the id given":          "quillway order sign shared/topup.json --id 9f2c",
		"the answer was not yes":    "echo y | quillway order sign shared/topup.json",
		"hold none of the keys":     "yes yes | quillway order sign shared/issue.json",
		"ask for the address in":    `quillway keys show "$(cat shared/maria.usd)@1"`,
		"not the one in its header": `sed s/034d584e02/034d584e00/ shared/tallyport.settings > s; quillway order show shared/issue.json --settings s`,
	} {
		output, err := ed.try(script)
		require.Error(t, err, output)
		require.Regexp(t, refusal, output)
	}

	t.Log("The signers name a new freezer, whom the old one has frozen, and the old one loses its power.")
	office.run(`quillway freeze desk --from freezer; quillway settings propose --currency USD,freezer=desk --out shared/freezer.json`)
	for _, signer := range n.signers {
		require.Contains(t, signer.run(`echo yes | quillway settings approve shared/freezer.json -c signer/config.toml -o "shared/freezer-$NAME.approval"`), "The new freezer can")
	}
	output := office.run(`quillway settings submit shared/freezer.json shared/freezer-*.approval
		quillway freeze treasury --from freezer || quillway freeze dev:5 --from desk; quillway balance dev:5 --json`)
	require.Regexp(t, `(?s)is not the freezer of USD.*"balance":"100".*"frozen":true`, output)

	t.Log("A payout in pesos warns of a frozen payee, and pays it.")
	output = office.run(`quillway freeze court@MXN --from freezer
		printf '%s,1.50MXN\n' "$(quillway keys show court@MXN)" "$(cat shared/luis.mxn)" > pay.csv
		quillway send --csv pay.csv --from desk@MXN`)
	require.Regexp(t, `(?s)WARNING.*receiver is frozen.*2 paid`, output)
	office.vars["GATEWAY_URL"], office.vars["BASE_URL"] = "http://"+n.gateways[0].vars["API"], "http://"+n.base.vars["API"]

	t.Log("A freeze that was interrupted long ago does not pass for a new one.")
	output = office.run(`quillway freeze dev:6 --from desk --wait final --base "$BASE_URL" --timeout 2s || true
		quillway unfreeze dev:5 --from desk; quillway unfreeze dev:6 --from desk; quillway freeze dev:6 --from desk; quillway balance dev:6`)
	require.Contains(t, output, "FROZEN")
	office.follow("Audit the network.")
}
