package peer

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"math/big"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
)

func dialOnly(_ *node, c *Config) { c.Listen = "" }

func TestANonMemberThatOnlyDialsCanSendAndBeCalled(t *testing.T) {
	t.Parallel()
	signer, gateway := start(t, 1), start(t, 2, dialOnly)
	gateway.Want([]Member{signer.member()})
	awaitLink(gateway, signer)

	batch := string(bytes.Repeat([]byte("transfer"), 100_000))
	gateway.Send(signer.key, Bulk, []byte(batch))
	signer.awaitFrame(batch)
	reply, err := signer.Call(t.Context(), gateway.key, []byte("block"), MaxReplyBytes)
	require.NoError(t, err)
	require.Equal(t, "block", string(reply))
}

func TestHalfOpenHandshakesInAMembersNameDoNotKeepItOut(t *testing.T) {
	t.Parallel()
	a, b := start(t, 1), start(t, 2)
	b.Want([]Member{{Key: a.key}})
	b.admission.nonMembers.SetLimit(0)
	b.admission.nonMembers.SetBurst(0) // as if a flood had spent it all

	for i := range maxPendingConns + 100 {
		conn, err := net.Dial("tcp", b.Address())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		if i < 2*memberHandshakeBurst {
			_, err = conn.Write(slices.Concat(a.key[:], make([]byte, len(pass{}))))
			require.NoError(t, err)
		}
	}
	b.admission.mu.Lock()
	require.LessOrEqual(t, b.admission.waitQueue.Len(), maxPendingConns)
	b.admission.mu.Unlock()

	dial := func(from *node) error {
		return from.dial(t.Context(), &member{Member: b.member(), passes: func() (passes, error) { return from.id.passes(b.key) }})
	}
	require.Error(t, dial(start(t, 3)))
	require.NoError(t, dial(a))
}

// crowd fills a mesh that has no sockets with non-members from one origin, oldest first.
func crowd(t *testing.T, origin netip.Prefix) (*Mesh, []*link) {
	m := &Mesh{ctx: t.Context(), links: map[ledger.Key]*link{}, uplink: newUplink()}
	var links []*link
	for i := range maxNonMembers {
		l := &link{key: publicKey(i), origin: origin, born: time.Unix(int64(i), 0)}
		l.ctx, l.drop = context.WithCancelCause(t.Context())
		for lane := range laneCount {
			l.queues[lane] = newQueue(maxQueuedBytes[lane])
		}
		l.nonMember.Store(true)
		m.links[l.key], links = l, append(links, l)
	}
	return m, links
}

func TestACrowdOfNonMembersKeepsOutOnlyItsOwn(t *testing.T) {
	crowded, elsewhere := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)}
	m, links := crowd(t, originOf(crowded))
	newcomer := publicKey(maxNonMembers)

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

func TestNonMembersThatDoNotReadTheirRepliesAreShed(t *testing.T) {
	m, links := crowd(t, netip.Prefix{})
	reply := make([]byte, MaxReplyBytes)
	for _, l := range links[1 : 10+maxNonMemberQueuedBytes/MaxReplyBytes] {
		l.queues[calls].push(message{body: reply})
	}
	links[0].queues[calls].push(message{body: reply[:1<<20]})
	m.shed()

	var totalBytes int
	for _, l := range m.liveLinks() {
		totalBytes += l.queuedBytes()
	}
	require.LessOrEqual(t, totalBytes, maxNonMemberQueuedBytes)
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

func TestANonMembersWordAloneAllocatesLittle(t *testing.T) {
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
		m.body, err = readBody(iotest.HalfReader(bytes.NewReader(raw[headerBytes:])), size, 2)
		if err == nil {
			require.Equal(t, raw[:headerBytes+size], append(m.appendHeader(nil), m.body...))
		}
	})
}

// hog starts non-members that each keep as many calls open as they may.
func hog(t *testing.T, victim *node, nonMembers int) {
	for i := range nonMembers {
		n := start(t, 100+i, dialOnly)
		n.Want([]Member{victim.member()})
		awaitLink(n, victim)
		for range MaxCalls {
			go func() {
				for t.Context().Err() == nil {
					_, _ = n.Call(t.Context(), victim.key, []byte("dear"), MaxReplyBytes)
				}
			}()
		}
	}
}

func TestNonMembersWithDearCallsDoNotKeepAnotherWaiting(t *testing.T) {
	t.Parallel()
	var dear atomic.Int64
	signer := start(t, 1, func(n *node, _ *Config) {
		n.serve = func(_ context.Context, request []byte) ([]byte, error) {
			if string(request) == "dear" {
				dear.Add(1)
				time.Sleep(20 * time.Millisecond)
			}
			return binary.BigEndian.AppendUint64(nil, uint64(dear.Load())), nil
		}
	})
	const hogs = 8
	began := time.Now()
	hog(t, signer, hogs)
	gateway := start(t, 2, dialOnly)
	gateway.Want([]Member{signer.member()})
	awaitLink(gateway, signer)
	signer.await("every hog to be served", func() bool { return dear.Load() > 2*hogs })

	before := dear.Load()
	reply, err := gateway.Call(t.Context(), signer.key, []byte("cheap"), MaxReplyBytes)
	require.NoError(t, err)
	require.Less(t, int64(binary.BigEndian.Uint64(reply))-before, int64(hogs*MaxCalls/2), "it waited for its turn in one line")
	require.Less(t, time.Duration(dear.Load())*20*time.Millisecond, time.Since(began)/nonMembersShare[calls]+time.Second/4)
}

func TestNonMembersTogetherGetABoundedShareOfTimeWhateverTheySend(t *testing.T) {
	t.Parallel()
	const each = 5 * time.Millisecond
	signer := start(t, 1, func(n *node, _ *Config) { n.inspect = func([]byte) { time.Sleep(each) } })
	began := time.Now()
	for i := range 4 {
		n := start(t, 100+i, dialOnly)
		n.Want([]Member{signer.member()})
		awaitLink(n, signer)
		for range 100 {
			n.Send(signer.key, Votes, []byte("dear"))
		}
	}
	const frames = 40
	signer.await("some frames", func() bool { return len(signer.frames) >= frames })
	require.Greater(t, time.Since(began), frames*each*nonMembersShare[Votes]/2)
}

func TestMembersThatDoNotReadTheirRepliesAreShed(t *testing.T) {
	const members = 200
	m, links := crowd(t, netip.Prefix{})
	reply := make([]byte, MaxReplyBytes)
	for _, l := range links[:members] {
		l.nonMember.Store(false)
		l.queues[calls].push(message{body: reply})
	}
	m.shed()
	require.Len(t, m.liveLinks(), maxNonMembers-members+maxMemberReplyBytes/(MaxReplyBytes+slotBytes))
}

// Whoever bids is a member until newer bids push it out, and each base block can bring seven new keys.
func TestFormerMembersNeedRoomAsStrangersDo(t *testing.T) {
	crowded, elsewhere := netip.MustParsePrefix("192.0.2.1/32"), netip.MustParsePrefix("192.0.2.2/32")
	m, _ := crowd(t, crowded)
	m.id = new(identity)
	for i, origin := range []netip.Prefix{crowded, crowded, elsewhere} {
		bidder := &link{key: publicKey(maxNonMembers + i), origin: origin}
		bidder.ctx, bidder.drop = context.WithCancelCause(t.Context())
		m.links[bidder.key] = bidder
		m.Want([]Member{{Key: bidder.key}})
		require.Len(t, m.Connected(), maxNonMembers+1)
		m.Want(nil)
		require.Len(t, m.Connected(), maxNonMembers)
		require.Equal(t, origin == elsewhere, bidder.alive())
	}
}

// An anybody signs for a public key of small order, which takes no secret: one in eight at least of the pairs
// (aB, a) is a signature of any message, as crypto/ed25519 checks them.
type anybody ledger.Key

func (a anybody) Public() crypto.PublicKey { return ed25519.PublicKey(a[:]) }

func (a anybody) Sign(random io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	for {
		s, err := scalar.New().SetRandom(random)
		if err != nil {
			return nil, err
		}
		point, _ := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s).MarshalBinary()
		factor, _ := s.MarshalBinary()
		if signature := slices.Concat(point, factor); ed25519.Verify(a[:], message, signature) {
			return signature, nil
		}
	}
}

func TestAKeyForWhichAnyoneCanSignGetsNoLink(t *testing.T) {
	t.Parallel()
	victim := start(t, 1)
	dialAs := func(signer crypto.Signer) error {
		template := &x509.Certificate{SerialNumber: big.NewInt(1)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), privateKey(2))
		require.NoError(t, err)
		stranger := start(t, 2, dialOnly)
		stranger.id.key = ledger.Key(signer.Public().(ed25519.PublicKey))
		stranger.id.tls.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: signer}}
		_ = stranger.dial(t.Context(), &member{Member: victim.member(), passes: func() (passes, error) { return passes{}, nil }})
		_, err = stranger.Call(t.Context(), victim.key, nil, MaxReplyBytes)
		return err
	}
	require.NoError(t, dialAs(privateKey(3)))
	for _, point := range curve.EIGHT_TORSION {
		key, _ := point.MarshalBinary()
		require.ErrorIs(t, dialAs(anybody(key)), ErrNotConnected, "%x", key)
	}
}

// A new ranking changes the members all at once. The links are in a map, so the test tries many orders.
func TestAFormerMemberTakesThePlaceThatANewMemberLeaves(t *testing.T) {
	for range 50 {
		m, strangers := crowd(t, netip.MustParsePrefix("192.0.2.1/32"))
		m.id = new(identity)
		former := &link{key: publicKey(maxNonMembers), origin: netip.MustParsePrefix("192.0.2.2/32")}
		former.ctx, former.drop = context.WithCancelCause(t.Context())
		m.links[former.key] = former
		m.Want([]Member{{Key: strangers[maxNonMembers-1].key}})
		require.Len(t, m.Connected(), maxNonMembers+1)
	}
}
