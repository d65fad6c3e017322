package browser_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/browser"
	"github.com/tallyport/quillway/ledger"
)

func TestTheTurnsSayWhenTheirRecordBeginsAndNameOnlyWhomSignersNamed(t *testing.T) {
	t.Parallel()
	began := time.Now()
	v := visit(t)
	require.GreaterOrEqual(t, ask[api.HandOffs](v, "/v1/hand-offs").SinceMs, uint64(began.UnixMilli()))
	edit(v, "/v1/tenures", func(reply *api.Tenures) {
		for i := range reply.Tenures {
			tenure := &reply.Tenures[i]
			tenure.Turn.Attempt, tenure.Turn.Rung, tenure.Cause = 2, 2, "silent"
		}
	})
	edit(v, "/v1/hand-offs", func(reply *api.HandOffs) {
		healthy := ledger.Key{0xfe, 0xed, 0xfe, 0xed}.String()
		reply.HandOffs = []api.HandOff{{Turn: api.Turn{Rung: 2, Attempt: 2}, Producer: healthy, Cause: "silent", Gateways: []string{}, Unconfirmed: true}}
		reply.Producers, reply.SinceMs = []api.FailingMember{{Key: healthy, Turns: 1}}, 1e12
	})
	v.open("")
	v.see(".activity .handoff", "A producer reportedly went silent")
	v.open("turns")
	v.see(".heading", "Since .*2001")
	v.see("tbody", "Not known")
	require.NotContains(t, v.texts("main")[0], "feedfeed")
}

func TestAReorgIsToldWholeOrNotAtAllAndItsWinnersAreMarked(t *testing.T) {
	t.Parallel()
	v := visit(t)
	edit(v, "/v1/base", func(reply *api.Base) {
		// All that is left of one fork, and the whole of another.
		rest, tip := reply.Blocks[0], reply.Blocks[len(reply.Blocks)-1]
		rest.Hash, rest.Parent, rest.Orphaned = ledger.Hash{1}.String(), ledger.Hash{2}.String(), true
		tip.Hash, tip.Orphaned = ledger.Hash{3}.String(), true
		reply.Blocks = append(append([]api.BaseBlock{rest}, reply.Blocks...), tip)
	})
	edit(v, "/v1/tenures", func(reply *api.Tenures) {
		for i := range reply.Tenures {
			reply.Tenures[i].Orphaned = true
		}
	})
	v.open("")
	v.see(`.picture .base.orphaned[href$="`+ledger.Hash{3}.String()+`"]`, "")
	require.Empty(t, v.texts(`.picture [href$="`+ledger.Hash{1}.String()+`"]`))
	v.see(".activity .orphaned", "A fork of 1 base block lost")
	v.see(".activity .election", `won base block \d+, which is now orphaned`)
}

func TestAnAccountsPageExplainsItsBalanceAndKeepsItsFilterTrue(t *testing.T) {
	t.Parallel()
	v := visit(t)
	address := ledger.KeyOf(ledger.DevKey(7)).Address()
	edit(v, "/v1/accounts/"+address, func(account *api.Account) { account.Balance = 999_999_999_999_919 })
	require.NoError(t, browser.Screen{Width: 360, Height: 740}.Show(v.page))
	v.open("account/" + address)
	v.seeExactly(".stat strong", "999,999,999,999,919")
	require.Equal(t, "1", v.evaluate(`() => {
		const range = document.createRange();
		range.selectNodeContents(document.querySelector('.stat strong'));
		return range.getClientRects().length;
	}`), "the lines that the balance takes")
	v.see(".note", "what the genesis gave the account")

	v.fill("[name=memo][type=search]", "rent")
	v.press("[name=memo][type=search]")
	v.seeExactly(".empty h2", "No match for that memo")
	v.evaluate(`() => history.back()`)
	v.seeExactly(".empty h2", "No transfers")
	require.Empty(t, v.evaluate(`() => document.querySelector('[name=memo][type=search]').value`))
}

func TestAnOutageIsChargedToTheMissingSignersAndNoProducer(t *testing.T) {
	t.Parallel()
	v := visit(t)
	blameless := ledger.Key{0xfe, 0xed, 0xfe, 0xed}.String()
	edit(v, "/v1/tenures", func(reply *api.Tenures) {
		for i := range reply.Tenures {
			tenure := &reply.Tenures[i]
			tenure.Producer, tenure.Turn.Attempt, tenure.Turn.Rung, tenure.Cause = blameless, 2, 2, "stuck"
		}
	})
	edit(v, "/v1/hand-offs", func(reply *api.HandOffs) {
		reply.HandOffs = []api.HandOff{{Turn: api.Turn{Rung: 2, Attempt: 2}, Producer: blameless, Cause: "stuck", Gateways: []string{}, MissingSigners: []string{"north", "south"}}}
		reply.Producers = []api.FailingMember{{Key: blameless, Turns: 1}}
	})
	v.open("")
	v.see(".activity .handoff", `feedfeed had no quorum.*missing: north, south\)\. feedfeed went on at block`)
	v.open("turns")
	v.see("tbody", "missing: north, south")
	require.Empty(t, v.texts(".failing tbody tr"))
}
