//go:build unix

package relay

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// TestMeasureSpreading is a benchmark, which has to be a test to get a simulated clock:
//
//	go test ./internal/blocks/relay -run Measure -measure -v
//
// Each row is one block of a second, in ten chunks, from a producer in each region in turn, with other
// bad signers each time. Times are the network's alone, from the last chunk's Publish, as mean/worst.
// CPU is real, for the whole process, and has no sockets or TLS in it: see bench/mesh for those.
func TestMeasureSpreading(t *testing.T) {
	if !*measure {
		t.Skip("a benchmark; pass -measure")
	}
	fmt.Println("| MB/s | uplink Gbit/s | bad relays | 70% of weight, ms | gateways, ms | received, mean/most | producer sends | frames a chunk | CPU ms a node a second |")
	for _, load := range []struct{ megabytes, gigabits float64 }{{0.8, 1}, {8, 10}, {8, 1}} {
		for _, fault := range []struct {
			name     string
			share    float64
			conducts []conduct
		}{{"none", 0, nil}, {"30% dead", 0.3, []conduct{dead}}, {"30% lying", 0.3, []conduct{forging}}} {
			var trials []trial
			for region := range roundTripMS {
				synctest.Test(t, func(t *testing.T) {
					w := newNetwork(t, shape{signers: 200, followers: 5, producerRegion: region, gigabits: load.gigabits})
					w.spoilAtMost30PercentOfWeight(uint64(region), fault.share, fault.conducts)
					trials = append(trials, w.spread(t, int(load.megabytes*1e6), 10))
				})
			}
			fmt.Printf("| %v | %v | %s | %s\n", load.megabytes, load.gigabits, fault.name, summarise(trials))
		}
	}
}

// TestMeasureBusySpreading is the same for a second at 200,000 transfers a second, on uplinks of 2 Gbit/s.
func TestMeasureBusySpreading(t *testing.T) {
	if !*measure {
		t.Skip("a benchmark; pass -measure")
	}
	for _, fault := range []struct {
		name    string
		share   float64
		conduct conduct
	}{{"none", 0, honest}, {"10% dead", 0.1, dead}, {"10% lying", 0.1, forging}, {"30% dead", 0.3, dead}, {"30% lying", 0.3, forging}} {
		var trials []trial
		for _, region := range []int{0, 3} {
			synctest.Test(t, func(t *testing.T) {
				w := newNetwork(t, shape{signers: 200, followers: 5, producerRegion: region, gigabits: 2})
				w.spoilAtMost30PercentOfWeight(uint64(region), fault.share, []conduct{fault.conduct})
				w.producer.busy(2 * busyBytes)
				trials = append(trials, w.spread(t, 32_400_000, 660))
			})
		}
		fmt.Printf("| %s | %s\n", fault.name, summarise(trials))
	}
}

// spoilAtMost30PercentOfWeight draws until the honest signers are a quorum.
func (w *network) spoilAtMost30PercentOfWeight(seed uint64, share float64, conducts []conduct) {
	for draw := seed << 32; ; draw++ {
		w.spoil(draw, share, conducts...)
		var weight uint64
		for i, signer := range w.signers.Signers {
			if w.nodes[i].conduct == honest {
				weight += signer.Weight
			}
		}
		if w.signers.IsQuorum(weight) {
			return
		}
		for _, n := range w.nodes {
			n.conduct = honest
		}
	}
}

type trial struct {
	quorumMS, gatewaysMS, meanReceived, mostReceived, sent, frames, cpuMS float64
}

func (w *network) spread(t *testing.T, blockBytes, chunksPerBlock int) (result trial) {
	w.follow(firstTurn, 0)
	before := cpuTime(t)
	payloads := w.publish(firstStream, chunksPerBlock, blockBytes/chunksPerBlock, time.Second/time.Duration(chunksPerBlock))
	sealed := time.Now()
	time.Sleep(time.Minute)
	result.cpuMS = (cpuTime(t) - before).Seconds() * 1000 / float64(len(w.nodes))
	w.requireHonestHave(t, firstStream, payloads)

	result.sent = float64(w.producer.sentBytes) / float64(blockBytes)
	listeners := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.conduct != honest || n == w.producer })
	slices.SortFunc(listeners, func(a, b *node) int { return a.lastDelivery.Compare(b.lastDelivery) })
	var weight uint64
	for _, n := range listeners {
		tookMS, copies := n.lastDelivery.Sub(sealed).Seconds()*1000, float64(n.receivedBytes)/float64(blockBytes)
		if i, ok := w.signers.Index(n.key); !ok {
			result.gatewaysMS = tookMS
		} else if !w.signers.IsQuorum(weight) {
			weight, result.quorumMS = weight+w.signers.Signers[i].Weight, tookMS
		}
		result.meanReceived += copies / float64(len(listeners))
		result.mostReceived = max(result.mostReceived, copies)
		result.frames += float64(n.receivedFrames) / float64(chunksPerBlock) / float64(len(listeners))
	}
	return result
}

func summarise(trials []trial) string {
	mean := func(of func(trial) float64) (sum float64) {
		for _, t := range trials {
			sum += of(t)
		}
		return sum / float64(len(trials))
	}
	worst := func(of func(trial) float64) float64 {
		return of(slices.MaxFunc(trials, func(a, b trial) int { return cmp.Compare(of(a), of(b)) }))
	}
	quorum, gateways := func(t trial) float64 { return t.quorumMS }, func(t trial) float64 { return t.gatewaysMS }
	return fmt.Sprintf("%.0f / %.0f | %.0f / %.0f | %.2f / %.2f | %.1f | %.1f | %.1f |",
		mean(quorum), worst(quorum), mean(gateways), worst(gateways),
		mean(func(t trial) float64 { return t.meanReceived }), worst(func(t trial) float64 { return t.mostReceived }),
		worst(func(t trial) float64 { return t.sent }),
		mean(func(t trial) float64 { return t.frames }), mean(func(t trial) float64 { return t.cpuMS }))
}

func cpuTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
