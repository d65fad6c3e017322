package upgrade_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// moneyRelease is the first with currencies, freezes, pockets and webhooks.
const moneyRelease = "72e50e95"

const (
	staff, firstOfStaff, wage = 12, 20, 500
	shop, suspect             = 40, 41
)

func devAddress(n uint64) string { return ledger.KeyOf(ledger.DevKey(n)).Address() }

func TestABusinessGoesOnFromWhatAnOldReleaseLeftHalfDone(t *testing.T) {
	skipWithoutHistory(t, moneyRelease)
	next, old := today(t), released(t, moneyRelease) // today skips a short test, before anything is compiled
	t.Parallel()
	u := &upgrade{books: &books{network: found(t, old, "--money")}, old: old, next: next, amount: "2.50", orders: map[string][2]string{}}

	u.Log("The old release freezes an account, fills a pocket, begins a payout, and owes webhooks.")
	hooks := u.newEndpoint()
	u.run(old.quillway, "notify", "add", u.write("customers.csv", devAddress(shop)+",shop\n"), "--state", u.path("notify"), "--create")
	stopNotifier := hooks.notifiedBy(old)
	deposits := []string{u.deposit(old, "told")}
	hooks.await(deposits)
	hooks.refusing.Store(true)
	deposits = append(deposits, u.deposit(old, "queued"))
	hooks.awaitRefusalOf(deposits[1])
	stopNotifier()
	deposits = append(deposits, u.deposit(old, "unseen"))

	u.order(old, "first")
	u.run(old.quillway, "keys", "policy", "freezer", "--needed", "1", "dev:104", "dev:105")
	u.run(old.quillway, "freeze", devAddress(suspect), "--key", "dev:104")
	u.run(old.quillway, "pocket", "hold", "dev:52@MXN", "1705.20", "--from", "dev:50", "--takers", "dev:52", "--for", "168h", "--ref", "remittance")
	pocket, _, _ := strings.Cut(string(u.run(old.quillway, "pocket", "list", "dev:50@MXN")), " ")
	u.run(old.quillway, "receipt", deposits[0], "-o", u.path("kept.receipt"))
	u.run(old.quillway, u.payout(staff/3)...)
	u.killAsItPosts(func(ctx context.Context, gateway string) *exec.Cmd {
		return u.command(ctx, old.quillway, append(u.payout(2*staff/3), "--gateways", gateway)...)
	})
	agent := ledger.DevPesos(52).Address().Address()
	held, agentHad := u.account(pocket), u.account(agent).Balance

	u.Log("The power fails, and today's program finishes all of it.")
	u.keepPorts()
	u.run(old.quillway, "fault", "--dir", u.dir, "kill", "role=all")
	u.stop()
	u.start(next)
	u.order(old, "an old wallet at new gateways")
	u.awaitFinal(u.submit(next, u.approved(next, "--rule-version", "3")) + 1)
	for ref := range u.orders {
		u.order(next, ref)
	}
	u.run(next.quillway, "verify", u.path("kept.receipt"))

	for range 2 {
		u.run(next.quillway, u.payout(staff)...)
	}
	for n := range uint64(staff) {
		require.EqualValues(u, openingBalance+wage, u.account(devAddress(firstOfStaff+n)).Balance, "row %d must be paid once", n+1)
	}

	require.True(u, u.account(devAddress(suspect)).Frozen)
	u.run(next.quillway, "unfreeze", devAddress(suspect), "--key", "dev:104")
	require.False(u, u.account(devAddress(suspect)).Frozen)

	u.run(next.quillway, "pocket", "hold", "dev:52@MXN", "1705.20", "--from", "dev:50", "--takers", "dev:52", "--for", "168h", "--ref", "remittance")
	still := u.account(pocket)
	require.Equal(u, []uint64{170520, held.Deadline}, []uint64{still.Balance, still.Deadline}, "the hold must be made once")
	u.run(next.quillway, "pocket", "take", pocket, "1705MXN", "--order", u.path("take"))
	u.run("sh", "-c", `echo yes | "$@"`, "sh", next.quillway, "order", "sign", u.path("take"), "--key", "dev:52", "--out", u.path("signed"))
	u.run(next.quillway, "order", "submit", u.path("signed"))
	require.Equal(u, agentHad+170500, u.account(agent).Balance)

	hooks.refusing.Store(false)
	hooks.notifiedBy(next)
	require.Equal(u, deposits[0], u.deposit(next, "told"))
	hooks.await(append(deposits, u.deposit(next, "new")))
	u.run(next.quillway, "audit", "--dir", u.dir)
}

func (n *network) write(name, text string) string {
	require.NoError(n, os.WriteFile(n.path(name), []byte(text), 0o600))
	return n.path(name)
}

func (n *network) account(address string) (account api.Account) {
	n.get(n.Gateways[0]+"/v1/accounts/"+address, &account)
	return account
}

// deposit pays the shop, and returns the transfer's id.
func (n *network) deposit(r release, ref string) string {
	var outcome struct{ ID string }
	require.NoError(n, json.Unmarshal(n.run(r.quillway, "send", devAddress(shop), "3.00", "--from", "dev:42", "--ref", ref, "--json"), &outcome))
	return outcome.ID
}

// payout writes the payroll's first rows, and returns the arguments that pay them.
func (n *network) payout(rows uint64) []string {
	var sheet strings.Builder
	for row := range rows {
		fmt.Fprintf(&sheet, "%s,%d.00\n", devAddress(firstOfStaff+row), wage/100)
	}
	return []string{"send", "--csv", n.write("payroll.csv", sheet.String()), "--from", "dev:43", "--ref", "january"}
}

// killAsItPosts kills a command as it posts its transfers, which are then in its store and nowhere else.
func (n *network) killAsItPosts(command func(ctx context.Context, gateway string) *exec.Cmd) {
	gateway, err := url.Parse(n.Gateways[0])
	require.NoError(n, err)
	ctx, kill := context.WithCancel(n.Context())
	defer kill()
	reads := httputil.NewSingleHostReverseProxy(gateway)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			reads.ServeHTTP(w, request)
			return
		}
		kill()
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer proxy.Close()
	output, _ := command(ctx, proxy.URL).CombinedOutput()
	require.Error(n, ctx.Err(), "nothing was posted: %s", output)
}
