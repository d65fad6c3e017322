package relay

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// A flow is quick blocks in a row, each of one chunk.
type flow struct {
	*network
	turn       ledger.Turn
	height     uint64
	chunkBytes int
	interval   time.Duration
}

func flowing(t *testing.T, s shape, chunkBytes int, test func(*testing.T, *flow)) {
	synctest.Test(t, func(t *testing.T) {
		s.gigabits = 1
		f := &flow{network: newNetwork(t, s), turn: firstTurn, chunkBytes: chunkBytes, interval: s.blockInterval}
		f.follow(firstTurn, 0)
		test(t, f)
	})
}

// A tally is what some blocks cost the average honest node, and the longest that one took to reach a quorum and all of them.
type tally struct {
	frames, copies float64
	quorum, last   time.Duration
}

func (o tally) String() string {
	return fmt.Sprintf("%.0f frames, %.2f copies, %d and %d ms", o.frames, o.copies, o.quorum.Milliseconds(), o.last.Milliseconds())
}

func (f *flow) play(blocks int) (o tally) {
	f.locked(func() {
		for _, n := range f.nodes {
			n.receivedFrames, n.receivedBytes = 0, 0
		}
	})
	sealedAt, inFlight := map[Stream]time.Time{}, uint64(time.Second/f.interval)
	for range blocks {
		f.height++
		id := Stream{f.turn, f.height}
		sealedAt[id] = time.Now()
		f.publish(id, 1, f.chunkBytes)
		time.Sleep(f.interval)
		f.follow(f.turn, f.height-min(f.height, inFlight))
	}
	time.Sleep(2 * overdueAfter)
	honestNodes := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.conduct != honest || n == f.producer })
	f.locked(func() {
		for _, n := range honestNodes {
			o.frames += float64(n.receivedFrames) / float64(blocks*len(honestNodes))
			o.copies += float64(n.receivedBytes) / float64(blocks*len(honestNodes)*f.chunkBytes)
		}
		for id, at := range sealedAt {
			took := func(n *node) time.Duration {
				if !sameChunks(n.delivered[id], f.published[id]) {
					return never
				}
				return n.deliveredAt[id].Sub(at)
			}
			slices.SortFunc(honestNodes, func(a, b *node) int { return int(took(a) - took(b)) })
			var weight uint64
			for _, n := range honestNodes {
				if i, signer := f.signers.Index(n.key); signer && !f.signers.IsQuorum(weight) {
					weight, o.quorum = weight+f.signers.Signers[i].Weight, max(o.quorum, took(n))
				}
				o.last = max(o.last, took(n))
			}
		}
	})
	return o
}

// castSleepers chooses liars that do as honest signers do, until the network drops what they send.
func (f *flow) castSleepers(name string) {
	f.cast(name, time.Time{})
	for _, n := range f.nodes {
		if n.conduct != honest {
			n.conduct = choosy
		}
	}
}

func (f *flow) wakings() (total int) {
	for _, n := range f.nodes {
		if n.conduct == honest { // nobody hears the others
			total += valueOf(n.metrics.woken)
		}
	}
	return total
}

func valueOf(counter prometheus.Counter) int {
	var m dto.Metric
	_ = counter.Write(&m) // a counter's never fails
	return int(m.GetCounter().GetValue())
}

var hushable = shape{signers: 80, gateways: 2, blockInterval: quickInterval}

const narrowBytes = 40_000

func (f *flow) owners() int {
	return CodeOf(f.signers).narrowest(f.chunkBytes, narrowParcelBytes(f.producer.config.Tip())).owners
}

func TestSmallQuickBlocksComeInFewerFramesAndNoLater(t *testing.T) {
	flowing(t, hushable, narrowBytes, func(t *testing.T, f *flow) {
		first := f.play(1)
		f.play(2)
		steady := f.play(10)
		require.Less(t, steady.frames, 0.5*float64(f.owners()))
		require.LessOrEqual(t, steady.last, first.last+5*time.Millisecond)
		require.Zero(t, f.wakings())
	})
}

func TestLiarsThatFallMuteCostARoundTripOnceAndThenNothing(t *testing.T) {
	for _, liars := range []string{"region", "nearest"} {
		flowing(t, hushable, narrowBytes, func(t *testing.T, f *flow) {
			f.castSleepers(liars)
			calm := f.play(5)
			f.drop(func(from, _ *node) bool { return from.conduct == choosy })
			onset, woken := f.play(3), f.wakings()
			require.Positive(t, woken, liars)
			require.Less(t, onset.last, calm.last+lateAfter+secondLook+roundTripMS[1][3]*time.Millisecond, liars)
			require.Less(t, f.play(30).last, 250*time.Millisecond, liars)
			require.Equal(t, woken, f.wakings(), liars)
		})
	}
}

func TestANodeRestsTwiceAsLongAfterEachWaking(t *testing.T) {
	flowing(t, shape{signers: 12, blockInterval: quickInterval, weight: skewed}, 100, func(t *testing.T, f *flow) {
		r := f.nodes[0].Relay
		restAfter := func(idle time.Duration) time.Duration {
			time.Sleep(idle)
			r.mu.Lock()
			defer r.mu.Unlock()
			r.hushes.sent[1] = []time.Time{1: time.Now()}
			r.wakeAll(time.Now())
			return time.Until(r.hushes.restUntil)
		}
		require.Equal(t, firstRest, restAfter(0))
		require.Equal(t, 2*firstRest, restAfter(time.Minute))
		require.Equal(t, firstRest, restAfter(longestRest+time.Minute))
	})
}

func TestNobodyIsHushedDuringARestOrForWideStripes(t *testing.T) {
	for _, c := range []struct {
		shape
		rest time.Duration
	}{{hushable, time.Minute}, {shape{signers: 30, blockInterval: quickInterval}, 0}} {
		flowing(t, c.shape, narrowBytes, func(t *testing.T, f *flow) {
			for _, n := range f.nodes {
				n.mu.Lock()
				n.hushes.restUntil = time.Now().Add(c.rest)
				n.mu.Unlock()
			}
			f.play(3)
			require.InDelta(t, f.owners(), f.play(2).frames, 0.01)
		})
	}
}

func TestAHushEndsWithItsTimeItsProducerOrAnAsk(t *testing.T) {
	for name, end := range map[string]func(f *flow, owner, member *node){
		"never":    func(*flow, *node, *node) {},
		"time":     func(*flow, *node, *node) { time.Sleep(longestHush) },
		"producer": func(f *flow, owner, _ *node) { owner.Follow(firstTurn, ledger.Key{1}, f.signers, 0) },
		"ask":      func(_ *flow, owner, member *node) { owner.Receive(member.key, AskFrame(firstStream, 0)) },
	} {
		flowing(t, shape{signers: 4, blockInterval: quickInterval}, 1000, func(t *testing.T, f *flow) {
			owner, member := f.nodes[0], f.nodes[1]
			for _, rung := range []byte{0, 1, mostNeeded + 1} {
				owner.Receive(member.key, append(codec.Append([]byte{kindHush}, &firstStream), rung, 0x7f, 0, 0, 0x7f))
			}
			end(f, owner, member)
			owner.mu.Lock()
			defer owner.mu.Unlock()
			require.Equal(t, name == "never", owner.hushes.isBy(member.key, &Code{rung: 1}, time.Now()), name)
			require.False(t, owner.hushes.isBy(member.key, CodeOf(f.signers), time.Now()), name)
		})
	}
}

// TestMeasureHushing takes the flags of TestMeasureSpreading. It plays a first block, then 200, and then liars fall mute.
func TestMeasureHushing(t *testing.T) {
	if *measure == "" {
		t.Skip("a benchmark; pass -measure")
	}
	s, perSecond, gigabits := shape{gateways: 5, blockInterval: *interval}, 0, 0.0
	_, err := fmt.Sscanf(*measure, "%d:%d:%g", &s.signers, &perSecond, &gigabits)
	require.NoError(t, err)
	for s.producerRegion = range roundTripMS {
		flowing(t, s, int(float64(perSecond*transferBytes)*interval.Seconds()), func(t *testing.T, f *flow) {
			f.bytesPerSecond = gigabits * 1e9 / 8
			f.castSleepers(*liars)
			first, steady := f.play(1), f.play(200)
			f.drop(func(from, _ *node) bool { return from.conduct == choosy })
			fmt.Printf("first: %v; steady: %v; onset: %v; then: %v\n", first, steady, f.play(5), f.play(5))
		})
	}
}
