package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/chain/accounts"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

// A slowNetwork is 200 peers whose answers all take the same long time, as they do over new
// connections from far away. A peer sends what it was asked for, whether or not anyone still waits.
type slowNetwork struct {
	peer.Network
	takes time.Duration
	calls atomic.Int64
}

func (*slowNetwork) Connected() (keys []ledger.Key) {
	for i := range 200 {
		keys = append(keys, ledger.Key{1, byte(i)})
	}
	return keys
}

func (*slowNetwork) RoundTrip(ledger.Key) time.Duration { return 60 * time.Millisecond }

func (n *slowNetwork) Call(ctx context.Context, _ ledger.Key, _ []byte, _ int) ([]byte, error) {
	n.calls.Add(1)
	select {
	case <-time.After(n.takes):
		return []byte("block"), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestSlowAnswersDoNotHaveEveryPeerSendTheSameBlock(t *testing.T) {
	w := newWorld(t, 2)
	n := w.holder(w.honest, 0)
	synctest.Test(t, func(t *testing.T) {
		network := &slowNetwork{takes: 3 * time.Second}
		s := New(Config{Genesis: n.genesis, Chain: n.chain, Tracker: n.tracker, Network: network})
		err := s.ask(t.Context(), question{request: request{kind: kindRun}, parts: []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, bytes: leastRunBytes, take: func(answer) error { return nil }})
		require.NoError(t, err)
		require.LessOrEqual(t, network.calls.Load(), int64(3*10), "three copies of each run")
	})
}

// On a starved machine, checking some hundreds of heads can take longer than peers have to send them.
// This takes real time, since simulated time stands still while the round waits for a mutex.
func TestAnAnswerThatCameInTimeCountsHoweverLongItTakesToCheck(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	n := w.holder(w.honest, 0)
	s := New(Config{Genesis: n.genesis, Chain: n.chain, Tracker: n.tracker, Network: new(slowNetwork)})
	require.NoError(t, s.ask(t.Context(), question{request: request{kind: kindHeads, height: 1}, take: func(answer) error {
		time.Sleep(callLimit + 200*time.Millisecond)
		return nil
	}}))
}

// A narrowLink is shared by all the answers that are on their way, whether or not anyone still waits for them.
type narrowLink struct {
	slowNetwork
	answerBytes, bytesPerSecond int64
	sharing                     atomic.Int64
}

func (n *narrowLink) Call(ctx context.Context, _ ledger.Key, _ []byte, _ int) ([]byte, error) {
	const ticksPerSecond = 10
	came := make(chan struct{})
	n.sharing.Add(1)
	go func() {
		defer close(came)
		defer n.sharing.Add(-1)
		for left := n.answerBytes; left > 0; left -= n.bytesPerSecond / ticksPerSecond / n.sharing.Load() {
			time.Sleep(time.Second / ticksPerSecond)
		}
	}()
	select {
	case <-came:
		return []byte("piece"), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestAHugeAnswerComesOverANarrowLinkHoweverManyPeersHaveIt(t *testing.T) {
	w := newWorld(t, 2)
	n := w.holder(w.honest, 0)
	for _, bytes := range []int{accounts.PieceBytes, maxHeads * usualHeadBytes, maxHeads * usualLinkBytes} {
		for _, speed := range []int64{slowestBytesPerSecond, 3 * slowestBytesPerSecond} {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Hour) // for the copies that are still on their way
				s := New(Config{Genesis: n.genesis, Chain: n.chain, Tracker: n.tracker, Network: &narrowLink{answerBytes: int64(bytes), bytesPerSecond: speed}})
				err := s.ask(t.Context(), question{request: request{kind: kindRun}, bytes: bytes, take: func(answer) error { return nil }})
				require.NoError(t, err, "%d bytes at %d a second", bytes, speed)
			})
		}
	}
}
