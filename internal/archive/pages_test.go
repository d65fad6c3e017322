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

func TestARunIsReadAloneAndLeadsToItsBlocksRoot(t *testing.T) {
	far(t, func(t *testing.T) {
		counts := []int{1, 257, 700, 1024, 1025, 1024 + 600, 5*1024 + 300}
		s := chainOf(1, func(_ *story, b *ledger.Block) {
			for i := 0; int(b.Height) <= len(counts) && i < counts[b.Height-1]; i++ {
				transfer := make(ledger.Transfer, ledger.MinTransferBytes)
				transfer[0], transfer[1], transfer[2], transfer[72] = 1, byte(i), byte(i>>8), byte(b.Height)
				b.Transfers = append(b.Transfers, transfer)
			}
			b.Count, b.TransferRoot = uint32(len(b.Transfers)), ledger.TransferRoot(b.Transfers)
		})
		x := s.open(t, newBucket(), "a").settle()
		for _, b := range s.blocks[1 : len(counts)+2] {
			roots := new(ledger.TransferTree).RunRoots(b.Transfers)
			for number := range roots {
				path, transfers, err := x.TransferRun(t.Context(), b.Height, b.Hash(), uint64(number))
				require.NoError(t, err)
				require.NoError(t, ledger.CheckMerklePath(b.TransferRoot, ledger.TransferRoot(transfers), uint64(number), uint64(len(roots)), path))
			}
			for _, number := range []uint64{uint64(len(roots)), 1 << 62} {
				_, _, err := x.TransferRun(t.Context(), b.Height, b.Hash(), number)
				require.Error(t, err)
			}
			_, _, err := x.TransferRun(t.Context(), b.Height, ledger.Hash{1}, 0)
			require.Error(t, err)
		}
	})
}
