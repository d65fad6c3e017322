package liar

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/internal/sys/wait"
	"github.com/tallyport/quillway/ledger"
)

// A meddler adds so many bytes a second to what its host sends, which is too few to fill a link.
const (
	extraBytesPerSecond = 1 << 20
	extraBurstBytes     = 8 << 20
	// frameCostBytes is charged for every extra frame, so that small ones are bounded too.
	frameCostBytes = 256
)

var errRefused = errors.New("a meddler refuses")

// A Meddler mistreats a node's frames, calls and connections, as the seed of a lie of the kind "meddle"
// says. It reads nothing of a frame but its first byte, so a new kind of frame is attacked from the day
// it is added. It is safe for concurrent use.
type Meddler struct {
	plan        atomic.Pointer[plan] // nil while the node is honest
	extra       *rate.Limiter
	connections atomic.Uint64

	mu      sync.Mutex
	deeds   Deeds
	freeAt  map[route]time.Time // when a trickle may let its next frame go
	replies map[byte][]byte     // an earlier one to each kind of request
}

// NewMeddler returns a meddler that changes nothing until it is given a lie.
func NewMeddler() *Meddler {
	return &Meddler{extra: rate.NewLimiter(extraBytesPerSecond, extraBurstBytes), deeds: Deeds{}, freeAt: map[route]time.Time{}, replies: map[byte][]byte{}}
}

// Set follows the newest lie of its kind, if there is one.
func (m *Meddler) Set(lies []Lie) {
	var newest *plan
	for _, lie := range lies {
		if lie.Kind == "meddle" {
			newest = &plan{id: lie.ID, seed: lie.Seed, began: time.Now()}
		}
	}
	if old := m.plan.Load(); old == nil || newest == nil || old.id != newest.id {
		m.plan.Store(newest)
	}
}

// AddDeeds adds what the meddler has done to a liar's deeds.
func (m *Meddler) AddDeeds(deeds Deeds) Deeds {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, counts := range m.deeds {
		deeds[id] = map[string]uint64{}
		for deed, count := range counts {
			deeds[id][deed] = count
		}
	}
	return deeds
}

// choose returns what to do to the next message of a route, and counts it.
func (m *Meddler) choose(r route) move {
	p := m.plan.Load()
	if p == nil {
		return move{}
	}
	chosen := p.move(r, time.Now())
	if chosen.tactic == "" || r.channel != connections && rand.Float64() >= chosen.chance {
		return move{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.deeds[p.id] == nil {
		m.deeds[p.id] = map[string]uint64{}
	}
	m.deeds[p.id][string(r.channel)+"_"+string(chosen.tactic)]++
	if chosen.tactic == trickle && r.channel != connections {
		const longestQueue = time.Minute
		chosen.lag = min(max(time.Until(m.freeAt[r]), 0)+chosen.lag/8, longestQueue)
		m.freeAt[r] = time.Now().Add(chosen.lag)
	}
	return chosen
}

func (m *Meddler) affords(bytes int) bool { return m.extra.AllowN(time.Now(), bytes+frameCostBytes) }

// padded returns a message with bytes added: now and then up to its limit, and mostly far fewer.
func (m *Meddler) padded(message []byte, limit int) []byte {
	room := max(limit-len(message), 0) >> rand.IntN(20)
	if !m.affords(room) {
		room = min(room, 1)
	}
	return append(bytes.Clone(message), bytes.Repeat([]byte{byte(rand.IntN(2) * 0xff)}, room)...)
}

// garbled returns a message cut short, or with a byte changed. Lengths and counts come early, so early
// bytes are chosen most.
func garbled(message []byte) []byte {
	if len(message) < 2 {
		return message
	}
	at, changed := 1+rand.IntN(len(message)-1)>>rand.IntN(8), bytes.Clone(message)
	if rand.IntN(4) == 0 {
		return changed[:at]
	}
	changed[at] = [...]byte{0, 0xff, changed[at] + 1, changed[at] - 1, changed[at] ^ 0x80}[rand.IntN(5)]
	return changed
}

// Connect opens the node's network with the meddler on both sides of it.
func (m *Meddler) Connect(handler peer.Handler, connect func(peer.Handler) (peer.Network, error)) (peer.Network, error) {
	network, err := connect(meddledHandler{handler, m})
	if err != nil {
		return nil, err
	}
	return meddledNetwork{network, m}, nil
}

type meddledNetwork struct {
	peer.Network
	*Meddler
}

func (n meddledNetwork) Send(to ledger.Key, lane peer.Lane, frame []byte) {
	if len(frame) == 0 {
		return
	}
	switch move := n.choose(route{frames, uint64(frame[0]), to, lane == peer.Votes}); move.tactic {
	case drop:
	case delay, trickle:
		time.AfterFunc(move.lag, func() { n.Network.Send(to, lane, frame) })
	case repeat:
		n.Network.Send(to, lane, frame)
		time.AfterFunc(move.lag, func() {
			for i := 0; i < move.copies && n.affords(len(frame)); i++ {
				n.Network.Send(to, lane, frame)
			}
		})
	case misdirect:
		for _, other := range n.Connected() {
			if other == to || n.affords(len(frame)) {
				n.Network.Send(other, peer.Lane(rand.IntN(2)), frame)
			}
		}
	case oversize:
		n.Network.Send(to, lane, n.padded(frame, [...]int{peer.MaxVotesFrameBytes, peer.MaxBulkFrameBytes}[lane]))
	case garble:
		n.Network.Send(to, lane, garbled(frame))
	default:
		n.Network.Send(to, lane, frame)
	}
}

// Call makes other calls beside the host's own, and throws their answers away.
func (n meddledNetwork) Call(ctx context.Context, to ledger.Key, request []byte, maxReplyBytes int) ([]byte, error) {
	if len(request) > 0 {
		move := n.choose(route{channel: calls, kind: uint64(request[0]), peer: to})
		for i := 0; i < move.copies && n.affords(len(request)); i++ {
			other := bytes.Clone(request)
			switch move.tactic {
			case oversize:
				other = n.padded(request, peer.MaxRequestBytes)
			case garble:
				other = garbled(request)
			default:
			}
			time.AfterFunc(rand.N(move.lag), func() {
				ctx, cancel := context.WithTimeout(context.Background(), longestLag)
				defer cancel()
				_, _ = n.Network.Call(ctx, to, other, maxReplyBytes)
			})
		}
	}
	return n.Network.Call(ctx, to, request, maxReplyBytes)
}

type meddledHandler struct {
	peer.Handler
	*Meddler
}

// Receive keeps frames from the host, which then asks for them, or complains, in good faith.
func (h meddledHandler) Receive(from ledger.Key, frame []byte) {
	if h.choose(route{channel: heard, kind: uint64(frame[0]), peer: from}).tactic != drop {
		h.Handler.Receive(from, frame)
	}
}

func (h meddledHandler) Serve(ctx context.Context, from ledger.Key, request []byte) ([]byte, error) {
	reply, err := h.Handler.Serve(ctx, from, request)
	if len(request) == 0 || h.plan.Load() == nil {
		return reply, err
	}
	switch move := h.choose(route{channel: replies, kind: uint64(request[0]), peer: from}); move.tactic {
	case drop:
		wait.For(ctx, time.Minute)
		return nil, errRefused
	case refuse:
		return nil, errRefused
	case delay, trickle:
		wait.For(ctx, move.lag)
	case repeat:
		h.mu.Lock()
		defer h.mu.Unlock()
		reply, h.replies[request[0]] = h.replies[request[0]], reply
	case oversize:
		reply = h.padded(reply, extraBurstBytes/2)
	case garble:
		reply = garbled(reply)
	default:
	}
	return reply, err
}

// Sockets returns sockets whose connections may carry a few bytes at a time. That leaves frames and replies
// unfinished, and the queues of honest senders full.
func (m *Meddler) Sockets(under peer.Sockets) peer.Sockets { return meddledSockets{under, m} }

type meddledSockets struct {
	under peer.Sockets
	*Meddler
}

func (s meddledSockets) Dial(ctx context.Context, address string) (net.Conn, error) {
	return s.wrap(s.under.Dial(ctx, address))
}

func (s meddledSockets) Listen(address string) (net.Listener, error) {
	listener, err := s.under.Listen(address)
	if err != nil {
		return nil, err
	}
	return meddledListener{listener, s.Meddler}, nil
}

type meddledListener struct {
	net.Listener
	*Meddler
}

func (l meddledListener) Accept() (net.Conn, error) { return l.wrap(l.Listener.Accept()) }

func (m *Meddler) wrap(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return meddledConn{conn, m, 2 * m.connections.Add(1)}, nil
}

type meddledConn struct {
	net.Conn
	*Meddler
	number uint64 // of its writing half; its reading half has the next
}

// allowance waits, and says how many of so many bytes one half of the connection may carry now.
func (c meddledConn) allowance(half uint64, bytes int) int {
	const pause = 100 * time.Millisecond
	move := c.choose(route{channel: connections, kind: half})
	if move.tactic == "" {
		return bytes
	}
	time.Sleep(pause)
	return min(bytes, move.copies*move.copies*move.copies)
}

func (c meddledConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.Conn.Write(p[written:][:c.allowance(c.number, len(p)-written)])
		written += n
	}
	return written, err
}

func (c meddledConn) Read(p []byte) (int, error) {
	return c.Conn.Read(p[:c.allowance(c.number+1, len(p))])
}
