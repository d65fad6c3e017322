package pool

import "github.com/tallyport/quillway/ledger"

// What an outbox remembers of bulk transfers that blocks have ruled out, and again of all others.
const (
	maxRejections    = 1 << 16
	maxRejectedBytes = 64 << 20
)

// rejections remembers the last transfers that blocks have ruled out. It costs their senders nothing to have that happen. Bulk
// transfers are kept apart, or a few hundred of them would push out everybody's.
type rejections struct {
	byID          map[ledger.Hash]ledger.Transfer
	bulks, others rejectionQueue
}

type rejectionQueue struct {
	ids   []ledger.Hash // oldest first
	bytes int
}

func (r *rejections) get(id ledger.Hash) ledger.Transfer { return r.byID[id] }

func (r *rejections) add(id ledger.Hash, t ledger.Transfer) {
	if r.byID == nil {
		r.byID = map[ledger.Hash]ledger.Transfer{}
	} else if r.byID[id] != nil {
		return
	}
	q := &r.others
	if t.IsBulk() {
		q = &r.bulks
	}
	r.byID[id], q.ids, q.bytes = t, append(q.ids, id), q.bytes+len(t)
	for len(q.ids) > maxRejections || q.bytes > maxRejectedBytes {
		q.bytes -= len(r.byID[q.ids[0]])
		delete(r.byID, q.ids[0])
		q.ids = q.ids[1:]
	}
}
