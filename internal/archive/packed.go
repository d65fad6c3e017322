package archive

import (
	"maps"
	"slices"
	"sync"

	"github.com/tallyport/quillway/ledger"
)

// mostPackedBytes is a segment of quick blocks at 250,000 transfers a second. Slow blocks wait longer for their segment, so only
// the first of them fit.
const mostPackedBytes = 128 << 20

// The pages of the last soonMillis may take mostSoonBytes, since they are soon sealed. That is two segments at a million a second.
const mostSoonBytes, soonMillis = 768 << 20, 8000

// packedBlocks keeps the pages that were made for the tail, so that a segment need not compress and hash them again. It is
// safe for concurrent use.
type packedBlocks struct {
	mu     sync.Mutex
	byRoot map[ledger.Hash]packedBlock // by the root of their transfers, which is all that pages depend on
	bytes  int
}

type packedBlock struct {
	height, timeMillis uint64
	pages              []byte
	pageBytes          []size
}

// keep takes pages that must not change afterwards, if there is room.
func (p *packedBlocks) keep(header *ledger.Header, pages []byte, pageBytes []size) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byRoot == nil {
		p.byRoot = map[ledger.Hash]packedBlock{}
	}
	if _, known := p.byRoot[header.TransferRoot]; !known && len(pages) > 0 && p.hasRoom(len(pages), header.TimeMillis) {
		p.byRoot[header.TransferRoot], p.bytes = packedBlock{header.Height, header.TimeMillis, pages, pageBytes}, p.bytes+len(pages)
	}
}

func (p *packedBlocks) hasRoom(bytes int, timeMillis uint64) bool {
	if p.bytes+bytes <= mostPackedBytes {
		return true
	}
	for _, b := range p.byRoot {
		if b.timeMillis+soonMillis < timeMillis {
			return false
		}
	}
	return p.bytes+bytes <= mostSoonBytes
}

// forgetUpTo drops the blocks that segments have.
func (p *packedBlocks) forgetUpTo(height uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.byRoot, func(_ ledger.Hash, b packedBlock) bool {
		if b.height <= height {
			p.bytes -= len(b.pages)
		}
		return b.height <= height
	})
}

// appendPages is the function of that name, but uses the pages that are kept, if there are any.
func (p *packedBlocks) appendPages(object []byte, block *ledger.Block) (_ []byte, pageBytes []size) {
	p.mu.Lock()
	kept, known := p.byRoot[block.TransferRoot]
	p.mu.Unlock()
	if !known || len(block.Transfers) == 0 { // as in a block that the disk lacks
		return appendPages(object, block.Transfers)
	}
	if cap(object)-len(object) < len(kept.pages) { // append would add only a quarter, and so copy an object five times over
		object = slices.Grow(object, max(len(kept.pages), min(len(object), objectBytes-len(object))))
	}
	return append(object, kept.pages...), kept.pageBytes
}
