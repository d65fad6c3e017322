package browser_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/ledger"
)

// A dead producer that wins an election makes no block, so the block before the hand-off is a healthy producer's.
func TestAHandOffIsBlamedOnWhoeverHeldTheFailedTurn(t *testing.T) {
	t.Parallel()
	t.Run("under rule version 1", func(t *testing.T) { blamesTheFailedTurn(t, 0) })
	t.Run("in the ring", func(t *testing.T) { blamesTheFailedTurn(t, 2) })
}

func blamesTheFailedTurn(t *testing.T, rung uint32) {
	t.Parallel()
	v := visit(t)
	dead := ledger.Key{0xde, 0xad, 0xde, 0xad}.String()
	edit(v, "/v1/tenures", func(reply *api.Tenures) {
		for i := range reply.Tenures {
			tenure := &reply.Tenures[i]
			tenure.Ranking, tenure.Turn.Attempt, tenure.Turn.Rung, tenure.Cause = []string{tenure.Producer, dead}, 2, rung, "silent"
			if rung > 0 { // the ring does not say who was elected on the rung before
				tenure.Ranking = []string{tenure.Producer}
			}
		}
	})
	edit(v, "/v1/hand-offs", func(reply *api.HandOffs) {
		reply.HandOffs = []api.HandOff{{Turn: api.Turn{Rung: 2, Attempt: 2}, Producer: dead, Cause: "silent"}}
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

// The lying gateway complains only to signers, so the gateway behind the explorer has it from them.
func TestTheTurnsPageNamesAHostileProducerAndTheGatewayThatHelpsIt(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.inject(fault.Spec{Kind: "halt_base"})
	v.awaitSettledTenure()
	lie := v.inject(fault.Spec{Kind: "hold_up", Tactic: "throttle", Gateway: true})
	v.inject(fault.Spec{Kind: "silence_producer"})
	v.open("turns")
	v.see(".failing tbody", lie.Victims[0])
	v.see(".complaining tbody", lie.Victims[1])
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

func TestInAnOutageTheSignersPageShowsWhoIsMissing(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("signers")
	v.see(".attendance", "Nobody is missing")
	v.inject(fault.Spec{Kind: "hung_disk", Nodes: []string{"signer-2"}})
	v.inject(fault.Spec{Kind: "kill", Nodes: []string{"signer-3"}})
	v.see(".attendance", `^50(\.0)?% of the weight is ready, and blocks need 70%\. 2 signers cannot vote`)
	v.see("main .badge", "no quorum")
	v.see("tbody tr:nth-child(1)", `signer-2.*missing`)
	v.see("tbody tr:nth-child(2)", `signer-3.*missing`)
	v.inject(fault.Spec{Kind: "heal"})
	v.see(".attendance", "Nobody is missing")
}

func TestTheExplorerSaysWhenFinalityHasStopped(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("")
	v.inject(fault.Spec{Kind: "halt_base"})
	v.see("#alarms", "Finality has stopped. The last base block came")
	v.inject(fault.Spec{Kind: "heal"})
	v.see("#network .final", "")
}
