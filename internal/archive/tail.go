package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"github.com/tallyport/quillway/internal/archive/bucket"
	"github.com/tallyport/quillway/internal/chain"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// The tail has the blocks that no segment has yet. A keeper writes each there as soon as it has committed it, and no
// confirmation waits for that. Its objects need no signature, since each block comes with its certificate.
const (
	tailFolder = "tail"
	// Blocks that come within tailInterval of the last write share the next object.
	tailInterval = time.Second
	// The tail is listed again each relistInterval, in case the bucket has lost some of it.
	relistInterval = 10 * time.Second
	// A sealer that is further behind than tailBacklog and a segment gets no help from the tail, which would only hold the newest blocks up.
	tailBacklog = time.Minute
	// The tail stops once maxTailObjects wait for a segment, so that it can still be listed.
	maxTailObjects = 10_000
	// maxTailBlocks and maxTailHeadsBytes bound the heads in one object, and maxTailBytes all of it.
	maxTailBlocks     = 256
	maxTailHeadsBytes = 16 << 20
	maxTailBytes      = maxTailHeadsBytes + objectBytes + 2*ledger.MaxBlockBytes
)

// A tailObject is what its name says: some consecutive blocks, and the start of the last one's hash.
type tailObject struct {
	chain.Span
	hash [16]byte
}

func (o tailObject) name() string {
	return fmt.Sprintf("%s/%012d-%012d-%x", tailFolder, o.First, o.Last, o.hash)
}

func parseTailObject(name string) (o tailObject, ok bool) {
	var hash []byte
	_, _ = fmt.Sscanf(name, "%d-%d-%x", &o.First, &o.Last, &hash) // a name that does not parse fails the comparison below
	copy(o.hash[:], hash)
	return o, path.Base(o.name()) == name && 0 < o.First && o.Last <= chain.MaxHeight && 0 < o.Len() && o.Len() <= maxTailBlocks
}

// A tail is what is known to be under tailFolder. It never changes.
type tail struct {
	objects []tailObject // by their last blocks, rising
	newest  ledger.Anchor
	spoiled []tailObject // those above the newest that are damaged; their names still show how far the chain went
	// lacksOld says that the bucket may have more objects, whose blocks should all be in segments.
	lacksOld bool
}

func byLastBlock(a, b tailObject) int { return cmp.Compare(a.Last, b.Last) }

// meeting returns the objects that have some of a span's blocks. The receiver may be nil.
func (t *tail) meeting(heights chain.Span) []tailObject {
	if t == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.objects), func(o tailObject) bool { return o.Last < heights.First || heights.Last < o.First })
}

// changeTail notes a write or a deletion.
func (b *Backup) changeTail(change func(*tail)) {
	for {
		old := b.tail.Load()
		next := &tail{objects: slices.Clone(old.objects), newest: old.newest, spoiled: slices.Clone(old.spoiled), lacksOld: old.lacksOld}
		change(next)
		next.spoiled = slices.DeleteFunc(next.spoiled, func(o tailObject) bool { return o.Last <= next.newest.Height })
		if b.tail.CompareAndSwap(old, next) {
			return
		}
	}
}

type recordList []blockRecord

// Code implements codec.Value.
func (l *recordList) Code(c *codec.Codec) { codec.List(c, (*[]blockRecord)(l), maxTailBlocks) }

const tailLengthBytes = 4

// tailRecords returns an object's records, which agree with its name and with each other.
func (b *Backup) tailRecords(ctx context.Context, o tailObject) ([]blockRecord, error) {
	name := o.name()
	if cached, ok := b.records.Get(name); ok {
		return cached, nil
	}
	data, err := b.archive.get(ctx, name, 0, firstReadBytes)
	if err != nil || len(data) < tailLengthBytes {
		return nil, cmp.Or(err, damaged(name))
	}
	end := tailLengthBytes + int64(min(binary.BigEndian.Uint32(data), maxTailHeadsBytes))
	if end > int64(len(data)) {
		if data, err = b.archive.getExactly(ctx, name, 0, end); err != nil {
			return nil, err
		}
	}
	var records recordList
	if codec.Decode(slices.Clone(data[tailLengthBytes:end]), &records) != nil || !o.has(records) {
		return nil, damaged(name)
	}
	for i := range records {
		records[i].inTail, records[i].offset = name, records[i].offset+uint32(end)
	}
	b.records.Add(name, records)
	return records, nil
}

func (o tailObject) has(records []blockRecord) bool {
	if uint64(len(records)) != o.Len() {
		return false
	}
	for i := range records {
		r := &records[i]
		if r.Height != o.First+uint64(i) || !r.hasPages(pagesOf(r.Count)) || r.offset > math.MaxInt32 || i > 0 && r.Parent != records[i-1].Hash() {
			return false
		}
	}
	return o.endsWith(records[len(records)-1].Hash())
}

func (o tailObject) endsWith(hash ledger.Hash) bool { return o.hash == [16]byte(hash[:16]) }

// isRivalTail reports whether the chain has another block than the one with which an object ends.
func (a *Archive) isRivalTail(o tailObject) bool {
	hash, err := a.chain.HashAt(o.Last)
	return err == nil && !o.endsWith(hash)
}

// A tailWriter also lists the tail, so that no listing overtakes a write.
type tailWriter struct {
	*Archive
	listed, began time.Time
	even          time.Time // when the bucket last had every block of the chain
	isUnlisted    bool      // the last listing failed
}

func (w *tailWriter) step(ctx context.Context) (worked bool, err error) {
	if w.config.Node == nil {
		return false, nil
	}
	if err := w.relist(ctx); err != nil {
		return false, err
	}
	changed := w.config.Node.Changed()
	w.packed.forgetUpTo(w.Through())
	if w.even.IsZero() || !w.backsUp() {
		w.even = time.Now()
		w.noteLag(0)
		return false, nil
	}
	if w.backup.TailHasStopped() {
		return false, fmt.Errorf("%d objects under %s/ wait for their segments; see what keeps the gateway from archiving", maxTailObjects, tailFolder)
	}
	if len(w.unsaved()) == 0 {
		wait.Unless(ctx, idleInterval, changed)
		w.even = time.Now()
		return true, nil
	}
	wait.For(ctx, tailInterval-time.Since(w.began))
	w.began = time.Now()
	var refused error
	for _, heights := range slices.Backward(w.unsaved()) {
		for heights.Len() > 0 {
			if heights.First, err = w.backup.writeTail(ctx, w.Archive, heights, w.onDisk); errors.Is(err, bucket.ErrTooLarge) {
				refused = err // which must not keep later blocks out
			} else if err != nil {
				return false, err
			}
		}
	}
	if refused != nil {
		return false, refused
	}
	w.tailLag.Observe(time.Since(w.even).Seconds())
	w.noteLag(time.Since(w.even))
	w.even = w.began
	return true, nil
}

// relist fails only until the tail has been listed once. After that, no block waits for a listing that fails.
func (w *tailWriter) relist(ctx context.Context) error {
	if next, known := w.Next(); known {
		w.backup.sealed.Store(max(w.backup.sealed.Load(), next))
	}
	if time.Since(w.listed) < relistInterval {
		return nil
	}
	if !w.backup.IsListed() {
		if err := w.seeOwnFolder(ctx); err != nil {
			return err
		}
	}
	err := w.backup.Refresh(ctx)
	if !w.backup.IsListed() {
		return err
	}
	if w.listed = time.Now(); err == nil || w.isUnlisted {
		w.noteFailure("read the tail of", err)
	}
	w.isUnlisted = err != nil
	return nil
}

// noteLag raises the alarm for a bucket that takes every write, and too slowly.
func (w *tailWriter) noteLag(lag time.Duration) {
	var err error
	if lag >= failureGrace {
		err = fmt.Errorf("the newest blocks took %v to reach it", lag.Round(time.Second))
	}
	w.noteFailure("keep up with the chain in", err)
}

// unsaved returns the newest heights that are neither in a segment nor in the tail.
func (w *tailWriter) unsaved() chain.Coverage {
	tip := w.chain.Tip()
	first := max(w.Through()+1, w.Due()-min(w.Due(), tip.BlocksIn(tailBacklog, SegmentBlocks)))
	var saved []chain.Span
	for _, o := range w.backup.tail.Load().meeting(chain.Span{First: first, Last: tip.Height}) {
		if o.Last <= tip.Height && !w.isRivalTail(o) {
			saved = append(saved, o.Span)
		}
	}
	return chain.Cover(chain.Span{First: first, Last: tip.Height}).Without(chain.Cover(saved...))
}

// onDisk returns nil for a block that the disk lacks, which a later step takes up once it has been fetched.
func (w *tailWriter) onDisk(height uint64) (*ledger.Block, *ledger.Signed) {
	signed, headErr := w.chain.Signed(height)
	block, bodyErr := w.chain.Block(height)
	if headErr != nil || bodyErr != nil {
		return nil, nil
	}
	return block, signed
}

// writeTail puts the first of some blocks into one object, and returns the height to go on from. It passes over a block that is not found.
func (b *Backup) writeTail(ctx context.Context, w *Archive, heights chain.Span, find func(uint64) (*ledger.Block, *ledger.Signed)) (next uint64, _ error) {
	var records recordList
	var pages [][]byte
	var pagesBytes int
	for next = heights.First; next <= heights.Last && len(records) < maxTailBlocks && pagesBytes < objectBytes; next++ {
		block, signed := find(next)
		if block == nil {
			next++
			break
		}
		record := blockRecord{Signed: *signed, offset: uint32(pagesBytes)}
		var own []byte
		own, record.pageBytes = w.packed.appendPages(nil, block)
		w.packed.keep(&block.Header, own, record.pageBytes)
		pages, pagesBytes, records = append(pages, own), pagesBytes+len(own), append(records, record)
	}
	if len(records) == 0 {
		return next, nil
	}
	last, heads := records[len(records)-1].Anchor(), codec.Encode(&records)
	o := tailObject{chain.Span{First: heights.First, Last: last.Height}, [16]byte(last.Hash[:16])}
	data := slices.Concat(append([][]byte{binary.BigEndian.AppendUint32(nil, uint32(len(heads))), heads}, pages...)...)
	if err := w.bucket.Put(ctx, o.name(), data); errors.Is(err, bucket.ErrTooLarge) && len(records) > 1 {
		return b.writeTail(ctx, w, chain.Span{First: o.First, Last: o.First + o.Len()/2 - 1}, find)
	} else if err != nil {
		return next, err
	}
	w.failedReads.forget(o.name())
	w.writtenBytes.Add(float64(len(data)))
	b.changeTail(func(t *tail) {
		t.objects = append(t.objects, o)
		if slices.SortStableFunc(t.objects, byLastBlock); last.Height >= t.newest.Height {
			t.newest = last
		}
	})
	return next, nil
}

// trimTail deletes the oldest object whose blocks have all been read back from whole segments. The newest always stays, to
// say how far the bucket goes. A rival chain's objects are set aside, since wallets may have been told of their blocks.
func (a *Archive) trimTail(ctx context.Context) (worked bool, err error) {
	t := a.backup.tail.Load()
	if t == nil || len(t.objects) == 0 || !a.backsUp() {
		return false, nil
	}
	for _, o := range t.objects[:len(t.objects)-1] {
		if o.Last > a.Through() {
			break
		}
		if a.isRivalTail(o) {
			err = a.copyRivalTail(ctx, o)
		} else if safe, err := a.isSafeInSegments(ctx, o.Span); err != nil {
			return false, err
		} else if !safe {
			continue
		}
		if err == nil || errors.Is(err, ErrDamaged) {
			err = a.bucket.Delete(ctx, o.name())
			a.deletesFail.Store(err != nil)
		}
		if a.deletesFail.Load() && len(t.objects) >= maxTailObjects/2 {
			a.forgetOldTail(o)
		}
		if err == nil {
			a.backup.changeTail(func(t *tail) {
				t.objects = slices.DeleteFunc(t.objects, func(other tailObject) bool { return other == o })
			})
		}
		return true, err
	}
	return false, nil
}

// forgetOldTail makes room in memory while the bucket refuses deletes. It keeps the object that is being tried, and any that a
// repair may need.
func (a *Archive) forgetOldTail(tried tailObject) {
	c, recent := a.catalog.Load(), min(a.backup.recentTailFrom(), a.Through())
	a.backup.changeTail(func(t *tail) {
		t.lacksOld = true
		t.objects = slices.DeleteFunc(t.objects, func(o tailObject) bool {
			for segment := o.First / SegmentBlocks; segment <= o.Last/SegmentBlocks; segment++ {
				if a.table.get(segmentItem(segment)) != (finding{}) || c.inBlank(segment) {
					return false
				}
			}
			return o != tried && o.Last < recent
		})
	})
}

// isSafeInSegments reads back those of some blocks' segments that this process has not.
func (a *Archive) isSafeInSegments(ctx context.Context, heights chain.Span) (bool, error) {
	for segment := heights.First / SegmentBlocks; segment <= heights.Last/SegmentBlocks; segment++ {
		if a.table.get(segmentItem(segment)) != (finding{}) || a.catalog.Load().inBlank(segment) {
			return false, nil
		}
		if !a.table.wasRead(segment) {
			if _, err := a.verifySegment(ctx, segment, 0); err != nil {
				return false, a.suspect(err, segmentItem(segment))
			}
		}
	}
	return true, nil
}
