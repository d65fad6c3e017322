package salvage

import (
	"fmt"
	"slices"
)

// checkBuckets fails if a bucket that this disk has not been given may have blocks after its last. It comes before any advice
// to give those up.
func (d *disk) checkBuckets(all members, tips []Tip, last uint64, mayBeMore bool) error {
	for _, t := range tips {
		switch {
		case t.BucketUnread && mayBeMore:
			return fmt.Errorf("this disk ends at block %d, and the bucket of %s, which may have later blocks, could not be read. "+
				"Mend the cause, and make that tip again. Use --give-up-after only if that bucket is gone for good", last, all.of(t))
		case t.BucketEnd > last+1 && !d.isOwn(t) && len(d.OtherBuckets) == 0:
			return fmt.Errorf("this disk ends at block %d, and the bucket of %s goes up to block %d. "+
				"Run this again with --bucket for each gateway's bucket, or a copy, since this disk may be past what stopped that gateway", last, all.of(t), t.BucketEnd-1)
		}
	}
	return nil
}

// isOwn also compares the blocks, since all nodes that have lost their keys have the same zero.
func (d *disk) isOwn(t Tip) bool {
	return t.Node == d.tip.Node && t.Hash == d.tip.Hash && t.BucketEnd == d.tip.BucketEnd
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
		if !isHeard(s.Key, tips) || slices.ContainsFunc(lost, func(m member) bool { return m.key == s.Key }) {
			unseen += s.Weight
		}
	}
	return set.IsQuorum(unseen)
}
