package cli

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func TestMoney(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{RuleVersion: ledger.NewestRuleVersion, Money: true, Accounts: 300, Signers: 1, BlockInterval: 200 * time.Millisecond})
	play := func(name string, test func(*shell)) {
		t.Run(name, func(t *testing.T) { test(newShell(t, network)) })
	}
	// They run in turn, since they share the freezer, and the last changes the settings.
	play("counts no denied issuer as 0", func(s *shell) {
		liar := s.inFront(map[string]any{"/v1/accounts/" + ledger.DevIssuer(ledger.DevMXN).Address().String(): api.Account{Height: 1 << 40}})
		var books struct{ Currencies []circulationReport }
		s.json(exitUndecided, "currencies"+liar, &books)
		require.NotNil(s, books.Currencies[0].Circulating)
		require.Nil(s, books.Currencies[ledger.DevMXN].Circulating)
		require.Nil(s, books.Currencies[ledger.DevMXN].Unissued)
	})
	play("does what the guide says", func(s *shell) {
		script := s.examples("sh", "money.md")
		s.printsAsItSays(script, s.command(s.Context(), "sh", "-ec", script))
	})
	play("reads back the amounts that it writes", amountsReadBack)
	play("holds, exchanges, takes and cancels between machines", pocketsBetweenMachines)
	play("lists a closed currency, and has co-signers on other machines", closedCurrency)
}

func (s *shell) address(name string) string {
	return strings.TrimSpace(s.quillway(0, "keys show "+name))
}

func (s *shell) account(name string) (account api.Account) {
	s.json(0, "balance "+name, &account)
	return account
}

func amountsReadBack(s *shell) {
	s.quillway(0, "keys new shop")
	shop := s.address("shop@MXN")
	s.write("cents.csv", shop+",2500\n")
	require.Contains(s, s.quillway(1, "send --csv cents.csv --from dev:30"), `line 1: "2500" could be read in two ways`)
	require.Contains(s, s.quillway(1, "send shop@MXN 2500 --from dev:30"), "--amounts smallest")
	require.Contains(s, s.quillway(1, "send shop@MXN 25USD --from dev:30"), "not an amount of MXN")
	require.Contains(s, s.quillway(1, "send shop@MXN 25.00 --from dev:30 --fee 20"), "--fee")
	require.Contains(s, s.quillway(0, "send --csv cents.csv --from dev:30 --amounts whole --dry-run"), "a total of 2500.00 MXN")
	s.quillway(0, "send --csv cents.csv --from dev:30 --amounts smallest --expect-total 2500")
	s.write("mixed.csv", shop+",1.00\n"+s.address("shop")+",1.00\n")
	require.Contains(s, s.quillway(1, "send --csv mixed.csv --from dev:30"), "line 2: this address holds currency 0")

	statement, err := s.command(s.Context(), devnettest.Program(s), "statement", "shop@MXN", "--csv").Output()
	require.NoError(s, err)
	rows, err := csv.NewReader(strings.NewReader(string(statement))).ReadAll()
	require.NoError(s, err)
	require.Equal(s, []string{"received", "25.00 MXN"}, rows[2][2:4])
	s.write("again.csv", shop+","+rows[2][3]+"\n")
	s.quillway(0, "send --csv again.csv --from dev:31 --ref again")
	require.EqualValues(s, 5000, s.account("shop@MXN").Balance)
}

func closedCurrency(s *shell) {
	var officers []*shell // each has a key, the genesis, and no gateway
	var keys []string
	for range 3 {
		officer := newShell(s.T, s.network)
		require.NoError(s, os.Remove(filepath.Join(officer.dir, "devnet")))
		officer.dir, officer.env = s.dir, append(officer.env, "QUILLWAY_DIR=/nowhere", "QUILLWAY_GENESIS="+devnet.GenesisFile(s.network.Dir))
		officer.quillway(0, "keys new")
		officers, keys = append(officers, officer), append(keys, officer.address("default"))
	}
	s.quillway(0, "keys policy issuer --needed 2 "+strings.Join(keys, " "))
	s.quillway(0, "keys policy dollars --needed 1 dev:104 dev:105")
	for _, name := range []string{"freezer", "ana", "bo"} {
		s.quillway(0, "keys new "+name)
	}
	require.Contains(s, s.quillway(1, "settings propose --currency PHP,supply=5.00"), "no such currency yet")
	require.Contains(s, s.quillway(1, "settings propose --min-fee 5"), "--currency USD,min-fee=0.05")
	require.Contains(s, s.quillway(1, "settings propose --currency MXN,supply=5.00"), "cannot fall")
	var proposal struct{ Hash string }
	s.json(0, "settings propose --currency PHP,decimals=2,min-fee=0.50,reserve=5.00,supply=9000PHP,issuer=issuer,freezer=freezer,closed=yes", &proposal)
	approving := s.quillway(0, "settings approve proposal.json --config devnet/signer-0/config.toml --out approval --hash "+proposal.Hash)
	require.Contains(s, approving, "The issuer gets 9000.00 PHP of new money")
	require.Contains(s, approving, "For all currencies together")
	s.quillway(0, "settings submit proposal.json approval")
	hiding := s.inFront(map[string]any{"/v1/signers": api.Signers{}})
	for _, command := range []string{"settings show", "signers show", "signers export"} {
		require.Contains(s, s.quillway(1, command+hiding), "show only 0")
		s.quillway(0, command+" --allow-stale"+hiding)
	}
	s.quillway(0, "settings show --out proven.settings")

	cosign := func(order, command string) (id string) {
		var drafted struct{ ID string }
		s.json(0, command+" --order "+order, &drafted)
		require.Contains(s, officers[0].quillway(1, "order sign "+order), "knows no name for the currency")
		for i, officer := range officers[1:] {
			shown := officer.quillway(0, fmt.Sprintf("order sign %s --settings proven.settings --id %s --out %[1]s%[3]d", order, drafted.ID, i))
			require.Contains(s, shown, " PHP\n")
		}
		require.Contains(s, s.quillway(1, "order submit "+order+"0"), "1 of the 2 signatures")
		s.quillway(0, fmt.Sprintf("order submit %s0 %[1]s1", order))
		return drafted.ID
	}
	cosign("fees", "send freezer@PHP 500PHP --from issuer")
	s.quillway(0, "send ana@PHP 100PHP --from freezer --even-if-frozen")
	require.Contains(s, s.quillway(1, "send ana@PHP 1.00 --from ana"), "frozen")
	require.Contains(s, s.quillway(1, "send ana@PHP 1.00 --from freezer"), "--even-if-frozen")
	s.write("gifts.csv", s.address("issuer@PHP")+",1.00\n"+s.address("ana@PHP")+",2.00\n")
	paid := s.account("freezer@PHP").Nonce
	for _, flags := range []string{" --dry-run", ""} {
		require.Contains(s, s.quillway(1, "send --csv gifts.csv --from freezer"+flags), "line 2: "+s.address("ana@PHP"))
	}
	require.Equal(s, paid, s.account("freezer@PHP").Nonce)
	require.Contains(s, s.quillway(0, "send --csv gifts.csv --from freezer --even-if-frozen"), "2 of 2 done")

	s.write("customers.csv", "Address\r\n"+s.address("ana@PHP")+"\r\n"+s.address("bo@PHP")+"\r\n")
	require.Contains(s, s.quillway(0, "admit --csv customers.csv"), "2 of 2 done")
	s.quillway(0, "send bo@PHP 20.00 --from ana")

	s.write("sanctions.csv", s.address("bo@PHP")+",case 1\n"+s.address("dev:40")+"\n")
	require.Contains(s, s.quillway(1, "freeze --csv sanctions.csv"), "needs 1 of its keys")
	require.False(s, s.account("bo@PHP").Frozen, "a list is checked whole first")
	require.Contains(s, s.quillway(0, "freeze --csv sanctions.csv --key dev:104"), "2 of 2 done")
	require.True(s, s.account("bo@PHP").Frozen && s.account("dev:40").Frozen)

	require.Contains(s, s.quillway(1, "admit --csv customers.csv"), s.address("bo@PHP")+" has been frozen")

	admissionReleasesNoThief(s)

	seizure := cosign("seizure", "seize bo@PHP ana")
	s.quillway(0, "receipt -o seizure.receipt "+seizure)
	require.Contains(s, officers[0].quillway(0, "verify seizure.receipt --settings proven.settings"), "The seizer took 19.50 PHP")
	require.Contains(s, s.quillway(0, "statement bo@PHP"), "Opening 0.00 + in 25.00 - out 19.50 - fees 0.50 = closing 5.00 PHP")
	require.Contains(s, s.quillway(0, "statement issuer@PHP"), "supply")

	var books struct{ Currencies []circulationReport }
	s.json(0, "currencies", &books)
	require.Equal(s, []uint64{850_050, 500, 49_450}, []uint64{*books.Currencies[2].Unissued, *books.Currencies[2].Fees, *books.Currencies[2].Circulating})
	require.Contains(s, s.quillway(0, "audit --dir devnet"), "9000.00 PHP = 494.50 PHP in circulation")
}

// admissionReleasesNoThief follows a freeze of bo, who has never sent anything. It costs one fee.
func admissionReleasesNoThief(s *shell) {
	honest := s.network.Manifest().Gateways[0]
	target, err := url.Parse(honest)
	require.NoError(s, err)
	gateway := httputil.NewSingleHostReverseProxy(target)
	// It gives bo's admission and the payment, and then says that there is no more.
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/receipts") {
			gateway.ServeHTTP(w, r)
			return
		}
		var pages [2]api.Bundle
		for i, limit := range []string{"4096", "2"} {
			query, reply := r.URL.Query(), httptest.NewRecorder()
			query.Set("limit", limit)
			r.URL.RawQuery = query.Encode()
			gateway.ServeHTTP(reply, r)
			_ = json.Unmarshal(reply.Body.Bytes(), &pages[i])
		}
		pages[0].Bundle = pages[1].Bundle
		_ = json.NewEncoder(w).Encode(pages[0])
	}))
	defer liar.Close()
	through := " --genesis devnet/genesis.json --gateways " + liar.URL
	require.NotContains(s, s.quillway(0, "statement bo@PHP"+through), " freeze  ")
	require.Contains(s, s.quillway(1, "admit bo@PHP"+through), "has been frozen")

	// Those who are admitted already cost no fee.
	s.quillway(0, "keys new cy")
	s.write("nightly.csv", s.address("ana@PHP")+"\n"+s.address("cy@PHP")+"\n")
	before := s.account("freezer@PHP").Nonce
	require.Contains(s, s.quillway(0, "admit --csv nightly.csv"), "2 of 2 done")
	require.Contains(s, s.quillway(0, "admit cy@PHP"), "1 of 1 done")
	require.Contains(s, s.quillway(1, "admit cy@PHP --order again"), "already")
	require.Equal(s, before+1, s.account("freezer@PHP").Nonce)
}
