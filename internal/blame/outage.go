package blame

import (
	"cmp"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// shortestOutage is longer than a node that has just started or woken takes to hear the signers.
	shortestOutage = 2 * time.Second
	// aftermath is how long after an outage a hand-off is put down to it. No turn can end until the quorum is back.
	aftermath = 10 * time.Second
)

// An outage is a time in which a node heard no quorum of signers.
type outage struct {
	began, ended time.Time // ended is zero while it lasts
	missing      []string  // the names of the most that were missing at once
}

// Miss takes the indexes of the signers that a node does not hear now.
func (r *Record) Miss(now time.Time, signers *ledger.SignerSet, missing []int) {
	var names []string
	left := signers.Total()
	for _, i := range missing {
		if i < len(signers.Signers) { // the set may just have changed
			signer := &signers.Signers[i]
			names, left = append(names, cmp.Or(signer.Name, signer.Key.Short())), left-signer.Weight
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch o := &r.outage; {
	case signers.IsQuorum(left):
		o.ended = cmp.Or(o.ended, now)
	case !o.ended.IsZero() && o.explaining(now) != nil: // links often break again just after one
		o.ended = time.Time{}
	case o.missing == nil || !o.ended.IsZero():
		*o = outage{began: now, missing: names}
	case len(names) > len(o.missing):
		o.missing = names
	}
}

// Awake is for a node to call every second. One that was paused cannot tell who else was, so that counts as an outage.
func (r *Record) Awake(now time.Time, self ledger.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	lasts := r.outage.missing != nil && r.outage.ended.IsZero()
	if !lasts && !r.awakeAt.IsZero() && now.Sub(r.awakeAt) > shortestOutage {
		r.outage = outage{r.awakeAt, now, []string{self.Short()}}
	}
	r.awakeAt = now
}

// explaining returns the signers whose absence may have caused a hand-off that comes now.
func (o outage) explaining(now time.Time) []string {
	if end := cmp.Or(o.ended, now); end.Sub(o.began) < shortestOutage || now.Sub(end) > aftermath {
		return nil
	}
	return o.missing
}
