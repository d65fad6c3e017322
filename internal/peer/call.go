package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyport/quillway/ledger"
)

const (
	// maxCalls bounds the calls in flight to one peer; more wait their turn.
	maxCalls = 8
	// maxServing bounds the calls served for one peer. It leaves room for some whose caller gave up.
	maxServing = 2 * maxCalls
	// serveLimit ends the context of a call whose caller has surely given up.
	serveLimit = time.Minute
)

// ErrRefused is wrapped in Call's error when the peer answered with an error of its own.
var ErrRefused = errors.New("the peer refused the call")

var errBusy = errors.New("busy; ask another peer, or try again")

// Call implements Network.
func (m *Mesh) Call(ctx context.Context, to ledger.Key, request []byte) ([]byte, error) {
	if len(request) > MaxRequestBytes {
		return nil, fmt.Errorf("a request of %d bytes is over the limit of %d", len(request), MaxRequestBytes)
	}
	l := m.link(to)
	if !l.alive() {
		return nil, ErrNotConnected
	}
	select {
	case l.calls.slots <- struct{}{}:
		defer func() { <-l.calls.slots }()
		return l.call(ctx, request)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *link) call(ctx context.Context, request []byte) ([]byte, error) {
	id, answered := l.calls.open()
	defer l.calls.forget(id)
	if !l.send(calls, message{kind: kindRequest, call: id, body: request}) {
		return nil, errBusy
	}
	select {
	case answer := <-answered:
		if answer.kind == kindRefusal {
			return nil, fmt.Errorf("%w: %q", ErrRefused, answer.body)
		}
		return answer.body, nil
	case <-l.ctx.Done():
		return nil, ErrNotConnected
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// serve answers a request without holding up the lane's reader.
func (l *link) serve(request message) {
	if l.serving.Add(1) > maxServing {
		l.serving.Add(-1)
		l.refuse(request.call, errBusy)
		return
	}
	l.mesh.workers.Go(func() {
		reply, err := l.answer(request.body)
		l.serving.Add(-1)
		if err != nil {
			l.refuse(request.call, err)
		} else if !l.send(calls, message{kind: kindReply, call: request.call, body: reply}) {
			l.refuse(request.call, errBusy)
		}
		if l.queues[calls].size() > MaxBulkFrameBytes {
			l.mesh.shed()
		}
	})
}

func (l *link) answer(request []byte) (reply []byte, err error) {
	ctx, cancel := context.WithTimeout(l.ctx, serveLimit)
	defer cancel()
	work := func() int {
		reply, err = l.mesh.handler.Serve(ctx, l.key, request)
		return len(reply)
	}
	if !l.nonMember.Load() {
		work()
	} else if l.forNonMember(ctx, calls, l.mesh.nonMemberCalls, work) != nil {
		return nil, errBusy
	}
	if len(reply) > MaxReplyBytes {
		return nil, errors.New("the reply is too large; ask for less")
	}
	return reply, err
}

func (l *link) refuse(call uint32, reason error) {
	text := []byte(reason.Error())
	l.send(calls, message{kind: kindRefusal, call: call, body: text[:min(len(text), maxRefusalBytes)]})
}

// A callTable pairs answers with the calls that wait for them.
type callTable struct {
	slots chan struct{}

	mu      sync.Mutex
	last    uint32
	waiting map[uint32]chan message
}

func newCallTable() callTable {
	return callTable{slots: make(chan struct{}, maxCalls), waiting: map[uint32]chan message{}}
}

func (t *callTable) open() (uint32, <-chan message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last++
	t.waiting[t.last] = make(chan message, 1)
	return t.last, t.waiting[t.last]
}

func (t *callTable) awaits(id uint32) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.waiting[id] != nil
}

func (t *callTable) answer(m message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if answered := t.waiting[m.call]; answered != nil {
		answered <- m
		delete(t.waiting, m.call)
	}
}

func (t *callTable) forget(id uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.waiting, id)
}
