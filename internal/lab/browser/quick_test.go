package browser_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/internal/lab/devnet"
	"github.com/tallyport/quillway/internal/lab/devnet/devnettest"
	"github.com/tallyport/quillway/internal/lab/fault"
)

// awaitBlocks waits until the page has drawn so many more.
func (v *visitor) awaitBlocks(count int) {
	v.t.Helper()
	height := func() int {
		n, _ := strconv.Atoi(strings.ReplaceAll(v.see(".stat strong", `^[\d,]+$`)[0], ",", ""))
		return n
	}
	goal := height() + count
	for end := time.Now().Add(devnettest.Timeout); height() < goal; time.Sleep(25 * time.Millisecond) {
		require.True(v.t, time.Now().Before(end), "the chain has stopped")
	}
}

func TestARowOfBlocksStaysWhereAReaderAimsAtIt(t *testing.T) {
	t.Parallel()
	v := visit(t)
	const third, row = ".newest tr:nth-child(3) td:first-child a", ".newest tbody tr:nth-child(8)"
	aimedAt := func(aim func()) string {
		t.Helper()
		v.open("")
		v.see(row, "")
		aim()
		v.awaitBlocks(1)
		height := v.texts(third)[0]
		v.awaitBlocks(10)
		require.Equal(t, height, v.texts(third)[0])
		return height
	}
	opens := func(height string) {
		t.Helper()
		v.see("h1", "^Block "+height+" ")
	}

	height := aimedAt(func() {
		v.evaluate(`() => document.querySelector('.newest').scrollIntoView()`)
		require.NoError(t, v.element(".newest thead").Hover())
	})
	v.see(".held", "Held still")
	require.NoError(t, v.element(third).Click(proto.InputMouseButtonLeft, 1))
	opens(height)
	require.NoError(t, v.page.Mouse.MoveTo(proto.Point{}))

	v.press("nav a")
	height = aimedAt(func() { v.evaluate(`() => document.querySelector('` + third + `').focus()`) })
	require.Equal(t, height, v.evaluate(`() => document.activeElement.textContent`))
	v.evaluate(`() => document.activeElement.blur()`)
	v.see(".held", "^$")

	require.NoError(t, phone.Show(v.page))
	require.NoError(t, proto.EmulationSetTouchEmulationEnabled{Enabled: true}.Call(v.page))
	height = aimedAt(func() {})
	v.press(".held button")
	v.awaitBlocks(1)
	require.NotEqual(t, height, v.texts(third)[0])
}

func TestTheStoryKeepsItsFactsOnceTheirBlocksAreOld(t *testing.T) {
	t.Parallel()
	v := visitWith(t, devnet.Options{Gateways: 1, BlockInterval: 50 * time.Millisecond})
	v.open("")
	v.awaitBlocks(1)
	require.Empty(t, v.texts(".activity .handoff"), "founders that were still starting have not failed")
	v.see(".activity .election", "won base block [2-9]")
	v.inject(fault.Spec{Kind: "halt_base"})
	v.awaitSettledTenure()
	v.press("#pay")
	v.press("#payment [name=send]")
	v.see("h1 .badge", "confirmed")
	id := v.see(".heading code", "^[0-9a-f]{64}$")[0]
	v.inject(fault.Spec{Kind: "reorg", Depth: 1})
	v.open("")
	const told = `and 1 transfer, unchanged\.(just now|.* ago)$`
	v.see(".activity .orphaned", told)
	v.awaitBlocks(250)
	v.see(".activity .orphaned", told)
	require.NoError(t, v.page.Reload())
	require.NoError(t, v.page.WaitLoad())
	v.see(".activity .orphaned", told)

	v.search(id[:8] + "…" + id[58:])
	v.see(".empty", "finds only what this tab has shown")
	v.open("account/" + ask[api.Transfer](v, "/v1/transfers/"+id).ToAddress)
	v.search(v.see("td code", "^[0-9a-f]{8}…[0-9a-f]{6}$")[0])
	v.seeExactly(".heading code", id)
	v.search("producer-0")
	v.seeExactly("h1 .badge", "producer-0")
}
