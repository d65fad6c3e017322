package front

import (
	"container/list"
	"sync"
)

// An Event happens once, and then resumes the requests that wait for it, in the order they came. The
// zero Event is ready for use.
type Event struct {
	mu      sync.Mutex
	fired   bool
	waiting list.List // of *Request
}

// Fire queues every request that waits. One that comes later is queued at once.
func (e *Event) Fire() {
	const dispatchEvery = 256
	e.mu.Lock()
	first, again := e.waiting.Front(), e.fired
	e.fired = true // so nobody else touches the list
	e.mu.Unlock()
	if again || first == nil {
		return
	}
	var server *Server
	for count, element := 1, first; element != nil; count, element = count+1, element.Next() {
		r := element.Value.(*Request)
		r.wake(e)
		server, element.Value = r.conn.server, nil
		if count%dispatchEvery == 0 {
			server.dispatch()
		}
	}
	server.dispatch()
	e.waiting.Init()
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
