package peer_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/wan"
	"github.com/tallyport/quillway/internal/peer"
	"github.com/tallyport/quillway/ledger"
)

const oneWay = 50 * time.Millisecond

// A site is a node that answers each call with as many bytes as it asks for, and times the frames that it gets.
type site struct {
	*peer.Mesh
	key          ledger.Key
	slowestFrame atomic.Int64
	fetchedBytes atomic.Int64
	downs        atomic.Int64
	dawdles      atomic.Bool  // it takes as long over a frame as there is until the next
	starved      atomic.Int64 // unless it is 0, it runs for only every other starvedFor, and this much later than others
}

const starvedFor = 100 * time.Millisecond

var zeros = make([]byte, peer.MaxReplyBytes)

func (*site) Up(ledger.Key)     {}
func (s *site) Down(ledger.Key) { s.downs.Add(1) }
func (s *site) Receive(_ ledger.Key, frame []byte) {
	if s.dawdles.Load() {
		time.Sleep(time.Second / 2)
	}
	if shift := s.starved.Load(); shift != 0 {
		time.Sleep(starvedFor - time.Duration(time.Now().UnixNano()+shift)%(2*starvedFor))
	}
	s.slowestFrame.Store(max(s.slowestFrame.Load(), time.Now().UnixNano()-int64(binary.BigEndian.Uint64(frame))))
}

func (*site) Serve(_ context.Context, _ ledger.Key, request []byte) ([]byte, error) {
	return zeros[:binary.BigEndian.Uint32(request)], nil
}

func (s *site) fetch(ctx context.Context, from *site, bytes int) error {
	reply, err := s.Call(ctx, from.key, binary.BigEndian.AppendUint32(nil, uint32(bytes)), bytes)
	s.fetchedBytes.Add(int64(len(reply)))
	return err
}

// A star is one server on a limited uplink, and callers with fast links. A caller with no weight is a stranger.
type star struct {
	server  *site
	callers []*site
	ctx     context.Context
	calls   sync.WaitGroup
}

func playStar(t *testing.T, mbit int, weights []uint64, play func(*testing.T, *star)) {
	synctest.Test(t, func(t *testing.T) {
		defer wan.Simulate()()
		ctx, cancel := context.WithCancel(t.Context())
		s, conditions := &star{ctx: ctx}, wan.Conditions{Slow: []wan.Slow{{Nodes: []string{"0"}, DelayMS: int(oneWay.Milliseconds())}}}
		for i := range len(weights) + 1 {
			conditions.Nodes = append(conditions.Nodes, wan.Node{Name: fmt.Sprint(i), Key: ledger.KeyOf(ledger.DevKey(uint64(i))), Address: fmt.Sprint(i)})
		}
		var members []peer.Member
		for i, node := range conditions.Nodes {
			sockets := wan.New(node.Name, wan.Simulated().Host(netip.AddrFrom4([4]byte{127, 1, 0, byte(i)}), mbit*max(0, 1-i)))
			sockets.Set(conditions)
			n := &site{key: node.Key}
			mesh, err := peer.Listen(peer.Config{Key: ledger.DevKey(uint64(i)), Listen: node.Address, Sockets: sockets}, n)
			require.NoError(t, err)
			defer mesh.Close()
			if n.Mesh = mesh; i == 0 {
				s.server = n
				continue
			}
			n.Want([]peer.Member{{Key: s.server.key, Address: "0"}})
			if s.callers = append(s.callers, n); weights[i-1] > 0 {
				members = append(members, peer.Member{Key: n.key, Weight: weights[i-1]})
			}
		}
		s.server.Want(members)
		time.Sleep(20 * time.Second)
		require.Len(t, s.server.Connected(), len(weights))
		defer s.calls.Wait()
		defer cancel()
		play(t, s)
	})
}

// keepFetching has eight calls open until the test ends.
func (s *star) keepFetching(caller *site, bytes int) {
	for range 8 {
		s.calls.Go(func() {
			for s.ctx.Err() == nil {
				_ = caller.fetch(s.ctx, s.server, bytes) // the tests count what came
				time.Sleep(time.Millisecond)
			}
		})
	}
}

// sendFrames spends a part of the uplink on frames to the first four callers, in a burst each half second.
func (s *star) sendFrames(bytesPerSecond int, length time.Duration) {
	for range length / (time.Second / 2) {
		frame := make([]byte, bytesPerSecond/2/4)
		binary.BigEndian.PutUint64(frame, uint64(time.Now().UnixNano()))
		for _, to := range s.callers[:4] {
			s.server.Send(to.key, peer.Bulk, frame)
		}
		time.Sleep(time.Second / 2)
	}
}

func TestALoneCallerGetsNearlyAllTheUplinkThatFramesLeave(t *testing.T) {
	for _, mbit := range []int{5, 50, 250} {
		for _, framesPercent := range []int{1, 30} {
			playStar(t, mbit, []uint64{30, 30, 20, 19, 1}, func(t *testing.T, s *star) {
				link, caller := mbit*1e6/8, s.callers[4]
				s.keepFetching(caller, link/20)
				time.Sleep(time.Millisecond) // so replies begin first; the next test has the other order
				s.sendFrames(link*framesPercent/100, 2*time.Second)
				before := caller.fetchedBytes.Load()
				s.sendFrames(link*framesPercent/100, 6*time.Second)
				share := float64(caller.fetchedBytes.Load()-before) / 6 / float64(link*(100-framesPercent)/100)
				t.Logf("%d Mbit/s, %d%% frames: %.2f", mbit, framesPercent, share)
				require.Greater(t, share, 0.9)
			})
		}
	}
}

func TestRepliesThatBeginBehindABurstOfFramesSoonGetTheUplink(t *testing.T) {
	const mbit = 250
	playStar(t, mbit, []uint64{30, 30, 20, 19, 1}, func(t *testing.T, s *star) {
		link, caller := int(mbit*1e6/8), s.callers[4]
		s.calls.Go(func() { s.sendFrames(link*3/10, 9*time.Second) })
		time.Sleep(60 * time.Millisecond) // of the 150 that a burst takes
		s.keepFetching(caller, link/20)
		time.Sleep(2 * time.Second)
		before := caller.fetchedBytes.Load()
		time.Sleep(6 * time.Second)
		require.Greater(t, float64(caller.fetchedBytes.Load()-before)/6/float64(link*7/10), 0.9, "replies were slow to take the uplink")
	})
}

func TestALongBurstOfFramesBeforeTheFirstRepliesDoesNotLowerTheEstimate(t *testing.T) {
	const presumed = 6e6
	playStar(t, 100, []uint64{30, 30, 20, 19, 1}, func(t *testing.T, s *star) {
		s.server.Presume(presumed)
		time.Sleep(500 * time.Millisecond) // so that the first slice does not wait for these frames
		for range 5 {                      // 400 ms of the link
			for _, to := range s.callers[:4] {
				s.server.Send(to.key, peer.Bulk, append(binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano())), make([]byte, 250_000)...))
			}
		}
		time.Sleep(10 * time.Millisecond)
		s.keepFetching(s.callers[4], 64<<10)
		for range 70 {
			time.Sleep(10 * time.Millisecond)
			require.GreaterOrEqual(t, s.server.UplinkEstimate(), presumed)
		}
	})
}

// Thirty light signers and thirty strangers ask for the largest replies. Frames alone take 250 ms and the way.
func TestNoCrowdOfCallersHoldsFramesUpOrStarvesAnHonestCaller(t *testing.T) {
	weights := append([]uint64{20, 20, 20, 10}, make([]uint64, 60)...)
	for i := range 30 {
		weights[4+i] = 1
	}
	for _, mbit := range []int{5, 50} {
		playStar(t, mbit, weights, func(t *testing.T, s *star) {
			link, honest := mbit*1e6/8, s.callers[0]
			for _, liar := range s.callers[4:34] {
				s.keepFetching(liar, peer.MaxBulkFrameBytes/2)
			}
			for _, stranger := range s.callers[34:] {
				s.keepFetching(stranger, 256<<10)
			}
			s.keepFetching(honest, 16<<10)
			s.sendFrames(link/2, 20*time.Second)
			t.Logf("%d Mbit/s: slowest frame %v, honest share %.2f", mbit, time.Duration(honest.slowestFrame.Load()), float64(honest.fetchedBytes.Load())/20/float64(link/2))
			require.Less(t, time.Duration(honest.slowestFrame.Load()), 1200*time.Millisecond)
			require.Greater(t, honest.fetchedBytes.Load(), int64(20*link/2/20), "an equal share would be a 61st")
			require.Zero(t, s.server.downs.Load(), "a caller that waits keeps its link")
		})
	}
}

func TestRepliesThatTheirCallerGaveUpAreNotSent(t *testing.T) {
	playStar(t, 5, []uint64{1, 1, 1, 1}, func(t *testing.T, s *star) {
		for range 30 {
			ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
			require.Error(t, s.callers[0].fetch(ctx, s.server, 1<<20))
			cancel()
		}
		began := time.Now()
		require.NoError(t, s.callers[0].fetch(s.ctx, s.server, 16<<10))
		require.Less(t, time.Since(began), 10*time.Second, "all thirty would take 50 s")
	})
}

func TestCallersDoNotStarveWhileEveryProbeIsLate(t *testing.T) {
	playStar(t, 100, []uint64{30, 30, 20, 19, 1}, func(t *testing.T, s *star) {
		const framesPerSecond = 8 << 20
		for _, signer := range s.callers {
			signer.dawdles.Store(true)
		}
		s.keepFetching(s.callers[4], 64<<10)
		s.sendFrames(framesPerSecond, 10*time.Second)
		require.Greater(t, s.callers[4].fetchedBytes.Load(), int64(10*framesPerSecond/16))
	})
}

// streamFrames is sendFrames, in frames as small and frequent as a block's parcels.
func (s *star) streamFrames(bytesPerSecond int, length time.Duration) {
	const every = 10 * time.Millisecond
	for range length / every {
		frame := make([]byte, bytesPerSecond/int(time.Second/every)/4)
		binary.BigEndian.PutUint64(frame, uint64(time.Now().UnixNano()))
		for _, to := range s.callers[:4] {
			s.server.Send(to.key, peer.Bulk, frame)
		}
		time.Sleep(every)
	}
}

// A node that has fallen behind needs all that frames carry, and more, from some signers together.
func TestSignersThatAreShortOfTimeDoNotStopANodeServingBlocks(t *testing.T) {
	playStar(t, 1000, []uint64{30, 30, 20, 19, 1}, func(t *testing.T, s *star) {
		const framesPerSecond, seconds = 2 << 20, 20
		for i, signer := range s.callers[:4] {
			signer.starved.Store(int64(1 + i*int(starvedFor)/8))
		}
		s.keepFetching(s.callers[4], 64<<10)
		s.streamFrames(framesPerSecond, 5*time.Second)
		before := s.callers[4].fetchedBytes.Load()
		s.streamFrames(framesPerSecond, seconds*time.Second)
		share := float64(s.callers[4].fetchedBytes.Load()-before) / seconds / framesPerSecond
		t.Logf("replies got %.3f of what frames took", share)
		require.Greater(t, share, 0.5)
	})
}

func TestAPresumedUplinkIsUsedAtOnceAndNotBelievedAgainOnceItHasFailed(t *testing.T) {
	const presumed = 6e6
	playStar(t, 100, []uint64{30, 30, 20, 19, 1}, func(t *testing.T, s *star) {
		s.server.Presume(presumed)
		s.keepFetching(s.callers[4], 256<<10)
		time.Sleep(500 * time.Millisecond)
		require.Greater(t, s.callers[4].fetchedBytes.Load(), int64(presumed/4))
	})
	playStar(t, 5, []uint64{30, 30, 20, 19, 1}, func(t *testing.T, s *star) {
		const link = 5e6 / 8
		s.server.Presume(presumed)
		s.keepFetching(s.callers[4], 64<<10)
		s.streamFrames(link/2, 10*time.Second)
		t.Logf("on a tenth of the link that was presumed, the slowest frame took %v", time.Duration(s.callers[0].slowestFrame.Swap(0)))
		s.server.Presume(presumed)
		s.streamFrames(link/2, 10*time.Second)
		require.Less(t, time.Duration(s.callers[0].slowestFrame.Load()), 300*time.Millisecond)
	})
}

func TestRepliesHoldNoFrameUpOnALinkThatFramesNearlyFill(t *testing.T) {
	for _, mbit := range []int{5, 50} {
		for _, framesPercent := range []int{70, 85} {
			playStar(t, mbit, []uint64{30, 30, 20, 19, 1}, func(t *testing.T, s *star) {
				link := mbit * 1e6 / 8
				s.keepFetching(s.callers[4], link/20)
				s.streamFrames(link*framesPercent/100, 20*time.Second)
				slowest := time.Duration(s.callers[0].slowestFrame.Load())
				t.Logf("%d Mbit/s, %d%% frames: the slowest took %v, and replies got %.3f", mbit, framesPercent, slowest, float64(s.callers[4].fetchedBytes.Load())/20/float64(link))
				require.Less(t, slowest, 600*time.Millisecond)
			})
		}
	}
}
