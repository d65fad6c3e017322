package peer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/ledger"
)

const (
	// Replies leave in slices of about sliceTime, so that no frame finds much of one in its way.
	sliceTime       = 4 * time.Millisecond
	leastSliceBytes = 2 << 10
	// maxYield is the longest that replies wait for frames on the estimate's word alone. Then probes decide.
	maxYield = 300 * time.Millisecond
	// lookEvery is how often frames are counted while replies wait.
	lookEvery = 4 * sliceTime
	// A link that has had no slice for a beat gets trickleBytes, so that its caller does not take the lane for dead.
	trickleBytes = 64

	// Short answers, such as a roll call's, need no turn while they stay within an allowance. Each member has one, and
	// all strangers share one of strangersAllowances times that size.
	shortBytes          = 8 << 10
	shortBytesPerSecond = 1 << 10
	strangersAllowances = 16
)

// An uplink gives replies what frames leave of the node's bandwidth, so that no caller can hold a block or a vote up.
// Frames never wait for it. They are only counted, and replies wait until those would have left at the estimated
// rate (capacity.go). Callers that compete share the rest by start-time fair queueing: half of it by weight, and half
// equally, with all strangers as one.
type uplink struct {
	frameBytes     atomic.Int64 // written since the start
	signers        atomic.Pointer[signerShares]
	strangersShort *rate.Limiter
	busy           chan struct{} // tells of each slice, if anyone is listening

	mu       sync.Mutex
	capacity capacity
	held     bool      // probes are overdue
	credit   int64     // bytes that may go whatever else holds
	freeAt   time.Time // when all that has been counted will have left
	counted  int64     // of frameBytes
	lookedAt time.Time // when those were counted
	movedAt  time.Time // when a slice was last given, or the first of those that wait came
	given    int64     // bytes of replies since the start
	virtual  float64   // the start tag of the last slice
	waiting  []*sliceWait
	timer    *time.Timer
}

// signerShares has each other signer's part of their weight.
type signerShares map[ledger.Key]float64

// An uplinkUser is one link's standing with the uplink, whose lock guards it.
type uplinkUser struct {
	finish float64 // the virtual time at which its last slice is paid for
}

type sliceWait struct {
	link    *link
	start   float64
	bytes   int // wanted, and then granted
	granted chan struct{}
}

func newUplink() *uplink {
	u := &uplink{
		capacity:       newCapacity(),
		strangersShort: rate.NewLimiter(strangersAllowances*shortBytesPerSecond, strangersAllowances*shortBytes),
		busy:           make(chan struct{}),
	}
	u.signers.Store(new(signerShares))
	return u
}

func (u *uplink) weigh(members map[ledger.Key]Member) {
	shares, total := signerShares{}, 0.0
	for _, m := range members {
		total += float64(m.Weight)
	}
	for key, m := range members {
		if m.Weight > 0 {
			shares[key] = float64(m.Weight) / total
		}
	}
	u.signers.Store(&shares)
}

// waives reports whether so many bytes of answers may go to a link at once, and if so takes them from its allowance.
func (u *uplink) waives(l *link, bytes int) bool {
	if len(*u.signers.Load()) == 0 {
		return true // a mesh that names no signer has no block to protect
	}
	allowance := l.short
	if l.nonMember.Load() {
		allowance = u.strangersShort
	}
	return bytes <= shortBytes && allowance.AllowN(time.Now(), bytes)
}

// take waits for a link's next slice, and returns how many of the wanted bytes it may write.
func (u *uplink) take(ctx context.Context, l *link, wantedBytes int) int {
	w := &sliceWait{link: l, bytes: wantedBytes, granted: make(chan struct{})}
	u.mu.Lock()
	w.start = max(u.virtual, l.user.finish)
	if u.waiting = append(u.waiting, w); len(u.waiting) == 1 {
		u.movedAt = time.Now()
	}
	u.grant()
	u.mu.Unlock()

	select {
	case <-w.granted:
		return w.bytes
	case <-ctx.Done():
	case <-time.After(beatInterval):
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if i := slices.Index(u.waiting, w); i >= 0 {
		u.waiting = slices.Delete(u.waiting, i, i+1)
		return min(wantedBytes, trickleBytes)
	}
	return w.bytes
}

// grant gives out the slices that are due, and has itself called again for the next. The caller holds u.mu.
func (u *uplink) grant() {
	now := time.Now()
	u.countFrames(now)
	for len(u.waiting) > 0 {
		if now.Sub(u.movedAt) >= maxYield && u.freeAt.After(now) {
			u.freeAt = now
		}
		early := u.freeAt.Sub(now)
		if u.held {
			early = lookEvery
		}
		if early > 0 && u.credit <= 0 {
			u.grantAfter(min(early, lookEvery))
			return
		}
		next := 0
		for i, w := range u.waiting {
			if w.start < u.waiting[next].start {
				next = i
			}
		}
		w := u.waiting[next]
		w.bytes = min(w.bytes, max(int(u.capacity.bytesPerSecond()*sliceTime.Seconds()), int(u.credit)/creditParts, leastSliceBytes))
		u.credit = max(u.credit-int64(w.bytes), 0)
		u.virtual, w.link.user.finish = w.start, w.start+float64(w.bytes)/u.shareOf(w.link)
		u.waiting = slices.Delete(u.waiting, next, next+1)
		u.given, u.movedAt = u.given+int64(w.bytes), now
		u.occupy(now, int64(w.bytes))
		close(w.granted)
		select {
		case u.busy <- struct{}{}:
		default:
		}
	}
}

func (u *uplink) grantAfter(d time.Duration) {
	if u.timer != nil {
		u.timer.Reset(d)
		return
	}
	u.timer = time.AfterFunc(d, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.grant()
	})
}

// countFrames makes replies yield to the frames that were written since the last look, unless that was long ago.
func (u *uplink) countFrames(now time.Time) {
	written := u.frameBytes.Load()
	if now.Sub(u.lookedAt) < leastRound {
		u.occupy(now, written-u.counted)
	}
	u.counted, u.lookedAt = written, now
}

// occupy lets an idle uplink save up one slice, which makes up for a timer that was late.
func (u *uplink) occupy(now time.Time, bytes int64) {
	takes := time.Duration(float64(bytes) / u.capacity.bytesPerSecond() * float64(time.Second))
	u.freeAt = now.Add(min(max(u.freeAt.Sub(now), -sliceTime)+takes, maxYield))
}

// shareOf is a waiting link's claim against the others. The caller holds u.mu.
func (u *uplink) shareOf(l *link) float64 {
	signers := *u.signers.Load()
	equal := 1 / float64(max(len(signers), 1))
	if !l.nonMember.Load() {
		return equal + signers[l.key]
	}
	strangers := 0
	for _, w := range u.waiting {
		if w.link.nonMember.Load() {
			strangers++
		}
	}
	return equal / float64(max(strangers, 1))
}

func (u *uplink) bytesPerSecond() float64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.capacity.bytesPerSecond()
}

// usedBytes counts frames and replies since the start.
func (u *uplink) usedBytes() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.given + u.frameBytes.Load()
}

// change runs a change of the estimate or of the hold, and then gives out what that has made due.
func (u *uplink) change(do func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	do()
	u.grant()
}

// writeAnswers writes a part of the calls lane that has answers in it, as the uplink allows.
func (l *link) writeAnswers(plain []byte) error {
	u := l.mesh.uplink
	if u.waives(l, len(plain)) {
		return l.wires[calls].flush(plain)
	}
	for len(plain) > 0 {
		bytes := u.take(l.ctx, l, len(plain))
		if err := l.wires[calls].flush(plain[:bytes]); err != nil {
			return err
		}
		plain = plain[bytes:]
	}
	return nil
}
