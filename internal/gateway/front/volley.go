package front

import (
	"time"

	"github.com/tallyport/quillway/internal/gateway/front/fair"
	"github.com/tallyport/quillway/internal/gateway/front/h2"
)

// longestVolley is how long a volley keeps its slot, and holds its first reply back.
const longestVolley = time.Millisecond

// A volley is the replies that one event owes one client on one HTTP/2 connection. They share a turn and a write, which
// is most of a reply's cost. That helps the connections of a backend or an edge, and not a wallet that has one payment open.
type volley struct {
	task    fair.Task
	streams *h2.Conn
	queue   *fair.Queue
	left    []*Request // one that has since been seized is passed over
}

// byConnection groups requests that could share a volley, in the order of the first of each.
func byConnection(requests []waker) (groups [][]waker) {
	type key struct {
		conn   *conn
		client fair.Client
	}
	places := map[key]int{}
	for i, r := range requests {
		if place, ok := places[key{r.conn, r.Client}]; ok {
			groups[place] = append(groups[place], r)
		} else {
			places[key{r.conn, r.Client}], groups = len(groups), append(groups, requests[i:i+1:i+1])
		}
	}
	return groups
}

// wakeTogether queues such a group, whose event has fired. Its caller dispatches.
func wakeTogether(group []waker) {
	first := group[0]
	stream, ok := first.out.(*h2.Stream)
	if !ok || len(group) == 1 {
		for _, r := range group {
			r.wake(r.by, nil)
		}
		return
	}
	v := &volley{streams: stream.Conn(), queue: first.conn.server.queues[Replies], left: make([]*Request, 0, len(group))}
	for _, r := range group {
		if r.wake(r.by, v) {
			v.left = append(v.left, r.Request)
		}
	}
	if len(v.left) > 0 {
		v.task = fair.Task{Client: first.Client, Run: v.run}
		v.queue.Add(&v.task)
	}
}

// run goes on until its time is up, or one of its requests blocks. The rest then wait for another turn.
func (v *volley) run(slot *fair.Slot) {
	turn := &volleyTurn{volley: v}
	v.streams.Cork()
	for first := true; !turn.ended && len(v.left) > 0 && (first || slot.HeldFor() < longestVolley); first = false {
		r := v.left[0]
		v.left[0], v.left = nil, v.left[1:]
		r.runInVolley(turn, slot)
	}
	turn.end()
}

// A volleyTurn belongs to the goroutine that runs it. Once it has ended, the volley may be another's.
type volleyTurn struct {
	*volley
	ended bool
}

func (t *volleyTurn) end() {
	if t == nil || t.ended {
		return
	}
	t.ended = true
	t.streams.Uncork()
	if len(t.left) > 0 {
		t.queue.Add(&t.task)
		t.queue.Dispatch()
	}
}
