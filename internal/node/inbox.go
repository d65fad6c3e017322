package node

import (
	"sync"

	"github.com/tallyport/quillway/internal/tenure"
)

// inbox is the way in to the rules. A full queue makes its senders wait, in the order they came, so
// a peer that floods slows only its own connection.
type inbox struct {
	local     chan tenure.Event // from this node's own parts
	members   chan tenure.Event // from signers and ranked producers
	strangers chan tenure.Event // from anyone else; read only when the others are empty

	opened, closed chan struct{}
	open, close    func()
}

func newInbox() inbox {
	opened, closed := make(chan struct{}), make(chan struct{})
	return inbox{
		local:     make(chan tenure.Event, 256),
		members:   make(chan tenure.Event, 1024),
		strangers: make(chan tenure.Event, 16),
		opened:    opened,
		closed:    closed,
		open:      sync.OnceFunc(func() { close(opened) }),
		close:     sync.OnceFunc(func() { close(closed) }),
	}
}

func (in *inbox) post(event tenure.Event) { in.postTo(in.local, event) }

func (in *inbox) postTo(queue chan<- tenure.Event, event tenure.Event) {
	select {
	case queue <- event:
	case <-in.closed:
	}
}

// ready holds back peers that connect before the node runs. It reports false if it never will.
func (in *inbox) ready() bool {
	select {
	case <-in.opened:
		return true
	default:
	}
	select {
	case <-in.opened:
		return true
	case <-in.closed:
		return false
	}
}

// urgent returns an event that should not wait behind a stranger's, or nil.
func (in *inbox) urgent() tenure.Event {
	select {
	case event := <-in.local:
		return event
	default:
	}
	select {
	case event := <-in.members:
		return event
	default:
		return nil
	}
}
