package history

import (
	"cmp"
	"hash/maphash"
	"iter"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/places"
	"github.com/tallyport/quillway/ledger"
)

// The blocks kept in memory. The last leastRecentBlocks always are, since the chain keeps their transfers anyway.
// Others make room once they are indexed, and without waiting for that at
// LagAllowance times these bounds.
const (
	leastRecentBlocks = 4

	RecentBlocks    = 64
	recentTime      = 16 * time.Second // if it has more blocks, so that a wallet which tries again still gets its proof
	recentTransfers = 200_000
	LagAllowance    = 4

	// busyTransfers, which take about 330 MB, are kept of the last recentTime. An outage's backlog is confirmed in a few seconds, and
	// many of its wallets ask later than that. Each whose reply had no proof would ask again, and have it made from the disk.
	busyTransfers = 1_000_000
)

// keeps reports whether memory has room for so many of the newest blocks, with so many transfers.
func (s *Store) keeps(blocks uint64, transfers, allowance int) bool {
	tip := s.chain.Tip()
	return blocks <= uint64(allowance)*tip.BlocksIn(recentTime, RecentBlocks) && transfers <= allowance*recentTransfers ||
		blocks <= tip.BlocksIn(recentTime, 0) && transfers <= busyTransfers
}

// memory is the newest blocks, which answer those who wait for a confirmation. It never changes.
type memory struct {
	tip      uint64
	blocks   []*recentBlock // consecutive and ending with the tip, or none
	digests  []*digest      // oldest first, of those blocks and some before
	replaced chan struct{}  // closed when there is a newer one

	recentFloor func() uint64 // the highest block that is not recent
}

type recentBlock struct {
	*ledger.Block
	*digest
	// What all questions about the block share is made when the first needs it.
	mentions func() *mentions
	signed   func() (*ledger.Signed, error)
	tree     func() merkleTree
	stubs    func() stubTable
}

// floor is the highest block that is not in memory.
func (m *memory) floor() uint64 { return m.tip - uint64(len(m.blocks)) }

// block returns a block if it is in memory, or nil.
func (m *memory) block(height uint64) *recentBlock {
	if height <= m.floor() || height > m.tip {
		return nil
	}
	return m.blocks[height-m.floor()-1]
}

func (m *memory) find(id ledger.Hash, in chain.Span) *Entry {
	for height := min(m.tip, in.Last); height >= in.First && height > m.floor(); height-- {
		b := m.block(height)
		if position, ok := b.positionOf(id); ok {
			return b.entry(position)
		}
	}
	return nil
}

// entry copies the transfer, since a long wait must not keep the whole block in memory.
func (b *recentBlock) entry(position int) *Entry {
	return &Entry{slices.Clone(b.Transfers[position]), chain.At(b.Height, position), b.hash, b.TimeMillis}
}

// IDsInMemory returns those of a block's transfers, if it is in memory. The caller must not change them.
func (s *Store) IDsInMemory(height uint64) (_ []ledger.Hash, ok bool) {
	if b := s.recent(height); b != nil {
		return b.ids, true
	}
	return nil, false
}

func (s *Store) recent(height uint64) *recentBlock { return s.memory.Load().block(height) }

// IsRecent reports whether a block is in memory, or would be but for a start or a leap. There are so few that proving
// their transfers takes little reading.
func (s *Store) IsRecent(height uint64) bool {
	m := s.memory.Load()
	return height > 0 && height <= m.tip && (height > m.floor() || height > m.recentFloor())
}

func (s *Store) newMemory(tip uint64) *memory {
	m := &memory{tip: tip, replaced: make(chan struct{})}
	m.recentFloor = sync.OnceValue(func() uint64 { return s.recentFloorOf(m) })
	return m
}

// recentFloorOf counts on below the blocks in memory, by their heads. A block whose head a snapshot skipped counts as empty.
func (s *Store) recentFloorOf(m *memory) uint64 {
	floor, transfers := m.floor(), 0
	for _, b := range m.blocks {
		transfers += len(b.ids)
	}
	for ; floor > 0; floor-- {
		if signed, err := s.chain.Signed(floor); err == nil {
			transfers += int(signed.Count)
		}
		if !s.keeps(m.tip-floor+1, transfers, 1) {
			break
		}
	}
	return floor
}

// FindInMemory is Reader.Find for a caller that may not wait. Nil proves nothing.
func (s *Store) FindInMemory(id ledger.Hash, in chain.Span) *Entry {
	return s.memory.Load().find(id, in)
}

// Advance takes the chain's blocks up to a height into memory, or if not keep, only notes the height. Readers must
// not be asked about a higher block. One goroutine calls it.
func (s *Store) Advance(tip uint64, keep bool) {
	old := s.memory.Load()
	if tip == old.tip {
		return
	}
	next := s.newMemory(tip)
	if keep {
		blocks := s.extend(old, tip)
		next.digests = s.withDigests(old, blocks)
		next.blocks = s.trim(blocks)
	}
	s.memory.Store(next)
	close(old.replaced)
}

// extend returns the blocks in memory and those that followed them. After a leap, or a block
// that cannot be read, it starts afresh and leaves the others to the index.
func (s *Store) extend(old *memory, height uint64) []*recentBlock {
	const maxLeapBlocks, maxLeap = 8, 2 * time.Second
	recent, from := slices.Clone(old.blocks), old.tip+1
	if height-old.tip > s.chain.Tip().BlocksIn(maxLeap, maxLeapBlocks) {
		recent, from = nil, height
	}
	for ; from <= height; from++ {
		block, err := s.chain.Block(from)
		if err != nil {
			recent = nil
			continue
		}
		b := &recentBlock{Block: block, digest: s.digestOf(block), stubs: stubTableOf(block)}
		b.mentions = sync.OnceValue(func() *mentions { return mentionsIn(block) })
		b.signed = sync.OnceValues(func() (*ledger.Signed, error) { return s.chain.Signed(block.Height) })
		b.tree = sync.OnceValue(func() merkleTree { return newMerkleTree(ledger.TransferLeaves(block.Transfers)) })
		recent = append(recent, b)
	}
	return recent
}

func (s *Store) trim(recent []*recentBlock) []*recentBlock {
	indexed, transfers := s.index.Height(), 0
	for i, b := range slices.Backward(recent) {
		transfers += len(b.ids)
		allowance, blocks := 1, len(recent)-i
		if b.Height > indexed {
			allowance = LagAllowance
		}
		if blocks > leastRecentBlocks && !s.keeps(uint64(blocks), transfers, allowance) {
			return slices.Delete(recent, 0, i+1)
		}
	}
	return recent
}

// digestOf hashes a block's transfers on every core, since all who wait for them wait for this.
func (s *Store) digestOf(block *ledger.Block) *digest {
	ids, marks := make([]ledger.Hash, len(block.Transfers)), make([]uint64, len(block.Transfers))
	share := max(2048, len(ids)/runtime.GOMAXPROCS(0)+1)
	var workers sync.WaitGroup
	for from := 0; from < len(ids); from += share {
		workers.Go(func() {
			for i := from; i < min(from+share, len(ids)); i++ {
				ids[i], marks[i] = block.Transfers[i].ID(s.chainID), maphash.Bytes(markSeed, block.Transfers[i])
			}
		})
	}
	workers.Wait()
	return &digest{block.Height, block.TimeMillis, block.Hash(), ids, marks, places.New(len(ids), func(i int) []byte { return ids[i][:] })}
}

// A mention says that a transfer is from or to an account whose key has a certain hash.
type mention struct {
	account, position uint32
}

// mentions are dealt into piles by their accounts, and each pile is in the order of the block. That takes no sorting.
type mentions struct {
	all    []mention
	starts []uint32 // of each pile, and then the end; there is a power of two of piles
}

func hashOfAccount(key ledger.Key) uint32 { return uint32(maphash.Comparable(markSeed, key)) }

func (m *mentions) pileOf(account uint32) uint32 { return account & uint32(len(m.starts)-2) }

func mentionsIn(block *ledger.Block) *mentions {
	found := make([]mention, 0, 2*len(block.Transfers))
	for position, t := range block.Transfers {
		found = append(found, mention{hashOfAccount(t.From()), uint32(position)}, mention{hashOfAccount(t.To()), uint32(position)})
	}
	m := &mentions{make([]mention, len(found)), make([]uint32, 1<<bits.Len(uint(len(found)/8))+1)}
	for _, one := range found {
		m.starts[m.pileOf(one.account)]++
	}
	for pile := 1; pile < len(m.starts); pile++ {
		m.starts[pile] += m.starts[pile-1]
	}
	for _, one := range slices.Backward(found) {
		start := &m.starts[m.pileOf(one.account)]
		*start--
		m.all[*start] = one
	}
	return m
}

// mentioning yields the positions, from one up to but excluding another, that may name an account.
func (b *recentBlock) mentioning(key ledger.Key, from, to int) iter.Seq[int] {
	return func(yield func(int) bool) {
		m, account := b.mentions(), hashOfAccount(key)
		pile := m.all[m.starts[m.pileOf(account)]:m.starts[m.pileOf(account)+1]]
		first, _ := slices.BinarySearchFunc(pile, from, func(one mention, from int) int { return cmp.Compare(int(one.position), from) })
		for _, one := range pile[first:] {
			if int(one.position) >= to || one.account == account && !yield(int(one.position)) {
				return
			}
		}
	}
}
