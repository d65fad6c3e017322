package standing

import "time"

// A Need says what must be known of a gateway before it gives one answer.
type Need struct {
	// Came is when the request came.
	Came time.Time
	// HasToken lets an answer rest on vouching of the last MaxStaleness, since the token keeps it from going back. Without one,
	// the signers must have been asked after the request came. A virtual machine that is paused stops all its clocks, so when
	// it wakes, their last word looks as recent as it did before.
	HasToken bool
	// Present says that the answer speaks of the chain as it is now: a balance, the newest blocks, or that something does not
	// exist. Otherwise it speaks of the past, which stays true: only a status in it may have risen.
	Present bool
	// Patient says that the client waits for a gateway that is always over MaxStaleness behind, as one on a slow disk is. Such
	// a gateway is never current, but in time it has every block that was confirmed before the request came.
	Patient bool
	// Statuses are the blocks whose status the answer shows.
	Statuses Heights
	// Marked says that they come from the newest head's mark. They then rise only with a block, as balances do.
	Marked bool
}

// NeedsQuorum reports whether no answer may be given unless a quorum vouches. A status that may have risen in a block which the
// gateway lacks is such an answer, unless a token shows what the client has seen.
func (n Need) NeedsQuorum() bool {
	return n.Present || n.Marked && !n.HasToken && n.Statuses != Heights{}
}

// Heights run from First to Last. The zero value has none.
type Heights struct{ First, Last uint64 }

// A Verdict says whether a Need is met.
type Verdict uint8

// The verdicts.
const (
	// Met means that the gateway may answer.
	Met Verdict = iota
	// Unheard means that too few signers have spoken for the gateway.
	Unheard
	// Outdated means that one of the blocks has another status than the gateway has been able to read from the base chain.
	Outdated
)

// Judge is the rule for reads. shown is how much of both chains the answer would reflect.
func (v *View) Judge(now time.Time, need Need, shown Progress) Verdict {
	if need.Present && !v.IsFreshFor(now, need) {
		return Unheard
	}
	switch {
	case !need.Marked:
		return v.judgeReadings(now, need, shown)
	case v.Compared && v.judgeReadings(now, need, shown) == Outdated:
		return Outdated
	case need.HasToken, !v.VouchedAt.Before(need.Came):
		return Met
	}
	return Unheard
}

// IsFreshFor reports whether the gateway's blocks may pass for the present in one answer.
func (v *View) IsFreshFor(now time.Time, need Need) bool {
	return v.Current(now) || need.Patient && !v.VouchedAt.Before(need.Came)
}

// Lacks reports whether another's progress gives one of some blocks a higher status.
func (p Progress) Lacks(of Heights, other Progress) bool {
	lacks := func(here, elsewhere uint64) bool { return max(of.First, here+1) <= min(of.Last, elsewhere) }
	return lacks(p.Final, other.Final) || lacks(max(p.Anchored, p.Final), other.Anchored)
}

// Age is how long ago the gateway was last known to be current. If it has not been since it started, that was at its tip's date.
func (v *View) Age(now, tipDate time.Time) time.Duration {
	if v.VouchedAt.IsZero() {
		return max(now.Sub(tipDate), 0)
	}
	return since(now, v.VouchedAt)
}
