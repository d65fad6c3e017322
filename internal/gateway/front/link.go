package front

import "github.com/tallyport/quillway/internal/gateway/front/uplink"

// When the link is full and the processor is not, reads would queue in the network, where payments' answers wait behind them
// and are lost with them. So while the link is paced, the queue of Reads pauses until there is room, and nothing else does.
// Those reads use no credit, which would hold back the payments that share their connections. The excess is refused at sight.
// Only when even refusals have no room does the excess queue, and use credit.

// progress is for uplink.Flow.
func (s *socket) progress() (p uplink.Progress, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.file.Control(func(fd uintptr) { p, ok = uplink.ProgressOf(fd) })
	p.Client = s.conn.client().ID
	return p, ok
}

// waitsForLink reports whether the request's pending work goes at the link's pace.
func (r *Request) waitsForLink() bool { return r.pending.Class == Reads && r.conn.server.link.Paced() }

// linkHasNoRoom reports whether a new read would wait too long. A client with none queued is not refused, since it goes first.
func (r *Request) linkHasNoRoom() bool {
	const usualReadBytes = 1200
	return !r.admitted && r.waitsForLink() &&
		r.conn.server.link.TimeFor(r.queue().Len()*usualReadBytes) > uplink.MaxWait && r.queue().Backlogged(r.Client) > 0
}

// chargeForLink has clients share a full link by the bytes that they read.
func (r *Request) chargeForLink(bytes int) {
	if cost := r.conn.server.link.NoteRead(bytes); cost > 0 {
		r.conn.server.Penalize(r.Client, Reads, cost)
	}
}
