package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/ledger"
)

func TestOnAPrivateNetworkOnlyAnAccountsKeysSeeThemAndAnyoneSponsorsAChange(t *testing.T) {
	t.Parallel()
	firm := withMoney(t, func(o *devnet.Options) { o.Private = true })
	phone, drawer := newShell(t, firm.network), newShell(t, firm.network)
	phone.quillway(0, "keys new phone")
	drawer.quillway(0, "keys new cold")
	account, spender, master := firm.address("dev:30"), phone.address("phone"), drawer.address("cold")
	firm.quillway(0, "rekey dev:30 --leave-exposed --spender "+spender+" --new-master "+master)

	shown := firm.quillway(0, "rekey show "+account+" "+spender+" "+master)
	require.Contains(t, shown, "generation 1")
	require.NotContains(t, shown, spender)
	require.NotContains(t, shown, master)
	require.Contains(t, phone.quillway(0, "rekey show "+account), "spender phone", "it has no link")

	t.Log("The master needs no link and no other account.")
	drawer.quillway(0, "rekey "+account+" --spender dev:31")

	t.Log("The firm drafts with no key, and pays.")
	draft := "rekey " + account + " --spender " + spender + " --master " + master + " --order change.json"
	require.Contains(t, firm.quillway(1, draft), "--keep-master")
	firm.quillway(0, draft+" --keep-master")
	drawer.answersYes("rekey sign " + firm.dir + "/change.json --out " + firm.dir + "/signed.json")
	firm.quillway(0, "rekey submit signed.json --from dev:22")
	require.Contains(t, firm.quillway(0, "rekey submit signed.json --from dev:22"), "already")
	phone.quillway(0, "keys link me "+account+" --spender phone")
	phone.quillway(0, "send dev:21 5USD --from me")

	t.Log("A sponsor's wallet refuses an approval that is not the master's.")
	c, thief := firm.connect(), ledger.DevKey(30)
	change := ledger.KeyChange{Account: ledger.KeyOf(thief), Spender: ledger.SoleKey(ledger.KeyOf(thief))}
	_, err := c.NewKeyOrder(t.Context(), change, ledger.SoleKey(ledger.KeyOf(ledger.DevKey(31))))
	require.ErrorIs(t, err, client.ErrMasterStays)
	order, err := c.NewKeyOrder(t.Context(), change, change.Spender)
	require.NoError(t, err)
	require.NoError(t, order.Sign(thief))
	approval, err := order.Finish()
	require.NoError(t, err)
	_, err = c.NewWallet(ledger.DevKey(23), nil).Send(t.Context(), client.Payment{Kind: ledger.Rekey, Approval: approval}, client.Options{})
	require.ErrorIs(t, err, client.ErrWrongKeys)
}

func TestWithNoPassAnOvertakenOrderSaysWhatItsProofNeeds(t *testing.T) {
	t.Parallel()
	s := withMoney(t, func(o *devnet.Options) { o.Private = true })
	s.quillway(0, "send dev:21 5USD --from dev:30 --order order.json")
	s.answersYes("order sign order.json --key dev:30 --out signed.json")
	s.quillway(0, "send dev:22 5USD --from dev:30")
	clerk, submit := newShell(t, s.network), "order submit --even-if-frozen --timeout 1h "+s.dir+"/signed.json"
	require.Contains(t, clerk.quillway(exitUndecided, submit), "--as KEY")
	clerk.quillway(exitRejected, submit+" --as dev:30")
}
