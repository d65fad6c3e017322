package blame

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// shortestOutage is longer than a node that has just started or woken takes to hear the signers.
	shortestOutage = 2 * time.Second
	// aftermath is how long after an outage a hand-off is put down to it. No turn can end until the quorum is back.
	aftermath = 10 * time.Second
	// maxInterruptions bounds the record of outages and pauses.
	maxInterruptions = 64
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
		r.keep(o.interruption(now))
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

// An Interruption is a time in which a gateway heard no quorum, or did not run.
type Interruption struct {
	Began, Ended time.Time // Ended is zero while it lasts
	Missing      []string  // the signers that it did not hear, or none if it was paused
}

// interruption returns nothing if the outage is too short to have been one.
func (o outage) interruption(now time.Time) []Interruption {
	if o.missing == nil || cmp.Or(o.ended, now).Sub(o.began) < shortestOutage {
		return nil
	}
	return []Interruption{{o.began, o.ended, o.missing}}
}

func (r *Record) keep(interruptions []Interruption) {
	r.interruptions = append(r.interruptions, interruptions...)
	r.interruptions = r.interruptions[max(0, len(r.interruptions)-maxInterruptions):]
}

// Running is for a gateway to call every second, in place of Awake. Its pause excuses no producer, since the signers name those.
func (r *Record) Running(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.awakeAt.IsZero() && now.Sub(r.awakeAt) > shortestOutage {
		r.keep([]Interruption{{Began: r.awakeAt, Ended: now}})
	}
	r.awakeAt = now
}

// Interruptions returns those of the last ShownFor, oldest first.
func (r *Record) Interruptions(now time.Time) []Interruption {
	r.mu.Lock()
	defer r.mu.Unlock()
	interruptions := slices.DeleteFunc(slices.Concat(r.interruptions, r.outage.interruption(now)), func(g Interruption) bool { return now.Sub(cmp.Or(g.Ended, now)) > ShownFor })
	slices.SortFunc(interruptions, func(a, b Interruption) int { return a.Began.Compare(b.Began) })
	return interruptions
}

// explaining returns the signers whose absence may have caused a hand-off that comes now.
func (o outage) explaining(now time.Time) []string {
	if end := cmp.Or(o.ended, now); end.Sub(o.began) < shortestOutage || now.Sub(end) > aftermath {
		return nil
	}
	return o.missing
}
