package browser_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/ledger"
)

// A dead producer that wins an election makes no block, so the block before the hand-off is a healthy producer's.
func TestAHandOffIsBlamedOnWhoeverHeldTheFailedTurn(t *testing.T) {
	t.Parallel()
	v := visit(t)
	dead := ledger.Key{0xde, 0xad, 0xde, 0xad}.String()
	edit(v, "/v1/tenures", func(reply *api.Tenures) {
		for i := range reply.Tenures {
			tenure := &reply.Tenures[i]
			tenure.Ranking, tenure.Turn.Attempt, tenure.Cause = []string{tenure.Producer, dead}, 2, "silent"
		}
	})
	v.open("")
	v.see(".activity .handoff", "took over at block")
	for _, entry := range v.texts(".activity .handoff") {
		require.Contains(t, entry, "Hand-off. deaddead reportedly went silent.")
	}
	v.see(".picture .handoff title", "^deaddead reportedly went silent")
	v.open("block/1")
	v.see(".facts", "when deaddead reportedly went silent")
}

func TestAnAccountShowsItsFeesAndASearchLeavesNoEarlierTransferOnScreen(t *testing.T) {
	t.Parallel()
	v := visit(t)
	c, err := client.New(client.Config{Gateways: []string{v.site}, Genesis: v.network.Genesis})
	require.NoError(t, err)
	wallet, receiver := c.NewWallet(ledger.DevKey(7), nil), ledger.Key{1}
	sent, err := wallet.Send(t.Context(), client.Payment{To: receiver, Amount: 500, Fee: 7}, client.Options{})
	require.NoError(t, err)

	v.open("account/" + wallet.Key().Address())
	v.seeExactly("td span span", "−500")
	v.seeExactly("td:last-child", "−7")
	v.open("account/" + receiver.Address())
	v.seeExactly("td .gain", "+500")
	v.seeExactly("td:last-child", "–")

	v.open("transfer/" + sent.ID.String())
	v.see("h1", "^Transfer")
	v.evaluate(`() => { window.fetch = () => new Promise(() => {}); }`)
	v.search(ledger.Hash{9}.String())
	v.see("main .asking", "Asking the gateway")
	require.Empty(t, v.texts("main .badge, main .progress, main .facts"))
}

func TestASearchForgivesQuotesAndSpacesAndKeepsWhatWasTyped(t *testing.T) {
	t.Parallel()
	v := visit(t)
	address := ledger.Key{7}.Address()
	for typed, heading := range map[string]string{
		`"` + address + `",`:                          "^Account",
		"“" + address[:20] + " " + address[20:] + "”": "^Account",
		" '#1' ": "^Block 1",
	} {
		v.open("evidence")
		v.see("h1", "^Evidence")
		v.search(typed)
		v.see("h1", heading)
		require.Equal(t, typed, v.evaluate(`() => document.querySelector('#search input').value`))
	}
}
