package front

import (
	"net"
	"time"

	"github.com/tallyport/quillway/internal/gateway/front/fair"
	"github.com/tallyport/quillway/internal/gateway/front/poll"
)

// An HTTP/2 connection that has nothing to read between two frames is parked: it has no goroutine. When bytes come it is a
// task in its queue, and whichever goroutine runs that is its reader. In the middle of a frame the reader waits as any other does,
// and so does that of a connection which package poll cannot take, such as one in simulated time.

// allowParking moves the socket to package poll, if it can.
func (c *conn) allowParking() {
	s := &c.socket
	c.turn.Run = c.takeTurn
	s.mu.Lock()
	defer s.mu.Unlock()
	if tcp, ok := s.tcpConn.(*net.TCPConn); ok && !s.closed && s.drained == nil && s.polled.Adopt(tcp, (*parkedConn)(c)) == nil {
		s.file = &s.polled
	}
}

// readFrames reads until the connection is parked or has ended. It gives back the slot that it has been lent, if it still has it.
func (c *conn) readFrames(lender *fair.Slot) {
	s := &c.socket
	for c.streams.Serve() {
		s.slot.PassTo(lender)
		if s.polled.Park() {
			return
		}
		lender.Release() // more has come, which must wait for another turn
	}
	s.slot.PassTo(lender)
	s.afterBacklog(c.close)
}

func (c *conn) takeTurn(slot *fair.Slot) {
	s := &c.socket
	slot.PassTo(&s.slot)
	s.queued.Store(false)
	s.hasTurn = true
	c.readFrames(slot)
}

// parkedConn is a connection as package poll sees it.
type parkedConn conn

func (p *parkedConn) Wake(now time.Time) poll.Queue {
	c, s := (*conn)(p), &p.socket
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended {
		go c.readFrames(new(fair.Slot))
		return nil
	}
	s.arrivedAt, s.behind = now, false
	c.turn.Client, c.turn.Order = c.client(), s.chooseTurn(false)
	s.queued.Store(true)
	c.turnQueue = c.server.queues[s.class]
	c.turnQueue.Add(&c.turn)
	return c.turnQueue
}

// forgoTurn is for a connection that has ended. Nobody is charged for that, so it may not keep its memory until its turn comes.
func (c *conn) forgoTurn() {
	if c.turnQueue != nil && c.turnQueue.Remove(&c.turn) {
		go c.readFrames(new(fair.Slot))
	}
}
