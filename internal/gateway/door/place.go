package door

import (
	"sync/atomic"
	"time"
)

// A Place is held by a request from when it is let in until it ends or begins to wait. One that is
// not left lapses after one or two MaxWait, so that requests stuck on a disk do not close their lane.
type Place struct {
	door       *Door
	generation atomic.Pointer[atomic.Int32]
}

func (p *Place) take(l *Lane) {
	l.young.Add(1)
	p.door = l.door
	p.generation.Store(l.young)
}

// Leave gives the place up, if it is held.
func (p *Place) Leave() {
	if generation := p.generation.Swap(nil); generation != nil {
		generation.Add(-1)
		p.door.rouse()
	}
}

func (l *Lane) held() int { return int(l.young.Load() + l.old.Load()) }

func (d *Door) age(now time.Time) {
	if now.Sub(d.agedAt) < MaxWait {
		return
	}
	d.agedAt = now
	for _, l := range d.lanes {
		l.young, l.old = new(atomic.Int32), l.young
	}
}

// awaitPlace sleeps if every ticket lacks a place, until that may have changed or a sweep is due.
func (d *Door) awaitPlace(places int) {
	d.stalled.Store(true) // first, so that no Leave goes unnoticed
	defer d.stalled.Store(false)
	d.mu.Lock()
	next := d.next(places)
	d.mu.Unlock()
	if next == nil {
		select {
		case <-d.wake:
		case <-time.After(sweepEvery):
		}
	}
}

func (d *Door) rouse() {
	if d.stalled.Load() {
		select {
		case d.wake <- struct{}{}:
		default:
		}
	}
}
