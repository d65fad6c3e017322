package peer

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func dialOnly(_ *node, c *Config) { c.Listen = "" }

func TestAStrangerThatOnlyDialsCanSendAndBeCalled(t *testing.T) {
	t.Parallel()
	signer, gateway := start(t, 1), start(t, 2, dialOnly)
	gateway.Want([]Member{signer.member()})
	awaitLink(gateway, signer)

	batch := string(bytes.Repeat([]byte("transfer"), 100_000))
	gateway.Send(signer.key, Bulk, []byte(batch))
	signer.awaitFrame(batch)
	reply, err := signer.Call(t.Context(), gateway.key, []byte("block"))
	require.NoError(t, err)
	require.Equal(t, "block", string(reply))
}

func TestHalfOpenHandshakesInAMembersNameDoNotKeepItOut(t *testing.T) {
	t.Parallel()
	a, b := start(t, 1), start(t, 2)
	b.Want([]Member{{Key: a.key}})
	b.door.strangers.SetLimit(0)
	b.door.strangers.SetBurst(0) // as if a flood had spent it all

	for i := range maxGuests + 100 {
		conn, err := net.Dial("tcp", b.Address())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		if i < 2*memberHandshakeBurst {
			_, err = conn.Write(slices.Concat(a.key[:], make([]byte, len(pass{}))))
			require.NoError(t, err)
		}
	}
	b.door.mu.Lock()
	require.LessOrEqual(t, b.door.line.Len(), maxGuests)
	b.door.mu.Unlock()

	dial := func(from *node) error {
		return from.dial(t.Context(), &member{Member: b.member(), passes: func() (passes, error) { return from.id.passes(b.key) }})
	}
	require.Error(t, dial(start(t, 3)))
	require.NoError(t, dial(a))
}

// crowd fills a mesh that has no sockets with strangers from one origin, oldest first.
func crowd(t *testing.T, origin netip.Prefix) (*Mesh, []*link) {
	m := &Mesh{ctx: t.Context(), links: map[ledger.Key]*link{}}
	var links []*link
	for i := range maxStrangers {
		l := &link{key: publicKey(i), origin: origin, born: time.Unix(int64(i), 0)}
		l.ctx, l.drop = context.WithCancelCause(t.Context())
		for lane := range laneCount {
			l.queues[lane] = newQueue(maxQueuedBytes[lane])
		}
		l.stranger.Store(true)
		m.links[l.key], links = l, append(links, l)
	}
	return m, links
}

func TestACrowdOfStrangersKeepsOutOnlyItsOwn(t *testing.T) {
	crowded, elsewhere := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)}
	m, links := crowd(t, originOf(crowded))
	newcomer := publicKey(maxStrangers)

	_, err := m.admit(newcomer, crowded)
	require.ErrorIs(t, err, errCrowded)

	displaced, err := m.admit(newcomer, elsewhere)
	require.NoError(t, err)
	require.Same(t, links[len(links)-1], displaced)

	m.members = map[ledger.Key]*member{newcomer: {}}
	displaced, err = m.admit(newcomer, crowded)
	require.NoError(t, err)
	require.Nil(t, displaced)
}

func TestStrangersThatDoNotReadTheirRepliesAreShed(t *testing.T) {
	m, links := crowd(t, netip.Prefix{})
	reply := make([]byte, MaxReplyBytes)
	for _, l := range links[1:11] {
		l.queues[calls].push(message{body: reply})
	}
	links[0].queues[calls].push(message{body: reply[:1<<20]})
	m.shedStrangers()

	var totalBytes int
	for _, l := range m.liveLinks() {
		totalBytes += l.queuedBytes()
	}
	require.LessOrEqual(t, totalBytes, maxStrangerQueuedBytes)
	require.True(t, links[0].alive())
}

func TestAPeerThatBreaksTheLimitsLosesItsLink(t *testing.T) {
	t.Parallel()
	for name, bad := range map[string]message{
		"too large":  {kind: kindFrame, body: make([]byte, MaxVotesFrameBytes+1)},
		"empty":      {kind: kindFrame},
		"wrong lane": {kind: kindRequest},
		"short ping": {kind: kindPing, body: []byte{1}},
	} {
		a, b := start(t, 1), start(t, 2)
		connect(a, b)
		a.link(b.key).send(Votes, bad)
		b.await(name, func() bool { return b.ups > 1 })
		require.Empty(t, b.frames)
	}
}

func TestAStrangersWordAloneAllocatesLittle(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readBody(bytes.NewReader(make([]byte, 100)), MaxReplyBytes, upFrontBytes)
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20))
}

func FuzzMessage(f *testing.F) {
	f.Add(uint8(Bulk), append(message{kind: kindFrame, body: []byte("chunk")}.appendHeader(nil), "chunk"...))
	f.Add(uint8(calls), []byte{byte(kindReply), 0, 0, 0, 1, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, lane uint8, raw []byte) {
		if h, err := readHello(bytes.NewReader(raw)); err == nil {
			require.Less(t, h.lane, laneCount)
		}
		if len(raw) < headerBytes {
			return
		}
		m, size, err := parseHeader(Lane(lane)%laneCount, (*[headerBytes]byte)(raw))
		if err != nil {
			return
		}
		if m.body, err = readBody(iotest.HalfReader(bytes.NewReader(raw[headerBytes:])), size, 2); err == nil {
			require.Equal(t, raw[:headerBytes+size], append(m.appendHeader(nil), m.body...))
		}
	})
}
