package bucket

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"
)

// A request that has outlasted its deadline is hung. It keeps a thread, and a Put its data too. So it is seldom repeated
// while it hangs, and what one object can cost leaves room for the others.
const (
	// maxAlike requests of one kind are made at a time. The rest wait without a thread.
	maxAlike = 16
	// firstPause is how long a hung request is not repeated. It may never return, though its disk has been mounted again.
	// Each repeat makes the pause pauseGrowth times as long.
	firstPause  = 45 * time.Second
	pauseGrowth = 5
	// Without its name a gateway is not ready, and vouches for nothing. So that is asked for again after namePause, or after
	// the time that it has hung over namePauseDivisor, if that is longer. A month's hang then keeps about a hundred threads.
	namePause        = 5 * time.Second
	namePauseDivisor = 8
	// maxHung and maxHungBytes bound the threads and the data that a hung mount can keep.
	maxHung      = 1024
	maxHungBytes = 256 << 20
)

// NameObject identifies a bucket, and is read all the time to learn whether the bucket is up.
const NameObject = "name"

// emptyObject is written only to learn whether the bucket takes writes.
const emptyObject = "probe-empty"

// ErrHung means that a request was not made, because the same one or too many others have never returned.
var ErrHung = errors.New("the bucket hangs; check its server or its mount")

// Requests of one kind are likely to hang together.
type kind struct {
	verb, name string
	heldBytes  int
}

func reading(name string) kind { return kind{verb: "get", name: name} }

// pause returns how long a hung request is not repeated, given the last pause and how long its lane has hung.
func (k kind) pause(last, hungFor time.Duration) time.Duration {
	if k.name == NameObject {
		return max(namePause, hungFor/namePauseDivisor)
	}
	if k.name == emptyObject { // every other write may be waiting for it
		return max(firstPause, 2*last)
	}
	return max(firstPause, pauseGrowth*last)
}

// A lane has the requests of one kind.
type lane struct {
	slots       chan struct{}
	users, hung int
	pause       time.Duration
	closedUntil time.Time
	hungSince   time.Time
}

type lanes struct {
	mu              sync.Mutex
	inUse           map[kind]*lane
	hung, hungBytes int
}

// enter waits until a request may be made, and then keeps count of it until it is done.
func (all *lanes) enter(ctx context.Context, k kind, overdue, done <-chan struct{}) error {
	l := all.join(k)
	if l == nil {
		return ErrHung
	}
	select {
	case l.slots <- struct{}{}:
	case <-ctx.Done():
		all.leave(k, l)
		return context.Cause(ctx)
	}
	go func() {
		defer all.leave(k, l)
		select {
		case <-done:
			<-l.slots
			if k.name == NameObject && all.hungFor(k) > 0 {
				all.forgetHung() // the mount is back, and that hang must not lengthen the pauses of the next
			}
		case <-overdue:
			all.countHung(k, l, 1)
			defer all.countHung(k, l, -1)
			select { // those who wait for the slot would hang too
			case <-done:
			case <-time.After(k.pause(0, 0)):
			}
			<-l.slots
			<-done
		}
	}()
	return nil
}

// join returns nil if the request must not be made.
func (all *lanes) join(k kind) *lane {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.inUse[k]
	if all.hung >= maxHung || k.heldBytes > 0 && all.hungBytes >= maxHungBytes || l != nil && time.Now().Before(l.closedUntil) {
		return nil
	}
	if all.inUse == nil {
		all.inUse = map[kind]*lane{}
	}
	if l == nil {
		l = &lane{slots: make(chan struct{}, maxAlike)}
		all.inUse[k] = l
	}
	l.users++
	return l
}

func (all *lanes) leave(k kind, l *lane) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if l.users--; l.users == 0 && all.inUse[k] == l {
		delete(all.inUse, k)
	}
}

func (all *lanes) countHung(k kind, l *lane, more int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.hung, all.hungBytes, l.hung = all.hung+more, all.hungBytes+more*k.heldBytes, l.hung+more
	if l.hung == 0 {
		l.pause, l.closedUntil, l.hungSince = 0, time.Time{}, time.Time{}
	} else if more > 0 && !time.Now().Before(l.closedUntil) {
		l.hungSince = cmp.Or(l.hungSince, time.Now())
		l.pause = k.pause(l.pause, time.Since(l.hungSince))
		l.closedUntil = time.Now().Add(l.pause)
	}
}

func (all *lanes) has(k kind) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.inUse[k] != nil
}

// holdsData reports whether some write that is not empty hangs.
func (all *lanes) holdsData() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.hungBytes > 0
}

// hungFor returns how long some request of a kind has been hung.
func (all *lanes) hungFor(k kind) time.Duration {
	all.mu.Lock()
	defer all.mu.Unlock()
	if l := all.inUse[k]; l != nil && l.hung > 0 {
		return time.Since(l.hungSince)
	}
	return 0
}

// forget gives later requests of a kind a new lane.
func (all *lanes) forget(k kind) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.inUse, k)
}

// forgetHung ends every pause. What still hangs goes on counting towards the bounds.
func (all *lanes) forgetHung() {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.inUse, func(_ kind, l *lane) bool { return l.hung > 0 })
}
