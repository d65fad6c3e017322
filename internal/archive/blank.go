package archive

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A blank is a hole whose heads are lost too, so that not even partial segments can be written. Once the operator has given
// it up, one run with no marks stands for it in the catalog, and the history tree has zeros over it. The segments after it
// are checked with the few nodes that the chain knows. Heads that turn up shrink it from the top, where their hashes can be
// checked. A catalog has at most one.
const (
	blankTag = "quillway/archive/blank/v1"
	// headPatience is how long no older head must have come before the sealer goes on without them.
	headPatience = 15 * time.Second
)

func blankOver(first, end uint64) *manifest {
	return &manifest{span: span{first, end - first}, missing: allBlocks, sound: true, isBlank: true}
}

func (m *manifest) blankHeights() chain.Span {
	return chain.Span{First: max(m.firstHeight(), 1), Last: m.lastHeight()}
}

func (c *catalog) inBlank(segment uint64) bool {
	return c.blank != nil && c.blank.holds(span{segment, 1})
}

// unindexed returns the blank, and what has left it and is not written yet.
func (c *catalog) unindexed() chain.Coverage {
	var spans []chain.Span
	for _, run := range c.runs {
		if run.isBlank || run.wasBlank {
			spans = append(spans, run.blankHeights())
		}
	}
	return chain.Cover(spans...)
}

// A footing is what the chain knew of the history tree after a blank. It is saved, since the chain drops its old heads.
type footing struct {
	start uint64        // of the blank
	below ledger.Hash   // the root of the segments before it, which had been checked
	end   uint64        // of the blank
	roots []ledger.Hash // of the next segments, whose heads the chain fetched after it had skipped them
	peaks []ledger.Hash // of all the segments up to the last of those, smallest first
}

// Code implements codec.Value.
func (f *footing) Code(c *codec.Codec) {
	c.U64(&f.start)
	f.below.Code(c)
	c.U64(&f.end)
	codec.List(c, &f.roots, maxSpan)
	codec.List(c, &f.peaks, bits.UintSize)
}

func (f *footing) top() uint64 { return f.end + uint64(len(f.roots)) }

// node returns one of the tree over the segments' roots.
func (f *footing) node(level int, n uint64) (_ tlog.Hash, known bool) {
	switch {
	case f == nil:
	case level == 0 && f.end <= n && n < f.top():
		return tlog.Hash(f.roots[n-f.end]), true
	case n%2 == 0 && n+1 == f.top()>>level:
		return tlog.Hash(f.peaks[bits.OnesCount64(f.top()%(1<<level))]), true
	}
	return tlog.Hash{}, false
}

// setRoot puts a segment's root into the tree, with the nodes above it that are complete. Zero stands for unknown.
func (c *catalog) setRoot(segment uint64, root ledger.Hash) {
	node := tlog.Hash(root)
	for level, n := 0, segment; ; level, n = level+1, n/2 {
		if known, ok := c.footing.node(level, n); ok {
			node = known
		}
		if at := tlog.StoredHashIndex(level, int64(n)); at < int64(len(c.tree)) {
			c.tree[at] = cmp.Or(node, c.tree[at])
		} else {
			c.tree = append(c.tree, node)
		}
		last := tlog.StoredHashIndex(level, int64(n|1))
		if last >= int64(len(c.tree)) {
			return
		}
		left, right := c.tree[tlog.StoredHashIndex(level, int64(n&^1))], c.tree[last]
		if node = (tlog.Hash{}); left != node && right != node {
			node = tlog.NodeHash(left, right)
		}
	}
}

// nodeOverBlank looks for a node of the history tree that the footing lacks, since a larger peak hides those under it.
func (a *Archive) nodeOverBlank(c *catalog, level int, n uint64) (tlog.Hash, error) {
	if a.config.Peak != nil {
		if root, known := a.config.Peak(level, n); known {
			return tlog.Hash(root), nil
		}
	}
	return tlog.Hash{}, a.hole(c.blank.blankHeights())
}

// blankStart is where a new blank would begin. Segments that could not be checked are part of it.
func (c *catalog) blankStart() uint64 {
	if c.blank != nil {
		return c.blank.first
	}
	return c.checked
}

// rootBelow returns that of the catalog's first segments.
func (c *catalog) rootBelow(end uint64) ledger.Hash {
	root, _ := tlog.TreeHash(int64(end), c) // ReadHashes never fails
	return ledger.Hash(root)
}

// addBlank takes the catalog to the end of a blank, unless it is there already.
func (a *Archive) addBlank(f *footing) {
	a.catalogMu.Lock()
	defer a.catalogMu.Unlock()
	c := *a.catalog.Load()
	if f.end <= c.segments() {
		return
	}
	if f.start <= c.segments() && c.rootBelow(f.start) == f.below { // the chain may have dropped the head that checked them
		c.checked = max(c.checked, f.start)
	}
	c.runs = slices.DeleteFunc(slices.Clone(c.runs), func(run *manifest) bool { return run.end() > c.blankStart() })
	first := c.segments()
	c.runs, c.checked, c.footing = append(c.runs, blankOver(first, f.end)), first, f
	c.tree = slices.Clone(c.tree[:tlog.StoredHashCount(int64(first))])
	for segment := first; segment < f.end; segment++ {
		c.setRoot(segment, ledger.Hash{})
	}
	c.findHoles()
	a.catalog.Store(&c)
}

func (a *Archive) blankName() string { return "blank-" + a.self.String() }

// recallBlank goes past the blank of an earlier start, unless the bucket has been filled since.
func (s *sealer) recallBlank(ctx context.Context) error {
	if len(s.config.Lost) == 0 || s.catalog.Load().footing != nil {
		return nil
	}
	f := new(footing)
	if found, err := s.readNote(ctx, s.read, s.blankName(), blankTag, f); errors.Is(err, errBadNote) {
		return nil // passBlank makes it again
	} else if !found {
		return err
	}
	s.addBlank(f)
	return errors.Join(s.discover(ctx), s.check())
}

// passBlank goes on to the oldest heads that have come, if no more are coming and the blocks before those are given up.
func (s *sealer) passBlank(ctx context.Context) error {
	s.checkByPeaks()
	c := s.catalog.Load()
	lost, isGivenUp := s.givenUp().Around(c.blankStart() * SegmentBlocks)
	end := min((lost.Last+1)/SegmentBlocks, s.Due()/SegmentBlocks)
	if _, err := s.chain.Signed(end * SegmentBlocks); !isGivenUp || err != nil {
		return nil //nolint:nilerr // the chain has an alarm for the heads that it lacks
	}
	for ; end > c.segments(); end-- {
		if _, err := s.headsOnDisk(end - 1); errors.Is(err, chain.ErrPruned) {
			break
		} else if err != nil {
			return nil //nolint:nilerr // a damaged head is being mended
		}
	}
	if end != s.oldestHeads {
		s.oldestHeads, s.oldestSince = end, time.Now()
	}
	if end <= c.segments() || time.Since(s.oldestSince) < headPatience {
		return nil
	}
	f, err := s.footingAt(end)
	if f == nil {
		return err
	}
	f.start, f.below = c.blankStart(), c.rootBelow(c.blankStart())
	if err := s.put(ctx, s.blankName(), s.signNote(blankTag, f)); err != nil {
		return err
	}
	s.addBlank(f)
	s.log.Warn("no peer has given the heads of some blocks in archive.lost, so the archive goes on without them", "from", end*SegmentBlocks)
	return s.check()
}

// checkByPeaks checks the oldest segments, as far as Config.Peak can, if the head after the last may be lost for good.
func (a *Archive) checkByPeaks() {
	a.catalogMu.Lock()
	defer a.catalogMu.Unlock()
	c := *a.catalog.Load()
	if a.config.Peak == nil || len(a.config.Lost) == 0 || c.blank != nil {
		return
	}
	for end := uint64(0); end < c.segments(); {
		level := bits.Len64(c.segments()-end) - 1
		n := end >> level
		if end += 1 << level; end <= c.checked {
			continue
		}
		root, known := a.config.Peak(level+segmentLevel, n)
		if !known || tlog.Hash(root) != c.tree[tlog.StoredHashIndex(level, int64(n))] {
			break
		}
		c.checked = end
	}
	a.catalog.Store(&c)
}

// footingAt returns nil until the chain has got far enough. It has the peaks only from its first head on.
func (a *Archive) footingAt(end uint64) (_ *footing, err error) {
	f := &footing{end: end}
	for f.top()*SegmentBlocks < a.chain.FirstHead() {
		if f.top() >= a.Due()/SegmentBlocks {
			return nil, nil
		}
		heads, err := a.headsOnDisk(f.top())
		if errors.Is(err, chain.ErrPruned) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		f.roots = append(f.roots, markOf(heads).root)
	}
	if f.peaks, err = a.chain.ProveHistory(f.top()*SegmentBlocks, f.top()*SegmentBlocks+1); err != nil {
		return nil, err
	}
	return f, nil
}

// forgetInBlank drops a finding from before there was a blank.
func (a *Archive) forgetInBlank(it item) {
	a.table.update(it, func(f *finding) {
		if a.catalog.Load().inBlank(it.first) { // dig may just have got to it
			*f = finding{}
		}
	})
}

// dig looks for the heads of the blank's last segment, and puts that into the table.
func (r *repairer) dig(ctx context.Context) (found bool) {
	c := r.catalog.Load()
	if c.blank == nil || c.checked < c.blank.end() || time.Since(r.digFailed) < lastRepairRetry {
		return false
	}
	segment := c.blank.end() - 1
	heads := r.findHeads(ctx, segment)
	if heads == nil {
		r.digFailed = time.Now()
		return false
	}
	r.catalogMu.Lock()
	defer r.catalogMu.Unlock()
	next := *r.catalog.Load()
	if next.blank != c.blank {
		return true
	}
	runs := []*manifest{{span: span{segment, 1}, missing: allBlocks, marks: []mark{markOf(heads)}, sound: true, wasBlank: true}}
	if segment > c.blank.first {
		runs = slices.Insert(runs, 0, blankOver(c.blank.first, segment))
	}
	at := slices.Index(next.runs, c.blank)
	next.runs, next.tree = slices.Concat(next.runs[:at], runs, next.runs[at+1:]), slices.Clone(next.tree)
	next.setRoot(segment, markOf(heads).root)
	next.findHoles()
	r.catalog.Store(&next)
	r.table.update(segmentItem(segment), func(f *finding) { f.suspected, f.missing = true, allBlocks })
	r.lowest = &heads[0]
	return true
}

// findHeads returns nil unless the disk, the bucket or a peer has those that lead up to the next segment.
func (r *repairer) findHeads(ctx context.Context, segment uint64) []ledger.Signed {
	above, err := r.headAt(ctx, (segment+1)*SegmentBlocks)
	if err != nil {
		return nil
	}
	leadUp := func(heads []ledger.Signed) bool {
		parent := above.Parent
		for i := range slices.Backward(heads) {
			if heads[i].Hash() != parent {
				return false
			}
			parent = heads[i].Parent
		}
		return len(heads) == SegmentBlocks
	}
	if heads, _ := r.headsOnDisk(segment); leadUp(heads) {
		return heads
	}
	m, _ := r.readManifest(ctx, span{segment, 1}, 0)
	if m == nil {
		m, _ = r.readFullestPartial(ctx, segment)
	}
	if m != nil && leadUp(m.heads()) {
		return m.heads()
	}
	heads, _ := r.peers.FetchHeads(ctx, segment*SegmentBlocks, SegmentBlocks, leadUp)
	return heads
}

func (r *repairer) headAt(ctx context.Context, height uint64) (*ledger.Signed, error) {
	if r.lowest != nil && r.lowest.Height == height {
		return r.lowest, nil
	} else if head, err := r.chain.Signed(height); err == nil {
		return head, nil
	}
	return r.Signed(ctx, height)
}
