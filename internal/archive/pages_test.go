package archive

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

// twoPages returns a block's head and transfers, and the bytes of its two pages.
func twoPages() (signed *ledger.Signed, transfers []ledger.Transfer, pages [2][]byte) {
	transfers = tell(1, 1).blocks[7].Transfers[:PageTransfers+3]
	signed = new(ledger.Signed)
	signed.Count, signed.TransferRoot = uint32(len(transfers)), ledger.TransferRoot(transfers)
	object, sizes := appendPages(nil, transfers)
	return signed, transfers, [2][]byte{object[:sizes[0]], object[sizes[0]:]}
}

func TestAPageIsTakenOnlyAsItsOwnPartOfItsOwnBlock(t *testing.T) {
	signed, transfers, pages := twoPages()
	require.Equal(t, transfers[PageTransfers:], parsePage(signed, 1, pages[1]).Transfers)
	otherPath, longer := slices.Clone(pages[1]), *signed
	otherPath[1] ^= 1
	longer.Count++
	require.Nil(t, parsePage(signed, 1, otherPath), "another path")
	require.Nil(t, parsePage(&longer, 1, pages[1]), "too few transfers")
	require.Nil(t, parsePage(signed, 1, pages[1][:20]), "it ends in its path")
	require.Nil(t, parsePage(signed, 1, nil))
}

func FuzzPageFromABucket(f *testing.F) {
	signed, transfers, pages := twoPages()
	f.Add(pages[1])
	f.Fuzz(func(t *testing.T, data []byte) {
		for number, want := range slices.Collect(slices.Chunk(transfers, PageTransfers)) {
			if page := parsePage(signed, number, data); page != nil {
				require.Equal(t, want, page.Transfers)
			}
		}
	})
}
