package history

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/places"
	"github.com/tallyport/quillway/ledger"
)

// When a network has fallen behind, clients send again many transfers that were confirmed meanwhile. To find one on disk costs
// a gateway several times as much as a new payment. It would then refuse more clients, who would come back later still, and
// so never catch up. So a block's digest stays in memory for this long, at under 50 bytes for each transfer.
const digestBlocks, digestTime = 24, 48 * time.Second

// The seed is secret, so nobody can make a forged copy that has the same mark.
var markSeed = maphash.MakeSeed()

// A digest recognizes a block's transfers, and does not keep them.
type digest struct {
	height, timeMillis uint64
	hash               ledger.Hash
	ids                []ledger.Hash
	marks              []uint64 // of all their bytes, since an id leaves out the signature
	positions          *places.Table
}

func (d *digest) positionOf(id ledger.Hash) (_ int, ok bool) {
	for position := range d.positions.Candidates(id[:]) {
		if d.ids[position] == id {
			return position, true
		}
	}
	return 0, false
}

// FindResent finds these very bytes, whose id is given, if one of some recent blocks has them. It reads no disk. Nil proves nothing.
func (r *Reader) FindResent(t ledger.Transfer, id ledger.Hash, in chain.Span) *Entry {
	if e := r.FindLikely(t, id, in); e != nil {
		return e
	}
	for _, d := range slices.Backward(r.memory.Load().digests) {
		if d.height < in.First {
			break
		}
		if e := r.findIn(d, t, id, in); e != nil {
			return e
		}
	}
	return nil
}

// FindLikely is FindResent for two blocks alone: that of the last transfer found, where the rest of a batch nearly always is,
// and the span's last. There may be a thousand digests, and each costs a wait for memory.
func (r *Reader) FindLikely(t ledger.Transfer, id ledger.Hash, in chain.Span) *Entry {
	if r.lastDigest != nil {
		if e := r.findIn(r.lastDigest, t, id, in); e != nil {
			return e
		}
	}
	for _, d := range slices.Backward(r.memory.Load().digests) {
		if d.height <= in.Last {
			return r.findIn(d, t, id, in)
		}
	}
	return nil
}

func (r *Reader) findIn(d *digest, t ledger.Transfer, id ledger.Hash, in chain.Span) *Entry {
	if d.height < in.First || d.height > in.Last {
		return nil
	}
	position, ok := d.positionOf(id)
	if !ok || d.marks[position] != maphash.Bytes(markSeed, t) {
		return nil
	}
	r.lastDigest = d
	return &Entry{t, chain.At(d.height, position), d.hash, d.timeMillis}
}

// withDigests adds those of any blocks that are new, and drops the oldest.
func (s *Store) withDigests(old *memory, blocks []*recentBlock) []*digest {
	digests := slices.Clone(old.digests)
	for _, b := range blocks {
		if b.Height > old.tip {
			digests = append(digests, b.digest)
		}
	}
	return slices.Delete(digests, 0, max(len(digests)-int(s.chain.Tip().BlocksIn(digestTime, digestBlocks)), 0))
}
