// Package upgrade_test holds today's program to what earlier releases stored, and to the wallets that were built with them.
package upgrade_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/ledger"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// The wallets of lastRelease must still pay. Of any earlier one, only what it stored must open.
const earlierRelease, lastRelease = "59b8f94", "82e19f7"

func TestAnOldNetworkOpensWholeAndSwitches(t *testing.T) {
	skipWithoutHistory(t, earlierRelease, lastRelease)
	next := today(t)
	for _, commit := range []string{earlierRelease, lastRelease} {
		t.Run(commit, func(t *testing.T) {
			old := released(t, commit)
			t.Parallel() // only now, so that no compiler runs beside a network
			for stop, faults := range map[string][][]string{
				"clean": nil,
				// The three votes on a block then take far longer than the block interval, so the power fails amid them.
				"power-cut": {{"slow", "role=signer", "count=4", "delay_ms=300"}, {"kill", "role=all"}},
			} {
				t.Run(stop, func(t *testing.T) {
					t.Parallel()
					u := &upgrade{books: &books{network: found(t, old)}, old: old, next: next, amount: "250", orders: map[string][2]string{}}
					u.play(faults, commit == lastRelease)
				})
			}
		})
	}
}

// An upgrade takes one network from an old release to today's.
type upgrade struct {
	*books
	old, next release
	amount    string               // 250 of the smallest unit, as the commands read it
	orders    map[string][2]string // for each ref, the id of the transfer that each of the two wallets made
}

func (u *upgrade) play(faults [][]string, oldWalletsMustPay bool) {
	u.Log("The old release makes a history, with a change of signers, whose first blocks are only in the buckets.")
	u.underLoad(func() {
		u.order(u.old, "first")
		u.run(u.old.quillway, "devnet", "add", "signer", "--dir", u.dir)
		switched := u.submit(u.old, u.approved(u.old, "--replace", "signer-0="+u.path("signer-4", "signer.json")))
		u.awaitFinal(switched + 1)
		u.run(u.old.quillway, "devnet", "retire", "signer-0", "--dir", u.dir)
		u.awaitDropped(switched, u.Gateways...)
		u.order(u.old, "second")
	})
	stray := u.payMarkedAddresses()
	kept := u.paid[0][0]
	keptReceipt := u.receipt(u.Gateways[0], kept)

	u.Log("It stops under load, and today's program carries on from its disks.")
	u.keepPorts()
	u.underLoad(func() {
		for _, fault := range faults {
			u.order(u.old, "before "+fault[0]) // which takes a block, so that the fault before has begun to tell
			u.run(u.old.quillway, append([]string{"fault", "--dir", u.dir}, fault...)...)
		}
		u.stop()
		u.run(u.next.quillway, "init", "base", "--dir", u.path("base"))
		u.start(u.next)
	})
	u.requireAllServed()
	u.requireProves(ledger.NewVerifier(u.genesis), keptReceipt, kept)

	u.Log("It switches to rule version 2, and takes a second currency, under load.")
	u.underLoad(func() {
		files := u.approved(u.next, append([]string{"--rule-version", "2", "--simulator", u.path("base", "base.json")}, currencyFlags...)...)
		if oldWalletsMustPay {
			u.order(u.old, "after the upgrade")
			require.Contains(u, string(u.run(u.old.quillway, "settings", "show", files[0])), "does not know rule version 2 would stop")
		}
		u.awaitFinal(u.submit(u.next, files) + 1)
		u.requireSwitched()
		if oldWalletsMustPay {
			for _, command := range u.wallets(u.old, "after the switch") {
				_, err := u.try(command[0], command[1:]...)
				require.ErrorContains(u, err, "exit status 1", "which says that nothing was sent")
				require.ErrorContains(u, err, "rule version 2 is above 1")
			}
		}
		u.order(u.next, "after the switch")
	})
	u.Log("It switches on to rule version 3, under load.")
	u.underLoad(func() {
		u.awaitFinal(u.submit(u.next, u.approved(u.next, "--rule-version", "3")) + 1)
		u.order(u.next, "under version 3")
	})
	for ref := range u.orders {
		u.order(u.next, ref)
	}
	var shop api.Account
	u.get(u.Gateways[0]+"/v1/accounts/"+ledger.KeyOf(ledger.DevKey(0)).String(), &shop)
	require.EqualValues(u, openingBalance+2*250*len(u.orders), shop.Balance, "each wallet must have paid each ref once")
	u.requireAllServed()
	u.requireSupplies(stray)
	u.run(u.next.quillway, "audit", "--dir", u.dir)
}

// wallets returns the commands by which a user's own wallet, and that of the command line, each pay 250 to the shop. Every
// release uses the same two stores.
func (u *upgrade) wallets(r release, ref string) [2][]string {
	return [2][]string{
		{r.wallet, u.path("payments.jsonl"), ref},
		{r.quillway, "send", ledger.KeyOf(ledger.DevKey(0)).Address(), u.amount, "--from", "dev:2", "--ref", ref, "--json"},
	}
}

// order has both wallets of a release pay a ref. If it was ordered before, they must give the same transfers.
func (u *upgrade) order(r release, ref string) {
	var ids [2]string
	for i, command := range u.wallets(r, ref) {
		var outcome struct{ ID string }
		require.NoError(u, json.Unmarshal(u.run(command[0], command[1:]...), &outcome))
		require.NotEmpty(u, outcome.ID)
		ids[i] = outcome.ID
	}
	if before, ordered := u.orders[ref]; ordered {
		require.Equal(u, before, ids, "the ref %q was paid again", ref)
	}
	u.orders[ref] = ids
}

func (u *upgrade) requireSwitched() {
	for _, gateway := range u.Gateways {
		var settings api.Settings
		u.get(gateway+"/v1/settings", &settings)
		require.EqualValues(u, 2, settings.RuleVersion)
		require.Equal(u, settings.Gateways, settings.Keepers)
		require.NotEmpty(u, settings.SimulatorKey)
		require.Equal(u, u.ChainID, u.status(gateway).ChainID)
	}
}
