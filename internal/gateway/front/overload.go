package front

import (
	"time"

	"github.com/tallyport/quillway/internal/gateway/front/fair"
)

// Credit keeps what a server cannot read yet at the client.
//
// Refusing the excess does not work, because a refusal costs a fifth of a payment. Nor does leaving it in the
// sockets: each unread transfer strands its sender's later nonces, which time out and are sent again. So an
// HTTP/2 connection may have only so many streams whose work has not begun, whether they are unread or wait for
// a slot. That number is its credit. It falls to leastCredit when the connection's bytes wait for maxLag, or a
// request waits so long for a slot. It grows by one for each that begins sooner, and fourfold while it
// goes unused. The fair queue serves a client with little to say at once, so only a flood loses its credit.
const (
	leastCredit = 8
	maxLag      = 250 * time.Millisecond
	mostLag     = time.Second
)

// firstCredit is small for a client whose other requests are waiting, since one that is held back opens more. It is
// small for everyone while a crowd waits to be read.
func (c *conn) firstCredit() int32 {
	if c.server.queues[transport].Len() > MaxConnectionStreams {
		return leastCredit
	}
	for _, class := range []Class{transport, crowding, Reads, Submissions} {
		if c.server.queues[class].Backlogged(c.client()) > maxLag/10 {
			return leastCredit
		}
	}
	return MaxConnectionStreams
}

// noteLag is told, after each read, how long ago the connection was last read to its end.
func (c *conn) noteLag(lag time.Duration) {
	c.lagging.Store(lag > maxLag)
	c.swamped.Store(lag > mostLag)
	if lag > maxLag {
		c.loseCredit(lag)
	}
}

// loseCredit is told how late some of the connection's work began. If there are thousands of connections, even leastCredit for
// each is more than can begin before it times out. So credit falls further, in proportion, until work waits for about mostLag.
func (c *conn) loseCredit(late time.Duration) {
	credit := min(c.credit.Load(), leastCredit)
	c.credit.Store(max(int32(time.Duration(credit)*mostLag/max(late, mostLag)), 1))
}

// unusedCredit is below 0 for a connection that was read very late. Its client gives up on requests that have been read, and
// would otherwise send as many again, which are read as late. So it would never have fewer open, and never hear of any.
func (c *conn) unusedCredit() int {
	if c.swamped.Load() {
		return -1
	}
	return int(max(c.credit.Load()-c.unbegun.Load(), 0))
}

// noteQueued counts a request that waits for its first slot. It costs nothing on a connection that a proxy shares
// among its clients, or one of them could use up the credit of all.
func (c *conn) noteQueued(class Class) {
	if c.forwards {
		return
	}
	c.unbegun.Add(1)
	if class == Reads {
		c.unbegunReads.Add(1)
	}
}

// noteBegun is told how long such a request waited, whether or not it got a slot.
func (c *conn) noteBegun(class Class, waited time.Duration) {
	if c.forwards {
		return
	}
	c.unbegun.Add(-1)
	if class == Reads {
		c.unbegunReads.Add(-1)
	}
	if waited <= maxLag {
		c.earnCredit()
	} else {
		c.loseCredit(waited)
	}
}

func (c *conn) earnCredit() {
	if !c.lagging.Load() && c.credit.Load() < MaxConnectionStreams {
		c.credit.Add(1)
	}
}

// regainCredit is for a connection that has opened no stream lately, unless that is because it has not been read. One that was
// swamped first gets back the credit that it has, since its client may have nothing to send that could be read in time.
func (c *conn) regainCredit() {
	if c.socket.queued.Load() || c.unbegun.Load() > 0 {
		return
	}
	if !c.swamped.Swap(false) {
		c.credit.Store(min(4*c.credit.Load(), MaxConnectionStreams))
	}
}

// readingClass is the queue in which the connection waits to be read. Credit cannot stop a flood that gives up on its reads
// and sends new ones, and thousands of such connections would make every round of the queue take seconds. So they wait
// apart from the wallets, which have a read or two open at most.
func (c *conn) readingClass() Class {
	if c.unbegunReads.Load() >= leastCredit/2 {
		return crowding
	}
	return transport
}

// MustQueue reports whether a read that Handler.Serve could answer at once should take a slot instead. It should when
// there is too little time or bandwidth for everything, since only in a queue does it give way to payments, and use credit.
//
// But a queued read costs a little more. So only reads that are very late begin a queue, and the replies of one block do not.
func (r *Request) MustQueue() bool {
	const veryLate = 400 * time.Millisecond
	link, queued := &r.conn.server.link, r.conn.server.queues[Reads].Len()
	return r.Began.Sub(r.conn.socket.arrivedAt) > veryLate || queued > MaxConnectionStreams || link.Busy() || queued > 0 && link.Paced()
}

// SetBehind says whether the process is behind with work that must come before its clients', such as
// following the chain. The longer that lasts, the less time clients get.
func (s *Server) SetBehind(behind bool) {
	if behind {
		s.behindSince.CompareAndSwap(nil, new(time.Now()))
	} else {
		s.behindSince.Store(nil)
	}
}

// Behind is for how long the process has been behind, or 0.
func (s *Server) Behind() time.Duration {
	if since := s.behindSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Backlogged is for how long payments or their replies have been waiting for a slot without a break, or 0.
func (s *Server) Backlogged() time.Duration {
	return max(s.queues[transport].BusyFor(), s.queues[Submissions].BusyFor(), s.queues[Replies].BusyFor())
}

// rest is how long a slot stays idle after it has worked for a client. Go's scheduler has no priorities, so
// this is how new work gives way: everyone's to a process that is behind, and a client's to its own replies.
// Replies hold back only their own client, since a client can choose how many there are.
//
// A client's reads also give way to its unread bytes and its submissions. A wallet reads before it pays, so a flood of
// wallets would otherwise spend the gateway's time on payments that it then has no time to take. So do its handshakes, since a
// client that is told to send less may open more connections instead.
//
// For example, 400 ms behind, a slot rests for three times as long as it worked. Clients always keep an eighth of
// the slots' time, because it may be the network that the process is waiting for.
func (s *Server) rest(class Class, client fair.Client, worked time.Duration) time.Duration {
	const step, mostSteps, longest = 100 * time.Millisecond, 7, 50 * time.Millisecond
	behind := max(s.Behind(), s.queues[Replies].Backlogged(client))
	if class == Reads || class == handshakes {
		behind = max(behind, s.queues[transport].Backlogged(client), s.queues[crowding].Backlogged(client), s.queues[Submissions].Backlogged(client))
	}
	return min(worked*min(max(behind/step-1, 0), mostSteps), longest)
}
