package peer

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// silent makes a node that announces each call and never answers it, so that a test can write the answer by hand.
func silent(asked chan<- struct{}) func(*node, *Config) {
	return func(n *node, _ *Config) {
		n.serve = func(ctx context.Context, _ []byte) ([]byte, error) {
			asked <- struct{}{}
			<-ctx.Done()
			return nil, ctx.Err()
		}
	}
}

// answerByHand begins a reply of some size to the first call on a link, and sends a part of it.
func answerByHand(t *testing.T, from, to *node, size int, part []byte) {
	w := from.link(to.key).wires[calls]
	require.NoError(t, w.flush(message{kind: kindReply, call: 1, body: make([]byte, size)}.appendHeader(nil)))
	_, _ = w.Write(part) // the link may be gone already
}

func liveHeapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first leaves what was in a sync.Pool
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// It runs in simulated time, since a link whose frame stays unfinished ends after a few seconds, and so frees anything.
func TestAnUnfinishedReplyIsFreedWhenItsCallerGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const strangers, replyBytes = 8, 4 << 20
		var network pipeNetwork
		victim, asked := start(t, 1, network.carry), make(chan struct{})
		before := liveHeapBytes()
		for i := range strangers {
			stranger := start(t, 100+i, network.carry, dialOnly, silent(asked))
			stranger.Want([]Member{victim.member()})
			awaitLink(stranger, victim)

			ctx, giveUp := context.WithCancel(t.Context())
			go func() {
				<-asked
				answerByHand(t, stranger, victim, replyBytes, make([]byte, replyBytes-1))
				giveUp()
			}()
			_, err := victim.Call(ctx, stranger.key, nil, replyBytes)
			require.ErrorIs(t, err, context.Canceled)
		}
		require.Less(t, liveHeapBytes()-before, strangers*replyBytes/4)
		time.Sleep(beatInterval / 2)
		require.Len(t, victim.Connected(), strangers)
		require.Equal(t, strangers, victim.timesUp(), "giving up costs no link")
	})
}

func TestAPeerThatBeginsALargerReplyThanWasAskedForLosesItsLink(t *testing.T) {
	t.Parallel()
	asked := make(chan struct{})
	a, b := start(t, 1), start(t, 2, silent(asked))
	connect(a, b)
	go func() {
		<-asked
		answerByHand(t, b, a, 101, make([]byte, 101))
	}()
	_, err := a.Call(t.Context(), b.key, nil, 100)
	require.ErrorIs(t, err, ErrNotConnected)
}

func TestAnHonestPeerRefusesACallWhoseReplyWouldNotFit(t *testing.T) {
	t.Parallel()
	a, b := start(t, 1), start(t, 2)
	connect(a, b)
	_, err := a.Call(t.Context(), b.key, []byte("echo"), 3)
	require.ErrorIs(t, err, ErrRefused)
	reply, err := a.Call(t.Context(), b.key, []byte("echo"), 4)
	require.NoError(t, err)
	require.Equal(t, "echo", string(reply))
}

// Calls are numbered in order, so a peer can begin a reply of any size before the call that it will be taken for.
func TestAReplyThatBeganBeforeItsCallIsNotTakenForItsAnswer(t *testing.T) {
	table, early := newCallTable(), message{kind: kindReply, call: 1}
	require.NoError(t, table.expect(early, MaxReplyBytes))
	id, _ := table.open(100)
	require.Equal(t, early.call, id)
	_, _ = answerWriter{&table, id}.Write(make([]byte, 1000))
	require.Empty(t, table.waiting[id].body)
	require.False(t, table.finish(early))
}
