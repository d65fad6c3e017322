package browser_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/browser"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/ledger"
)

func TestCurrenciesAFreezeAndASeizureAreShown(t *testing.T) {
	t.Parallel()
	v := visitWith(t, devnet.Options{Gateways: 1, Money: true})
	issuer, freezer, victim := ledger.DevIssuer(ledger.DevMXN), ledger.DevFreezer(ledger.DevMXN), ledger.NewDevOwner(ledger.DevMXN, 1, ledger.DevKey(123_456))
	genesis := v.network.Genesis
	confirm := func(by ledger.DevOwner, from ledger.Key, p ledger.Payment) string {
		p.Fee = 20
		transfer, err := p.SignAs(genesis.ChainID(), from, by.Policy, by.Signers...)
		require.NoError(t, err)
		reply, err := http.Post(v.site+"/v1/transfers?wait=confirmed&timeout=2m", "", strings.NewReader(fmt.Sprintf(`{"transfer":"%x"}`, []byte(transfer))))
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		return transfer.ID(genesis.ChainID()).String()
	}
	confirm(issuer, issuer.Address(), ledger.Payment{To: victim.Address(), Amount: 1_234_505})
	confirm(freezer, freezer.Address(), ledger.Payment{Kind: ledger.Freeze, To: victim.Address(), Memo: []byte("case 17")})
	seizure := confirm(ledger.DevSeizer(ledger.DevMXN), victim.Address(), ledger.Payment{Kind: ledger.Seize, To: issuer.Address(), Amount: 1_000_000})

	rich := ledger.NewDevOwner(ledger.DevMXN, 1, ledger.DevKey(123_457)).Address()
	large := confirm(issuer, issuer.Address(), ledger.Payment{To: rich, Amount: 25_000_000_000, Nonce: 1})

	for _, screen := range []browser.Screen{laptop, {Width: 768, Height: 1024}, phone} {
		require.NoError(t, screen.Show(v.page))
		fits := func() {
			t.Helper()
			require.Equal(t, strconv.Itoa(screen.Width), v.evaluate(`() => document.documentElement.scrollWidth`), "the page scrolls sideways")
		}
		v.open("account/" + victim.Address().Address())
		v.see("main .notice", "This account is frozen.*seizer of MXN")
		v.seeExactly(".stat strong", "2,344.85 MXN")
		require.Equal(t, []string{"Seizure−10,000.00 MXN", "Freeze", "+12,345.05 MXN"}, v.texts("td .amount"))
		v.onScreen("td .gain")
		require.Equal(t, "0", v.evaluate(`() => (table => table.scrollWidth - table.clientWidth)(document.querySelector('.table'))`), "an amount is cut off at a width of %d", screen.Width)
		fits()
		isWhole := func() {
			t.Helper()
			v.see("td .amount", `250,000,000\.00 MXN`)
			require.Equal(t, "true", v.evaluate(`() => [...document.querySelectorAll('.table')].every(table => table.scrollWidth <= table.clientWidth)`),
				"a large amount is cut off at a width of %d", screen.Width)
		}
		v.open("account/" + rich.Address())
		isWhole()
		v.open("transfer/" + large)
		v.press(`main a[href^="#/block/"]`)
		isWhole()
		v.open("transfer/" + seizure)
		v.see(".facts div", "^KindSeizure")
		v.seeExactly(".facts div", "Fee0.20 MXN")
		fits()
		v.open("currencies")
		v.see(`[data-key=MXN] .stat`, `^Not issued749,997,654\.55 MXN`)
		v.see(`[data-key=MXN] .stat`, `^Fees paid0\.80 MXN`)
		shown := v.see(`[data-key=MXN] .stat`, `^In circulation([\d,.]+) MXN`)[1]
		supply := genesis.Settings.Currencies()[ledger.DevMXN].Supply
		require.Equal(t, fmt.Sprint(supply-74_999_765_455-80), strings.NewReplacer(",", "", ".", "").Replace(shown))
		fits()
		v.press(`[data-key=MXN] .facts a`)
		v.seeExactly("h1 .badge", "MXN issuer")
		require.Empty(t, v.texts("main .notice"))
	}
}
