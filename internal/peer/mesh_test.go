package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/ports"
	"github.com/tallyport/quillway/ledger"
)

// A node is a Mesh with a Handler that records what it hears, and checks the order of it.
type node struct {
	*Mesh
	t       testing.TB
	key     ledger.Key
	inspect func(frame []byte)
	serve   func(ctx context.Context, request []byte) ([]byte, error)

	mu     sync.Mutex
	up     map[ledger.Key]bool
	ups    int
	frames [][]byte
}

func privateKey(i int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, i))
	return ed25519.NewKeyFromSeed(seed[:])
}

func publicKey(i int) ledger.Key { return ledger.KeyOf(privateKey(i)) }

func start(t testing.TB, i int, options ...func(*node, *Config)) *node {
	n := &node{t: t, key: publicKey(i), up: map[ledger.Key]bool{}, inspect: func([]byte) {}}
	n.serve = func(_ context.Context, request []byte) ([]byte, error) { return request, nil }
	config := Config{Key: privateKey(i), Listen: "127.0.0.1:0"}
	for _, option := range options {
		option(n, &config)
	}
	var err error
	n.Mesh, err = Listen(config, n)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, n.Close())
		require.Empty(t, n.up, "Close returned before every Down")
	})
	return n
}

func (n *node) Up(key ledger.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	assert.False(n.t, n.up[key], "Up twice")
	n.up[key] = true
	n.ups++
}

func (n *node) Down(key ledger.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	assert.True(n.t, n.up[key], "Down without Up")
	delete(n.up, key)
}

func (n *node) Receive(from ledger.Key, frame []byte) {
	n.inspect(frame)
	n.mu.Lock()
	defer n.mu.Unlock()
	assert.True(n.t, n.up[from], "Receive without Up")
	n.frames = append(n.frames, frame)
}

func (n *node) Serve(ctx context.Context, _ ledger.Key, request []byte) ([]byte, error) {
	return n.serve(ctx, request)
}

func (n *node) member() Member { return Member{Key: n.key, Address: n.Address()} }

func (n *node) await(what string, condition func() bool) {
	n.t.Helper()
	require.Eventually(n.t, func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return condition()
	}, time.Minute, 2*time.Millisecond, what)
}

func (n *node) awaitFrame(frame string) {
	n.t.Helper()
	n.await(frame, func() bool {
		return slices.ContainsFunc(n.frames, func(got []byte) bool { return string(got) == frame })
	})
}

func awaitLink(a, b *node) {
	a.t.Helper()
	a.await("link", func() bool { return a.up[b.key] })
	b.await("link", func() bool { return b.up[a.key] })
}

// connect has only a dial, so that the link is never one of two.
func connect(a, b *node) {
	b.Want([]Member{{Key: a.key}})
	a.Want([]Member{b.member()})
	awaitLink(a, b)
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	t.Parallel()
	a, b := start(t, 1), start(t, 2)
	connect(a, b)
	var sent [][]byte
	for i, size := range []int{1, 100, flushBytes - headerBytes - 3, 5, flushBytes, MaxBulkFrameBytes, 16 << 10, 7} {
		sent = append(sent, bytes.Repeat([]byte{byte(i)}, size))
		a.Send(b.key, Bulk, sent[i])
	}
	b.await("all frames", func() bool { return len(b.frames) == len(sent) })
	require.Equal(t, sent, b.frames)
	require.Positive(t, a.RoundTrip(b.key))
}

func TestMembersThatDialEachOtherAtOnceEndWithOneLinkEach(t *testing.T) {
	t.Parallel()
	var nodes []*node
	var members []Member
	for i := range 8 {
		nodes = append(nodes, start(t, i))
		members = append(members, nodes[i].member())
	}
	for _, n := range nodes {
		n.Want(members)
	}
	for _, a := range nodes {
		for _, b := range nodes {
			require.Eventually(t, func() bool {
				_, err := a.Call(t.Context(), b.key, []byte("hello"), MaxReplyBytes)
				return a == b || err == nil
			}, time.Minute, time.Millisecond)
		}
		a.await("a full mesh", func() bool { return len(a.up) == len(nodes)-1 })
	}
}

func TestOnlyTheNamedKeyOnTheSameChainGetsALink(t *testing.T) {
	t.Parallel()
	a, b := start(t, 1), start(t, 2)
	foreign := start(t, 3, func(_ *node, c *Config) { c.ChainID[0] = 1 })
	dial := func(from *node, to Member) error {
		return from.dial(t.Context(), &member{Member: to, passes: func() (passes, error) { return passes{}, nil }})
	}
	require.ErrorContains(t, dial(a, foreign.member()), "same genesis")
	require.ErrorContains(t, dial(a, Member{Key: publicKey(9), Address: b.Address()}), "another key")

	impostor := start(t, 4)
	impostor.id.key = a.key
	require.Error(t, dial(impostor, b.member()))
	require.Empty(t, b.Connected())
	require.NoError(t, dial(a, b.member()))
}

func TestARestartedPeerReplacesItsOldLink(t *testing.T) {
	t.Parallel()
	for _, keys := range [][2]int{{1, 2}, {2, 1}} {
		old, b := start(t, keys[0]), start(t, keys[1])
		connect(old, b)
		old.Want(nil) // it keeps its link and its pings, so only the newcomer can end them

		restarted := start(t, keys[0])
		restarted.Want([]Member{b.member()})
		b.await("a second link", func() bool { return b.ups == 2 })
		b.Send(restarted.key, Votes, []byte("welcome back"))
		restarted.awaitFrame("welcome back")
	}
}

func TestAMemberIsDialledAgainWhenItComesBack(t *testing.T) {
	t.Parallel()
	port, err := ports.Find(1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, port.Close()) })
	onPort := func(_ *node, c *Config) { c.Listen = port.Address(0) }
	a, b := start(t, 1), start(t, 2, onPort)
	connect(a, b)
	require.NoError(t, b.Close())
	a.await("Down", func() bool { return !a.up[b.key] })
	awaitLink(a, start(t, 2, onPort))
}

func TestAStuckLaneDelaysNoOtherLaneOrPeerAndItsQueueIsBounded(t *testing.T) {
	t.Parallel()
	a, fast := start(t, 1), start(t, 2)
	stuck := start(t, 3, func(n *node, _ *Config) {
		n.inspect = func(frame []byte) {
			if len(frame) == MaxBulkFrameBytes {
				<-t.Context().Done()
			}
		}
	})
	a.Want([]Member{fast.member(), stuck.member()})
	awaitLink(a, fast)
	awaitLink(a, stuck)

	large := make([]byte, MaxBulkFrameBytes)
	for range 1000 {
		a.Send(stuck.key, Bulk, large)
	}
	require.LessOrEqual(t, a.link(stuck.key).queues[Bulk].size(), maxQueuedBytes[Bulk])

	a.Send(fast.key, Bulk, []byte("chunk"))
	fast.awaitFrame("chunk")
	a.Send(stuck.key, Votes, []byte("vote"))
	stuck.awaitFrame("vote")
	_, err := a.Call(t.Context(), stuck.key, []byte("call"), MaxReplyBytes)
	require.NoError(t, err)
}

func TestEachCallGetsItsOwnReply(t *testing.T) {
	t.Parallel()
	a, b := start(t, 1), start(t, 2)
	connect(a, b)
	var callers sync.WaitGroup
	for i := range 100 {
		callers.Go(func() {
			request := binary.AppendUvarint(nil, uint64(i))
			reply, err := b.Call(t.Context(), a.key, request, MaxReplyBytes)
			assert.NoError(t, err)
			assert.Equal(t, request, reply)
		})
	}
	callers.Wait()
}

func TestACallEndsWithItsReplyARefusalItsContextOrItsLink(t *testing.T) {
	t.Parallel()
	hanging := make(chan struct{})
	a, b := start(t, 1), start(t, 2, func(n *node, _ *Config) {
		n.serve = func(ctx context.Context, request []byte) ([]byte, error) {
			switch string(request) {
			case "large":
				return make([]byte, MaxReplyBytes), nil
			case "hang":
				hanging <- struct{}{}
				<-ctx.Done()
			}
			return nil, errors.New("no such block")
		}
	})
	_, err := a.Call(t.Context(), b.key, nil, MaxReplyBytes)
	require.ErrorIs(t, err, ErrNotConnected)
	connect(a, b)

	reply, err := a.Call(t.Context(), b.key, []byte("large"), MaxReplyBytes)
	require.NoError(t, err)
	require.Equal(t, MaxReplyBytes, len(reply))

	_, err = a.Call(t.Context(), b.key, nil, MaxReplyBytes)
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "no such block")

	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-hanging; cancel() }()
	_, err = a.Call(ctx, b.key, []byte("hang"), MaxReplyBytes)
	require.ErrorIs(t, err, context.Canceled)

	go func() { <-hanging; a.Shun(b.key, time.Hour) }()
	_, err = a.Call(t.Context(), b.key, []byte("hang"), MaxReplyBytes)
	require.ErrorIs(t, err, ErrNotConnected)
}

func TestAShunnedPeerIsRefusedUntilItsTimeIsUp(t *testing.T) {
	t.Parallel()
	a, b := start(t, 1), start(t, 2)
	connect(a, b)
	const period = 500 * time.Millisecond
	began := time.Now()
	b.Shun(a.key, period)
	b.await("a second link", func() bool { return b.ups == 2 })
	require.GreaterOrEqual(t, time.Since(began), period)
}

func TestAPeerIsNotBlamedWhileOurOwnHandlerIsBusy(t *testing.T) {
	t.Parallel()
	busy := make(chan struct{})
	a, b := start(t, 1), start(t, 2, func(n *node, _ *Config) {
		n.inspect = func([]byte) { close(busy); <-t.Context().Done() }
	})
	connect(a, b)
	a.Send(b.key, Votes, []byte("vote"))
	<-busy
	l := b.link(a.key)
	for range 3 * answerBeats {
		l.beat(1)
	}
	require.True(t, l.alive())
}

func TestALinkInUseIsWatchedCloselyAndAnIdleOneCheaply(t *testing.T) {
	beatsToDie := func(k *keepalive) (beats int) {
		for dead := false; !dead; beats++ {
			_, dead = k.beat(false, false, maxRoutineBeats)
		}
		return beats
	}
	var inUse, idle, healthy keepalive
	inUse.used.Store(true)
	require.Equal(t, quietBeats+answerBeats, beatsToDie(&inUse))
	require.Equal(t, maxRoutineBeats+answerBeats, beatsToDie(&idle))

	pings, answered := 0, false
	for range 10 * maxRoutineBeats {
		ping, dead := healthy.beat(answered, answered, maxRoutineBeats)
		require.False(t, dead)
		answered = ping
		if ping {
			pings++
		}
	}
	require.Equal(t, 10, pings)
}

func TestPingsMeasureTheRoundTripWhateverTheClocksAndTheWaits(t *testing.T) {
	const oneWay, skew = 35 * time.Millisecond, time.Hour
	var a, b keepalive
	b.hear(skew+time.Second+oneWay, [pingBytes]byte(a.clocks(time.Second)))
	a.hear(1700*time.Millisecond+oneWay, [pingBytes]byte(b.clocks(skew+1700*time.Millisecond)))
	require.Equal(t, 2*oneWay, a.roundTrip())
}
