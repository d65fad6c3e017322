package blocks

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/chaintest"
	"github.com/tallyport/quillway/ledger"
)

// Whatever is streamed, in whatever pieces and with whatever restarts, the verdict is that of the proposed block.
func FuzzAnyStreamGivesTheBlocksVerdict(f *testing.F) {
	const count = ledger.BatchSize + 40
	story := chaintest.New(quiet{f}, ledger.BaseGenesis{}, 2).Add(count, func(*ledger.Block) {})
	honest := story.Blocks[1]
	f.Add([]byte{0, 255, 0, 255}, uint16(0), false, int8(0))
	f.Add([]byte{1, 255, 2, 3, 5, 255}, uint16(1030), true, int8(0))
	f.Fuzz(func(t *testing.T, script []byte, position uint16, proposeForged bool, miscount int8) {
		forged := withForgery(honest.Transfers, int(position)%count)
		block := &ledger.Block{Head: honest.Head, Transfers: honest.Transfers}
		if proposeForged {
			block.Transfers, block.TransferRoot = forged, ledger.TransferRoot(forged)
		}
		synctest.Test(t, func(t *testing.T) {
			c := &checker{t: t, story: story, disk: vfs.NewMem(), reports: make(chan Progress, 1024)}
			c.restart()
			const isForged, restarts, pauses, rewinds = 1, 2, 4, 8 // a chunk is these flags, and then a fifth of its length
			at, chunks := 0, 0
			for script = script[:min(len(script), 24)]; len(script) >= 2; script = script[2:] {
				source, restart := [][]ledger.Transfer{honest.Transfers, forged}[script[0]&isForged], script[0]&restarts != 0
				if restart || script[0]&rewinds != 0 {
					at = 0
				}
				end := min(at+5*int(script[1]), count)
				c.stream(block, Payload(restart, source[at:end]))
				at, chunks = end, chunks+1
				if script[0]&pauses != 0 {
					synctest.Wait()
				}
			}
			require.Equal(t, !proposeForged, c.finds(block, max(0, chunks+int(miscount)%3)))
			c.Close()
			synctest.Wait()
			c.restart()
			require.Equal(t, !proposeForged, c.chain.Held(block.Hash()) != nil)
		})
	})
}

// quiet lets a story that was made with a testing.F be used inside the fuzz target.
type quiet struct{ testing.TB }

func (quiet) Helper() {}
