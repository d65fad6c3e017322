package browser_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/ledgertest"
)

func TestAPocketIsShownAndItsRefundIsNoGain(t *testing.T) {
	t.Parallel()
	v := visitWith(t, devnet.Options{Gateways: 1, Money: true})
	genesis, open, lapsed := v.network.Genesis, ledgertest.NewPurse(ledger.DevMXN, 0), ledgertest.NewPurse(ledger.DevMXN, 1)
	m := ledgertest.Market{ChainID: genesis.ChainID(), Currencies: genesis.Settings.Currencies(), Read: func(key ledger.Key) (ledger.Account, uint64) {
		var a api.Account
		require.NoError(t, web.Call(t.Context(), v.site+"/v1/accounts/"+key.String()+"?allow_stale=true", nil, &a))
		return ledger.Account{Nonce: a.Nonce, Deadline: a.Deadline}, a.Height + 1000
	}}
	confirm := func(transfer ledger.Transfer) {
		var result api.Result
		require.NoError(t, web.Call(t.Context(), v.site+"/v1/transfers?wait=confirmed&timeout=2m", api.SubmitRequest{Transfer: hex.EncodeToString(transfer)}, &result))
		require.Positive(t, result.Height)
	}
	confirm(m.Hold(lapsed, 900, 1))
	refund := ledger.NewReturn(lapsed.Address(), lapsed.Home, ledger.Account{Balance: 900}).ID(m.ChainID).String()
	require.Eventually(t, func() bool { // nobody knows of the refund until the hold's margin has passed
		return web.Call(t.Context(), v.site+"/v1/transfers/"+refund+"?wait=confirmed&timeout=2m", nil, new(api.Transfer)) == nil
	}, 2*time.Minute, 200*time.Millisecond)
	confirm(m.Hold(open, 170_500, 3600))
	confirm(m.Take(open, 500))
	confirm(m.Take(open, 700, func(p *ledger.Payment) { p.To = open.Home }))

	v.open("account/" + open.Address().Address())
	v.see("h1", "^Pocket")
	v.see(".stat", "^DeadlineBlock [\\d,]+open to its takers")
	v.see(".facts div", `^DeadlineBlock [\d,]+: in about (5\d min|1 h)`)
	v.see(".facts div", "^Takers2 of 2 keys.*"+ledger.KeyOf(ledger.DevKey(1)).String())
	v.seeExactly(".facts div", "Payee"+open.Payee.Address())
	require.Equal(t, []string{"Cancelled−7.00 MXN", "Take−5.00 MXN", "Hold+1,705.00 MXN"}, v.texts("td .amount"))
	v.open("account/" + open.Home.Address())
	v.see("h1", "^Account")
	require.Equal(t, []string{"Cancelled+7.00 MXN", "Hold−1,705.00 MXN", "Refund+9.00 MXN", "Hold−9.00 MXN"}, v.texts("td .amount"))
	require.Empty(t, v.texts("td .gain"))
	v.open("transfer/" + refund)
	v.see(".facts div", "^KindRefund.*no deposit")
}
