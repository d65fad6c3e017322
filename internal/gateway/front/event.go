package front

import (
	"container/list"
	"slices"
	"sync"
)

// An Event happens once, and then resumes the requests that wait for it, in the order in which their
// connections came. The zero Event is ready for use.
type Event struct {
	mu      sync.Mutex
	fired   bool
	waiting list.List // of *Request
}

// Fire queues every request that waits. One that comes later is queued at once.
func (e *Event) Fire() { FireAll([]*Event{e}) }

// FireAll fires events of one server as if they were one, so that the replies of a connection share their writes.
func FireAll(events []*Event) {
	const dispatchEvery = 256
	var requests []waker
	for _, e := range events {
		requests = e.take(requests)
	}
	if len(requests) == 0 {
		return
	}
	server, woken := requests[0].conn.server, 0
	for _, group := range byConnection(requests) {
		wakeTogether(group)
		if woken += len(group); woken >= dispatchEvery {
			server.dispatch()
			woken = 0
		}
	}
	server.dispatch()
}

// A waker is a request, and the event that has fired for it.
type waker struct {
	*Request
	by *Event
}

// take marks an event as fired, and appends those who waited.
func (e *Event) take(requests []waker) []waker {
	e.mu.Lock()
	first, again := e.waiting.Front(), e.fired
	e.fired = true // so nobody else touches the list
	e.mu.Unlock()
	if again || first == nil {
		return requests
	}
	requests = slices.Grow(requests, e.waiting.Len())
	for element := first; element != nil; element = element.Next() {
		requests, element.Value = append(requests, waker{element.Value.(*Request), e}), nil
	}
	e.waiting.Init()
	return requests
}

// Waiting is how many requests wait for an event that has yet to fire.
func (e *Event) Waiting() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.waiting.Len()
}

// HasFired reports whether Fire has been called.
func (e *Event) HasFired() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.fired
}

// add returns nil if the event has fired.
func (e *Event) add(r *Request) *list.Element {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.fired {
		return nil
	}
	return e.waiting.PushBack(r)
}

func (e *Event) remove(element *list.Element) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.fired {
		e.waiting.Remove(element)
	}
}
