package archive

import (
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
)

// PageTransfers is a power of two, so a page is a whole subtree of its block's Merkle tree.
const PageTransfers = 256

// maxPageBytes allows for the largest transfers that do not compress, and a path.
const maxPageBytes = PageTransfers*ledger.MaxTransferBytes + ledger.MaxBulkBytes + 4<<10

func pagesOf(transfers uint32) int { return (int(transfers) + PageTransfers - 1) / PageTransfers }

// A Page is a run of a block's transfers, which has been checked against the block's header. It is
// stored with its Merkle path, so that checking it takes no other read:
//
//	page = hashes in the path:u8 | path | transfers end to end, compressed with zstd
type Page struct {
	*ledger.Signed
	Transfers []ledger.Transfer
	number    int
	path      []ledger.Hash
}

// Holds reports whether a position in the block is on this page.
func (p *Page) Holds(position int) bool {
	return position/PageTransfers == p.number && position < int(p.Count)
}

// Transfer returns the one at a position in the block.
func (p *Page) Transfer(position int) ledger.Transfer { return p.Transfers[position%PageTransfers] }

// Path returns the Merkle path from a position in the block to the header's transfer root.
func (p *Page) Path(position int) []ledger.Hash {
	return append(ledger.MerklePath(ledger.TransferLeaves(p.Transfers), position%PageTransfers), p.path...)
}

// subtree returns the Merkle root of the block's transfers from low up to but excluding high, which must be a node
// of the block's tree. The page knows it if it is within the page, or beside the page's path to the root.
func (p *Page) subtree(low, high int) (root ledger.Hash, known bool) {
	start := p.number * PageTransfers
	if start <= low && high <= start+len(p.Transfers) {
		return ledger.TransferRoot(p.Transfers[low-start : high-start]), true
	}
	from, to := 0, int(p.Count)
	for _, sibling := range slices.Backward(p.path) {
		split := from + 1<<(bits.Len(uint(to-from-1))-1)
		other := [2]int{split, to}
		if start < split {
			to = split
		} else {
			other, from = [2]int{from, split}, split
		}
		if other == [2]int{low, high} {
			return sibling, true
		}
	}
	return root, false
}

// Only bad options make these fail.
var (
	// Each packer has a compressor. A shared one takes its tables in turn, so each page would find them out of the
	// processor's cache, and take twice as long.
	compressors     = newCompressors()
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<20))
)

// leastPagesEach keeps a small block to one packer.
const leastPagesEach = 16

func newCompressors() (all []*zstd.Encoder) {
	for range packers() {
		c, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(64<<10), zstd.WithEncoderConcurrency(1))
		c.EncodeAll([]byte{0}, nil) // it makes a channel at its first use, and one made in a test's simulated time would be fatal outside it
		all = append(all, c)
	}
	return all
}

// appendPages appends a block's pages to an object, and returns their sizes.
func appendPages(object []byte, transfers []ledger.Transfer) (_ []byte, pageBytes []size) {
	pages := slices.Collect(slices.Chunk(transfers, PageTransfers))
	roots := make([]ledger.Hash, len(pages))
	packed := make([][]byte, len(pages))
	var workers sync.WaitGroup
	for first, step := 0, min(len(compressors), len(pages)/leastPagesEach+1); first < min(step, len(pages)); first++ {
		workers.Go(func() {
			var plain []byte
			for i := first; i < len(pages); i += step {
				plain = plain[:0]
				for _, t := range pages[i] {
					plain = append(plain, t...)
				}
				const frameBytes = 32 // what zstd adds to a page that does not compress
				roots[i], packed[i] = ledger.TransferRoot(pages[i]), compressors[first].EncodeAll(plain, make([]byte, 0, len(plain)+frameBytes))
			}
		})
	}
	workers.Wait()
	paths, total := allPaths(roots), 0
	for i, path := range paths {
		pageBytes = append(pageBytes, size(1+len(path)*len(ledger.Hash{})+len(packed[i])))
		total += int(pageBytes[i])
	}
	object = slices.Grow(object, total)
	for i, path := range paths {
		object = append(object, byte(len(path)))
		for _, sibling := range path {
			object = append(object, sibling[:]...)
		}
		object = append(object, packed[i]...)
	}
	return object, pageBytes
}

// allPaths is ledger.MerklePath for every leaf, without its work for each.
func allPaths(leaves []ledger.Hash) [][]ledger.Hash {
	if len(leaves) <= 1 {
		return make([][]ledger.Hash, len(leaves))
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	paths := append(allPaths(leaves[:split]), allPaths(leaves[split:])...)
	left, right := ledger.MerkleRoot(leaves[:split]), ledger.MerkleRoot(leaves[split:])
	for i := range paths {
		if i < split {
			paths[i] = append(paths[i], right)
		} else {
			paths[i] = append(paths[i], left)
		}
	}
	return paths
}

// parsePage returns nil unless data is the page with this number in a block.
func parsePage(signed *ledger.Signed, number int, data []byte) *Page {
	const hashBytes = len(ledger.Hash{})
	if len(data) == 0 || len(data) < 1+int(data[0])*hashBytes {
		return nil
	}
	var path []ledger.Hash
	pathEnd := 1 + int(data[0])*hashBytes
	for sibling := range slices.Chunk(data[1:pathEnd], hashBytes) {
		path = append(path, ledger.Hash(sibling))
	}
	plain, err := decompressor.DecodeAll(data[pathEnd:], nil)
	if err != nil {
		return nil
	}
	return CheckPage(signed, number, plain, path)
}

// CheckPage returns nil unless some transfers, end to end, are the page with this number and path in a block.
func CheckPage(signed *ledger.Signed, number int, transfers []byte, path []ledger.Hash) *Page {
	p := &Page{Signed: signed, number: number, path: path}
	var err error
	p.Transfers, err = ledger.SplitTransfers(make([]ledger.Transfer, 0, PageTransfers), transfers)
	if err != nil || len(p.Transfers) != min(PageTransfers, int(signed.Count)-number*PageTransfers) ||
		ledger.CheckMerklePath(signed.TransferRoot, ledger.TransferRoot(p.Transfers), uint64(number), uint64(pagesOf(signed.Count)), p.path) != nil {
		return nil
	}
	return p
}

type turnsKey struct{}

// WithTurns has reads unpack each page through a function, which may first wait for the reader's turn
// at the processor.
func WithTurns(ctx context.Context, turn func(work func())) context.Context {
	return context.WithValue(ctx, turnsKey{}, turn)
}

func inTurn(ctx context.Context, work func()) {
	if turn, ok := ctx.Value(turnsKey{}).(func(func())); ok {
		turn(work)
		return
	}
	work()
}

// readPages returns some of a block's pages, with one read.
func (b *blockRecord) readPages(ctx context.Context, a *Archive, from, to int) ([]*Page, error) {
	if from == to {
		return nil, nil
	}
	offset, length := int64(b.offset), int64(0)
	for i, n := range b.pageBytes[:to] {
		if i < from {
			offset += int64(n)
		} else {
			length += int64(n)
		}
	}
	name := b.objectName()
	data, err := a.getExactly(ctx, name, offset, length)
	if err != nil {
		return nil, err
	}
	signed, pages := b.Signed, make([]*Page, 0, to-from) // a copy, or a cached page would keep its whole manifest
	for number := from; number < to; number++ {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		var page *Page
		inTurn(ctx, func() { page = parsePage(&signed, number, data[:b.pageBytes[number]]) })
		if page == nil {
			return nil, damaged(name)
		}
		pages, data = append(pages, page), data[b.pageBytes[number]:]
	}
	return pages, nil
}

func (b *blockRecord) read(ctx context.Context, a *Archive) (*ledger.Block, error) {
	pages, err := b.readPages(ctx, a, 0, len(b.pageBytes))
	if err != nil {
		return nil, err
	}
	block := &ledger.Block{Head: b.Head, Transfers: make([]ledger.Transfer, 0, b.Count)}
	for _, page := range pages {
		block.Transfers = append(block.Transfers, page.Transfers...)
	}
	return block, nil
}

func pageStart(place chain.Place) chain.Place { return place - place%PageTransfers }
