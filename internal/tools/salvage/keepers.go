package salvage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyport/quillway/internal/archive"
	"github.com/tallyport/quillway/ledger"
)

// checkFurther fails if a tip shows a bucket that goes beyond this disk's last block, and the walk has not had that bucket. No flag
// overrides it: if that bucket has gone since, its tip is made again. Nor does one pass over a later snapshot that seems sound.
func (d *disk) checkFurther(all members, tips []Tip, last uint64) error {
	for _, b := range d.buckets {
		if b.unusableAt > last {
			return fmt.Errorf("this disk ends at block %d, and the bucket %s has the accounts after block %d, but %w. Give another bucket with --bucket. "+
				"If none has that, move snapshots/ out of this one to give those payments up", last, cmp.Or(b.address, "of this gateway"), b.unusableAt, b.unusable)
		}
	}
	for _, t := range tips {
		isRead := func(b *openBucket) bool { return b.name == t.BucketName && b.Top()+1 >= t.BucketEnd }
		if t.BucketEnd > last+1 && !slices.ContainsFunc(d.buckets, isRead) {
			return fmt.Errorf("this disk ends at block %d, and the bucket of %s goes up to block %d. "+
				"Run this again with --bucket for that bucket, or a copy, since this disk may be past what stopped that gateway", last, all.of(t), t.BucketEnd-1)
		}
	}
	return nil
}

// checkUnread fails if a bucket that nobody has read may have later blocks. It comes before any advice to give those up.
//
// One of the owners that is lost and has no tip may still have its bucket. No other's stands in for that, since the
// other may have been down while payments went on. A bucket counts for the gateway that signed its newest segment. On a chain
// that is too young for every bucket to have a segment, each that no tip names counts for one gateway.
func (d *disk) checkUnread(all members, tips []Tip, owners ledger.Members, last uint64) error {
	var unread members
	for _, t := range tips {
		if t.BucketUnread && !unread.has(t.Node) {
			unread = append(unread, all.of(t))
		}
	}
	for _, m := range all {
		if owners.Has(m.key) && !slices.ContainsFunc(tips, func(t Tip) bool { return t.Node == m.key }) {
			unread = append(unread, m)
		}
	}
	unsigned := map[string]bool{}
	for _, b := range d.buckets {
		switch isNamed := slices.ContainsFunc(tips, func(t Tip) bool { return t.BucketName == b.name && !t.BucketUnread }); {
		case b.address == "", isNamed && b.name != (ledger.Hash{}):
		case b.writer != nil:
			unread = slices.DeleteFunc(unread, func(m member) bool { return m.key == *b.writer })
		case last >= 2*archive.SegmentBlocks:
		case b.name == ledger.Hash{}:
			unsigned[b.address] = true
		default:
			unsigned[b.name.String()] = true
		}
	}
	if len(unread) > len(unsigned) {
		return fmt.Errorf("this disk ends at block %d, and the bucket of %s, which may have later blocks, could not be read or was not given. "+
			"Give each with --bucket. Use --give-up-after %d only if those that you cannot give are gone for good, or never were", last, unread, last)
	}
	return nil
}

// maySignUnseen reports whether the last signers have a quorum of which no tip says how far it got.
func (d *disk) maySignUnseen(tips []Tip, lost members) bool {
	set := d.Chain.Tip().Signers
	for _, block := range d.signed {
		if block.Switch != nil && block.Switch.Signers != nil {
			set = block.Switch.Signers
		}
	}
	var unseen uint64
	for _, s := range set.Signers {
		if !isHeard(s.Key, tips) || lost.has(s.Key) {
			unseen += s.Weight
		}
	}
	return set.IsQuorum(unseen)
}
