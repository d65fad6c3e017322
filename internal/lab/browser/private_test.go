package browser_test

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/web"
	"github.com/tallyport/quillway/ledger"
)

func TestAPrivateNetworksExplorerAsksForAPassAndNeverSaysThatNothingIsThere(t *testing.T) {
	t.Parallel()
	v := visitWith(t, devnet.Options{Gateways: 1, Private: true})
	payee, other := ledger.KeyOf(ledger.DevKey(1)), ledger.KeyOf(ledger.DevKey(2))
	refused := func(path string) {
		t.Helper()
		v.open("settings")
		v.see(".facts div", "^Who can readPrivate")
		v.open(path)
		v.seeExactly(".empty h2", "This needs a pass")
		require.NotContains(t, v.texts("main")[0], "2,500")
	}

	v.open("")
	v.press("#pay")
	v.press("#payment [name=send]")
	v.see("h1 .badge", "confirmed|anchored|final")
	id, height := v.see(".heading code", "^[0-9a-f]{64}$")[0], v.see(".facts div", `^Block(\d+)`)[1]
	v.press("#forget")
	v.seeExactly(".empty h2", "This needs a pass")
	for _, path := range []string{"account/" + payee.Address(), "block/" + height, "currencies", "search?q=" + id, "transfer/" + id} {
		refused(path)
	}

	v.fill("[name=pass]", hex.EncodeToString(ledger.DevKey(1).Seed()))
	v.press("[name=pass]")
	v.see("#toast", "That is not a pass")
	v.fill("[name=pass]", " "+web.DevPass(v.network.Genesis.ChainID(), ledger.DevKey(1))+" ")
	v.press("[name=pass]")
	v.seeExactly(".facts div", "Amount2,500")
	downloads := t.TempDir()
	require.NoError(t, proto.BrowserSetDownloadBehavior{Behavior: proto.BrowserSetDownloadBehaviorBehaviorAllow, DownloadPath: downloads}.Call(v.page.Browser()))
	v.press("#receipt")
	var receipt []byte
	require.Eventually(t, func() bool {
		receipt, _ = os.ReadFile(filepath.Join(downloads, "receipt.json"))
		return len(receipt) > 0
	}, devnettest.Timeout, 25*time.Millisecond)
	require.Contains(t, string(receipt), `"receipt"`)
	v.search(payee.Address())
	v.seeExactly("td .gain", "+2,500")
	v.search(id)
	v.see("h1", "^Transfer")
	refused("transfer/" + ledger.Hash{1}.String())
	refused("account/" + other.Address())

	v.press("#follow")
	v.see("h1", "^Account")
	v.open("block/" + height + "?from=" + strconv.Itoa(999))
	v.see(".empty", "There are not that many.*has 1 transfer\\.")
	v.press(".empty a")
	v.seeExactly("td .amount", "2,500")
}
