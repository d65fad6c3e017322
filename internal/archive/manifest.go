package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/tallyport/quillway/internal/archive/runs"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

const (
	// manifestTag changes with the format of anything in the bucket.
	manifestTag = "quillway/archive/v2"
	// fanOut indexes of one size are merged into one.
	fanOut = 4
	// maxSpan segments last sixty years of 2 s blocks.
	maxSpan = 1 << 24
	// firstReadBytes is all that is read of a manifest until a trusted key's signature has vouched for its length.
	// It holds the whole of most.
	firstReadBytes = 256 << 10
	// maxPartial bounds how many of a segment's partial manifests are read.
	maxPartial = 16
	// A manifest may have so many bytes, and so many more for each segment that the chain has reached.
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

func (s span) heights() chain.Span { return chain.Span{First: s.firstHeight(), Last: s.lastHeight()} }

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

const partialName = "partial-%016x"

func (s span) manifestName(missing blockSet) string {
	if missing != 0 {
		return s.folder() + "/" + fmt.Sprintf(partialName, missing)
	}
	return s.folder() + "/manifest"
}

// spareName is that of a manifest's copy. For a segment's, see spares.go. The smaller indexes are soon deleted, so without either
// of a merged one's, a gateway that starts must read the manifest of every segment.
func (s span) spareName() string {
	if s.count == 1 {
		return fmt.Sprintf("%s/%012d", sparesFolder, s.firstHeight())
	}
	return s.folder() + "/spare-manifest"
}

// A manifest describes a span's index and, if that is one segment, its blocks. It never changes.
type manifest struct {
	span
	missing blockSet    // the blocks whose transfers a partial segment lacks
	marks   []mark      // one for each segment
	parts   []runs.Part // of the index, rising
	blocks  []blockRecord

	// The rest is not part of the stored body.
	signer   ledger.Key
	sound    bool // the index is known to leave nothing out (audit.go)
	isBlank  bool // it only stands for segments whose heads are lost (blank.go)
	wasBlank bool // or for one whose heads have just turned up
	// hasTable says that a segment is known to have its files for SQL. In a catalog only the merger touches it.
	hasTable bool
}

func (m *manifest) name() string { return m.manifestName(m.missing) }

// withoutBlocks returns what a catalog keeps of a manifest when there may be many.
func (m *manifest) withoutBlocks() *manifest {
	light := *m
	light.blocks = nil
	return &light
}

// firstPartOf shares a merged index's parts out among its segments, so that a pass over the segments meets each part once.
func (m *manifest) firstPartOf(segment uint64) int {
	return int((segment - m.first) * uint64(len(m.parts)) / m.count)
}

// lacks reports whether a block of the segment has transfers that the manifest does not name.
func (m *manifest) lacks(h *ledger.Header) bool { return h.Count > 0 && m.missing.has(h.Height) }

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

	inTail string // the object that has the pages, unless that is one of a segment; it is not stored
}

// objectName is that of the object with the block's pages.
func (b *blockRecord) objectName() string {
	return cmp.Or(b.inTail, span{b.Height / SegmentBlocks, 1}.object("blocks", b.object))
}

// hasPages reports whether the record names so many pages, and none that is larger than an honest one.
func (b *blockRecord) hasPages(pages int) bool {
	return len(b.pageBytes) == pages && !slices.ContainsFunc(b.pageBytes, func(n size) bool { return int(n) > maxPageBytes })
}

// end is the offset after the block's last page.
func (b *blockRecord) end() int64 {
	end := int64(b.offset)
	for _, n := range b.pageBytes {
		end += int64(n)
	}
	return end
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
	c.U64((*uint64)(&m.missing))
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

// fits reports whether the manifest is the one of its name, agrees with itself, and asks for no read that is
// larger than an honest one's.
func (m *manifest) fits(s span, missing blockSet) bool {
	if m.span != s || m.missing != missing || uint64(len(m.marks)) != s.count {
		return false
	}
	if s.count > 1 {
		return len(m.blocks) == 0
	}
	for _, b := range m.blocks {
		pages := pagesOf(b.Count)
		if m.lacks(&b.Header) {
			pages = 0
		}
		if !b.hasPages(pages) {
			return false
		}
	}
	return len(m.blocks) == SegmentBlocks && markOf(m.heads()) == m.marks[0]
}

// A preface comes before a manifest's body, and says how long that is. So nobody without a trusted key can make
// a gateway read a large object.
type preface struct {
	chainID   ledger.Hash
	bodyBytes uint64
	body      ledger.Hash
	key       ledger.Key
	signature ledger.Signature
}

const (
	signedBytes  = 2*len(ledger.Hash{}) + 8
	prefaceBytes = signedBytes + len(ledger.Key{}) + len(ledger.Signature{})
)

// Code implements codec.Value.
func (p *preface) Code(c *codec.Codec) {
	p.chainID.Code(c)
	c.U64(&p.bodyBytes)
	p.body.Code(c)
	p.key.Code(c)
	c.Fixed(p.signature[:])
}

func (p *preface) statement() []byte {
	return append([]byte(manifestTag), codec.Encode(p)[:signedBytes]...)
}

// writeManifest must be called only once every object that the manifest names is in the bucket. Another
// gateway may overwrite it at once, so it is enough to read back any trusted manifest for the same blocks.
func (a *Archive) writeManifest(ctx context.Context, m *manifest) error {
	body := codec.Encode(m)
	p := preface{chainID: a.chainID, bodyBytes: uint64(len(body)), body: sha256.Sum256(body), key: a.self}
	p.signature = ledger.Sign(a.config.Key, p.statement())
	data := append(codec.Encode(&p), body...)
	if m.count > 1 && m.sound {
		if err := a.endorse(ctx, m); err != nil {
			return err
		}
	}
	if m.count > 1 || m.missing == 0 && a.keepsSpares() {
		if err := a.put(ctx, m.spareName(), data); err != nil && !errors.Is(err, errNotKept) {
			return err
		}
	}
	err := a.put(ctx, m.name(), data)
	if errors.Is(err, errNotKept) {
		if theirs, readErr := a.readManifest(ctx, m.span, m.missing); readErr == nil && theirs.marks[0] == m.marks[0] {
			return nil
		}
	}
	return err
}

// readManifest returns a manifest that a trusted key has signed for this chain.
func (a *Archive) readManifest(ctx context.Context, s span, missing blockSet) (*manifest, error) {
	return a.readManifestAt(ctx, s.manifestName(missing), s, missing)
}

func (a *Archive) readManifestAt(ctx context.Context, name string, s span, missing blockSet) (*manifest, error) {
	data, err := a.get(ctx, name, 0, firstReadBytes)
	if err != nil {
		return nil, err
	}
	var p preface
	// One that is well signed is not called damaged, or it would be overwritten while its writer relies on it.
	switch {
	case len(data) < prefaceBytes || codec.Decode(data[:prefaceBytes], &p) != nil || !p.key.Verify(p.statement(), p.signature):
		return nil, damaged(name)
	case p.chainID != a.chainID:
		return nil, otherChain(name, p.chainID)
	case !a.trusts(p.key):
		return nil, fmt.Errorf("%s is signed by %s; add that key to archive.trust, or give this gateway a bucket of its own", name, p.key)
	case p.bodyBytes > maxManifestBytes+min(s.count, a.reachedSegments())*maxManifestBytesPerSegment:
		return nil, fmt.Errorf("%s is larger than the chain so far could need; if this gateway has caught up, delete it and distrust %s", name, p.key)
	}
	if p.key != a.self {
		a.bucket.claimed.Store(true)
	}
	body := data[prefaceBytes:]
	if rest := int64(p.bodyBytes) - int64(len(body)); rest > 0 {
		more, err := a.getExactly(ctx, name, int64(len(data)), rest)
		if err != nil {
			return nil, err
		}
		body = slices.Concat(body, more)
	}
	m := new(manifest)
	if sha256.Sum256(body) != p.body || codec.Decode(body, m) != nil || !m.fits(s, missing) {
		return nil, damaged(name)
	}
	m.signer, m.sound = p.key, s.count == 1 && p.key == a.self
	return m, nil
}

// reachedSegments is how many the chain has. A Backup has no chain, and allows for manifests of 272 MiB.
func (a *Archive) reachedSegments() uint64 {
	if a.trustsAnyone {
		return 1 << 17
	}
	return a.chain.Tip().Height / SegmentBlocks
}

// listPartial returns what each of a segment's partial manifests lacks, those that lack least first.
func (a *Archive) listPartial(ctx context.Context, segment uint64) (sets []blockSet, err error) {
	names, err := a.bucket.List(ctx, span{segment, 1}.folder())
	for _, name := range names {
		var missing blockSet
		if _, err := fmt.Sscanf(name, partialName, &missing); err == nil && missing != 0 && name == fmt.Sprintf(partialName, missing) {
			sets = append(sets, missing)
		}
	}
	slices.SortFunc(sets, func(a, b blockSet) int {
		return cmp.Or(bits.OnesCount64(uint64(a))-bits.OnesCount64(uint64(b)), cmp.Compare(a, b))
	})
	return sets[:min(len(sets), maxPartial)], err
}

func (a *Archive) readFullestPartial(ctx context.Context, segment uint64) (*manifest, error) {
	sets, err := a.listPartial(ctx, segment)
	if err != nil {
		return nil, err
	}
	for _, missing := range sets {
		if m, err := a.readManifest(ctx, span{segment, 1}, missing); !errors.Is(err, ErrDamaged) {
			return m, err
		}
	}
	return nil, damaged(span{segment, 1}.folder())
}
