package node

import (
	"sync"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger"
)

const (
	// slotsPerMember bounds the messages of one member that wait at once, and so how many of a
	// liar's an honest vote can find ahead of it. It is more than a signer sends for one block.
	slotsPerMember = 8
	// Under a window the acting producer has producerSlots instead, which is a window's proposals and certificates. Rules that are
	// that late work only on blocks which are certified already, and the syncer hears of that from the end of the queue.
	producerSlots = 4 * ledger.MaxWindow
	// nonMembersShare gives non-members one event in every 64, however busy the members keep the rules.
	nonMembersShare = 64
)

// slots is a semaphore, with a token for each of one member's messages that is waiting.
type slots chan struct{}

// A queuedEvent is an event in the members' queue, with its sender's slots if it took one.
type queuedEvent struct {
	event tenure.Event
	slots slots
}

// take frees the event's slot, and returns the event.
func (q queuedEvent) take() tenure.Event {
	if q.slots != nil {
		<-q.slots
	}
	return q.event
}

// inbox queues events for the rules. A full queue makes its senders wait, in the order they came, so the
// backpressure from a peer that floods slows only its own connection.
type inbox struct {
	local      chan tenure.Event // from this node's own parts
	members    chan queuedEvent  // from signers, producers and listed gateways
	nonMembers chan tenure.Event // from anyone else; mostly read when the others are empty
	producer   slots             // whichever is acting
	looks      int               // calls of urgent, which only the loop makes

	opened, closed chan struct{}
	open, close    func()
}

func newInbox() inbox {
	opened, closed := make(chan struct{}), make(chan struct{})
	return inbox{
		local:      make(chan tenure.Event, 256),
		members:    make(chan queuedEvent, 1024),
		nonMembers: make(chan tenure.Event),
		producer:   make(slots, producerSlots),
		opened:     opened,
		closed:     closed,
		open:       sync.OnceFunc(func() { close(opened) }),
		close:      sync.OnceFunc(func() { close(closed) }),
	}
}

func (in *inbox) post(event tenure.Event) { enqueue(in, in.local, event) }

// postLink keeps news of a link in order with the messages that came over it.
func (in *inbox) postLink(event tenure.Event) { enqueue(in, in.members, queuedEvent{event: event}) }

// postMessage takes the sender's slots, or nil for a non-member.
func (in *inbox) postMessage(message tenure.Received, sender slots) {
	if sender == nil {
		// The network charges a non-member for as long as this takes. The tick is taken only once the
		// rules have dealt with the message.
		enqueue(in, in.nonMembers, tenure.Event(message))
		enqueue(in, in.nonMembers, tenure.Event(tenure.Tick{}))
		return
	}
	if enqueue(in, sender, struct{}{}) { // or the loop would wait for ever to free a slot that was never taken
		enqueue(in, in.members, queuedEvent{message, sender})
	}
}

// enqueue may drop the item once the inbox is closed, and then reports false.
func enqueue[T any](in *inbox, queue chan<- T, item T) bool {
	select {
	case queue <- item:
		return true
	case <-in.closed:
		return false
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

// urgent returns the event that should come next, or nil if at most non-members are waiting.
func (in *inbox) urgent() tenure.Event {
	in.looks++
	if in.looks%nonMembersShare == 0 {
		select {
		case event := <-in.nonMembers:
			return event
		default:
		}
	}
	select {
	case event := <-in.local:
		return event
	default:
	}
	select {
	case queued := <-in.members:
		return queued.take()
	default:
		return nil
	}
}
