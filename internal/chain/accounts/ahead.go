package accounts

import "github.com/tallyport/quillway/ledger"

// FinishAhead is Finish for a draft whose parent need not be committed yet, so long as the parent's own parent is. It is
// not told the block's date, so the caller must keep that to EarliestDeadline.
//
// The tree then lacks the parent's changes, so the draft takes those over, and hashes and commits them again with its own.
// That doubles its cost, and lets it answer for both blocks to the draft after it.
func (d *Draft) FinishAhead(producer ledger.Key) (ledger.Hash, error) {
	s := d.state
	s.treeMu.RLock()
	defer s.treeMu.RUnlock()
	switch {
	case d.finished:
		return ledger.Hash{}, ErrFinished
	case s.isBaseOf(d):
		return d.finish(producer, nil, nil)
	case d.parent != nil && s.isBaseOf(d.parent):
		return d.finish(producer, nil, d.parent)
	}
	return ledger.Hash{}, ErrStale
}

// inherit takes over what any uncommitted parent changed, but for what that had itself inherited, which is committed by now.
func (d *Draft) inherit(parent *Draft) {
	if d.ownChanges = len(d.changes); parent == nil {
		return
	}
	for i := range parent.ownChanges {
		d.touch(&parent.changes[i])
	}
}
