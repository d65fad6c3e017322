package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// manifestTag changes with the format of anything in the bucket.
	manifestTag = "quillway/archive/v1"
	// fanOut indexes of one size are merged into one.
	fanOut = 4
	// maxSpan segments last sixty years of 2 s blocks.
	maxSpan = 1 << 24
	// A manifest may have so many bytes, and so many more for each segment.
	maxManifestBytes           = 16 << 20
	maxManifestBytesPerSegment = 2 << 10
)

// A span is a run of segments. Their count is a power of fanOut, and the first is a multiple of it.
type span struct{ first, count uint64 }

func (s span) end() uint64         { return s.first + s.count }
func (s span) firstHeight() uint64 { return s.first * SegmentBlocks }
func (s span) lastHeight() uint64  { return s.end()*SegmentBlocks - 1 }
func (s span) holds(other span) bool {
	return s.first <= other.first && other.end() <= s.end()
}

func (s span) places() (low, high chain.Place) {
	return chain.At(s.firstHeight(), 0), chain.At(s.lastHeight()+1, 0)
}

func (s span) folder() string {
	if s.count == 1 {
		return fmt.Sprintf("segments/%012d", s.firstHeight())
	}
	return fmt.Sprintf("%s/%012d-%012d", indexesFolder, s.firstHeight(), s.lastHeight())
}

const indexesFolder = "indexes"

// object names a file by its hash, so that two gateways that write one segment cannot spoil each other's.
func (s span) object(kind string, hash ledger.Hash) string {
	return fmt.Sprintf("%s/%s-%x", s.folder(), kind, hash[:16])
}

func (s span) manifestName() string { return s.folder() + "/manifest" }

// A manifest describes a span's index and, if that is one segment, its blocks. It never changes.
type manifest struct {
	span
	marks  []mark // one for each segment
	parts  []part // of the index, rising
	blocks []blockRecord
}

// A mark is what a gateway keeps in memory of every segment.
type mark struct {
	root       ledger.Hash // of its blocks' hashes, which is a node of the history tree
	timeMillis uint64      // of its first block
}

// A blockRecord says where a block's pages lie, one after the other.
type blockRecord struct {
	ledger.Signed
	object    ledger.Hash
	offset    uint32
	pageBytes []size
}

type size uint32

// Code implements codec.Value.
func (s *size) Code(c *codec.Codec) { c.U32((*uint32)(s)) }

// Code implements codec.Value.
func (m *mark) Code(c *codec.Codec) {
	m.root.Code(c)
	c.U64(&m.timeMillis)
}

// Code implements codec.Value.
func (b *blockRecord) Code(c *codec.Codec) {
	b.Signed.Code(c)
	b.object.Code(c)
	c.U32(&b.offset)
	codec.List(c, &b.pageBytes, math.MaxInt32)
}

// Code implements codec.Value.
func (m *manifest) Code(c *codec.Codec) {
	c.U64(&m.first)
	c.U64(&m.count)
	codec.List(c, &m.marks, maxSpan)
	codec.List(c, &m.parts, math.MaxInt32)
	codec.List(c, &m.blocks, SegmentBlocks)
}

// markOf sums up a segment's heads.
func markOf(heads []ledger.Signed) mark {
	leaves := make([]ledger.Hash, len(heads))
	for i := range heads {
		hash := heads[i].Hash()
		leaves[i] = ledger.LeafHash(hash[:])
	}
	return mark{ledger.MerkleRoot(leaves), heads[0].TimeMillis}
}

func (m *manifest) heads() []ledger.Signed {
	heads := make([]ledger.Signed, len(m.blocks))
	for i := range m.blocks {
		heads[i] = m.blocks[i].Signed
	}
	return heads
}

// fits reports whether the manifest is for a span, and agrees with itself.
func (m *manifest) fits(s span) bool {
	if m.span != s || uint64(len(m.marks)) != s.count {
		return false
	}
	if s.count > 1 {
		return len(m.blocks) == 0
	}
	for _, b := range m.blocks {
		if len(b.pageBytes) != pagesOf(b.Count) {
			return false
		}
	}
	return len(m.blocks) == SegmentBlocks && markOf(m.heads()) == m.marks[0]
}

// A trailer follows a manifest's body.
type trailer struct {
	chainID   ledger.Hash
	key       ledger.Key
	signature ledger.Signature
}

const trailerBytes = len(ledger.Hash{}) + len(ledger.Key{}) + len(ledger.Signature{})

// Code implements codec.Value.
func (s *trailer) Code(c *codec.Codec) {
	s.chainID.Code(c)
	s.key.Code(c)
	c.Fixed(s.signature[:])
}

func (s *trailer) statement(body []byte) []byte {
	sum := sha256.Sum256(body)
	return append(append([]byte(manifestTag), s.chainID[:]...), sum[:]...)
}

// writeManifest must be called only once every object that the manifest names is in the bucket. Another
// gateway may overwrite it at once, so it is enough to read back any trusted manifest for the same blocks.
func (a *Archive) writeManifest(ctx context.Context, m *manifest) error {
	body, end := codec.Encode(m), trailer{chainID: a.chainID, key: ledger.KeyOf(a.config.Key)}
	end.signature = ledger.Sign(a.config.Key, end.statement(body))
	err := a.put(ctx, m.manifestName(), codec.Append(body, &end))
	if errors.Is(err, errNotKept) {
		if theirs, readErr := a.readManifest(ctx, m.span); readErr == nil && theirs.marks[0] == m.marks[0] {
			return nil
		}
	}
	return err
}

// readManifest returns a manifest that a trusted key has signed for this chain.
func (a *Archive) readManifest(ctx context.Context, s span) (*manifest, error) {
	data, err := a.get(ctx, s.manifestName(), 0, maxManifestBytes+int64(s.count)*maxManifestBytesPerSegment)
	if err != nil {
		return nil, err
	}
	var end trailer
	body := data[:max(0, len(data)-trailerBytes)]
	// One that is well signed is not called damaged, or it would be overwritten while its writer relies on it.
	switch {
	case codec.Decode(data[len(body):], &end) != nil || !end.key.Verify(end.statement(body), end.signature):
		return nil, damaged(s.manifestName())
	case end.chainID != a.chainID:
		return nil, fmt.Errorf("%s is of chain %s; give each network a bucket or a prefix of its own", s.manifestName(), end.chainID.Short())
	case !a.trusts(end.key):
		return nil, fmt.Errorf("%s is signed by %s; add that key to archive.trust, or give this gateway a bucket of its own", s.manifestName(), end.key)
	}
	m := new(manifest)
	if codec.Decode(body, m) != nil || !m.fits(s) {
		return nil, damaged(s.manifestName())
	}
	return m, nil
}
