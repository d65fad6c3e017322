package browser_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/ledger"
)

const hostile = `<img src=x onerror=alert(1)><b id=owned>é</b>`

func TestThePictureShowsAHandOffAndAReorgWithItsAdoption(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("")
	for _, status := range []string{"confirmed", "anchored", "final"} {
		v.see(".picture .bar."+status, status)
	}

	// With no base block to elect another, only a hand-off can replace a silent producer.
	halt := v.inject(fault.Spec{Kind: "halt_base"})
	before := v.awaitSettledTenure()
	v.press("#silence")
	v.see("#toast", "has gone silent")
	v.see(fmt.Sprintf(".picture .handoff:is(%s)", linksToBlocks(before+1, 100)), "Hand-off")
	v.see(".activity .handoff", `took over at block`)

	// A quick base chain would soon carry the reorg out of the picture, so it stays halted.
	v.press("#reorg")
	v.see(".picture .reorg", "3 deep")
	v.see(".picture .adoption.done", "Adopted")
	var orphaned []string
	for _, block := range ask[api.Base](v, "/v1/base").Blocks {
		if block.Orphaned {
			orphaned = append(orphaned, block.Hash)
			v.see(`.picture .base.orphaned[href$="`+block.Hash+`"]`, "")
		}
	}
	require.Len(t, orphaned, 3)
	require.Len(t, v.texts(".picture .base.orphaned"), 3)
	var adopted, lastAdopted uint64
	for _, tenure := range ask[api.Tenures](v, "/v1/tenures").Tenures {
		if slices.Contains(orphaned, tenure.Turn.Base) {
			adopted, lastAdopted = adopted+tenure.Blocks, max(lastAdopted, tenure.LastHeight)
		}
	}
	v.see(".activity .orphaned", fmt.Sprintf("adopted its %d fast blocks", adopted))

	// A deeper reorg takes the first one's winner, and the block that it forked from.
	v.inject(fault.Spec{Kind: "reorg", Depth: 5})
	v.see(".picture .reorg", "5 deep")
	require.ElementsMatch(t, []string{"Reorg3 deep", "Reorg5 deep"}, v.texts(".picture .reorg"))

	// The last adopted block has no anchor on the winning fork, until the base chain moves again.
	bar := fmt.Sprintf(`[href="#/block/%d"]`, lastAdopted)
	v.see(".picture .bar.confirmed"+bar, "")
	v.open(fmt.Sprintf("block/%d", lastAdopted))
	v.see(".facts", "orphaned adopted")
	v.inject(fault.Spec{Kind: "heal", ID: halt.ID})
	v.seeExactly("h1 .badge", "final")
}

// awaitSettledTenure returns the height once a block is of the halted base tip's tenure. A producer
// that falls silent as its tenure is ending is replaced by the next winner, which is no hand-off.
func (v *visitor) awaitSettledTenure() (height uint64) {
	v.t.Helper()
	tip, err := v.network.BaseTip(v.t.Context())
	require.NoError(v.t, err)
	require.Eventually(v.t, func() bool {
		tenures := ask[api.Tenures](v, "/v1/tenures?limit=1").Tenures
		if len(tenures) == 0 {
			return false
		}
		height = tenures[0].LastHeight
		// A hand-off names no base block. One that has led for this long has no winner waiting behind it.
		return tenures[0].Turn.Base == tip.String() || tenures[0].Turn.Attempt > 0 && tenures[0].Blocks > 30
	}, devnettest.Timeout, 25*time.Millisecond)
	return height
}

func linksToBlocks(first, count uint64) string {
	var selectors []string
	for i := range count {
		selectors = append(selectors, fmt.Sprintf(`[href="#/block/%d"]`, first+i))
	}
	return strings.Join(selectors, ",")
}

func TestAPaymentCanBeSentFollowedAndFoundOnAPhone(t *testing.T) {
	t.Parallel()
	v := visit(t)
	require.NoError(t, phone.Show(v.page))
	fits := func() {
		t.Helper()
		require.Equal(t, strconv.Itoa(phone.Width), v.evaluate(`() => document.documentElement.scrollWidth`), "the page scrolls sideways")
		require.Empty(t, v.texts("#owned, main img"), "a memo became markup")
	}
	sender, receiver := ledger.KeyOf(ledger.DevKey(7)), ledger.KeyOf(ledger.DevKey(123_456))

	v.open("")
	v.see(".picture .rows", "Base.*Forks.*Tenures.*Fast")
	v.onScreen(".picture .rows")
	v.see(".picture .tenure .name", `^producer-\d$`)
	v.see(".stat .producer", `^producer-\d$`)
	v.press("#pay")
	fits()
	v.fill("#payment [name=from]", "7")
	v.fill("#payment [name=amount]", "1234567")
	v.fill("#payment [name=memo]", hostile)
	v.fill("#payment [name=to]", strings.Replace(receiver.Address(), "qw1", "qw1q", 1))
	v.press("#payment [name=send]")
	v.see("#payment output", "address")
	v.fill("#payment [name=to]", receiver.Address())
	v.press("#payment [name=send]")

	v.seeExactly(".memo", hostile)
	id := v.see(".heading code", "^[0-9a-f]{64}$")[0]
	v.seeExactly("h1 .badge", "final")
	fits()
	sent := ask[api.Transfer](v, "/v1/transfers/"+id)
	require.Equal(t, []any{sender.String(), receiver.String(), uint64(1234567), hex.EncodeToString([]byte(hostile))},
		[]any{sent.From, sent.To, sent.Amount, sent.Memo})

	v.search(receiver.Address())
	v.seeExactly(".stat strong", "1,234,567")
	v.seeExactly("td .gain", "+1,234,567")
	v.onScreen(`td a[href$="` + sender.Address() + `"]`)
	v.onScreen(`td time[datetime="` + time.UnixMilli(int64(sent.TimeMs)).UTC().Format(ledger.TimeLayout) + `"]`)
	v.onScreen("td .gain")
	fits()
	v.fill("[name=memo][type=search]", "another")
	v.press("[name=memo][type=search]")
	v.seeExactly(".empty h2", "No match for that memo")

	v.search(strconv.FormatUint(sent.Height, 10))
	v.seeExactly(".facts code", sent.BlockHash)
	v.see(`td a[href$="`+id+`"]`, "")
	v.onScreen(`td a[href$="` + receiver.Address() + `"]`)
	fits()
	v.search(sender.String())
	v.seeExactly("td", "−1,234,567")
	v.search(id)
	v.see("h1", "^Transfer")
	v.see(".facts div", fmt.Sprint("^Time.*", time.UnixMilli(int64(sent.TimeMs)).Year()))
	v.search(ask[api.Status](v, "/v1/status").Base.Hash)
	v.see("h1", "^Base block")
	fits()
	v.search(hostile)
	v.seeExactly(".empty bdi", hostile)
	fits()
	v.search("999999999")
	v.see(".empty", "There is no block 999999999 yet")

	for tab, title := range map[string]string{"blocks": "Blocks", "currencies": "Currencies", "signers": "Signers", "turns": "Failed turns", "settings": "Settings", "evidence": "Evidence", "api": "API reference"} {
		v.press(`nav [href="#/` + tab + `"]`)
		v.seeExactly("h1", title)
		fits()
	}
}

func TestLiesAlarmsAndOutagesAreShown(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("evidence")
	v.see(".empty", "Nobody has been caught lying")
	lie := v.inject(fault.Spec{Kind: "equivocate", Split: []float64{0.5, 0.5}})
	v.seeExactly(".card h2", "Two proposals in one turn")
	v.inject(fault.Spec{Kind: "heal", ID: lie.ID})
	v.see(`.facts [href$="`+ask[api.EvidenceList](v, "/v1/evidence").Evidence[0].Convicted[0]+`"]`, "")

	v.open("")
	v.see(".picture .bar.final", "")
	outage := v.inject(fault.Spec{Kind: "kill", Role: "gateway", Count: 1})
	v.see("#alarms", "Not live")
	v.inject(fault.Spec{Kind: "heal", ID: outage.ID})
	height := ask[api.Status](v, "/v1/status").Height
	v.see(fmt.Sprintf(".picture .bar:is(%s)", linksToBlocks(height+1, 1000)), "")
	require.NotContains(t, v.texts("#alarms")[0], "Not live")

	edit(v, "/v1/status", func(status *api.Status) {
		status.Devnet, status.Halted, status.Alarms = false, true, []api.Alarm{{Kind: "rival_chain", Detail: "a rival forks at block 9"}}
	})
	v.open("")
	v.see("#alarms", `This gateway has halted.*Alarm: rival chain\. A rival forks at block 9`)
	v.see(".picture", "")
	require.Empty(t, v.texts("main button"), "only a devnet has controls")
}

func TestALostQuorumABacklogAndAFrozenGatewayAreSaidInWords(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("")
	v.see("#network .final", "")

	outage := v.inject(fault.Spec{Kind: "kill", Role: "signer", Count: 2})
	v.see("#alarms", `Outage: no payment is being confirmed here\. The last block, \d+, came [\d.]+ s ago`)
	missing := v.see("#alarms", `Missing: (signer-\d, signer-\d)\. See the signers`)[1]
	v.seeExactly("#network .orphaned", "Outage")
	v.seeExactly("title", "Outage · Live · Quillway")
	// One who comes later is told with the first thing that the page draws.
	require.Eventually(t, func() bool {
		return time.Since(time.UnixMilli(int64(ask[api.Status](v, "/v1/status?allow_stale=true").TimeMs))) > 5*time.Second
	}, devnettest.Timeout, 25*time.Millisecond)
	require.NoError(t, errors.Join(v.page.Navigate("about:blank"), v.page.WaitLoad()))
	v.open("blocks")
	require.Equal(t, "Outage", v.see("#network .badge", ".+")[0])
	v.open("account/" + ledger.Key{7}.Address())
	v.see("h1", "^Account")
	v.see("#alarms", `What you see may be old\. Too few signers vouch that block \d+ is the newest`)
	v.open("turns")
	v.see(".interruptions td", "hears no quorum")
	v.inject(fault.Spec{Kind: "heal", ID: outage.ID})
	v.see("#network .final", "")
	v.see(".interruptions td", "heard no quorum for over .*"+missing[:len("signer-0")])
	v.open("")
	v.see(".activity .stopped", "^Outage.*heard no quorum.*"+missing[:len("signer-0")])

	frozen := v.inject(fault.Spec{Kind: "pause", Role: "gateway", Count: 1})
	v.see("#alarms", "Not live. The gateway does not answer")
	v.inject(fault.Spec{Kind: "heal", ID: frozen.ID})
	v.see("#network .final", "")
	v.see(".activity .pending", "^Pause.*did not run for")

	edit(v, "/v1/status", func(status *api.Status) { status.BacklogMs = 12_000 })
	v.open("")
	v.see("#alarms", "Backlog: wallets are waiting. Blocks are flowing, but the oldest payment at this gateway has waited 12 s")
	v.seeExactly("#network .badge", "Backlog")
}

// The page's requests here have no time limit, so only its watch for silence can end the green badge.
func TestAGatewayThatFreezesAfterItsStatusIsNotLive(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("")
	v.see("#network .final", "")
	v.evaluate(`() => {
		const real = window.fetch;
		window.fetch = (path, options) => path.startsWith('v1/base?') ? new Promise(() => {}) : real(path, options);
	}`)
	v.see("#alarms", "Not live. The gateway does not answer")
}

func TestTwoHundredSignersAndEveryRouteAreListed(t *testing.T) {
	t.Parallel()
	v := visit(t)
	edit(v, "/v1/signers", func(set *api.Signers) {
		set.Signers, set.TotalWeight = nil, 200*201/2
		for i := range 200 {
			set.Signers = append(set.Signers, api.Signer{Index: i, Name: fmt.Sprint("bank ", i), Key: fmt.Sprintf("%064x", i), Weight: uint64(i + 1)})
		}
		set.Signers[199].Name = hostile + "\u202e"
	})
	v.open("signers")
	v.seeExactly("tbody tr:first-child bdi", hostile+"\ufffd")
	require.Len(t, v.texts("tbody tr"), 200)
	require.Empty(t, v.texts("#owned"))
	require.Equal(t, []string{"200", "91", "33", "46"}, v.texts(".stat strong"), "all, and the fewest with 70%, over 30% and 40%")
	v.fill(".card input", "bank 42")
	v.seeExactly("tbody tr:only-child bdi", "bank 42")

	v.open("api")
	v.seeExactly("h1", "API reference")
	var routes []string
	for path, methods := range ask[struct{ Paths map[string]map[string]any }](v, "/openapi.json").Paths {
		for range methods {
			routes = append(routes, path)
		}
	}
	require.Contains(t, routes, "/v1/transfers")
	require.ElementsMatch(t, routes, v.texts(".operation > summary code"))

	background := `() => getComputedStyle(document.body).backgroundColor`
	light := v.evaluate(background)
	v.press("#theme")
	require.NotEqual(t, light, v.evaluate(background))
}

// A token with more digits counts as newer, so one that is padded would outrank every later one.
func TestTheExplorerKeepsOnlyTokensThatAreWellFormed(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("")
	v.element("main")
	require.Equal(t, "0000000000000002-b", v.evaluate(`async () => {
		const {get} = await import('./explorer/network.js?a-copy-of-its-own');
		const tokens = ['0000000000000001-a', '0000000000000001-0001', '00000000000000001-a', '0000000000000002-b', ''];
		const realFetch = fetch;
		let sent;
		globalThis.fetch = async (path, options) => {
			if (path !== 'token') return realFetch(path, options);
			sent = options.headers['Quillway-Seen'];
			return Response.json({}, {headers: {'Quillway-Seen': tokens.shift()}});
		};
		while (tokens.length > 0) await get('token');
		return sent;
	}`))
}

// The old chain's token is from the new one's future, and a halted gateway never reaches a later token.
func TestTheExplorerLearnsOfANewChainOrAHaltThoughItsTokenIsRefused(t *testing.T) {
	t.Parallel()
	v := visit(t)
	refuseTokens := func(code, change string) {
		v.evaluate(`() => {
			const realFetch = globalThis.realFetch ??= fetch;
			globalThis.fetch = async (path, options) => options.headers['Quillway-Seen']
				? Response.json({code: '` + code + `', detail: 'no', retry: true}, {status: 503})
				: Response.json({...await (await realFetch(path, options)).json(), ` + change + `});
		}`)
	}
	holds := func(condition string) {
		require.Eventually(t, func() bool {
			result, err := v.page.Eval(`async () => { const {chain} = await import('./explorer/network.js'); return ` + condition + ` }`)
			return err == nil && result.Value.Bool()
		}, time.Minute, 100*time.Millisecond, condition)
	}
	v.open("")
	holds("chain.status !== undefined")
	refuseTokens("halted", "halted: true")
	holds("chain.status.halted === true")
	refuseTokens("behind", "chain_id: 'another'")
	holds("globalThis.realFetch === undefined")
}

func TestTheExplorerSaysThatItsGatewayLagsBehindTheBaseChain(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("")
	v.element("main")
	v.evaluate(`() => {
		const realFetch = fetch;
		globalThis.fetch = async (path, options) => {
			const reply = await realFetch(path, options);
			return path.startsWith('v1/status') && reply.ok ? Response.json({...await reply.json(), base_lags: true}) : reply;
		};
	}`)
	v.see(".notice", "behind the base chain")
}

func TestATabInTheBackgroundSaysInItsTitleThatThereIsAnOutage(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("")
	v.see("#network .final", "")
	v.evaluate(`() => { Object.defineProperty(document, 'hidden', {value: true}); }`)
	v.inject(fault.Spec{Kind: "kill", Role: "signer", Count: 2})
	v.seeExactly("title", "Outage · Live · Quillway")
}

func TestAPageThatHasSleptGoesByTheLastBlocksTime(t *testing.T) {
	t.Parallel()
	v := visit(t)
	v.open("")
	v.see("#network .final", "")
	// As a new block comes, a minute passes at once. That block is dated 1970, and is the last.
	v.evaluate(`() => {
		const [realFetch, realNow] = [fetch, performance.now.bind(performance)];
		let first, last;
		performance.now = () => realNow() + (last ? 60_000 : 0);
		globalThis.fetch = async (path, options) => {
			const reply = await realFetch(path, options);
			if (!path.startsWith('v1/status') || !reply.ok) return reply;
			const status = await reply.json();
			first ??= status;
			if (status.height > first.height) last ??= {...status, time_ms: 0};
			return Response.json(last ?? status);
		};
	}`)
	v.see("#alarms", `came [\d,]+ days ago`)
}

func TestTheLargestExpiryIsShownExactly(t *testing.T) {
	t.Parallel()
	v := visit(t)
	c, err := client.New(client.Config{Gateways: []string{v.site}, Genesis: v.network.Genesis})
	require.NoError(t, err)
	sent, err := c.NewWallet(ledger.DevKey(7), nil).Send(t.Context(), client.Payment{To: ledger.Key{1}, Amount: 5, ValidUntil: client.Never - 1}, client.Options{})
	require.NoError(t, err)
	v.open("transfer/" + sent.ID.String())
	require.Equal(t, "18,446,744,073,709,551,614", v.see(".facts div", "^Valid untilBlock (.*)")[1])
}
